package io.tieline.engine.catalog.placement;

import io.tieline.protocol.cluster.NodeInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * How many replicas each group of a site has, and how many of them one rack or host may hold. That
 * is a minority, or else the fewest that the site allows. A host holds only one if the racks' limit
 * can still be met.
 *
 * <p>Hosts are nested in racks: a host name that occurs in two racks counts as two hosts. So any
 * replicas that are within the limits can be completed to a group, in any order.
 */
public final class ReplicaPolicy {
  /**
   * The number of replicas in a site of three or four nodes, and the least that tolerates a fault.
   */
  public static final int MIN_REPLICA_COUNT = 3;

  /** The number in a larger site; journal/five-voters.md compares it with three. */
  private static final int MAX_REPLICA_COUNT = 5;

  /** A rack or a host. The fields that do not distinguish it are empty. */
  private record Domain(String rack, String host, String nodeName) {
    static Domain ofHost(NodeInfo node) {
      return new Domain(node.rack(), node.host(), node.host().isEmpty() ? node.name() : "");
    }

    static Domain ofRack(NodeInfo node) {
      return node.rack().isEmpty() ? ofHost(node) : new Domain(node.rack(), "", "");
    }
  }

  private final Map<String, NodeInfo> nodesByName = new TreeMap<>();

  /** By rack and then by host: the number of nodes that are not draining. */
  private final Map<Domain, Map<Domain, Long>> usableCounts;

  private final int replicaCount;
  private final int maxCountPerRack;
  private final int maxCountPerHost;
  private final int preferredCountPerHost;

  public ReplicaPolicy(List<NodeInfo> nodes, List<String> drainingNodes) {
    nodes.forEach(node -> nodesByName.put(node.name(), node));
    usableCounts =
        nodes.stream()
            .filter(node -> !drainingNodes.contains(node.name()))
            .collect(
                Collectors.groupingBy(
                    Domain::ofRack, Collectors.groupingBy(Domain::ofHost, Collectors.counting())));
    replicaCount = chooseReplicaCount();
    int minorityCount = Math.max(1, replicaCount / 2);
    maxCountPerHost =
        findLowestLimit(minorityCount, limit -> canPlace(replicaCount, replicaCount, limit));
    maxCountPerRack =
        findLowestLimit(minorityCount, limit -> canPlace(replicaCount, limit, maxCountPerHost));
    preferredCountPerHost =
        findLowestLimit(1, limit -> canPlace(replicaCount, maxCountPerRack, limit));
  }

  /** Beside two racks or hosts of one node each, a third would hold three of five replicas. */
  private int chooseReplicaCount() {
    int anyCount = MAX_REPLICA_COUNT;
    int minorityCount = MAX_REPLICA_COUNT / 2;
    boolean limitedByRacks =
        canPlace(MIN_REPLICA_COUNT, 1, anyCount)
            && !canPlace(MAX_REPLICA_COUNT, minorityCount, anyCount);
    boolean limitedByHosts =
        canPlace(MIN_REPLICA_COUNT, anyCount, 1)
            && !canPlace(MAX_REPLICA_COUNT, anyCount, minorityCount);
    long nodeCount = countPlaceable(anyCount, anyCount);
    return nodeCount >= MAX_REPLICA_COUNT && !limitedByRacks && !limitedByHosts
        ? MAX_REPLICA_COUNT
        : (int) Math.min(MIN_REPLICA_COUNT, nodeCount);
  }

  private static int findLowestLimit(int minLimit, IntPredicate isFeasible) {
    return IntStream.rangeClosed(minLimit, MAX_REPLICA_COUNT)
        .filter(isFeasible)
        .findFirst()
        .orElseThrow();
  }

  private boolean canPlace(int count, int rackLimit, int hostLimit) {
    return countPlaceable(rackLimit, hostLimit) >= count;
  }

  /** Returns how many replicas of a group fit within the limits per rack and per host. */
  private long countPlaceable(int rackLimit, int hostLimit) {
    return usableCounts.values().stream()
        .mapToLong(
            hosts -> hosts.values().stream().mapToLong(count -> Math.min(hostLimit, count)).sum())
        .map(count -> Math.min(rackLimit, count))
        .sum();
  }

  public int getReplicaCount() {
    return replicaCount;
  }

  private long countInDomain(
      Collection<String> replicas, String nodeName, Function<NodeInfo, Domain> level) {
    Domain domain = level.apply(Objects.requireNonNull(nodesByName.get(nodeName)));
    return replicas.stream()
        .map(nodesByName::get)
        .filter(Objects::nonNull)
        .map(level)
        .filter(domain::equals)
        .count();
  }

  /** Returns whether {@code nodeName} may hold a replica beside {@code others}. */
  public boolean allowsReplica(Collection<String> others, String nodeName) {
    return countInDomain(others, nodeName, Domain::ofRack) < maxCountPerRack
        && countInDomain(others, nodeName, Domain::ofHost) < preferredCountPerHost;
  }

  /**
   * Like {@link #allowsReplica}, for a group that would otherwise have fewer than three live
   * replicas. Tolerating the loss of one more node comes before tolerating that of a rack, but a
   * host, which may have a single disk, never gets a majority.
   */
  public boolean allowsThirdReplica(Collection<String> others, String nodeName) {
    return countInDomain(others, nodeName, Domain::ofHost) < maxCountPerHost;
  }

  /**
   * Returns whether one host has a majority of {@code voters}, although the site can avoid that.
   */
  public boolean hasHostMajority(Collection<String> voters) {
    return 2 * maxCountPerHost < replicaCount
        && voters.stream()
            .filter(nodesByName::containsKey)
            .anyMatch(name -> 2 * countInDomain(voters, name, Domain::ofHost) > voters.size());
  }

  /** Orders {@code replicas} so that those which exceed a limit or share the most come last. */
  public Comparator<String> createConcentrationOrder(List<String> replicas) {
    return Comparator.comparing(
            (String name) -> countInDomain(replicas, name, Domain::ofHost) > preferredCountPerHost)
        .thenComparingLong(name -> countInDomain(replicas, name, Domain::ofRack))
        .thenComparingLong(name -> countInDomain(replicas, name, Domain::ofHost));
  }

  /**
   * Returns a group's replicas: the first of {@code candidates} that the limits allow, but at least
   * three if the hosts allow that.
   */
  public List<String> selectReplicas(List<String> candidates) {
    Set<String> replicas = new LinkedHashSet<>();
    for (String name : candidates) {
      if (replicas.size() < replicaCount && allowsReplica(replicas, name)) {
        replicas.add(name);
      }
    }
    for (String name : candidates) {
      if (replicas.size() < Math.min(MIN_REPLICA_COUNT, replicaCount)
          && allowsThirdReplica(replicas, name)) {
        replicas.add(name);
      }
    }
    return List.copyOf(replicas);
  }

  /**
   * Divides the nodes into replica sets. The sets are disjoint unless the racks or hosts are too
   * uneven, and the remaining nodes are spares.
   */
  public List<List<String>> createReplicaSets() {
    List<List<String>> sets = new ArrayList<>();
    Map<String, Integer> useCounts = new HashMap<>();
    Map<Domain, Integer> unusedCountsByRack = new HashMap<>();
    Map<Domain, Integer> unusedCountsByHost = new HashMap<>();
    for (NodeInfo node : nodesByName.values()) {
      unusedCountsByRack.merge(Domain.ofRack(node), 1, Integer::sum);
      unusedCountsByHost.merge(Domain.ofHost(node), 1, Integer::sum);
    }
    Comparator<NodeInfo> preference =
        Comparator.comparingInt((NodeInfo node) -> useCounts.getOrDefault(node.name(), 0))
            .thenComparingInt(node -> -unusedCountsByRack.getOrDefault(Domain.ofRack(node), 0))
            .thenComparingInt(node -> -unusedCountsByHost.getOrDefault(Domain.ofHost(node), 0));
    while (sets.size() < nodesByName.size() / replicaCount) {
      Set<String> set = new TreeSet<>();
      while (set.size() < replicaCount) {
        NodeInfo selected =
            nodesByName.values().stream()
                .filter(node -> !set.contains(node.name()) && allowsReplica(set, node.name()))
                .min(preference)
                .orElseThrow();
        set.add(selected.name());
        useCounts.merge(selected.name(), 1, Integer::sum);
        unusedCountsByRack.merge(Domain.ofRack(selected), -1, Integer::sum);
        unusedCountsByHost.merge(Domain.ofHost(selected), -1, Integer::sum);
      }
      sets.add(List.copyOf(set));
    }
    return sets;
  }
}
