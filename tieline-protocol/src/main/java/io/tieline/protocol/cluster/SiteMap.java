package io.tieline.protocol.cluster;

import java.util.List;

/**
 * A copy of one site's catalog. The higher {@code version} wins.
 *
 * @param partitions the data partitions, without the catalog
 */
public record SiteMap(
    String name,
    long version,
    List<NodeInfo> nodes,
    PartitionInfo catalog,
    List<PartitionInfo> partitions,
    List<PinnedView> pinnedViews) {}
