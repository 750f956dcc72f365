package io.tieline.engine.partition.owner;

import io.tieline.engine.history.ReadingHistory;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.function.Supplier;

/** Logs the readings that an owner stores without applying them, in one line per second. */
final class UnappliedReadingLog {
  private static final long INTERVAL_NS = 1_000_000_000;

  private final EventLoop loop;
  private final int partitionId;
  private final Supplier<ActorGraph> graphSupplier;
  private final Timer timer;
  private long loggedCount;

  UnappliedReadingLog(EventLoop loop, int partitionId, Supplier<ActorGraph> graphSupplier) {
    this.loop = loop;
    this.partitionId = partitionId;
    this.graphSupplier = graphSupplier;
    timer = loop.createTimer(this::logNewReadings);
    loggedCount = getHistory().getUnappliedReadingCount();
  }

  /** Call this after each applied entry. */
  void onApplied() {
    if (getHistory().getUnappliedReadingCount() > loggedCount) {
      timer.scheduleBy(loop.getNowNs() + INTERVAL_NS);
    }
  }

  void close() {
    timer.cancel();
    logNewReadings();
  }

  private ReadingHistory getHistory() {
    return graphSupplier.get().getSources().getHistory();
  }

  private void logNewReadings() {
    long totalCount = getHistory().getUnappliedReadingCount();
    if (totalCount > loggedCount) {
      loop.getLog()
          .logWarning(
              "partition %d: stored %d readings without applying them, %d in all, the last of %s: a lost segment may have had them. reading_count lacks those that were new"
                  .formatted(
                      partitionId,
                      totalCount - loggedCount,
                      totalCount,
                      graphSupplier.get().getSourceAddress(getHistory().getLastUnappliedHandle())));
      loggedCount = totalCount;
    }
  }
}
