package io.tieline.engine.topology;

import io.tieline.engine.partition.change.Verification;
import io.tieline.engine.partition.replica.HistoryEntries;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An operator's answers to the losses and possible losses that {@link ClusterStatus} reports. */
public final class LossAcknowledgement {
  private LossAcknowledgement() {}

  /** Lets the unverified partitions of a site serve; see {@link Verification#SKIPPED}. */
  public static CompletableFuture<?> skipVerification(
      AdminClient admin, ClusterMap map, String siteName) {
    SiteMap site = map.findSite(siteName);
    if (site == null) {
      throw new IllegalArgumentException(
          "unknown site '" + siteName + "'; the sites are " + map.listSiteNames());
    }
    PartitionClient partitions = new PartitionClient(admin, () -> map);
    return AdminClient.runForEach(
        site.partitions(),
        partition -> partitions.submitCommand(partition.id(), Verification.SKIPPED.encodeEntry()));
  }

  /** Returns the ids of the partitions that reported a loss. */
  public static CompletableFuture<List<Integer>> acknowledgeLosses(
      AdminClient admin, ClusterMap map) {
    PartitionClient partitions = new PartitionClient(admin, () -> map);
    byte[] command = HistoryEntries.encodeLossAcknowledgement();
    return ClusterStatus.collect(admin, map)
        .thenCompose(status ->
            AdminClient.runForEach(
                status.listPartitionsWithLoss(),
                id ->
                    (PartitionInfo.isCatalog(id)
                            ? admin.updateSite(
                                map.getHomeSite(id),
                                site -> site.withEpoch(site.epoch().withAcknowledgedLoss()))
                            : partitions.submitCommand(id, command))
                        .thenApply(ignored -> id)));
  }
}
