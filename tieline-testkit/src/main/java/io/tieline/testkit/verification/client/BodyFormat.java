package io.tieline.testkit.verification.client;

import io.tieline.api.ActorSchema;
import io.tieline.devtools.process.JsonFiles;
import java.util.List;
import java.util.StringJoiner;

/** The three formats of {@code POST /v1/readings}. */
enum BodyFormat {
  CSV("text/csv"),
  JSON("application/json"),
  JSON_LINES("application/x-ndjson");

  final String contentType;

  BodyFormat(String contentType) {
    this.contentType = contentType;
  }

  String formatBody(List<ReadingFields> readings) {
    String header =
        "meter_id,generation,sequence,timestamp_ms,power_w,voltage_mv,energy_wh,measured_ms\n";
    StringJoiner body =
        this == JSON
            ? new StringJoiner(",", "[", "]")
            : new StringJoiner("\n", this == CSV ? header : "", "\n");
    readings.forEach(reading -> body.add(this == CSV ? formatRow(reading) : formatObject(reading)));
    return body.toString();
  }

  private static String formatRow(ReadingFields reading) {
    StringBuilder row = new StringBuilder("\"").append(reading.meterId().replace("\"", "\"\""));
    row.append("\",").append(reading.generation());
    for (long value : reading.createSentFields().values()) {
      row.append(',').append(value == ActorSchema.NULL ? "" : value);
    }
    return row.toString();
  }

  private static String formatObject(ReadingFields reading) {
    StringBuilder object = new StringBuilder("{\"meter_id\":");
    object.append(JsonFiles.MAPPER.writeValueAsString(reading.meterId()));
    if (reading.generation() != 0) {
      object.append(",\"generation\":").append(reading.generation());
    }
    reading
        .createSentFields()
        .forEach((name, value) -> {
          if (value != ActorSchema.NULL) {
            object.append(",\"").append(name).append("\":").append(value);
          }
        });
    return object.append('}').toString();
  }
}
