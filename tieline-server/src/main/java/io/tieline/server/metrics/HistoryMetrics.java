package io.tieline.server.metrics;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tieline.engine.history.HistoryService;
import io.tieline.engine.history.HistoryStatistics;
import io.tieline.store.file.SegmentInventory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/** The meters of a node's stored readings. Their values are sampled once per scrape. */
final class HistoryMetrics {
  private static final String PREFIX = "tieline.history.";

  private record Metric(
      String name,
      String description,
      boolean isCounter,
      ToLongFunction<HistoryStatistics> reader,
      AtomicLong value) {}

  private final HistoryService service;
  private final List<Metric> metrics = new ArrayList<>();

  HistoryMetrics(HistoryService service) {
    this.service = service;
    SegmentInventory inventory = service.getFiles().getInventory();
    addGauge(
        "disk.bytes", "Size of this node's segment files", statistics -> inventory.getTotalBytes());
    addGauge(
        "limit.bytes",
        "Their limit, from max_history_bytes and the free space",
        statistics -> inventory.getLimitBytes());
    addGauge("files", "Segment files of this node", statistics -> inventory.getFileCount());
    addGauge(
        "missing.bytes",
        "Segments that this node's replicas have yet to fetch",
        HistoryStatistics::missingBytes);
    addGauge(
        "sealed.readings",
        "Readings in the segments of the partitions that this node owns",
        HistoryStatistics::sealedReadingCount);
    addGauge("sealed.bytes", "Size of one copy of those segments", HistoryStatistics::sealedBytes);
    addGauge(
        "unsealed.readings",
        "Readings of those partitions that are in no segment yet",
        HistoryStatistics::unsealedReadingCount);
    addGauge(
        "lost.segments",
        "Segments of those partitions that no node has",
        HistoryStatistics::lostSegmentCount);
    addGauge(
        "unapplied.readings",
        "Readings that those partitions have stored in a lost segment's range, and not applied",
        HistoryStatistics::unappliedReadingCount);
    addCounter(
        "corrupt.segments",
        "Segment files that this node has found corrupt",
        inventory::getCorruptionCount);
    addCounter(
        "evicted.segments",
        "Needed segment files that this node has deleted at its limit",
        inventory::getEvictionCount);
    addCounter(
        "resealed.segments",
        "Segments that this node has sealed again, as it had no copy",
        service::getResealCount);
    addCounter(
        "fetched.bytes",
        "Segments that this node has copied from others",
        service.getFetcher()::getFetchedBytes);
  }

  private void addGauge(String name, String description, ToLongFunction<HistoryStatistics> reader) {
    metrics.add(new Metric(PREFIX + name, description, false, reader, new AtomicLong()));
  }

  private void addCounter(String name, String description, LongSupplier reader) {
    metrics.add(
        new Metric(
            PREFIX + name, description, true, statistics -> reader.getAsLong(), new AtomicLong()));
  }

  /** Call it on the node's loop. */
  void sampleNode() {
    HistoryStatistics statistics = service.getStatistics();
    metrics.forEach(metric -> metric.value().set(metric.reader().applyAsLong(statistics)));
  }

  void registerMeters(MeterRegistry registry) {
    for (Metric metric : metrics) {
      if (metric.isCounter()) {
        FunctionCounter.builder(metric.name(), metric.value(), AtomicLong::get)
            .description(metric.description())
            .register(registry);
      } else {
        Gauge.builder(metric.name(), metric::value)
            .description(metric.description())
            .register(registry);
      }
    }
  }
}
