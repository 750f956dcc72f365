package io.tieline.engine.timeline;

import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.ViewNode;
import io.tieline.engine.recording.EventRows;
import io.tieline.engine.recording.Recording;
import io.tieline.engine.recording.SourcePeriods;
import io.tieline.engine.recording.ViewPeriods;
import io.tieline.protocol.admin.AdminException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Rows;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Computes one partition's share of a report, for one round of a {@link ReportCollector}. An ended
 * period is in its end event, and any other in the recorded state, so no two events need to be
 * matched. The first round reads that state, and fixes the last event of all rounds.
 */
final class ReportRead implements EventScan.Visitor {
  static final OwnerCalls.Method METHOD =
      new OwnerCalls.Method("partition.report", true, ReportRead::startRead);

  /** The steps that run without a wait for the loop, which may be busy. */
  private static final int JOB_STEP_COUNT = 8;

  private static final long GAP_KEY = EventRows.computeKey(EventRows.GAP_TYPE);
  private static final long COLUMN_MASK =
      1L << EventRows.RECORDED
          | 1L << EventRows.DELAY
          | 1L << EventRows.TYPE_KEY
          | 1L << EventRows.DURATION
          | 1L << EventRows.UNKNOWN
          | 1L << EventRows.SOURCE_COUNT
          | 1L << EventRows.PARENT_KEY;

  /**
   * The events that remain to be read.
   *
   * @param sourceCount the partition's sources in the scope, in the first round
   */
  record Position(int lineage, long nextNumber, long lastNumber, long sourceCount) {
    WireWriter write(WireWriter output) {
      return output
          .writeInt(lineage)
          .writeVarLong(nextNumber)
          .writeVarLong(lastNumber)
          .writeVarLong(sourceCount);
    }

    static Position read(WireReader input) {
      return new Position(
          input.readInt(), input.readVarLong(), input.readVarLong(), input.readVarLong());
    }
  }

  private final ReportRequest request;
  private final Scope scope;
  private final long endTypeKey;
  private final Report report = new Report();
  private final Position start;

  private ReportRead(
      ActorGraph graph, ReportRequest request, Scope scope, @Nullable Position position) {
    this.request = request;
    this.scope = scope;
    endTypeKey = EventRows.computeKey(request.condition() + EventRows.END_SUFFIX);
    if (position == null) {
      addOpenPeriods(graph);
      Recording state = graph.getRecording();
      position =
          new Position(
              state.getLineage(), 1, state.getEvents().getLastNumber(), report.sourceCount);
    }
    start = position;
  }

  /** {@code position} is null in the first round. */
  static WireWriter encodeRequest(
      ReportRequest request, long scanTimeNs, @Nullable Position position) {
    WireWriter output = request.write(new WireWriter()).writeVarLong(scanTimeNs);
    return position == null ? output : position.write(output);
  }

  private static CompletableFuture<WireWriter> startRead(
      OwnedRecording recording, Scope scope, WireReader input) {
    ReportRequest request = ReportRequest.read(input);
    long deadlineNs = recording.loop().getNowNs() + input.readVarLong();
    ReportRead read =
        new ReportRead(
            recording.graph(), request, scope, input.hasRemaining() ? Position.read(input) : null);
    Recording state = recording.graph().getRecording();
    Position start = read.start;
    if (start.lineage() != state.getLineage()
        || start.lastNumber() > state.getEvents().getLastNumber()) {
      return CompletableFuture.failedFuture(
          new AdminException(
              "partition " + recording.partitionId() + " was rolled back during the report"));
    }
    read.report.retainedFromUnixMs =
        state.getEvents().computeRetainedFromMs(recording.getCatalog());
    EventScan.Selection selection =
        new EventScan.Selection(
            start.nextNumber(), start.lastNumber(), 1, request.fromUnixMs(), request.toUnixMs());
    return new EventScan(recording, selection, read)
        .start(deadlineNs, recording.loop().varyConstant(JOB_STEP_COUNT, 1, 2))
        .thenApply(scan -> read.writeReply(recording.versions().write(new WireWriter()), scan));
  }

  private WireWriter writeReply(WireWriter output, EventScan scan) {
    WireWriter reply = report.write(output);
    return scan.hasMore()
        ? new Position(
                start.lineage(), scan.getPosition() + 1, start.lastNumber(), start.sourceCount())
            .write(reply.writeBoolean(scan.isBlocked()))
        : reply;
  }

  @Override
  public long getColumnMask() {
    return scope.isAll() ? COLUMN_MASK : COLUMN_MASK | 1L << EventRows.ACTOR_KEY;
  }

  private void addOpenPeriods(ActorGraph graph) {
    Recording state = graph.getRecording();
    long nowMs = graph.getWallClockMs();
    BitSet selectedViews = new BitSet();
    for (int view = 0; view < graph.getViews().getCount(); view++) {
      ViewNode node = graph.getViews().getNode(view);
      if (!node.sources().isEmpty()
          && (scope.isAll()
              || scope.containsKey(EventRows.computeKey(node.address().toString())))) {
        selectedViews.set(view);
        report.sourceCount += node.sources().size();
        ViewPeriods periods = state.getViewPeriods(node.address());
        addUnknownTime(periods.getCountChangeMs(), nowMs, periods.getUnreachableCount());
      }
    }
    SourcePeriods periods = state.getSourcePeriods(request.condition());
    for (int handle = periods.findNextSource(0);
        handle >= 0;
        handle = periods.findNextSource(handle + 1)) {
      if (scope.isAll() || selectedViews.get(graph.getSources().getView(handle))) {
        long startMs = periods.getStartMs(handle);
        addPeriod(startMs, nowMs - startMs, periods.computeUnknownMs(handle, nowMs), false);
      }
    }
  }

  @Override
  public boolean visitEvent(Rows rows, int row) {
    long durationMs = rows.get(row, EventRows.DURATION);
    if (durationMs == Rows.ABSENT) {
      return true;
    }
    long endMs = EventRows.getUnixMs(rows, row);
    long typeKey = rows.get(row, EventRows.TYPE_KEY);
    long sourceCount = rows.get(row, EventRows.SOURCE_COUNT);
    if (typeKey == GAP_KEY) {
      addUnknownTime(
          endMs - durationMs,
          endMs,
          scope.isAll() ? sourceCount : Math.min(sourceCount, start.sourceCount()));
    } else if (sourceCount != Rows.ABSENT && scope.containsEvent(rows, row)) {
      addUnknownTime(endMs - durationMs, endMs, sourceCount);
    } else if (typeKey == endTypeKey
        && rows.get(row, EventRows.PARENT_KEY) != Rows.ABSENT
        && scope.containsEvent(rows, row)) {
      addPeriod(endMs - durationMs, durationMs, rows.get(row, EventRows.UNKNOWN), true);
    }
    return true;
  }

  private void addUnknownTime(long startMs, long endMs, long sourceCount) {
    report.unknownSourceMs +=
        sourceCount
            * Math.max(
                0, Math.min(endMs, request.toUnixMs()) - Math.max(startMs, request.fromUnixMs()));
  }

  private void addPeriod(long startMs, long durationMs, long unknownMs, boolean ended) {
    if (startMs < request.fromUnixMs() || startMs > request.toUnixMs()) {
      return;
    }
    if (durationMs - unknownMs > request.sustainedAfterMs()) {
      report.sustainedCount++;
      report.sustainedMs += durationMs - unknownMs;
    } else if (ended && durationMs <= request.sustainedAfterMs()) {
      report.momentaryCount++;
    } else {
      report.unclassifiedCount++;
    }
  }
}
