package io.tieline.core.catalog.lookup;

import io.tieline.core.catalog.NodeDirectory;
import io.tieline.protocol.control.ControlCallback;
import io.tieline.protocol.control.ControlClient;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.protocol.runtime.EventLoop;
import io.tieline.protocol.wire.WireWriter;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Calls the nodes of this site by name, and remembers which of them were recently slow or down. */
final class SitePeers {
  private static final long CALL_TIMEOUT_NS = 1_000_000_000;
  private static final long SUSPICION_DURATION_NS = 10_000_000_000L;

  private final EventLoop loop;
  private final ControlClient control;
  private final NodeDirectory directory;
  private final Map<String, Long> suspicionEndsNs = new HashMap<>();

  SitePeers(EventLoop loop, ControlClient control, NodeDirectory directory) {
    this.loop = loop;
    this.control = control;
    this.directory = directory;
  }

  EventLoop getLoop() {
    return loop;
  }

  /**
   * Returns {@code nodeNames} in the order in which to ask them: this node first and suspects last.
   * The rest is in an order that depends only on this node and the names, so partitions on the same
   * nodes share a request, while different askers spread their load.
   */
  List<String> rankNodes(List<String> nodeNames) {
    suspicionEndsNs.values().removeIf(endNs -> endNs <= loop.getNowNs());
    String self = directory.getSelf().name();
    return nodeNames.stream()
        .sorted(
            Comparator.comparing((String name) -> !name.equals(self))
                .thenComparing(suspicionEndsNs::containsKey)
                .thenComparingLong(name -> IndexLayout.hashId(self.hashCode(), name)))
        .toList();
  }

  void suspectNode(String nodeName) {
    suspicionEndsNs.put(nodeName, loop.getNowNs() + SUSPICION_DURATION_NS);
  }

  /** Sends a request. The callback never runs before this method returns. */
  void call(String nodeName, String method, WireWriter body, ControlCallback callback) {
    Endpoint endpoint = directory.findEndpoint(nodeName);
    if (endpoint == null) {
      loop.createTimer(() -> callback.onFailure("the map lacks the node " + nodeName))
          .scheduleBy(loop.getNowNs());
    } else {
      control.call(endpoint, method, body, CALL_TIMEOUT_NS, callback);
    }
  }
}
