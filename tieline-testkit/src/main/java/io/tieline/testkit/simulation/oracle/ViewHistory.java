package io.tieline.testkit.simulation.oracle;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.protocol.link.RowLayout;
import io.tieline.protocol.link.ViewSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Every version of one actor that any reader has seen, and the checks that need no clock. */
public final class ViewHistory {
  /**
   * A decoded row.
   *
   * @param numbers for each of {@code meters}, the reading that the row holds; 0 for none
   */
  record Version(
      long version,
      long[] row,
      List<MeterHistory> meters,
      int[] numbers,
      long readingCount,
      long meterCount,
      long silentCount,
      long staleInputCount) {}

  private final ActorAddress address;

  /** From each topology version on: the meters of the newest topology, then any alternatives. */
  private final TreeMap<Long, List<List<MeterHistory>>> metersByTopologyVersion = new TreeMap<>();

  private final Map<Long, long[]> rowsByVersion = new HashMap<>();
  private final TreeMap<Long, Version> versions = new TreeMap<>();
  private List<String> sites = List.of();
  private long changeEndNs = Long.MIN_VALUE;
  private final Set<MeterHistory> knownMeters = new LinkedHashSet<>();
  private boolean hasChangedMeters;
  private boolean mayLoseChanges;

  public ViewHistory(ActorAddress address, List<MeterHistory> meters) {
    this.address = address;
    recordMeters(0, meters);
  }

  /** {@code ownerSites} own the actor or anything that it links, directly or not. */
  public void setSites(Collection<String> ownerSites) {
    sites = List.copyOf(ownerSites);
  }

  /** Records that a topology change moves or edits the actor, or something that it links. */
  public void beginChange() {
    changeEndNs = MeterHistory.NEVER;
  }

  public boolean isChanging() {
    return changeEndNs == MeterHistory.NEVER;
  }

  public void endChange(long nowNs) {
    changeEndNs = Math.min(changeEndNs, nowNs);
  }

  public long getChangeEndNs() {
    return changeEndNs;
  }

  public ActorAddress getAddress() {
    return address;
  }

  public List<String> getSites() {
    return sites;
  }

  /** Returns the meters in the newest topology. */
  public List<MeterHistory> getMeters() {
    return metersByTopologyVersion.lastEntry().getValue().getFirst();
  }

  /** Sets the meters that rows from {@code topologyVersion} on must count, each exactly once. */
  public void recordMeters(long topologyVersion, List<MeterHistory> meters) {
    hasChangedMeters |= !knownMeters.isEmpty() && !knownMeters.equals(Set.copyOf(meters));
    knownMeters.addAll(meters);
    metersByTopologyVersion.put(topologyVersion, new ArrayList<>(List.of(List.copyOf(meters))));
  }

  /**
   * Like {@link #recordMeters}, for a version that the owner's site has not reached. Entries of
   * higher versions stem from changes of other sites, and are dropped.
   */
  public void replaceMetersFrom(long topologyVersion, List<MeterHistory> meters) {
    metersByTopologyVersion.tailMap(topologyVersion).clear();
    recordMeters(topologyVersion, meters);
  }

  /** Lets rows of the newest recorded versions count exactly {@code meters} instead. */
  public void addAlternative(List<MeterHistory> meters) {
    metersByTopologyVersion.lastEntry().getValue().add(List.copyOf(meters));
  }

  /** Returns whether every site always holds a copy. */
  boolean isPinned() {
    return address.type().equals("substation") || address.type().equals("region");
  }

  public boolean isMeter() {
    return address.type().equals("meter");
  }

  /**
   * Checks a copy against what was sent, and against the other versions that were seen. Returns
   * null for a row that declares a mixed topology, whose sums promise nothing.
   */
  @Nullable Version recordVersion(ViewSnapshot snapshot) {
    long[] row = snapshot.copyRow();
    long[] knownRow = rowsByVersion.putIfAbsent(snapshot.getVersion(), row);
    if (knownRow != null && !Arrays.equals(knownRow, row)) {
      throw new Violation(
          "P2",
          snapshot
              + " has two values: "
              + Arrays.toString(knownRow)
              + " and "
              + Arrays.toString(row));
    }
    if (knownRow != null || RowLayout.hasMixedTopology(row)) {
      return versions.get(snapshot.getVersion());
    }
    Version version = decodeVersion(snapshot, row);
    Map.Entry<Long, Version> lower = versions.lowerEntry(version.version());
    Map.Entry<Long, Version> higher = versions.higherEntry(version.version());
    if (lower != null) {
      checkProgress(lower.getValue(), version);
    }
    if (higher != null) {
      checkProgress(version, higher.getValue());
    }
    versions.put(version.version(), version);
    return version;
  }

  /** Versions of another cluster id are not comparable. */
  public void forgetVersions() {
    rowsByVersion.clear();
    versions.clear();
  }

  /** After the loss of a site, a row's topology version no longer identifies its meters. */
  public void recordLoss() {
    mayLoseChanges = true;
  }

  /** Returns the alternative that explains the most of the row; all checks then apply to it. */
  private List<MeterHistory> selectMeters(ViewSnapshot snapshot, long[] row) {
    List<List<MeterHistory>> alternatives =
        Objects.requireNonNull(metersByTopologyVersion.floorEntry(row[RowLayout.TOPOLOGY_VERSION]))
            .getValue();
    boolean isUndetermined = mayLoseChanges && hasChangedMeters;
    if (alternatives.size() == 1 && !isUndetermined) {
      return alternatives.getFirst();
    }
    long powerW = getSum(snapshot, "power_w");
    long energyWh = getSum(snapshot, "energy_wh");
    Predicate<MeterHistory> isHeld = meter -> meter.decodeNumber(powerW, energyWh) > 0;
    if (isUndetermined) {
      // A row may lack a meter's readings only if its proof precedes the first acknowledgement.
      return knownMeters.stream()
          .sorted(
              Comparator.comparing((MeterHistory meter) -> !isHeld.test(meter))
                  .thenComparingLong(meter -> -meter.getFirstAcknowledgementNs())
                  .thenComparing(meter -> !alternatives.getFirst().contains(meter)))
          .limit(getSum(snapshot, "meter_count"))
          .toList();
    }
    return Collections.min(
        alternatives,
        Comparator.comparingLong(
                (List<MeterHistory> meters) -> -meters.stream().filter(isHeld).count())
            .thenComparingLong(meters -> Math.abs(meters.size() - getSum(snapshot, "meter_count")))
            .thenComparingLong(meters ->
                meters.stream().filter(meter -> meter.getAcknowledgedCount() > 0).count()));
  }

  private Version decodeVersion(ViewSnapshot snapshot, long[] row) {
    List<MeterHistory> meters = selectMeters(snapshot, row);
    long powerW = getSum(snapshot, "power_w");
    long energyWh = getSum(snapshot, "energy_wh");
    int[] numbers =
        meters.stream().mapToInt(meter -> meter.decodeNumber(powerW, energyWh)).toArray();
    long expectedPowerW = 0;
    long expectedEnergyWh = 0;
    long minReadingCount = 0;
    long maxReadingCount = 0;
    for (int index = 0; index < numbers.length; index++) {
      MeterHistory meter = meters.get(index);
      if (numbers[index] < 0
          || (numbers[index] > 0 && meter.getSendTimeNs(numbers[index]) == MeterHistory.NEVER)) {
        throw new Violation(
            "P5",
            snapshot
                + " holds reading "
                + numbers[index]
                + " of "
                + meter.getId()
                + ", which was not sent");
      }
      expectedPowerW += meter.getPowerW(numbers[index]);
      expectedEnergyWh += meter.getEnergyWh(numbers[index]);
      minReadingCount += Math.min(1, numbers[index]);
      maxReadingCount += meter.countSentUpTo(numbers[index]);
    }
    long readingCount = getSum(snapshot, "reading_count");
    if (powerW != expectedPowerW
        || energyWh != expectedEnergyWh
        || readingCount < minReadingCount
        || readingCount > maxReadingCount) {
      throw new Violation(
          "P5",
          snapshot
              + " is no sum of distinct readings: row "
              + Arrays.toString(row)
              + ", reading numbers "
              + Arrays.toString(numbers)
              + ", at most "
              + maxReadingCount
              + " readings");
    }
    if (isMeter()) {
      return new Version(snapshot.getVersion(), row, meters, numbers, readingCount, 1, 0, 0);
    }
    Version version =
        new Version(
            snapshot.getVersion(),
            row,
            meters,
            numbers,
            readingCount,
            getSum(snapshot, "meter_count"),
            getSum(snapshot, "silent_meter_count"),
            getSum(snapshot, "stale_input_count"));
    checkVoltages(snapshot, version);
    return version;
  }

  private void checkVoltages(ViewSnapshot snapshot, Version version) {
    int heldCount = (int) getSum(snapshot, "held_meter_count");
    if (version.meterCount() == version.meters().size() && heldCount < version.meterCount()) {
      // Each held meter can remove one value from either end.
      List<Long> voltagesMv =
          Arrays.stream(version.numbers())
              .sorted()
              .mapToObj(number -> MeterHistory.BASE_VOLTAGE_MV + number)
              .toList();
      if (!voltagesMv.subList(0, heldCount + 1).contains(snapshot.getField("min_voltage_mv"))
          || !voltagesMv
              .reversed()
              .subList(0, heldCount + 1)
              .contains(snapshot.getField("max_voltage_mv"))) {
        throw new Violation(
            "value",
            snapshot
                + " has voltages that are not those of readings "
                + Arrays.toString(version.numbers())
                + ": row "
                + Arrays.toString(version.row()));
      }
    }
  }

  /** Only committed state is visible, so what one version holds is in every later one. */
  private void checkProgress(Version earlier, Version later) {
    boolean regressed =
        later.readingCount() < earlier.readingCount()
            && later.meters().containsAll(earlier.meters())
            && IntStream.range(0, earlier.numbers().length)
                .noneMatch(index ->
                    earlier
                        .meters()
                        .get(index)
                        .mayPrecedeLoss(earlier.numbers()[index], getSites()));
    for (int index = 0; index < earlier.meters().size(); index++) {
      int laterIndex = later.meters().indexOf(earlier.meters().get(index));
      regressed |=
          laterIndex >= 0
              && later.numbers()[laterIndex] < earlier.numbers()[index]
              && !earlier.meters().get(index).mayPrecedeLoss(earlier.numbers()[index], getSites());
    }
    if (regressed) {
      throw new Violation(
          "P3",
          address
              + " lost readings between version "
              + describe(earlier)
              + " and version "
              + describe(later));
    }
  }

  static String describe(Version version) {
    return version.version()
        + " (reading numbers "
        + Arrays.toString(version.numbers())
        + ", reading_count "
        + version.readingCount()
        + ")";
  }

  private static long getSum(ViewSnapshot snapshot, String field) {
    long value = snapshot.getField(field);
    return value == ActorSchema.NULL ? 0 : value;
  }
}
