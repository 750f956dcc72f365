package io.tieline.devtools.load;

import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * The marker readings that show how far a region view has come.
 *
 * <p>A region has up to 100 marker meters, evenly spaced over its meters and therefore over its
 * partitions. They report in turn, in a shuffled order. Each has a slot in that order, and its n-th
 * reading has the voltage {@code 1 + slot + n * meterCount} mV, far below any other reading. The
 * region's {@code min_voltage_mv} is thus that of the marker meter which is furthest behind, and
 * names the oldest marker that the view lacks. A fast partition cannot make up for a slow one.
 *
 * <p>Reading 0 of each meter is sent before the schedule starts; the later ones are the markers.
 */
public final class MarkerPlan {
  public static final MarkerPlan NONE = new MarkerPlan(0);

  /** Other readings have a higher voltage, or 0. */
  static final int MAX_VOLTAGE_MV = 210_000;

  /** Not a multiple of any timer period, so that markers sample every phase of those timers. */
  private static final long INTERVAL_NS = 19_730_000;

  /** The longest time for which a schedule has distinct voltages. */
  public static final long MAX_DURATION_NS = (MAX_VOLTAGE_MV - 1_000) * INTERVAL_NS;

  private static final int MAX_METERS_PER_REGION = 100;
  private static final int MIN_METERS_PER_MARKER_METER = 4;

  /** One marker meter. */
  record MarkerMeter(String regionId, int slot) {}

  private final Map<String, MarkerMeter> metersById = new HashMap<>();
  private final Map<String, Integer> meterCountsByRegion = new HashMap<>();
  private final long burstCycleNs;

  private MarkerPlan(long burstCycleNs) {
    this.burstCycleNs = burstCycleNs;
  }

  /**
   * Selects the marker meters of the whole grid, so that all shards agree on them.
   *
   * @param burstCycleNs the time between bursts, inside which markers are then sent; 0 for steady
   *     load
   */
  public static MarkerPlan create(Topology topology, long burstCycleNs) {
    MarkerPlan plan = new MarkerPlan(burstCycleNs);
    for (String regionId : topology.listRegionIds()) {
      plan.addRegion(
          regionId,
          new Topology(
              topology.transformers().stream()
                  .filter(member -> member.regionId().equals(regionId))
                  .toList()));
    }
    return plan;
  }

  private void addRegion(String regionId, Topology region) {
    long meterCount = region.countMeters();
    int markerMeterCount =
        Math.clamp(meterCount / MIN_METERS_PER_MARKER_METER, 1, MAX_METERS_PER_REGION);
    List<String> meterIds = new ArrayList<>();
    long firstMeterIndex = 0;
    long nextMeterIndex = meterCount / (2L * markerMeterCount);
    for (Transformer transformer : region.transformers()) {
      while (nextMeterIndex < firstMeterIndex + transformer.meterIds().size()) {
        meterIds.add(transformer.meterIds().get((int) (nextMeterIndex - firstMeterIndex)));
        nextMeterIndex = meterCount * (2L * meterIds.size() + 1) / (2L * markerMeterCount);
      }
      firstMeterIndex += transformer.meterIds().size();
    }
    Collections.shuffle(meterIds, new Random(regionId.hashCode()));
    for (int slot = 0; slot < markerMeterCount; slot++) {
      metersById.put(meterIds.get(slot), new MarkerMeter(regionId, slot));
    }
    meterCountsByRegion.put(regionId, markerMeterCount);
  }

  /** Returns the schedule of a region's markers, for a load that starts at {@code startNs}. */
  public Schedule createSchedule(String regionId, long startNs) {
    int meterCount = getMeterCount(regionId);
    long cycleNs = burstCycleNs == 0 ? meterCount * INTERVAL_NS : burstCycleNs;
    long spreadNs = burstCycleNs == 0 ? cycleNs : Math.min(cycleNs, LoadOptions.BURST_SPREAD_NS);
    long phaseNs =
        (long) (new Random(31L * regionId.hashCode() << 20).nextDouble() * spreadNs / meterCount);
    return new Schedule(startNs + phaseNs, cycleNs, spreadNs, meterCount);
  }

  /**
   * Returns how many of a region's markers, from the first on, are in a view with {@code
   * minVoltageMv}; 0 if that is not the voltage of a marker meter.
   */
  public static long countIncludedMarkers(long minVoltageMv) {
    return minVoltageMv > 0 && minVoltageMv <= MAX_VOLTAGE_MV ? minVoltageMv - 1 : 0;
  }

  /** Returns the voltage of the marker {@code markerIndex}; reading 0 has a negative index. */
  int getVoltageMv(String regionId, long markerIndex) {
    return (int) (1 + markerIndex + getMeterCount(regionId));
  }

  int getMeterCount(String regionId) {
    return meterCountsByRegion.getOrDefault(regionId, 0);
  }

  @Nullable MarkerMeter findMeter(String meterId) {
    return metersById.get(meterId);
  }
}
