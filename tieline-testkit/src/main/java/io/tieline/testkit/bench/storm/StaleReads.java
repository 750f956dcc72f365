package io.tieline.testkit.bench.storm;

import io.tieline.protocol.link.StaleReason;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Counts stale reads by second and cause. A cause is a view type and a reason. Not thread-safe. */
final class StaleReads {
  private final Map<Integer, Map<String, Long>> countsBySecond = new HashMap<>();

  void recordRead(String viewType, StaleReason reason, long timeMs) {
    addCount(
        (int) Math.max(-1, Math.floorDiv(timeMs, 1_000)),
        viewType + ":" + reason.name().toLowerCase(Locale.ROOT),
        1);
  }

  private void addCount(int second, String cause, long count) {
    countsBySecond.computeIfAbsent(second, _ -> new HashMap<>()).merge(cause, count, Long::sum);
  }

  /** Sums the seconds from {@code startSecond} to before {@code endSecond}. -1 is the warm-up. */
  Map<String, Long> countByCause(int startSecond, int endSecond) {
    Map<String, Long> sums = new TreeMap<>();
    for (int second = startSecond; second < endSecond; second++) {
      countsBySecond
          .getOrDefault(second, Map.of())
          .forEach((cause, count) -> sums.merge(cause, count, Long::sum));
    }
    return sums;
  }

  Map<Integer, Map<String, Long>> exportCounts() {
    Map<Integer, Map<String, Long>> exported = new TreeMap<>();
    countsBySecond.forEach((second, counts) -> exported.put(second, Map.copyOf(counts)));
    return exported;
  }

  /** Adds the result of another instance's {@link #exportCounts}. */
  void importCounts(Map<Integer, Map<String, Long>> exported) {
    exported.forEach(
        (second, counts) -> counts.forEach((cause, count) -> addCount(second, cause, count)));
  }
}
