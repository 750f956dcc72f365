package io.tieline.testkit.bench.storm;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.tieline.client.transport.Credentials;
import io.tieline.devtools.process.JsonFiles;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * One HTTP/1.1 connection with one request at a time. It connects on demand, and after a failure
 * asks for another node. It belongs to one event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class HttpConnection {
  /** Nodes reply within 1.5 s. */
  private static final long REQUEST_TIMEOUT_MS = 2_000;

  private static final int MAX_REPLY_BYTES = 16 << 20;

  private record Request(Consumer<JsonNode> callback, Future<?> timeout) {}

  private final EventLoop loop;
  private final Credentials credentials;
  private final Supplier<URI> nodeSelector;
  private @Nullable ChannelFuture connection;
  private @Nullable URI nodeUrl;
  private @Nullable Request request;

  HttpConnection(EventLoop loop, Credentials credentials, Supplier<URI> nodeSelector) {
    this.loop = loop;
    this.credentials = credentials;
    this.nodeSelector = nodeSelector;
  }

  boolean isBusy() {
    return request != null;
  }

  boolean isConnectedTo(URI url) {
    return connection != null && url.equals(nodeUrl);
  }

  /** {@code callback} gets the reply's body, or a missing node after a timeout or disconnection. */
  void postCsv(String path, CharSequence body, Consumer<JsonNode> callback) {
    ChannelFuture opened = connection == null ? openConnection() : connection;
    connection = opened;
    request =
        new Request(
            callback,
            loop.schedule(
                () -> closeChannel(opened.channel()), REQUEST_TIMEOUT_MS, TimeUnit.MILLISECONDS));
    byte[] bytes = body.toString().getBytes(StandardCharsets.UTF_8);
    FullHttpRequest message =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.POST, path, Unpooled.wrappedBuffer(bytes));
    message
        .headers()
        .set(HttpHeaderNames.HOST, Objects.requireNonNull(nodeUrl).getAuthority())
        .set(HttpHeaderNames.CONTENT_TYPE, "text/csv")
        .setInt(HttpHeaderNames.CONTENT_LENGTH, bytes.length);
    if (!credentials.getToken().isEmpty()) {
      message.headers().set(HttpHeaderNames.AUTHORIZATION, "Bearer " + credentials.getToken());
    }
    opened.addListener(result -> {
      if (result.isSuccess()) {
        opened.channel().writeAndFlush(message);
      } else {
        closeChannel(opened.channel());
      }
    });
  }

  private ChannelFuture openConnection() {
    URI url = nodeSelector.get();
    nodeUrl = url;
    return new Bootstrap()
        .group(loop)
        .channel(NioSocketChannel.class)
        .handler(
            new ChannelInitializer<Channel>() {
              @Override
              protected void initChannel(Channel channel) {
                SslContext tls = credentials.getDialContext();
                if (tls != null) {
                  channel
                      .pipeline()
                      .addLast(tls.newHandler(channel.alloc(), url.getHost(), url.getPort()));
                }
                channel
                    .pipeline()
                    .addLast(
                        new HttpClientCodec(),
                        new HttpObjectAggregator(MAX_REPLY_BYTES),
                        new ReplyHandler());
              }
            })
        .connect(url.getHost(), url.getPort());
  }

  private boolean isCurrent(Channel channel) {
    return connection != null && connection.channel().equals(channel);
  }

  private void closeChannel(Channel channel) {
    if (isCurrent(channel)) {
      connection = null;
      // A socket that could not be created has no event loop to close it.
      if (channel.isRegistered()) {
        channel.close();
      }
      completeRequest(MissingNode.getInstance());
    }
  }

  private void completeRequest(JsonNode reply) {
    Request completed = request;
    request = null;
    if (completed != null) {
      completed.timeout().cancel(false);
      completed.callback().accept(reply);
    }
  }

  private final class ReplyHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      if (isCurrent(context.channel())) {
        completeRequest(JsonFiles.MAPPER.readTree(ByteBufUtil.getBytes(response.content())));
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      closeChannel(context.channel());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      closeChannel(context.channel());
    }
  }
}
