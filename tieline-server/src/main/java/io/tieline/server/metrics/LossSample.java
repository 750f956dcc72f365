package io.tieline.server.metrics;

import io.tieline.engine.node.Node;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.protocol.cluster.ClusterMap;

/**
 * The losses that a node knows of, at one moment.
 *
 * @param reportedCount its partitions and sites whose loss no operator has acknowledged
 */
record LossSample(long reportedCount, int deposedHistoryCount) {
  /** Call it on the node's loop. */
  static LossSample capture(Node node) {
    PartitionHost host = node.getPartitionHost();
    long partitionCount =
        host.listPartitionIds().stream()
            .map(host::findActorIndex)
            .filter(index -> index != null && index.getLossWallClockMs() != 0)
            .count();
    ClusterMap map = node.getDirectory().getMap();
    String siteName = node.getDirectory().getSelf().site();
    long siteCount =
        map == null
            ? 0
            : map.getSites().stream()
                .filter(site ->
                    site.getHostName().equals(siteName)
                        && site.epoch().unacknowledgedLoss() != null)
                .count();
    return new LossSample(
        partitionCount + siteCount,
        node.getLogStore().getDeposedHistories().listHistories().size());
  }
}
