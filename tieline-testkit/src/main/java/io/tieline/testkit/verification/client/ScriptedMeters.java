package io.tieline.testkit.verification.client;

import io.tieline.api.ActorSchema;
import io.tieline.testkit.verification.client.Gateway.Reading;
import io.tieline.testkit.verification.history.Measurement;
import io.tieline.testkit.verification.history.Measurement.Flag;
import io.tieline.testkit.verification.history.Recorder;
import io.tieline.testkit.verification.history.ScenarioRegion;
import io.tieline.testkit.verification.history.ScenarioRegion.DeviceKind;
import io.tieline.testkit.verification.history.Workload;
import io.tieline.testkit.verification.history.Workload.Meter;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;

/** The meters of one gateway in a {@link ScenarioRegion}. Thread-safe. */
final class ScriptedMeters {
  static final int PERIOD_MS = 500;

  private static final int MAX_JITTER_MS = 40;
  private static final long RESET_CLOCK_UNIX_MS = 946_684_800_000L;
  private static final long HIGH_COUNTER = 60_000;

  /** A reset takes longer than the second within which {@code measured_ms} gives no order. */
  private static final int BOOT_MS = 1_000;

  /** What the meters report. A reset applies to those of {@link DeviceKind#COUNTER}. */
  enum Mode {
    NORMAL,
    DARK,
    LAST_GASP,
    NO_DATA,
    COUNTER_RESET,
    COUNTER_AND_CLOCK_RESET
  }

  private static final class Device {
    final Meter meter;
    Mode mode = Mode.NORMAL;
    long powerW = ScenarioRegion.NORMAL_POWER_W;
    long counter;
    int generation;
    int lastDueMs;
    int lastSequence;

    Device(Meter meter) {
      this.meter = meter;
    }

    boolean isReset() {
      return meter.device() == DeviceKind.COUNTER
          && (mode == Mode.COUNTER_RESET || mode == Mode.COUNTER_AND_CLOCK_RESET);
    }
  }

  private final Recorder recorder;
  private final List<Device> devices;
  private final SplittableRandom random;

  ScriptedMeters(Recorder recorder, List<Meter> meters, SplittableRandom random) {
    this.recorder = recorder;
    this.random = random;
    devices = meters.stream().map(Device::new).toList();
    devices.forEach(this::startCounter);
  }

  /** After a low start a reset reuses sequences; after a high one it resembles a wrap. */
  private void startCounter(Device device) {
    device.counter = random.nextBoolean() ? 0 : HIGH_COUNTER;
  }

  /** The end of a reset raises the generation, which is the documented repair. */
  synchronized void setMode(Mode mode) {
    for (Device device : devices) {
      if (device.isReset()) {
        device.generation++;
        startCounter(device);
      }
      device.mode = mode;
      if (device.isReset()) {
        device.counter = 0;
        device.lastDueMs = recorder.readClockMs() + BOOT_MS;
      }
    }
  }

  /** Sets the power of the first meters to {@code powersW}, and that of the others to normal. */
  synchronized void setPowers(long... powersW) {
    for (int index = 0; index < devices.size(); index++) {
      devices.get(index).powerW =
          index < powersW.length ? powersW[index] : ScenarioRegion.NORMAL_POWER_W;
    }
  }

  /** Returns each meter's newest reading, if that is acknowledged. */
  synchronized List<Reading> listDuplicates() {
    return devices.stream()
        .filter(device -> recorder.isDurable(device.meter, device.lastSequence))
        .map(device -> new Reading(device.meter, device.lastSequence))
        .toList();
  }

  /** Records and returns the readings that are due. A late call skips those that it has missed. */
  synchronized List<Reading> measureReadings() {
    int nowMs = recorder.readClockMs();
    List<Reading> readings = new ArrayList<>();
    for (Device device : devices) {
      int dueMs = nowMs - (nowMs + device.meter.index() * Workload.TICK_MS) % PERIOD_MS;
      if (dueMs > device.lastDueMs
          && device.mode != Mode.DARK
          && nowMs / Workload.TICK_MS < recorder.getMaxTickCount()) {
        device.lastDueMs = dueMs;
        device.lastSequence =
            recorder.recordMeasurement(device.meter, measureDevice(device, nowMs));
        readings.add(
            new Reading(
                device.meter,
                device.lastSequence,
                device.mode == Mode.NO_DATA ? Defect.NO_DATA : null));
        if (device.mode == Mode.LAST_GASP) {
          device.mode = Mode.DARK;
        }
      }
    }
    return readings;
  }

  private Measurement measureDevice(Device device, int nowMs) {
    DeviceKind kind = Objects.requireNonNull(device.meter.device());
    boolean hasResetClock = device.isReset() && device.mode == Mode.COUNTER_AND_CLOCK_RESET;
    boolean isLastGasp = device.mode == Mode.LAST_GASP;
    device.counter++;
    return new Measurement(
        nowMs,
        device.generation,
        kind.hasCounter() ? device.counter : ActorSchema.NULL,
        (hasResetClock ? RESET_CLOCK_UNIX_MS : recorder.getStartUnixMs())
            + kind.computeClockMs(device.lastDueMs - random.nextInt(MAX_JITTER_MS)),
        isLastGasp ? 0 : device.powerW,
        isLastGasp ? 0 : Workload.NORMAL_VOLTAGE_MV,
        EnumSet.noneOf(Flag.class));
  }
}
