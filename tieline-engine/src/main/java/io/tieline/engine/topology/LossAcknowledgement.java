package io.tieline.engine.topology;

import io.tieline.engine.partition.state.HistoryEntries;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Clears the data losses that {@link ClusterStatus} reports. */
public final class LossAcknowledgement {
  private LossAcknowledgement() {}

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
