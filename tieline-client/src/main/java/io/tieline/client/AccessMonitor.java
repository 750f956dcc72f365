package io.tieline.client;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.RemoteDirectory;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireWriter;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Detects that the cluster no longer accepts the client's token. Token files reach the nodes one by
 * one, so a single refusal is only logged. Access is denied once no node accepts the token and most
 * nodes of every site have refused it, and until one accepts it again. Belongs to the client's
 * loop.
 */
final class AccessMonitor {
  private static final long DENIAL_DELAY_NS = 2_500_000_000L;
  private static final long CHECK_INTERVAL_NS = 250_000_000L;
  private static final long PROBE_TIMEOUT_NS = 3_000_000_000L;

  private final EventLoop loop;
  private final ControlClient control;
  private final RemoteDirectory directory;
  private final Timer timer;
  private final Map<String, Long> lastRefusalsNs = new HashMap<>();
  private final Set<Runnable> listeners = new LinkedHashSet<>();
  private String cause = "";

  /** The start of the latest series of refusals without an accepted request. */
  private long firstRefusalNs;

  private long lastProbeReplyNs;
  private int openProbeCount;
  private volatile @Nullable String error;

  AccessMonitor(EventLoop loop, ControlClient control, RemoteDirectory directory) {
    this.loop = loop;
    this.control = control;
    this.directory = directory;
    timer = loop.createTimer(this::checkAccess);
  }

  /** Returns why access is denied, or null. Any thread may call this. */
  @Nullable String getError() {
    return error;
  }

  /** {@code listener} runs after each change of {@link #getError}. */
  void addListener(Runnable listener) {
    listeners.add(listener);
  }

  void removeListener(Runnable listener) {
    listeners.remove(listener);
  }

  void recordRefusal(String nodeName, String refusal) {
    cause = "node " + nodeName + " refuses the client: " + refusal;
    if (lastRefusalsNs.put(nodeName, loop.getNowNs()) == null) {
      loop.getLog().logWarning(cause);
    }
    if (firstRefusalNs <= getLastAcceptanceNs()) {
      firstRefusalNs = loop.getNowNs();
    }
    timer.scheduleBy(loop.getNowNs() + CHECK_INTERVAL_NS);
  }

  private long getLastAcceptanceNs() {
    return Math.max(directory.getLastReplyNs(), lastProbeReplyNs);
  }

  private void checkAccess() {
    if (firstRefusalNs <= getLastAcceptanceNs()) {
      setDenied(false);
      return;
    }
    timer.scheduleBy(loop.getNowNs() + CHECK_INTERVAL_NS);
    if (error == null
        && openProbeCount == 0
        && loop.getNowNs() - firstRefusalNs >= DENIAL_DELAY_NS) {
      probeNodes();
    }
  }

  /** Calls the nodes that have not refused, because the directory polls only a few per second. */
  private void probeNodes() {
    List<NodeInfo> nodes = getMap().listNodes().stream().filter(node -> !hasRefused(node)).toList();
    if (nodes.isEmpty()) {
      setDenied(true);
    }
    openProbeCount = nodes.size();
    ControlCallback callback =
        ControlCallback.of(
            reply -> {
              lastProbeReplyNs = loop.getNowNs();
              finishProbe();
            },
            failure -> finishProbe());
    for (NodeInfo node : nodes) {
      control.call(
          node.endpoint(), ControlServer.ROLE_METHOD, new WireWriter(), PROBE_TIMEOUT_NS, callback);
    }
  }

  private void finishProbe() {
    if (--openProbeCount == 0) {
      setDenied(getMap().getSites().stream().allMatch(this::hasRefusingMajority));
    }
  }

  private boolean hasRefusingMajority(SiteMap site) {
    return 2 * site.nodes().stream().filter(this::hasRefused).count() > site.nodes().size();
  }

  private boolean hasRefused(NodeInfo node) {
    return lastRefusalsNs.getOrDefault(node.name(), Long.MIN_VALUE) > getLastAcceptanceNs();
  }

  private ClusterMap getMap() {
    return Objects.requireNonNull(directory.getMap());
  }

  private void setDenied(boolean denied) {
    if (denied != (error != null)) {
      error = denied ? cause : null;
      List.copyOf(listeners).forEach(Runnable::run);
    }
  }
}
