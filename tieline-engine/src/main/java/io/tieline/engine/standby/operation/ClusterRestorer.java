package io.tieline.engine.standby.operation;

import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.NodeStatus;
import io.tieline.protocol.admin.SiteCopy;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteEpoch;
import io.tieline.protocol.cluster.SiteMap;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Turns empty nodes and a {@link Backup} into a running cluster. It gets a new id, so that it can
 * never be mistaken for the original, which may still be running.
 *
 * <p>Nothing is committed until the first node accepts the map. A run that was interrupted after
 * that is finished by repeating it.
 */
public final class ClusterRestorer {
  private final AdminClient admin;
  private final Backup backup;
  private final List<NodeInfo> nodes;
  private final SiteSeeder seeder;

  /**
   * Throws {@link IllegalArgumentException} unless {@code nodes} are in exactly the backup's sites,
   * and have distinct names.
   */
  public ClusterRestorer(AdminClient admin, Backup backup, List<NodeInfo> nodes) {
    this.admin = admin;
    this.backup = backup;
    this.nodes = nodes.stream().sorted(Comparator.comparing(NodeInfo::name)).toList();
    seeder = new SiteSeeder(admin);
    List<String> siteNames = nodes.stream().map(NodeInfo::site).distinct().sorted().toList();
    if (!Set.copyOf(siteNames).equals(Set.copyOf(backup.map().listSiteNames()))) {
      throw new IllegalArgumentException(
          "the nodes are in the sites "
              + siteNames
              + ", but the backup has "
              + backup.map().listSiteNames());
    }
    if (nodes.stream().map(NodeInfo::name).distinct().count() < nodes.size()) {
      throw new IllegalArgumentException("two of the nodes have the same name");
    }
  }

  public CompletableFuture<ClusterMap> restoreCluster() {
    return admin
        .retryStep(
            "restore the cluster",
            attempt ->
                AdminClient.runForEach(nodes, this::checkNode)
                    .thenCompose(statuses ->
                        statuses.stream()
                            .filter(status -> status.mapVersions().clusterId() != 0)
                            .findFirst()
                            .map(member -> readCommittedMap(member.node(), statuses))
                            .orElseGet(this::stageAndCommit)))
        .thenCompose(map -> seeder.activateSites(map, map.getSites()))
        .thenCompose(map ->
            AdminClient.runForEach(nodes, admin::waitUntilReady)
                .thenCombine(uploadHistory(map), (ready, uploaded) -> map));
  }

  private CompletableFuture<Boolean> uploadHistory(ClusterMap map) {
    return new HistoryUploader(admin, backup, map).uploadSegments(map.getSites());
  }

  private CompletableFuture<NodeStatus> checkNode(NodeInfo node) {
    return admin
        .getStatus(node.endpoint())
        .thenApply(status -> {
          status.checkIdentity(node, backup.map().getSettings().application());
          return status;
        });
  }

  /** The id of a copy is random, so it identifies the backup. */
  private long getInputChecksum() {
    return backup.copies().getFirst().id();
  }

  private CompletableFuture<ClusterMap> readCommittedMap(
      NodeInfo member, List<NodeStatus> statuses) {
    return admin
        .getMap(member.endpoint())
        .thenCompose(map -> {
          if (map.getSettings().inputChecksum() != getInputChecksum()
              || !map.listNodes().containsAll(nodes)) {
            throw new IllegalArgumentException(
                "node "
                    + member.name()
                    + " already belongs to a cluster; nothing was changed. A restore needs nodes with empty data directories");
          }
          if (!hasChanged(map, statuses)) {
            return CompletableFuture.completedFuture(map);
          }
          // The cluster serves during the upload, so it may have changed before an interruption.
          return uploadHistory(map)
              .thenApply(uploaded -> {
                if (!uploaded) {
                  throw new IllegalArgumentException(
                      "an earlier command has restored this backup on these nodes, and their cluster has changed since; nothing was restored now. A restore needs nodes with empty data directories");
                }
                return map;
              });
        });
  }

  private boolean hasChanged(ClusterMap map, List<NodeStatus> statuses) {
    return map.getSettingsRevision() != backup.map().getSettingsRevision()
        || map.getSites().stream()
            .anyMatch(site ->
                !site.summary()
                    .hasSameDigests(backup.map().getSites().get(site.getIndex()).summary()))
        || statuses.stream()
            .flatMap(status -> status.replicas().stream())
            .anyMatch(replica -> replica.eventCount() > 0);
  }

  private CompletableFuture<ClusterMap> stageAndCommit() {
    return AdminClient.runForEach(backup.map().getSites(), this::stageSite)
        .thenCompose(sites -> {
          ClusterMap map =
              new ClusterMap(
                  backup
                      .map()
                      .getSettings()
                      .withIdentity(admin.getLoop().getRandom().nextLong() | 1, getInputChecksum()),
                  sites);
          return admin
              .retryStep(
                  "send the map to node " + nodes.getFirst().name(),
                  attempt -> admin.pushMap(nodes.getFirst().endpoint(), map))
              .thenApply(ignored -> map);
        });
  }

  private CompletableFuture<SiteMap> stageSite(SiteMap site) {
    SiteCopy copy = backup.copies().get(site.getIndex());
    List<NodeInfo> siteNodes =
        nodes.stream().filter(node -> node.site().equals(site.name())).toList();
    SiteEpoch epoch =
        site.epoch()
            .createRecovered(
                seeder.createSeedId(),
                "",
                new SiteEpoch.Loss(copy.completeUnixMs(), admin.getLoop().getWallClockMs()))
            .withOrigin(
                new SiteEpoch.Origin(
                    backup.map().getSettings().clusterId(),
                    backup.map().getSites().stream()
                        .mapToLong(SiteMap::topologyVersion)
                        .max()
                        .orElseThrow()));
    SiteMap placed =
        SiteSeeder.placeGroups(
            site,
            epoch,
            siteNodes,
            seeder.omitFaultyNodes(siteNodes, SiteSeeder.MIN_RECOVERY_NODE_COUNT));
    return seeder
        .stageSeeds(placed, copy, false, backup.createSource(admin, copy))
        .thenApply(ignored -> placed);
  }
}
