package io.tieline.engine.catalog.balance;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.protocol.admin.AdminMethods;
import io.tieline.protocol.admin.NodeStatus;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Gets the status of every node in this site. In a large site one node of each 16 collects for the
 * others, so that the asker has 16 peers and not 250; when an answer is missing, the next round
 * uses another of those that answered. After a round without any answer it asks each node directly,
 * so a dead rack hides no live node for long.
 */
final class StatusCollector {
  /** Request: node names. Reply: the statuses of those that answered. */
  private static final String COLLECT_METHOD = "node.collect-statuses";

  private static final int GROUP_SIZE = 16;
  private static final long STATUS_TIMEOUT_NS = 600_000_000;
  private static final long COLLECT_TIMEOUT_NS = 900_000_000;
  private static final long LIVENESS_TIMEOUT_NS = 3_000_000_000L;

  /** How long a round waits for a dead node. A later answer counts in the next round. */
  private static final long DEAD_NODE_WAIT_NS = 100_000_000;

  private final EventLoop loop;
  private final ControlClient control;
  private final NodeDirectory directory;
  private final Map<Integer, String> collectorNames = new HashMap<>();
  private final Map<String, NodeStatus> lateStatuses = new HashMap<>();

  StatusCollector(
      EventLoop loop, ControlServer server, ControlClient control, NodeDirectory directory) {
    this.loop = loop;
    this.control = control;
    this.directory = directory;
    server.register(
        COLLECT_METHOD,
        Role.NODE,
        (request, reply) ->
            askNodes(
                request.readList(WireReader::readString),
                statuses ->
                    reply.onSuccess(
                        new WireWriter()
                            .writeList(statuses, (writer, status) -> status.write(writer)))));
  }

  /**
   * Calls back within a second with the statuses of the cluster's members that answered, by name.
   * Waiting for a dead node would make the other statuses old, and so delay its replacement.
   */
  void collectStatuses(
      SiteMap site,
      long clusterId,
      Predicate<String> isDead,
      Consumer<Map<String, NodeStatus>> callback) {
    int groupCount = Math.ceilDiv(site.nodes().size(), GROUP_SIZE);
    PartialResult result =
        new PartialResult(
            groupCount,
            statuses -> {
              Map<String, NodeStatus> statusesByName = new TreeMap<>();
              statuses.stream()
                  .filter(status -> isMember(status, site, clusterId))
                  .forEach(status -> statusesByName.put(status.node().name(), status));
              callback.accept(statusesByName);
            });
    for (int index = 0; index < groupCount; index++) {
      List<NodeInfo> group =
          site.nodes()
              .subList(index * GROUP_SIZE, Math.min(site.nodes().size(), (index + 1) * GROUP_SIZE));
      if (groupCount == 1) {
        List<String> names = group.stream().map(NodeInfo::name).toList();
        List<String> deadNames = names.stream().filter(isDead).toList();
        PartialResult parts = new PartialResult(1 + deadNames.size(), result::addPart);
        askNodes(names.stream().filter(isDead.negate()).toList(), parts::addPart);
        deadNames.forEach(name -> askDeadNode(name, parts));
      } else {
        askCollector(index, group, result);
      }
    }
  }

  /**
   * Asks a node that has missed a round directly, and calls back if it answers at all. The node,
   * its collector or this node may only be overloaded, which replacing the node would make worse.
   */
  void checkLiveness(SiteMap site, long clusterId, String nodeName, Runnable callback) {
    Endpoint endpoint = directory.findEndpoint(nodeName);
    if (endpoint != null) {
      control.call(
          endpoint,
          AdminMethods.GET_STATUS,
          new WireWriter(0),
          LIVENESS_TIMEOUT_NS,
          ControlCallback.of(
              reply -> {
                NodeStatus status = NodeStatus.read(reply);
                if (isMember(status, site, clusterId) && status.node().name().equals(nodeName)) {
                  callback.run();
                }
              },
              message -> {}));
    }
  }

  private static boolean isMember(NodeStatus status, SiteMap site, long clusterId) {
    return status.mapVersions().clusterId() == clusterId
        && status.node().site().equals(site.getHostName());
  }

  private void askDeadNode(String nodeName, PartialResult result) {
    List<NodeStatus> former = Stream.ofNullable(lateStatuses.remove(nodeName)).toList();
    boolean[] waiting = {true};
    Timer timer =
        loop.createTimer(() -> {
          waiting[0] = false;
          result.addPart(former);
        });
    timer.scheduleBy(loop.getNowNs() + DEAD_NODE_WAIT_NS);
    askNodes(
        List.of(nodeName),
        statuses -> {
          if (waiting[0]) {
            timer.cancel();
            result.addPart(statuses);
          } else {
            statuses.forEach(status -> lateStatuses.put(nodeName, status));
          }
        });
  }

  private void askCollector(int groupIndex, List<NodeInfo> group, PartialResult result) {
    String collectorName = collectorNames.getOrDefault(groupIndex, "");
    Consumer<List<NodeStatus>> resultHandler =
        statuses -> {
          List<String> names =
              statuses.stream().map(status -> status.node().name()).sorted().toList();
          if (names.size() < group.size() || !names.contains(collectorName)) {
            collectorNames.put(
                groupIndex,
                names.isEmpty()
                    ? ""
                    : names.get((names.indexOf(collectorName) + 1) % names.size()));
          }
          result.addPart(statuses);
        };
    Endpoint endpoint = directory.findEndpoint(collectorName);
    if (endpoint == null) {
      askNodes(group.stream().map(NodeInfo::name).toList(), resultHandler);
      return;
    }
    control.call(
        endpoint,
        COLLECT_METHOD,
        new WireWriter().writeList(group, (writer, node) -> writer.writeString(node.name())),
        COLLECT_TIMEOUT_NS,
        ControlCallback.of(
            reply -> resultHandler.accept(reply.readList(NodeStatus::read)),
            message -> resultHandler.accept(List.of())));
  }

  private void askNodes(List<String> nodeNames, Consumer<List<NodeStatus>> callback) {
    List<Endpoint> endpoints =
        nodeNames.stream().map(directory::findEndpoint).filter(Objects::nonNull).toList();
    if (endpoints.isEmpty()) {
      callback.accept(List.of());
    }
    PartialResult result = new PartialResult(endpoints.size(), callback);
    for (Endpoint endpoint : endpoints) {
      control.call(
          endpoint,
          AdminMethods.GET_STATUS,
          new WireWriter(0),
          STATUS_TIMEOUT_NS,
          ControlCallback.of(
              reply -> result.addPart(List.of(NodeStatus.read(reply))),
              message -> result.addPart(List.of())));
    }
  }

  private static final class PartialResult {
    private final List<NodeStatus> statuses = new ArrayList<>();
    private final Consumer<List<NodeStatus>> callback;
    private int openPartCount;

    PartialResult(int partCount, Consumer<List<NodeStatus>> callback) {
      openPartCount = partCount;
      this.callback = callback;
    }

    void addPart(List<NodeStatus> part) {
      statuses.addAll(part);
      if (--openPartCount == 0) {
        callback.accept(statuses);
      }
    }
  }
}
