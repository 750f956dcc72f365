package io.tieline.engine.topology.reconciliation;

import io.tieline.engine.partition.change.ArchiveKey;
import io.tieline.engine.partition.change.ChangeProgress;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.topology.client.ArchiveClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.PartitionInfo;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The committed changes that some partition has not finished. The coordinators keep the partitions
 * of a change within one step of each other, so a larger difference shows that one of them has lost
 * committed entries. The change is then broken, and no coordinator can finish it.
 */
public final class UnfinishedChanges {
  private final Map<Integer, ChangeProgress> progress;

  private UnfinishedChanges(Map<Integer, ChangeProgress> progress) {
    this.progress = progress;
  }

  /**
   * Returns the broken changes, each as its first key in {@code archive}.
   *
   * @param progress of each reachable partition
   * @throws AdminException if a change may still finish, or edits an unreachable partition
   */
  public static Set<ArchiveKey> listBrokenChanges(
      Map<Integer, ChangeProgress> progress, ArchiveClient archive) {
    UnfinishedChanges changes = new UnfinishedChanges(progress);
    Set<ArchiveKey> broken = new LinkedHashSet<>();
    progress.forEach((id, partition) ->
        broken.addAll(archive.findChanges(id, partition.versions().abandonedVersion())));
    progress.forEach((id, partition) -> {
      ChangeStatus status = partition.status();
      if (status.isInProgress()) {
        broken.add(
            archive.findChanges(id, status.version()).stream()
                .filter(key ->
                    key.changeId() == status.changeId()
                        && (broken.contains(key) || changes.isBroken(status, key.partitionIds())))
                .findFirst()
                .orElseThrow(
                    () -> new AdminException("waiting for topology change " + status.version())));
      }
    });
    for (ArchiveKey change : broken) {
      // An unreachable destination may not have imported what its origin would drop.
      if (!progress.keySet().containsAll(change.partitionIds())) {
        throw new AdminException(
            "waiting for a partition that topology change " + change.version() + " edits");
      }
    }
    return broken;
  }

  private boolean isBroken(ChangeStatus change, List<Integer> editedIds) {
    if (!progress.keySet().containsAll(editedIds)) {
      return false;
    }
    if (!hasReached(change.coordinatorId(), change, Phase.COMMITTED)
        || hasReached(change.coordinatorId(), change, Phase.FINISHED)) {
      return true;
    }
    boolean delegated = editedIds.stream().anyMatch(id -> hasReached(id, change, Phase.DELEGATED));
    for (int id : editedIds) {
      ChangeProgress partition = Objects.requireNonNull(progress.get(id));
      List<Integer> siteIds =
          editedIds.stream()
              .filter(other -> PartitionInfo.getSiteIndex(other) == PartitionInfo.getSiteIndex(id))
              .toList();
      boolean sealed = siteIds.stream().anyMatch(other -> hasReached(other, change, Phase.SEALED));
      if (!hasReached(id, change, Phase.PREPARED)
          || (partition.status().version() > change.version()
              && partition.versions().editVersion() < change.version())
          || (delegated
              && (!hasReached(id, change, Phase.FROZEN) || partition.lacksRemoteImports()))
          || (sealed && partition.lacksTransfers())
          || (hasReached(siteIds.getFirst(), change, Phase.SITE_RELEASED)
              && !hasReached(id, change, Phase.ACTIVATED))) {
        return true;
      }
    }
    return false;
  }

  private boolean hasReached(int partitionId, ChangeStatus change, Phase phase) {
    return Objects.requireNonNull(progress.get(partitionId))
        .status()
        .hasReached(change.withPhase(phase));
  }
}
