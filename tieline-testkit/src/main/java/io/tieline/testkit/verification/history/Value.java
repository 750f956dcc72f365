package io.tieline.testkit.verification.history;

import io.tieline.api.ActorSchema;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * The checked fields of one version of a view.
 *
 * @param hash covers every documented field
 */
public record Value(
    long version,
    long readingCount,
    long powerW,
    long energyWh,
    long maxVoltageMv,
    long meterCount,
    long silentMeterCount,
    Held held,
    long hash) {
  /** The fields about held values. A meter's row has none. */
  public record Held(
      long meterCount, long unreachableCount, long positivePowerW, long negativePowerW) {
    public static final Held NONE = new Held(0, 0, 0, 0);

    private static Held read(ToLongFunction<String> fields) {
      Held held =
          new Held(
              fields.applyAsLong("held_meter_count"),
              fields.applyAsLong("unreachable_meter_count"),
              fields.applyAsLong("held_positive_power_w"),
              fields.applyAsLong("held_negative_power_w"));
      return held.equals(NONE) ? NONE : held;
    }
  }

  private static final List<String> METER_FIELDS =
      List.of("sequence", "timestamp_ms", "power_w", "voltage_mv", "energy_wh", "reading_count");
  private static final List<String> VIEW_FIELDS =
      List.of(
          "meter_count",
          "reading_count",
          "power_w",
          "energy_wh",
          "silent_meter_count",
          "silent_power_w",
          "unreachable_meter_count",
          "deenergized_meter_count",
          "min_voltage_mv",
          "max_voltage_mv",
          "overloaded_transformer_count",
          "overload_count",
          "stale_input_count",
          "stale_power_w",
          "held_meter_count",
          "held_power_w",
          "held_positive_power_w",
          "held_negative_power_w");

  /** Reads a value from {@code fields}, which gives {@link ActorSchema#NULL} for null. */
  public static Value read(Workload.WatchedView view, long version, ToLongFunction<String> fields) {
    boolean isMeter = view.hasType("meter");
    long hash = 0;
    for (String name : isMeter ? METER_FIELDS : VIEW_FIELDS) {
      hash = Long.rotateLeft((hash + fields.applyAsLong(name)) * 0x9E3779B97F4A7C15L, 29);
    }
    return new Value(
        version,
        fields.applyAsLong("reading_count"),
        replaceNull(fields.applyAsLong("power_w")),
        replaceNull(fields.applyAsLong("energy_wh")),
        fields.applyAsLong(isMeter ? "voltage_mv" : "max_voltage_mv"),
        isMeter ? 1 : fields.applyAsLong("meter_count"),
        isMeter ? 0 : fields.applyAsLong("silent_meter_count"),
        isMeter ? Held.NONE : Held.read(fields),
        hash);
  }

  private static long replaceNull(long field) {
    return field == ActorSchema.NULL ? 0 : field;
  }
}
