package io.tieline.core.topology;

import io.tieline.core.partition.change.PartitionEdit;
import java.util.Map;

/**
 * A change that is valid for as long as no other change has locked a partition of {@code base}.
 *
 * @param version the topology version that the change creates
 * @param edits by ascending partition id; the first partition is the coordinator
 */
public record TopologyPlan(
    ClusterTopology base, long version, Map<Integer, PartitionEdit> edits, TopologyDiff diff) {
  /** Returns whether the cluster already has the target topology. */
  public boolean isEmpty() {
    return edits.isEmpty();
  }
}
