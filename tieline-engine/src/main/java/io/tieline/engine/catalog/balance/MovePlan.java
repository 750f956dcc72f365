package io.tieline.engine.catalog.balance;

import io.tieline.engine.catalog.placement.ReplicaPolicy;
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
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The moves of one round, and the loads that they lead to.
 *
 * <p>Throttling: a node that receives a replica is busy, and at most a tenth of the nodes are.
 */
final class MovePlan {
  private static final int NODES_PER_MOVE = 10;

  /** A new pair of peers costs as much as this share of the moved partition's load. */
  private static final double NEW_PEER_COST = 0.4;

  /** A smaller difference between two nodes' busy shares is noise, so their loads decide. */
  static final double BUSY_SHARE_STEP = 0.1;

  final ReplicaPolicy policy;
  final List<String> drainingNodes;

  /** The nodes that are neither dead nor draining. */
  final List<String> usableNodes;

  final Map<String, Double> ownerLoads = new HashMap<>();
  final Map<String, Double> replicaLoads = new HashMap<>();
  final List<MovePlanner.Move> moves = new ArrayList<>();

  private final SiteObserver observer;
  private final ReplicaMoveGuard guard;
  private final CpuShortageDetector cpuShortageDetector;
  private final Map<Integer, List<String>> replicasByGroup = new HashMap<>();
  private final Map<String, Set<String>> peers = new HashMap<>();
  private final Map<String, Integer> moveCounts = new HashMap<>();
  private final Map<String, Long> ownedSourceCounts = new HashMap<>();
  private final Map<String, Integer> gainedCounts = new HashMap<>();
  private int freeMoveCount;

  MovePlan(SiteMap site, SiteObserver observer, ReplicaMoveGuard guard) {
    this.observer = observer;
    this.guard = guard;
    cpuShortageDetector = new CpuShortageDetector(site, observer);
    drainingNodes = site.drainingNodes();
    policy = new ReplicaPolicy(site.nodes(), drainingNodes);
    usableNodes =
        site.nodes().stream()
            .map(NodeInfo::name)
            .filter(name -> !site.drainingNodes().contains(name) && !observer.isDead(name))
            .toList();
    freeMoveCount = Math.max(1, site.nodes().size() / NODES_PER_MOVE);
    for (PartitionInfo group : site.listGroups()) {
      replicasByGroup.put(group.id(), group.replicas());
      ownerLoads.merge(group.replicas().getFirst(), observer.getLoad(group.id()), Double::sum);
      SiteObserver.Owner owner = observer.findOwner(group.id());
      ownedSourceCounts.merge(
          group.replicas().getFirst(),
          owner == null ? 0 : owner.replica().sourceCount(),
          Long::sum);
      for (String name : group.replicas()) {
        replicaLoads.merge(name, observer.getLoad(group.id()), Double::sum);
        peers.computeIfAbsent(name, ignored -> new HashSet<>()).addAll(group.replicas());
      }
      reserveRunningMove(group);
    }
  }

  /** A move to a node that is down waits for that node or its timeout, and must block no other. */
  private void reserveRunningMove(PartitionInfo group) {
    SiteObserver.Owner owner = observer.findOwner(group.id());
    if (owner != null) {
      group.replicas().stream()
          .filter(name -> observer.isReady(name) && !owner.replica().voters().contains(name))
          .forEach(this::reserveMove);
    }
  }

  /** Returns the number of sources that the map assigned to the node before this round. */
  long countOwnedSources(String nodeName) {
    return ownedSourceCounts.getOrDefault(nodeName, 0L);
  }

  boolean isMoving(PartitionInfo group) {
    return moves.stream().anyMatch(move -> move.group().id() == group.id());
  }

  boolean hasFreeMove() {
    return freeMoveCount > 0;
  }

  /** Returns the number of moves in which the node takes part. */
  int countMoves(String nodeName) {
    return moveCounts.getOrDefault(nodeName, 0);
  }

  boolean isBusy(String nodeName) {
    return countMoves(nodeName) > 0;
  }

  void markBusy(String nodeName) {
    moveCounts.merge(nodeName, 1, Integer::sum);
  }

  void reserveMove(String target) {
    markBusy(target);
    freeMoveCount--;
  }

  /**
   * Returns the node that should join {@code remaining} in a group. One that already shares a group
   * with all of them comes first, so that a replica set stays one set. A drain, whose command has
   * compared the quotas itself, needs only a node with enough heap if the guard allows no other.
   */
  @Nullable String findSpare(
      PartitionInfo group, List<String> remaining, Predicate<String> eligible) {
    double newPeerCost = NEW_PEER_COST * Math.max(1, observer.getLoad(group.id()));
    Set<String> setMembers =
        replicasByGroup.values().stream()
            .filter(replicas -> replicas.containsAll(remaining))
            .flatMap(List::stream)
            .collect(Collectors.toSet());
    List<String> candidates =
        usableNodes.stream()
            .filter(name -> !group.replicas().contains(name) && eligible.test(name))
            .sorted(
                Comparator.comparing(observer::isSlow)
                    .thenComparing(name -> !setMembers.contains(name))
                    .thenComparing(this::isUnreliable)
                    .thenComparingDouble(name ->
                        getLoad(replicaLoads, name)
                            + newPeerCost
                                * remaining.stream()
                                    .filter(other ->
                                        !peers.getOrDefault(name, Set.of()).contains(other))
                                    .count()))
            .toList();
    boolean draining =
        group.replicas().stream()
            .anyMatch(name -> drainingNodes.contains(name) && !remaining.contains(name));
    return candidates.stream()
        .filter(name -> guard.allowsMove(addReplica(group, remaining, name), name))
        .findFirst()
        .or(() ->
            candidates.stream()
                .filter(
                    name -> draining && guard.fitsHeap(addReplica(group, remaining, name), name))
                .findFirst())
        .orElse(null);
  }

  private static PartitionInfo addReplica(
      PartitionInfo group, List<String> remaining, String target) {
    return new PartitionInfo(
        group.id(), Stream.concat(remaining.stream(), Stream.of(target)).toList());
  }

  /** Returns whether the node's machine has recently denied it a core. */
  boolean isUnreliable(String nodeName) {
    return observer.isStalling(nodeName) || cpuShortageDetector.isShortOfCpu(nodeName);
  }

  /** Returns whether the node has no replica outside the replica set of {@code remaining}. */
  boolean isSpareFor(List<String> remaining, String nodeName) {
    return replicasByGroup.values().stream()
        .allMatch(replicas -> !replicas.contains(nodeName) || replicas.containsAll(remaining));
  }

  void moveOwner(PartitionInfo group, String target, String reason) {
    ownerLoads.merge(group.replicas().getFirst(), -observer.getLoad(group.id()), Double::sum);
    ownerLoads.merge(target, observer.getLoad(group.id()), Double::sum);
    gainedCounts.merge(target, PartitionInfo.isCatalog(group.id()) ? 0 : 1, Integer::sum);
    List<String> replicas = listOtherReplicas(group, target);
    replicas.addFirst(target);
    addMove(group, replicas, reason);
  }

  /** Adds a replica if {@code source} is null, and removes one if {@code target} is. */
  void moveReplica(
      PartitionInfo group, @Nullable String source, @Nullable String target, String reason) {
    List<String> replicas = listOtherReplicas(group, source);
    if (source != null) {
      replicaLoads.merge(source, -observer.getLoad(group.id()), Double::sum);
    }
    if (target != null) {
      guard.recordMove(addReplica(group, replicas, target), target);
      replicas.add(target);
      replicaLoads.merge(target, observer.getLoad(group.id()), Double::sum);
      reserveMove(target);
    }
    addMove(group, replicas, reason);
  }

  private void addMove(PartitionInfo group, List<String> replicas, String reason) {
    replicasByGroup.put(group.id(), replicas);
    moves.add(new MovePlanner.Move(new PartitionInfo(group.id(), List.copyOf(replicas)), reason));
  }

  static List<String> listOtherReplicas(PartitionInfo group, @Nullable String excludedName) {
    List<String> replicas = new ArrayList<>(group.replicas());
    replicas.remove(excludedName);
    return replicas;
  }

  @Nullable String findLeastLoadedOwner(PartitionInfo group, Predicate<String> eligible) {
    return group.replicas().stream()
        .filter(name -> usableNodes.contains(name) && eligible.test(name))
        .min(
            Comparator.comparing(observer::isSlow)
                .thenComparing(observer::isStalling)
                .thenComparingLong(name -> Math.round(predictBusyShare(name) / BUSY_SHARE_STEP))
                .thenComparingDouble(name -> getLoad(ownerLoads, name)))
        .orElse(null);
  }

  /** Returns the node's busy share with one partition more than this round has given it. */
  double predictBusyShare(String nodeName) {
    return observer.getUtilization(nodeName).predictBusyShare(countGains(nodeName) + 1);
  }

  boolean hasCapacity(String nodeName) {
    return observer.getUtilization(nodeName).hasCapacityFor(countGains(nodeName) + 1);
  }

  private int countGains(String nodeName) {
    return gainedCounts.getOrDefault(nodeName, 0);
  }

  static double getLoad(Map<String, Double> loads, String nodeName) {
    return loads.getOrDefault(nodeName, 0.0);
  }
}
