package io.tieline.transport;

import io.tieline.runtime.Timer;
import java.util.Comparator;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The timers of one loop, ordered by deadline and then by the order of scheduling. */
final class TimerQueue {
  private final TreeSet<QueuedTimer> timers =
      new TreeSet<>(
          Comparator.<QueuedTimer>comparingLong(timer -> timer.deadlineNs)
              .thenComparingLong(timer -> timer.sequence));
  private final LongConsumer deadlineListener;
  private long nextSequence;

  /** {@code deadlineListener} receives each new deadline. */
  TimerQueue(LongConsumer deadlineListener) {
    this.deadlineListener = deadlineListener;
  }

  Timer createTimer(Runnable task) {
    return new QueuedTimer(task);
  }

  long getFirstDeadlineNs() {
    return timers.isEmpty() ? Long.MAX_VALUE : timers.first().deadlineNs;
  }

  /** Removes the first timer and returns its task, if its deadline is at most {@code nowNs}. */
  @Nullable Runnable pollDueTask(long nowNs) {
    if (getFirstDeadlineNs() > nowNs) {
      return null;
    }
    QueuedTimer timer = timers.first();
    timer.cancel();
    return timer.task;
  }

  private final class QueuedTimer implements Timer {
    final Runnable task;
    long deadlineNs = Long.MAX_VALUE;
    long sequence;

    QueuedTimer(Runnable task) {
      this.task = task;
    }

    @Override
    public void scheduleBy(long requestedNs) {
      if (requestedNs < deadlineNs) {
        cancel();
        deadlineNs = requestedNs;
        sequence = nextSequence++;
        timers.add(this);
        deadlineListener.accept(requestedNs);
      }
    }

    @Override
    public void cancel() {
      if (deadlineNs != Long.MAX_VALUE) {
        timers.remove(this);
        deadlineNs = Long.MAX_VALUE;
      }
    }
  }
}
