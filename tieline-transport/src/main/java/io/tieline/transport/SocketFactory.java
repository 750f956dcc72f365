package io.tieline.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.Service;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/** Opens the sockets of one event loop, by dialling and by accepting. */
final class SocketFactory {
  final DialThrottle dialThrottle;
  final PendingHandshakes pendingHandshakes;
  final TlsDialer tlsDialer;

  private final NettyLoop loop;
  private final EventLoopGroup group;
  private final HostResolver resolver;

  SocketFactory(NettyLoop loop, EventLoopGroup group, TimerQueue timers) {
    this.loop = loop;
    this.group = group;
    dialThrottle = new DialThrottle(loop::getNowNs, timers);
    pendingHandshakes = new PendingHandshakes(loop::getNowNs, timers);
    tlsDialer = new TlsDialer(loop, dialThrottle);
    resolver = new HostResolver(loop);
  }

  /** Creates a connection for each socket that is accepted on {@code address}. Blocks. */
  void bindAddress(Endpoint address) throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(group)
            .channel(NettyTransport.getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.RECVBUF_ALLOCATOR, new AcceptBatchAllocator())
            .childHandler(createInitializer(this::acceptSocket))
            .bind(address.host(), address.port())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on " + address + ": " + binding.cause().getMessage(), binding.cause());
    }
  }

  private void acceptSocket(Channel socket) {
    SslContext tls = loop.getOptions().credentials().getAcceptContext();
    if (tls != null) {
      socket.pipeline().addLast(TlsDialer.createAcceptHandler(tls));
    }
    SocketConnection.createInbound(loop).attachSocket(socket);
  }

  /** Attaches a socket to {@code connection} or fails it, once both limits allow the dial. */
  void dialTarget(Endpoint target, Service service, SocketConnection connection) {
    Runnable opener =
        () ->
            resolver.resolve(
                loop.getOptions().dialAddresses().getOrDefault(target, target),
                address -> dialAddress(address, connection));
    dialThrottle.submitDial(
        target,
        service,
        new DialStep(
            connection,
            () ->
                pendingHandshakes.submitDial(
                    new PendingHandshakes.Key(target, service), new DialStep(connection, opener))));
  }

  private record DialStep(SocketConnection connection, Runnable task) implements DialThrottle.Dial {
    @Override
    public boolean isAbandoned() {
      return connection.isClosed();
    }

    @Override
    public void openSocket() {
      task.run();
    }
  }

  private void dialAddress(InetSocketAddress address, SocketConnection connection) {
    if (address.isUnresolved()) {
      connection.failDial("unknown host " + address.getHostString());
    } else if (!connection.isClosed()) {
      new Bootstrap()
          .group(group)
          .channel(NettyTransport.getChannelClass())
          .disableResolver()
          .handler(createInitializer(connection::attachSocket))
          .connect(address)
          .addListener(result -> {
            if (!result.isSuccess()) {
              loop.execute(() -> connection.failDial(String.valueOf(result.cause().getMessage())));
            }
          });
    }
  }

  private static ChannelInitializer<Channel> createInitializer(Consumer<Channel> socketConsumer) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel socket) {
        socket.config().setOption(ChannelOption.TCP_NODELAY, true);
        socket.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        socketConsumer.accept(socket);
      }
    };
  }

  void close() {
    resolver.close();
  }
}
