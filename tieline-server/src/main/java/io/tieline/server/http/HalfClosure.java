package io.tieline.server.http;

import io.netty.channel.socket.SocketChannel;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.impl.ConnectionBase;
import io.vertx.ext.web.RoutingContext;
import java.util.function.BooleanSupplier;

/** Lets a client that has closed its sending side after a complete request still get the reply. */
final class HalfClosure {
  private HalfClosure() {}

  static SocketChannel getChannel(HttpServerRequest request) {
    return (SocketChannel) ((ConnectionBase) request.connection()).channel();
  }

  /**
   * Returns whether the client has closed the connection or its sending side, which a server cannot
   * tell apart. Any thread may call the result.
   */
  static BooleanSupplier createClosureCheck(HttpServerRequest request) {
    SocketChannel channel = getChannel(request);
    return () -> !channel.isActive() || channel.isInputShutdown();
  }

  /** Netty closes the connection at the end of its input at any other time. */
  static void allowUntilResponse(RoutingContext routing) {
    HttpServerRequest request = routing.request();
    if (request.canUpgradeToWebSocket() || request.isEnded()) {
      return;
    }
    SocketChannel channel = getChannel(request);
    request
        .end()
        .onSuccess(ignored -> channel.config().setAllowHalfClosure(!request.response().ended()));
    routing.addBodyEndHandler(ignored -> {
      channel.config().setAllowHalfClosure(false);
      if (channel.isInputShutdown()) {
        request.connection().close();
      }
    });
  }
}
