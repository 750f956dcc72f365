package io.tieline.server.http;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.engine.timeline.Report;
import io.tieline.engine.timeline.ReportRequest;
import io.tieline.engine.timeline.SampleSeries;
import io.tieline.formats.EventJson;
import io.tieline.formats.ViewJson;
import io.tieline.protocol.event.EventPage;
import io.tieline.protocol.event.RecordedEvent;
import tools.jackson.core.JsonGenerator;

/** The members of the replies of {@link TimelineHandler}. */
final class TimelineJson {
  private static final double MS_PER_MINUTE = 60_000;

  private TimelineJson() {}

  static void writePage(JsonGenerator json, EventPage page) {
    json.writeArrayPropertyStart("events");
    for (RecordedEvent event : page.events()) {
      EventJson.writeMembers(json.writeStartObject(), event);
      json.writeEndObject();
    }
    json.writeEndArray()
        .writeStringProperty("next_cursor", page.nextCursor())
        .writeBooleanProperty("has_more", page.hasMore())
        .writeBooleanProperty("gap", page.gap());
    ViewJson.writeStrings(json, "unreachable_sites", page.unreachableSites());
  }

  static void writeSeries(
      JsonGenerator json, ActorAddress view, String field, SampleSeries series) {
    json.writeStringProperty("view", view.toString())
        .writeStringProperty("field", field)
        .writeNumberProperty("step_ms", series.getStepMs())
        .writeArrayPropertyStart("samples");
    for (SampleSeries.Sample sample : series.listSamples()) {
      json.writeStartObject().writeNumberProperty("unix_ms", sample.unixMs());
      writeValue(json, "min", sample.min());
      writeValue(json, "mean", sample.mean());
      writeValue(json, "max", sample.max());
      json.writeStringProperty("status", ViewJson.formatName(sample.status())).writeEndObject();
    }
    json.writeEndArray()
        .writeNumberProperty("retained_from_unix_ms", series.getRetainedFromUnixMs());
    ViewJson.writeStrings(json, "unreachable_sites", series.getUnreachableSites());
  }

  private static void writeValue(JsonGenerator json, String name, long value) {
    if (value == ActorSchema.NULL) {
      json.writeNullProperty(name);
    } else {
      json.writeNumberProperty(name, value);
    }
  }

  /** Writes the indices of IEEE 1366, with each meter as one customer. */
  static void writeReliability(JsonGenerator json, ReportRequest request, Report report) {
    double interruptionMinutes = (double) report.sustainedMs / MS_PER_MINUTE;
    json.writeStringProperty("view", request.view().isEmpty() ? null : request.view())
        .writeNumberProperty("from_unix_ms", request.fromUnixMs())
        .writeNumberProperty("to_unix_ms", request.toUnixMs());
    writeRatio(json, "saidi_minutes", interruptionMinutes, report.sourceCount);
    writeRatio(json, "saifi", (double) report.sustainedCount, report.sourceCount);
    writeRatio(json, "caidi_minutes", interruptionMinutes, report.sustainedCount);
    writeRatio(json, "maifi", (double) report.momentaryCount, report.sourceCount);
    json.writeNumberProperty(
            "unknown_meter_minutes", (double) report.unknownSourceMs / MS_PER_MINUTE)
        .writeNumberProperty("meter_count", report.sourceCount)
        .writeNumberProperty("interruption_meter_minutes", interruptionMinutes)
        .writeNumberProperty("sustained_count", report.sustainedCount)
        .writeNumberProperty("momentary_count", report.momentaryCount)
        .writeNumberProperty("unclassified_count", report.unclassifiedCount)
        .writeNumberProperty("retained_from_unix_ms", report.retainedFromUnixMs);
    ViewJson.writeStrings(json, "unreachable_sites", report.unreachableSites);
  }

  private static void writeRatio(JsonGenerator json, String name, double dividend, long divisor) {
    if (divisor == 0) {
      json.writeNullProperty(name);
    } else {
      json.writeNumberProperty(name, dividend / (double) divisor);
    }
  }
}
