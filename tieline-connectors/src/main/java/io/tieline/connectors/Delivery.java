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

  /** Collects the ids that the topology lacks; null unless the messages are replayed. */
  final @Nullable IdFilter unknownIds;

  /** Null unless the message is from an MQTT broker. */
  final @Nullable DeferrableMessage message;

  /** The proof of the latest message, which holds for all. */
  volatile ReceiptProof proof = NO_PROOF;

  private boolean skipped;

  Delivery(Runnable completionTask) {
    this(completionTask, null, null, null);
  }

  private Delivery(
      Runnable completionTask,
      @Nullable Consumer<String> deferralListener,
      @Nullable IdFilter unknownIds,
      @Nullable DeferrableMessage message) {
    this.message = message;
    this.completionTask = completionTask;
    this.deferralListener = deferralListener;
    this.unknownIds = unknownIds;
  }

  static Delivery forReplayableMessages(
      Runnable completionTask, Consumer<String> deferralListener) {
    return new Delivery(completionTask, deferralListener, null, null);
  }

  static Delivery forSkippedMessages(
      Runnable completionTask, @Nullable Consumer<String> deferralListener) {
    Delivery delivery = new Delivery(completionTask, deferralListener, null, null);
    delivery.skipped = true;
    return delivery;
  }

  static Delivery forReplay(Runnable completionTask, IdFilter unknownIds) {
    return new Delivery(completionTask, null, unknownIds, null);
  }

  static Delivery forDeferrableMessage(DeferrableMessage message) {
    return new Delivery(message::markComplete, id -> message.requireReplay(), null, message);
  }

  /** Returns whether the source can read the events again, and so may drop them from memory. */
  boolean isReplayable() {
    return deferralListener != null && (message == null || message.isAcknowledged());
  }

  boolean isReplay() {
    return unknownIds != null;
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
