package io.tieline.engine.history;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.TimeRanges;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says where the readings of an exported source are: in the exporting partition, and in each one
 * from which that has not finished importing. It moves with the source's state, and can include the
 * recent readings themselves.
 */
public final class HistoryReference {
  public static final HistoryReference EMPTY = new HistoryReference(List.of(), false, false, null);

  static final long NONE_INCLUDED_MS = -1;

  private static final int HAS_FAST_CLOCK = 1;
  private static final int HAS_RESENDS = 2;
  private static final int HAS_SLOW_PERIODS = 4;
  private static final TimeRanges ALL_TIMES =
      new TimeRanges(List.of(new TimeRanges.Range(0, Long.MAX_VALUE)));

  record Part(RemoteRange range, long series, KeyBounds bounds) {}

  final List<Part> parts;

  /** See {@link FastClocks}. */
  final boolean hasFastClock;

  /** See {@link ReadingHistory#hasResends}. */
  final boolean hasResends;

  /** {@link #readings} has at least those that the exporting partition has saved later. */
  final long includedAfterMs;

  final MovedBatch readings;

  /** Null in disk format 4, and for {@link #EMPTY}. */
  private final @Nullable TimeRanges slowPeriods;

  HistoryReference(
      List<Part> parts,
      boolean hasFastClock,
      boolean hasResends,
      @Nullable TimeRanges slowPeriods) {
    this(parts, hasFastClock, hasResends, slowPeriods, NONE_INCLUDED_MS, MovedBatch.EMPTY);
  }

  private HistoryReference(
      List<Part> parts,
      boolean hasFastClock,
      boolean hasResends,
      @Nullable TimeRanges slowPeriods,
      long includedAfterMs,
      MovedBatch readings) {
    this.slowPeriods = slowPeriods;
    this.hasFastClock = hasFastClock;
    this.hasResends = hasResends;
    this.parts = parts;
    this.includedAfterMs = includedAfterMs;
    this.readings = readings;
  }

  public boolean isEmpty() {
    return parts.isEmpty() && includedAfterMs == NONE_INCLUDED_MS;
  }

  /** See {@link SlowClocks}. */
  TimeRanges getSlowPeriods() {
    return slowPeriods != null ? slowPeriods : isEmpty() ? TimeRanges.EMPTY : ALL_TIMES;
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
    return new HistoryReference(
        merged,
        hasFastClock || earlier.hasFastClock,
        hasResends,
        getSlowPeriods().withRanges(earlier.getSlowPeriods()),
        includedAfterMs,
        readings);
  }

  /**
   * Returns whether one wrong timestamp or generation may have raised the bounds above the source's
   * later readings. Only the timestamps of a part can then exclude those.
   */
  boolean mayMatchCurrentReadings() {
    return hasFastClock || parts.getLast().bounds().generation() > 0;
  }

  HistoryReference withoutReadings() {
    return new HistoryReference(
        parts, hasFastClock, hasResends, slowPeriods, includedAfterMs, MovedBatch.EMPTY);
  }

  /** Returns a reference to {@code newParts}, which have all readings but {@code newReadings}. */
  HistoryReference withReadings(List<Part> newParts, long afterMs, MovedBatch newReadings) {
    return new HistoryReference(
        newParts, hasFastClock, hasResends, slowPeriods, afterMs, newReadings);
  }

  public WireWriter write(WireWriter output) {
    output
        .writeList(
            parts,
            (writer, part) ->
                part.bounds()
                    .write(MovedSeries.writeSeries(part.range().write(writer), part.series())))
        .writeByte(
            (hasFastClock ? HAS_FAST_CLOCK : 0)
                | (hasResends ? HAS_RESENDS : 0)
                | (slowPeriods == null ? 0 : HAS_SLOW_PERIODS));
    if (slowPeriods != null) {
      slowPeriods.write(output);
    }
    return readings.write(output.writeSignedVarLong(includedAfterMs));
  }

  public static HistoryReference read(WireReader input) {
    List<Part> parts =
        input.readList(reader ->
            new Part(
                RemoteRange.read(reader), MovedSeries.readSeries(reader), KeyBounds.read(reader)));
    int flags = input.readByte();
    return new HistoryReference(
        parts,
        (flags & HAS_FAST_CLOCK) != 0,
        (flags & HAS_RESENDS) != 0,
        (flags & HAS_SLOW_PERIODS) == 0 ? null : TimeRanges.read(input),
        input.readSignedVarLong(),
        MovedBatch.read(input));
  }
}
