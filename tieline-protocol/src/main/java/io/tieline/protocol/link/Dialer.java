package io.tieline.protocol.link;

import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.Connection;
import io.tieline.runtime.ConnectionListener;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Service;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one link connection to a node. While the connection is missing or silent, it dials anew
 * several times a second, with attempts that overlap; the first to open replaces the connection. A
 * connection that delivers again before that is kept, so a retransmission costs no resubscription.
 */
final class Dialer implements ConnectionListener {
  private static final long DIAL_INTERVAL_NS = 200_000_000L;
  private static final long IDLE_DIAL_INTERVAL_NS = 5_000_000_000L;
  private static final long MIN_OVERDUE_NS = 120_000_000L;
  private static final long MAX_ROUND_TRIP_NS = 500_000_000L;
  private static final long CLOSE_AFTER_SILENCE_NS = 5_000_000_000L;
  private static final int MAX_ATTEMPT_COUNT = 12;

  /** Receives the events of whichever connection is current. */
  interface Listener {
    /** A connection opened, or was lost. The peer has none of the earlier state. */
    void onConnectionReset();

    void onFrame(WireReader frame);

    /** {@link #hasFailed} changed. */
    void onHealthChanged();
  }

  private record Attempt(Connection connection, long startNs) {}

  private final EventLoop loop;
  private final Listener listener;
  private final long silenceTimeoutNs;
  private final List<Attempt> attempts = new ArrayList<>();
  private @Nullable Connection connection;
  private boolean failed;
  private boolean pathObsolete;
  private long roundTripNs;
  private long lastFrameNs;
  private long recoveryTimeNs = Long.MIN_VALUE;
  private long nextDialNs;
  private long nextIdleDialNs;

  Dialer(EventLoop loop, long silenceTimeoutNs, Listener listener) {
    this.loop = loop;
    this.silenceTimeoutNs = silenceTimeoutNs;
    this.listener = listener;
  }

  boolean isConnected() {
    return connection != null;
  }

  /** Returns whether the connection is silent, or was closed or refused and not yet replaced. */
  boolean hasFailed() {
    return failed;
  }

  /**
   * Returns whether several frames are missing. On a long path that is known two round trips before
   * the failure, which probes need to replace the publisher.
   */
  boolean isOverdue() {
    long silenceNs = loop.getNowNs() - lastFrameNs;
    return connection != null
        && silenceNs > Math.max(MIN_OVERDUE_NS, silenceTimeoutNs - roundTripNs);
  }

  boolean hasFailedWithin(long durationNs) {
    return recoveryTimeNs > loop.getNowNs() - durationNs;
  }

  long getRoundTripNs() {
    return roundTripNs;
  }

  void sendFrame(WireWriter frame) {
    if (connection != null) {
      connection.send(frame);
    }
  }

  /**
   * Replaces the estimate from the dial, which is far too high if either process was starting.
   * Silence is a failure after the timeout plus this.
   */
  void setRoundTripNs(long measuredNs) {
    roundTripNs = Math.min(MAX_ROUND_TRIP_NS, measuredNs);
  }

  /** Excludes a time in which no frame was expected, or this process did not run, from silence. */
  void extendTimeout(long durationNs) {
    lastFrameNs = Math.min(loop.getNowNs(), lastFrameNs + durationNs);
  }

  /** Detects silence and dials. Call it periodically while frames are expected. */
  void checkConnection(Endpoint endpoint) {
    long nowNs = loop.getNowNs();
    long silenceNs = nowNs - lastFrameNs;
    long timeoutNs = silenceTimeoutNs + roundTripNs;
    if (connection != null && silenceNs > CLOSE_AFTER_SILENCE_NS) {
      connection.close();
      onClose(connection, "silent");
    } else if (connection != null && silenceNs > timeoutNs) {
      setFailed(true);
    }
    if (needsDial() && nowNs >= nextDialNs) {
      nextDialNs = nowNs + DIAL_INTERVAL_NS;
      if (attempts.size() == MAX_ATTEMPT_COUNT) {
        attempts.remove(0).connection().close();
      }
      attempts.add(new Attempt(loop.connect(endpoint, Service.LINK, this), nowNs));
    }
  }

  private boolean needsDial() {
    return connection == null || failed || pathObsolete;
  }

  /** Dials a missing connection on which no frame is expected, at long intervals. */
  void checkIdleConnection(Endpoint endpoint) {
    long nowNs = loop.getNowNs();
    if (needsDial() && attempts.isEmpty() && nowNs >= nextIdleDialNs) {
      nextIdleDialNs = nowNs + IDLE_DIAL_INTERVAL_NS;
      attempts.add(new Attempt(loop.connect(endpoint, Service.LINK, this), nowNs));
    }
  }

  void close() {
    cancelAttempts();
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  private void cancelAttempts() {
    attempts.forEach(attempt -> attempt.connection().close());
    attempts.clear();
  }

  private void setFailed(boolean newFailed) {
    if (failed != newFailed) {
      failed = newFailed;
      recoveryTimeNs = failed ? Long.MAX_VALUE : loop.getNowNs();
      listener.onHealthChanged();
    }
  }

  @Override
  public void onOpen(Connection opened) {
    lastFrameNs = loop.getNowNs();
    for (Attempt attempt : attempts) {
      if (attempt.connection() == opened) {
        // TCP's handshake and the transport's take one round trip each.
        setRoundTripNs((lastFrameNs - attempt.startNs()) / 2);
      }
    }
    attempts.removeIf(attempt -> attempt.connection() == opened);
    close();
    connection = opened;
    pathObsolete = false;
    listener.onConnectionReset();
    setFailed(false);
  }

  @Override
  public void onFrame(Connection source, WireReader frame) {
    lastFrameNs = loop.getNowNs();
    if (failed) {
      cancelAttempts();
      setFailed(false);
    }
    listener.onFrame(frame);
  }

  @Override
  public void onPathObsolete(Connection source) {
    if (source == connection && !pathObsolete) {
      pathObsolete = true;
      nextDialNs = 0;
    } else if (!attempts.isEmpty() && source == attempts.get(attempts.size() - 1).connection()) {
      nextDialNs = 0;
    }
  }

  @Override
  public void onClose(Connection closed, String reason) {
    attempts.removeIf(attempt -> attempt.connection() == closed);
    if (closed == connection) {
      connection = null;
      listener.onConnectionReset();
    }
    if (connection == null) {
      setFailed(true);
    }
  }
}
