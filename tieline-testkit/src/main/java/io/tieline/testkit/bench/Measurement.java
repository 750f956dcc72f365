package io.tieline.testkit.bench;

import io.tieline.grid.actors.GridTypes;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/**
 * What one window measured. The measurements of shards that shared a window can be merged.
 *
 * @param lagsUs by view and site
 * @param crossSiteMbitS NaN where no emulator counts it
 * @param generatorCores the CPU of the benchmark's own processes
 */
public record Measurement(
    double seconds,
    double readingsPerSecond,
    Map<String, Histogram> lagsUs,
    Histogram ackLatenciesUs,
    long readCount,
    long staleReadCount,
    double maxUnflaggedLagMs,
    ServerUsage servers,
    double crossSiteMbitS,
    double generatorCores) {
  /** Returns a percentile of the lag in the region and site where that percentile is worst. */
  public double getLagMs(double percentile) {
    return findWorstLagMs(lagsUs, GridTypes.REGION, percentile);
  }

  /** Like {@link #getLagMs}, for the {@code region_global} views of each subscriber's own site. */
  public double getGlobalLagMs(double percentile) {
    return findWorstLagMs(lagsUs, GridTypes.REGION_GLOBAL, percentile);
  }

  static List<Map.Entry<String, Histogram>> selectLags(
      Map<String, Histogram> lagsUs, String viewType) {
    return lagsUs.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(viewType + "/"))
        .toList();
  }

  static double findWorstLagMs(Map<String, Histogram> lagsUs, String viewType, double percentile) {
    return selectLags(lagsUs, viewType).stream()
        .mapToDouble(entry -> getPercentileMs(entry.getValue(), percentile))
        .max()
        .orElse(Double.NaN);
  }

  public double getAckLatencyMs(double percentile) {
    return getPercentileMs(ackLatenciesUs, percentile);
  }

  static double getPercentileMs(Histogram histogram, double percentile) {
    long valueUs = histogram.getValueAtPercentile(percentile);
    if (histogram.getTotalCount() == 0) {
      return Double.NaN;
    }
    return valueUs >= LagRecorder.NEVER_SEEN_US ? Double.POSITIVE_INFINITY : valueUs / 1e3;
  }

  /** Adds another shard's measurement. Only one shard measures the servers. */
  Measurement merge(Measurement other) {
    Map<String, Histogram> mergedLagsUs = new TreeMap<>(lagsUs);
    other.lagsUs.forEach(
        (name, lags) -> mergedLagsUs.merge(name, lags, Measurement::addHistograms));
    return new Measurement(
        seconds,
        readingsPerSecond + other.readingsPerSecond,
        mergedLagsUs,
        addHistograms(ackLatenciesUs, other.ackLatenciesUs),
        readCount + other.readCount,
        staleReadCount + other.staleReadCount,
        Math.max(maxUnflaggedLagMs, other.maxUnflaggedLagMs),
        servers.coresByNode().isEmpty() ? other.servers : servers,
        crossSiteMbitS,
        generatorCores + other.generatorCores);
  }

  private static Histogram addHistograms(Histogram first, Histogram second) {
    Histogram sum = new Histogram(3);
    sum.add(first);
    sum.add(second);
    return sum;
  }
}
