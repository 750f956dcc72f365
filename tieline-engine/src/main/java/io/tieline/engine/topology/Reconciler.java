package io.tieline.engine.topology;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.replica.ChangeState;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.engine.topology.commit.ExclusiveRun;
import io.tieline.engine.topology.reconciliation.LostPartitions;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.EditVersions;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Repairs the topology after a rollback, a forced recovery or a takeover has set partitions back.
 *
 * <p>An owner asks for a {@link Reconciliation} while its partition lacks a published change, or
 * while a change makes no progress. The owner of its site's first partition runs one at a time.
 */
final class Reconciler {
  /** Request: the id of a site's first partition. Reply: why the last attempt failed. */
  private static final String RECONCILE_METHOD = "topology.reconcile";

  private static final long CHECK_INTERVAL_NS = 250_000_000;

  /** A step of a change that takes longer may be waiting for entries that are lost. */
  private static final long STALL_TIMEOUT_NS = 2_000_000_000L;

  /**
   * The pause after the archives did not suffice. A site that returns may have the missing records.
   */
  private static final long FAILURE_BACKOFF_NS = 5_000_000_000L;

  private record Stall(ChangeStatus status, long deadlineNs) {}

  private final EventLoop loop;
  private final NodeDirectory directory;
  private final PartitionHost host;
  private final AdminClient admin;
  private final PartitionClient partitions;
  private final Timer checkTimer;
  private final Map<Integer, Stall> stallsByPartition = new HashMap<>();
  private final ExclusiveRun run = new ExclusiveRun();

  /** By site index: the last reply to {@link #RECONCILE_METHOD}. */
  private final Map<Integer, String> failuresBySite = new HashMap<>();

  private long nextRequestNs;
  private long nextRunNs;
  private String lastFailure = "";

  Reconciler(
      EventLoop loop,
      NodeDirectory directory,
      ControlServer server,
      PartitionHost host,
      PartitionClient partitions) {
    this.loop = loop;
    this.directory = directory;
    this.host = host;
    this.partitions = partitions;
    admin = partitions.getAdmin().withRetryTimeout(PartitionClient.PROBE_TIMEOUT_NS);
    checkTimer = loop.createTimer(this::checkPartitions);
    nextRequestNs = loop.getNowNs();
    nextRunNs = loop.getNowNs();
    server.register(RECONCILE_METHOD, Role.NODE, this::handleRequest);
  }

  /** Call this when the map, this node's ownership or the status of a change has changed. */
  void checkPartitions() {
    ClusterMap map = directory.getMap();
    Set<Integer> firstIds = new TreeSet<>();
    for (int partitionId : host.listPartitionIds()) {
      PartitionState state = host.findOwnedState(partitionId);
      if (map == null || state == null || map.findPartition(partitionId) == null) {
        stallsByPartition.remove(partitionId);
      } else if (needsReconciliation(map, partitionId, state.getChange())) {
        firstIds.add(map.getHomeSite(partitionId).partitions().getFirst().id());
      }
    }
    if (!firstIds.isEmpty() && loop.getNowNs() >= nextRequestNs) {
      nextRequestNs = loop.getNowNs() + CHECK_INTERVAL_NS;
      firstIds.forEach(id ->
          partitions
              .callOwnerOnce(id, RECONCILE_METHOD, new WireWriter(0), WireReader::readString)
              .thenAccept(failure -> failuresBySite.put(PartitionInfo.getSiteIndex(id), failure)));
    } else if (stallsByPartition.isEmpty()) {
      failuresBySite.clear();
    }
  }

  /**
   * Returns why the last reconciliation of the partition's site failed; otherwise an empty string.
   */
  String findFailure(int partitionId) {
    return failuresBySite.getOrDefault(PartitionInfo.getSiteIndex(partitionId), "");
  }

  private boolean needsReconciliation(ClusterMap map, int partitionId, ChangeState change) {
    ChangeStatus status = change.getStatus();
    boolean behind =
        status.isBehind(change.getVersions(), EditVersions.findPublished(map, partitionId));
    SiteMap site = map.getHomeSite(partitionId);
    // No version shows that a rollback has lost an unused partition.
    boolean watchesUnusedPartition =
        partitionId == site.partitions().getFirst().id()
            && site.partitions().stream()
                .anyMatch(other -> LostPartitions.isUnused(map, other.id()));
    if (!behind && !status.isInProgress() && site.topologyStable() && !watchesUnusedPartition) {
      stallsByPartition.remove(partitionId);
      return false;
    }
    checkTimer.scheduleBy(loop.getNowNs() + CHECK_INTERVAL_NS);
    Stall stall = stallsByPartition.get(partitionId);
    boolean stalled =
        stall != null && stall.status().equals(status) && loop.getNowNs() >= stall.deadlineNs();
    if (stall == null || !stall.status().equals(status) || stalled) {
      stallsByPartition.put(partitionId, new Stall(status, loop.getNowNs() + STALL_TIMEOUT_NS));
    }
    // A newer lock is that of a reconciliation, which another one must not take while it proceeds.
    return stalled
        || (behind
            && status.version() <= EditVersions.findPublished(map, partitionId).editVersion());
  }

  private void handleRequest(WireReader request, ControlCallback reply) {
    int partitionId = request.readVarInt();
    ClusterMap map = directory.getMap();
    if (map == null || host.findOwnedState(partitionId) == null) {
      reply.onFailure("this node does not own partition " + partitionId);
      return;
    }
    reply.onSuccess(new WireWriter().writeString(lastFailure));
    if (loop.getNowNs() >= nextRunNs) {
      run.startIfIdle(
          map,
          () ->
              new Reconciliation(admin, map, map.getHomeSite(partitionId).name())
                  .reconcilePartitions(false)
                  .whenComplete(this::finishRun));
    }
  }

  private void finishRun(@Nullable Set<Integer> partitionIds, @Nullable Throwable failure) {
    nextRunNs = loop.getNowNs() + loop.getRandom().nextLong(TopologyEditor.MAX_BACKOFF_NS);
    String message =
        failure == null ? "" : String.valueOf(AdminClient.unwrapFailure(failure).getMessage());
    if (partitionIds != null && !partitionIds.isEmpty()) {
      loop.getLog()
          .logWarning(
              "reconciling the partitions " + partitionIds + " with the newest committed topology");
    } else if (failure != null && !(AdminClient.unwrapFailure(failure) instanceof AdminException)) {
      nextRunNs += FAILURE_BACKOFF_NS;
      message = "could not reconcile the topology: " + message + "; apply the whole topology file";
      if (!message.equals(lastFailure)) {
        loop.getLog().logWarning(message);
      }
    }
    lastFailure = message;
  }
}
