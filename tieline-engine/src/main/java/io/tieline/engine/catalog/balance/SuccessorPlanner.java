package io.tieline.engine.catalog.balance;

import static io.tieline.engine.catalog.balance.MovePlan.getLoad;

import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses for each partition the follower that stays warm and wins the election if its owner fails.
 * An owner's partitions are divided so that its failure leaves the lowest highest load.
 *
 * <p>A preferred owner that does not own its partition is its successor, so it is also warm for a
 * transfer. A new successor must first restore and replay, so a choice changes only for a clear
 * gain, and during a peak only if the former successor is unusable or owns too much.
 */
final class SuccessorPlanner {
  /** The cost of applying a partition as its successor, relative to owning it. */
  private static final double SUCCESSOR_COST = 0.5;

  /** Dividing one owner's partitions matters more than an even share of all successors' work. */
  private static final double GAIN_WEIGHT = 3;

  /** The present successor stays unless another has less load by this share of the partition's. */
  private static final double MIN_GAIN_PER_LOAD = 1.25;

  /**
   * For a node whose takeover would probably cause another election. It is below {@link
   * #GAIN_WEIGHT}, because one follower must not get all of an owner's partitions.
   */
  private static final double ELECTION_RISK_PENALTY = 2;

  private final SiteMap site;
  private final SiteObserver observer;
  private final Map<Integer, String> formerSuccessors;
  private final Map<Integer, String> successors = new HashMap<>();
  private final Map<String, Double> loads = new HashMap<>();
  private final Map<String, Integer> ownedCounts = new HashMap<>();

  /** By owner and follower: the load that the follower gains if the owner fails. */
  private final Map<String, Map<String, Double>> gainsByOwner = new HashMap<>();

  private SuccessorPlanner(
      SiteMap site, SiteObserver observer, Map<Integer, String> formerSuccessors) {
    this.site = site;
    this.observer = observer;
    this.formerSuccessors = formerSuccessors;
  }

  /**
   * Returns the successors by partition id. One whose owner has not answered keeps its former one.
   */
  static Map<Integer, String> planSuccessors(
      SiteMap site, SiteObserver observer, Map<Integer, String> formerSuccessors) {
    SuccessorPlanner planner = new SuccessorPlanner(site, observer, formerSuccessors);
    planner.assignSuccessors();
    return planner.successors;
  }

  private void assignSuccessors() {
    Map<PartitionInfo, SiteObserver.Owner> owners = new LinkedHashMap<>();
    site.partitions().stream()
        .sorted(Comparator.comparingDouble(group -> -observer.getLoad(group.id())))
        .forEach(group -> owners.computeIfAbsent(group, _ -> observer.findOwner(group.id())));
    owners.forEach((group, owner) -> {
      loads.merge(owner.nodeName(), observer.getLoad(group.id()), Double::sum);
      ownedCounts.merge(owner.nodeName(), 1, Integer::sum);
      String former = formerSuccessors.get(group.id());
      if (former != null && listCandidates(group, owner).contains(former)) {
        successors.put(group.id(), former);
        addLoad(owner, former, observer.getLoad(group.id()));
      }
    });
    owners.forEach(this::assignSuccessor);
    site.partitions().stream()
        .filter(group -> !owners.containsKey(group) && formerSuccessors.containsKey(group.id()))
        .forEach(group -> successors.put(group.id(), formerSuccessors.get(group.id())));
  }

  private void assignSuccessor(PartitionInfo group, SiteObserver.Owner owner) {
    double load = observer.getLoad(group.id());
    String former = successors.get(group.id());
    List<String> candidates = listCandidates(group, owner);
    if (former != null && observer.isAtPeak() && !ownsTooMuch(former, candidates)) {
      return;
    }
    if (former != null) {
      addLoad(owner, former, -load);
    }
    candidates.stream()
        .min(
            Comparator.comparing((String name) ->
                    !name.equals(group.replicas().getFirst()) || observer.isStalling(name))
                .thenComparingDouble(name ->
                    getLoad(loads, name)
                        + GAIN_WEIGHT * getLoad(getGains(owner), name)
                        + load * getPenalty(name, former, candidates)))
        .ifPresent(name -> {
          successors.put(group.id(), name);
          addLoad(owner, name, load);
        });
  }

  /** Returns what counts against the node beside its load, relative to the partition's load. */
  private double getPenalty(String nodeName, @Nullable String former, List<String> candidates) {
    if (ownsTooMuch(nodeName, candidates)) {
      return ELECTION_RISK_PENALTY;
    }
    if (nodeName.equals(former)) {
      return -MIN_GAIN_PER_LOAD * SUCCESSOR_COST;
    }
    return observer.isStalling(nodeName) ? ELECTION_RISK_PENALTY : 0;
  }

  /** Returns whether the node owns twice as many partitions as another candidate, and several. */
  private boolean ownsTooMuch(String nodeName, List<String> candidates) {
    int ownedCount = ownedCounts.getOrDefault(nodeName, 0);
    return candidates.stream()
        .anyMatch(name -> ownedCount >= 2 * Math.max(1, ownedCounts.getOrDefault(name, 0)));
  }

  private void addLoad(SiteObserver.Owner owner, String successor, double load) {
    loads.merge(successor, SUCCESSOR_COST * load, Double::sum);
    getGains(owner).merge(successor, load, Double::sum);
  }

  private Map<String, Double> getGains(SiteObserver.Owner owner) {
    return gainsByOwner.computeIfAbsent(owner.nodeName(), _ -> new HashMap<>());
  }

  private List<String> listCandidates(PartitionInfo group, SiteObserver.Owner owner) {
    return group.replicas().stream()
        .filter(name -> !name.equals(owner.nodeName()) && owner.replica().voters().contains(name))
        // One late status must not cost a warm successor; the owner replaces one that lags.
        .filter(name ->
            (observer.isReady(name) && observer.isServing(name, group.id()))
                || (name.equals(formerSuccessors.get(group.id())) && !observer.isDead(name)))
        .filter(name -> !observer.isSlow(name) && !site.drainingNodes().contains(name))
        .toList();
  }
}
