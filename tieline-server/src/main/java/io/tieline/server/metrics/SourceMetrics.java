package io.tieline.server.metrics;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.SourceReport;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireReader;
import java.util.Locale;

/** Exports the counts that broker sources report to this node. */
record SourceMetrics(MeterRegistry registry) {
  void acceptReports(ControlServer control) {
    // Prometheus sees the first increase of a counter only if it has scraped a 0 before.
    for (SourceReport.Warning warning : SourceReport.Warning.values()) {
      countWarnings(warning, 0);
    }
    for (EventResult result : EventResult.values()) {
      if (!result.isAcknowledged() && !result.isRetryable()) {
        countRejections(result, 0);
      }
    }
    control.register(
        SourceReport.METHOD,
        Role.INGEST,
        (request, reply) -> {
          SourceReport report = SourceReport.read(request);
          report.rejectionCounts().forEach(this::countRejections);
          report.warningCounts().forEach(this::countWarnings);
          reply.onSuccess(new WireReader(new byte[0]));
        });
  }

  private void countRejections(EventResult result, long count) {
    Counter.builder("tieline.source.rejected.events")
        .description("Events that Kafka and MQTT sources have discarded, by result")
        .tag("result", result.name().toLowerCase(Locale.ROOT))
        .register(registry)
        .increment((double) count);
  }

  private void countWarnings(SourceReport.Warning warning, long count) {
    Counter.builder("tieline.source.warnings")
        .description("Signs that a Kafka or MQTT source has missed messages, by kind")
        .tag("kind", warning.name().toLowerCase(Locale.ROOT))
        .register(registry)
        .increment((double) count);
  }
}
