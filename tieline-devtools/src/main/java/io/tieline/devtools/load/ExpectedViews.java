package io.tieline.devtools.load;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.grid.actors.GridTypes;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Transformer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Recomputes views from what the gateways sent. It shares no code with the engine or the actor
 * types: every view is summed straight from its transformers, whatever the graph links.
 */
public final class ExpectedViews {
  static final String MIN_VOLTAGE_MV = "min_voltage_mv";
  static final String MAX_VOLTAGE_MV = "max_voltage_mv";
  static final String READING_COUNT = "reading_count";
  static final String OVERLOAD_COUNT = "overload_count";

  /** The fields that have their expected value only while every meter keeps reporting. */
  static final List<String> LIVE_FIELDS =
      List.of(
          MIN_VOLTAGE_MV,
          MAX_VOLTAGE_MV,
          "silent_meter_count",
          "silent_power_w",
          "unreachable_meter_count",
          "stale_input_count",
          "stale_power_w");

  private static final int SAMPLED_METERS_PER_GATEWAY = 250;

  private ExpectedViews() {}

  /**
   * Returns the fields of each transformer, and of a sample of meters that includes the hot ones.
   */
  static Map<ActorAddress, Map<String, Long>> computeLeaves(MeterStates states) {
    int transformerCount = states.transformers.size();
    long[] readingCounts = new long[transformerCount];
    long[] powersW = new long[transformerCount];
    long[] energiesWh = new long[transformerCount];
    long[] deenergizedCounts = new long[transformerCount];
    long[] minVoltagesMv = new long[transformerCount];
    long[] maxVoltagesMv = new long[transformerCount];
    Map<ActorAddress, Map<String, Long>> views = new LinkedHashMap<>();
    for (int meter = 0; meter < states.count; meter++) {
      int index = states.transformerIndexes[meter];
      long voltageMv = states.voltagesMv[meter];
      readingCounts[index] += states.readingCounts[meter];
      powersW[index] += states.powersW[meter];
      energiesWh[index] += states.energiesWh[meter];
      if (voltageMv == 0) {
        deenergizedCounts[index]++;
      } else {
        minVoltagesMv[index] =
            minVoltagesMv[index] == 0 ? voltageMv : Math.min(minVoltagesMv[index], voltageMv);
        maxVoltagesMv[index] = Math.max(maxVoltagesMv[index], voltageMv);
      }
      if (meter < SAMPLED_METERS_PER_GATEWAY) {
        views.put(
            new ActorAddress(GridTypes.METER, states.getId(meter)),
            new HashMap<>(
                Map.of(
                    "power_w",
                    (long) states.powersW[meter],
                    "voltage_mv",
                    voltageMv,
                    "energy_wh",
                    states.energiesWh[meter],
                    READING_COUNT,
                    (long) states.readingCounts[meter])));
      }
    }
    for (int index = 0; index < transformerCount; index++) {
      Transformer transformer = states.transformers.get(index);
      boolean overloaded =
          transformer.ratingVa() > 0 && Math.abs(powersW[index]) > transformer.ratingVa();
      Map<String, Long> fields = new HashMap<>();
      LIVE_FIELDS.forEach(name -> fields.put(name, 0L));
      fields.put("meter_count", (long) transformer.meterIds().size());
      fields.put(READING_COUNT, readingCounts[index]);
      fields.put("power_w", powersW[index]);
      fields.put("energy_wh", energiesWh[index]);
      fields.put("deenergized_meter_count", deenergizedCounts[index]);
      fields.put("overloaded_transformer_count", overloaded ? 1L : 0L);
      fields.put(
          MIN_VOLTAGE_MV, minVoltagesMv[index] == 0 ? ActorSchema.NULL : minVoltagesMv[index]);
      fields.put(
          MAX_VOLTAGE_MV, maxVoltagesMv[index] == 0 ? ActorSchema.NULL : maxVoltagesMv[index]);
      views.put(createAddress(transformer), fields);
    }
    return views;
  }

  static ActorAddress createAddress(Transformer transformer) {
    return new ActorAddress(GridTypes.TRANSFORMER, transformer.id());
  }

  /** Returns the views that include {@code transformer}. */
  public static List<ActorAddress> listAncestors(Transformer transformer, List<String> sites) {
    return Stream.concat(
            Stream.of(
                new ActorAddress(GridTypes.SUBSTATION, transformer.substationId()),
                GridGraph.createLocalRegionAddress(transformer.regionId(), transformer.site()),
                new ActorAddress(GridTypes.REGION, transformer.regionId())),
            sites.stream()
                .map(site -> GridGraph.createGlobalRegionAddress(transformer.regionId(), site)))
        .toList();
  }

  /** Adds {@code part}, a transformer or a shard's share of a view, to the view {@code address}. */
  public static void addPart(
      Map<ActorAddress, Map<String, Long>> views, ActorAddress address, Map<String, Long> part) {
    Map<String, Long> total = views.computeIfAbsent(address, key -> new HashMap<>());
    part.forEach((name, value) ->
        total.merge(name, value, (left, right) -> combineValues(name, left, right)));
  }

  private static long combineValues(String name, long left, long right) {
    if (left == ActorSchema.NULL || right == ActorSchema.NULL) {
      return left == ActorSchema.NULL ? right : left;
    }
    return switch (name) {
      case MIN_VOLTAGE_MV -> Math.min(left, right);
      case MAX_VOLTAGE_MV -> Math.max(left, right);
      default -> left + right;
    };
  }
}
