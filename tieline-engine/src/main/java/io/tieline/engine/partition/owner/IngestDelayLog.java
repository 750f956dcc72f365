package io.tieline.engine.partition.owner;

import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;

/** Logs why an owner's feeds may be behind, in at most one line per 5 s. */
final class IngestDelayLog {
  private static final long INTERVAL_NS = 5_000_000_000L;
  private static final long MIN_LOGGED_DELAY_NS = 500_000_000;
  private static final long NS_PER_MS = 1_000_000;

  /** What has happened since the first delay or refusal of an interval. */
  private static final class Totals {
    long maxAnswerNs;
    long maxLookupNs;
    long lookedUpCount;
    long undecidedCount;
    long refusedCount;
    long refusedBackfillCount;
  }

  private final EventLoop loop;
  private final int partitionId;
  private final Timer timer;
  private Totals totals = new Totals();
  private boolean scheduled;

  IngestDelayLog(EventLoop loop, int partitionId) {
    this.loop = loop;
    this.partitionId = partitionId;
    timer = loop.createTimer(this::logTotals);
  }

  /** Call this when an entry of a current batch is applied, {@code delayNs} after its arrival. */
  void recordAnswer(long delayNs) {
    startIntervalIf(delayNs >= MIN_LOGGED_DELAY_NS);
    totals.maxAnswerNs = Math.max(totals.maxAnswerNs, delayNs);
  }

  /** {@code undecidedCount} of the look-up's events are current, and get a retry. */
  void recordLookup(long delayNs, int eventCount, int undecidedCount) {
    startIntervalIf(delayNs >= MIN_LOGGED_DELAY_NS || undecidedCount > 0);
    totals.maxLookupNs = Math.max(totals.maxLookupNs, delayNs);
    totals.lookedUpCount += eventCount;
    totals.undecidedCount += undecidedCount;
  }

  void recordRefusal(boolean backfill, int eventCount) {
    startIntervalIf(!backfill);
    totals.refusedCount += backfill ? 0 : eventCount;
    totals.refusedBackfillCount += backfill ? eventCount : 0;
  }

  private void startIntervalIf(boolean condition) {
    if (condition && !scheduled) {
      scheduled = true;
      totals = new Totals();
      timer.scheduleBy(loop.getNowNs() + INTERVAL_NS);
    }
  }

  void close() {
    timer.cancel();
    if (scheduled) {
      logTotals();
    }
  }

  private void logTotals() {
    scheduled = false;
    loop.getLog()
        .logInfo(
            "partition %d delayed current events: a batch took up to %d ms, and the look-ups of %d events up to %d ms; %d events waited for missing history; %d current events and %d of backfill were refused"
                .formatted(
                    partitionId,
                    totals.maxAnswerNs / NS_PER_MS,
                    totals.lookedUpCount,
                    totals.maxLookupNs / NS_PER_MS,
                    totals.undecidedCount,
                    totals.refusedCount,
                    totals.refusedBackfillCount));
  }
}
