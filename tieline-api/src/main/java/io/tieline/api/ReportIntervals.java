package io.tieline.api;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * How often some sources of one view report. Such a source is silent after three intervals, if that
 * is longer than the cluster's silence timeout.
 *
 * <p>The intervals follow the view's own {@link ViewDefinition#parameters}, after a separator, and
 * so change and move with the view. Each is one value: 47 bits of a hash of the source's id, and
 * the seconds.
 */
public final class ReportIntervals {
  public static final int MAX_INTERVAL_S = 86_400;
  public static final int TIMEOUT_INTERVAL_COUNT = 3;
  public static final ReportIntervals NONE = new ReportIntervals(new long[0]);

  private static final long SEPARATOR = Long.MIN_VALUE + 1;
  private static final long INTERVAL_MASK = (1 << 17) - 1;
  private static final long FNV_OFFSET_BASIS = 0xcbf29ce484222325L;
  private static final long FNV_PRIME = 0x100000001b3L;

  /** In ascending order. */
  private final long[] entries;

  private ReportIntervals(long[] entries) {
    this.entries = entries;
  }

  /**
   * Selects the intervals of a view's {@code sourceIds}.
   *
   * @throws IllegalArgumentException if one is outside 1 to {@link #MAX_INTERVAL_S}
   */
  public static ReportIntervals create(List<String> sourceIds, Map<String, Integer> intervalsS) {
    if (intervalsS.isEmpty()) {
      return NONE;
    }
    ReportIntervals result =
        new ReportIntervals(
            sourceIds.stream()
                .filter(intervalsS::containsKey)
                .mapToLong(id -> createEntry(id, intervalsS.getOrDefault(id, 0)))
                .sorted()
                .toArray());
    for (String id : sourceIds) {
      if (result.findIntervalS(id) != intervalsS.getOrDefault(id, 0)) {
        throw new IllegalArgumentException(
            "the id '" + id + "' has the hash of another in its view; give both one interval");
      }
    }
    return result;
  }

  public static ReportIntervals fromParameters(List<Long> parameters) {
    int separatorIndex = parameters.indexOf(SEPARATOR);
    return separatorIndex < 0
        ? NONE
        : new ReportIntervals(
            parameters.stream().skip(separatorIndex + 1L).mapToLong(Long::longValue).toArray());
  }

  /** Returns the parameters that precede the intervals. */
  public static List<Long> getOwnParameters(List<Long> parameters) {
    int separatorIndex = parameters.indexOf(SEPARATOR);
    return separatorIndex < 0 ? parameters : parameters.subList(0, separatorIndex);
  }

  /** Returns the value for {@link ViewDefinition#parameters}. */
  public List<Long> appendTo(List<Long> ownParameters) {
    if (isEmpty()) {
      return ownParameters;
    }
    List<Long> parameters = new ArrayList<>(ownParameters);
    while (!parameters.isEmpty() && parameters.get(parameters.size() - 1) == ActorSchema.NULL) {
      parameters.remove(parameters.size() - 1);
    }
    parameters.add(SEPARATOR);
    Arrays.stream(entries).forEach(parameters::add);
    return parameters;
  }

  /** Returns these intervals and those of {@code intervalsS}, by source id. 0 adds nothing. */
  public ReportIntervals withSources(Map<String, Integer> intervalsS) {
    return new ReportIntervals(
        LongStream.concat(
                Arrays.stream(entries),
                intervalsS.entrySet().stream()
                    .filter(entry -> entry.getValue() != 0)
                    .mapToLong(entry -> createEntry(entry.getKey(), entry.getValue())))
            .sorted()
            .toArray());
  }

  public ReportIntervals withoutSources(List<String> sourceIds) {
    List<Long> remaining = new ArrayList<>(Arrays.stream(entries).boxed().toList());
    for (String id : sourceIds) {
      remaining.remove(Long.valueOf(computeKey(id) | findIntervalS(id)));
    }
    return new ReportIntervals(remaining.stream().mapToLong(Long::longValue).toArray());
  }

  public boolean isEmpty() {
    return entries.length == 0;
  }

  /** Returns 0 for a source without an interval. */
  public int findIntervalS(String sourceId) {
    long key = computeKey(sourceId);
    // No entry has the interval 0, so the search ends before the source's entry.
    int index = -Arrays.binarySearch(entries, key) - 1;
    return index >= 0 && index < entries.length && (entries[index] & ~INTERVAL_MASK) == key
        ? (int) (entries[index] & INTERVAL_MASK)
        : 0;
  }

  /** Returns the source's silence timeout; 0 for a source without an interval. */
  public long findTimeoutMs(String sourceId) {
    return findIntervalS(sourceId) * 1_000L * TIMEOUT_INTERVAL_COUNT;
  }

  private static long createEntry(String sourceId, int intervalS) {
    if (intervalS < 1 || intervalS > MAX_INTERVAL_S) {
      throw new IllegalArgumentException(
          "the report interval of '%s' must be from 1 to %d s, got %d"
              .formatted(sourceId, MAX_INTERVAL_S, intervalS));
    }
    return computeKey(sourceId) | intervalS;
  }

  /** FNV-1a over the UTF-16 units. Its low bits depend most on the last units, so they are kept. */
  private static long computeKey(String sourceId) {
    long hash = FNV_OFFSET_BASIS;
    for (int index = 0; index < sourceId.length(); index++) {
      hash = (hash ^ sourceId.charAt(index)) * FNV_PRIME;
    }
    return hash * (INTERVAL_MASK + 1);
  }
}
