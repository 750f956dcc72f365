package io.tieline.protocol.cluster;

import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends look-ups to one site, through one contact node at a time.
 *
 * <p>Each site has its own queue and window, so a site that is cut off delays no other. When the
 * contact refuses or is silent, the next node becomes the contact and gets the open requests too;
 * the first reply wins. Silence is measured since the last reply of any kind, so a long queue at a
 * healthy node causes neither duplicates nor failures. While the whole site is silent only one bulk
 * request is duplicated, because the cause may be overload.
 *
 * <p>A contact that stays silent for a third of the hedge timeout is probed. If it replies that it
 * is busy with look-ups, that ends its silence, and the probe's latency lengthens the timeouts.
 */
final class SiteChannel {
  /** The silence after which a request fails. */
  private static final long FAILURE_TIMEOUT_NS = 900_000_000;

  /** The silence after which a contact in another site is replaced; a dial takes 3 round trips. */
  private static final long REMOTE_HEDGE_TIMEOUT_NS = 300_000_000;

  private static final long HOME_HEDGE_TIMEOUT_NS = 150_000_000;

  /**
   * A probe that times out replaces the connection. This is longer than the failure timeout, so
   * that a dial over a slow path completes for later use.
   */
  private static final long PROBE_TIMEOUT_NS = 2_000_000_000L;

  /** How long a request can wait at a busy node. */
  private static final long CALL_TIMEOUT_NS = 30_000_000_000L;

  private static final int PROBES_PER_HEDGE_TIMEOUT = 3;

  private static final long MAX_BUSY_LATENCY_NS = 1_000_000_000;
  private static final long BUSY_LATENCY_LIFETIME_NS = 5_000_000_000L;
  private static final int MAX_OPEN_REQUEST_COUNT = 16;

  /** Bulk requests start with this window, and return to it after a timeout. */
  private static final int MIN_BULK_WINDOW = 2;

  private static final int MAX_ATTEMPT_COUNT = 5;

  /** A request to the site. Exactly one of the callbacks runs, unless the body is null. */
  interface Request {
    String getMethod();

    /** Called when the window has room. Returns null if the request is no longer needed. */
    @Nullable WireWriter createBody();

    /** Returns false if the node could not answer for its whole site. */
    boolean onReply(WireReader reply);

    void onFailure();

    /** Returns whether a queued request may be dropped without a callback. */
    default boolean isObsolete() {
      return false;
    }

    /** A second round passes the queue, so that look-ups finish while new ones keep arriving. */
    default boolean isSecondRound() {
      return false;
    }
  }

  private final EventLoop loop;
  private final ControlClient control;
  private final Supplier<SiteMap> site;
  private final boolean home;
  private final Timer timer;
  private final ArrayDeque<Call> queuedCalls = new ArrayDeque<>();
  private final List<Call> openCalls = new ArrayList<>();
  private final Map<String, Long> lastRepliesNs = new HashMap<>();

  /** By node: when its next probe may be sent; the maximum while one is open. */
  private final Map<String, Long> nextProbesNs = new HashMap<>();

  /** The latency of the latest probe of a busy node, until {@link #busyLatencyExpiryNs}. */
  private long busyLatencyNs;

  private long busyLatencyExpiryNs;
  private int bulkWindow = MIN_BULK_WINDOW;

  private int contactIndex;
  private long lastReplyNs;

  SiteChannel(
      EventLoop loop,
      ControlClient control,
      Supplier<SiteMap> site,
      boolean home,
      int contactIndex) {
    this.loop = loop;
    this.control = control;
    this.site = site;
    this.home = home;
    this.contactIndex = contactIndex;
    timer = loop.createTimer(this::processCalls);
  }

  /** Returns whether requests are open, and the site has not answered any since {@code timeNs}. */
  boolean isSilentSince(long timeNs) {
    return !openCalls.isEmpty() && lastReplyNs <= timeNs;
  }

  NodeInfo getContact() {
    return site.get().nodes().get(Math.floorMod(contactIndex, site.get().nodes().size()));
  }

  /** Makes the next node the contact, if {@code node} is the present one. */
  void reportFailure(NodeInfo node) {
    if (getContact().name().equals(node.name())) {
      contactIndex++;
    }
  }

  /** Queues a request; an {@code urgent} one passes those that wait for the window. */
  void send(Request request, boolean urgent) {
    if (urgent || request.isSecondRound()) {
      queuedCalls.addFirst(new Call(request, urgent));
    } else {
      queuedCalls.removeIf(call -> call.request.isObsolete());
      queuedCalls.addLast(new Call(request, false));
    }
    timer.scheduleBy(loop.getNowNs());
  }

  private void processCalls() {
    long nowNs = loop.getNowNs();
    if (nowNs >= busyLatencyExpiryNs) {
      busyLatencyNs = 0;
    }
    if (nowNs - lastReplyNs >= getFailureTimeoutNs()) {
      List<Call> expired = queuedCalls.stream().filter(Call::isExpired).toList();
      queuedCalls.removeIf(Call::isExpired);
      expired.forEach(call -> call.request.onFailure());
    }
    for (Call call : List.copyOf(openCalls)) {
      if (call.isExpired()) {
        bulkWindow = MIN_BULK_WINDOW;
        call.fail();
      } else if (nowNs >= call.getHedgeTimeNs()) {
        call.retry();
      } else if (nowNs >= call.getProbeTimeNs()) {
        probeNode(call.getLastNode());
      }
    }
    while (!queuedCalls.isEmpty()
        && openCalls.size()
            < (queuedCalls.element().urgent ? MAX_OPEN_REQUEST_COUNT : bulkWindow)) {
      queuedCalls.remove().start();
    }
    for (Call call : openCalls) {
      timer.scheduleBy(Math.min(call.getHedgeTimeNs(), call.getDeadlineNs()));
      timer.scheduleBy(call.getProbeTimeNs());
    }
  }

  private long getHedgeTimeoutNs() {
    return Math.max(
        home ? HOME_HEDGE_TIMEOUT_NS : REMOTE_HEDGE_TIMEOUT_NS,
        PROBES_PER_HEDGE_TIMEOUT * busyLatencyNs);
  }

  private long getFailureTimeoutNs() {
    return Math.max(FAILURE_TIMEOUT_NS, 2 * getHedgeTimeoutNs());
  }

  private void probeNode(NodeInfo node) {
    long sendNs = loop.getNowNs();
    nextProbesNs.put(node.name(), Long.MAX_VALUE);
    control.call(
        node.endpoint(),
        site.get().qualifyMethod(LookupCodec.PROBE_METHOD),
        new WireWriter(0),
        PROBE_TIMEOUT_NS,
        ControlCallback.of(
            reply -> {
              finishProbe(node);
              if (reply.readBoolean()) {
                busyLatencyNs = Math.min(MAX_BUSY_LATENCY_NS, loop.getNowNs() - sendNs);
                busyLatencyExpiryNs = loop.getNowNs() + BUSY_LATENCY_LIFETIME_NS;
                recordReply(node);
              }
            },
            message -> finishProbe(node)));
  }

  private void finishProbe(NodeInfo node) {
    nextProbesNs.put(node.name(), loop.getNowNs() + getHedgeTimeoutNs() / PROBES_PER_HEDGE_TIMEOUT);
    timer.scheduleBy(loop.getNowNs());
  }

  private void recordReply(NodeInfo node) {
    lastReplyNs = loop.getNowNs();
    lastRepliesNs.put(node.name(), lastReplyNs);
    timer.scheduleBy(lastReplyNs);
  }

  private final class Call {
    private final Request request;
    private final boolean urgent;
    private final long creationNs = loop.getNowNs();
    private final List<NodeInfo> askedNodes = new ArrayList<>();
    private WireWriter body = new WireWriter(0);
    private long sendTimeNs;
    private int failureCount;

    Call(Request request, boolean urgent) {
      this.request = request;
      this.urgent = urgent;
    }

    long getDeadlineNs() {
      return Math.max(creationNs, lastReplyNs) + getFailureTimeoutNs();
    }

    boolean isExpired() {
      return loop.getNowNs() >= getDeadlineNs();
    }

    long getHedgeTimeNs() {
      if (!canRetry() || !(urgent || openCalls.get(0) == this || lastReplyNs > sendTimeNs)) {
        return Long.MAX_VALUE;
      }
      return getSilenceStartNs() + getHedgeTimeoutNs();
    }

    long getProbeTimeNs() {
      return Math.max(
          getSilenceStartNs() + getHedgeTimeoutNs() / PROBES_PER_HEDGE_TIMEOUT,
          nextProbesNs.getOrDefault(getLastNode().name(), 0L));
    }

    private long getSilenceStartNs() {
      return Math.max(sendTimeNs, lastRepliesNs.getOrDefault(getLastNode().name(), 0L));
    }

    NodeInfo getLastNode() {
      return askedNodes.get(askedNodes.size() - 1);
    }

    void start() {
      WireWriter created = request.createBody();
      if (created != null) {
        body = created;
        openCalls.add(this);
        sendTo(getContact());
      }
    }

    void retry() {
      reportFailure(getLastNode());
      int index = contactIndex;
      List<NodeInfo> candidates = site.get().nodes();
      while (askedNodes.contains(candidates.get(Math.floorMod(index, candidates.size())))) {
        index++;
      }
      sendTo(candidates.get(Math.floorMod(index, candidates.size())));
    }

    void fail() {
      openCalls.remove(this);
      request.onFailure();
    }

    private boolean canRetry() {
      return askedNodes.size() < Math.min(MAX_ATTEMPT_COUNT, site.get().nodes().size());
    }

    private void sendTo(NodeInfo node) {
      askedNodes.add(node);
      sendTimeNs = loop.getNowNs();
      control.call(
          node.endpoint(),
          site.get().qualifyMethod(request.getMethod()),
          body,
          CALL_TIMEOUT_NS,
          ControlCallback.of(reply -> handleReply(node, reply), message -> handleFailure(node)));
    }

    private void handleReply(NodeInfo node, WireReader reply) {
      recordReply(node);
      if (openCalls.contains(this)) {
        // If the reply is malformed, the call stays open and times out.
        boolean complete = request.onReply(reply);
        openCalls.remove(this);
        int nodeIndex = site.get().nodes().indexOf(node);
        contactIndex = askedNodes.size() > 1 && nodeIndex >= 0 ? nodeIndex : contactIndex;
        if (complete) {
          bulkWindow = Math.min(MAX_OPEN_REQUEST_COUNT, bulkWindow + 1);
        } else {
          reportFailure(node);
        }
      }
    }

    private void handleFailure(NodeInfo node) {
      if (!openCalls.contains(this)) {
        return;
      }
      reportFailure(node);
      timer.scheduleBy(loop.getNowNs());
      failureCount++;
      if (failureCount == askedNodes.size()) {
        if (canRetry()) {
          retry();
        } else {
          fail();
        }
      }
    }
  }
}
