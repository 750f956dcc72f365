package io.tieline.engine.catalog.balance;

import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;

/**
 * Finds the nodes whose event loops get a core much less often than the other nodes' do.
 *
 * <p>A wait for a core belongs to the machine, while CPU time would move with the partitions. Only
 * the difference from the site's median counts, so nothing moves when every machine is short of
 * CPU. See journal/slow-machines.md.
 */
final class CpuShortageDetector {
  /** The share of the time in which a slow node does not wait, relative to the median node's. */
  private static final double MAX_RELATIVE_AVAILABILITY = 0.7;

  /** On cores that all nodes share, a node also waits longer just because it has more work. */
  private static final double MIN_RELATIVE_SLOWDOWN = 1.4;

  private final SiteMap site;
  private final SiteObserver observer;
  private final List<String> replicaNodes;
  private final double medianWaitShare;
  private final double medianSlowdown;

  CpuShortageDetector(SiteMap site, SiteObserver observer) {
    this.site = site;
    this.observer = observer;
    replicaNodes =
        site.listGroups().stream()
            .flatMap(group -> group.replicas().stream())
            .distinct()
            .filter(observer::isReady)
            .toList();
    medianWaitShare = computeMedian(LoopUtilization::getWaitShare);
    medianSlowdown = computeMedian(LoopUtilization::getSlowdown);
  }

  boolean isShortOfCpu(String nodeName) {
    LoopUtilization utilization = observer.getUtilization(nodeName);
    return 1 - utilization.getWaitShare() < MAX_RELATIVE_AVAILABILITY * (1 - medianWaitShare)
        && utilization.getSlowdown() > MIN_RELATIVE_SLOWDOWN * medianSlowdown;
  }

  /** Returns the nodes that should own nothing, each with the reason. */
  Map<String, String> findSlowNodes() {
    Map<String, String> reasons = new LinkedHashMap<>();
    for (String name :
        replicaNodes.stream()
            .filter(this::isShortOfCpu)
            .sorted(Comparator.comparingDouble(name -> -getWaitShare(name)))
            .toList()) {
      if (observer.isSlow(name)
          || (!isCompiling(name) && canPeersTakeOver(name, reasons.keySet()))) {
        reasons.put(
            name,
            String.format(
                Locale.ROOT,
                "its event loop waits for a core %.0f%% of the time, and the median node's %.0f%%",
                100 * getWaitShare(name),
                100 * medianWaitShare));
      }
    }
    return reasons;
  }

  /**
   * A replica set takes over the partitions of one slow member at most. If most members are short
   * of CPU, the set's own load is the likely cause.
   */
  private boolean canPeersTakeOver(String nodeName, Set<String> newSlowNodes) {
    return site.listGroups().stream()
        .map(PartitionInfo::replicas)
        .filter(replicas -> replicas.contains(nodeName))
        .allMatch(replicas ->
            replicas.stream()
                    .noneMatch(name -> observer.isSlow(name) || newSlowNodes.contains(name))
                && 2 * replicas.stream().filter(this::isShortOfCpu).count() < replicas.size());
  }

  /** The loop then competes with its own process's compiler, as it would on any other machine. */
  private boolean isCompiling(String nodeName) {
    return !observer.getUtilization(nodeName).hasWorkedThroughWarmUp()
        || observer.hasRecentTakeover(nodeName);
  }

  private double getWaitShare(String nodeName) {
    return observer.getUtilization(nodeName).getWaitShare();
  }

  private double computeMedian(ToDoubleFunction<LoopUtilization> figure) {
    return replicaNodes.isEmpty()
        ? 1
        : LoopUtilization.computeMedian(
            replicaNodes.stream().map(observer::getUtilization).mapToDouble(figure).toArray());
  }
}
