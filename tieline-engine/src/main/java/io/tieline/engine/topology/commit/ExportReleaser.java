package io.tieline.engine.topology.commit;

import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.change.ArchiveKey;
import io.tieline.engine.partition.change.ChangeCommands;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.engine.partition.replica.RetainedExports;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.protocol.admin.StandbyLayout;
import io.tieline.protocol.admin.StandbyReport;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.PartitionVersions;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Releases the {@link RetainedExports} of this node's partitions once the holders of each
 * destination's standby have a checkpoint with the import. A destination without a standby only has
 * to finish the change.
 *
 * <p>Above a limit, the oldest exports within the site are released without that, since a holder
 * accepts the origin's checkpoint only with the destination's. Nothing orders the copies of two
 * sites, so an export to another site always waits, and {@link GrowthLimits} bounds those.
 */
public final class ExportReleaser {
  private static final long CHECK_INTERVAL_NS = 4_000_000_000L;

  /** Each checkpoint repeats the exports, and an unreachable standby releases none. */
  private static final int MAX_RETAINED_BYTES = 50_000_000;

  private final EventLoop loop;
  private final PartitionHost host;
  private final PartitionClient partitions;
  private final Timer timer;

  public ExportReleaser(EventLoop loop, PartitionHost host, PartitionClient partitions) {
    this.loop = loop;
    this.host = host;
    this.partitions = partitions;
    timer = loop.createTimer(this::releaseExports);
  }

  /** Applies to a partition's exports within its site, and separately to those to other sites. */
  static int getMaxRetainedBytes(EventLoop loop) {
    return loop.varyConstant(MAX_RETAINED_BYTES, 1 << 20, 1 << 21);
  }

  /** Call this when a topology change has advanced, or this node's ownership has changed. */
  public void scheduleCheck() {
    if (host.listPartitionIds().stream().anyMatch(id -> !listKeys(id).isEmpty())) {
      timer.scheduleBy(loop.getNowNs() + CHECK_INTERVAL_NS);
    }
  }

  /** Returns the exports of finished changes; none unless this node owns the partition. */
  private List<ArchiveKey> listKeys(int partitionId) {
    PartitionState state = host.findOwnedState(partitionId);
    if (state == null) {
      return List.of();
    }
    ChangeStatus status = state.getChange().getStatus();
    return state.getChange().getRetainedExports().listKeys().stream()
        .filter(key -> key.version() < status.version() || !status.isInProgress())
        .toList();
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void releaseExports() {
    ClusterMap map = partitions.getMap();
    Map<Integer, CompletableFuture<List<StandbyReport>>> reportsBySite = new HashMap<>();
    for (int partitionId : host.listPartitionIds()) {
      List<ArchiveKey> keys = listKeys(partitionId);
      releaseExcessExports(
          partitionId, keys.stream().filter(key -> !RetainedExports.crossesSites(key)).toList());
      for (SiteMap site : map.getSites()) {
        List<ArchiveKey> siteKeys =
            keys.stream()
                .filter(
                    key -> PartitionInfo.getSiteIndex(key.getDestinationId()) == site.getIndex())
                .toList();
        if (siteKeys.isEmpty()) {
          continue;
        }
        List<NodeInfo> candidates = StandbyLayout.listCandidates(map, site);
        int requiredCount = Math.min(StandbyLayout.HOLDER_COUNT, candidates.size());
        reportsBySite
            .computeIfAbsent(
                site.getIndex(),
                _ -> StandbyReport.collectReports(partitions.getAdmin(), candidates, site))
            .thenAccept(reports ->
                submitRelease(
                    partitionId,
                    siteKeys.stream()
                        .filter(key -> countHolders(reports, site, key) >= requiredCount)
                        .toList()));
      }
    }
    scheduleCheck();
  }

  /** The newest change keeps its exports, whatever their size. */
  private void releaseExcessExports(int partitionId, List<ArchiveKey> keys) {
    PartitionState state = host.findOwnedState(partitionId);
    if (state == null || keys.isEmpty()) {
      return;
    }
    RetainedExports exports = state.getChange().getRetainedExports();
    long remainingBytes = getMaxRetainedBytes(loop);
    List<ArchiveKey> excessKeys = new ArrayList<>();
    for (ArchiveKey key : keys.reversed()) {
      remainingBytes -= Objects.requireNonNull(exports.findRecord(key)).length;
      if (remainingBytes < 0 && key.version() < keys.getLast().version()) {
        excessKeys.add(key);
      }
    }
    if (!excessKeys.isEmpty()) {
      loop.getLog()
          .logWarning(
              "partition %d drops its copies of the actors that left it up to topology version %d, although a standby lacks them, because those copies exceed %d bytes"
                  .formatted(partitionId, excessKeys.getFirst().version(), MAX_RETAINED_BYTES));
      submitRelease(partitionId, excessKeys);
    }
  }

  private static long countHolders(List<StandbyReport> reports, SiteMap site, ArchiveKey key) {
    return reports.stream()
        .filter(StandbyReport::hasIntactCopy)
        .map(StandbyReport::requireCopy)
        .filter(copy ->
            copy.epoch() == site.epoch().number()
                && copy.getEditVersion(key.getDestinationId()) >= key.version())
        .count();
  }

  /** The next check repeats a command that fails. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void submitRelease(int partitionId, List<ArchiveKey> keys) {
    SortedMap<Integer, Long> versions = new TreeMap<>();
    keys.forEach(key -> versions.merge(key.getDestinationId(), key.version(), Math::max));
    if (!versions.isEmpty()) {
      partitions.submitCommandOnce(
          partitionId, ChangeCommands.encodeExportRelease(new PartitionVersions(versions)));
    }
  }
}
