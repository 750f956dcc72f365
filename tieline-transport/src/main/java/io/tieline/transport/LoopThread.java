package io.tieline.transport;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * A Netty thread that returns to its sockets and timers after 2 ms of tasks. Netty's own limit is a
 * second, so a thread that keeps submitting tasks would make every peer appear silent.
 */
final class LoopThread extends SingleThreadIoEventLoop {
  private static final long MAX_TASK_RUN_NS = 2_000_000;

  private boolean limited;
  private long taskStartNs;
  private int taskCount;

  LoopThread(IoHandlerFactory handlerFactory) {
    super(null, new DefaultThreadFactory("tieline-loop", true), handlerFactory);
  }

  @Override
  protected boolean runAllTasks(long timeoutNanos) {
    limited = true;
    taskStartNs = System.nanoTime();
    taskCount = 0;
    boolean ranTask = super.runAllTasks(timeoutNanos);
    limited = false;
    return ranTask;
  }

  @Override
  protected @Nullable Runnable pollTask() {
    return limited && taskCount++ > 0 && System.nanoTime() - taskStartNs > MAX_TASK_RUN_NS
        ? null
        : super.pollTask();
  }
}
