package io.tieline.testkit.simulation.closedloop;

import io.tieline.api.ActorSchema;
import io.tieline.protocol.ingest.EventBuffer;

/** A meter whose demand is high or low, and whose supply a {@link Breaker} may switch. */
final class SwitchedMeter {
  /** What the meter reports while the breaker is open. */
  enum Reaction {
    /** It is not behind the breaker. */
    NONE,
    LAST_GASP,
    SILENCE,
    /** It keeps its supply, and reports that its load is disconnected. */
    ZERO_POWER,
    /** It keeps its supply, and reports what its disconnect relay draws. */
    STANDBY_POWER,
    /** Its load is limited. */
    LIMITED_POWER,
    /** An appliance that draws half of its demand is disconnected. */
    HALF_POWER,
    /** Its load is disconnected, and its solar panels export. */
    EXPORT;

    long computePowerW(long demandW) {
      return switch (this) {
        case NONE -> demandW;
        case LAST_GASP, SILENCE, ZERO_POWER -> 0;
        case STANDBY_POWER -> 2;
        case LIMITED_POWER -> Math.min(demandW, 300);
        case HALF_POWER -> demandW / 2;
        case EXPORT -> demandW - EXPORT_FALL_W;
      };
    }
  }

  private static final long EXPORT_FALL_W = 4_000;
  private static final long VOLTAGE_MV = 230_000;

  final String id;
  final Reaction reaction;

  /** How much older than its arrival each reading's timestamp is. */
  final long delayMs;

  long demandW;
  private long sequence;
  private boolean hasSentLastGasp;

  SwitchedMeter(String id, Reaction reaction, long delayMs) {
    this.id = id;
    this.reaction = reaction;
    this.delayMs = delayMs;
  }

  void addReading(EventBuffer events, boolean breakerOpen, long wallClockMs) {
    Reaction current = breakerOpen ? reaction : Reaction.NONE;
    boolean reports =
        current != Reaction.SILENCE && !(current == Reaction.LAST_GASP && hasSentLastGasp);
    hasSentLastGasp = current == Reaction.LAST_GASP;
    if (reports) {
      long[] fields = {
        current.computePowerW(demandW), hasSentLastGasp ? 0 : VOLTAGE_MV, ActorSchema.NULL
      };
      events.addEvent(id, 0, ++sequence, wallClockMs - delayMs, fields, 0);
    }
  }
}
