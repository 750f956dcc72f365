package io.tieline.engine.topology;

import io.tieline.engine.partition.change.ChangeCommands;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.engine.topology.planning.ClusterTopology;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.protocol.admin.AdminClient;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Takes the locks of a plan, each with a compare-and-set on the status that the plan has read.
 *
 * <p>Two changes that were planned from the same topology must not both commit. Each locks the
 * first partition before any other, and confirms that lock once it has locked its coordinator. A
 * change that takes the first partition after that confirmation has thus read the coordinator's id
 * or its lock, and takes that lock too.
 */
final class PlanLocker {
  private final PartitionClient partitions;
  private final TopologyPlan plan;
  private final ChangeStatus change;
  private final Map<Integer, ClusterTopology.Part> parts;
  private final int firstId;

  PlanLocker(PartitionClient partitions, TopologyPlan plan, ChangeStatus change) {
    this.partitions = partitions;
    this.plan = plan;
    this.change = change;
    parts = plan.base().partitions();
    firstId = parts.keySet().iterator().next();
  }

  CompletableFuture<?> lockPartitions() {
    // A prepared edit may be discarded only after its coordinator can no longer commit it.
    List<Integer> conflictingIds =
        parts.values().stream()
            .map(ClusterTopology.Part::status)
            .filter(status -> status.phase() == Phase.PREPARED)
            .map(ChangeStatus::coordinatorId)
            .distinct()
            .toList();
    if (plan.isEmpty() && conflictingIds.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    return AdminClient.runForEach(conflictingIds, this::lockPartition)
        .thenCompose(ignored -> lockPartition(firstId))
        .thenCompose(ignored ->
            hasOtherCoordinator()
                ? lockPartition(change.coordinatorId())
                : CompletableFuture.completedFuture(true))
        .thenCompose(ignored -> AdminClient.runForEach(listRemainingIds(), this::lockPartition));
  }

  private boolean hasOtherCoordinator() {
    return !plan.isEmpty() && change.coordinatorId() != firstId;
  }

  /** Includes the first partition if its lock needs the confirmation. */
  private List<Integer> listRemainingIds() {
    Set<Integer> ids = new TreeSet<>(plan.edits().keySet());
    // A site that is cut off later learns the version and the required versions from its lock.
    plan.base().listReachableSites().forEach(site -> ids.add(site.partitions().getFirst().id()));
    boolean needsEveryLock = needsEveryLock();
    parts.forEach((id, part) -> {
      if (needsEveryLock || part.status().phase() == Phase.PREPARED) {
        ids.add(id);
      }
      if (mayStillCommit(part.status())) {
        ids.add(part.status().coordinatorId());
      }
    });
    ids.remove(hasOtherCoordinator() ? change.coordinatorId() : firstId);
    return List.copyOf(ids);
  }

  /** Another change's coordinator may be unreachable, or a rollback may have lost its status. */
  private boolean needsEveryLock() {
    return !plan.base().unreachableSites().isEmpty()
        || !plan.abandonedVersions().isEmpty()
        || plan.edits().values().stream().anyMatch(edit -> edit.recovery() != null);
  }

  private boolean mayStillCommit(ChangeStatus other) {
    ClusterTopology.Part coordinator = parts.get(other.coordinatorId());
    return other.phase().isBefore(Phase.COMMITTED)
        && coordinator != null
        && !coordinator.status().hasReached(other.withPhase(Phase.COMMITTED));
  }

  private CompletableFuture<Boolean> lockPartition(int id) {
    ChangeStatus expected = Objects.requireNonNull(parts.get(id)).status();
    Long abandonedVersion = plan.abandonedVersions().get(id);
    return partitions.submitCommand(
        id,
        abandonedVersion == null
            ? ChangeCommands.encodeLock(change, expected)
            : ChangeCommands.encodeAbandon(change, expected, abandonedVersion));
  }
}
