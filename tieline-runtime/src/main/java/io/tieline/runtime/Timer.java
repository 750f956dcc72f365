package io.tieline.runtime;

/** A reusable one-shot timer. Deadlines have a resolution of about one millisecond. */
public interface Timer {
  /**
   * Runs the task once at {@code deadlineNs}, or at the pending deadline if that is earlier. A
   * deadline that has passed runs it after the frames that were already read, which coalesces work
   * without delay.
   */
  void scheduleBy(long deadlineNs);

  void cancel();
}
