package io.tieline.engine.catalog.placement;

import io.tieline.api.ActorAddress;
import io.tieline.api.ViewDefinition;
import io.tieline.protocol.cluster.SiteMap;
import java.util.List;
import java.util.Map;

/**
 * The plan of a new cluster.
 *
 * @param sites the first version of each site's map, not yet loaded
 * @param viewsByPartition each partition's views in the graph's order, by ascending partition id
 * @param partitionsByView the partition id of each view
 */
public record Placement(
    List<SiteMap> sites,
    Map<Integer, List<ViewDefinition>> viewsByPartition,
    Map<ActorAddress, Integer> partitionsByView) {}
