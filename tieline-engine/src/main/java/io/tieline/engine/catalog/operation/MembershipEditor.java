package io.tieline.engine.catalog.operation;

import io.tieline.engine.catalog.placement.ReplicaPolicy;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.admin.DeposedStatus;
import io.tieline.protocol.admin.ReplicaStatus;
import io.tieline.protocol.admin.StandbyLayout;
import io.tieline.protocol.admin.StandbyReport;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Adds, drains and removes nodes. Each operation only edits the site's node list and waits: the
 * catalog moves the replicas. All are idempotent, and an interrupted drain continues by itself.
 */
public final class MembershipEditor {
  private static final long STATUS_TIMEOUT_NS = 1_000_000_000;

  private final AdminClient admin;
  private final ClusterMap map;
  private final Consumer<String> progressListener;
  private String lastProgress = "";

  /** Creates an editor of the cluster that {@code map}, a recent copy, describes. */
  public MembershipEditor(AdminClient admin, ClusterMap map, Consumer<String> progressListener) {
    this.admin = admin;
    this.map = map;
    this.progressListener = progressListener;
  }

  /** Like {@link #addNodes} for one node; returns the map of its site. */
  public CompletableFuture<SiteMap> addNode(NodeInfo node) {
    return addNodes(List.of(node))
        .thenApply(updated -> Objects.requireNonNull(updated.findSite(node.site())));
  }

  /**
   * Adds started nodes to their sites, and completes once they are ready. For a member, this ends
   * its drain and records its present addresses.
   */
  public CompletableFuture<ClusterMap> addNodes(List<NodeInfo> nodes) {
    return new NodeAddition(admin, map, nodes.stream().distinct().toList()).start();
  }

  /** Completes once the node, which may be down, is a member of no group. It stays in the map. */
  public CompletableFuture<SiteMap> drainNode(String nodeName) {
    NodeInfo node = map.findNode(nodeName);
    SiteMap site = node == null ? null : map.findSite(node.site());
    if (site == null) {
      throw new IllegalArgumentException(
          "the cluster has no node named '" + nodeName + "'; it may have been removed already");
    }
    if (site.isHosted()) {
      return admin.updateSite(site, current -> setDraining(current, nodeName, true));
    }
    Function<SiteMap, CompletableFuture<SiteMap>> waiter =
        known ->
            admin.retryStep("drain node " + nodeName, attempt -> checkDrained(known, nodeName));
    List<SiteMap> hostedSites =
        map.getSites().stream()
            .filter(other -> other.epoch().hostSite().equals(site.name()))
            .toList();
    return admin
        .readSite(site)
        .thenCompose(current -> checkQuotas(current, nodeName))
        .thenCompose(ignored -> admin.updateSite(site, markDraining(nodeName)))
        .thenCompose(marked ->
            AdminClient.runForEach(hostedSites, waiter)
                .thenCompose(ignored -> waiter.apply(marked)));
  }

  /** A repeated command does not check again, since the drain goes on without it. */
  private CompletableFuture<?> checkQuotas(SiteMap site, String nodeName) {
    return site.drainingNodes().contains(nodeName)
        ? CompletableFuture.completedFuture(true)
        : DrainQuotaCheck.checkDrain(
            admin, map.withSite(site), markDraining(nodeName).apply(site), nodeName);
  }

  /**
   * Drains the node and takes it out of the map. Fails with {@link UnsalvagedHistoryException}, and
   * leaves it drained, if it has a deposed history.
   */
  public CompletableFuture<SiteMap> removeNode(String nodeName) {
    return drainNode(nodeName)
        .thenCompose(drained -> waitForStandbyHandover(nodeName).thenApply(ignored -> drained))
        .thenCompose(drained -> checkDeposedHistories(nodeName).thenApply(ignored -> drained))
        .thenCompose(drained ->
            admin.updateSite(
                drained,
                current -> {
                  if (current.isHosted()) {
                    return replaceIdleNode(current, nodeName, Stream.empty());
                  }
                  if (current.listGroups().stream()
                      .anyMatch(group -> group.replicas().contains(nodeName))) {
                    throw new IllegalStateException(
                        "node " + nodeName + " was added again during its removal");
                  }
                  return current.withNodes(
                      listOtherNodes(current, nodeName),
                      current.drainingNodes().stream()
                          .filter(name -> !name.equals(nodeName))
                          .toList());
                }));
  }

  /** Once the map lacks a node, neither the status nor a salvage asks for its histories. */
  private CompletableFuture<Boolean> checkDeposedHistories(String nodeName) {
    return admin
        .withRetryTimeout(STATUS_TIMEOUT_NS)
        .retryStep(
            "reach node " + nodeName,
            attempt -> admin.getStatus(Objects.requireNonNull(map.findNode(nodeName)).endpoint()))
        .handle((status, failure) -> {
          if (failure != null) {
            progressListener.accept(
                "node %s is unreachable, so its directory may have readings that no other node has; keep it for 'cluster salvage --data-directory'"
                    .formatted(nodeName));
          } else if (!status.deposedHistories().isEmpty()) {
            throw new UnsalvagedHistoryException(
                nodeName, status.deposedHistories().stream().map(DeposedStatus::id).toList());
          }
          return true;
        });
  }

  /** Returns {@code site} with {@code node} as a member that is not draining. */
  static SiteMap putNode(SiteMap site, NodeInfo node) {
    return site.isHosted()
        ? replaceIdleNode(site, node.name(), Stream.of(node))
        : checkLoaded(site)
            .withNodes(
                Stream.concat(listOtherNodes(site, node.name()).stream(), Stream.of(node)).toList(),
                site.drainingNodes().stream().filter(name -> !name.equals(node.name())).toList());
  }

  /** Completes once another candidate has each standby copy of the node, or if the node is down. */
  private CompletableFuture<?> waitForStandbyHandover(String nodeName) {
    NodeInfo node = Objects.requireNonNull(map.findNode(nodeName));
    return AdminClient.runForEach(
        map.getSites(),
        site ->
            admin.retryStep(
                "remove node " + nodeName, attempt -> checkStandbyHandover(node, site)));
  }

  private CompletableFuture<Boolean> checkStandbyHandover(NodeInfo node, SiteMap site) {
    List<NodeInfo> others =
        StandbyLayout.listCandidates(map, site).stream()
            .filter(other -> !other.name().equals(node.name()))
            .toList();
    return StandbyReport.collectReports(admin, others.isEmpty() ? List.of() : List.of(node), site)
        .thenCompose(own ->
            own.stream().allMatch(report -> report.copy() == null)
                ? CompletableFuture.completedFuture(true)
                : StandbyReport.collectReports(admin, others, site)
                    .thenApply(reports -> {
                      if (reports.stream()
                          .filter(report ->
                              report.missingHistoryBytes() <= own.getFirst().missingHistoryBytes())
                          .noneMatch(own.getFirst()::isSupersededBy)) {
                        throw new AdminException(
                            "no other node has its standby copy of site " + site.name() + " yet");
                      }
                      return true;
                    }));
  }

  private static SiteMap setDraining(SiteMap site, String nodeName, boolean draining) {
    return site.withNodes(
        site.nodes(),
        Stream.concat(site.drainingNodes().stream(), Stream.of(nodeName))
            .filter(name -> draining || !name.equals(nodeName))
            .toList());
  }

  private static UnaryOperator<SiteMap> markDraining(String nodeName) {
    return site -> {
      if (checkLoaded(site).findNodeIndex(nodeName) < 0) {
        throw new IllegalArgumentException(
            "site " + site.name() + " has no node named '" + nodeName + "'");
      }
      SiteMap marked = setDraining(site, nodeName, true);
      int remainingCount = marked.nodes().size() - marked.drainingNodes().size();
      if (remainingCount < ReplicaPolicy.MIN_REPLICA_COUNT
          && site.listGroups().stream().anyMatch(group -> group.replicas().contains(nodeName))) {
        throw new IllegalArgumentException(
            "without "
                + nodeName
                + ", site "
                + site.name()
                + " would have "
                + remainingCount
                + " nodes for "
                + ReplicaPolicy.MIN_REPLICA_COUNT
                + " replicas; run 'cluster add-node' first");
      }
      return marked;
    };
  }

  private CompletableFuture<SiteMap> checkDrained(SiteMap known, String nodeName) {
    return admin
        .readSite(known)
        .thenCompose(site ->
            ClusterStatus.collectSite(admin, site)
                .thenCombine(
                    listGroupsWithLearner(site, nodeName),
                    (status, learnerGroupIds) -> {
                      if (!site.isHosted()
                          && site.findNodeIndex(nodeName) >= 0
                          && !site.drainingNodes().contains(nodeName)) {
                        throw new IllegalStateException(
                            "node " + nodeName + " was added again during its drain");
                      }
                      // Only an owner knows its voters, so a group without one may still need the
                      // node.
                      List<Integer> groupIds =
                          status.groups().stream()
                              .filter(group ->
                                  group.owner() == null
                                      || group.replicas().contains(nodeName)
                                      || group.voters().contains(nodeName)
                                      || learnerGroupIds.contains(group.id()))
                              .map(ClusterStatus.Group::id)
                              .toList();
                      if (groupIds.isEmpty()) {
                        return site;
                      }
                      String progress =
                          "node "
                              + nodeName
                              + " may still be a member of "
                              + groupIds.size()
                              + " groups";
                      if (!progress.equals(lastProgress)) {
                        lastProgress = progress;
                        progressListener.accept(progress);
                      }
                      throw new AdminException(
                          progress
                              + " "
                              + groupIds
                              + "; the drain continues, see 'cluster status'");
                    }));
  }

  /** After a power loss, an election may need a learner that was a voter. */
  private CompletableFuture<List<Integer>> listGroupsWithLearner(SiteMap site, String nodeName) {
    return AdminClient.collectResults(site.nodes(), node -> admin.getStatus(node.endpoint()))
        .thenApply(statuses ->
            statuses.stream()
                .flatMap(status -> status.replicas().stream())
                .filter(replica -> replica.owner() && replica.learners().contains(nodeName))
                .map(ReplicaStatus::groupId)
                .toList());
  }

  private static SiteMap replaceIdleNode(
      SiteMap site, String nodeName, Stream<NodeInfo> replacement) {
    return setDraining(site, nodeName, false)
        .withEpoch(
            site.epoch()
                .withIdleNodes(
                    Stream.concat(
                            site.epoch().idleNodes().stream()
                                .filter(node -> !node.name().equals(nodeName)),
                            replacement)
                        .toList()));
  }

  private static SiteMap checkLoaded(SiteMap site) {
    if (!site.isLoaded()) {
      throw new IllegalStateException(
          "'cluster init' has not finished with site " + site.name() + "; run it again");
    }
    return site;
  }

  private static List<NodeInfo> listOtherNodes(SiteMap site, String nodeName) {
    return site.nodes().stream().filter(node -> !node.name().equals(nodeName)).toList();
  }
}
