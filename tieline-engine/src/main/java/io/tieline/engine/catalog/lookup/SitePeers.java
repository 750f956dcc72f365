package io.tieline.engine.catalog.lookup;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.protocol.cluster.KnownTopologies;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.wire.WireWriter;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Calls the nodes of this site by name, and tells slow ones from dead ones: a slow node's replies
 * arrive late, and each lengthens the time that the next request waits for that node.
 */
final class SitePeers {
  private static final long MIN_HEDGE_TIMEOUT_NS = 100_000_000;
  private static final long MAX_HEDGE_TIMEOUT_NS = 2_500_000_000L;
  private static final int HEDGE_TIMEOUT_PER_LATENCY = 3;
  private static final long CALL_TIMEOUT_NS = 1_000_000_000;

  /** In a site with an id index, many nodes can ask the same one at once. */
  static final long INDEXED_CALL_TIMEOUT_NS = 8_000_000_000L;

  private static final long RECENT_REPLY_NS = 500_000_000;
  private static final long SUSPICION_DURATION_NS = 10_000_000_000L;

  private final EventLoop loop;
  private final ControlClient control;
  private final NodeDirectory directory;
  private final String siteName;
  private final Map<String, Long> suspicionEndsNs = new HashMap<>();

  /** By node: its latest reply, unless a call has failed since. */
  private final Map<String, Reply> lastReplies = new HashMap<>();

  private final Set<String> downNodes = new HashSet<>();
  private long lastReplyNs;

  private record Reply(long timeNs, long latencyNs) {}

  SitePeers(EventLoop loop, ControlClient control, NodeDirectory directory, String siteName) {
    this.siteName = siteName;
    this.loop = loop;
    this.control = control;
    this.directory = directory;
  }

  /** Returns the map of the site, which is this node's own or one that it hosts. */
  @Nullable SiteMap getSite() {
    return directory.findSite(siteName);
  }

  /** Requires a map. */
  KnownTopologies describeTopologies(SiteMap site) {
    return KnownTopologies.create(Objects.requireNonNull(directory.getMap()), site);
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

  /** Returns how long to wait for the node before another is asked too. */
  long getHedgeTimeoutNs(String nodeName) {
    Reply last = lastReplies.get(nodeName);
    return last == null || loop.getNowNs() - last.timeNs() > SUSPICION_DURATION_NS
        ? MIN_HEDGE_TIMEOUT_NS
        : Math.clamp(
            HEDGE_TIMEOUT_PER_LATENCY * last.latencyNs(),
            MIN_HEDGE_TIMEOUT_NS,
            MAX_HEDGE_TIMEOUT_NS);
  }

  /** Returns whether the latest call to the node that has ended has failed. */
  boolean isDown(String nodeName) {
    return downNodes.contains(nodeName);
  }

  /** Returns whether any other node has just replied. */
  boolean hasRecentReply() {
    return loop.getNowNs() - lastReplyNs < RECENT_REPLY_NS;
  }

  /** Sends a request. The callback never runs before this method returns. */
  void call(String nodeName, String method, WireWriter body, ControlCallback callback) {
    Endpoint endpoint = directory.findEndpoint(nodeName);
    if (endpoint == null) {
      loop.createTimer(() -> callback.onFailure("the map lacks the node " + nodeName))
          .scheduleBy(loop.getNowNs());
    } else {
      long sendNs = loop.getNowNs();
      SiteMap site = getSite();
      control.call(
          endpoint,
          site == null ? method : site.qualifyMethod(method),
          body,
          site == null || IndexLayout.countShards(site) == 0
              ? CALL_TIMEOUT_NS
              : INDEXED_CALL_TIMEOUT_NS,
          ControlCallback.of(
              reply -> {
                recordReply(nodeName, sendNs);
                callback.onSuccess(reply);
              },
              message -> {
                lastReplies.remove(nodeName);
                downNodes.add(nodeName);
                callback.onFailure(message);
              }));
    }
  }

  private void recordReply(String nodeName, long sendNs) {
    long nowNs = loop.getNowNs();
    lastReplies.put(nodeName, new Reply(nowNs, nowNs - sendNs));
    downNodes.remove(nodeName);
    if (!nodeName.equals(directory.getSelf().name())) {
      lastReplyNs = nowNs;
    }
  }
}
