package io.tieline.engine.catalog.balance;

import io.tieline.engine.catalog.placement.PlacementPlanner;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses one round's changes to the map of a site.
 *
 * <p>Repairs come first: a group gives up its dead and draining nodes, and grows to three replicas
 * where it has fewer. Only when no group is changing and every node is stable does it balance,
 * first owners and then replicas.
 *
 * <p>Throttling: a node receives one snapshot at a time, and at most a tenth of the nodes do. A
 * group's present owner is never taken out of the map; ownership moves first.
 *
 * <p>Hysteresis: a partition moves only if the gap between the two nodes exceeds both 1.5 times its
 * load and 30% of the mean. The move leaves at most half of its load as the opposite gap, so noise
 * cannot move it back. A real change of load can, but only after two minutes.
 *
 * <p>Load starts and stops at different times on different nodes, so nothing is balanced while the
 * site's total changes, and no node takes part while its own load does.
 */
final class MovePlanner {
  private static final double MIN_GAP_PER_LOAD = 1.5;
  private static final double MIN_GAP_PER_MEAN = 0.3;
  private static final int NODES_PER_MOVE = 10;
  private static final double MAX_SITE_LOAD_CHANGE = 0.05;
  private static final double MAX_NODE_LOAD_CHANGE = 0.25;

  /** A new pair of peers costs as much as this share of the moved partition's load. */
  private static final double NEW_PEER_COST = 0.4;

  /** Keeps noise from cancelling the owner move for which a replica was copied. */
  private static final double FUTURE_OWNER_MARGIN = 1.2;

  /** The kinds of balancing move, cheapest first. */
  private enum Step {
    OWNER,
    REPLICA,
    /** Copies a replica to a node that owns too little and has no replica that it could own. */
    FUTURE_OWNER
  }

  /** The new replicas of a group, and why. */
  record Move(PartitionInfo group, String reason) {}

  private final SiteMap site;
  private final SiteObserver observer;
  private final List<String> usableNodes;
  private final Map<String, Double> ownerLoads = new HashMap<>();
  private final Map<String, Double> replicaLoads = new HashMap<>();
  private final Map<String, Set<String>> peers = new HashMap<>();
  private final Set<String> busyNodes = new HashSet<>();
  private final List<Move> moves = new ArrayList<>();
  private int freeMoveCount;

  MovePlanner(SiteMap site, SiteObserver observer) {
    this.site = site;
    this.observer = observer;
    usableNodes =
        site.nodes().stream().map(NodeInfo::name).filter(name -> !isLeaving(name)).toList();
    freeMoveCount = Math.max(1, site.nodes().size() / NODES_PER_MOVE);
    for (PartitionInfo group : site.listGroups()) {
      ownerLoads.merge(group.replicas().getFirst(), observer.getLoad(group.id()), Double::sum);
      for (String name : group.replicas()) {
        replicaLoads.merge(name, observer.getLoad(group.id()), Double::sum);
        peers.computeIfAbsent(name, ignored -> new HashSet<>()).addAll(group.replicas());
      }
      reserveRunningMove(group);
    }
  }

  List<Move> planMoves() {
    site.listGroups().forEach(this::planRepair);
    if (moves.isEmpty() && site.topologyStable() && isSettled()) {
      usableNodes.stream().filter(this::hasChangingLoad).forEach(busyNodes::add);
      for (Step step : Step.values()) {
        if (moves.isEmpty()) {
          planBalancing(step);
        }
      }
    }
    return moves;
  }

  /** A move to a node that is down waits for that node or its timeout, and must block no other. */
  private void reserveRunningMove(PartitionInfo group) {
    SiteObserver.Owner owner = observer.findOwner(group.id());
    if (owner != null) {
      List<String> learners =
          group.replicas().stream()
              .filter(name -> observer.isReady(name) && !owner.replica().voters().contains(name))
              .toList();
      busyNodes.addAll(learners);
      freeMoveCount -= learners.size();
    }
  }

  private void planRepair(PartitionInfo group) {
    SiteObserver.Owner owner = observer.findOwner(group.id());
    if (owner == null) {
      return;
    }
    String preferred = group.replicas().getFirst();
    String successor =
        findLeastLoaded(
            group.replicas(),
            ownerLoads,
            name ->
                usableNodes.contains(name)
                    && observer.isReady(name)
                    && observer.isServing(name, group.id()));
    if (isLeaving(preferred) && successor != null) {
      moveOwner(group, successor, "its owner " + preferred + " is " + describeLeaving(preferred));
      return;
    }
    String leaving =
        group.replicas().stream()
            .filter(name -> isLeaving(name) && !name.equals(owner.nodeName()))
            .min(Comparator.comparing(name -> !observer.isDead(name)))
            .orElse(null);
    if (freeMoveCount <= 0
        || (leaving == null && group.replicas().size() >= PlacementPlanner.REPLICA_COUNT)) {
      return;
    }
    // A learner that leaves before it has become a voter must not keep its group from changing.
    boolean idle =
        observer.hasMappedVoters(group)
            || (leaving != null && !owner.replica().voters().contains(leaving));
    String spare = findSpare(group, leaving, observer::isReady);
    if (idle && spare != null) {
      moveReplica(
          group,
          leaving,
          spare,
          leaving == null
              ? "it has too few replicas"
              : leaving + " is " + describeLeaving(leaving));
    }
  }

  private boolean isSettled() {
    return observer.hasLoadHistory()
        && !isLoadChanging(group -> true, MAX_SITE_LOAD_CHANGE)
        && usableNodes.stream().allMatch(observer::isStable)
        && site.listGroups().stream().allMatch(observer::hasMappedVoters);
  }

  private boolean hasChangingLoad(String nodeName) {
    return isLoadChanging(group -> group.replicas().contains(nodeName), MAX_NODE_LOAD_CHANGE)
        || isLoadChanging(
            group -> group.replicas().getFirst().equals(nodeName), MAX_NODE_LOAD_CHANGE);
  }

  /** Returns whether the selected partitions' load has just changed by over {@code maxShare}. */
  private boolean isLoadChanging(Predicate<PartitionInfo> selector, double maxShare) {
    double load = 0;
    double change = 0;
    for (PartitionInfo group : site.partitions()) {
      if (selector.test(group)) {
        load += observer.getLoad(group.id());
        change += observer.getLoadChange(group.id());
      }
    }
    return Math.abs(change) > maxShare * load;
  }

  private void planBalancing(Step step) {
    Map<String, Double> loads = step == Step.REPLICA ? replicaLoads : ownerLoads;
    double meanLoad =
        usableNodes.stream().mapToDouble(name -> getLoad(loads, name)).average().orElse(0);
    double minLoad = usableNodes.stream().mapToDouble(name -> getLoad(loads, name)).min().orElse(0);
    List<String> sources =
        usableNodes.stream()
            .sorted(Comparator.comparingDouble(name -> -getLoad(loads, name)))
            .toList();
    List<PartitionInfo> groups =
        site.partitions().stream()
            .filter(group -> step == Step.REPLICA || !observer.hasRecentOwnerMove(group.id()))
            .sorted(Comparator.comparingDouble(group -> -observer.getLoad(group.id())))
            .toList();
    for (String source : sources) {
      for (PartitionInfo group : groups) {
        if (freeMoveCount <= 0 || busyNodes.contains(source)) {
          break;
        }
        int position = group.replicas().indexOf(source);
        if (step == Step.REPLICA ? position <= 0 : position != 0) {
          continue;
        }
        double minGap =
            Math.max(MIN_GAP_PER_LOAD * observer.getLoad(group.id()), MIN_GAP_PER_MEAN * meanLoad);
        double maxTargetLoad =
            getLoad(loads, source) - minGap * (step == Step.FUTURE_OWNER ? FUTURE_OWNER_MARGIN : 1);
        if (maxTargetLoad > minLoad
            && moves.stream().noneMatch(move -> move.group().id() == group.id())) {
          planBalancingMove(
              step,
              group,
              source,
              name ->
                  getLoad(loads, name) < maxTargetLoad
                      && usableNodes.contains(name)
                      && !busyNodes.contains(name));
        }
      }
    }
  }

  private void planBalancingMove(
      Step step, PartitionInfo group, String source, Predicate<String> eligible) {
    if (step == Step.OWNER) {
      String target = findLeastLoaded(group.replicas(), ownerLoads, eligible);
      if (target != null) {
        moveOwner(group, target, source + " owns more load than " + target);
        observer.recordOwnerMove(group.id());
        busyNodes.addAll(List.of(source, target));
        freeMoveCount--;
      }
      return;
    }
    SiteObserver.Owner owner = observer.findOwner(group.id());
    String replaced =
        step == Step.REPLICA
            ? source
            : group.replicas().stream()
                .skip(1)
                .max(Comparator.comparingDouble(name -> getLoad(replicaLoads, name)))
                .orElse(null);
    String target =
        owner == null || owner.nodeName().equals(replaced)
            ? null
            : findSpare(group, replaced, eligible);
    if (target != null) {
      moveReplica(
          group,
          replaced,
          target,
          source + (step == Step.REPLICA ? " replicates" : " owns") + " more load than " + target);
      busyNodes.add(source);
    }
  }

  private @Nullable String findSpare(
      PartitionInfo group, @Nullable String leaving, Predicate<String> eligible) {
    List<String> remaining =
        group.replicas().stream().filter(name -> !name.equals(leaving)).toList();
    double newPeerCost = NEW_PEER_COST * Math.max(1, observer.getLoad(group.id()));
    return usableNodes.stream()
        .filter(name ->
            !group.replicas().contains(name) && !busyNodes.contains(name) && eligible.test(name))
        .min(
            Comparator.comparingDouble(name ->
                getLoad(replicaLoads, name)
                    + newPeerCost
                        * remaining.stream()
                            .filter(other -> !peers.getOrDefault(name, Set.of()).contains(other))
                            .count()))
        .orElse(null);
  }

  private void moveOwner(PartitionInfo group, String target, String reason) {
    List<String> replicas = new ArrayList<>(group.replicas());
    ownerLoads.merge(replicas.getFirst(), -observer.getLoad(group.id()), Double::sum);
    ownerLoads.merge(target, observer.getLoad(group.id()), Double::sum);
    replicas.remove(target);
    replicas.addFirst(target);
    moves.add(new Move(new PartitionInfo(group.id(), List.copyOf(replicas)), reason));
  }

  private void moveReplica(
      PartitionInfo group, @Nullable String source, String target, String reason) {
    List<String> replicas = new ArrayList<>(group.replicas());
    if (source != null) {
      replicas.remove(source);
      replicaLoads.merge(source, -observer.getLoad(group.id()), Double::sum);
    }
    replicas.add(target);
    replicaLoads.merge(target, observer.getLoad(group.id()), Double::sum);
    busyNodes.add(target);
    freeMoveCount--;
    moves.add(new Move(new PartitionInfo(group.id(), List.copyOf(replicas)), reason));
  }

  private boolean isLeaving(String nodeName) {
    return site.drainingNodes().contains(nodeName) || observer.isDead(nodeName);
  }

  private String describeLeaving(String nodeName) {
    return observer.isDead(nodeName) ? "dead" : "draining";
  }

  private static @Nullable String findLeastLoaded(
      List<String> nodeNames, Map<String, Double> loads, Predicate<String> eligible) {
    return nodeNames.stream()
        .filter(eligible)
        .min(Comparator.comparingDouble(name -> getLoad(loads, name)))
        .orElse(null);
  }

  private static double getLoad(Map<String, Double> loads, String nodeName) {
    return loads.getOrDefault(nodeName, 0.0);
  }
}
