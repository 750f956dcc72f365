package io.tieline.engine.standby;

import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.admin.CheckpointInfo;
import io.tieline.protocol.admin.SiteCopy;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.EditVersions;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.runtime.Endpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Selects the checkpoints of a new copy. They may be from either side of a topology change: origins
 * retain the states of moved actors, and a takeover replays the missing edits from the archive.
 * Only without a current archive must all checkpoints have the same topology.
 */
final class CheckpointSelector {
  private CheckpointSelector() {}

  /**
   * Returns {@code captured} if a takeover can complete it. Otherwise each edited partition keeps
   * its checkpoint of {@code previous}. Throws {@link AdminException} if no checkpoint can be
   * renewed.
   *
   * @param map from before the creation of any checkpoint of {@code captured}
   */
  static CheckpointClient.LocatedCopy selectCheckpoints(
      ClusterMap map,
      SiteMap site,
      CheckpointClient.LocatedCopy captured,
      @Nullable SiteCopy previous) {
    SiteCopy copy = captured.copy();
    List<CheckpointInfo> checkpoints = copy.listPartitionCheckpoints();
    boolean complete = captured.ownerlessIds().isEmpty();
    if ((checkpoints.size() == site.partitions().size()
            && checkpoints.stream()
                .allMatch(checkpoint ->
                    complete
                        ? checkpoint.editVersion() <= site.topologyVersion()
                        : hasPublishedTopology(map, site, checkpoint)))
        || (copy.findArchive().filter(captured::hasEndpoint).isPresent()
            && checkpoints.stream().allMatch(copy::hasReleasedActorsOf))) {
      return captured;
    }
    Map<Integer, Endpoint> endpoints = new TreeMap<>();
    List<CheckpointInfo> selected = new ArrayList<>();
    if (previous != null && !complete) {
      for (CheckpointInfo former : previous.listPartitionCheckpoints()) {
        Optional<CheckpointInfo> renewed =
            copy.findCheckpoint(former.groupId())
                .filter(checkpoint ->
                    captured.hasEndpoint(checkpoint) && previous.canReplace(former, checkpoint));
        renewed.ifPresent(
            checkpoint -> endpoints.put(checkpoint.groupId(), captured.getEndpoint(checkpoint)));
        selected.add(renewed.orElse(former));
      }
    }
    if (endpoints.isEmpty()) {
      throw new AdminException(
          "the checkpoints of site "
              + site.name()
              + " have different topologies, which its archive cannot reconcile");
    }
    copy.findArchive()
        .filter(captured::hasEndpoint)
        .ifPresent(archive -> endpoints.put(archive.groupId(), captured.getEndpoint(archive)));
    return new CheckpointClient.LocatedCopy(
        new SiteCopy(copy.id(), copy.epoch(), copy.completeUnixMs(), selected)
            .withArchive(copy.findArchive()),
        endpoints,
        captured.ownerlessIds());
  }

  /** Only the last published change may be unfinished, as in a copy that starts during it. */
  private static boolean hasPublishedTopology(
      ClusterMap map, SiteMap site, CheckpointInfo checkpoint) {
    return checkpoint.editVersion()
            == EditVersions.findPublished(map, checkpoint.groupId()).editVersion()
        && (checkpoint.changing()
            ? checkpoint.editVersion() == site.topologyVersion()
            : checkpoint.editVersion() <= site.topologyVersion());
  }
}
