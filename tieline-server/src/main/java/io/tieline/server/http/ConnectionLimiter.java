package io.tieline.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.tieline.transport.TimedEventLoop;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.impl.transports.EpollTransport;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.transport.Transport;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Closes the sockets beyond the limit as they are accepted. Vert.x reports a connection only after
 * its TLS handshake, so this handler is added to the listening socket through Vert.x's transport.
 */
@ChannelHandler.Sharable
final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
  private record LimitedTransport(
      String name,
      boolean available,
      @Nullable Throwable unavailabilityCause,
      io.vertx.core.spi.transport.Transport implementation)
      implements Transport {}

  private final int maxConnectionCount;
  private final AtomicInteger connectionCount = new AtomicInteger();

  /** Completes once the server of the last {@link #startServer} can handle connections. */
  private volatile Future<?> serverReady = Future.succeededFuture();

  ConnectionLimiter(int maxConnectionCount) {
    this.maxConnectionCount = maxConnectionCount;
  }

  int getConnectionCount() {
    return connectionCount.get();
  }

  /**
   * Calls {@code listenCall} of a server with this limiter's transport. Vert.x starts the bind
   * before it assigns an event loop to the server, and drops what it accepts in between.
   * Connections therefore stay in the kernel's backlog until the result completes.
   */
  <T> Future<T> startServer(Supplier<Future<T>> listenCall) {
    Promise<T> result = Promise.promise();
    serverReady = result.future();
    listenCall.get().onComplete(result);
    return result.future();
  }

  /**
   * Returns a transport whose servers share the limit: epoll on Linux, and NIO elsewhere. Its event
   * loops report their long tasks to {@code taskListener}.
   */
  Transport createTransport(LongConsumer taskListener) {
    if (Transport.EPOLL != null && Transport.EPOLL.available()) {
      return new LimitedTransport(
          "epoll",
          true,
          null,
          new EpollTransport() {
            @Override
            public ChannelFactory<ServerChannel> serverChannelFactory(boolean domainSocket) {
              return addLimiter(super.serverChannelFactory(domainSocket));
            }

            @Override
            public EventLoopGroup eventLoopGroup(
                int type, int threadCount, ThreadFactory factory, int ioRatio) {
              return TimedEventLoop.createGroup(
                  threadCount, factory, ioHandlerFactory(), taskListener);
            }
          });
    }
    return new LimitedTransport(
        "nio",
        true,
        null,
        new NioTransport() {
          @Override
          public ChannelFactory<ServerChannel> serverChannelFactory(boolean domainSocket) {
            return addLimiter(super.serverChannelFactory(domainSocket));
          }

          @Override
          public EventLoopGroup eventLoopGroup(
              int type, int threadCount, ThreadFactory factory, int ioRatio) {
            return TimedEventLoop.createGroup(
                threadCount, factory, ioHandlerFactory(), taskListener);
          }
        });
  }

  private ChannelFactory<ServerChannel> addLimiter(
      ChannelFactory<? extends ServerChannel> factory) {
    return () -> {
      ServerChannel channel = factory.newChannel();
      channel.pipeline().addFirst(this);
      if (!serverReady.isComplete()) {
        channel.config().setAutoRead(false);
        serverReady.onSuccess(_ -> channel.config().setAutoRead(true));
      }
      return channel;
    };
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel socket = (Channel) message;
    if (connectionCount.get() >= maxConnectionCount) {
      // The socket has no event loop yet, which close() requires.
      socket.unsafe().closeForcibly();
      return;
    }
    connectionCount.incrementAndGet();
    socket.closeFuture().addListener(result -> connectionCount.decrementAndGet());
    context.fireChannelRead(socket);
  }
}
