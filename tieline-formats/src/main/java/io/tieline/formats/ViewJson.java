package io.tieline.formats;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.protocol.link.DegradedReason;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.RowLayout;
import io.tieline.protocol.link.StaleReason;
import io.tieline.protocol.link.ViewSnapshot;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The JSON form of a view. */
public final class ViewJson {
  private ViewJson() {}

  /**
   * Writes the members of one read.
   *
   * @param snapshot null if there is no copy, which gives a null version and value
   */
  public static void writeMembers(
      JsonGenerator json,
      ActorAddress address,
      @Nullable ViewSnapshot snapshot,
      Freshness freshness,
      Map<String, List<String>> attributes) {
    json.writeStringProperty("view", address.toString());
    writeOptionalNumber(
        json, "version", snapshot == null ? Freshness.UNKNOWN : snapshot.getVersion());
    json.writeStringProperty("status", formatName(freshness.status()));
    StaleReason reason = freshness.reason();
    json.writeStringProperty("reason", reason == null ? null : formatName(reason));
    DegradedReason degradedReason = freshness.degradedReason();
    json.writeStringProperty(
        "degraded_reason", degradedReason == null ? null : formatName(degradedReason));
    writeOptionalNumber(json, "age_ms", freshness.ageMs());
    writeOptionalNumber(json, "feed_age_ms", freshness.feedAgeMs());
    if (freshness.ageMs() == Freshness.UNKNOWN || freshness.estimatedAgeMs() != Freshness.UNKNOWN) {
      writeOptionalNumber(json, "estimated_age_ms", freshness.estimatedAgeMs());
    }
    json.writeName("value");
    if (snapshot == null) {
      json.writeNull();
    } else {
      writeValue(json, snapshot.getSchema(), snapshot.copyRow());
    }
    attributes.forEach((name, values) -> writeStrings(json, name, values));
  }

  /** Writes a row, in {@link RowLayout}, as an object with the schema's fields. */
  public static void writeValue(JsonGenerator json, ActorSchema schema, long[] row) {
    json.writeStartObject();
    for (int field = 0; field < schema.fields().size(); field++) {
      int index = RowLayout.FIRST_FIELD + field;
      writeField(
          json, schema.fields().get(field), index < row.length ? row[index] : ActorSchema.NULL);
    }
    json.writeEndObject();
  }

  public static void writeField(JsonGenerator json, String name, long value) {
    if (value == ActorSchema.NULL) {
      json.writeNullProperty(name);
    } else {
      json.writeNumberProperty(name, value);
    }
  }

  /** Returns the JSON name of a constant. */
  public static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  public static void writeStrings(JsonGenerator json, String name, List<String> values) {
    json.writeArrayPropertyStart(name);
    values.forEach(json::writeString);
    json.writeEndArray();
  }

  public static void writeOptionalNumber(JsonGenerator json, String name, long value) {
    if (value == Freshness.UNKNOWN) {
      json.writeNullProperty(name);
    } else {
      json.writeNumberProperty(name, value);
    }
  }
}
