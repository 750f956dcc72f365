package io.tieline.testkit.bench;

import java.util.Collection;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The stored readings of all partitions at one time, as their owners report them. */
public record HistorySample(
    double sealedReadingCount, double sealedBytes, double unsealedReadingCount) {
  static HistorySample read(MetricsReader reader) {
    Collection<String> texts = new ConcurrentLinkedQueue<>();
    reader.readTexts((nodeName, text) -> texts.add(text));
    return new HistorySample(
        sumMetric(texts, "tieline_history_sealed_readings"),
        sumMetric(texts, "tieline_history_sealed_bytes"),
        sumMetric(texts, "tieline_history_unsealed_readings"));
  }

  private static double sumMetric(Collection<String> texts, String name) {
    return texts.stream().mapToDouble(text -> MetricsReader.findNumber(text, name)).sum();
  }

  /**
   * Adds the figures of the time since {@code first}. Growth shows that the window's CPU omits some
   * sealing.
   */
  public Report addFigures(HistorySample first, Report report) {
    return report
        .putNumber("unsealed_reading_growth", unsealedReadingCount - first.unsealedReadingCount)
        .putNumber("stored_bytes_per_reading", sealedBytes / sealedReadingCount);
  }
}
