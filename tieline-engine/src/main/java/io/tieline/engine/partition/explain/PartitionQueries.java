package io.tieline.engine.partition.explain;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.explain.Explanation.Kind;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.PinnedView;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a query to a partition. Every replica is asked at once and the first answer counts, so an
 * unreachable partition costs one timeout.
 */
public final class PartitionQueries {
  static final long REQUEST_TIMEOUT_NS = 1_200_000_000L;

  private final Directory directory;
  private final ControlClient client;

  public PartitionQueries(Directory directory, ControlClient client) {
    this.directory = directory;
    this.client = client;
  }

  /** Passes the actor's partition id to {@code onFound}, or the reason to {@code onFailure}. */
  public void findPartition(
      ActorAddress address, IntConsumer onFound, Consumer<Explanation> onFailure) {
    ClusterMap map = directory.getMap();
    String subject = address.toString();
    if (map == null) {
      onFailure.accept(
          Explanation.createFailure(Kind.OWNER, subject, -1, "the cluster is not initialized"));
      return;
    }
    int typeIndex = map.getSettings().findTypeIndex(address.type());
    PinnedView pinned = map.findPinnedView(address);
    if (pinned != null) {
      onFound.accept(pinned.partitionId());
    } else if (typeIndex < 0) {
      onFailure.accept(
          Explanation.createFailure(
              Kind.NOT_FOUND, subject, -1, "the application has no such type"));
    } else {
      directory.locate(
          typeIndex,
          List.of(address.id()),
          (idIndex, location) -> {
            if (location == Directory.UNKNOWN) {
              onFailure.accept(
                  Explanation.createFailure(Kind.NOT_FOUND, subject, -1, "no site has it"));
            } else if (location == Directory.UNREACHABLE) {
              onFailure.accept(
                  Explanation.createFailure(
                      Kind.OWNER,
                      subject,
                      -1,
                      "no reachable site has it, and some site did not answer"));
            } else {
              onFound.accept(Directory.getPartitionId(location));
            }
          });
    }
  }

  /** Sends (partition id, address, limit), and calls one of the two consumers once. */
  void sendQuery(
      String method,
      int partitionId,
      ActorAddress address,
      int limit,
      Consumer<WireReader> onReply,
      Consumer<Explanation> onFailure) {
    sendRequest(
        method,
        partitionId,
        MapCodec.writeAddress(new WireWriter().writeVarLong(partitionId), address)
            .writeVarLong(limit),
        onReply,
        message ->
            onFailure.accept(
                Explanation.createFailure(Kind.OWNER, address.toString(), partitionId, message)));
  }

  /** Sends {@code request} to every replica, and calls one of the two consumers once. */
  void sendRequest(
      String method,
      int partitionId,
      WireWriter request,
      Consumer<WireReader> onReply,
      Consumer<String> onFailure) {
    sendRequest(method, partitionId, request, REQUEST_TIMEOUT_NS, onReply, onFailure);
  }

  /** Sends {@code request} to every replica; one consumer runs within {@code timeoutNs}. */
  public void sendRequest(
      String method,
      int partitionId,
      WireWriter request,
      long timeoutNs,
      Consumer<WireReader> onReply,
      Consumer<String> onFailure) {
    callReplicas(
        client,
        directory.getMap(),
        method,
        partitionId,
        request,
        timeoutNs,
        ControlCallback.of(onReply, onFailure));
  }

  static void callReplicas(
      ControlClient client,
      @Nullable ClusterMap map,
      String method,
      int partitionId,
      WireWriter request,
      long timeoutNs,
      ControlCallback result) {
    List<NodeInfo> replicas = listReplicas(map, partitionId);
    if (replicas.isEmpty()) {
      result.onFailure("this node's map has no replica of partition " + partitionId);
    }
    List<String> failures = new ArrayList<>();
    int[] replyCount = {0};
    for (NodeInfo node : replicas) {
      ControlCallback callback =
          ControlCallback.of(
              reply -> {
                if (replyCount[0]++ == 0) {
                  result.onSuccess(reply);
                }
              },
              message -> {
                failures.add(node.name() + ": " + message);
                if (failures.size() == replicas.size()) {
                  result.onFailure(
                      "no owner of partition "
                          + partitionId
                          + " in "
                          + node.site()
                          + " answered ("
                          + String.join("; ", failures.stream().sorted().toList())
                          + ")");
                }
              });
      client.call(node.endpoint(), method, request, timeoutNs, callback);
    }
  }

  private static List<NodeInfo> listReplicas(@Nullable ClusterMap map, int partitionId) {
    PartitionInfo partition = map == null ? null : map.findPartition(partitionId);
    return map == null || partition == null
        ? List.of()
        : partition.replicas().stream().map(map::findNode).filter(Objects::nonNull).toList();
  }
}
