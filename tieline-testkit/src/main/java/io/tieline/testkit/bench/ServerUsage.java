package io.tieline.testkit.bench;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.DoubleAdder;

/**
 * The CPU that each server used during a window, and its resident memory at the end.
 *
 * @param compilerCores the JIT compilers' part of all servers' CPU; NaN if unknown
 * @param maxLoopTaskMs the CPU time of the longest task of any event loop; NaN if unknown
 */
public record ServerUsage(
    Map<String, Double> coresByNode,
    Map<String, Double> rssMibByNode,
    double compilerCores,
    double maxLoopTaskMs) {
  /** {@code last} has the latest sample of every process that ran between the two times. */
  public static ServerUsage create(
      Map<String, ServerProbe.Sample> first,
      Map<String, ServerProbe.Sample> last,
      long startNs,
      long endNs,
      double maxLoopTaskMs) {
    Map<String, Double> cores = new TreeMap<>();
    Map<String, Double> rssMib = new TreeMap<>();
    DoubleAdder compilerCores = new DoubleAdder();
    last.forEach((process, sample) -> {
      ServerProbe.Sample initial = first.get(process);
      double cpuSeconds = sample.cpuSeconds() - (initial == null ? 0 : initial.cpuSeconds());
      // A slow probe samples each process at another time than the window's start and end.
      long elapsedNs =
          Math.max(endNs, sample.timeNs())
              - (initial == null ? startNs : Math.min(startNs, initial.timeNs()));
      cores.merge(sample.nodeName(), cpuSeconds * 1e9 / elapsedNs, Double::sum);
      compilerCores.add(
          (sample.compilerSeconds() - (initial == null ? 0 : initial.compilerSeconds()))
              * 1e9
              / elapsedNs);
      rssMib.merge(sample.nodeName(), sample.rssBytes() / (1 << 20), Math::max);
    });
    return new ServerUsage(cores, rssMib, compilerCores.sum(), maxLoopTaskMs);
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
