package io.tieline.engine.topology;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.engine.topology.commit.ExclusiveRun;
import io.tieline.engine.topology.planning.ClusterTopology;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Watches how long each owned partition has had its {@link ChangeStatus}. It discards a prepared
 * edit whose initiator has stopped, and reports a committed change that makes no progress.
 */
final class ChangeWatchdog {
  /** Request: a partition id, a change that its initiator is still preparing. Reply: empty. */
  static final String HEARTBEAT_METHOD = "topology.heartbeat";

  static final long HEARTBEAT_INTERVAL_NS = 2_000_000_000L;

  private static final long TIMEOUT_NS = 10_000_000_000L;
  private static final long RETRY_INTERVAL_NS = 1_000_000_000;

  private record Progress(ChangeStatus status, long timeNs) {}

  private final EventLoop loop;
  private final NodeDirectory directory;
  private final PartitionHost host;
  private final AdminClient admin;
  private final Timer checkTimer;
  private final ExclusiveRun run = new ExclusiveRun();
  private final Map<Integer, Progress> progressByPartition = new TreeMap<>();

  ChangeWatchdog(EventLoop loop, NodeDirectory directory, PartitionHost host, AdminClient admin) {
    this.loop = loop;
    this.directory = directory;
    this.host = host;
    this.admin = admin;
    checkTimer = loop.createTimer(this::discardExpiredEdits);
  }

  /** Call this when this node's ownership or the status of a change has changed. */
  void checkPartitions() {
    progressByPartition.keySet().removeIf(partitionId -> host.findOwnedState(partitionId) == null);
    for (int partitionId : host.listPartitionIds()) {
      PartitionState state = host.findOwnedState(partitionId);
      if (state != null && !hasStatus(partitionId, state.getChange().getStatus())) {
        recordProgress(partitionId, state.getChange().getStatus());
      }
    }
  }

  void recordHeartbeat(int partitionId, ChangeStatus change) {
    if (hasStatus(partitionId, change.withPhase(Phase.PREPARED))) {
      recordProgress(partitionId, change.withPhase(Phase.PREPARED));
    }
  }

  /**
   * Describes the partition's committed change if it has stalled; otherwise returns an empty
   * string.
   */
  String findProblem(int partitionId) {
    Progress progress = progressByPartition.get(partitionId);
    return progress != null && progress.status().isInProgress() && isExpired(progress)
        ? "topology change "
            + progress.status().version()
            + " has been in the phase "
            + progress.status().phase()
            + " for "
            + (loop.getNowNs() - progress.timeNs()) / 1_000_000_000
            + " s; it needs every edited partition, and the end of an application upgrade"
        : "";
  }

  private boolean hasStatus(int partitionId, ChangeStatus status) {
    Progress progress = progressByPartition.get(partitionId);
    return progress != null && progress.status().equals(status);
  }

  private void recordProgress(int partitionId, ChangeStatus status) {
    progressByPartition.put(partitionId, new Progress(status, loop.getNowNs()));
    if (status.phase() == Phase.PREPARED) {
      checkTimer.scheduleBy(loop.getNowNs() + TIMEOUT_NS);
    }
  }

  private boolean isExpired(Progress progress) {
    return loop.getNowNs() - progress.timeNs() >= TIMEOUT_NS;
  }

  private void discardExpiredEdits() {
    ClusterMap map = Objects.requireNonNull(directory.getMap());
    progressByPartition.forEach((partitionId, progress) -> {
      if (progress.status().phase() == Phase.PREPARED) {
        // The delay is random, because the owners of several partitions compete for the locks.
        checkTimer.scheduleBy(
            loop.getNowNs() + RETRY_INTERVAL_NS + loop.getRandom().nextLong(RETRY_INTERVAL_NS));
        if (isExpired(progress)) {
          run.startIfIdle(map, () -> discardEdit(map, partitionId, progress.status()));
        }
      }
    });
  }

  /** Any later change takes the coordinator's lock first, so it cannot race with the commit. */
  private CompletableFuture<?> discardEdit(ClusterMap map, int partitionId, ChangeStatus status) {
    TopologyEditor editor = new TopologyEditor(admin, map, map.getHomeSite(partitionId).name());
    return editor
        .readTopologyOnce(id -> false)
        .thenCompose(current -> {
          ClusterTopology.Part part = current.partitions().get(partitionId);
          return part != null && part.status().equals(status)
              ? editor.commitPlan(TopologyPlanner.planMove(current, Map.of()))
              : CompletableFuture.completedFuture(status);
        });
  }
}
