package io.tieline.connectors;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Counts the unanswered events of one or more messages, and runs a task after the last. */
final class Delivery {
  /** Starts at one, for the thread that adds the messages. */
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  private final Runnable completionTask;

  /** Takes the id of a refused event that the source will read again; null if it cannot. */
  final @Nullable Consumer<String> deferralListener;

  /** Collects the ids that the topology lacks; null unless the messages are replayed. */
  final @Nullable IdFilter unknownIds;

  Delivery(Runnable completionTask) {
    this(completionTask, null, null);
  }

  private Delivery(
      Runnable completionTask,
      @Nullable Consumer<String> deferralListener,
      @Nullable IdFilter unknownIds) {
    this.completionTask = completionTask;
    this.deferralListener = deferralListener;
    this.unknownIds = unknownIds;
  }

  static Delivery forReplayableMessages(
      Runnable completionTask, Consumer<String> deferralListener) {
    return new Delivery(completionTask, deferralListener, null);
  }

  static Delivery forReplay(Runnable completionTask, IdFilter unknownIds) {
    return new Delivery(completionTask, null, unknownIds);
  }

  boolean isReplay() {
    return unknownIds != null;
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
