package io.tieline.grid.actors;

import static io.tieline.api.ActorSchema.NULL;

import io.tieline.api.ActorSchema;
import io.tieline.api.CarriedField;
import io.tieline.api.Event;
import io.tieline.api.EventField;
import io.tieline.api.EventSchema;
import io.tieline.api.LinkPriority;
import io.tieline.api.MutableRow;
import io.tieline.api.Row;
import io.tieline.api.SourceType;
import java.util.List;

/** A meter: its newest reading, and the number of its distinct readings. */
final class MeterType implements SourceType {
  static final int SEQUENCE = 0;
  static final int TIMESTAMP_MS = 1;
  static final int POWER_W = 2;
  static final int VOLTAGE_MV = 3;
  static final int ENERGY_WH = 4;
  static final int READING_COUNT = 5;
  static final int VOLTAGE_AGE_MS = 6;
  static final int ENERGY_AGE_MS = 7;

  /** The default silence timeout. */
  private static final long MAX_VALUE_AGE_MS = 6_000;

  static final CarriedField VOLTAGE =
      new CarriedField(VOLTAGE_MV, VOLTAGE_AGE_MS, MAX_VALUE_AGE_MS);
  private static final CarriedField ENERGY =
      new CarriedField(ENERGY_WH, ENERGY_AGE_MS, MAX_VALUE_AGE_MS);
  private static final List<CarriedField> CARRIED_FIELDS = List.of(VOLTAGE, ENERGY);

  /** The voltage that a meter reports when it loses supply. */
  static final long LAST_GASP_VOLTAGE_MV = 0;

  /** A meter with a backup supply can measure this much on a de-energized line. */
  static final long MAX_NOISE_POWER_W = 10;

  private static final int EVENT_POWER_W = 0;
  private static final int EVENT_VOLTAGE_MV = 1;
  private static final int EVENT_ENERGY_WH = 2;

  private static final long MAX_POWER_W = 10_000_000_000L;
  private static final long MAX_VOLTAGE_MV = 2_000_000_000L;

  /** The sum over 46 million meters fits in 64 bits. */
  private static final long MAX_ENERGY_WH = 200_000_000_000L;

  static final ActorSchema SCHEMA =
      new ActorSchema(
          GridTypes.METER,
          List.of(
              "sequence",
              "timestamp_ms",
              "power_w",
              "voltage_mv",
              "energy_wh",
              "reading_count",
              "voltage_age_ms",
              "energy_age_ms"),
          LinkPriority.LOW,
          false,
          new EventSchema(
              "readings",
              "meter_id",
              List.of(
                  new EventField("power_w", true, -MAX_POWER_W, MAX_POWER_W),
                  new EventField("voltage_mv", false, 0, MAX_VOLTAGE_MV, LAST_GASP_VOLTAGE_MV),
                  new EventField("energy_wh", false, 0, MAX_ENERGY_WH, MAX_ENERGY_WH))));

  private final PlausibilityLimits limits;

  MeterType(PlausibilityLimits limits) {
    this.limits = limits;
  }

  @Override
  public ActorSchema getSchema() {
    return SCHEMA;
  }

  @Override
  public void initializeRow(MutableRow row) {
    for (int field = SEQUENCE; field <= ENERGY_AGE_MS; field++) {
      row.set(field, field == READING_COUNT ? 0 : NULL);
    }
  }

  @Override
  public boolean isPlausible(Event event, Row row, Row viewParameters) {
    long powerW = event.get(EVENT_POWER_W);
    long voltageMv = event.get(EVENT_VOLTAGE_MV);
    long energyWh = event.get(EVENT_ENERGY_WH);
    return PlausibilityLimits.isOrdinary(powerW, voltageMv, energyWh)
        || (limits.acceptsPower(
                powerW, row.get(POWER_W), viewParameters.get(TransformerType.RATING_VA))
            && limits.acceptsVoltage(voltageMv, row.get(VOLTAGE_MV))
            && limits.acceptsEnergy(energyWh, row.get(ENERGY_WH)));
  }

  @Override
  public boolean mayBeNoDataCode(int field, Row row, Row viewParameters) {
    return switch (field) {
      case POWER_W -> limits.isAmbiguousPower(row.get(POWER_W), viewParameters);
      case VOLTAGE_MV -> limits.isAmbiguousVoltage(row.get(VOLTAGE_MV));
      default -> false;
    };
  }

  @Override
  public void applyEvent(Event event, MutableRow row) {
    long previousTimestampMs = row.get(TIMESTAMP_MS);
    row.set(SEQUENCE, event.getSequence());
    row.set(TIMESTAMP_MS, event.getTimestampMs());
    long powerW = event.get(EVENT_POWER_W);
    if (powerW != NULL || !isPartial(event)) {
      row.set(POWER_W, powerW == NULL ? 0 : powerW);
    }
    long voltageMv = event.get(EVENT_VOLTAGE_MV);
    VOLTAGE.applyValue(row, voltageMv, previousTimestampMs, event.getTimestampMs());
    if (voltageMv == NULL) {
      endLastGasp(row);
    }
    ENERGY.applyValue(row, event.get(EVENT_ENERGY_WH), previousTimestampMs, event.getTimestampMs());
    countReading(row);
  }

  /** A last gasp without power stands for 0 W. Any other such reading has only energy. */
  @Override
  public boolean isPartial(Event event) {
    return event.get(EVENT_VOLTAGE_MV) != LAST_GASP_VOLTAGE_MV;
  }

  @Override
  public List<CarriedField> getCarriedFields() {
    return CARRIED_FIELDS;
  }

  @Override
  public void applyOvertakenEvent(Event event, MutableRow row) {
    long powerW = event.get(EVENT_POWER_W);
    row.set(POWER_W, powerW == NULL ? 0 : powerW);
    applyLateEvent(event, row);
  }

  @Override
  public int compareRegister(Event event, Row row) {
    long energyWh = event.get(EVENT_ENERGY_WH);
    long ageMs = row.get(ENERGY_AGE_MS);
    if (energyWh == NULL || ageMs < 0) {
      return 0;
    }
    int order = Long.compare(energyWh, row.get(ENERGY_WH));
    int timeOrder = Long.compare(event.getTimestampMs(), row.get(TIMESTAMP_MS) - ageMs);
    return order == -timeOrder ? order : 0;
  }

  @Override
  public void applyLateEvent(Event event, MutableRow row) {
    if (VOLTAGE.applyLateValue(
        row, event.get(EVENT_VOLTAGE_MV), event.getTimestampMs(), row.get(TIMESTAMP_MS))) {
      endLastGasp(row);
    }
    ENERGY.applyLateValue(
        row, event.get(EVENT_ENERGY_WH), event.getTimestampMs(), row.get(TIMESTAMP_MS));
    countReading(row);
  }

  @Override
  public boolean isHeldWhileSilent() {
    return true;
  }

  @Override
  public boolean allowsRestarts() {
    return true;
  }

  @Override
  public boolean isKnownZero(Row row) {
    return row.get(VOLTAGE_MV) == LAST_GASP_VOLTAGE_MV
        && Math.abs(row.get(POWER_W)) <= MAX_NOISE_POWER_W;
  }

  /** A reading after a last gasp shows that the supply is back, even if it has no voltage. */
  private static void endLastGasp(MutableRow row) {
    if (row.get(VOLTAGE_MV) == LAST_GASP_VOLTAGE_MV) {
      row.set(VOLTAGE_MV, NULL);
    }
  }

  private static void countReading(MutableRow row) {
    row.set(READING_COUNT, row.get(READING_COUNT) + 1);
  }
}
