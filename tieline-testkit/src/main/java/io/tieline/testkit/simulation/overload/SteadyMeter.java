package io.tieline.testkit.simulation.overload;

import io.tieline.api.ActorSchema;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.testkit.runtime.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;

/** A meter that never loses its supply, and the readings that its gateway has had. */
final class SteadyMeter {
  static final long INTERVAL_NS = 1_000_000_000;

  private static final long[] FIELDS = {1_000, 230_000, ActorSchema.NULL};

  /** One reading, which reaches the gateway at {@code timeNs}. */
  final class Reading {
    final long timeNs;
    private final long sequence = readings.size() + 1L;

    /** Whether the gateway has made it backfill, which no confirmation covers. */
    boolean demoted;

    private Reading(long timeNs) {
      this.timeNs = timeNs;
    }

    void addTo(EventBuffer events, long tag) {
      long timestampMs = SimulatedWorld.convertToWallClockMs(timeNs);
      events.addEvent(id, 0, sequence, timestampMs, ActorSchema.NULL, FIELDS, tag);
    }
  }

  final String id;
  private final List<Reading> readings = new ArrayList<>();

  SteadyMeter(String id) {
    this.id = id;
  }

  Reading createReading(long timeNs) {
    readings.add(new Reading(timeNs));
    return readings.getLast();
  }

  /** Returns the number of readings that a feed's proof of {@code timeNs} covers. */
  long countCurrentReadings(long timeNs) {
    return readings.stream().filter(reading -> reading.timeNs < timeNs && !reading.demoted).count();
  }
}
