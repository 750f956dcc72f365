package io.tieline.server.http;

import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.util.concurrent.TimeUnit;

/**
 * Spaces a node's pages of unpinned actors. Each asks every partition and opens a link per row, so
 * without a limit a few clients would take the event loops from current readings.
 */
final class PagePacer {
  private static final long PAGE_COST_NS = 10_000_000;
  private static final long ROW_COST_NS = 100_000;
  private static final long MAX_DELAY_NS = TimeUnit.SECONDS.toNanos(10);

  private long nextStartNs = Long.MIN_VALUE;

  /** Completes when a page of {@code rowCount} rows may start. */
  Future<Void> waitForTurn(Vertx vertx, int rowCount) {
    long delayMs = TimeUnit.NANOSECONDS.toMillis(reserveStart(System.nanoTime(), rowCount));
    return delayMs == 0 ? Future.succeededFuture() : vertx.timer(delayMs);
  }

  /** Returns the page's delay in nanoseconds, or throws a 503 problem. */
  synchronized long reserveStart(long nowNs, int rowCount) {
    long startNs = Math.max(nowNs, nextStartNs);
    if (startNs - nowNs > MAX_DELAY_NS) {
      throw new HttpProblem(503, "overloaded", "this node has 10 s of pages queued");
    }
    nextStartNs = startNs + PAGE_COST_NS + rowCount * ROW_COST_NS;
    return startNs - nowNs;
  }
}
