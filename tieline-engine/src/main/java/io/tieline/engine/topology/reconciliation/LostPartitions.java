package io.tieline.engine.topology.reconciliation;

import io.tieline.engine.catalog.operation.PartitionCreator;
import io.tieline.engine.partition.change.ChangeProgress;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.EditVersions;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Creates the partitions that a site has lost whole, because it was set back to before their split.
 * Each starts empty under its former id, which the archived edits and other sites' links name, and
 * is then reconciled like any other.
 */
public final class LostPartitions {
  private final AdminClient admin;
  private final ClusterMap map;
  private final Map<Integer, ChangeProgress> progress;

  /** {@code progress} has each partition whose owner answers. */
  public LostPartitions(AdminClient admin, ClusterMap map, Map<Integer, ChangeProgress> progress) {
    this.admin = admin;
    this.map = map;
    this.progress = progress;
  }

  /** Returns whether a split has created the partition, and no published change has edited it. */
  public static boolean isUnused(ClusterMap map, int partitionId) {
    EditVersions published = EditVersions.findPublished(map, partitionId);
    return published.editVersion() == 0 && published.handleCount() > 0;
  }

  /**
   * Fails with {@link AdminException} after it has changed a map, so that the caller reads again.
   */
  public CompletableFuture<?> recreatePartitions() {
    return AdminClient.runForEach(
        map.getSites().stream()
            .filter(site -> progress.containsKey(site.partitions().getFirst().id()))
            .toList(),
        site -> unlistPartitionsWithoutReplicas(site).thenCompose(this::createUnlistedPartitions));
  }

  /**
   * After a rollback, the site gets its newest map back from other sites. A partition whose disks
   * alone are lost is left as it is, because the standby has its state.
   */
  private CompletableFuture<SiteMap> unlistPartitionsWithoutReplicas(SiteMap site) {
    long rolledBackVersion =
        site.partitions().stream()
            .mapToLong(partition -> getRolledBackVersion(partition.id()))
            .min()
            .orElseThrow();
    List<Integer> candidateIds =
        site.partitions().stream()
            .map(PartitionInfo::id)
            .filter(id ->
                !progress.containsKey(id)
                    && (isUnused(map, id)
                        || EditVersions.findPublished(map, id).editVersion() > rolledBackVersion))
            .toList();
    if (candidateIds.isEmpty()) {
      return CompletableFuture.completedFuture(site);
    }
    // A node that does not answer may have a replica.
    return AdminClient.runForEach(site.nodes(), node -> admin.getStatus(node.endpoint()))
        .thenCompose(statuses -> {
          List<PartitionInfo> remaining =
              site.partitions().stream()
                  .filter(partition ->
                      !candidateIds.contains(partition.id())
                          || statuses.stream()
                              .anyMatch(status -> status.findReplica(partition.id()) != null))
                  .toList();
          return admin.updateSite(
              site,
              current ->
                  current.version() == site.version()
                      ? current.withPartitions(remaining, current.pinnedViews())
                      : current);
        });
  }

  /**
   * Returns the edit version of a partition that has lost an edit; otherwise {@link
   * Long#MAX_VALUE}.
   */
  private long getRolledBackVersion(int partitionId) {
    ChangeProgress partition = progress.get(partitionId);
    return partition != null
            && partition
                .status()
                .hasLostEdit(
                    partition.versions(),
                    EditVersions.findPublished(map, partitionId),
                    ChangeStatus.Phase.FROZEN)
        ? partition.versions().editVersion()
        : Long.MAX_VALUE;
  }

  private CompletableFuture<Boolean> createUnlistedPartitions(SiteMap site) {
    ClusterMap current = map.withSite(site);
    List<Integer> partitionIds =
        Stream.concat(
                Stream.of(site.summary().handleCounts()),
                current.getSites().stream().map(other -> other.summary().editVersions()))
            .flatMap(versions -> versions.versions().keySet().stream())
            .filter(id ->
                PartitionInfo.getSiteIndex(id) == site.getIndex()
                    && current.findPartition(id) == null)
            .distinct()
            .sorted()
            .toList();
    if (partitionIds.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    return new PartitionCreator(admin, current)
        .recreatePartitions(site, partitionIds)
        .thenCompose(ignored ->
            CompletableFuture.failedFuture(
                new AdminException("waiting for the recreated partitions " + partitionIds)));
  }
}
