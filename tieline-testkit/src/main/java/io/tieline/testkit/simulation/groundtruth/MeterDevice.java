package io.tieline.testkit.simulation.groundtruth;

import io.tieline.api.ActorSchema;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.oracle.Disruptions;
import java.util.ArrayDeque;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A physical meter with its own clock and counter, both of which can fail. */
final class MeterDevice {
  /** A fault of the sequence or the clock. */
  enum IdentityFault {
    COUNTER_RESET,
    COUNTER_AND_CLOCK_RESET,
    DEVICE_SWAP,
    OMITTED_SEQUENCE,
    FUTURE_SEQUENCE,
    FUTURE_TIMESTAMP,
    CLOCK_STEP
  }

  private static final long NS_PER_MS = 1_000_000;
  private static final long DAY_MS = 86_400_000;
  private static final long CLOCK_RESET_MS = 9_000 * DAY_MS;
  private static final long COUNTER_MODULUS = 65_536;

  /** A counter that starts at or below this does not wrap within a run. */
  private static final long MAX_ORDINARY_COUNTER = 60_000;

  private static final long STOPPED_RESOLUTION_MS = 1_000_000_000_000L;

  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final MeterTruth truth;
  private final boolean hasCounter;
  private final long firstCounter;
  private final long clockResolutionMs;
  private final long intervalNs;
  private final long jitterNs;
  private final long lowPowerW;
  private final long highPowerW;
  private final ArrayDeque<Measurement> lateReadings = new ArrayDeque<>();
  private Gateway gateway;
  private long clockErrorMs;
  private long counter;
  private long generation;
  private boolean hasHighLoad;
  private boolean hasKeyFault;
  private boolean hasSteppedClock;
  private long darkUntilNs;
  private long noDataUntilNs;

  private @Nullable IdentityFault nextFault;

  MeterDevice(
      SimulatedWorld world,
      String id,
      Gateway gateway,
      boolean hasCounter,
      long silentAfterNs,
      long timeoutNs,
      Disruptions disruptions) {
    this.world = world;
    this.gateway = gateway;
    this.hasCounter = hasCounter;
    random = world.getRandom().split();
    int clockChoice = random.nextInt(30);
    clockResolutionMs =
        !hasCounter || clockChoice > 2
            ? 1
            : new long[] {10_000, 60_000, STOPPED_RESOLUTION_MS}[clockChoice];
    if (clockChoice >= 26) {
      clockErrorMs = random.nextLong(-15_000, 30_000);
    } else if (clockChoice >= (hasCounter ? 22 : 25)) {
      clockErrorMs = random.nextLong(200_000, 2 * DAY_MS) * (random.nextBoolean() ? 1 : -1);
    }
    firstCounter =
        switch (random.nextInt(80)) {
          case 0 -> COUNTER_MODULUS - random.nextInt(2, 30);

          default -> random.nextInt(4) == 0 ? random.nextLong(MAX_ORDINARY_COUNTER) : 1;
        };
    counter = firstCounter;
    intervalNs = random.nextLong(silentAfterNs / 6, silentAfterNs / 3) / NS_PER_MS * NS_PER_MS;
    jitterNs = random.nextBoolean() ? 0 : intervalNs / 10;
    lowPowerW = random.nextInt(5) == 0 ? random.nextLong(-4_000, 0) : random.nextLong(100, 1_000);
    highPowerW = lowPowerW + random.nextLong(1_000, 3_000);
    truth =
        new MeterTruth(
            id, gateway.getSite(), clockResolutionMs == 1, silentAfterNs, timeoutNs, disruptions);
  }

  void startReporting() {
    world.schedule(random.nextLong(intervalNs), this::reportPeriodically);
  }

  MeterTruth getTruth() {
    return truth;
  }

  Gateway getGateway() {
    return gateway;
  }

  void setGateway(Gateway gateway) {
    this.gateway = gateway;
  }

  long getPowerW(boolean highLoad) {
    return highLoad ? highPowerW : lowPowerW;
  }

  void setHighLoad(boolean highLoad) {
    hasHighLoad = highLoad;
  }

  void goDark(long durationNs, boolean sendsLastGasp) {
    if (sendsLastGasp && canReport()) {
      Measurement reading = createReading(0);
      reading.isLastGasp = true;
      gateway.receiveReading(truth, reading);
    }
    darkUntilNs = world.getTimeNs() + durationNs;
  }

  void reportSpike(long powerW) {
    if (canReport()) {
      gateway.receiveReading(truth, createReading(powerW));
    }
  }

  void reportNoDataFor(long durationNs) {
    noDataUntilNs = world.getTimeNs() + durationNs;
  }

  /** The fault takes effect with the next reading. */
  void scheduleIdentityFault(IdentityFault fault) {
    if (hasCounter || fault == IdentityFault.FUTURE_TIMESTAMP) {
      nextFault = fault;
    }
  }

  /** Sends the acknowledged readings since {@code fromNs} again. */
  void resendReadings(long fromNs, boolean backfill) {
    for (Measurement reading : truth.getMeasurements()) {
      if (reading.measuredNs >= fromNs
          && reading.gateway == gateway
          && reading.acknowledgedNs != Measurement.NEVER) {
        gateway.sendReading(truth, reading, backfill);
      }
    }
  }

  /** Two readings never have the same timestamp. */
  private boolean canReport() {
    List<Measurement> readings = truth.getMeasurements();
    return world.getTimeNs() >= darkUntilNs
        && (readings.isEmpty() || world.getTimeNs() - readings.getLast().measuredNs > NS_PER_MS);
  }

  private void reportPeriodically() {
    world.schedule(intervalNs - random.nextLong(jitterNs + 1), this::reportPeriodically);
    if (!canReport()) {
      return;
    }
    sendLateReading();
    Measurement reading =
        createReading(
            world.getTimeNs() < noDataUntilNs
                ? Measurement.NO_DATA_POWER_W
                : getPowerW(hasHighLoad));
    if (random.nextInt(60) > 0) {
      gateway.receiveReading(truth, reading);
    } else {
      reading.isWithheld = true;
      lateReadings.add(reading);
    }
  }

  /** Sends a skipped reading after a newer one, and does not always declare it as backfill. */
  private void sendLateReading() {
    if (!lateReadings.isEmpty()
        && !gateway.isInterrupted()
        && random.nextInt(4) == 0
        && truth.getMeasurements().getLast().mustCountAt(world.getTimeNs())) {
      Measurement reading = lateReadings.remove();
      reading.gateway = gateway;
      gateway.sendReading(truth, reading, random.nextBoolean());
    }
  }

  private Measurement createReading(long powerW) {
    List<Measurement> readings = truth.getMeasurements();
    IdentityFault fault = null;
    boolean wraps = hasCounter && counter >= COUNTER_MODULUS;
    if (nextFault != null || wraps) {
      fault = wraps ? IdentityFault.COUNTER_RESET : nextFault;
      nextFault = null;
      world.writeLog(
          "fault", fault + " of " + truth.getId() + " at reading " + (readings.size() + 1));
    }
    boolean followsClockStep = hasSteppedClock;
    long previousErrorMs = clockErrorMs;
    if (fault != null) {
      applyLastingFault(fault);
    }
    hasSteppedClock = fault == IdentityFault.FUTURE_TIMESTAMP;
    long clockMs =
        SimulatedWorld.convertToWallClockMs(world.getTimeNs())
            + clockErrorMs
            + (hasSteppedClock ? 400 * DAY_MS : 0);
    long sequence = fault == IdentityFault.FUTURE_SEQUENCE ? counter + (1L << 31) : counter;
    counter++;
    Measurement reading =
        new Measurement(
            readings.size() + 1,
            world.getTimeNs(),
            powerW,
            generation,
            hasCounter && fault != IdentityFault.OMITTED_SEQUENCE ? sequence : ActorSchema.NULL,
            clockMs - clockMs % clockResolutionMs,
            gateway);
    reading.followsClockStep =
        hasCounter && (followsClockStep || hasSteppedClock || clockErrorMs != previousErrorMs);
    reading.followsKeyFault = hasKeyFault;
    if (gateway.sendsMeasuredTimes()) {
      reading.measuredMs = SimulatedWorld.convertToWallClockMs(world.getTimeNs());
    }
    truth.addMeasurement(reading);
    return reading;
  }

  private void applyLastingFault(IdentityFault fault) {
    switch (fault) {
      case COUNTER_RESET -> {
        hasKeyFault = true;
        counter = 0;
      }
      case COUNTER_AND_CLOCK_RESET -> {
        hasKeyFault = true;
        counter = random.nextBoolean() ? 0 : firstCounter;
        // A timestamp before 1970 is invalid, so a third reset only halves the clock's time.
        long clockMs = SimulatedWorld.convertToWallClockMs(world.getTimeNs()) + clockErrorMs;
        clockErrorMs -= clockMs > CLOCK_RESET_MS ? CLOCK_RESET_MS : clockMs / 2;
      }
      case DEVICE_SWAP -> {
        generation++;
        counter = 1;
      }
      case FUTURE_SEQUENCE, OMITTED_SEQUENCE -> hasKeyFault = true;
      case CLOCK_STEP ->
          clockErrorMs += random.nextLong(-3_600_000, 3_600_000) >> random.nextInt(10);
      case FUTURE_TIMESTAMP -> {}
    }
  }
}
