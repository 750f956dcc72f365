package io.tieline.protocol.admin;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteEpoch;
import io.tieline.protocol.cluster.SiteMap;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What the nodes themselves report, beside what the map assigns to them. It needs no catalog.
 *
 * @param healthy whether every node is ready, no group has a problem and no link is cut
 * @param cutLinks measured only if no node or group has a problem
 */
public record ClusterStatus(
    String clusterId,
    String application,
    long featureLevel,
    boolean healthy,
    List<Site> sites,
    List<CutLink> cutLinks) {
  /**
   * A site's copy in another site.
   *
   * @param lagMs null if no node of {@code site} reports a copy
   * @param missingHistoryBytes the size of the older stored readings that the standby has yet to
   *     copy
   */
  public record Standby(String site, @Nullable Long lagMs, long missingHistoryBytes) {}

  /**
   * One site; its first group is the catalog.
   *
   * @param hostSite the site whose nodes run its groups
   * @param standby null if no other site can keep a copy
   * @param placementWarnings the hosts and racks whose loss it would not survive
   * @param confirmationWait null unless every reachable node waits for the site's confirmation
   */
  public record Site(
      String name,
      long mapVersion,
      long topologyVersion,
      long epoch,
      String hostSite,
      @Nullable Standby standby,
      @Nullable ConfirmationWait confirmationWait,
      List<Node> nodes,
      List<Group> groups,
      List<String> placementWarnings) {
    Site withStandby(Optional<Standby> found) {
      return new Site(
          name,
          mapVersion,
          topologyVersion,
          epoch,
          hostSite,
          found.orElse(null),
          confirmationWait,
          nodes,
          groups,
          placementWarnings);
    }

    boolean isHealthy() {
      return nodes.stream().allMatch(node -> node.problem().isEmpty())
          && groups.stream().allMatch(group -> group.problems().isEmpty());
    }
  }

  /**
   * One node. The counts are of data partitions.
   *
   * @param problem why it is not ready; empty if it is
   */
  public record Node(
      String name,
      String address,
      String httpUrl,
      boolean reachable,
      boolean draining,
      boolean slow,
      String rack,
      String host,
      String problem,
      String applicationVersion,
      long ownedCount,
      long replicaCount,
      List<DeposedStatus> deposedHistories) {}

  /**
   * One replicated group.
   *
   * @param owner null if no reachable replica owns it
   * @param replicas what the map assigns, preferred owner first
   * @param voters the owner's voters; without an owner, those that any replica knows
   * @param dataLost whether it has lost committed entries, and no operator has acknowledged that
   */
  public record Group(
      int id,
      boolean catalog,
      @Nullable String owner,
      List<String> replicas,
      List<String> voters,
      long sourceCount,
      boolean dataLost,
      String applicationVersion,
      List<String> problems,
      long lostSegmentCount) {}

  public List<Integer> listPartitionsWithLoss() {
    return sites.stream()
        .flatMap(site -> site.groups().stream())
        .filter(Group::dataLost)
        .map(Group::id)
        .toList();
  }

  /** Asks every node. {@code map} may be outdated, as a node's copy is across a partition. */
  public static CompletableFuture<ClusterStatus> collect(AdminClient admin, ClusterMap map) {
    return AdminClient.runForEach(
            map.getSites(),
            site ->
                collectCurrentSite(admin, site)
                    .thenCombine(collectStandby(admin, map, site), Site::withStandby))
        .thenCompose(sites -> {
          boolean sitesHealthy = sites.stream().allMatch(Site::isHealthy);
          CompletableFuture<List<CutLink>> measurement =
              sitesHealthy
                  ? CutLink.collectCutLinks(admin, map)
                  : CompletableFuture.completedFuture(List.of());
          return measurement.thenApply(cutLinks ->
              new ClusterStatus(
                  HexFormat.of().toHexDigits(map.getSettings().clusterId()),
                  map.getSettings().application(),
                  map.getFeatureLevel(),
                  sitesHealthy && cutLinks.isEmpty(),
                  sites,
                  cutLinks));
        });
  }

  private static CompletableFuture<Optional<Standby>> collectStandby(
      AdminClient admin, ClusterMap map, SiteMap site) {
    return StandbyReport.collectReports(admin, StandbyLayout.listCandidates(map, site), site)
        .thenApply(reports ->
            StandbyLayout.findStandbySite(map, site)
                .map(standby ->
                    new Standby(
                        standby.name(),
                        MergedCopy.mergeReports(reports)
                            .map(MergedCopy::timeSource)
                            .map(report -> report.getCheckedLagMs(admin.getLoop().getWallClockMs()))
                            .orElse(null),
                        reports.stream()
                            .filter(StandbyReport::hasIntactCopy)
                            .mapToLong(StandbyReport::missingHistoryBytes)
                            .min()
                            .orElse(0))));
  }

  /** Asks a site's nodes, and once more with their own map if that is newer than {@code known}. */
  private static CompletableFuture<Site> collectCurrentSite(AdminClient admin, SiteMap known) {
    Map<String, NodeStatus> statuses = new LinkedHashMap<>();
    return collectSite(admin, known, statuses)
        .thenCompose(collected -> {
          NodeInfo newest = null;
          long newestVersion = known.version();
          for (NodeInfo node : known.nodes()) {
            NodeStatus status = statuses.get(node.name());
            if (status != null
                && status.mapVersions().getVersion(known.getIndex()) > newestVersion) {
              newest = node;
              newestVersion = status.mapVersions().getVersion(known.getIndex());
            }
          }
          return newest == null
              ? CompletableFuture.completedFuture(collected)
              : admin
                  .getMap(newest.endpoint())
                  .thenCompose(map -> collectSite(admin, map.getSites().get(known.getIndex())))
                  .exceptionally(unreachable -> collected);
        });
  }

  /** Asks every node of a site once. */
  public static CompletableFuture<Site> collectSite(AdminClient admin, SiteMap site) {
    return collectSite(admin, site, new LinkedHashMap<>());
  }

  /** Adds the answers to {@code statuses}, by node name. */
  private static CompletableFuture<Site> collectSite(
      AdminClient admin, SiteMap site, Map<String, NodeStatus> statuses) {
    return AdminClient.runForEach(
            site.listAllNodes(),
            node ->
                admin
                    .getStatus(node.endpoint())
                    .handle((status, failure) -> {
                      if (failure != null) {
                        return createNode(
                            site,
                            node,
                            null,
                            "unreachable: "
                                + failure.getMessage()
                                + "; if it has a new address, run 'tieline cluster add-node'");
                      }
                      if (!status.node().name().equals(node.name())) {
                        return createNode(
                            site,
                            node,
                            null,
                            "the node " + status.node().name() + " answers at its address");
                      }
                      // An idle node's replicas are of an earlier epoch.
                      if (site.nodes().contains(node)) {
                        statuses.put(node.name(), status);
                      }
                      return createNode(site, node, status, status.readinessProblem());
                    }))
        .thenApply(nodes ->
            new Site(
                site.name(),
                site.version(),
                site.topologyVersion(),
                site.epoch().number(),
                site.getHostName(),
                null,
                findConfirmationWait(site, statuses),
                nodes,
                site.listGroups().stream()
                    .map(group -> createGroup(site, group, statuses))
                    .toList(),
                PlacementWarnings.listWarnings(site)));
  }

  private static @Nullable ConfirmationWait findConfirmationWait(
      SiteMap site, Map<String, NodeStatus> statuses) {
    List<ConfirmationWait> waits =
        statuses.values().stream()
            .flatMap(status -> status.confirmationWaits().stream())
            .filter(wait -> wait.site().equals(site.name()))
            .toList();
    return waits.isEmpty() || waits.size() < statuses.size() ? null : waits.get(0);
  }

  private static Node createNode(
      SiteMap site, NodeInfo node, @Nullable NodeStatus status, String problem) {
    List<ReplicaStatus> replicas = status == null ? List.of() : status.replicas();
    List<ReplicaStatus> partitions =
        replicas.stream()
            .filter(replica ->
                !PartitionInfo.isCatalog(replica.groupId())
                    && PartitionInfo.getSiteIndex(replica.groupId()) == site.getIndex())
            .toList();
    return new Node(
        node.name(),
        node.endpoint().toString(),
        node.httpUrl(),
        status != null,
        site.drainingNodes().contains(node.name()),
        status != null && status.slow(),
        node.rack(),
        node.host(),
        problem,
        status == null ? "" : status.applicationVersion(),
        partitions.stream().filter(ReplicaStatus::owner).count(),
        partitions.size(),
        status == null
            ? List.of()
            : status.deposedHistories().stream()
                .filter(
                    history -> PartitionInfo.getSiteIndex(history.partitionId()) == site.getIndex())
                .toList());
  }

  private static Group createGroup(
      SiteMap site, PartitionInfo group, Map<String, NodeStatus> statuses) {
    String owner = null;
    long sourceCount = 0;
    String applicationVersion = "";
    long lossWallClockMs = 0;
    long lostSegmentCount = 0;
    List<String> voters = new ArrayList<>();
    for (NodeStatus status : statuses.values()) {
      ReplicaStatus replica = status.findCurrentReplica(site, group.id());
      if (replica != null && (owner == null || replica.owner())) {
        if (replica.owner()) {
          owner = status.node().name();
          voters.clear();
        }
        voters.addAll(replica.voters());
        applicationVersion = replica.applicationVersion();
        lossWallClockMs = replica.lossWallClockMs();
        lostSegmentCount = replica.lostSegmentCount();
        sourceCount = Math.max(sourceCount, replica.sourceCount());
      }
    }
    List<String> sortedVoters = voters.stream().distinct().sorted().toList();
    List<String> problems = new ArrayList<>(owner == null ? List.of("no owner") : List.of());
    if (owner != null && !sortedVoters.equals(group.replicas().stream().sorted().toList())) {
      problems.add("moving from " + sortedVoters);
    }
    if (lossWallClockMs != 0) {
      problems.add(
          "lost acknowledged writes, detected at Unix time "
              + lossWallClockMs / 1000
              + ": its disks were old copies, a forced recovery lacked them, or its reconciliation discarded or could not restore some state. Apply the topology file, run 'tieline cluster salvage' or send the missing events again, then run 'tieline cluster acknowledge-loss'");
    }
    if (lostSegmentCount > 0) {
      problems.add(
          "no node has "
              + lostSegmentCount
              + " of its segments of stored readings. Readings that they may have get retries. Start a node that has the files or repeat the restore; if no copy is left, run 'tieline cluster acknowledge-loss'");
    }
    SiteEpoch.Loss lateLoss =
        PartitionInfo.isCatalog(group.id()) ? site.epoch().unacknowledgedLoss() : null;
    if (lateLoss != null) {
      problems.add(
          "lost acknowledged writes: former nodes of the site served after its takeover or move, between the Unix times "
              + lateLoss.startUnixMs() / 1000
              + " and "
              + (lateLoss.endUnixMs() / 1000 + 1)
              + ". Run 'tieline cluster salvage --data-directory D' for each former node, then run 'tieline cluster acknowledge-loss'");
    }
    for (String name : group.replicas()) {
      NodeStatus status = statuses.get(name);
      ReplicaStatus replica = status == null ? null : status.findReplica(group.id());
      String problem =
          status == null
              ? "unreachable"
              : replica == null ? "no replica yet" : replica.waitReason();
      if (!problem.isEmpty()) {
        problems.add(name + ": " + problem);
      }
      if (replica != null) {
        problems.addAll(replica.ruleProblems());
        if (replica.missingHistoryBytes() > 0) {
          problems.add(
              name
                  + ": still copying "
                  + replica.missingHistoryBytes()
                  + " bytes of stored readings");
        }
      }
    }
    return new Group(
        group.id(),
        PartitionInfo.isCatalog(group.id()),
        owner,
        group.replicas(),
        sortedVoters,
        sourceCount,
        lossWallClockMs != 0 || lateLoss != null || lostSegmentCount > 0,
        applicationVersion,
        problems,
        lostSegmentCount);
  }
}
