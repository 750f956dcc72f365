package io.tieline.api;

import java.util.List;

/**
 * The events of a source type. Every event also has {@code timestamp_ms}, {@code sequence}, {@code
 * generation} and {@code measured_ms}.
 *
 * @param collection the HTTP path segment: events are posted to {@code /v1/{collection}}
 * @param idField the name of the JSON key or CSV column that holds the source's id
 */
public record EventSchema(String collection, String idField, List<EventField> fields) {
  public EventSchema {
    fields = List.copyOf(fields);
  }

  /**
   * Returns the JSON key or CSV column of the time at which an event was measured: {@code
   * measured_ms}, or {@code event_measured_ms} if one of {@code fields} has that name.
   */
  public String getMeasuredTimeName() {
    boolean isTaken = fields.stream().anyMatch(field -> field.name().equals("measured_ms"));
    return isTaken ? "event_measured_ms" : "measured_ms";
  }
}
