package io.tieline.admin.recovery;

import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.raft.GroupStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one group without a leader would be recovered.
 *
 * @param source the reachable replica with the best log; null if none has data, or if the group
 *     needs no recovery
 * @param unreachableMembers the voters that did not answer
 * @param risk what may be lost, for the operator
 */
public record RecoveryPlan(
    int groupId, @Nullable Source source, List<String> unreachableMembers, String risk) {
  /** A replica, and its status when the plan was made. */
  public record Source(NodeInfo node, GroupStatus status) {}
}
