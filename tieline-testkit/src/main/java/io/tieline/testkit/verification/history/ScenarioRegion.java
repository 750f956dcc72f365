package io.tieline.testkit.verification.history;

import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.testkit.verification.history.Workload.GatewayKind;
import io.tieline.testkit.verification.history.Workload.Meter;
import io.tieline.testkit.verification.history.Workload.WatchedView;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A small region that the verifier adds to the topology, with a rule on {@code power_w}. Its meters
 * are scripted: scenarios decide what they measure, and each {@link Measurement} is recorded. Their
 * {@code energy_wh} is the sequence, so its sum shows how old a view's values are.
 *
 * @param groups the meters of each transformer, which has its own gateway
 */
public record ScenarioRegion(int index, WatchedView view, List<List<Meter>> groups) {
  public static final long NORMAL_POWER_W = 1_000;
  public static final long SHED_ABOVE_W = 50_000;
  public static final long RESTORE_BELOW_W = 30_000;

  private static final String ID_PREFIX = "verify-";
  private static final int REGION_COUNT = 12;

  /** The regions from this index on have only correct clocks or {@code measured_ms}. */
  private static final int FIRST_PROVEN_INDEX = 8;

  private static final long RATING_VA = 250_000;

  /** The shares are exactly 10%, slightly more, and more than {@code max_held_percent}. */
  private static final List<Integer> GROUP_SIZES = List.of(2, 3, 15);

  /** How a scripted meter identifies its readings. */
  public enum DeviceKind {
    /** It can be reset, and its gateway sends {@code measured_ms}. */
    COUNTER(0),
    COUNTER_WITH_WRONG_CLOCK(-3_600_000),
    COUNTER_WITH_STOPPED_CLOCK(0),
    TIMESTAMP(0),
    /** Its readings are never current, because its clock is over 60 s slow. */
    OLD_TIMESTAMP(120_000);

    private final int clockErrorMs;

    DeviceKind(int clockErrorMs) {
      this.clockErrorMs = clockErrorMs;
    }

    public boolean hasCounter() {
      return this != TIMESTAMP && this != OLD_TIMESTAMP;
    }

    /** Returns what the device's clock shows at {@code timeMs}. */
    public long computeClockMs(int timeMs) {
      return this == COUNTER_WITH_STOPPED_CLOCK ? 0 : timeMs - clockErrorMs;
    }
  }

  /** Returns {@code topology} with the scenario regions, of which every third spans two sites. */
  public static Topology extendTopology(Topology topology) {
    List<String> sites = topology.listSites();
    List<Transformer> transformers = new ArrayList<>(topology.transformers());
    for (int index = 0; index < REGION_COUNT; index++) {
      String regionId = ID_PREFIX + index;
      for (int group = 0; group < GROUP_SIZES.size(); group++) {
        boolean isRemote = index % 3 == 2 && group == index % 2;
        String site = sites.get((index + (isRemote ? 1 : 0)) % sites.size());
        String id = regionId + "-" + group;
        List<String> meterIds =
            IntStream.range(0, GROUP_SIZES.get(group)).mapToObj(meter -> id + "-" + meter).toList();
        transformers.add(new Transformer(id, regionId, regionId, site, RATING_VA, meterIds));
      }
    }
    return new Topology(transformers);
  }

  static boolean isScenarioId(String regionId) {
    return regionId.startsWith(ID_PREFIX);
  }

  /**
   * Creates the region of {@code transformers}, with meter indexes from {@code firstMeterIndex}.
   */
  static ScenarioRegion create(int index, List<Transformer> transformers, int firstMeterIndex) {
    List<Meter> meters = new ArrayList<>();
    List<List<Meter>> groups = new ArrayList<>();
    GatewayKind[] kinds = GatewayKind.values();
    for (Transformer transformer : transformers) {
      GatewayKind kind = kinds[(index + index / kinds.length + groups.size()) % kinds.length];
      int startIndex = meters.size();
      for (String id : transformer.meterIds()) {
        meters.add(
            new Meter(
                firstMeterIndex + meters.size(),
                id,
                transformer.site(),
                kind,
                kind.formatName(transformer.id()),
                -1,
                false,
                false,
                selectDevice(index, meters.size())));
      }
      groups.add(List.copyOf(meters.subList(startIndex, meters.size())));
    }
    String address = "region/" + transformers.getFirst().regionId();
    return new ScenarioRegion(index, Workload.createView(address, meters), groups);
  }

  private static DeviceKind selectDevice(int regionIndex, int meterIndex) {
    DeviceKind provenKind =
        (regionIndex / 2 + meterIndex) % 2 == 0 ? DeviceKind.COUNTER : DeviceKind.TIMESTAMP;
    if (regionIndex >= FIRST_PROVEN_INDEX) {
      return provenKind;
    }
    return switch (meterIndex) {
      case 4 -> DeviceKind.COUNTER_WITH_WRONG_CLOCK;
      case 18 -> DeviceKind.COUNTER_WITH_STOPPED_CLOCK;
      case 19 -> regionIndex % 2 == 1 ? DeviceKind.OLD_TIMESTAMP : DeviceKind.TIMESTAMP;
      default -> provenKind;
    };
  }

  /** Returns the {@code accept_unproven} of the region's rule. */
  public boolean acceptsUnproven() {
    return index < FIRST_PROVEN_INDEX;
  }

  public int getHoldMs() {
    return index % 5 == 4 ? 0 : 3_000;
  }
}
