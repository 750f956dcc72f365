package io.tieline.grid.actors;

import io.tieline.api.Accumulator;
import io.tieline.api.ActorSchema;
import io.tieline.api.Aggregation;
import io.tieline.api.Condition;
import io.tieline.api.Input;
import io.tieline.api.LinkPriority;
import io.tieline.api.MutableRow;
import io.tieline.api.PercentField;
import io.tieline.api.Query;
import io.tieline.api.Row;
import java.util.List;

/** Aggregates meters, and compares their power, imported or exported, with the rating. */
final class TransformerType extends GridViewType {
  /** The index of the parameter that holds the rating in volt-amperes; 0 means no rating. */
  static final int RATING_VA = 0;

  /** The index of the parameter that is 1 for a transformer that wildcard rules omit. */
  private static final int CRITICAL = 1;

  /** When the present overload began; 0 without one. */
  static final int OVERLOAD_START_UNIX_MS = 19;

  /** When the last meter became dark; 0 once one may have supply again. */
  static final int OUTAGE_DETECTION_UNIX_MS = 20;

  /** The silent meters that would be dark if their feeds were not lost. */
  private static final int POSSIBLY_DARK_METER_COUNT = 21;

  /** The dark meters whose newest reading has 0 V. */
  static final int CONFIRMED_DARK_METER_COUNT = 22;

  /** Since when there is an outage of at least some meters; 0 without one. */
  static final int PARTIAL_OUTAGE_DETECTION_UNIX_MS = 23;

  TransformerType(double degradedPercent) {
    super(
        GridTypes.TRANSFORMER,
        LinkPriority.NORMAL,
        Aggregation.DERIVED,
        List.of(
            new OwnField("overload_start_unix_ms", Aggregation.DERIVED),
            new OwnField("outage_detection_unix_ms", Aggregation.DERIVED),
            new OwnField("possibly_dark_meter_count", Aggregation.SUM),
            new OwnField("confirmed_dark_meter_count", Aggregation.SUM),
            new OwnField("partial_outage_detection_unix_ms", Aggregation.DERIVED)),
        degradedPercent);
  }

  @Override
  public void addInput(Input meter, Accumulator accumulator) {
    long powerW = meter.get(MeterType.POWER_W);
    long voltageMv = meter.get(MeterType.VOLTAGE_MV);
    accumulator.addToSum(METER_COUNT, 1);
    accumulator.addToSum(READING_COUNT, meter.get(MeterType.READING_COUNT));
    accumulator.addToSum(POWER_W, powerW);
    accumulator.addToSum(ENERGY_WH, meter.get(MeterType.ENERGY_WH));
    if (voltageMv == MeterType.LAST_GASP_VOLTAGE_MV) {
      addMeterAtZeroVolts(meter, powerW, accumulator);
    } else if (!meter.isHeld() && MeterType.VOLTAGE.isCurrent(meter)) {
      accumulator.addToMinimum(MIN_VOLTAGE_MV, voltageMv);
      accumulator.addToMaximum(MAX_VOLTAGE_MV, voltageMv);
    }
    if (meter.isHeld()) {
      addHeldMeter(meter, powerW, accumulator);
    }
  }

  /** A separate method keeps {@link #addInput} small enough for the compiler to inline. */
  private static void addHeldMeter(Input meter, long powerW, Accumulator accumulator) {
    accumulator.addToSum(HELD_METER_COUNT, 1);
    accumulator.addToSum(HELD_POWER_W, powerW);
    HELD_POWER_SUMS.addHeldValue(accumulator, powerW);
    if (meter.isSilent()) {
      accumulator.addToSum(SILENT_METER_COUNT, 1);
      accumulator.addToSum(SILENT_POWER_W, powerW);
    }
    if (meter.isUnreachable()) {
      accumulator.addToSum(UNREACHABLE_METER_COUNT, 1);
      accumulator.addToSum(STALE_INPUT_COUNT, 1);
      accumulator.addToSum(STALE_POWER_W, powerW);
    }
    if (!meter.isReporting() && meter.get(MeterType.VOLTAGE_MV) != MeterType.LAST_GASP_VOLTAGE_MV) {
      accumulator.addToSum(meter.isUnreachable() ? POSSIBLY_DARK_METER_COUNT : DARK_METER_COUNT, 1);
    }
  }

  /**
   * 0 V with power is a faulty sensor while the meter reports. Once it stops, that was a last gasp
   * with the power of its last interval.
   */
  private static void addMeterAtZeroVolts(Input meter, long powerW, Accumulator accumulator) {
    boolean stopped = !meter.isReporting();
    // Without a lost feed, a reporting meter is held because of readings that may follow its 0 V.
    boolean dark =
        Math.abs(powerW) <= MeterType.MAX_NOISE_POWER_W
            ? stopped || !meter.isHeld() || meter.isUnreachable()
            : stopped && !meter.isUnreachable();
    accumulator.addToSum(DEENERGIZED_METER_COUNT, 1);
    accumulator.addToSum(DARK_METER_COUNT, dark ? 1 : 0);
    accumulator.addToSum(CONFIRMED_DARK_METER_COUNT, dark ? 1 : 0);
    accumulator.addToSum(POSSIBLY_DARK_METER_COUNT, stopped && !dark ? 1 : 0);
  }

  @Override
  public void deriveFields(MutableRow row, Row parameters, long unixMs) {
    long ratingVa = parameters.get(RATING_VA);
    long overloaded = ratingVa > 0 && Math.abs(row.get(POWER_W)) > ratingVa ? 1 : 0;
    if (overloaded != row.get(OVERLOADED_TRANSFORMER_COUNT)) {
      row.set(OVERLOADED_TRANSFORMER_COUNT, overloaded);
      row.set(OVERLOAD_COUNT, row.get(OVERLOAD_COUNT) + overloaded);
      row.set(OVERLOAD_START_UNIX_MS, overloaded * unixMs);
    }
    if ((row.get(DARK_METER_COUNT)
            | row.get(OUTAGE_DETECTION_UNIX_MS)
            | row.get(PARTIAL_OUTAGE_DETECTION_UNIX_MS))
        != 0) {
      deriveOutageTimes(row, unixMs);
    }
  }

  /** A lost feed ends no detected outage. */
  private void deriveOutageTimes(MutableRow row, long unixMs) {
    long darkCount = row.get(DARK_METER_COUNT);
    long maxDarkCount = countPossiblyDarkMeters(row);
    boolean wasTotal = row.get(OUTAGE_DETECTION_UNIX_MS) != 0;
    if (wasTotal != ((wasTotal ? maxDarkCount : darkCount) == row.get(METER_COUNT))) {
      row.set(OUTAGE_DETECTION_UNIX_MS, wasTotal ? 0 : unixMs);
    }
    boolean wasOutage = row.get(PARTIAL_OUTAGE_DETECTION_UNIX_MS) != 0;
    if (wasOutage != isOutage(wasOutage ? maxDarkCount : darkCount, row)) {
      row.set(PARTIAL_OUTAGE_DETECTION_UNIX_MS, wasOutage ? 0 : unixMs);
    }
  }

  /** A few meters that stop without a last gasp have more likely lost their radio link. */
  private boolean isOutage(long darkCount, Row row) {
    return row.get(CONFIRMED_DARK_METER_COUNT) > 0
        || exceedsDegradedShare(darkCount, row)
        || darkCount == row.get(METER_COUNT);
  }

  /**
   * Includes the dark meters. It stays the same when a feed is lost or returns, so an outage that
   * is ranked by it passes no cursor.
   */
  static long countPossiblyDarkMeters(Row transformer) {
    return transformer.get(DARK_METER_COUNT) + transformer.get(POSSIBLY_DARK_METER_COUNT);
  }

  static boolean isTotalOutage(Row transformer) {
    return transformer.get(DARK_METER_COUNT) == transformer.get(METER_COUNT);
  }

  @Override
  public List<Query> getQueries() {
    return GridQueries.createQueries(row -> isOutage(row.get(DARK_METER_COUNT), row));
  }

  @Override
  public List<Condition> getConditions() {
    return List.of(
        new Condition(
            "outage",
            List.of(
                DARK_METER_COUNT, CONFIRMED_DARK_METER_COUNT, SILENT_METER_COUNT, SILENT_POWER_W),
            TransformerType::hasLostSupply,
            row -> row.getMatchingSourceCount() > 0 && isOutage(row.getMatchingSourceCount(), row),
            List.of(METER_COUNT, CONFIRMED_DARK_METER_COUNT)),
        new Condition(
            "overload",
            List.of(OVERLOADED_TRANSFORMER_COUNT, OUTAGE_DETECTION_UNIX_MS),
            null,
            row ->
                row.get(OVERLOADED_TRANSFORMER_COUNT) > 0 && row.get(OUTAGE_DETECTION_UNIX_MS) == 0,
            List.of(POWER_W, HELD_POWER_W)));
  }

  /** Returns whether a meter that is not behind a lost feed is dark, and has had a reading. */
  private static boolean hasLostSupply(Input meter) {
    long powerW = meter.get(MeterType.POWER_W);
    return meter.isReporting()
        ? meter.get(MeterType.VOLTAGE_MV) == MeterType.LAST_GASP_VOLTAGE_MV
            && Math.abs(powerW) <= MeterType.MAX_NOISE_POWER_W
            && !meter.isHeld()
        : powerW != ActorSchema.NULL;
  }

  @Override
  public List<PercentField> getPercentFields() {
    return List.of(new PercentField("load_percent", POWER_W, RATING_VA));
  }

  @Override
  public boolean isCritical(Row parameters) {
    return parameters.get(CRITICAL) == 1;
  }

  @Override
  public long getMaxValue(int field) {
    return field == OVERLOADED_TRANSFORMER_COUNT ? 1 : Long.MAX_VALUE;
  }
}
