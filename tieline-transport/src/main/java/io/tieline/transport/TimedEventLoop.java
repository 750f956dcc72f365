package io.tieline.transport;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A Netty thread for a library's own handlers, with a {@link TaskTimer}. One pass over the ready
 * sockets counts as one task.
 */
public final class TimedEventLoop extends SingleThreadIoEventLoop {
  private final LongConsumer listener;
  private @Nullable TaskTimer timer;

  private TimedEventLoop(
      IoEventLoopGroup group, Executor executor, IoHandlerFactory handlers, LongConsumer listener) {
    super(group, executor, handlers);
    this.listener = listener;
  }

  public static EventLoopGroup createGroup(
      int threadCount, ThreadFactory factory, IoHandlerFactory handlers, LongConsumer listener) {
    return new MultiThreadIoEventLoopGroup(threadCount, factory, handlers) {
      @Override
      protected IoEventLoop newChild(
          Executor executor, IoHandlerFactory childHandlers, Object... arguments) {
        return new TimedEventLoop(this, executor, childHandlers, listener);
      }
    };
  }

  @Override
  protected @Nullable Runnable pollTask() {
    if (timer == null) {
      timer = new TaskTimer(listener);
    }
    long nowNs = NettyLoop.readClockNs();
    timer.finishTask(nowNs);
    timer.startTask(nowNs);
    return super.pollTask();
  }
}
