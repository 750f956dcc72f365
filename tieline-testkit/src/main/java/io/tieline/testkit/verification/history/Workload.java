package io.tieline.testkit.verification.history;

import io.tieline.api.ActorSchema;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.testkit.verification.history.ScenarioRegion.DeviceKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The readings to send and the views to watch, derived from a topology.
 *
 * <p>A reading's fields are a function of its meter and sequence, chosen so that a view reveals
 * what it includes. {@code power_w} grows with the sequence. A sum can hide a late site behind the
 * others, so each region has one marker meter per site, whose sequence is one digit of {@code
 * energy_wh}; other meters send energy only above those digits. One marker per region also switches
 * its voltage each second, which triggers a rule.
 *
 * <p>Half of the gateways have irregular meters: wide and absent values, last gasps, unrelated
 * clocks and sequences, and a change of generation. The others' batches have the narrow columns of
 * the common case.
 */
public final class Workload {
  public static final int TICK_MS = 100;
  public static final int DIGIT_BITS = 9;
  public static final int DIGIT_MODULUS = 1 << DIGIT_BITS;
  public static final int NORMAL_VOLTAGE_MV = 230_000;
  public static final int HIGH_VOLTAGE_MV = 250_000;
  public static final int VOLTAGE_MODULUS = 1_000;
  public static final int READINGS_PER_VOLTAGE_PHASE = 10;

  /** The documented 6 s after which a meter is silent, and 2 s for the owner's timer. */
  public static final int SILENCE_TIMEOUT_MS = 8_000;

  private static final int MAX_DIGIT_COUNT = 4;
  private static final int TICKS_PER_READING = 5;
  private static final int WATCHED_REGION_COUNT = 2;
  private static final int WATCHED_SUBSTATION_COUNT = 3;

  /** How a gateway writes. Each site has one gateway of each kind. */
  public enum GatewayKind {
    JAVA,
    JAVA_FEED,
    HTTP,
    HTTP_FEED;

    public boolean isFeed() {
      return this == JAVA_FEED || this == HTTP_FEED;
    }

    public String formatName(String site) {
      return name().toLowerCase(Locale.ROOT) + "@" + site;
    }
  }

  /**
   * A meter. The checks number its readings consecutively from 1, and call that the sequence;
   * {@link #computeGeneration} and {@link #computeDeviceSequence} give what is sent.
   *
   * @param digit a marker's position in {@code energy_wh}; -1 for other meters
   * @param device null unless the meter is scripted, in which case its readings are recorded as
   *     {@link Measurement}s instead of being computed
   */
  public record Meter(
      int index,
      String id,
      String site,
      GatewayKind gateway,
      String gatewayName,
      int digit,
      boolean triggersRule,
      boolean irregular,
      @Nullable DeviceKind device) {
    public boolean isScripted() {
      return device != null;
    }

    public boolean changesGeneration() {
      return irregular && index % 2 == 0;
    }

    private int getLastSequenceOfFirstGeneration() {
      return changesGeneration() ? 20 + index % 601 : Integer.MAX_VALUE;
    }

    public int computeGeneration(int sequence) {
      return sequence > getLastSequenceOfFirstGeneration() ? 1 + index % 301 : 0;
    }

    public long computeDeviceSequence(int sequence) {
      return computeGeneration(sequence) > 0
          ? sequence - getLastSequenceOfFirstGeneration()
          : sequence + (irregular ? 1L << (index % 53) : 0);
    }

    /** Returns the reading's timestamp, relative to the start of the run. */
    public long computeClockMs(int sequence) {
      return (long) sequence * getTicksPerReading() * TICK_MS
          + (irregular ? 1L << (index % 37) : 0);
    }

    public int getTicksPerReading() {
      return digit >= 0 ? 1 : TICKS_PER_READING;
    }

    public long computePowerW(int sequence) {
      return (1L + index % 7) * sequence;
    }

    public long computeEnergyWh(int sequence) {
      if (digit >= 0) {
        // The bit above all digits keeps the value from being a no-data code such as 2^31.
        return ((long) (sequence % DIGIT_MODULUS) << (digit * DIGIT_BITS))
            | (1L << (MAX_DIGIT_COUNT * DIGIT_BITS));
      }
      return irregular && index % 3 != 0
          ? (long) ((index + sequence) % 3) << (MAX_DIGIT_COUNT * DIGIT_BITS)
          : ActorSchema.NULL;
    }

    public long computeVoltageMv(int sequence) {
      if (irregular) {
        int bitCount = (index + sequence) % 18;
        return index % 11 == 0 ? ActorSchema.NULL : (31L * index + sequence) % (1 << bitCount);
      }
      return triggersRule && sequence / READINGS_PER_VOLTAGE_PHASE % 2 == 1
          ? HIGH_VOLTAGE_MV + sequence % VOLTAGE_MODULUS
          : NORMAL_VOLTAGE_MV;
    }
  }

  /** A view that every reader watches. {@code sites} are those of its meters and its owner. */
  public record WatchedView(
      String address, List<Meter> meters, Set<String> sites, String ownerSite) {
    public boolean isScripted() {
      return meters.getFirst().isScripted();
    }

    public boolean hasType(String type) {
      return address.startsWith(type + "/");
    }
  }

  private final List<Meter> meters = new ArrayList<>();
  private final List<WatchedView> views = new ArrayList<>();
  private final List<ScenarioRegion> scenarioRegions = new ArrayList<>();

  public Workload(Topology topology) {
    List<String> sites = topology.listSites();
    List<String> regionIds =
        topology.listRegionIds().stream()
            .filter(id -> !ScenarioRegion.isScenarioId(id))
            .limit(WATCHED_REGION_COUNT)
            .toList();
    Map<String, List<Meter>> members = new LinkedHashMap<>();
    Map<String, List<Meter>> substations = new TreeMap<>();
    Map<String, Integer> transformerCounts = new HashMap<>();
    Map<String, List<Transformer>> scenarioTransformers = new LinkedHashMap<>();
    for (Transformer transformer : topology.transformers()) {
      if (ScenarioRegion.isScenarioId(transformer.regionId())) {
        scenarioTransformers
            .computeIfAbsent(transformer.regionId(), id -> new ArrayList<>())
            .add(transformer);
        continue;
      }
      String site = transformer.site();
      int position = transformerCounts.merge(site, 1, Integer::sum) - 1;
      GatewayKind gateway = GatewayKind.values()[position % GatewayKind.values().length];
      String region = "region/" + transformer.regionId();
      String localRegion = "region_local/" + transformer.regionId() + "@" + site;
      boolean watchesRegion = regionIds.contains(transformer.regionId());
      for (String id : transformer.meterIds()) {
        int siteIndex = sites.indexOf(site);
        boolean isMarker =
            watchesRegion && !members.containsKey(localRegion) && siteIndex < MAX_DIGIT_COUNT;
        boolean triggersRule = isMarker && !members.containsKey(region);
        boolean irregular = !isMarker && (siteIndex + gateway.ordinal()) % 2 == 0;
        int digit = isMarker ? siteIndex : -1;
        Meter meter =
            new Meter(
                meters.size(),
                id,
                site,
                gateway,
                gateway.formatName(site),
                digit,
                triggersRule,
                irregular,
                null);
        meters.add(meter);
        addMember(members, region, meter);
        addMember(substations, "substation/" + transformer.substationId(), meter);
        if (watchesRegion) {
          addMember(members, localRegion, meter);
        }
        if (position < GatewayKind.values().length) {
          addMember(members, "transformer/" + transformer.id(), meter);
        }
        if (isMarker) {
          addMember(members, "meter/" + id, meter);
        }
      }
    }
    members.forEach((address, list) -> views.add(createView(address, list)));
    for (String regionId : regionIds) {
      addGlobalView(regionId, Objects.requireNonNull(members.get("region/" + regionId)), sites);
    }
    substations.entrySet().stream()
        .map(entry -> createView(entry.getKey(), entry.getValue()))
        .sorted(Comparator.comparingInt(view -> -view.sites().size()))
        .limit(WATCHED_SUBSTATION_COUNT)
        .forEach(views::add);
    scenarioTransformers.values().forEach(this::addScenarioRegion);
  }

  /** Watches the region's global view in the site after that of the region's owner. */
  private void addGlobalView(String regionId, List<Meter> members, List<String> allSites) {
    WatchedView region = createView("region/" + regionId, members);
    String site = allSites.get((allSites.indexOf(region.ownerSite()) + 1) % allSites.size());
    Set<String> sites = new TreeSet<>(region.sites());
    sites.add(site);
    views.add(new WatchedView("region_global/" + regionId + "@" + site, members, sites, site));
  }

  private void addScenarioRegion(List<Transformer> transformers) {
    ScenarioRegion region =
        ScenarioRegion.create(scenarioRegions.size(), transformers, meters.size());
    scenarioRegions.add(region);
    meters.addAll(region.view().meters());
    views.add(region.view());
    if (region.index() < GatewayKind.values().length) {
      views.add(
          createView("transformer/" + transformers.getFirst().id(), region.groups().getFirst()));
    }
  }

  private static void addMember(Map<String, List<Meter>> members, String address, Meter meter) {
    members.computeIfAbsent(address, key -> new ArrayList<>()).add(meter);
  }

  static WatchedView createView(String address, List<Meter> members) {
    Map<String, Long> counts =
        members.stream()
            .collect(Collectors.groupingBy(Meter::site, TreeMap::new, Collectors.counting()));
    String ownerSite = Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey();
    return new WatchedView(address, members, new TreeSet<>(counts.keySet()), ownerSite);
  }

  public List<Meter> getMeters() {
    return meters;
  }

  public List<WatchedView> getViews() {
    return views;
  }

  public List<ScenarioRegion> getScenarioRegions() {
    return scenarioRegions;
  }

  /** Returns the regions that have a rule on their voltage. */
  public List<WatchedView> listRuleViews() {
    return views.stream()
        .filter(
            view -> view.hasType("region") && view.meters().stream().anyMatch(Meter::triggersRule))
        .toList();
  }
}
