package io.tieline.testkit.bench.storm;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * Figures for each second of a run. Any thread may record. Times before the window share one
 * element, and so do those over {@link #TAIL_SECONDS} after it.
 */
final class Timeline {
  static final int TAIL_SECONDS = 15;

  /** A figure, and how two values of one second combine. */
  enum Series {
    CURRENT_READINGS,
    BACKLOG_READINGS,
    REFUSED_READINGS,
    READS,
    STALE_REGION_READS,
    STALE_OTHER_READS,
    /** The time since the load's start, at a stale read or a late acknowledgement. */
    NOT_CURRENT_MS,
    /** A bit for each of the load's first 63 seconds with a stale read of a region. */
    STALE_REGION_SECONDS,
    STALE_DURATION_MS,
    UNFLAGGED_LAG_MS,
    ACK_MS,
    HTTP_ACK_MS,
    /** Labelled with the marker meter. */
    LAG_MS,
    /** The lag of a restored marker meter's first reading, labelled with that meter. */
    RESTORATION_LAG_MS,
    /** Labelled with the node's index. */
    LOOP_TASK_US,
    GENERATOR_DELAY_MS;

    long combineValues(long first, long second) {
      return switch (this) {
        case CURRENT_READINGS,
            BACKLOG_READINGS,
            REFUSED_READINGS,
            READS,
            STALE_REGION_READS,
            STALE_OTHER_READS ->
            first + second;
        case STALE_REGION_SECONDS -> first | second;
        default -> Math.max(first, second);
      };
    }
  }

  private final int length;
  private final Map<Series, AtomicLongArray> values = new EnumMap<>(Series.class);

  Timeline(StormSchedule schedule) {
    length = (int) (schedule.windowMs() / 1_000) + TAIL_SECONDS + 2;
    for (Series series : Series.values()) {
      values.put(series, new AtomicLongArray(length));
    }
  }

  /** Returns a number that is ordered like {@code value}, and also holds {@code label}. */
  static long addLabel(long value, int label) {
    return value << 32 | label;
  }

  static long extractValue(long labelledValue) {
    return labelledValue >> 32;
  }

  static int extractLabel(long labelledValue) {
    return (int) labelledValue;
  }

  void recordValue(Series series, long timeMs, long value) {
    getValues(series)
        .accumulateAndGet(
            Math.clamp(Math.floorDiv(timeMs, 1_000) + 1, 0, length - 1),
            value,
            series::combineValues);
  }

  /** Second -1 is the warm-up. */
  long getValue(Series series, int second) {
    return getValues(series).get(second + 1);
  }

  /** Combines the seconds from {@code startSecond} to before {@code endSecond}. */
  long combineRange(Series series, int startSecond, int endSecond) {
    return IntStream.range(startSecond, endSecond)
        .mapToLong(second -> getValue(series, second))
        .reduce(0, series::combineValues);
  }

  int getEndSecond() {
    return length - 1;
  }

  Map<Series, List<Long>> exportValues() {
    Map<Series, List<Long>> exported = new EnumMap<>(Series.class);
    values.forEach((series, array) ->
        exported.put(series, IntStream.range(0, length).mapToObj(array::get).toList()));
    return exported;
  }

  /** Adds the result of another timeline's {@link #exportValues}. */
  void importValues(Map<Series, List<Long>> exported) {
    exported.forEach((series, list) -> {
      for (int index = 0; index < length; index++) {
        getValues(series).accumulateAndGet(index, list.get(index), series::combineValues);
      }
    });
  }

  private AtomicLongArray getValues(Series series) {
    return Objects.requireNonNull(values.get(series));
  }
}
