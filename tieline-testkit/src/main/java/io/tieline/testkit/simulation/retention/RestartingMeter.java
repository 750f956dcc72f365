package io.tieline.testkit.simulation.retention;

import io.tieline.api.ActorSchema;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.retention.MeterLedger.Reading;
import java.util.List;
import java.util.random.RandomGenerator;

/** A meter that restarts its counter, and whose readings are sometimes late or resent. */
final class RestartingMeter {
  /** Together, these give a segment more ranges of timestamps than its descriptor can hold. */
  enum Clock {
    CORRECT,
    /** Correct, and the meter sends no sequences. */
    UNNUMBERED,
    /** Correct, except for single timestamps that are a year ahead. */
    GLITCHING,
    MONTH_AHEAD,
    YEAR_BEHIND,
    /** Starts at 0 after each reboot. */
    UPTIME,
    /** Starts at 2000-01-01 after each reboot. */
    DEFAULT_DATE
  }

  private static final long NS_PER_MS = 1_000_000;
  private static final long DAY_MS = 86_400_000;
  private static final long DEFAULT_DATE_MS = 946_684_800_000L;
  private static final long MEAN_INTERVAL_NS = 700 * NS_PER_MS;
  private static final long MAX_DELAY_NS = 40_000 * NS_PER_MS;

  final MeterLedger ledger;
  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final OverlappingGateway gateway;
  private final Clock clock;
  private long sequence;
  private long bootMs;
  private boolean stopped;

  RestartingMeter(SimulatedWorld world, OverlappingGateway gateway, String id, Clock clock) {
    this.world = world;
    this.gateway = gateway;
    this.clock = clock;
    random = world.getRandom().split();
    ledger = new MeterLedger(id, clock == Clock.UPTIME || clock == Clock.DEFAULT_DATE);
    bootMs = SimulatedWorld.convertToWallClockMs(world.getTimeNs());
    world.schedule(random.nextLong(MEAN_INTERVAL_NS), this::reportReading);
  }

  /** Sends nothing further, not even the late readings. */
  void stop() {
    stopped = true;
  }

  private void reportReading() {
    if (stopped) {
      return;
    }
    world.schedule(
        random.nextLong(MEAN_INTERVAL_NS / 2, MEAN_INTERVAL_NS * 3 / 2), this::reportReading);
    long nowMs = SimulatedWorld.convertToWallClockMs(world.getTimeNs());
    if (random.nextInt(30) == 0) {
      sequence = 0;
      bootMs = nowMs;
    }
    Reading reading =
        ledger.addReading(
            clock == Clock.UNNUMBERED ? ActorSchema.NULL : ++sequence, readClock(nowMs));
    if (random.nextInt(12) == 0) {
      world.schedule(random.nextLong(MAX_DELAY_NS), () -> sendLateReading(reading));
    } else {
      gateway.addReading(reading);
    }
    List<Reading> readings = ledger.listReadings();
    Reading resent = readings.get(random.nextInt(readings.size()));
    if (random.nextInt(4) == 0 && resent.hasResult()) {
      gateway.addReading(resent);
    }
  }

  private void sendLateReading(Reading reading) {
    if (!stopped) {
      gateway.addReading(reading);
    }
  }

  private long readClock(long nowMs) {
    return switch (clock) {
      case CORRECT, UNNUMBERED -> nowMs;
      case GLITCHING -> nowMs + (random.nextInt(25) == 0 ? 365 * DAY_MS : 0);
      case MONTH_AHEAD -> nowMs + 30 * DAY_MS;
      case YEAR_BEHIND -> nowMs - 365 * DAY_MS;
      case UPTIME -> nowMs - bootMs + 5_000;
      case DEFAULT_DATE -> nowMs - bootMs + DEFAULT_DATE_MS;
    };
  }
}
