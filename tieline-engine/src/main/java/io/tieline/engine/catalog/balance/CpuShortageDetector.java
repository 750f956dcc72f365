package io.tieline.engine.catalog.balance;

import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Finds the nodes whose event loops get a core much less often than those of nodes with like work.
 *
 * <p>A wait for a core belongs to the machine, while CPU time would move with the work. Only the
 * difference from the median counts, so nothing moves when every machine is short of CPU. The nodes
 * with replicas have one median. The others, which may be the site's relays, have their own. See
 * journal/slow-machines.md.
 */
final class CpuShortageDetector {
  /** The share of the time in which a slow node does not wait, relative to the median node's. */
  private static final double MAX_RELATIVE_AVAILABILITY = 0.7;

  /** On cores that all nodes share, a node also waits longer just because it has more work. */
  private static final double MIN_RELATIVE_SLOWDOWN = 1.4;

  private final SiteObserver observer;

  /** The sets of nodes that take over each other's work. */
  private final List<List<String>> nodeSets;

  /** By node that is short of CPU: the wait share with which it was compared. */
  private final Map<String, Double> medianWaitShares = new HashMap<>();

  CpuShortageDetector(SiteMap site, SiteObserver observer) {
    this.observer = observer;
    List<List<String>> replicaSets =
        site.listGroups().stream().map(PartitionInfo::replicas).toList();
    List<String> replicaNodes = replicaSets.stream().flatMap(List::stream).distinct().toList();
    List<String> spareNodes =
        site.nodes().stream()
            .map(NodeInfo::name)
            .filter(name -> !replicaNodes.contains(name))
            .toList();
    nodeSets = Stream.concat(replicaSets.stream(), Stream.of(spareNodes)).toList();
    compareNodes(replicaNodes.stream().filter(observer::isReady).toList());
    compareNodes(spareNodes.stream().filter(observer::isReady).toList());
  }

  boolean isShortOfCpu(String nodeName) {
    return medianWaitShares.containsKey(nodeName);
  }

  /** Returns the nodes that should give up their work, each with the reason. */
  Map<String, String> findSlowNodes() {
    Map<String, String> reasons = new LinkedHashMap<>();
    for (String name :
        medianWaitShares.keySet().stream()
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
                100 * medianWaitShares.getOrDefault(name, 0.0)));
      }
    }
    return reasons;
  }

  private void compareNodes(List<String> nodeNames) {
    if (nodeNames.isEmpty()) {
      return;
    }
    double medianWaitShare = computeMedian(nodeNames, LoopUtilization::getWaitShare);
    double medianSlowdown = computeMedian(nodeNames, LoopUtilization::getSlowdown);
    for (String name : nodeNames) {
      if (1 - getWaitShare(name) < MAX_RELATIVE_AVAILABILITY * (1 - medianWaitShare)
          && observer.getUtilization(name).getSlowdown() > MIN_RELATIVE_SLOWDOWN * medianSlowdown) {
        medianWaitShares.put(name, medianWaitShare);
      }
    }
  }

  /**
   * A set takes over the work of one slow member at most. If most members are short of CPU, the
   * set's own load is the likely cause.
   */
  private boolean canPeersTakeOver(String nodeName, Set<String> newSlowNodes) {
    return nodeSets.stream()
        .filter(members -> members.contains(nodeName))
        .allMatch(members ->
            members.stream().noneMatch(name -> observer.isSlow(name) || newSlowNodes.contains(name))
                && 2 * members.stream().filter(this::isShortOfCpu).count() < members.size());
  }

  /** The loop then competes with its own process's compiler, as it would on any other machine. */
  private boolean isCompiling(String nodeName) {
    return !observer.getUtilization(nodeName).hasWorkedThroughWarmUp()
        || observer.hasRecentTakeover(nodeName);
  }

  private double getWaitShare(String nodeName) {
    return observer.getUtilization(nodeName).getWaitShare();
  }

  private double computeMedian(List<String> nodeNames, ToDoubleFunction<LoopUtilization> figure) {
    return LoopUtilization.computeMedian(
        nodeNames.stream().map(observer::getUtilization).mapToDouble(figure).toArray());
  }
}
