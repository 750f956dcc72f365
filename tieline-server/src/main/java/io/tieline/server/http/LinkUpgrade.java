package io.tieline.server.http;

import io.netty.channel.Channel;
import io.tieline.server.http.Route.Access;
import io.tieline.server.websocket.LinkSocketHandler;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.RoutingContext;
import java.util.function.Consumer;

/** Upgrades a request to the link protocol's WebSocket, and closes it once its token is revoked. */
final class LinkUpgrade {
  private static final long TOKEN_CHECK_INTERVAL_MS = 5_000;

  private final RequestGuard guard;
  private final LinkSocketHandler sessions;

  LinkUpgrade(RequestGuard guard, LinkSocketHandler sessions) {
    this.guard = guard;
    this.sessions = sessions;
  }

  Future<?> openSocket(RoutingContext request) {
    Parameters.checkNames(request, "interval_ms", "access_token");
    if (!request.request().canUpgradeToWebSocket()) {
      request.response().putHeader(HttpHeaders.UPGRADE, "websocket");
      throw new HttpProblem(426, "upgrade_required", "this path takes a WebSocket handshake");
    }
    String token = RequestGuard.getToken(request);
    Vertx vertx = request.vertx();
    Channel channel = HalfClosure.getChannel(request.request());
    return request
        .request()
        .toWebSocket()
        .onSuccess(socket -> {
          Consumer<String> closer = sessions.openSession(socket, channel);
          if (!token.isEmpty()) {
            vertx.setPeriodic(
                TOKEN_CHECK_INTERVAL_MS,
                timerId -> {
                  if (socket.isClosed() || !guard.hasAccess(token, Access.VIEWER)) {
                    vertx.cancelTimer(timerId);
                    closer.accept("the token was revoked");
                  }
                });
          }
        });
  }
}
