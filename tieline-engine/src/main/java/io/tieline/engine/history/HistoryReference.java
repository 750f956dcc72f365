package io.tieline.engine.history;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Says where the readings of an exported source are: in the exporting partition, and in each one
 * from which that has not finished importing. It moves with the source's state, and can include the
 * recent readings themselves.
 */
public final class HistoryReference {
  public static final HistoryReference EMPTY = new HistoryReference(List.of(), false);

  static final long NONE_INCLUDED_MS = -1;

  record Part(RemoteRange range, long series, KeyBounds bounds) {}

  final List<Part> parts;

  /** See {@link FastClocks}. */
  final boolean hasFastClock;

  /** {@link #readings} has those that the exporting partition stores with later saved times. */
  final long includedAfterMs;

  final MovedBatch readings;

  HistoryReference(List<Part> parts, boolean hasFastClock) {
    this(parts, hasFastClock, NONE_INCLUDED_MS, MovedBatch.EMPTY);
  }

  HistoryReference(
      List<Part> parts, boolean hasFastClock, long includedAfterMs, MovedBatch readings) {
    this.hasFastClock = hasFastClock;
    this.parts = parts;
    this.includedAfterMs = includedAfterMs;
    this.readings = readings;
  }

  public boolean isEmpty() {
    return parts.isEmpty() && includedAfterMs == NONE_INCLUDED_MS;
  }

  /**
   * Adds the readings of {@code earlier}, an outdated copy of the source that was never frozen, up
   * to the time of this reference's export.
   */
  public HistoryReference withEarlierCopy(HistoryReference earlier) {
    if (parts.isEmpty()) {
      return this;
    }
    List<Part> merged = new ArrayList<>(earlier.parts);
    Part own = merged.removeLast();
    long exportMs = parts.getLast().range().throughMs();
    merged.add(
        new Part(
            RemoteRange.createComplete(own.range().partitionId(), FreezeIds.INITIAL_ID, exportMs),
            own.series(),
            own.bounds()));
    merged.addAll(parts);
    return new HistoryReference(merged, hasFastClock, includedAfterMs, readings);
  }

  HistoryReference withoutReadings() {
    return new HistoryReference(parts, hasFastClock, includedAfterMs, MovedBatch.EMPTY);
  }

  HistoryReference withIncludedAfter(long timeMs) {
    return new HistoryReference(parts, hasFastClock, timeMs, readings);
  }

  /** Drops the exporting partition's part, which has nothing up to {@code timeMs}. */
  HistoryReference withoutLastPart(long timeMs) {
    return new HistoryReference(parts.subList(0, parts.size() - 1), hasFastClock, timeMs, readings);
  }

  /** Ends the exporting partition's part at {@code timeMs}. */
  HistoryReference withLastPartThrough(long timeMs, long sealId) {
    List<Part> limited = new ArrayList<>(parts);
    Part last = limited.removeLast();
    limited.add(new Part(last.range().withEnd(timeMs, sealId), last.series(), last.bounds()));
    return new HistoryReference(limited, hasFastClock, timeMs, readings);
  }

  public WireWriter write(WireWriter output) {
    output
        .writeList(
            parts,
            (writer, part) ->
                part.bounds()
                    .write(MovedSeries.writeSeries(part.range().write(writer), part.series())))
        .writeBoolean(hasFastClock)
        .writeSignedVarLong(includedAfterMs);
    return readings.write(output);
  }

  public static HistoryReference read(WireReader input) {
    return new HistoryReference(
        input.readList(reader ->
            new Part(
                RemoteRange.read(reader), MovedSeries.readSeries(reader), KeyBounds.read(reader))),
        input.readBoolean(),
        input.readSignedVarLong(),
        MovedBatch.read(input));
  }
}
