package io.tieline.testkit.verification.check;

import io.tieline.testkit.verification.history.Fault;
import io.tieline.testkit.verification.history.History;
import io.tieline.testkit.verification.history.History.Reader;
import io.tieline.testkit.verification.history.Workload.Meter;
import io.tieline.testkit.verification.history.Workload.WatchedView;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Says what a fault must do and what it may do, from the documented architecture alone. A fault
 * <em>cuts</em> a copy if no chain of running nodes can carry its inputs to it. It <em>affects</em>
 * a set of sites if it hits one of their nodes, or a path between two of them.
 */
final class FaultModel {
  /** The time after a fault within which P5 demands convergence. */
  static final int HEAL_TIMEOUT_MS = 10_000;

  /** The time within which P4 demands the stale flag; also the longest stall of a healthy site. */
  static final int FLAG_TIMEOUT_MS = 2_000;

  /** The time within which a site must serve again after the fault of a single node. */
  static final int FAILOVER_TIMEOUT_MS = 3_000;

  /** The time within which links must pass through a third site after the cut of one pair. */
  static final int DETOUR_TIMEOUT_MS = 2_000;

  static final int STALE_AFTER_MS = 1_000;

  /** The most by which the nodes' wall clocks may differ from the verifier's. */
  static final int CLOCK_ERROR_MS = 100;

  private final History history;

  FaultModel(History history) {
    this.history = history;
  }

  List<Fault> listAffectingFaults(Set<String> sites) {
    return history.faults().stream().filter(fault -> affectsSites(fault, sites)).toList();
  }

  List<Fault> listAffectingFaults(WatchedView view, Reader reader) {
    Set<String> sites = new HashSet<>(view.sites());
    sites.add(reader.site());
    return listAffectingFaults(sites);
  }

  List<Fault> listFeedFaults(List<Meter> meters) {
    return listGatewayFaults(meters.stream().filter(meter -> meter.gateway().isFeed()).toList());
  }

  List<Fault> listGatewayFaults(List<Meter> meters) {
    Set<String> names = meters.stream().map(Meter::gatewayName).collect(Collectors.toSet());
    return history.faults().stream()
        .filter(fault -> !Collections.disjoint(names, fault.gateways()))
        .toList();
  }

  /** Returns whether {@code count} is over 10% of {@code meterCount}. */
  static boolean isLargeShare(long count, long meterCount) {
    return count * 10 > meterCount;
  }

  /**
   * Returns whether a site of {@code view} can have lost its state of {@code stateMs} in a rollback
   * that took effect by {@code timeMs}.
   */
  boolean hasRollback(WatchedView view, long stateMs, long timeMs) {
    return listAffectingFaults(view.sites()).stream()
        .anyMatch(fault ->
            switch (fault.kind()) {
                  case Fault.SITE_ROLLBACK -> fault.overlaps(stateMs - HEAL_TIMEOUT_MS, stateMs);
                  // After a takeover either action may follow, however old the last one is.
                  case Fault.SITE_TAKEOVER -> stateMs - HEAL_TIMEOUT_MS <= fault.undoMs();
                  default -> false;
                }
                && fault.undoMs() <= timeMs);
  }

  private boolean affectsSites(Fault fault, Set<String> sites) {
    return (fault.slowNetwork() && sites.size() > 1)
        || fault.stoppedNodes().stream().anyMatch(node -> sites.contains(findSite(node)))
        || fault.slowNodes().stream().anyMatch(node -> sites.contains(findSite(node)))
        || fault.blocks().stream()
            .anyMatch(block ->
                sites.contains(findSite(block.from())) && sites.contains(findSite(block.to())));
  }

  /** Returns whether the interval is under load, and {@code faults} have had time to heal. */
  boolean isHealthy(List<Fault> faults, int fromMs, int toMs) {
    for (Fault fault : faults) {
      if (fault.overlaps(fromMs - HEAL_TIMEOUT_MS, toMs)) {
        return false;
      }
    }
    return fromMs >= history.readyMs() && toMs <= history.loadEndMs();
  }

  /**
   * Returns whether the cluster must tolerate {@code fault}, together with those of {@code faults}
   * that are in force between its start and {@code deadlineMs}.
   */
  boolean requiresFailover(Fault fault, List<Fault> faults, long deadlineMs) {
    if (cutsOnePair(fault)) {
      return requiresDetour(fault, faults, deadlineMs);
    }
    List<Fault> others =
        faults.stream()
            .filter(other -> !other.equals(fault) && other.overlaps(fault.startMs(), deadlineMs))
            .toList();
    boolean followsDeadNode =
        others.size() == 1
            && others.getFirst().startMs() < fault.startMs()
            && stopsOneOfFiveVoters(others.getFirst())
            && stopsOneOfFiveVoters(fault);
    return deadlineMs <= history.loadEndMs()
        && (followsDeadNode || (others.isEmpty() && isTolerated(fault)));
  }

  /**
   * Returns whether {@code fault} cuts only one pair of three or more sites, and nothing but the
   * gateways outside {@code faults} fails from its start until {@code deadlineMs}.
   */
  private boolean requiresDetour(Fault fault, List<Fault> faults, long deadlineMs) {
    return cutsOnePair(fault)
        && deadlineMs <= history.loadEndMs()
        && history.faults().stream()
            .filter(other -> !other.equals(fault) && other.overlaps(fault.startMs(), deadlineMs))
            .noneMatch(other -> other.gateways().isEmpty() || faults.contains(other));
  }

  boolean cutsOnePair(Fault fault) {
    Set<String> sites = Set.copyOf(history.nodeSites().values());
    Set<String> ends = new HashSet<>();
    fault.blocks().forEach(block -> ends.addAll(List.of(block.from(), block.to())));
    return sites.size() > 2 && ends.size() == 2 && sites.containsAll(ends);
  }

  private boolean isTolerated(Fault fault) {
    int nodeCount = fault.stoppedNodes().size() + fault.slowNodes().size();
    if (!fault.blocks().isEmpty()) {
      return nodeCount == 0
          && history.nodeSites().keySet().stream().anyMatch(node -> hasEndpoint(fault, node));
    }
    return nodeCount == 1
        || ((fault.stoppedNodes().size() == 2 || fault.kind().equals(Fault.KILL_RACK))
            && fault.stoppedNodes().stream().allMatch(this::hasFiveVoters));
  }

  /** Such a fault does not delay the recovery from another one. */
  boolean stopsOneOfFiveVoters(Fault fault) {
    return fault.blocks().isEmpty()
        && fault.stoppedNodes().size() == 1
        && hasFiveVoters(fault.stoppedNodes().getFirst());
  }

  private boolean hasFiveVoters(String node) {
    return listNodes(findSite(node)).size() >= Fault.FIVE_VOTER_NODE_COUNT;
  }

  private static boolean hasEndpoint(Fault fault, String node) {
    return fault.blocks().stream()
        .allMatch(block -> block.from().equals(node) || block.to().equals(node));
  }

  boolean hasTopologyChange(long fromMs, long toMs) {
    return history.faults().stream()
        .anyMatch(fault -> fault.topologyChange() && fault.overlaps(fromMs, toMs));
  }

  boolean wasStopped(String node, long fromMs, long toMs) {
    return history.faults().stream()
        .anyMatch(fault -> fault.stoppedNodes().contains(node) && fault.overlaps(fromMs, toMs));
  }

  boolean cutsCopy(Fault fault, WatchedView view, Reader reader) {
    Set<String> readerNodes =
        reader.node().isEmpty() ? listNodes(reader.site()) : Set.of(reader.node());
    return cutsInputs(fault, view) || !reachesAny(fault, view.ownerSite(), readerNodes);
  }

  boolean cutsInputs(Fault fault, WatchedView view) {
    Set<String> owners = listPossibleOwners(fault, view.ownerSite());
    return view.sites().stream().anyMatch(site -> !reachesAny(fault, site, owners));
  }

  /** Returns whether data can flow from an owner in {@code site} to one of {@code targets}. */
  boolean reachesAny(Fault fault, String site, Set<String> targets) {
    Set<String> reached = new HashSet<>(listPossibleOwners(fault, site));
    Deque<String> frontier = new ArrayDeque<>(reached);
    while (!frontier.isEmpty()) {
      String node = frontier.remove();
      for (String next : history.nodeSites().keySet()) {
        if (canSend(fault, node, next) && reached.add(next)) {
          frontier.add(next);
        }
      }
    }
    return targets.stream().anyMatch(reached::contains);
  }

  /** An owner needs a second replica of its site, in both directions. */
  private Set<String> listPossibleOwners(Fault fault, String site) {
    Set<String> nodes = listNodes(site);
    return nodes.stream()
        .filter(node ->
            nodes.stream()
                .anyMatch(peer ->
                    (nodes.size() == 1 || !peer.equals(node))
                        && canSend(fault, node, peer)
                        && canSend(fault, peer, node)))
        .collect(Collectors.toSet());
  }

  private boolean canSend(Fault fault, String from, String to) {
    return !fault.stoppedNodes().contains(from)
        && !fault.stoppedNodes().contains(to)
        && fault.blocks().stream()
            .noneMatch(block -> matchesNode(block.from(), from) && matchesNode(block.to(), to));
  }

  private boolean matchesNode(String nodeOrSite, String node) {
    return nodeOrSite.equals(node) || nodeOrSite.equals(findSite(node));
  }

  private Set<String> listNodes(String site) {
    return history.nodeSites().keySet().stream()
        .filter(node -> findSite(node).equals(site))
        .collect(Collectors.toSet());
  }

  private String findSite(String nodeOrSite) {
    return history.nodeSites().getOrDefault(nodeOrSite, nodeOrSite);
  }
}
