package io.tieline.protocol.link;

import io.tieline.api.ActorAddress;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Access to actors by address, for a client and for a node's HTTP layer. */
public interface ViewSource {
  /** The longest time that {@link #read} waits. */
  long READ_TIMEOUT_NS = 1_000_000_000L;

  /**
   * The outcome of a read.
   *
   * @param snapshot null if the actor does not exist, or no copy at the version arrived in time
   * @param notFound whether every site has confirmed that the actor does not exist
   */
  record ReadResult(@Nullable ViewSnapshot snapshot, boolean notFound) {}

  /** Opens a subscription. Call it on the event loop; {@code listener} is called later. */
  ViewSubscription subscribe(ActorAddress address, ViewSubscription.Listener listener);

  /**
   * Reads a copy at {@code minVersion} or higher, through a link that the first read opens and that
   * closes when it is idle. Call it on the event loop; {@code callback} runs there once, possibly
   * before the method returns.
   */
  void read(ActorAddress address, long minVersion, Consumer<ReadResult> callback);

  /**
   * Closes the link that {@link #read} has opened, unless a read waits for it. Call it on the event
   * loop, outside a read's callback.
   */
  void releaseRead(ActorAddress address);

  /**
   * Returns the copy of a link that {@link #read} has opened and keeps that link open; null if the
   * caller must use {@link #read}. Any thread may call this.
   */
  @Nullable ViewSnapshot findCached(ActorAddress address);
}
