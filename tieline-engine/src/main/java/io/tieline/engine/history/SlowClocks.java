package io.tieline.engine.history;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.TimeRanges;
import io.tieline.store.TimeRanges.Range;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * The saved times at which each source may have stored a reading whose timestamp was over {@link
 * #MAX_LAG_MS} old. One source with an unset clock makes every segment overlap 2000-01-01. A
 * look-up for another source that has just rebooted still skips the segments outside its own
 * periods.
 *
 * <p>Invariant: each such reading, stored or yet to be imported, is in a period that has its
 * source. Periods only grow and merge, so no expiry or import can break that.
 */
final class SlowClocks {
  static final long MAX_LAG_MS = 30 * 86_400_000L;

  /** About 70 minutes. */
  private static final long RESOLUTION_MS = 1 << 22;

  private static final int MAX_PERIOD_COUNT = 32;

  private record Period(Range savedTimes, BitSet handles) {}

  /** By their start. They can overlap. */
  private final List<Period> periods = new ArrayList<>();

  /** The times that count for every source, because disk format 4 has no periods; or empty. */
  private TimeRanges unknownTimes = TimeRanges.EMPTY;

  /**
   * Returns the handles of the period of {@code savedMs}, which the caller extends.
   *
   * @param expiredBeforeMs periods before this time are merged first
   */
  BitSet openPeriod(long savedMs, long expiredBeforeMs) {
    return openPeriod(
        new Range(savedMs & -RESOLUTION_MS, savedMs | (RESOLUTION_MS - 1)), expiredBeforeMs);
  }

  /** Like {@link #openPeriod(long, long)}, for a period of another partition. */
  BitSet openPeriod(Range savedTimes, long expiredBeforeMs) {
    for (Period period : periods.reversed()) {
      if (period.savedTimes().equals(savedTimes)) {
        return period.handles();
      }
    }
    if (periods.size() == MAX_PERIOD_COUNT) {
      mergeShortestPair(expiredBeforeMs);
    }
    Period added = new Period(savedTimes, new BitSet(0));
    periods.add(added);
    periods.sort(Comparator.comparingLong(period -> period.savedTimes().fromMs()));
    return added.handles();
  }

  private void mergeShortestPair(long expiredBeforeMs) {
    int shortestIndex = 0;
    long shortestMs = Long.MAX_VALUE;
    for (int index = 0; index + 1 < periods.size(); index++) {
      Range merged = computeMergedRange(index);
      long lengthMs = merged.toMs() - Math.max(merged.fromMs(), expiredBeforeMs);
      if (lengthMs < shortestMs) {
        shortestIndex = index;
        shortestMs = lengthMs;
      }
    }
    Period merged =
        new Period(computeMergedRange(shortestIndex), periods.get(shortestIndex).handles());
    merged.handles().or(periods.remove(shortestIndex + 1).handles());
    periods.set(shortestIndex, merged);
  }

  private Range computeMergedRange(int index) {
    Range first = periods.get(index).savedTimes();
    return new Range(
        first.fromMs(), Math.max(first.toMs(), periods.get(index + 1).savedTimes().toMs()));
  }

  /** Returns the periods of {@code handle}, in any order. */
  List<Range> listPeriods(int handle) {
    List<Range> ranges = new ArrayList<>(unknownTimes.ranges());
    for (Period period : periods) {
      if (period.handles().get(handle)) {
        ranges.add(period.savedTimes());
      }
    }
    return ranges;
  }

  /** Returns a few ranges that cover the periods of {@code handle}. */
  TimeRanges exportSource(int handle) {
    List<Range> ranges = listPeriods(handle);
    return ranges.isEmpty()
        ? TimeRanges.EMPTY
        : TimeRanges.EMPTY.withRanges(new TimeRanges(ranges));
  }

  /** Call this if the readings that were saved up to {@code savedMs} have no periods. */
  void setUnknownThroughMs(long savedMs) {
    unknownTimes = new TimeRanges(List.of(new Range(0, savedMs)));
  }

  void writeSnapshot(WireWriter output) {
    unknownTimes
        .write(output)
        .writeList(
            periods,
            (writer, period) ->
                writer
                    .writeVarLong(period.savedTimes().fromMs())
                    .writeVarLong(period.savedTimes().toMs())
                    .writeBytes(period.handles().toByteArray()));
  }

  void restoreSnapshot(WireReader input) {
    unknownTimes = TimeRanges.read(input);
    periods.addAll(
        input.readList(reader ->
            new Period(
                new Range(reader.readVarLong(), reader.readVarLong()),
                BitSet.valueOf(reader.readBytes()))));
  }
}
