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
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * How many replicas each group of a site has, and how many of them one rack may hold. That is a
 * minority, or else the fewest that the site's racks allow.
 */
public final class ReplicaPolicy {
  /**
   * The number of replicas in a site of three or four nodes, and the least that tolerates a fault.
   */
  public static final int MIN_REPLICA_COUNT = 3;

  /** The number in a larger site; journal/five-voters.md compares it with three. */
  private static final int MAX_REPLICA_COUNT = 5;

  private final Map<String, NodeInfo> nodesByName = new TreeMap<>();
  private final int replicaCount;
  private final int maxCountPerRack;

  public ReplicaPolicy(List<NodeInfo> nodes, List<String> drainingNodes) {
    nodes.forEach(node -> nodesByName.put(node.name(), node));
    List<NodeInfo> usableNodes =
        nodes.stream().filter(node -> !drainingNodes.contains(node.name())).toList();
    Map<String, Long> rackSizes =
        usableNodes.stream().collect(Collectors.groupingBy(NodeInfo::rack, Collectors.counting()));
    // Beside two racks of one node each, a third would hold three of five replicas.
    boolean limitedByRacks =
        countPlaceable(rackSizes, 1) >= MIN_REPLICA_COUNT
            && countPlaceable(rackSizes, MAX_REPLICA_COUNT / 2) < MAX_REPLICA_COUNT;
    replicaCount =
        usableNodes.size() >= MAX_REPLICA_COUNT && !limitedByRacks
            ? MAX_REPLICA_COUNT
            : Math.min(MIN_REPLICA_COUNT, usableNodes.size());
    maxCountPerRack =
        IntStream.rangeClosed(Math.max(1, replicaCount / 2), replicaCount)
            .filter(limit -> countPlaceable(rackSizes, limit) >= replicaCount)
            .findFirst()
            .orElse(1);
  }

  /** Returns how many replicas of a group fit if each named rack holds at most {@code limit}. */
  private static long countPlaceable(Map<String, Long> rackSizes, int limit) {
    return rackSizes.entrySet().stream()
        .mapToLong(
            rack -> rack.getKey().isEmpty() ? rack.getValue() : Math.min(limit, rack.getValue()))
        .sum();
  }

  public int getReplicaCount() {
    return replicaCount;
  }

  /** Returns how many of {@code replicas} are in the rack of {@code nodeName}. */
  public long countInRack(Collection<String> replicas, String nodeName) {
    NodeInfo node = Objects.requireNonNull(nodesByName.get(nodeName));
    return replicas.stream()
        .map(nodesByName::get)
        .filter(Objects::nonNull)
        .filter(node::sharesRackWith)
        .count();
  }

  /** Returns whether {@code nodeName} may hold a replica beside {@code others}. */
  public boolean fitsRack(Collection<String> others, String nodeName) {
    return countInRack(others, nodeName) < maxCountPerRack;
  }

  /**
   * Returns a group's replicas: the first of {@code candidates} that the racks allow, but at least
   * three if there are.
   */
  public List<String> selectReplicas(List<String> candidates) {
    Set<String> replicas = new LinkedHashSet<>();
    for (String name : candidates) {
      if (replicas.size() < replicaCount && fitsRack(replicas, name)) {
        replicas.add(name);
      }
    }
    for (String name : candidates) {
      if (replicas.size() < Math.min(MIN_REPLICA_COUNT, replicaCount)) {
        replicas.add(name);
      }
    }
    return List.copyOf(replicas);
  }

  /**
   * Divides the nodes into replica sets. The sets are disjoint unless the racks are too uneven, and
   * the remaining nodes are spares.
   */
  public List<List<String>> createReplicaSets() {
    List<List<String>> sets = new ArrayList<>();
    Map<String, Integer> useCounts = new HashMap<>();
    Map<String, Integer> unusedCountsByRack = new HashMap<>();
    nodesByName.values().forEach(node -> unusedCountsByRack.merge(node.rack(), 1, Integer::sum));
    while (sets.size() < nodesByName.size() / replicaCount) {
      Set<String> set = new TreeSet<>();
      while (set.size() < replicaCount) {
        NodeInfo selected =
            nodesByName.values().stream()
                .filter(node -> !set.contains(node.name()) && fitsRack(set, node.name()))
                .min(
                    Comparator.comparingInt(
                            (NodeInfo node) -> useCounts.getOrDefault(node.name(), 0))
                        .thenComparingInt(node -> -unusedCountsByRack.getOrDefault(node.rack(), 0)))
                .orElseThrow();
        set.add(selected.name());
        useCounts.merge(selected.name(), 1, Integer::sum);
        unusedCountsByRack.merge(selected.rack(), -1, Integer::sum);
      }
      sets.add(List.copyOf(set));
    }
    return sets;
  }
}
