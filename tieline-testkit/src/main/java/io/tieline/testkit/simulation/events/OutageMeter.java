package io.tieline.testkit.simulation.events;

import static io.tieline.api.ActorSchema.NULL;

import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.events.QueuedGateway.Values;
import java.util.ArrayList;
import java.util.List;

/** A meter with a correct clock, and its true outages. */
final class OutageMeter {
  static final int SLOW_INTERVAL_S = 10;

  private static final long NS_PER_MS = 1_000_000;
  private static final long MAX_SLOW_DELAY_MS = 12_000;

  enum Kind {
    /** Reports each second, and sends a last gasp. */
    ORDINARY,
    /** Sends no last gasp, so its outage starts with its last reading. */
    WITHOUT_LAST_GASP,
    /** Reports seldom, through a head-end system that delays its readings. */
    SLOW,
    /** A slow one whose readings, apart from a last gasp, have only energy. */
    ENERGY_ONLY;

    boolean isSlow() {
      return this == SLOW || this == ENERGY_ONLY;
    }
  }

  final String id;
  final Kind kind;

  /** The start and the end of each outage, in turn. */
  final List<Long> changeTimesMs = new ArrayList<>();

  /** Its transformer, substation and region at its removal; empty while it exists. */
  List<String> lastAncestors = List.of();

  private final SimulatedWorld world;
  private final QueuedGateway gateway;
  private long lastReadingMs;
  private long lastDeliveryMs;

  OutageMeter(SimulatedWorld world, String id, Kind kind, QueuedGateway gateway) {
    this.world = world;
    this.id = id;
    this.kind = kind;
    this.gateway = gateway;
    reportPeriodically();
  }

  boolean isRemoved() {
    return !lastAncestors.isEmpty();
  }

  boolean isDark() {
    return changeTimesMs.size() % 2 == 1;
  }

  void toggleSupply() {
    boolean sendsReading = isDark() || kind != Kind.WITHOUT_LAST_GASP;
    changeTimesMs.add(sendsReading ? getNowMs() : lastReadingMs);
    if (sendsReading) {
      sendReading();
    }
  }

  private void reportPeriodically() {
    if (!isDark() && getNowMs() > lastReadingMs) {
      sendReading();
    }
    world.schedule(
        (kind.isSlow() ? SLOW_INTERVAL_S : 1) * 1_000 * NS_PER_MS, this::reportPeriodically);
  }

  private void sendReading() {
    long nowMs = getNowMs();
    Values values =
        isDark()
            ? Values.LAST_GASP
            : kind == Kind.ENERGY_ONLY
                ? new Values(NULL, NULL, nowMs / 10_000 % 100_000)
                : Values.SUPPLY;
    lastReadingMs = nowMs;
    long delayMs = kind.isSlow() ? world.getRandom().nextLong(MAX_SLOW_DELAY_MS) : 0;
    lastDeliveryMs = Math.max(lastDeliveryMs + 2, nowMs + delayMs);
    world.schedule(
        (lastDeliveryMs - nowMs) * NS_PER_MS, () -> gateway.addReading(id, nowMs, values));
  }

  private long getNowMs() {
    return SimulatedWorld.convertToWallClockMs(world.getTimeNs());
  }
}
