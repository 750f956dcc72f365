package io.tieline.admin.recovery;

import io.tieline.admin.recovery.RecoveryPlan.Source;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.raft.GroupEpoch;
import io.tieline.raft.GroupStatus;
import io.tieline.raft.ReplicationHost;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Plans and starts forced recoveries. It asks the nodes directly, so it needs no catalog. */
public final class RecoveryPlanner {
  private static final Comparator<Source> BY_LOG =
      Comparator.<Source>comparingLong(replica -> GroupEpoch.getEpoch(replica.status().term()))
          .thenComparing(replica -> !replica.status().outdated())
          .thenComparingLong(replica -> replica.status().recoveryNumber())
          .thenComparingLong(replica -> replica.status().lastEntryTerm())
          .thenComparingLong(replica -> replica.status().lastIndex());

  private static final int MIN_RESTART_QUORUM_SIZE = 3;

  private record NodeReport(NodeInfo node, boolean reachable, List<GroupStatus> statuses) {}

  private final AdminClient admin;
  private final String sourceName;

  public RecoveryPlanner(AdminClient admin) {
    this(admin, "");
  }

  /**
   * Plans with the replicas of the node {@code sourceName}, or with the best ones if it is empty.
   */
  public RecoveryPlanner(AdminClient admin, String sourceName) {
    this.admin = admin;
    this.sourceName = sourceName;
  }

  /**
   * Returns a plan for each of {@code groups} for which none of {@code nodes} knows a leader.
   * {@code epoch} is their site's.
   */
  public CompletableFuture<List<RecoveryPlan>> createPlans(
      List<NodeInfo> nodes, List<PartitionInfo> groups, long epoch) {
    return AdminClient.runForEach(nodes, this::fetchReport)
        .thenApply(reports ->
            groups.stream()
                .filter(group ->
                    findReplicas(reports, group).stream()
                        .allMatch(replica -> replica.status().leaderName().isEmpty()))
                .map(group -> createPlan(reports, group, epoch))
                .toList());
  }

  /** Makes {@code source} the only voter of its group. */
  public CompletableFuture<Boolean> forceRecovery(Source source) {
    WireWriter request = new WireWriter();
    source.status().write(request);
    return admin.call(source.node().endpoint(), ReplicationHost.FORCE_RECOVERY_METHOD, request);
  }

  private CompletableFuture<NodeReport> fetchReport(NodeInfo node) {
    return admin
        .call(
            node.endpoint(),
            ReplicationHost.LIST_REPLICAS_METHOD,
            new WireWriter(0),
            reply ->
                reply.readString().equals(node.name())
                    ? new NodeReport(node, true, reply.readList(GroupStatus::read))
                    : new NodeReport(node, false, List.of()))
        .exceptionally(failure -> new NodeReport(node, false, List.of()));
  }

  private static List<Source> findReplicas(List<NodeReport> reports, PartitionInfo group) {
    List<Source> replicas = new ArrayList<>();
    for (NodeReport report : reports) {
      report.statuses().stream()
          .filter(status -> status.groupId() == group.id())
          .forEach(status -> replicas.add(new Source(report.node(), status)));
    }
    return replicas;
  }

  private RecoveryPlan createPlan(List<NodeReport> reports, PartitionInfo group, long epoch) {
    List<Source> candidates =
        findReplicas(reports, group).stream()
            .filter(replica -> replica.status().lastIndex() > 0)
            .toList();
    Source best =
        candidates.stream()
            .filter(replica -> sourceName.isEmpty() || replica.node().name().equals(sourceName))
            .max(BY_LOG)
            .orElse(null);
    List<Source> replicas =
        candidates.stream()
            .filter(replica -> best != null && sharesHistory(replica, best))
            .toList();
    List<String> voters = best == null ? group.replicas() : best.status().voters();
    List<String> unreachable = new ArrayList<>(voters);
    reports.stream()
        .filter(NodeReport::reachable)
        .forEach(report -> unreachable.remove(report.node().name()));
    if (best != null && GroupEpoch.getEpoch(best.status().term()) < epoch) {
      return new RecoveryPlan(
          group.id(),
          best,
          List.copyOf(unreachable),
          "Its data precede epoch "
              + epoch
              + " of the site, so all writes that were acknowledged since will be lost."
              + describeFork(unreachable, reports));
    }
    boolean needsChoice =
        best != null && (best.status().outdated() || !best.status().conflictingMembers().isEmpty());
    if (!needsChoice && canElectLeader(voters, unreachable, replicas)) {
      return new RecoveryPlan(
          group.id(),
          null,
          List.copyOf(unreachable),
          "Enough of "
              + voters
              + " are running to elect a leader, so a recovery could create a second owner. Repair the network between them, or run 'tieline cluster confirm-site' if the status asks for it.");
    }
    String risk =
        best == null
            ? (sourceName.isEmpty()
                    ? "No reachable node has"
                    : "Node " + sourceName + " is unreachable or lacks")
                + " its data. Start one of "
                + voters
                + " with its disk."
            : describeConflict(candidates, replicas)
                    .orElseGet(() -> describeLoss(voters, best, replicas))
                + describeFork(unreachable, reports);
    return new RecoveryPlan(group.id(), best, List.copyOf(unreachable), risk);
  }

  /**
   * Of up to three voters, the others are no quorum without the recovered one, so this is false.
   */
  private static boolean canElectLeader(
      List<String> voters, List<String> unreachable, List<Source> replicas) {
    List<Source> present =
        replicas.stream().filter(replica -> voters.contains(replica.node().name())).toList();
    return voters.size() > 3
        && (2 * present.stream().filter(replica -> replica.status().joined()).count()
                > voters.size()
            || (2 * present.size() > voters.size()
                && isExtendedQuorum(voters.size() - unreachable.size(), voters)));
  }

  private static boolean sharesHistory(Source first, Source second) {
    return first.status().recoveryNumber() == second.status().recoveryNumber()
        && !first.status().conflictingMembers().contains(second.node().name())
        && !second.status().conflictingMembers().contains(first.node().name());
  }

  private static boolean isExtendedQuorum(int count, List<String> voters) {
    return count > voters.size() / 2 + 1;
  }

  /** Returns the risk if some of {@code candidates} have another history than {@code replicas}. */
  private static Optional<String> describeConflict(List<Source> candidates, List<Source> replicas) {
    List<String> otherNames =
        candidates.stream()
            .filter(candidate -> !replicas.contains(candidate))
            .map(candidate -> candidate.node().name())
            .toList();
    if (otherNames.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        "Acknowledged writes that only "
            + otherNames
            + " stored will be lost, as will those that only unreachable nodes stored. They have another history, which is kept for 'tieline cluster salvage'. To continue that one instead, name one of them in --from-node.");
  }

  private static String describeLoss(List<String> voters, Source source, List<Source> replicas) {
    if (source.status().outdated()) {
      return "Its log lacks the history that the standby has registered, so the writes that were acknowledged since will be lost.";
    }
    if (replicas.stream().anyMatch(replica -> BY_LOG.compare(replica, source) > 0)) {
      return "Another replica has a longer log, whose further writes will be lost.";
    }
    List<String> missing = new ArrayList<>(voters);
    replicas.forEach(replica -> missing.remove(replica.node().name()));
    // Half of the voters are a majority of a next configuration, which only they may have stored.
    if (2 * missing.size() >= voters.size()) {
      return "Acknowledged writes that only " + missing + " stored will be lost.";
    }
    List<String> restarted =
        replicas.stream()
            .filter(replica -> !replica.status().joined())
            .map(replica -> replica.node().name())
            .toList();
    return restarted.isEmpty()
        ? "No acknowledged write will be lost."
        : "Acknowledged writes will be lost only if one of "
            + restarted
            + " restarted from an old or damaged disk.";
  }

  /**
   * The voters may have changed since the reachable logs end, so any node that does not answer may
   * be one.
   */
  private static String describeFork(List<String> unreachable, List<NodeReport> reports) {
    List<String> silentNodes =
        reports.stream()
            .filter(report -> !report.reachable())
            .map(report -> report.node().name())
            .toList();
    if (!unreachable.isEmpty() && silentNodes.size() >= MIN_RESTART_QUORUM_SIZE) {
      return " Make sure that "
          + silentNodes
          + " are stopped and not only cut off. Together they could elect a second owner, so start one, and the others once it is ready. Their histories will be set aside for cluster salvage when they return.";
    }
    return unreachable.isEmpty()
        ? ""
        : " Make sure that "
            + unreachable
            + " are stopped and not only cut off;"
            + " keep them stopped until the reachable nodes are ready. Their histories will be set aside for cluster salvage when they return.";
  }
}
