package io.tieline.engine.catalog.balance;

import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Moves a lightly loaded site toward few replica sets with one leader each. The groups of such a
 * set share every round, frame, sync and heartbeat, and the nodes outside it are idle.
 *
 * <p>An owner gives its partitions to one that has more sources, so the process ends. It starts
 * only if both together would stay well below the utilization at which leadership spreads.
 */
final class ConsolidationPlanner {
  /** The sum overstates the merged utilization, because it counts the cost of rounds twice. */
  private static final double MAX_MERGED_UTILIZATION = 0.6;

  private final SiteMap site;
  private final SiteObserver observer;
  private final MovePlan plan;
  private final Map<String, List<PartitionInfo>> partitionsByOwner;

  /** Ordered by source count, descending. */
  private final List<String> owners;

  ConsolidationPlanner(SiteMap site, SiteObserver observer, MovePlan plan) {
    this.site = site;
    this.observer = observer;
    this.plan = plan;
    partitionsByOwner =
        site.partitions().stream()
            .collect(
                Collectors.groupingBy(
                    group -> group.replicas().getFirst(), TreeMap::new, Collectors.toList()));
    owners =
        partitionsByOwner.keySet().stream()
            .sorted(Comparator.comparingLong(name -> -plan.countOwnedSources(name)))
            .toList();
  }

  void planMoves() {
    planMerge();
    for (String owner : owners) {
      Set<String> replicaSet = findReplicaSet(owner);
      listPartitions(owner).forEach(group -> alignReplicas(group, replicaSet));
    }
    String catalogOwner = site.catalog().replicas().getFirst();
    if (plan.moves.isEmpty() && owners.contains(catalogOwner)) {
      alignReplicas(site.catalog(), findReplicaSet(catalogOwner));
    } else if (plan.moves.isEmpty() && !owners.isEmpty() && isAvailable(owners.getFirst())) {
      moveGroup(site.catalog(), owners.getFirst());
    }
  }

  /** Plans one step at most, because each restores a partition on a node that serves others. */
  private void planMerge() {
    for (boolean withinSet : new boolean[] {true, false}) {
      for (int index = owners.size() - 1; index > 0; index--) {
        String donor = owners.get(index);
        for (String receiver : owners.subList(0, index)) {
          if (canMerge(donor, receiver, withinSet)
              && moveGroup(listPartitions(donor).getFirst(), receiver)) {
            return;
          }
        }
      }
    }
  }

  private boolean canMerge(String donor, String receiver, boolean withinSet) {
    PlacementLimits limits = PlacementLimits.DEFAULT;
    return plan.countOwnedSources(donor) + plan.countOwnedSources(receiver)
            <= (withinSet ? limits.getMaxOwnerSourceCount() : limits.setSourceCount())
        && (!withinSet
            || listPartitions(donor).stream()
                .allMatch(group -> group.replicas().contains(receiver)))
        && isAvailable(receiver)
        && observer.getUtilization(donor).getPeak() + observer.getUtilization(receiver).getPeak()
            < MAX_MERGED_UTILIZATION;
  }

  /**
   * Plans the next step that makes {@code receiver} the owner, and returns whether there is one.
   */
  private boolean moveGroup(PartitionInfo group, String receiver) {
    if (!group.replicas().contains(receiver)) {
      return addReplica(group, receiver, findReplicaSet(receiver));
    }
    plan.moveOwner(group, receiver, "the site's load needs fewer leaders");
    observer.clearOwnerMove(group.id());
    return true;
  }

  private void alignReplicas(PartitionInfo group, Set<String> replicaSet) {
    for (String member : replicaSet) {
      if (!plan.isMoving(group) && !group.replicas().contains(member)) {
        addReplica(group, member, replicaSet);
      }
    }
  }

  /** Replaces a follower outside {@code replicaSet} by {@code target}, or else any follower. */
  private boolean addReplica(PartitionInfo group, String target, Set<String> replicaSet) {
    if (!plan.hasFreeMove() || !isAvailable(target)) {
      return false;
    }
    SiteObserver.Owner leader = observer.findOwner(group.id());
    boolean ownerInSet = replicaSet.contains(group.replicas().getFirst());
    String replaced =
        group.replicas().stream()
            .skip(1)
            .filter(name -> leader != null && !leader.nodeName().equals(name))
            .filter(name -> !ownerInSet || !replicaSet.contains(name))
            .filter(
                name -> plan.policy.allowsReplica(MovePlan.listOtherReplicas(group, name), target))
            .min(Comparator.comparing(replicaSet::contains))
            .orElse(null);
    if (replaced != null) {
      plan.moveReplica(group, replaced, target, "it joins the replica set " + replicaSet);
    }
    return replaced != null;
  }

  private boolean isAvailable(String nodeName) {
    return plan.usableNodes.contains(nodeName)
        && !plan.isBusy(nodeName)
        && !observer.isSlow(nodeName)
        && observer.getUtilization(nodeName).getPeak() < MAX_MERGED_UTILIZATION;
  }

  /** Returns the members that most of the owner's partitions have. */
  private Set<String> findReplicaSet(String owner) {
    Map<Set<String>, Integer> counts = new LinkedHashMap<>();
    listPartitions(owner)
        .forEach(group -> counts.merge(new TreeSet<>(group.replicas()), 1, Integer::sum));
    return counts.entrySet().stream().max(Map.Entry.comparingByValue()).orElseThrow().getKey();
  }

  private List<PartitionInfo> listPartitions(String owner) {
    return partitionsByOwner.getOrDefault(owner, List.of());
  }
}
