package io.tieline.client;

import io.tieline.protocol.cluster.RemoteDirectory;
import io.tieline.runtime.Timer;
import io.tieline.transport.NettyLoop;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Detects that the cluster no longer accepts the client's token. Token files reach the nodes one by
 * one, so a single refusal is only logged: access is denied once no node answers the directory's
 * polls either, and until one does again. Belongs to the client's loop.
 */
final class AccessMonitor {
  private static final long DENIAL_DELAY_NS = 2_500_000_000L;
  private static final long CHECK_INTERVAL_NS = 250_000_000L;

  private final NettyLoop loop;
  private final RemoteDirectory directory;
  private final Timer timer;
  private final Set<String> loggedNodes = new HashSet<>();
  private final Set<Runnable> listeners = new LinkedHashSet<>();
  private String cause = "";

  /** The start of the latest series of refusals without a reply to the directory. */
  private long firstRefusalNs;

  private volatile @Nullable String error;

  AccessMonitor(NettyLoop loop, RemoteDirectory directory) {
    this.loop = loop;
    this.directory = directory;
    timer = loop.createTimer(this::updateError);
    loop.setTokenRefusalListener(this::recordRefusal);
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

  private void recordRefusal(String nodeName, String refusal) {
    cause = "node " + nodeName + " refuses the client: " + refusal;
    if (loggedNodes.add(nodeName)) {
      loop.logWarning(cause);
    }
    if (firstRefusalNs <= directory.getLastReplyNs()) {
      firstRefusalNs = loop.getNowNs();
    }
    timer.scheduleBy(loop.getNowNs() + CHECK_INTERVAL_NS);
  }

  private void updateError() {
    boolean refused = firstRefusalNs > directory.getLastReplyNs();
    if (refused) {
      timer.scheduleBy(loop.getNowNs() + CHECK_INTERVAL_NS);
    }
    boolean denied = refused && loop.getNowNs() - firstRefusalNs >= DENIAL_DELAY_NS;
    if (denied != (error != null)) {
      error = denied ? cause : null;
      List.copyOf(listeners).forEach(Runnable::run);
    }
  }
}
