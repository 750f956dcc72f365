package io.tieline.connectors;

import java.util.concurrent.atomic.AtomicInteger;

/** Counts the unanswered events of one or more messages, and runs a task after the last. */
final class Delivery {
  /** Starts at one, for the thread that adds the messages. */
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  private final Runnable completionTask;

  Delivery(Runnable completionTask) {
    this.completionTask = completionTask;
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
