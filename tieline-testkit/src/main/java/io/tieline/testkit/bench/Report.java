package io.tieline.testkit.bench;

import io.tieline.grid.actors.GridTypes;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** A benchmark's result, by JSON key. A figure that could not be measured is null. */
public final class Report {
  private static final int MAX_LISTED_ERROR_COUNT = 10;

  private final Map<String, @Nullable Object> figures = new LinkedHashMap<>();
  private final List<String> errors = new ArrayList<>();

  /** Starts without figures. */
  public Report() {}

  /** Starts with the figures that every result has. */
  Report(Measurement measurement) {
    putNumber("readings_per_s", measurement.readingsPerSecond());
    putNumber("lag_p50_ms", measurement.getLagMs(50));
    putNumber("lag_p99_ms", measurement.getLagMs(99));
    putNumber("lag_p999_ms", measurement.getLagMs(99.9));
    putNumber("lag_max_ms", measurement.getLagMs(100));
    putNumber("global_lag_p50_ms", measurement.getGlobalLagMs(50));
    putNumber("global_lag_p99_ms", measurement.getGlobalLagMs(99));
    putNumber("ack_p50_ms", measurement.getAckLatencyMs(50));
    putNumber("ack_p99_ms", measurement.getAckLatencyMs(99));
    ServerUsage servers = measurement.servers();
    putNumber("server_cpu_cores", servers.sumCores());
    putNumber("compiler_cpu_cores", servers.compilerCores());
    putNumber("max_loop_task_ms", servers.maxLoopTaskMs());
    putNumber("server_rss_mib", servers.sumRssMib());
    putNumber(
        "false_stale_fraction", (double) measurement.staleReadCount() / measurement.readCount());
    putNumber("stale_read_count", measurement.staleReadCount());
    putNumber("unflagged_lag_max_ms", measurement.maxUnflaggedLagMs());
    putNumber("cross_site_mbit_s", measurement.crossSiteMbitS());
    putNumber("readings_per_cpu_s", measurement.readingsPerSecond() / servers.sumCores());
    putNumber(
        "max_node_cpu_cores",
        servers.coresByNode().values().stream().max(Double::compare).orElse(Double.NaN));
    putNumber(
        "max_node_rss_mib",
        servers.rssMibByNode().values().stream().max(Double::compare).orElse(Double.NaN));
    putNumber("measured_node_count", servers.coresByNode().size());
    putNumber("generator_cpu_cores", measurement.generatorCores());
    putNumber("window_s", measurement.seconds());
    Map.Entry<String, Histogram> worst =
        Collections.max(
            Measurement.selectLags(measurement.lagsUs(), GridTypes.REGION),
            Comparator.comparingLong(entry -> entry.getValue().getValueAtPercentile(99)));
    figures.put("worst_view", worst.getKey());
    putNumber("worst_view_sample_count", worst.getValue().getTotalCount());
  }

  /** Adds a figure, rounded to four digits or to an integer. Infinity is written as a string. */
  public Report putNumber(String key, double value) {
    figures.put(key, roundFigure(value));
    return this;
  }

  /** Returns {@code value} as {@link #putNumber} reports it. */
  public static @Nullable Object roundFigure(double value) {
    if (Double.isNaN(value)) {
      return null;
    }
    if (Double.isInfinite(value)) {
      return value;
    }
    if (Math.abs(value) >= 1_000 || value == Math.rint(value)) {
      return Math.round(value);
    }
    return BigDecimal.valueOf(value)
        .round(new MathContext(4, RoundingMode.HALF_EVEN))
        .doubleValue();
  }

  public Report putValue(String key, Object value) {
    figures.put(key, value);
    return this;
  }

  /** Each error makes the result incorrect. */
  public Report addErrors(List<String> newErrors) {
    errors.addAll(newErrors);
    return this;
  }

  public List<String> getErrors() {
    return List.copyOf(errors);
  }

  public Map<String, @Nullable Object> toMap() {
    Map<String, @Nullable Object> result = new LinkedHashMap<>();
    result.put("correct", errors.isEmpty());
    result.putAll(figures);
    result.put("error_count", errors.size());
    result.put("errors", errors.stream().limit(MAX_LISTED_ERROR_COUNT).toList());
    return result;
  }
}
