package io.tieline.engine.catalog.operation;

import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminMethods;
import io.tieline.protocol.admin.ReplicaStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Creates the groups that a map marks as new, and gives each partition its first definition. */
final class GroupLoader {
  /** After this many failed attempts at a command, its group is created again. */
  private static final int RECREATION_INTERVAL = 15;

  private final AdminClient admin;
  private final ClusterMap map;
  private final SiteMap site;

  GroupLoader(AdminClient admin, ClusterMap map, SiteMap site) {
    this.site = site;
    this.admin = admin;
    this.map = map;
  }

  /** Has a node create its replicas, once its own map is at least as new as this one. */
  CompletableFuture<Boolean> createGroups(String nodeName) {
    NodeInfo node = Objects.requireNonNull(map.findNode(nodeName));

    WireWriter body =
        new WireWriter().writeLong(map.getSettings().clusterId()).writeVarLong(site.version());
    return admin.retryStep(
        "create the replicas of node " + nodeName,
        attempt ->
            admin.call(node.endpoint(), site.qualifyMethod(AdminMethods.CREATE_GROUPS), body));
  }

  /** Submits idempotent commands in order, to whichever replica leads. */
  CompletableFuture<Boolean> loadPartition(PartitionInfo partition, List<byte[]> commands) {
    CompletableFuture<Boolean> result = CompletableFuture.completedFuture(true);
    for (byte[] command : commands) {
      result = result.thenCompose(ignored -> submitCommand(partition, command));
    }
    return result;
  }

  /** Like {@link #loadPartition}, but keeps a definition that an earlier run gave the partition. */
  CompletableFuture<Boolean> loadIfUndefined(PartitionInfo partition, List<byte[]> commands) {
    return admin
        .findOwner(map, partition)
        .thenCompose(owner -> admin.getStatus(owner.endpoint()))
        .handle((status, failure) -> {
          ReplicaStatus replica = failure == null ? status.findReplica(partition.id()) : null;
          return replica != null && !replica.applicationVersion().isEmpty();
        })
        .thenCompose(defined -> loadPartition(partition, defined ? List.of() : commands));
  }

  private CompletableFuture<Boolean> submitCommand(PartitionInfo partition, byte[] command) {
    WireWriter body =
        new WireWriter(command.length + 16).writeVarLong(partition.id()).writeBytes(command);
    return admin.retryStep(
        "load partition " + partition.id() + " on " + partition.replicas(),
        attempt -> {
          // A node that lost its disk since the groups were created would block the first election.
          List<String> recreated =
              attempt % RECREATION_INTERVAL == RECREATION_INTERVAL - 1
                  ? partition.replicas()
                  : List.of();
          return AdminClient.runForEach(recreated, this::createGroups)
              .thenCompose(ignored -> admin.findOwner(map, partition))
              .thenCompose(
                  owner -> admin.call(owner.endpoint(), PartitionClient.SUBMIT_METHOD, body));
        });
  }
}
