package io.tieline.testkit.bench;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.regex.Pattern;

/** Finds the longest task of any server's event loops since its creation. */
public final class LoopTaskProbe {
  private static final Pattern BUCKET =
      Pattern.compile("(?m)^tieline_loop_task_seconds_bucket\\{.*\\ble=\"([^\"]+)\".*\\} (\\d+)");
  private static final Pattern MAXIMUM =
      Pattern.compile("(?m)^tieline_loop_task_seconds_max\\{.*\\} (\\S+)");

  private final MetricsReader reader;

  /** By process and upper bound in seconds. */
  private final Map<String, Map<Double, Long>> previousCounts = new ConcurrentHashMap<>();

  private final DoubleAccumulator maxSeconds = new DoubleAccumulator(Math::max, -1);

  public LoopTaskProbe(MetricsReader reader) {
    this.reader = reader;
    readMaxTaskMs();
    maxSeconds.reset();
  }

  /** Returns NaN if no node has answered. A process's tasks count up to its last answer. */
  double readMaxTaskMs() {
    reader.readTexts(this::addSample);
    return maxSeconds.get() < 0 ? Double.NaN : maxSeconds.get() * 1e3;
  }

  /**
   * Returns the seconds of the longest task since the previous sample of the node: the recent
   * maximum if it is in the highest bucket with a new task, or else its bound.
   */
  public double addSample(String nodeName, String text) {
    NavigableMap<Double, Long> counts = new TreeMap<>(Map.of(0.0, 0L));
    BUCKET
        .matcher(text)
        .results()
        .forEach(bucket ->
            counts.merge(
                Double.valueOf(bucket.group(1).replace("Inf", "Infinity")),
                Long.valueOf(bucket.group(2)),
                Long::sum));
    if (counts.size() == 1) {
      return 0;
    }
    String process = nodeName + MetricsReader.findNumber(text, "process_start_time_seconds");
    Map<Double, Long> previous = previousCounts.getOrDefault(process, Map.of());
    previousCounts.put(process, Map.copyOf(counts));
    counts.replaceAll((bound, count) -> count - previous.getOrDefault(bound, 0L));
    long newCount = counts.lastEntry().getValue();
    double upperBound =
        counts.entrySet().stream()
            .filter(bucket -> bucket.getValue() >= newCount)
            .findFirst()
            .orElseThrow()
            .getKey();
    double taskSeconds =
        MAXIMUM
            .matcher(text)
            .results()
            .mapToDouble(maximum -> Double.parseDouble(maximum.group(1)))
            .filter(seconds -> counts.tailMap(seconds).firstKey() == upperBound)
            .max()
            .orElse(upperBound);
    maxSeconds.accumulate(taskSeconds);
    return taskSeconds;
  }
}
