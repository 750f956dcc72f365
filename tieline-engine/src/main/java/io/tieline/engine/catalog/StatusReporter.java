package io.tieline.engine.catalog;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.history.PartitionHistory;
import io.tieline.engine.partition.ActorIndex;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.rule.RuleEvaluator;
import io.tieline.protocol.admin.ConfirmationWait;
import io.tieline.protocol.admin.DeposedStatus;
import io.tieline.protocol.admin.NodeStatus;
import io.tieline.protocol.admin.ReplicaStatus;
import io.tieline.protocol.cluster.MapVersions;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.cluster.SiteSettings;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.raft.GroupEpoch;
import io.tieline.raft.GroupStatus;
import io.tieline.raft.Replica;
import io.tieline.raft.ReplicationHost;
import io.tieline.runtime.EventLoop;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Describes this node to operators and to the catalog.
 *
 * <p>A node is ready once each replica that the map assigns to it has joined its group. It then
 * stays ready while it receives further replicas or a group loses its quorum, because it can still
 * serve cached views and forward events.
 */
final class StatusReporter {
  private final EventLoop loop;
  private final NodeDirectory directory;
  private final ReplicationHost replication;
  private final PartitionHost partitions;
  private boolean joinedAllGroups;
  private boolean stopping;

  StatusReporter(
      EventLoop loop,
      NodeDirectory directory,
      ReplicationHost replication,
      PartitionHost partitions) {
    this.loop = loop;
    this.directory = directory;
    this.replication = replication;
    this.partitions = partitions;
  }

  void markStopping() {
    stopping = true;
  }

  List<Replica> listReplicas() {
    return replication.getStatuses().stream()
        .map(status -> Objects.requireNonNull(replication.findReplica(status.groupId())))
        .toList();
  }

  NodeStatus createStatus() {
    SiteMap site = directory.getOwnSite();
    return new NodeStatus(
        directory.getSelf(),
        directory.getApplication(),
        partitions.getApplication().getVersion(),
        SiteSettings.SUPPORTED_FEATURE_LEVEL,
        MapVersions.of(directory.getMap()),
        site != null && site.isLoaded(),
        findReadinessProblem(),
        replication.isSlow(),
        replication.isStalling(),
        loop.getBusyNs(),
        loop.getCpuNs(),
        replication.getStatuses().stream().map(this::createReplicaStatus).toList(),
        replication.getDeposedHistories().listHistories().stream()
            .map(history ->
                new DeposedStatus(
                    history.id(), history.groupId(), history.unixMs(), history.reason()))
            .toList(),
        directory.listConfirmationWaits(),
        loop.getMaxHeapBytes());
  }

  String findReadinessProblem() {
    NodeInfo self = directory.getSelf();
    SiteMap site = directory.getOwnSite();
    if (stopping) {
      return "the node is shutting down";
    }
    if (site == null) {
      return "the node has no cluster map; it waits for its peers, 'cluster init' or 'cluster add-node'";
    }
    NodeInfo mapped = Objects.requireNonNull(directory.getMap()).findNode(self.name());
    if (mapped == null) {
      return "the node was removed from the cluster";
    }
    if (!mapped.site().equals(self.site())) {
      return "site "
          + mapped.site()
          + " has a node of the same name; 'cluster remove-node "
          + self.name()
          + "' removes that one";
    }
    Endpoint mappedEndpoint = mapped.endpoint();
    if (!mappedEndpoint.equals(self.endpoint())) {
      return "the cluster knows this node at "
          + mappedEndpoint
          + "; run 'cluster add-node' to change that to "
          + self.endpoint();
    }
    if (!site.isLoaded()) {
      return "'cluster init' has not finished with site " + site.name();
    }
    for (ConfirmationWait wait :
        joinedAllGroups ? List.<ConfirmationWait>of() : directory.listConfirmationWaits()) {
      if (wait.site().equals(self.site())) {
        return wait.describeWait();
      }
    }
    for (PartitionInfo group : joinedAllGroups ? List.<PartitionInfo>of() : site.listGroups()) {
      String problem = group.replicas().contains(self.name()) ? findJoinProblem(group.id()) : "";
      if (!problem.isEmpty()) {
        return "group " + group.id() + ": " + problem;
      }
    }
    joinedAllGroups = true;
    return "";
  }

  private String findJoinProblem(int groupId) {
    GroupStatus status = replication.findStatus(groupId);
    if (status == null) {
      return "this node has no replica yet, and waits for the group's leader";
    }
    if (!status.joined()) {
      return status.waitReason().isEmpty() ? "the replica has not joined yet" : status.waitReason();
    }
    return PartitionInfo.isCatalog(groupId)
            || partitions.findActorIndex(groupId) != null
            || !partitions.findApplicationProblem(groupId).isEmpty()
        ? ""
        : "the replica has not loaded its actors yet";
  }

  private SiteMap getHomeSite(int groupId) {
    return Objects.requireNonNull(directory.getMap()).getHomeSite(groupId);
  }

  private ReplicaStatus createReplicaStatus(GroupStatus status) {
    ActorIndex index = partitions.findActorIndex(status.groupId());
    long epoch = GroupEpoch.getEpoch(status.term());
    long siteEpoch = getHomeSite(status.groupId()).epoch().number();
    String problem =
        epoch < siteEpoch
            ? "this replica is of epoch "
                + epoch
                + ", but the site is in epoch "
                + siteEpoch
                + ". If no node has a later one, stop the site and run 'tieline cluster take-over-site' for its standby's copy, or run 'tieline cluster force-recover' for these older data"
            : partitions.findApplicationProblem(status.groupId());
    PartitionOwner owner = partitions.findOwner(status.groupId());
    RuleEvaluator rules = partitions.findRuleEvaluator(status.groupId());
    PartitionHistory history = partitions.findHistory(status.groupId());
    return new ReplicaStatus(
        status.groupId(),
        epoch,
        status.leading() && problem.isEmpty(),
        status.joined(),
        status.voters(),
        status.learners(),
        Stream.of(
                problem,
                status.waitReason(),
                partitions.findTopologyProblem(status.groupId()),
                owner == null ? "" : owner.findPartialProblem())
            .filter(reason -> !reason.isEmpty())
            .findFirst()
            .orElse(""),
        partitions.findActiveVersion(status.groupId()),
        index == null ? 0 : index.getSourceCount(),
        index == null ? 0 : index.getAppliedEventCount(),
        index == null ? 0 : index.getLossWallClockMs(),
        rules == null ? List.of() : rules.listProblems(),
        history == null ? 0 : history.getOverdueBytes(),
        history == null ? 0 : history.countUnacknowledgedLosses());
  }
}
