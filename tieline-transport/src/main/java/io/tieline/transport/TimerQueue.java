package io.tieline.transport;

import io.netty.util.internal.DefaultPriorityQueue;
import io.netty.util.internal.PriorityQueueNode;
import io.tieline.runtime.Timer;
import org.jspecify.annotations.Nullable;

/** The timers of one loop, ordered by deadline and then by the order of scheduling. */
final class TimerQueue {
  private final DefaultPriorityQueue<QueuedTimer> timers =
      new DefaultPriorityQueue<>(
          (first, second) ->
              first.deadlineNs != second.deadlineNs
                  ? Long.compare(first.deadlineNs, second.deadlineNs)
                  : Long.compare(first.sequence, second.sequence),
          64);
  private long nextSequence;

  Timer createTimer(Runnable task) {
    return new QueuedTimer(task);
  }

  long getFirstDeadlineNs() {
    QueuedTimer first = timers.peek();
    return first == null ? Long.MAX_VALUE : first.deadlineNs;
  }

  /** Removes the first timer and returns its task, if its deadline is at most {@code nowNs}. */
  @Nullable Runnable pollDueTask(long nowNs) {
    if (getFirstDeadlineNs() > nowNs) {
      return null;
    }
    QueuedTimer timer = timers.remove();
    timer.deadlineNs = Long.MAX_VALUE;
    return timer.task;
  }

  private final class QueuedTimer implements Timer, PriorityQueueNode {
    final Runnable task;
    long deadlineNs = Long.MAX_VALUE;
    long sequence;
    private int heapIndex = INDEX_NOT_IN_QUEUE;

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
      }
    }

    @Override
    public void cancel() {
      if (deadlineNs != Long.MAX_VALUE) {
        timers.removeTyped(this);
        deadlineNs = Long.MAX_VALUE;
      }
    }

    @Override
    public int priorityQueueIndex(DefaultPriorityQueue<?> queue) {
      return heapIndex;
    }

    @Override
    public void priorityQueueIndex(DefaultPriorityQueue<?> queue, int index) {
      heapIndex = index;
    }
  }
}
