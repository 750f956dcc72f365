package io.tieline.connectors;

import io.tieline.api.ActorSchema;
import java.util.HashMap;
import java.util.Map;

/** Finds the sequences that are missing inside a broker's backlog and directly after it. */
final class BacklogGaps {
  private static final int MAX_SOURCE_COUNT = 200_000;

  private record Position(long generation, long sequence) {}

  /** The sources whose last event was in a backlog. */
  private final Map<String, Position> positions = new HashMap<>();

  /** Returns how many sequences are missing between the source's backlog and this event. */
  long recordEvent(String id, long generation, long sequence, boolean current) {
    if (sequence == ActorSchema.NULL || (current && positions.isEmpty())) {
      return 0;
    }
    Position previous = positions.remove(id);
    long previousSequence =
        previous != null && previous.generation() == generation ? previous.sequence() : sequence;
    if (!current && positions.size() < MAX_SOURCE_COUNT) {
      positions.put(id, new Position(generation, Math.max(sequence, previousSequence)));
    }
    return Math.max(0, sequence - previousSequence - 1);
  }
}
