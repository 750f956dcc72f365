package io.tieline.connectors;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Counts the unanswered events of one or more messages, and runs a task after the last. */
final class Delivery {
  private static final ReceiptProof NO_PROOF = new ReceiptProof(0);

  /** Starts at one, for the thread that adds the messages. */
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  private final Runnable completionTask;

  /** Takes the id of a refused event that the source will read again; null if it cannot. */
  final @Nullable Consumer<String> deferralListener;

  /**
   * Takes over a valid event whose source the topology lacks, and must call {@link
   * PendingEvent#finishDelivery} once a later process would find it. Null if such events are lost.
   */
  @Nullable Consumer<PendingEvent> unknownListener;

  /** Null unless the message is from an MQTT broker. */
  final @Nullable DeferrableMessage message;

  /** The proof of the latest message, which holds for all. */
  volatile ReceiptProof proof = NO_PROOF;

  private boolean skipped;
  private boolean replay;
  private boolean retry;

  Delivery(Runnable completionTask) {
    this(completionTask, null, null);
  }

  private Delivery(
      Runnable completionTask,
      @Nullable Consumer<String> deferralListener,
      @Nullable DeferrableMessage message) {
    this.message = message;
    this.completionTask = completionTask;
    this.deferralListener = deferralListener;
  }

  static Delivery forReplayableMessages(
      Runnable completionTask, Consumer<String> deferralListener) {
    return new Delivery(completionTask, deferralListener, null);
  }

  static Delivery forSkippedMessages(
      Runnable completionTask, @Nullable Consumer<String> deferralListener) {
    Delivery delivery = new Delivery(completionTask, deferralListener, null);
    delivery.skipped = true;
    return delivery;
  }

  static Delivery forReplay(Runnable completionTask, Consumer<PendingEvent> unknownListener) {
    Delivery delivery = new Delivery(completionTask);
    delivery.replay = true;
    delivery.unknownListener = unknownListener;
    return delivery;
  }

  /** A replay of events that were already counted as unknown. */
  static Delivery forRetry(Runnable completionTask, Consumer<PendingEvent> unknownListener) {
    Delivery delivery = forReplay(completionTask, unknownListener);
    delivery.retry = true;
    return delivery;
  }

  static Delivery forDeferrableMessage(DeferrableMessage message) {
    return new Delivery(message::markComplete, id -> message.requireReplay(), message);
  }

  /** Returns whether the source can read the events again, and so may drop them from memory. */
  boolean isReplayable() {
    return deferralListener != null && (message == null || message.isAcknowledged());
  }

  boolean isReplay() {
    return replay;
  }

  boolean isRetry() {
    return retry;
  }

  /** Returns whether the feed's marks cover the messages. */
  boolean isInOrder() {
    return !skipped && !isReplay();
  }

  void addReference() {
    referenceCount.incrementAndGet();
  }

  void removeReference() {
    if (referenceCount.decrementAndGet() == 0) {
      completionTask.run();
    }
  }
}
