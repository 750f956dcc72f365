package io.tieline.server.rule;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;

/**
 * Discards 1xx responses. Vert.x takes most of them for a request's final response, and would give
 * the real one to the next request on the connection.
 */
final class InterimResponseFilter extends ChannelInboundHandlerAdapter {
  private boolean discarding;

  /** Call this before each request. */
  static void addToConnection(HttpConnection connection) {
    ChannelHandlerContext context = ((ConnectionBase) connection).channelHandlerContext();
    if (context.pipeline().get(InterimResponseFilter.class) == null) {
      context.pipeline().addBefore(context.name(), null, new InterimResponseFilter());
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpResponse response) {
      discarding = response.status().codeClass() == HttpStatusClass.INFORMATIONAL;
    }
    if (discarding) {
      discarding = !(message instanceof LastHttpContent);
      ReferenceCountUtil.release(message);
    } else {
      context.fireChannelRead(message);
    }
  }
}
