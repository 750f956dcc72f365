package io.tieline.engine.catalog.balance;

import io.tieline.engine.catalog.placement.ReplicaPolicy;
import io.tieline.protocol.admin.NodeStatus;
import io.tieline.protocol.admin.ReplicaStatus;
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
import org.jspecify.annotations.Nullable;

/**
 * What one leader of the catalog has seen of its site. It starts empty with each term, so a new
 * leader waits the full timeouts before it calls a node dead or stable.
 */
final class SiteObserver {
  /** A node gets ownership or balancing moves only after it was ready for this long. */
  static final long STABLE_AFTER_NS = 10_000_000_000L;

  /** Each partition counts as this many events a second, so that idle ones are spread by number. */
  private static final double BASE_LOAD = 2_000;

  /** Long bursts of load would otherwise move an owner back and forth. */
  private static final long OWNER_MOVE_INTERVAL_NS = 120_000_000_000L;

  /** Each move pauses writes, which should not add to the lag of a recent fault. */
  private static final long FAULT_QUIET_PERIOD_NS = 30_000_000_000L;

  /** A source counts as at least this many events a second, so placement precedes the load. */
  private static final double MIN_LOAD_PER_SOURCE = 0.5;

  /** A peak is a load of this multiple of the site's usual one. */
  private static final double PEAK_FACTOR = 1.5;

  /** The usual load follows the present one over this many rounds. */
  private static final int USUAL_LOAD_ROUND_COUNT = 600;

  /** How long a new owner's process compiles the code that it has not run before. */
  private static final long TAKEOVER_PERIOD_NS = 10_000_000_000L;

  /** A host's other tenants mostly leave within a minute, and copying replicas costs more. */
  private static final long PERSISTENTLY_SLOW_AFTER_NS = 300_000_000_000L;

  /** A node that was dead or slow relays again only after it was ready for this long. */
  private static final long RELAY_AFTER_NS = 60_000_000_000L;

  /** The replica that owns a group, as it last reported. */
  record Owner(String nodeName, ReplicaStatus replica) {}

  /** {@code sinceNs} is the first round of this owner; {@code takenOver}, that it had another. */
  private record Ownership(String nodeName, long sinceNs, boolean takenOver) {}

  final long replaceAfterNs;

  private final Map<String, Long> lastAnswersNs = new HashMap<>();
  private final Map<String, Long> readyStartsNs = new HashMap<>();
  private final Map<Integer, SustainedRate> eventRates = new HashMap<>();
  private final Map<Integer, Long> ownerMoveTimesNs = new HashMap<>();
  private final Map<String, LoopUtilization> utilizations = new HashMap<>();
  private final Map<Integer, Long> sourceCounts = new HashMap<>();
  private final Map<Integer, Ownership> ownerships = new HashMap<>();
  private final Map<String, Long> slowStartsNs = new HashMap<>();
  private Map<String, String> cpuShortages = Map.of();
  private Map<String, NodeStatus> statuses = Map.of();
  private Map<Integer, Owner> owners = Map.of();
  private ReplicaPolicy policy = new ReplicaPolicy(List.of(), List.of());
  private double latestLoad;
  private double usualLoad;
  private long roundTimeNs;
  private long roundCount;
  private long quietPeriodEndNs = Long.MIN_VALUE;

  SiteObserver(long replaceAfterNs) {
    this.replaceAfterNs = replaceAfterNs;
  }

  void recordRound(SiteMap site, Map<String, NodeStatus> newStatuses, long nowNs) {
    Set<String> nodeNames = new HashSet<>();
    for (NodeInfo node : site.nodes()) {
      nodeNames.add(node.name());
      NodeStatus status = newStatuses.get(node.name());
      if (status == null && !isDead(node.name())) {
        quietPeriodEndNs = nowNs + FAULT_QUIET_PERIOD_NS;
      }
      if (status != null) {
        getUtilization(node.name()).addReport(status, nowNs);
      }
      if (status != null || !lastAnswersNs.containsKey(node.name())) {
        lastAnswersNs.put(node.name(), nowNs);
      }
      if (status != null && status.readinessProblem().isEmpty()) {
        readyStartsNs.putIfAbsent(node.name(), nowNs);
      } else {
        readyStartsNs.remove(node.name());
      }
    }
    lastAnswersNs.keySet().retainAll(nodeNames);
    readyStartsNs.keySet().retainAll(nodeNames);
    utilizations.keySet().retainAll(nodeNames);
    Map<Integer, Owner> newOwners = new HashMap<>();
    newStatuses.forEach((name, status) ->
        status.replicas().stream()
            .filter(ReplicaStatus::owner)
            .forEach(replica -> newOwners.put(replica.groupId(), new Owner(name, replica))));
    for (PartitionInfo partition : site.partitions()) {
      SustainedRate rate = eventRates.computeIfAbsent(partition.id(), id -> new SustainedRate());
      Owner owner = newOwners.get(partition.id());
      ownerships.merge(
          partition.id(),
          new Ownership(owner == null ? "" : owner.nodeName(), nowNs, roundCount > 0),
          (known, seen) -> known.nodeName().equals(seen.nodeName()) ? known : seen);
      if (owner == null) {
        rate.addMissedRound();
      } else {
        rate.addReport(owner.nodeName(), owner.replica().eventCount(), nowNs);
        sourceCounts.put(partition.id(), owner.replica().sourceCount());
      }
    }
    updateSiteLoad(site);
    ownerMoveTimesNs.values().removeIf(timeNs -> nowNs - timeNs >= OWNER_MOVE_INTERVAL_NS);
    policy = new ReplicaPolicy(site.nodes(), site.drainingNodes());
    statuses = newStatuses;
    owners = newOwners;
    roundTimeNs = nowNs;
    roundCount++;
    updateSlowNodes(site, nodeNames);
  }

  private void updateSlowNodes(SiteMap site, Set<String> nodeNames) {
    cpuShortages = new CpuShortageDetector(site, this).findSlowNodes();
    slowStartsNs
        .keySet()
        .removeIf(
            name -> !nodeNames.contains(name) || (statuses.containsKey(name) && !isSlow(name)));
    for (String name : nodeNames) {
      if (isSlow(name) && slowStartsNs.putIfAbsent(name, roundTimeNs) == null) {
        quietPeriodEndNs = roundTimeNs + FAULT_QUIET_PERIOD_NS;
      }
    }
  }

  /** Records an answer that came too late for a round. The node is then not dead, nor ready. */
  void recordLateAnswer(String nodeName, long nowNs) {
    lastAnswersNs.replace(nodeName, nowNs);
  }

  /** A new leader takes the sources' least load for the usual one, since it may start in a peak. */
  private void updateSiteLoad(SiteMap site) {
    double minLoad = 0;
    latestLoad = 0;
    for (PartitionInfo partition : site.partitions()) {
      minLoad += computeLoad(partition.id(), 0);
      latestLoad += getLoad(partition.id()) + getLoadChange(partition.id());
    }
    usualLoad = Math.max(minLoad, usualLoad + (latestLoad - usualLoad) / USUAL_LOAD_ROUND_COUNT);
  }

  /** Returns whether the site has far more load than usual. Each move would then add to the lag. */
  boolean isAtPeak() {
    return latestLoad > PEAK_FACTOR * usualLoad;
  }

  @Nullable Owner findOwner(int groupId) {
    return owners.get(groupId);
  }

  /** Returns the node's status of the latest round. */
  @Nullable NodeStatus findStatus(String nodeName) {
    return statuses.get(nodeName);
  }

  /** Returns the number of sources that the group's owner has last reported. */
  long getSourceCount(int groupId) {
    return sourceCounts.getOrDefault(groupId, 0L);
  }

  /** Records that balancing has moved the group's owner in this round. */
  void recordOwnerMove(int groupId) {
    ownerMoveTimesNs.put(groupId, roundTimeNs);
  }

  LoopUtilization getUtilization(String nodeName) {
    return utilizations.computeIfAbsent(nodeName, name -> new LoopUtilization());
  }

  /** Returns whether the group's preferred owner is its owner. */
  boolean hasPreferredOwner(PartitionInfo group) {
    Owner owner = owners.get(group.id());
    return owner != null && owner.nodeName().equals(group.replicas().getFirst());
  }

  /** Returns whether a node has recently stopped answering or become slow. */
  boolean hasRecentFault() {
    return roundTimeNs < quietPeriodEndNs;
  }

  boolean hasRecentOwnerMove(int groupId) {
    return ownerMoveTimesNs.containsKey(groupId);
  }

  /** Returns whether the node answered in the latest round and was ready. */
  boolean isReady(String nodeName) {
    return readyStartsNs.containsKey(nodeName);
  }

  boolean isStable(String nodeName) {
    return getReadyNs(nodeName) >= STABLE_AFTER_NS && !isStalling(nodeName);
  }

  private long getReadyNs(String nodeName) {
    return roundTimeNs - readyStartsNs.getOrDefault(nodeName, roundTimeNs);
  }

  /** Returns whether the node should own nothing. */
  boolean isSlow(String nodeName) {
    NodeStatus status = statuses.get(nodeName);
    return (status != null && status.slow()) || cpuShortages.containsKey(nodeName);
  }

  /**
   * Returns the next {@link SiteMap#slowNodes}. A dead node is among them, because its next process
   * starts with uncompiled code. Each change moves links, so no node leaves the list in a peak.
   */
  List<String> listSlowNodes(SiteMap site) {
    return site.nodes().stream()
        .map(NodeInfo::name)
        .filter(name ->
            slowStartsNs.containsKey(name)
                || isDead(name)
                || (site.slowNodes().contains(name)
                    && (isAtPeak() || getReadyNs(name) < RELAY_AFTER_NS)))
        .toList();
  }

  boolean isPersistentlySlow(String nodeName) {
    return roundTimeNs - slowStartsNs.getOrDefault(nodeName, roundTimeNs)
        >= PERSISTENTLY_SLOW_AFTER_NS;
  }

  /** Returns the reason for each node that the latest round showed to be slow for lack of CPU. */
  Map<String, String> getCpuShortages() {
    return cpuShortages;
  }

  /** Returns whether the node would probably lose any ownership that it got now. */
  boolean isStalling(String nodeName) {
    NodeStatus status = statuses.get(nodeName);
    return status != null && status.stalling();
  }

  /** Returns for how long the partition's owner has been the same; unlimited for the catalog. */
  long getOwnershipAgeNs(int groupId) {
    Ownership ownership = ownerships.get(groupId);
    return ownership == null ? Long.MAX_VALUE : roundTimeNs - ownership.sinceNs();
  }

  /**
   * Returns whether {@code source} is near saturation, and {@code target} would not be with {@code
   * addedCount} more partitions. The busy share of a new owner does not show its load yet.
   */
  boolean isRelievedBy(String source, String target, int addedCount) {
    return getUtilization(source).isNearSaturation()
        && getUtilization(target).hasCapacityFor(addedCount)
        && !hasRecentTakeover(target);
  }

  boolean hasRecentTakeover(String nodeName) {
    return ownerships.values().stream()
        .anyMatch(ownership ->
            ownership.takenOver()
                && ownership.nodeName().equals(nodeName)
                && roundTimeNs - ownership.sinceNs() < TAKEOVER_PERIOD_NS);
  }

  /** Returns the site's nodes with the racks and hosts that their configurations now name. */
  List<NodeInfo> listConfiguredNodes(SiteMap site) {
    return site.nodes().stream()
        .map(node -> {
          NodeStatus status = statuses.get(node.name());
          return status == null
              ? node
              : node.withRack(status.node().rack()).withHost(status.node().host());
        })
        .toList();
  }

  boolean isDead(String nodeName) {
    return roundTimeNs - lastAnswersNs.getOrDefault(nodeName, roundTimeNs) >= replaceAfterNs;
  }

  /** Returns whether the node's replica of the group has joined and waits for nothing. */
  boolean isServing(String nodeName, int groupId) {
    NodeStatus status = statuses.get(nodeName);
    ReplicaStatus replica = status == null ? null : status.findReplica(groupId);
    return replica != null && replica.joined() && replica.waitReason().isEmpty();
  }

  /**
   * Returns whether the node has the application version that the group's log names, if it names
   * one.
   */
  boolean hasActiveVersion(String nodeName, int groupId) {
    NodeStatus status = statuses.get(nodeName);
    ReplicaStatus replica = status == null ? null : status.findReplica(groupId);
    return status != null
        && replica != null
        && (replica.applicationVersion().isEmpty()
            || replica.applicationVersion().equals(status.applicationVersion()));
  }

  /** Returns the lowest feature level among the site's nodes; 0 unless all of them answered. */
  long getCommonFeatureLevel(SiteMap site) {
    return site.nodes().stream()
        .map(node -> statuses.get(node.name()))
        .mapToLong(status -> status == null ? 0 : status.featureLevel())
        .min()
        .orElse(0);
  }

  /**
   * Returns the group's replicas without the dead ones, down to three. Fewer voters need a smaller
   * majority, so the group tolerates another fault. The dead replicas stay learners, with their
   * logs. One keeps its vote if a single host could otherwise commit.
   */
  List<String> listTargetVoters(PartitionInfo group) {
    Owner owner = owners.get(group.id());
    List<String> voters = new ArrayList<>(group.replicas());
    group.replicas().stream()
        .filter(this::isDead)
        .sorted(
            Comparator.comparing(name -> owner != null && owner.replica().voters().contains(name)))
        .limit(Math.max(0, voters.size() - ReplicaPolicy.MIN_REPLICA_COUNT))
        .filter(dead ->
            !policy.hasHostMajority(voters.stream().filter(name -> !name.equals(dead)).toList()))
        .forEach(voters::remove);
    return voters;
  }

  /** Returns whether the group has an owner, whose voters are {@link #listTargetVoters}. */
  boolean hasTargetVoters(PartitionInfo group) {
    Owner owner = owners.get(group.id());
    return owner != null
        && Set.copyOf(owner.replica().voters()).equals(Set.copyOf(listTargetVoters(group)));
  }

  /** Returns the group's load in events a second; 0 for the catalog. */
  double getLoad(int groupId) {
    SustainedRate rate = eventRates.get(groupId);
    return PartitionInfo.isCatalog(groupId)
        ? 0
        : computeLoad(groupId, rate == null ? 0 : rate.getRate());
  }

  private double computeLoad(int groupId, double eventsPerS) {
    return BASE_LOAD
        + Math.max(eventsPerS, MIN_LOAD_PER_SOURCE * sourceCounts.getOrDefault(groupId, 0L));
  }

  /** Returns by how much the group's load of the last seconds is above {@link #getLoad}. */
  double getLoadChange(int groupId) {
    SustainedRate rate = eventRates.get(groupId);
    return rate == null ? 0 : computeLoad(groupId, rate.getLatestRate()) - getLoad(groupId);
  }

  /** Returns whether this leader has seen enough rounds to know the loads. */
  boolean hasLoadHistory() {
    return roundCount > SustainedRate.MIN_SAMPLE_COUNT;
  }
}
