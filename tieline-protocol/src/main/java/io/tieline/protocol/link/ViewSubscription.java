package io.tieline.protocol.link;

import io.tieline.api.ActorAddress;
import org.jspecify.annotations.Nullable;

/** A live copy of one actor. It follows the actor across failover, reconnection and moves. */
public interface ViewSubscription {
  /** Whether the subscription has a copy. */
  enum State {
    /** No copy has arrived yet. */
    PENDING,
    PRESENT,
    /** Every site has confirmed that the actor does not exist. The subscription keeps looking. */
    NOT_FOUND
  }

  /** Receives updates on the event loop. It may subscribe and close subscriptions. */
  @FunctionalInterface
  interface Listener {
    /**
     * The state or error changed, a higher version arrived, or a proof made a stale copy valid
     * again. Expiry causes no call: it is computed at each read.
     */
    void onUpdate(ViewSubscription subscription);
  }

  ActorAddress getAddress();

  /** Any thread may call this. */
  State getState();

  /** Returns the newest copy, or null unless the state is present. Any thread may call this. */
  @Nullable ViewSnapshot getSnapshot();

  /**
   * Returns why a node refuses the subscription at present, or null. A refused subscription is
   * repeated, and its copy turns stale meanwhile. Any thread may call this.
   */
  @Nullable String getError();

  /** Ends the subscription. Call it on the event loop. */
  void close();
}
