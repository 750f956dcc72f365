package io.tieline.testkit.bench.storm;

import static io.tieline.testkit.bench.storm.StormSchedule.CYCLE_MS;

import io.tieline.api.ActorSchema;
import io.tieline.devtools.load.MarkerPlan;
import io.tieline.grid.topology.TopologyGenerator;
import io.tieline.testkit.bench.storm.StormOptions.Part;
import io.tieline.testkit.bench.storm.StormPlan.Role;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.collections.Hashing;

/**
 * Every reading of a storm, as a function of its meter and cycle. A gateway therefore stores only
 * those two numbers for a reading, and any shard can compute any sum. Immutable.
 *
 * <p>A marker meter's voltage counts its region's markers from the start of the load, as in {@link
 * MarkerPlan}.
 */
final class MeterModel {
  /** A reading's power differs from its meter's mean by at most this. */
  static final int MAX_NOISE_W = 16;

  /** Markers have lower voltages, and other readings of energized meters do not. */
  static final int MIN_ORDINARY_VOLTAGE_MV = 225_000;

  /** 2000-01-01, from which a clock counts after its restart. */
  private static final long UNSET_CLOCK_UNIX_MS = 946_684_800_000L;

  /** The rate of current and buffered readings together, as a multiple of the normal rate. */
  private static final double PEAK_RATE_FACTOR = 2.5;

  private static final int BACKLOG_STEP_MS = 100;

  /** The independent random properties of a meter or transformer. */
  private enum Property {
    PHASE,
    NUMBERING,
    POWER,
    ENERGY,
    LAST_GASP,
    COUNTER_RESTART,
    CLOCK_RESTART,
    RESTORATION,
    NOISE
  }

  /** A reusable holder of one reading. */
  static final class Reading {
    /** The power, voltage and energy. */
    final long[] fields = new long[3];

    long sequence;
    long timestampMs;
  }

  final StormPlan plan;
  final StormClock clock;
  private final StormSchedule schedule;
  private final boolean hasRestarts;
  private final BitSet markerMeters = new BitSet();
  private final Map<Integer, Marker> markers = new HashMap<>();

  /** The share of the backlog that is due after each {@link #BACKLOG_STEP_MS}. */
  private final List<Double> backlogShares = new ArrayList<>();

  private record Marker(int slot, int slotCount) {}

  MeterModel(StormPlan plan, StormClock clock) {
    this.plan = plan;
    this.clock = clock;
    schedule = plan.schedule;
    hasRestarts = plan.options.includes(Part.RESTARTS);
    for (List<Integer> meters : plan.markersByRegion.values()) {
      for (int slot = 0; slot < meters.size(); slot++) {
        markerMeters.set(meters.get(slot));
        markers.put(meters.get(slot), new Marker(slot, meters.size()));
      }
    }
    long darkCount = plan.countMeters(role -> role == Role.DARK);
    double backlogCount =
        (double) plan.countMeters(Role::hasBacklog) * schedule.getBufferedCycleCount();
    double dueCount = 0;
    for (long timeMs = schedule.getBacklogStartMs();
        dueCount < backlogCount;
        timeMs += BACKLOG_STEP_MS) {
      backlogShares.add(dueCount / backlogCount);
      double restoredShare =
          Math.clamp(
              (double) (timeMs - schedule.getRestorationStartMs())
                  / schedule.getRestorationDurationMs(),
              0,
              1);
      dueCount +=
          ((PEAK_RATE_FACTOR - 1) * plan.shape.meterCount() + darkCount * (1 - restoredShare))
              * BACKLOG_STEP_MS
              / CYCLE_MS;
    }
  }

  /** Returns the share of each gateway's backlog that is due at {@code timeMs}. */
  double getDueBacklogShare(long timeMs) {
    long step = Math.max(0, timeMs - schedule.getBacklogStartMs()) / BACKLOG_STEP_MS;
    return step < backlogShares.size() ? backlogShares.get((int) step) : 1;
  }

  /** Returns the oldest buffered cycle. The one before it is sent at the start of the load. */
  int getFirstBufferedCycle() {
    return schedule.getReconnectionCycle() - schedule.getBufferedCycleCount();
  }

  boolean isBuffered(int meter, int cycle) {
    return cycle < schedule.getReconnectionCycle() && getRole(meter).hasBacklog();
  }

  /**
   * Returns whether {@code meter} has a reading in {@code cycle} that reaches its gateway at once.
   */
  boolean hasCurrentReading(int meter, int cycle) {
    return isDark(meter, cycle)
        ? cycle == 0 && (isMarker(meter) || drawNumber(meter, Property.LAST_GASP, 3) == 0)
        : !isBuffered(meter, cycle);
  }

  boolean isDark(int meter, int cycle) {
    return cycle >= 0 && getRole(meter) == Role.DARK && cycle < getRestorationCycle(meter);
  }

  /** Returns the cycle of a dark meter's first reading after its supply has returned. */
  int getRestorationCycle(int meter) {
    return (int)
        Math.max(
            1,
            Math.ceilDiv(
                getRestorationMs(plan.findTransformer(meter)) - getPhaseMs(meter), CYCLE_MS));
  }

  long getRestorationMs(int transformer) {
    return schedule.getRestorationStartMs()
        + drawNumber(transformer, Property.RESTORATION, (int) schedule.getRestorationDurationMs());
  }

  boolean isMarker(int meter) {
    return markerMeters.get(meter);
  }

  boolean isNumbered(int meter) {
    return drawNumber(meter, Property.NUMBERING, 2) == 0;
  }

  /** Two thirds of the numbered meters are a third of all. */
  private boolean restartsCounter(int meter) {
    return hasRestarts && drawNumber(meter, Property.COUNTER_RESTART, 3) != 0;
  }

  boolean restartsClock(int meter) {
    return hasRestarts && !isMarker(meter) && drawNumber(meter, Property.CLOCK_RESTART, 10) == 0;
  }

  /** Returns when {@code meter} measures within each cycle. */
  int getPhaseMs(int meter) {
    if (!isMarker(meter)) {
      return drawNumber(meter, Property.PHASE, CYCLE_MS);
    }
    Marker marker = Objects.requireNonNull(markers.get(meter));
    return marker.slot() * CYCLE_MS / marker.slotCount()
        + drawNumber(meter, Property.PHASE, CYCLE_MS / marker.slotCount());
  }

  long getTimeMs(int meter, int cycle) {
    return (long) cycle * CYCLE_MS + getPhaseMs(meter);
  }

  /** Returns the mean power before the outage. A restored meter has twice that. */
  int getMeanPowerW(int meter) {
    return TopologyGenerator.MEAN_METER_POWER_W / 5
        + drawNumber(meter, Property.POWER, TopologyGenerator.MEAN_METER_POWER_W * 8 / 5);
  }

  void computeReading(int meter, int cycle, Reading reading) {
    int valueCycle = Math.min(cycle, schedule.getFinalCycle());
    int noise = drawNumber(meter + ((long) valueCycle << 32), Property.NOISE, 1 << 30);
    int meanPowerW = getMeanPowerW(meter);
    long initialCount = 1_000_000L + drawNumber(meter, Property.ENERGY, 20_000_000);
    long timeMs = getTimeMs(meter, cycle);
    long sequence = initialCount + cycle;
    long powerW = (long) meanPowerW + noise % (2 * MAX_NOISE_W + 1) - MAX_NOISE_W;
    long voltageMv =
        isMarker(meter)
            ? getMarkerVoltageMv(meter, cycle)
            : MIN_ORDINARY_VOLTAGE_MV + initialCount % 8_000 + (noise >> 8) % 2_000;
    reading.timestampMs = clock.windowStartUnixMs() + timeMs - (noise >> 24);
    if (isDark(meter, cycle)) {
      powerW = 0;
      voltageMv = 0;
    } else if (cycle >= 0 && getRole(meter) == Role.DARK) {
      powerW += meanPowerW;
      if (restartsCounter(meter)) {
        sequence = 1L + cycle - getRestorationCycle(meter);
      }
      long uptimeMs = timeMs - getRestorationMs(plan.findTransformer(meter));
      if (uptimeMs < schedule.getUnsetClockMs() && restartsClock(meter)) {
        reading.timestampMs = UNSET_CLOCK_UNIX_MS + uptimeMs;
      }
    }
    reading.sequence = isNumbered(meter) ? sequence : ActorSchema.NULL;
    reading.fields[0] = powerW;
    reading.fields[1] = voltageMv;
    reading.fields[2] = initialCount + (long) meanPowerW * valueCycle * CYCLE_MS / 3_600_000;
  }

  long getMarkerVoltageMv(int meter, int cycle) {
    Marker marker = Objects.requireNonNull(markers.get(meter));
    return 1 + marker.slot() + (long) (cycle - clock.firstCycle()) * marker.slotCount();
  }

  private Role getRole(int meter) {
    return plan.getRole(plan.findTransformer(meter));
  }

  /**
   * Returns a number from 0 to below {@code bound} that depends only on the arguments and the seed.
   */
  private int drawNumber(long key, Property property, int bound) {
    int hash =
        Hashing.hash((key * 16 + property.ordinal()) + plan.shape.seed() * 0x9E3779B97F4A7C15L);
    return (int) (Integer.toUnsignedLong(hash) * bound >>> 32);
  }
}
