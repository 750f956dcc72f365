package io.tieline.connectors;

import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.SourceReport;
import io.tieline.protocol.ingest.SourceReport.Warning;
import java.util.EnumMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Sends a source's counts to the cluster, one report at a time. A failed report is sent again, so a
 * lost reply makes it count twice. Thread-safe.
 */
final class SourceReporter {
  private final Function<SourceReport, CompletableFuture<?>> sender;
  private final Executor delayedExecutor;

  // Guarded by the monitor.
  private SourceReport unsentReport = createEmptyReport();
  private boolean scheduled;

  SourceReporter(Function<SourceReport, CompletableFuture<?>> sender, Executor delayedExecutor) {
    this.sender = sender;
    this.delayedExecutor = delayedExecutor;
  }

  private static SourceReport createEmptyReport() {
    return new SourceReport(new EnumMap<>(EventResult.class), new EnumMap<>(Warning.class));
  }

  synchronized void countRejections(EventResult result, long count) {
    unsentReport.rejectionCounts().merge(result, count, Long::sum);
    scheduleReport();
  }

  synchronized void countWarnings(Warning warning, long count) {
    unsentReport.warningCounts().merge(warning, count, Long::sum);
    scheduleReport();
  }

  private void scheduleReport() {
    if (!scheduled && !unsentReport.isEmpty()) {
      scheduled = true;
      delayedExecutor.execute(this::sendReport);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private synchronized void sendReport() {
    SourceReport report = unsentReport;
    unsentReport = createEmptyReport();
    sender.apply(report).whenComplete((ignored, failure) -> finishReport(report, failure == null));
  }

  private synchronized void finishReport(SourceReport report, boolean delivered) {
    if (!delivered) {
      report.rejectionCounts().forEach(this::countRejections);
      report.warningCounts().forEach(this::countWarnings);
    }
    scheduled = false;
    scheduleReport();
  }
}
