package io.tieline.client;

import io.tieline.api.ActorSchema;
import java.util.HashMap;
import java.util.Map;

/**
 * One event for {@link EventWriter#send}, with its fields by name.
 *
 * @param sequence {@link ActorSchema#NULL} if the timestamp serves as the sequence
 * @param measuredMs when the event was measured, in Unix milliseconds, by a clock that the
 *     application knows to be correct; {@link ActorSchema#NULL} if it has none. It is not part of
 *     the event's identity. The time of writing is no substitute, because it hides earlier delays
 */
public record Event(
    String sourceId,
    long timestampMs,
    long sequence,
    long generation,
    long measuredMs,
    Map<String, Long> fields) {
  public Event {
    fields = Map.copyOf(fields);
  }

  /** Creates an event without {@code measuredMs}. */
  public Event(
      String sourceId, long timestampMs, long sequence, long generation, Map<String, Long> fields) {
    this(sourceId, timestampMs, sequence, generation, ActorSchema.NULL, fields);
  }

  public static Event of(String sourceId, long timestampMs) {
    return new Event(sourceId, timestampMs, ActorSchema.NULL, 0, Map.of());
  }

  public Event withSequence(long sequence) {
    return new Event(sourceId, timestampMs, sequence, generation, measuredMs, fields);
  }

  public Event withGeneration(long generation) {
    return new Event(sourceId, timestampMs, sequence, generation, measuredMs, fields);
  }

  public Event withMeasuredMs(long measuredMs) {
    return new Event(sourceId, timestampMs, sequence, generation, measuredMs, fields);
  }

  public Event withField(String name, long value) {
    Map<String, Long> changed = new HashMap<>(fields);
    changed.put(name, value);
    return new Event(sourceId, timestampMs, sequence, generation, measuredMs, changed);
  }
}
