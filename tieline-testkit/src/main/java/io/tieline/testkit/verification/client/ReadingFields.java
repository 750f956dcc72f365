package io.tieline.testkit.verification.client;

import io.tieline.api.ActorSchema;
import io.tieline.testkit.verification.client.Gateway.Reading;
import io.tieline.testkit.verification.history.Measurement;
import io.tieline.testkit.verification.history.Recorder;
import io.tieline.testkit.verification.history.ScenarioRegion;
import io.tieline.testkit.verification.history.Workload.Meter;
import java.util.LinkedHashMap;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** A reading as it is sent. An absent field is {@link ActorSchema#NULL}. */
record ReadingFields(
    String meterId,
    int generation,
    long sequence,
    long timestampMs,
    long measuredMs,
    long powerW,
    long voltageMv,
    long energyWh) {
  private static final long CONFLICT_OFFSET_MS = 30_000;

  static ReadingFields create(Recorder recorder, Reading reading) {
    Meter meter = reading.meter();
    int sequence = reading.sequence();
    Defect defect = reading.defect();
    Measurement measurement = meter.isScripted() ? recorder.findMeasurement(meter, sequence) : null;
    if (measurement != null) {
      return new ReadingFields(
          meter.id(),
          measurement.generation(),
          measurement.deviceSequence(),
          measurement.timestampMs(),
          meter.device() == ScenarioRegion.DeviceKind.COUNTER
              ? recorder.getStartUnixMs() + measurement.timeMs()
              : ActorSchema.NULL,
          defect == Defect.NO_DATA ? Integer.MAX_VALUE : measurement.powerW(),
          measurement.voltageMv(),
          sequence);
    }
    return new ReadingFields(
        defect == Defect.UNKNOWN_METER ? "unknown " + meter.index() : meter.id(),
        meter.computeGeneration(sequence),
        meter.computeDeviceSequence(sequence),
        recorder.getStartUnixMs()
            + meter.computeClockMs(sequence)
            + (defect == Defect.SEQUENCE_CONFLICT ? CONFLICT_OFFSET_MS : 0),
        ActorSchema.NULL,
        meter.computePowerW(sequence),
        defect == Defect.NEGATIVE_VOLTAGE ? -1 : meter.computeVoltageMv(sequence),
        meter.computeEnergyWh(sequence));
  }

  /** Returns which reading of {@code meter} a row or a stored reading is; 0 for none. */
  static int decodeSequence(Meter meter, JsonNode value) {
    return meter.isScripted()
        ? value.path("energy_wh").asInt(0)
        : (int) (value.path("power_w").asLong(0) / meter.computePowerW(1));
  }

  /** Returns, by name, every value that is sent after the id and the generation. */
  Map<String, Long> createSentFields() {
    Map<String, Long> fields = createRowFields();
    fields.put("measured_ms", measuredMs);
    return fields;
  }

  /** Returns, by name, the fields that a meter's row takes from its newest reading. */
  Map<String, Long> createRowFields() {
    Map<String, Long> fields = new LinkedHashMap<>();
    fields.put("sequence", sequence);
    fields.put("timestamp_ms", timestampMs);
    fields.put("power_w", powerW);
    fields.put("voltage_mv", voltageMv);
    fields.put("energy_wh", energyWh);
    return fields;
  }
}
