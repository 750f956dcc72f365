package io.tieline.server.rule;

import io.tieline.api.ActorAddress;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.Delivery;
import io.tieline.protocol.link.ViewStatus;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;

/**
 * Posts sample commands to a temporary server on loopback, which discards them. Commands are rare,
 * so a burst of them would otherwise run in the interpreter; see journal/rules-at-scale.md.
 */
final class WebhookWarmUp {
  private static final String HOST = "127.0.0.1";
  private static final int SAMPLE_COUNT = 2_000;
  private static final long INTERVAL_NS = 2_000_000;
  private static final Decision SAMPLE =
      new Decision(
          "sample",
          1,
          "sample",
          Action.SHED,
          new Decision.Evidence(
              ActorAddress.parse("view/sample"), 1, ViewStatus.FRESH, 0, "value", 1),
          Decision.Justification.createForCondition(0, 1),
          0,
          0,
          5_000,
          Decision.Outcome.PENDING,
          Delivery.NOT_CONFIRMED);

  private WebhookWarmUp() {}

  /** Blocks for some seconds. {@code sender} posts a command to a URL. */
  static void postSamples(Vertx vertx, BiFunction<String, Decision, CompletableFuture<?>> sender) {
    HttpServer server =
        vertx
            .createHttpServer()
            .requestHandler(request -> request.endHandler(_ -> request.response().end()));
    try {
      int port =
          server.listen(0, HOST).toCompletionStage().toCompletableFuture().join().actualPort();
      for (int count = 0; count < SAMPLE_COUNT; count++) {
        sender.apply("http://" + HOST + ":" + port + "/", SAMPLE).join();
        LockSupport.parkNanos(INTERVAL_NS);
      }
    } finally {
      server.close();
    }
  }
}
