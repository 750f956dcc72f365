package io.tieline.engine.timeline;

import io.tieline.engine.recording.EventRows;
import io.tieline.engine.recording.Recording;
import io.tieline.engine.timeline.EventCursor.Position;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.event.EventQuery;
import io.tieline.protocol.event.RecordedEvent;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Rows;
import io.tieline.store.SegmentReader;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads one partition's share of a page of events. A sparse filter can get an empty page that has
 * more.
 */
final class EventRead implements EventScan.Visitor {
  static final OwnerCalls.Method METHOD =
      new OwnerCalls.Method("partition.events", false, EventRead::startRead);

  private static final int MAX_REPLY_BYTES = 256 << 10;

  /** An event with its number, and the length of its encoding. */
  record Entry(long number, RecordedEvent event, int byteCount) {}

  /**
   * @param start the position before the first entry
   * @param endNumber the position after the last entry and the events that did not match
   * @param scannedMs no event after {@code endNumber} precedes this recorded time in the page's
   *     order
   */
  record Reply(
      Position start,
      long endNumber,
      long scannedMs,
      boolean hasMore,
      boolean gap,
      ArrayDeque<Entry> entries) {
    static Reply read(WireReader input) {
      Reply reply =
          new Reply(
              Position.read(input),
              input.readVarLong(),
              input.readVarLong(),
              input.readBoolean(),
              input.readBoolean(),
              new ArrayDeque<>());
      while (input.hasRemaining()) {
        int offset = input.getPosition();
        reply
            .entries()
            .add(
                new Entry(
                    input.readVarLong(), RecordedEvent.read(input), input.getPosition() - offset));
      }
      return reply;
    }
  }

  private final OwnedRecording recording;
  private final Scope scope;
  private final EventQuery query;
  private final long[] typeKeys;
  private final long[] viewTypeKeys;
  private final WireWriter entries = new WireWriter();
  private int matchCount;
  private long scannedMs;

  private EventRead(OwnedRecording recording, Scope scope, EventQuery query) {
    this.recording = recording;
    this.scope = scope;
    this.query = query;
    scannedMs = query.newestFirst() ? Long.MAX_VALUE : 0;
    typeKeys = computeKeys(query.types());
    viewTypeKeys = computeKeys(query.viewTypes());
  }

  private static long[] computeKeys(List<String> names) {
    return names.stream().mapToLong(EventRows::computeKey).toArray();
  }

  static WireWriter encodeRequest(EventQuery query, long scanTimeNs, @Nullable Position position) {
    WireWriter request = query.write(new WireWriter()).writeVarLong(scanTimeNs);
    return position == null ? request : position.write(request);
  }

  private static CompletableFuture<WireWriter> startRead(
      OwnedRecording recording, Scope scope, WireReader request) {
    EventQuery query = EventQuery.read(request);
    long scanTimeNs = request.readVarLong();
    Position position = request.hasRemaining() ? Position.read(request) : null;
    Recording state = recording.graph().getRecording();
    int step = query.newestFirst() ? -1 : 1;
    // The number before the first, or after the last.
    long margin = query.newestFirst() ? 1 : 0;
    boolean rolledBack =
        position != null
            && (position.lineage() != state.getLineage()
                || position.number() > state.getEvents().getLastNumber() + margin);
    long startNumber =
        position == null
            ? margin * (state.getEvents().getLastNumber() + 1)
            : rolledBack
                ? Math.min(position.number(), state.getLineageStartNumber() + margin)
                : position.number();
    Position start = new Position(state.getLineage(), startNumber);
    EventRead read = new EventRead(recording, scope, query);
    EventScan.Selection selection =
        new EventScan.Selection(
            startNumber + step,
            state.getEvents().getLastNumber(),
            step,
            query.fromUnixMs(),
            query.toUnixMs());
    boolean hasCursor = position != null;
    return new EventScan(recording, selection, read)
        .start(recording.loop().getNowNs() + scanTimeNs, 1)
        .thenApply(scan -> {
          if (scan.isBlocked()) {
            throw new AdminException("a segment of events is being fetched");
          }
          return start
              .write(recording.versions().write(new WireWriter()))
              .writeVarLong(scan.getPosition())
              .writeVarLong(read.scannedMs)
              .writeBoolean(scan.hasMore())
              .writeBoolean(
                  rolledBack
                      || scan.hasSkippedLostEvents()
                      || (hasCursor && scan.hasSkippedExpiredEvents()))
              .writeRaw(read.entries.toBuffer());
        });
  }

  @Override
  public long getColumnMask() {
    return SegmentReader.ALL_COLUMNS;
  }

  @Override
  public boolean visitEvent(Rows rows, int row) {
    scannedMs = rows.get(row, EventRows.RECORDED);
    long unixMs = EventRows.getUnixMs(rows, row);
    if (unixMs < query.fromUnixMs()
        || unixMs > query.toUnixMs()
        || !matchesKey(typeKeys, rows.get(row, EventRows.TYPE_KEY))
        || !matchesKey(viewTypeKeys, rows.get(row, EventRows.ACTOR_TYPE_KEY))
        || !scope.containsEvent(rows, row)) {
      return true;
    }
    if (matchCount++ == query.limit() || entries.getLength() >= MAX_REPLY_BYTES) {
      return false;
    }
    entries.writeVarLong(rows.get(row, EventRows.NUMBER));
    EventRows.readEvent(rows, row, recording.partitionId(), recording.site()).write(entries);
    return true;
  }

  private static boolean matchesKey(long[] keys, long key) {
    for (long each : keys) {
      if (each == key) {
        return true;
      }
    }
    return keys.length == 0;
  }
}
