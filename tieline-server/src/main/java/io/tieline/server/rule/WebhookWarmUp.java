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
 * so a burst of them would otherwise run in the interpreter; see journal/cold-start.md.
 */
final class WebhookWarmUp {
  private static final String HOST = "127.0.0.1";
  private static final int SAMPLE_COUNT = 2_000;

  /** A failover in a storm can start this. At 2 ms it took 0.4 cores, with the compiler. */
  private static final long INTERVAL_NS = 30_000_000;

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

  /** With this many armed rule states, a burst of commands must find compiled code. */
  private static final int MIN_STATE_COUNT = 500;

  /** A node is told of all its states at once. Later calls repeat those that change. */
  private static final long COUNTING_INTERVAL_NS = 1_000_000_000L;

  private long intervalStartNs;
  private int stateCount;
  private boolean started;

  /** Returns true once, when the samples are worth their cost. */
  boolean recordArmedState(long nowNs) {
    if (stateCount == 0 || nowNs - intervalStartNs > COUNTING_INTERVAL_NS) {
      intervalStartNs = nowNs;
      stateCount = 0;
    }
    if (started || ++stateCount < MIN_STATE_COUNT) {
      return false;
    }
    started = true;
    return true;
  }

  /** Blocks for about a minute. {@code sender} posts a command to a URL. */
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
