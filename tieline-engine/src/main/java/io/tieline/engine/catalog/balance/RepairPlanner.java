package io.tieline.engine.catalog.balance;

import io.tieline.engine.catalog.placement.ReplicaPolicy;
import io.tieline.protocol.cluster.PartitionInfo;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Plans one step per group toward the site's {@link ReplicaPolicy}, and away from dead, draining
 * and slow nodes.
 *
 * <p>A group's present owner is never taken out of the map; ownership moves first. A dead node for
 * which no spare exists stays in the map; see {@link SiteObserver#listTargetVoters}.
 */
final class RepairPlanner {
  /**
   * Replacing a dead node is not throttled per site, and a spare receives this many replicas at
   * once.
   */
  private static final int MAX_REPLACEMENTS_PER_NODE = 2;

  private final SiteObserver observer;
  private final MovePlan plan;
  private final ReplicaPolicy policy;

  RepairPlanner(SiteObserver observer, MovePlan plan) {
    this.observer = observer;
    this.plan = plan;
    policy = plan.policy;
  }

  void planRepair(PartitionInfo group) {
    SiteObserver.Owner owner = observer.findOwner(group.id());
    if (owner == null || tryMoveOwner(group, owner.nodeName())) {
      return;
    }
    // The replica that the group needs least.
    String source =
        group.replicas().stream()
            .filter(name ->
                !name.equals(owner.nodeName())
                    && (isLeaving(name) || !name.equals(group.replicas().getFirst())))
            .max(
                Comparator.comparing(observer::isDead)
                    .thenComparing(this::isLeaving)
                    .thenComparing(name -> !observer.isReady(name))
                    .thenComparing(policy.createConcentrationOrder(group.replicas()))
                    .thenComparing(Comparator.naturalOrder()))
            .orElse(null);
    if (source != null && group.replicas().size() > policy.getReplicaCount()) {
      plan.moveReplica(group, source, null, "it has too many replicas");
    } else if (source == null
        || !observer.isDead(source)
        || !tryMoveReplica(group, source, describeNode(source))) {
      planThrottledRepair(group, owner, source);
    }
  }

  private void planThrottledRepair(
      PartitionInfo group, SiteObserver.Owner owner, @Nullable String leastNeeded) {
    String draining =
        group.replicas().stream()
            .filter(
                name -> isLeaving(name) && !observer.isDead(name) && !name.equals(owner.nodeName()))
            .findFirst()
            .orElse(null);
    // A learner that leaves before it has become a voter must not keep its group from changing.
    boolean idle =
        observer.hasTargetVoters(group)
            || (draining != null && !owner.replica().voters().contains(draining));
    if (!idle || !plan.hasFreeMove()) {
      return;
    }
    if (draining != null) {
      tryMoveReplica(group, draining, describeNode(draining));
    } else if (group.replicas().size() < policy.getReplicaCount()) {
      tryMoveReplica(group, null, "it has too few replicas");
    } else if (leastNeeded != null
        && !policy.allowsReplica(MovePlan.listOtherReplicas(group, leastNeeded), leastNeeded)) {
      tryMoveReplica(
          group,
          leastNeeded,
          "the host or rack of " + leastNeeded + " holds too many of its replicas");
    } else if (!observer.isAtPeak()) {
      group.replicas().stream()
          .skip(1)
          .filter(name -> observer.isPersistentlySlow(name) && !name.equals(owner.nodeName()))
          .findFirst()
          .ifPresent(name -> replaceSlowReplica(group, name));
    }
  }

  /** A slow follower delays nobody, so only a healthy node without other work replaces it. */
  private void replaceSlowReplica(PartitionInfo group, String source) {
    List<String> remaining = MovePlan.listOtherReplicas(group, source);
    String spare =
        plan.findSpare(
            group,
            remaining,
            name ->
                observer.isReady(name)
                    && !observer.isSlow(name)
                    && !plan.isUnreliable(name)
                    && plan.isSpareFor(remaining, name)
                    && policy.allowsReplica(remaining, name));
    if (spare != null && !plan.isBusy(spare)) {
      plan.moveReplica(group, source, spare, describeNode(source));
    }
  }

  private boolean tryMoveOwner(PartitionInfo group, String ownerName) {
    String preferred = group.replicas().getFirst();
    if (!isLeaving(preferred) && !observer.isSlow(preferred)) {
      return false;
    }
    // Keeping the owner that an election chose saves a second pause of writes.
    String successor =
        plan.findLeastLoadedOwner(group, name -> name.equals(ownerName) && !observer.isSlow(name));
    if (successor == null) {
      successor =
          plan.findLeastLoadedOwner(
              group,
              name ->
                  observer.isReady(name)
                      && observer.isServing(name, group.id())
                      && (isLeaving(preferred) || !observer.isSlow(name)));
    }
    if (successor != null) {
      plan.moveOwner(group, successor, "its owner " + describeNode(preferred));
    }
    return successor != null;
  }

  /** Replaces {@code source}, or adds a replica if it is null. */
  private boolean tryMoveReplica(PartitionInfo group, @Nullable String source, String reason) {
    List<String> remaining = MovePlan.listOtherReplicas(group, source);
    String spare =
        plan.findSpare(
            group,
            remaining,
            name -> observer.isReady(name) && policy.allowsReplica(remaining, name));
    if (spare == null && source != null && isLeaving(source)) {
      if (remaining.stream().filter(name -> !isLeaving(name)).count()
          < ReplicaPolicy.MIN_REPLICA_COUNT) {
        spare =
            plan.findSpare(
                group,
                remaining,
                name -> observer.isReady(name) && policy.allowsThirdReplica(remaining, name));
      } else if (plan.drainingNodes.contains(source)
          && remaining.stream().filter(name -> !isLeaving(name)).allMatch(observer::isReady)) {
        plan.moveReplica(group, source, null, reason);
        return true;
      }
    }
    int maxMoveCount = source != null && observer.isDead(source) ? MAX_REPLACEMENTS_PER_NODE : 1;
    if (spare == null || plan.countMoves(spare) >= maxMoveCount) {
      return false;
    }
    plan.moveReplica(group, source, spare, reason);
    return true;
  }

  private boolean isLeaving(String nodeName) {
    return !plan.usableNodes.contains(nodeName);
  }

  private String describeNode(String nodeName) {
    return nodeName
        + " is "
        + (observer.isDead(nodeName) ? "dead" : isLeaving(nodeName) ? "draining" : "slow");
  }
}
