package io.tieline.store;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A few disjoint ranges that cover a set of timestamps. With only one, a single unset clock would
 * make a segment overlap every search for an earlier time.
 */
public record TimeRanges(List<Range> ranges) {
  public static final TimeRanges EMPTY = new TimeRanges(List.of());

  private static final int MAX_COUNT = 4;

  /**
   * A timestamp is added as an aligned interval of this length, so that few additions change
   * anything.
   */
  private static final long RESOLUTION_MS = 1024;

  /** Both bounds are included. */
  public record Range(long fromMs, long toMs) {}

  /** Returns the range of all times up to {@code toMs}. */
  public static TimeRanges createUpTo(long toMs) {
    return new TimeRanges(List.of(new Range(Long.MIN_VALUE, toMs)));
  }

  public boolean overlaps(long fromMs, long toMs) {
    for (int index = ranges.size() - 1; index >= 0; index--) {
      if (ranges.get(index).fromMs() <= toMs) {
        return ranges.get(index).toMs() >= fromMs;
      }
    }
    return false;
  }

  boolean containsRange(long fromMs, long toMs) {
    return ranges.stream().anyMatch(range -> range.fromMs() <= fromMs && toMs <= range.toMs());
  }

  public long getMaxMs() {
    return ranges.isEmpty() ? Long.MIN_VALUE : ranges.getLast().toMs();
  }

  TimeRanges withTime(long timeMs) {
    return overlaps(timeMs, timeMs)
        ? this
        : withRanges(
            new TimeRanges(
                List.of(new Range(timeMs & -RESOLUTION_MS, timeMs | (RESOLUTION_MS - 1)))));
  }

  /** Returns ranges that cover both. Above the limit, the shortest gaps are closed. */
  public TimeRanges withRanges(TimeRanges other) {
    List<Range> joined = new ArrayList<>();
    for (Range range :
        Stream.concat(ranges.stream(), other.ranges.stream())
            .sorted(Comparator.comparingLong(Range::fromMs))
            .toList()) {
      joined.add(range);
      int index = joined.size() - 1;
      if (index > 0
          && (range.fromMs() <= joined.get(index - 1).toMs() || computeGapMs(joined, index) == 1)) {
        closeGap(joined, index);
      }
    }
    while (joined.size() > MAX_COUNT) {
      int shortestIndex = 1;
      for (int index = 2; index < joined.size(); index++) {
        if (Long.compareUnsigned(computeGapMs(joined, index), computeGapMs(joined, shortestIndex))
            < 0) {
          shortestIndex = index;
        }
      }
      closeGap(joined, shortestIndex);
    }
    return new TimeRanges(List.copyOf(joined));
  }

  private static long computeGapMs(List<Range> sorted, int index) {
    return sorted.get(index).fromMs() - sorted.get(index - 1).toMs();
  }

  private static void closeGap(List<Range> sorted, int index) {
    Range later = sorted.remove(index);
    Range earlier = sorted.get(index - 1);
    sorted.set(index - 1, new Range(earlier.fromMs(), Math.max(earlier.toMs(), later.toMs())));
  }

  public WireWriter write(WireWriter output) {
    return output.writeList(
        ranges,
        (writer, range) ->
            writer.writeSignedVarLong(range.fromMs()).writeVarLong(range.toMs() - range.fromMs()));
  }

  public static TimeRanges read(WireReader input) {
    return new TimeRanges(
        List.copyOf(
            input.readList(reader -> {
              long fromMs = reader.readSignedVarLong();
              return new Range(fromMs, fromMs + reader.readVarLong());
            })));
  }
}
