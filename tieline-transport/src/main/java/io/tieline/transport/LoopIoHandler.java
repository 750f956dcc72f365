package io.tieline.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.util.concurrent.Ticker;
import java.util.function.LongSupplier;

/**
 * Runs a loop's cycle before each wait for its sockets, and ends the wait when the next cycle is
 * due. Timers and flushes therefore need no task in Netty's queues.
 */
final class LoopIoHandler implements IoHandler {
  private static final long NO_DEADLINE = -1;

  private final IoHandler sockets;
  private final DeferredSockets deferredSockets;
  private final LongSupplier cycle;
  private final long tickerOffsetNs = Ticker.systemTicker().nanoTime() - NettyLoop.readClockNs();

  /** {@code cycle} returns when it must run again, or {@link Long#MAX_VALUE}. */
  LoopIoHandler(IoHandler sockets, DeferredSockets deferredSockets, LongSupplier cycle) {
    this.sockets = sockets;
    this.deferredSockets = deferredSockets;
    this.cycle = cycle;
  }

  @Override
  public int run(IoHandlerContext tasks) {
    long deadlineNs = cycle.getAsLong();
    if (deadlineNs == Long.MAX_VALUE) {
      return sockets.run(tasks);
    }
    return sockets.run(
        new Wait(tasks, deadlineNs + tickerOffsetNs, deadlineNs - NettyLoop.readClockNs()));
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return deferredSockets.registerHandle(handle);
  }

  @Override
  public void initialize() {
    sockets.initialize();
  }

  @Override
  public void prepareToDestroy() {
    deferredSockets.stopPolling();
    sockets.prepareToDestroy();
  }

  @Override
  public void destroy() {
    deferredSockets.close();
    sockets.destroy();
  }

  @Override
  public void wakeup() {
    sockets.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return sockets.isCompatible(handleType);
  }

  /** A wait until the next cycle, or until one of Netty's own {@code tasks} if that is earlier. */
  private record Wait(IoHandlerContext tasks, long tickerDeadlineNs, long delayNs)
      implements IoHandlerContext {
    @Override
    public boolean canBlock() {
      return delayNs > 0 && tasks.canBlock();
    }

    @Override
    public long delayNanos(long currentTimeNanos) {
      return Math.max(0, Math.min(delayNs, tasks.delayNanos(currentTimeNanos)));
    }

    @Override
    public long deadlineNanos() {
      long taskDeadlineNs = tasks.deadlineNanos();
      return taskDeadlineNs == NO_DEADLINE
          ? tickerDeadlineNs
          : Math.min(tickerDeadlineNs, taskDeadlineNs);
    }
  }
}
