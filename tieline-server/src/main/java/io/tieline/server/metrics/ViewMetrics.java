package io.tieline.server.metrics;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One scrape of views. A stale view has a status and an age, and no series for its fields. */
public final class ViewMetrics {
  private static final String PREFIX = "tieline_view_";
  private static final double MS_PER_S = 1_000;

  private final Map<String, GaugeSnapshot.Builder> gaugesByName = new HashMap<>();
  private final Map<String, GaugeSnapshot.Builder> gaugesByField = new HashMap<>();
  private final GaugeSnapshot.Builder statuses =
      addGauge("status", "1 for the status of the view, and 0 for the others");
  private final GaugeSnapshot.Builder ages =
      addGauge("age_seconds", "The proven age of the copy of the view");
  private final GaugeSnapshot.Builder estimatedAges =
      addGauge("estimated_age_seconds", "The age by wall clocks of a copy that lacks a proof");

  /** {@code snapshot} is null if the node has no copy. */
  public void addView(ActorAddress address, @Nullable ViewSnapshot snapshot, Freshness freshness) {
    Labels labels = Labels.of("id", address.id(), "type", address.type());
    for (ViewStatus status : ViewStatus.values()) {
      addPoint(
          statuses,
          labels.add("status", status.name().toLowerCase(Locale.ROOT)),
          status == freshness.status() ? 1 : 0);
    }
    if (freshness.ageMs() != Freshness.UNKNOWN) {
      addPoint(ages, labels, freshness.ageMs() / MS_PER_S);
    } else if (freshness.estimatedAgeMs() != Freshness.UNKNOWN) {
      addPoint(estimatedAges, labels, freshness.estimatedAgeMs() / MS_PER_S);
    }
    if (snapshot == null || freshness.status() == ViewStatus.STALE) {
      return;
    }
    List<String> fields = snapshot.getSchema().fields();
    for (int index = 0; index < fields.size(); index++) {
      String field = fields.get(index);
      long value = snapshot.getField(index);
      if (value != ActorSchema.NULL) {
        addPoint(
            gaugesByField.computeIfAbsent(field, this::addFieldGauge),
            labels,
            field.endsWith("_ms") ? value / MS_PER_S : (double) value);
      }
    }
  }

  /** Returns the Prometheus text format, in UTF-8. */
  public byte[] formatText() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create()
        .write(
            output,
            new MetricSnapshots(
                gaugesByName.values().stream()
                    .<MetricSnapshot>map(GaugeSnapshot.Builder::build)
                    .toList()));
    return output.toByteArray();
  }

  /** Prometheus reserves the suffix {@code _count}, and measures time in seconds. */
  private GaugeSnapshot.Builder addFieldGauge(String field) {
    String name =
        field.replaceAll("\\W", "_").replaceFirst("_count$", "s").replaceFirst("_ms$", "_seconds");
    while (gaugesByName.containsKey(name)) {
      name = "field_" + name;
    }
    return addGauge(name, "The field " + field + " of a view that is not stale");
  }

  private GaugeSnapshot.Builder addGauge(String name, String help) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(PREFIX + name).help(help);
    gaugesByName.put(name, gauge);
    return gauge;
  }

  private static void addPoint(GaugeSnapshot.Builder gauge, Labels labels, double value) {
    gauge.dataPoint(GaugeDataPointSnapshot.builder().labels(labels).value(value).build());
  }
}
