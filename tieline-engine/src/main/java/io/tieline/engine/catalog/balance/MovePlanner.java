package io.tieline.engine.catalog.balance;

import static io.tieline.engine.catalog.balance.MovePlan.getLoad;

import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Chooses one round's changes to the map of a site.
 *
 * <p>The {@link RepairPlanner} comes first. Next, an owner near saturation immediately spreads its
 * partitions over their followers. Only when no group is changing and every node is stable does the
 * planner balance the nodes that are still overloaded, first owners and then replicas. An owner of
 * too many sources counts as overloaded ahead of a peak, but not during one. Nothing concentrates
 * load again.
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

  private static final double MAX_SITE_LOAD_CHANGE = 0.05;
  private static final double MAX_NODE_LOAD_CHANGE = 0.25;

  /** Keeps noise from cancelling the owner move for which a replica was copied. */
  private static final double FUTURE_OWNER_MARGIN = 1.2;

  /** Above the initial share, so that a new site's owners do not move as it grows a little. */
  private static final long MAX_OWNER_SOURCE_COUNT =
      PlacementLimits.DEFAULT.ownerSourceCount() * 3L / 2;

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
  private final MovePlan plan;

  MovePlanner(SiteMap site, SiteObserver observer, ReplicaMoveGuard guard) {
    this.site = site;
    this.observer = observer;
    plan = new MovePlan(site, observer, guard);
  }

  List<Move> planMoves() {
    site.listGroups().forEach(new RepairPlanner(observer, plan)::planRepair);
    if (!plan.moves.isEmpty()) {
      return plan.moves;
    }
    List<String> overloadedNodes = plan.usableNodes.stream().filter(this::isOverloaded).toList();
    plan.usableNodes.stream().filter(this::isSaturated).forEach(this::spreadLeadership);
    if (!overloadedNodes.isEmpty()
        && site.topologyStable()
        && isSettled()
        && !isLoadChanging(group -> true, MAX_SITE_LOAD_CHANGE)) {
      plan.usableNodes.stream()
          .filter(name -> hasChangingLoad(name) || observer.isSlow(name))
          .forEach(plan::markBusy);
      for (Step step : Step.values()) {
        if (plan.moves.isEmpty()) {
          planBalancing(
              step,
              overloadedNodes.stream()
                  .filter(name -> step != Step.REPLICA || isSaturatedByWork(name))
                  .toList());
        }
      }
    }
    return plan.moves;
  }

  private boolean isSaturated(String nodeName) {
    return observer.getUtilization(nodeName).isNearSaturation();
  }

  /** Copying replicas costs more than it gains where the machines only lack cores for a while. */
  private boolean isSaturatedByWork(String nodeName) {
    return observer.getUtilization(nodeName).isSaturatedByWork();
  }

  private boolean isOverloaded(String nodeName) {
    return isSaturatedByWork(nodeName)
        || (plan.countOwnedSources(nodeName) > MAX_OWNER_SOURCE_COUNT && !observer.isAtPeak());
  }

  /**
   * Divides the partitions of {@code source} evenly between it and those of their followers that
   * own under half as much. It uses the load of the last seconds, and waits for nothing else.
   */
  private void spreadLeadership(String source) {
    Map<String, Double> loads = new HashMap<>();
    site.partitions()
        .forEach(
            group -> loads.merge(group.replicas().getFirst(), getLatestLoad(group), Double::sum));
    List<String> targets =
        plan.usableNodes.stream()
            .filter(name -> observer.isStable(name) && !observer.isSlow(name))
            .filter(name -> plan.hasCapacity(name) && !isOverloaded(name) && !plan.isBusy(name))
            .toList();
    List<String> lightTargets =
        targets.stream().filter(name -> 2 * getLoad(loads, name) < getLoad(loads, source)).toList();
    List<PartitionInfo> groups =
        site.partitions().stream()
            .filter(group -> group.replicas().getFirst().equals(source))
            .filter(group ->
                observer.hasPreferredOwner(group) && !observer.hasRecentOwnerMove(group.id()))
            .sorted(Comparator.comparingDouble(group -> -getLatestLoad(group)))
            .toList();
    for (PartitionInfo group : groups) {
      double load = getLatestLoad(group);
      lightTargets.stream()
          .filter(name -> canOwn(name, group))
          .min(Comparator.comparingDouble(name -> getLoad(loads, name)))
          .filter(name -> getLoad(loads, source) - getLoad(loads, name) > MIN_GAP_PER_LOAD * load)
          .ifPresent(target -> {
            spreadPartition(group, target);
            loads.merge(source, -load, Double::sum);
            loads.merge(target, load, Double::sum);
          });
    }
    if (!groups.isEmpty() && groups.stream().noneMatch(plan::isMoving)) {
      spreadByBusyShare(source, groups.getFirst(), targets);
    }
  }

  /**
   * Moves one of several partitions although the events are divided evenly, as when the owner also
   * computes a view with many inputs. The busy shares must date from after the last change.
   */
  private void spreadByBusyShare(String source, PartitionInfo group, List<String> targets) {
    List<PartitionInfo> owned =
        site.partitions().stream()
            .filter(other -> other.replicas().getFirst().equals(source))
            .toList();
    if (owned.size() < 2 || group.replicas().stream().anyMatch(observer::hasRecentTakeover)) {
      return;
    }
    double maxBusyShare =
        observer.getUtilization(source).predictBusyShare(0) - MovePlan.BUSY_SHARE_STEP;
    targets.stream()
        .filter(name -> canOwn(name, group) && plan.predictBusyShare(name) < maxBusyShare)
        .min(Comparator.comparingDouble(plan::predictBusyShare))
        .ifPresent(target -> spreadPartition(group, target));
  }

  private boolean canOwn(String nodeName, PartitionInfo group) {
    return group.replicas().contains(nodeName) && observer.isServing(nodeName, group.id());
  }

  private void spreadPartition(PartitionInfo group, String target) {
    plan.moveOwner(group, target, group.replicas().getFirst() + " is near its capacity");
    plan.markBusy(target);
    observer.recordOwnerMove(group.id());
  }

  private double getLatestLoad(PartitionInfo group) {
    return observer.getLoad(group.id()) + observer.getLoadChange(group.id());
  }

  private boolean isSettled() {
    return observer.hasLoadHistory()
        && !observer.hasRecentFault()
        && plan.usableNodes.stream().allMatch(observer::isStable)
        && site.listGroups().stream().allMatch(observer::hasTargetVoters);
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

  private void planBalancing(Step step, List<String> overloadedNodes) {
    Map<String, Double> loads = step == Step.REPLICA ? plan.replicaLoads : plan.ownerLoads;
    double meanLoad =
        plan.usableNodes.stream().mapToDouble(name -> getLoad(loads, name)).average().orElse(0);
    double minLoad =
        plan.usableNodes.stream().mapToDouble(name -> getLoad(loads, name)).min().orElse(0);
    List<String> sources =
        overloadedNodes.stream()
            .sorted(Comparator.comparingDouble(name -> -getLoad(loads, name)))
            .toList();
    List<PartitionInfo> groups =
        site.partitions().stream()
            .filter(group -> step == Step.REPLICA || !observer.hasRecentOwnerMove(group.id()))
            .sorted(Comparator.comparingDouble(group -> -observer.getLoad(group.id())))
            .toList();
    for (String source : sources) {
      for (PartitionInfo group : groups) {
        if (!plan.hasFreeMove() || plan.isBusy(source)) {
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
        if (maxTargetLoad > minLoad && !plan.isMoving(group)) {
          planBalancingMove(
              step,
              group,
              source,
              name ->
                  getLoad(loads, name) < maxTargetLoad
                      && plan.usableNodes.contains(name)
                      && !plan.isBusy(name));
        }
      }
    }
  }

  private void planBalancingMove(
      Step step, PartitionInfo group, String source, Predicate<String> eligible) {
    if (step == Step.OWNER) {
      String target = plan.findLeastLoadedOwner(group, eligible);
      if (target != null) {
        plan.moveOwner(group, target, source + " owns more load than " + target);
        observer.recordOwnerMove(group.id());
        plan.markBusy(source);
        plan.reserveMove(target);
      }
      return;
    }
    SiteObserver.Owner owner = observer.findOwner(group.id());
    String replaced =
        step == Step.REPLICA
            ? source
            : group.replicas().stream()
                .skip(1)
                .max(Comparator.comparingDouble(name -> getLoad(plan.replicaLoads, name)))
                .orElse(null);
    List<String> remaining = MovePlan.listOtherReplicas(group, replaced);
    String target =
        owner == null || owner.nodeName().equals(replaced)
            ? null
            : plan.findSpare(
                group, remaining, eligible.and(name -> plan.policy.allowsReplica(remaining, name)));
    if (target != null) {
      plan.moveReplica(
          group,
          replaced,
          target,
          source + (step == Step.REPLICA ? " replicates" : " owns") + " more load than " + target);
      plan.markBusy(source);
    }
  }
}
