package io.tieline.engine.detour;

import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.runtime.Connection;
import io.tieline.runtime.ConnectionListener;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Service;
import io.tieline.runtime.wire.WireReader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Watches the direct path to one other site, by pinging one of its nodes. Each reply lists the
 * round trips of that node's own direct paths. While the node is silent, the monitor dials all of
 * its candidates, and keeps the first that answers.
 */
final class SiteMonitor implements ConnectionListener {
  /** The round trip that stands for a path which does not work. */
  static final int NO_PATH = 0;

  private static final long PING_INTERVAL_NS = 200_000_000L;

  /** The interval while no link depends on this node's paths. */
  private static final long IDLE_PING_INTERVAL_NS = 1_000_000_000L;

  /** By how much a reply may be later than the previous round trip suggests. */
  private static final long REPLY_SLACK_NS = 150_000_000L;

  private static final long SILENCE_TIMEOUT_NS = PING_INTERVAL_NS + REPLY_SLACK_NS;
  private static final long CLOSE_AFTER_SILENCE_NS = 5_000_000_000L;

  /** A dial takes three round trips with TLS; the rest is slack. */
  private static final int DIAL_ROUND_TRIP_COUNT = 4;

  private static final long MIN_DIAL_TIMEOUT_NS = 350_000_000L;
  private static final int MAX_ROUND_TRIP_MS = 500;

  private record Attempt(NodeInfo node, long startNs) {}

  private final EventLoop loop;
  private final Map<Connection, Attempt> attempts = new LinkedHashMap<>();
  private List<NodeInfo> candidates = List.of();
  private int nextCandidateIndex;
  private @Nullable Connection connection;
  private @Nullable NodeInfo peer;
  private List<Integer> offeredRoundTripsMs = List.of();
  private int roundTripMs;
  private boolean responsive;
  private long healthChangeNs;
  private long replyDeadlineNs;
  private long nextPingNs;
  private long pingIntervalNs = PING_INTERVAL_NS;
  private boolean hasLinks;

  SiteMonitor(EventLoop loop) {
    this.loop = loop;
    healthChangeNs = loop.getNowNs();
  }

  void setCandidates(List<NodeInfo> nodes) {
    candidates = nodes;
    if (responsive && !nodes.contains(peer) && attempts.isEmpty()) {
      nodes.forEach(this::dialNode);
    }
  }

  boolean isResponsive() {
    return responsive;
  }

  /** Returns for how long the path has worked without interruption. */
  long getHealthyDurationNs() {
    return responsive ? loop.getNowNs() - healthChangeNs : 0;
  }

  /** Returns whether every candidate has had the time to answer a dial, and none has. */
  boolean isUnreachable() {
    long nowNs = loop.getNowNs();
    long timeoutNs =
        Math.max(MIN_DIAL_TIMEOUT_NS, DIAL_ROUND_TRIP_COUNT * 1_000_000L * roundTripMs);
    return !candidates.isEmpty() && !responsive && nowNs - healthChangeNs > timeoutNs && isSilent();
  }

  /** Returns whether a reply is overdue on an open connection, and no dial has replaced it. */
  boolean hasTimedOut() {
    return connection != null && loop.getNowNs() > replyDeadlineNs;
  }

  private boolean isSilent() {
    return connection == null || loop.getNowNs() > replyDeadlineNs;
  }

  /** Returns the round trip of the direct path, or {@link #NO_PATH}. */
  int getRoundTripMs() {
    return responsive ? roundTripMs : NO_PATH;
  }

  /** Returns the round trip through {@link #getPeer} to another site, or {@link #NO_PATH}. */
  int getTransitRoundTripMs(int siteIndex) {
    int offeredMs =
        siteIndex < offeredRoundTripsMs.size() ? offeredRoundTripsMs.get(siteIndex) : NO_PATH;
    return responsive && offeredMs != NO_PATH ? roundTripMs + offeredMs : NO_PATH;
  }

  /** Returns the node that answered last. */
  @Nullable NodeInfo getPeer() {
    return peer;
  }

  /** Returns when {@link #checkPath} has to run next; 0 while the path has a fault. */
  long getNextCheckNs() {
    if (candidates.isEmpty()) {
      return (loop.getNowNs() / IDLE_PING_INTERVAL_NS + 1) * IDLE_PING_INTERVAL_NS;
    }
    return responsive ? Math.min(nextPingNs, replyDeadlineNs + 1) : 0;
  }

  /**
   * Detects silence, pings and dials. Call it periodically. {@code active} selects the short
   * interval, and {@code newHasLinks} asks the peer to use it as well.
   */
  void checkPath(boolean active, boolean newHasLinks) {
    hasLinks = newHasLinks;
    long intervalNs = active || !responsive ? PING_INTERVAL_NS : IDLE_PING_INTERVAL_NS;
    if (connection != null && loop.getNowNs() - replyDeadlineNs > CLOSE_AFTER_SILENCE_NS) {
      connection.close();
      connection = null;
    }
    if (isSilent()) {
      markUnresponsive();
    }
    if (loop.getNowNs() >= nextPingNs || intervalNs < pingIntervalNs) {
      pingIntervalNs = intervalNs;
      nextPingNs = (loop.getNowNs() / intervalNs + 1) * intervalNs;
      sendPing();
      if (isSilent() && !candidates.isEmpty()) {
        nextCandidateIndex %= candidates.size();
        dialNode(candidates.get(nextCandidateIndex++));
      }
    }
  }

  private void markUnresponsive() {
    if (responsive) {
      responsive = false;
      healthChangeNs = loop.getNowNs();
      candidates.forEach(this::dialNode);
    }
  }

  private void dialNode(NodeInfo node) {
    attempts.put(
        loop.connect(node.endpoint(), Service.DETOUR, this), new Attempt(node, loop.getNowNs()));
  }

  private void cancelAttempts() {
    attempts.keySet().forEach(Connection::close);
    attempts.clear();
  }

  private void sendPing() {
    if (connection != null) {
      connection.send(TransitSession.encodePing(loop.getNowNs(), hasLinks));
    }
  }

  @Override
  public void onOpen(Connection opened) {
    Attempt attempt = Objects.requireNonNull(attempts.remove(opened));
    cancelAttempts();
    if (connection != null) {
      connection.close();
    }
    connection = opened;
    peer = attempt.node();
    // The first reply takes a round trip, which is shorter than the dial was.
    long dialDurationNs = loop.getNowNs() - attempt.startNs();
    replyDeadlineNs = loop.getNowNs() + dialDurationNs + SILENCE_TIMEOUT_NS;
    sendPing();
  }

  @Override
  public void onFrame(Connection source, WireReader frame) {
    long sendTimeNs = frame.readLong();
    offeredRoundTripsMs = frame.readList(reader -> reader.readIndex(MAX_ROUND_TRIP_MS + 1));
    long nowNs = loop.getNowNs();
    replyDeadlineNs = nowNs + pingIntervalNs + REPLY_SLACK_NS;
    roundTripMs = Math.clamp((nowNs - sendTimeNs) / 1_000_000, 1, MAX_ROUND_TRIP_MS);
    if (!responsive) {
      responsive = true;
      healthChangeNs = nowNs;
      cancelAttempts();
    }
  }

  @Override
  public void onClose(Connection closed, String reason) {
    attempts.remove(closed);
    if (closed == connection) {
      connection = null;
      markUnresponsive();
    }
  }
}
