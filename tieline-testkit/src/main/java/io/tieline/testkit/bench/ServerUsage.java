package io.tieline.testkit.bench;

import java.util.Map;
import java.util.TreeMap;

/** The CPU that each server used during a window, and its resident memory at the end. */
public record ServerUsage(Map<String, Double> coresByNode, Map<String, Double> rssMibByNode) {
  /** {@code last} has the latest sample of every process that ran between the two times. */
  static ServerUsage create(
      Map<String, ServerProbe.Sample> first,
      Map<String, ServerProbe.Sample> last,
      long startNs,
      long endNs) {
    Map<String, Double> cores = new TreeMap<>();
    Map<String, Double> rssMib = new TreeMap<>();
    last.forEach((process, sample) -> {
      ServerProbe.Sample initial = first.get(process);
      double cpuSeconds = sample.cpuSeconds() - (initial == null ? 0 : initial.cpuSeconds());
      // A slow probe samples each process at another time than the window's start and end.
      long elapsedNs =
          Math.max(endNs, sample.timeNs())
              - (initial == null ? startNs : Math.min(startNs, initial.timeNs()));
      cores.merge(sample.nodeName(), cpuSeconds * 1e9 / elapsedNs, Double::sum);
      rssMib.merge(sample.nodeName(), sample.rssBytes() / (1 << 20), Math::max);
    });
    return new ServerUsage(cores, rssMib);
  }

  public double sumCores() {
    return coresByNode.isEmpty()
        ? Double.NaN
        : coresByNode.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  public double sumRssMib() {
    return rssMibByNode.isEmpty()
        ? Double.NaN
        : rssMibByNode.values().stream().mapToDouble(Double::doubleValue).sum();
  }
}
