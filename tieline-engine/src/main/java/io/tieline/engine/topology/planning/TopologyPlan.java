package io.tieline.engine.topology.planning;

import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.protocol.cluster.SiteVersions;
import java.util.List;
import java.util.Map;

/**
 * A change that is valid for as long as no other change has locked a partition of {@code base}.
 *
 * @param version the topology version that the change creates
 * @param requiredVersions for its locks; see {@link
 *     io.tieline.engine.partition.change.ChangeStatus}
 * @param edits by ascending partition id; the first partition is the coordinator
 * @param pendingSites the names of the unreachable sites whose last known topology differs from the
 *     target, and which the plan leaves as they are
 * @param abandonedVersions by partition id, a committed change that cannot finish and whose lock
 *     the plan takes
 */
public record TopologyPlan(
    ClusterTopology base,
    long version,
    SiteVersions requiredVersions,
    Map<Integer, PartitionEdit> edits,
    TopologyDiff diff,
    List<String> pendingSites,
    Map<Integer, Long> abandonedVersions) {

  /** Returns whether the reachable sites already have the target topology. */
  public boolean isEmpty() {
    return edits.isEmpty();
  }
}
