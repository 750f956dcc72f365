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
 *
 * <p>The loop is idle only in that wait, and only until its deadline. A later wake-up means that
 * the thread got no core, which counts as busy time.
 */
final class LoopIoHandler implements IoHandler {
  private static final long NO_DEADLINE = -1;

  private final IoHandler sockets;
  private final DeferredSockets deferredSockets;
  private final LongSupplier cycle;
  private final long tickerOffsetNs = Ticker.systemTicker().nanoTime() - NettyLoop.readClockNs();
  private final long startNs = NettyLoop.readClockNs();
  private long idleNs;

  /** {@code cycle} returns when it must run again, or {@link Long#MAX_VALUE}. */
  LoopIoHandler(IoHandler sockets, DeferredSockets deferredSockets, LongSupplier cycle) {
    this.sockets = sockets;
    this.deferredSockets = deferredSockets;
    this.cycle = cycle;
  }

  @Override
  public int run(IoHandlerContext tasks) {
    return sockets.run(new Wait(tasks, cycle.getAsLong()));
  }

  long getBusyNs() {
    return NettyLoop.readClockNs() - startNs - idleNs;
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
  private final class Wait implements IoHandlerContext {
    private final IoHandlerContext tasks;
    private final long cycleDeadlineNs;
    private final long waitStartNs = NettyLoop.readClockNs();

    Wait(IoHandlerContext tasks, long cycleDeadlineNs) {
      this.tasks = tasks;
      this.cycleDeadlineNs = cycleDeadlineNs;
    }

    @Override
    public boolean canBlock() {
      return cycleDeadlineNs > waitStartNs && tasks.canBlock();
    }

    @Override
    public long delayNanos(long currentTimeNanos) {
      long taskDelayNs = tasks.delayNanos(currentTimeNanos);
      return cycleDeadlineNs == Long.MAX_VALUE
          ? taskDelayNs
          : Math.max(0, Math.min(cycleDeadlineNs - waitStartNs, taskDelayNs));
    }

    @Override
    public long deadlineNanos() {
      long taskDeadlineNs = tasks.deadlineNanos();
      if (cycleDeadlineNs == Long.MAX_VALUE) {
        return taskDeadlineNs;
      }
      long tickerDeadlineNs = cycleDeadlineNs + tickerOffsetNs;
      return taskDeadlineNs == NO_DEADLINE
          ? tickerDeadlineNs
          : Math.min(tickerDeadlineNs, taskDeadlineNs);
    }

    @Override
    public boolean shouldReportActiveIoTime() {
      return true;
    }

    /** Netty calls this after the wait, with the time that it then spent on the ready sockets. */
    @Override
    public void reportActiveIoTime(long activeNs) {
      long waitEndNs = Math.min(cycleDeadlineNs, NettyLoop.readClockNs() - activeNs);
      idleNs += Math.max(0, waitEndNs - waitStartNs);
    }
  }
}
