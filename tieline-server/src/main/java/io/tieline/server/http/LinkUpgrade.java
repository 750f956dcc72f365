package io.tieline.server.http;

import io.tieline.server.http.Route.Access;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.ServerWebSocket;
import io.vertx.ext.web.RoutingContext;

/** Upgrades a request to the link protocol's WebSocket, and closes it once its token is revoked. */
final class LinkUpgrade {
  private static final long TOKEN_CHECK_INTERVAL_MS = 5_000;
  private static final short POLICY_VIOLATION = 1008;

  private final RequestGuard guard;
  private final Handler<ServerWebSocket> sessions;

  LinkUpgrade(RequestGuard guard, Handler<ServerWebSocket> sessions) {
    this.guard = guard;
    this.sessions = sessions;
  }

  Future<?> openSocket(RoutingContext request) {
    if (!request.request().canUpgradeToWebSocket()) {
      request.response().putHeader(HttpHeaders.UPGRADE, "websocket");
      throw new HttpProblem(426, "upgrade_required", "this path takes a WebSocket handshake");
    }
    String token = RequestGuard.getToken(request);
    Vertx vertx = request.vertx();
    return request
        .request()
        .toWebSocket()
        .onSuccess(socket -> {
          sessions.handle(socket);
          if (!token.isEmpty()) {
            vertx.setPeriodic(
                TOKEN_CHECK_INTERVAL_MS,
                timerId -> {
                  if (socket.isClosed() || !guard.hasAccess(token, Access.VIEWER)) {
                    vertx.cancelTimer(timerId);
                    socket.close(POLICY_VIOLATION, "the token was revoked");
                  }
                });
          }
        });
  }
}
