package io.tieline.client;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewSource;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.runtime.Timer;
import io.tieline.transport.NettyLoop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A live copy of one actor, across failover and reconnection. Thread-safe. */
public final class Subscription implements AutoCloseable {
  /** Receives updates on the client's thread. It must not block. */
  @FunctionalInterface
  public interface Listener {
    /**
     * The state or error changed, a higher version arrived, or the copy turned stale or stopped
     * being so.
     */
    void onUpdate(Subscription subscription);
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(Subscription.class);

  private final NettyLoop loop;
  private final AccessMonitor access;
  private final Runnable accessListener = this::callListener;
  private final ActorAddress address;
  private final Listener listener;

  private volatile @Nullable ViewSubscription link;
  private volatile boolean closed;
  private @Nullable Timer expiryTimer;

  Subscription(NettyLoop loop, AccessMonitor access, ActorAddress address, Listener listener) {
    this.loop = loop;
    this.access = access;
    this.address = address;
    this.listener = listener;
  }

  /** Must be called on the loop. */
  void openLink(ViewSource source) {
    access.addListener(accessListener);
    expiryTimer = loop.createTimer(this::checkExpiry);
    link =
        source.subscribe(
            address,
            updated -> {
              scheduleExpiry();
              callListener();
            });
  }

  public ActorAddress getAddress() {
    return address;
  }

  public ViewSubscription.State getState() {
    ViewSubscription opened = link;
    return opened == null ? ViewSubscription.State.PENDING : opened.getState();
  }

  /**
   * Returns why the cluster refuses the subscription at present, or null: the token is revoked, or
   * a node has no memory for it. The client keeps trying, and an earlier copy turns stale
   * meanwhile.
   */
  public @Nullable String getError() {
    ViewSubscription opened = link;
    String error = access.getError();
    return error != null || opened == null ? error : opened.getError();
  }

  /** Returns the newest copy; null before the first arrives, or if the actor does not exist. */
  public @Nullable View getView() {
    ViewSnapshot snapshot = getSnapshot();
    return snapshot == null ? null : new View(snapshot);
  }

  /** Like {@link #getView}, without the clocks. */
  public @Nullable ViewSnapshot getSnapshot() {
    ViewSubscription opened = link;
    return opened == null ? null : opened.getSnapshot();
  }

  @Override
  public void close() {
    closed = true;
    loop.execute(() -> {
      ViewSubscription opened = link;
      if (opened != null && expiryTimer != null) {
        expiryTimer.cancel();
        expiryTimer = null;
        opened.close();
        access.removeListener(accessListener);
      }
    });
  }

  private void checkExpiry() {
    if (!scheduleExpiry()) {
      callListener();
    }
  }

  /** Sets the timer to when the copy would turn stale; returns false if it is stale already. */
  private boolean scheduleExpiry() {
    ViewSnapshot snapshot = getSnapshot();
    if (snapshot == null || expiryTimer == null) {
      return true;
    }
    Freshness freshness = snapshot.getFreshness(loop.getNowNs(), loop.getWallClockMs());
    if (freshness.status() == ViewStatus.STALE) {
      expiryTimer.cancel();
      return false;
    }
    expiryTimer.scheduleBy(
        loop.getNowNs() + (snapshot.getStaleAfterMs() - freshness.ageMs() + 1) * 1_000_000);
    return true;
  }

  private void callListener() {
    try {
      if (!closed) {
        listener.onUpdate(this);
      }
    } catch (Throwable exception) {
      LOGGER.error("the listener of {} failed", address, exception);
    }
  }
}
