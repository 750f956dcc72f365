package io.tieline.engine.standby;

import io.tieline.engine.standby.CheckpointClient.LocatedCopy;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.CheckpointInfo;
import io.tieline.protocol.admin.NodeStatus;
import io.tieline.protocol.admin.ReplicaStatus;
import io.tieline.protocol.admin.SiteCopy;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.runtime.Endpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Completes one copy for which some partitions' owners have created no checkpoint. */
final class PartialCapture {
  private final CheckpointClient client;
  private final ClusterMap map;
  private final SiteMap site;
  private final SiteCopy previous;
  private final long copyId;
  private final Map<Integer, CheckpointInfo> created;
  private final Map<Integer, Endpoint> endpoints;

  /** {@code map} is from before the creation of any checkpoint in {@code created}. */
  PartialCapture(
      CheckpointClient client,
      ClusterMap map,
      SiteMap site,
      SiteCopy previous,
      long copyId,
      Map<Integer, CheckpointInfo> created,
      Map<Integer, Endpoint> endpoints) {
    this.client = client;
    this.map = map;
    this.site = site;
    this.previous = previous;
    this.copyId = copyId;
    this.created = new TreeMap<>(created);
    this.endpoints = new TreeMap<>(endpoints);
  }

  /**
   * Fails with {@code failure} if no checkpoint can be renewed.
   *
   * @param statuses of the site's reachable nodes
   */
  CompletableFuture<LocatedCopy> completeCopy(List<NodeStatus> statuses, Throwable failure) {

    List<Integer> ownerlessIds =
        site.partitions().stream()
            .map(PartitionInfo::id)
            .filter(id -> !created.containsKey(id))
            .toList();
    return AdminClient.runForEach(ownerlessIds, id -> captureAtFollowers(id, statuses))
        .thenCompose(ignored -> {
          List<CheckpointInfo> former = previous.listPartitionCheckpoints();
          Map<Integer, CheckpointInfo> newest = new TreeMap<>(created);
          former.forEach(checkpoint -> newest.putIfAbsent(checkpoint.groupId(), checkpoint));
          return created.isEmpty()
                  || former.stream()
                      .anyMatch(checkpoint -> map.findPartition(checkpoint.groupId()) == null)
              ? CompletableFuture.failedFuture(failure)
              : CompletableFuture.completedFuture(
                  new LocatedCopy(
                      new SiteCopy(
                          copyId,
                          previous.epoch(),
                          previous.completeUnixMs(),
                          List.copyOf(newest.values())),
                      endpoints,
                      ownerlessIds));
        });
  }

  /** Does nothing if the partition has an owner again, whose copy this would delay. */
  private CompletableFuture<Boolean> captureAtFollowers(
      int partitionId, List<NodeStatus> statuses) {
    List<Endpoint> followers = new ArrayList<>();
    for (NodeStatus status : statuses) {
      ReplicaStatus replica = status.findCurrentReplica(site, partitionId);
      NodeInfo node = map.findNode(status.node().name());
      if (replica != null
          && node != null
          && status.mapVersions().clusterId() == map.getSettings().clusterId()) {
        if (replica.owner()) {
          return CompletableFuture.completedFuture(true);
        }
        followers.add(node.endpoint());
      }
    }
    return AdminClient.collectResults(
            followers,
            follower ->
                client
                    .createReplicaCheckpoint(follower, partitionId, copyId, previous)
                    .thenAccept(checkpoint -> {
                      if (checkpoint.index()
                          >= created.getOrDefault(partitionId, checkpoint).index()) {
                        created.put(partitionId, checkpoint);
                        endpoints.put(partitionId, follower);
                      }
                    }))
        .thenApply(ignored -> true);
  }
}
