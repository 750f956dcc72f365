package io.tieline.core.partition.explain;

import io.tieline.api.ActorAddress;
import io.tieline.core.partition.explain.Explanation.Kind;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.PinnedView;
import io.tieline.protocol.control.ControlCallback;
import io.tieline.protocol.control.ControlClient;
import io.tieline.protocol.runtime.EventLoop;
import io.tieline.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Explains a view by asking its owner, and then the owner of one input behind each link that the
 * answer blames. That tells a cut link from an input that is stale at its own owner.
 *
 * <p>Every replica of a partition is asked at once, and only the owner answers, so an unreachable
 * partition costs one timeout.
 */
public final class Explainer {
  /** The control method: a varint partition id and an address; the reply is an explanation. */
  public static final String METHOD = "partition.explain";

  private static final long REQUEST_TIMEOUT_NS = 1_200_000_000L;
  private static final long WALK_TIMEOUT_NS = 2_500_000_000L;
  private static final int MAX_FOLLOWED_LINK_COUNT = 64;

  private final EventLoop loop;
  private final Directory directory;
  private final ControlClient client;

  public Explainer(EventLoop loop, Directory directory, ControlClient client) {
    this.loop = loop;
    this.directory = directory;
    this.client = client;
  }

  /** Calls {@code callback} once on the event loop, within 4 s and possibly before returning. */
  public void explain(ActorAddress address, Consumer<Explanation> callback) {
    ClusterMap map = directory.getMap();
    if (map == null) {
      callback.accept(
          Explanation.createFailure(
              Kind.OWNER, address.toString(), -1, "the cluster is not initialized"));
      return;
    }
    Walk walk = new Walk(map);
    int typeIndex = map.getSettings().findTypeIndex(address.type());
    PinnedView pinned = map.findPinnedView(address);
    if (pinned != null) {
      walk.explainView(address, pinned.partitionId(), callback);
    } else if (typeIndex < 0) {
      walk.explainLocation(address, Directory.UNKNOWN, callback);
    } else {
      directory.locate(
          typeIndex,
          List.of(address.id()),
          (idIndex, location) -> walk.explainLocation(address, location, callback));
    }
  }

  /** The requests of one explanation. */
  private final class Walk {
    private final ClusterMap map;
    private final long deadlineNs = loop.getNowNs() + WALK_TIMEOUT_NS;
    private int followedLinkCount;

    Walk(ClusterMap map) {
      this.map = map;
    }

    void explainLocation(ActorAddress address, long location, Consumer<Explanation> callback) {
      if (location == Directory.UNKNOWN) {
        callback.accept(
            Explanation.createFailure(Kind.NOT_FOUND, address.toString(), -1, "no site has it"));
      } else if (location == Directory.UNREACHABLE) {
        callback.accept(
            Explanation.createFailure(
                Kind.OWNER,
                address.toString(),
                -1,
                "no reachable site has it, and some site did not answer"));
      } else {
        explainView(address, Directory.getPartitionId(location), callback);
      }
    }

    void explainView(ActorAddress address, int partitionId, Consumer<Explanation> callback) {
      new OwnerRequest(map, address, partitionId, explanation -> followLinks(explanation, callback))
          .send();
    }

    private void followLinks(Explanation explanation, Consumer<Explanation> callback) {
      if (explanation.kind() == Kind.LINK) {
        if (loop.getNowNs() >= deadlineNs || followedLinkCount++ >= MAX_FOLLOWED_LINK_COUNT) {
          callback.accept(explanation);
        } else {
          explainView(
              ActorAddress.parse(explanation.subject()),
              explanation.partitionId(),
              input -> callback.accept(explanation.withCauses(List.of(input))));
        }
        return;
      }
      List<Explanation> causes = new ArrayList<>(explanation.causes());
      if (causes.isEmpty()) {
        callback.accept(explanation);
        return;
      }
      int[] pendingCount = {causes.size()};
      for (int index = 0; index < causes.size(); index++) {
        int causeIndex = index;
        followLinks(
            causes.get(index),
            cause -> {
              causes.set(causeIndex, cause);
              if (--pendingCount[0] == 0) {
                callback.accept(explanation.withCauses(List.copyOf(causes)));
              }
            });
      }
    }
  }

  /** Asks every replica of a partition, and reports the first answer or all the failures. */
  private final class OwnerRequest {
    private final ClusterMap map;
    private final ActorAddress address;
    private final int partitionId;
    private final Consumer<Explanation> callback;
    private final List<String> failures = new ArrayList<>();
    private final List<NodeInfo> replicas = new ArrayList<>();
    private boolean answered;

    OwnerRequest(
        ClusterMap map, ActorAddress address, int partitionId, Consumer<Explanation> callback) {
      this.map = map;
      this.address = address;
      this.partitionId = partitionId;
      this.callback = callback;
    }

    void send() {
      PartitionInfo partition = map.findPartition(partitionId);
      for (String name : partition == null ? List.<String>of() : partition.replicas()) {
        NodeInfo node = map.findNode(name);
        if (node != null) {
          replicas.add(node);
        }
      }
      if (replicas.isEmpty()) {
        reportFailure("this node's map has no replica of partition " + partitionId);
      }
      WireWriter request =
          MapCodec.writeAddress(new WireWriter().writeVarLong(partitionId), address);
      for (NodeInfo node : replicas) {
        client.call(
            node.endpoint(),
            METHOD,
            request,
            REQUEST_TIMEOUT_NS,
            ControlCallback.of(
                reply -> report(Explanation.read(reply, 0)), message -> onFailure(node, message)));
      }
    }

    private void onFailure(NodeInfo node, String message) {
      failures.add(node.name() + ": " + message);
      if (failures.size() == replicas.size()) {
        reportFailure(
            "no owner of partition "
                + partitionId
                + " in "
                + node.site()
                + " answered ("
                + String.join("; ", failures.stream().sorted().toList())
                + ")");
      }
    }

    private void reportFailure(String message) {
      report(Explanation.createFailure(Kind.OWNER, address.toString(), partitionId, message));
    }

    private void report(Explanation explanation) {
      if (!answered) {
        answered = true;
        callback.accept(explanation);
      }
    }
  }
}
