package io.tieline.engine.partition.state;

import io.tieline.engine.identity.UndecidedEvents.Cursor;
import io.tieline.protocol.ingest.EventStage;
import java.nio.LongBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The stored events that one owner's slow look-ups have recently found. A look-up continues after
 * its client's timeout, so without this cache each resend would repeat the search, and the resends
 * together could keep every search slower than that timeout.
 */
final class FoundDuplicates {
  /** A full cache adds nothing: clients resend in cycles, so an eviction would precede each hit. */
  private static final int MAX_COUNT = 8_192;

  /** Shorter than the time after which a missing segment counts as lost. */
  private static final long RETENTION_MS = 8_000;

  /** A key has the series, generation, sequence and timestamp, and then the fields. */
  private static final int FIRST_FIELD = 4;

  private final SequencedMap<LongBuffer, Long> foundTimesMs = new LinkedHashMap<>();

  /** {@code event} must equal an event of the applied state. */
  void addEvent(Cursor event, int fieldCount, long wallClockMs) {
    if (foundTimesMs.size() < MAX_COUNT) {
      LongBuffer key =
          LongBuffer.allocate(FIRST_FIELD + fieldCount)
              .put(event.getSeries())
              .put(event.getGeneration())
              .put(event.getOptionalSequence())
              .put(event.getTimestampMs());
      for (int field = 0; field < fieldCount; field++) {
        key.put(event.get(field));
      }
      foundTimesMs.putLast(key.flip(), wallClockMs);
    }
  }

  /** Looks up the event at {@code index} of {@code stage}, whose source has {@code series}. */
  boolean containsEvent(long series, EventStage stage, int index, int fieldCount) {
    if (foundTimesMs.isEmpty()) {
      return false;
    }
    LongBuffer key =
        LongBuffer.allocate(FIRST_FIELD + fieldCount)
            .put(series)
            .put(stage.values[EventStage.GENERATIONS + index])
            .put(stage.values[EventStage.SEQUENCES + index])
            .put(stage.values[EventStage.TIMESTAMPS + index]);
    for (int field = 0; field < fieldCount; field++) {
      key.put(stage.getValue(EventStage.FIELDS + field * EventStage.CAPACITY, index));
    }
    return foundTimesMs.containsKey(key.flip());
  }

  void removeExpiredEvents(long wallClockMs) {
    // The clock can step back.
    while (!foundTimesMs.isEmpty()
        && Math.abs(wallClockMs - foundTimesMs.firstEntry().getValue()) > RETENTION_MS) {
      foundTimesMs.pollFirstEntry();
    }
  }
}
