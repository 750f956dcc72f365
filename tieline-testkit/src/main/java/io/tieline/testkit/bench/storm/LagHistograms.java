package io.tieline.testkit.bench.storm;

import io.tieline.testkit.bench.ShardResult;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.HdrHistogram.Histogram;

/**
 * Marker lags in milliseconds, by view and by the second in which a subscriber saw the marker. The
 * times of kills therefore need not be known while recording. Not thread-safe.
 */
final class LagHistograms {
  /** The recorded lag of a marker that was never seen. */
  static final int NEVER_SEEN_MS = 1 << 24;

  private static final int SIGNIFICANT_DIGIT_COUNT = 2;

  private final Map<String, Map<Integer, Histogram>> histograms = new HashMap<>();

  void recordLag(String view, long seenMs, long lagMs) {
    getHistogram(view, (int) (seenMs / 1_000)).recordValue(lagMs);
  }

  private Histogram getHistogram(String view, int second) {
    return histograms
        .computeIfAbsent(view, _ -> new HashMap<>())
        .computeIfAbsent(second, _ -> new Histogram(SIGNIFICANT_DIGIT_COUNT));
  }

  /** Returns a percentile over the selected seconds, in the view where it is worst. */
  double findWorstLagMs(IntPredicate secondFilter, double percentile) {
    double worstMs = Double.NaN;
    for (Map<Integer, Histogram> seconds : histograms.values()) {
      Histogram sum = new Histogram(SIGNIFICANT_DIGIT_COUNT);
      seconds.entrySet().stream()
          .filter(entry -> secondFilter.test(entry.getKey()))
          .forEach(entry -> sum.add(entry.getValue()));
      if (sum.getTotalCount() > 0 && !(sum.getValueAtPercentile(percentile) <= worstMs)) {
        worstMs = (double) sum.getValueAtPercentile(percentile);
      }
    }
    return worstMs >= NEVER_SEEN_MS ? Double.POSITIVE_INFINITY : worstMs;
  }

  Map<String, Map<Integer, byte[]>> exportHistograms() {
    Map<String, Map<Integer, byte[]>> exported = new TreeMap<>();
    histograms.forEach((view, seconds) ->
        seconds.forEach((second, histogram) ->
            exported
                .computeIfAbsent(view, _ -> new TreeMap<>())
                .put(second, ShardResult.encodeHistogram(histogram))));
    return exported;
  }

  void importHistograms(Map<String, Map<Integer, byte[]>> exported) {
    exported.forEach((view, seconds) ->
        seconds.forEach(
            (second, bytes) -> getHistogram(view, second).add(ShardResult.decodeHistogram(bytes))));
  }
}
