package io.tieline.engine.catalog.lookup;

import io.tieline.protocol.cluster.LookupScope;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Gets an answer from one replica of each of several partitions, with one request per node.
 *
 * <p>An ordinary query asks one replica, and the next when that one refuses or is slow. A query for
 * current state asks all replicas at once, since only the proven owner will answer.
 */
final class ReplicaQuery {
  /** The value of {@code requiredVersion} for which any replica that has joined may answer. */
  static final long ANY_REPLICA = -1;

  /** The value of {@code requiredVersion} for which any proven owner may answer. */
  static final long ANY_VERSION = -2;

  private static final long MIN_TIMEOUT_NS = 600_000_000;

  /** The query waits this many hedge timeouts of its slowest awaited node, if that is longer. */
  private static final int TIMEOUT_PER_HEDGE_TIMEOUT = 3;

  /** Creates the request to one node. */
  interface Encoder {
    /** Writes the arguments, and returns the handler of the covered partitions and the result. */
    BiConsumer<List<Integer>, WireReader> writeArguments(
        List<Integer> partitionIds, WireWriter output);
  }

  private final SitePeers peers;
  private final String method;
  private final long requiredVersion;
  private final Encoder encoder;
  private final Consumer<Boolean> completionHandler;
  private final Timer hedgeTimer;
  private final long startNs;

  /** By partition without an answer: the replicas that were not yet asked. */
  private final Map<Integer, ArrayDeque<String>> candidates = new LinkedHashMap<>();

  private final List<String> awaitedNodes = new ArrayList<>();
  private long minTimeoutNs = MIN_TIMEOUT_NS;
  private long lastHedgeNs;
  private boolean finished;

  /**
   * Creates a query.
   *
   * @param requiredVersion {@link #ANY_REPLICA}, {@link #ANY_VERSION}, or the stable topology
   *     version that proven owners must know
   * @param completionHandler receives whether every partition has answered
   */
  ReplicaQuery(
      SitePeers peers,
      String method,
      long requiredVersion,
      Encoder encoder,
      Consumer<Boolean> completionHandler) {
    this.peers = peers;
    this.method = method;
    this.requiredVersion = requiredVersion;
    this.encoder = encoder;
    this.completionHandler = completionHandler;
    hedgeTimer = peers.getLoop().createTimer(this::hedgeRequests);
    startNs = peers.getLoop().getNowNs();
    lastHedgeNs = startNs;
  }

  /** Makes the query wait for at least {@code timeoutNs}, because its answers are costly. */
  ReplicaQuery withMinTimeout(long timeoutNs) {
    minTimeoutNs = timeoutNs;
    return this;
  }

  void start(List<PartitionInfo> partitions) {
    partitions.forEach(partition ->
        candidates.put(partition.id(), new ArrayDeque<>(peers.rankNodes(partition.replicas()))));
    askReplicas(List.copyOf(candidates.keySet()));
    scheduleHedge();
  }

  private boolean isCurrent() {
    return requiredVersion != ANY_REPLICA;
  }

  private LookupScope getScope() {
    if (requiredVersion >= 0) {
      return LookupScope.STABLE_OWNERS;
    }
    return isCurrent() ? LookupScope.OWNERS : LookupScope.ANY_REPLICA;
  }

  private void askReplicas(List<Integer> partitionIds) {
    Map<String, List<Integer>> partitionsByNode = new LinkedHashMap<>();
    for (int partitionId : partitionIds) {
      ArrayDeque<String> nodeNames = candidates.get(partitionId);
      while (nodeNames != null && !nodeNames.isEmpty()) {
        partitionsByNode
            .computeIfAbsent(nodeNames.remove(), name -> new ArrayList<>())
            .add(partitionId);
        if (!isCurrent()) {
          break;
        }
      }
    }
    partitionsByNode.forEach(this::sendRequest);
    if (candidates.isEmpty() || awaitedNodes.isEmpty()) {
      finishQuery();
    }
  }

  private void sendRequest(String nodeName, List<Integer> partitionIds) {
    WireWriter body =
        new WireWriter()
            .writeVarLong(getScope().ordinal())
            .writeList(partitionIds, (writer, id) -> writer.writeVarLong(id));
    BiConsumer<List<Integer>, WireReader> resultHandler =
        encoder.writeArguments(partitionIds, body);
    awaitedNodes.add(nodeName);
    peers.call(
        nodeName,
        method,
        body,
        ControlCallback.of(
            reply -> {
              handleReply(reply, resultHandler);
              finishRequest(nodeName, partitionIds);
            },
            message -> {
              peers.suspectNode(nodeName);
              finishRequest(nodeName, partitionIds);
            }));
  }

  private void handleReply(WireReader reply, BiConsumer<List<Integer>, WireReader> resultHandler) {
    long version = reply.readVarLong();
    List<Integer> covered = reply.readList(WireReader::readVarInt);
    if (!finished && !covered.isEmpty() && (requiredVersion < 0 || version == requiredVersion)) {
      resultHandler.accept(covered, reply);
      covered.forEach(candidates::remove);
    }
  }

  private void finishRequest(String nodeName, List<Integer> partitionIds) {
    awaitedNodes.remove(nodeName);
    if (!finished) {
      askReplicas(partitionIds);
    }
  }

  private void hedgeRequests() {
    long nowNs = peers.getLoop().getNowNs();
    if (nowNs >= getHedgeTimeNs()) {
      awaitedNodes.forEach(peers::suspectNode);
      lastHedgeNs = nowNs;
      if (nowNs >= getDeadlineNs()) {
        finishQuery();
      } else {
        askReplicas(List.copyOf(candidates.keySet()));
      }
    }
    scheduleHedge();
  }

  private void scheduleHedge() {
    if (!finished) {
      hedgeTimer.scheduleBy(getHedgeTimeNs());
    }
  }

  private long getHedgeTimeNs() {
    return isCurrent()
        ? getDeadlineNs()
        : Math.min(getDeadlineNs(), lastHedgeNs + getHedgeTimeoutNs());
  }

  private long getDeadlineNs() {
    return startNs + Math.max(minTimeoutNs, TIMEOUT_PER_HEDGE_TIMEOUT * getHedgeTimeoutNs());
  }

  private long getHedgeTimeoutNs() {
    return awaitedNodes.stream().mapToLong(peers::getHedgeTimeoutNs).max().orElse(0);
  }

  private void finishQuery() {
    finished = true;
    hedgeTimer.cancel();
    completionHandler.accept(candidates.isEmpty());
  }
}
