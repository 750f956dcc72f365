package io.tieline.client;

import io.tieline.api.ActorSchema;
import java.util.HashMap;
import java.util.Map;

/**
 * One event for {@link EventWriter#send}, with its fields by name.
 *
 * @param sequence {@link ActorSchema#NULL} if the timestamp serves as the sequence
 */
public record Event(
    String sourceId, long timestampMs, long sequence, long generation, Map<String, Long> fields) {
  public Event {
    fields = Map.copyOf(fields);
  }

  public static Event of(String sourceId, long timestampMs) {
    return new Event(sourceId, timestampMs, ActorSchema.NULL, 0, Map.of());
  }

  public Event withSequence(long sequence) {
    return new Event(sourceId, timestampMs, sequence, generation, fields);
  }

  public Event withGeneration(long generation) {
    return new Event(sourceId, timestampMs, sequence, generation, fields);
  }

  public Event withField(String name, long value) {
    Map<String, Long> changed = new HashMap<>(fields);
    changed.put(name, value);
    return new Event(sourceId, timestampMs, sequence, generation, changed);
  }
}
