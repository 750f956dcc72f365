package io.tieline.api;

import java.util.List;

/**
 * The events of a source type. Every event also has {@code timestamp_ms}, {@code sequence} and
 * {@code generation}.
 *
 * @param collection the HTTP path segment: events are posted to {@code /v1/{collection}}
 * @param idField the name of the JSON key or CSV column that holds the source's id
 */
public record EventSchema(String collection, String idField, List<EventField> fields) {
  public EventSchema {
    fields = List.copyOf(fields);
  }
}
