package io.tieline.transport;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * A Netty thread that returns to its sockets and timers after a {@link TimeSlice} of tasks. Netty's
 * own limit is a second, so a thread that keeps submitting tasks would make every peer appear
 * silent.
 */
final class LoopThread extends SingleThreadIoEventLoop {
  private final TimeSlice slice = new TimeSlice();
  private boolean limited;
  private long sliceEndNs;
  private int taskCount;

  LoopThread(IoHandlerFactory handlerFactory) {
    super(null, new DefaultThreadFactory("tieline-loop", true), handlerFactory);
  }

  @Override
  protected boolean runAllTasks(long timeoutNanos) {
    limited = true;
    sliceEndNs = slice.computeEndNs(System.nanoTime());
    taskCount = 0;
    boolean ranTask = super.runAllTasks(timeoutNanos);
    limited = false;
    slice.recordEnd(System.nanoTime(), hasTasks());
    return ranTask;
  }

  @Override
  protected @Nullable Runnable pollTask() {
    return limited && taskCount++ > 0 && System.nanoTime() > sliceEndNs ? null : super.pollTask();
  }
}
