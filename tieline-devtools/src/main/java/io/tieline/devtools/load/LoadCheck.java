package io.tieline.devtools.load;

import static io.tieline.devtools.load.ExpectedViews.LIVE_FIELDS;
import static io.tieline.devtools.load.ExpectedViews.OVERLOAD_COUNT;
import static io.tieline.devtools.load.ExpectedViews.READING_COUNT;

import io.tieline.api.ActorAddress;
import io.tieline.grid.actors.GridTypes;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.ingest.EventResult;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Checks that a load left exactly the expected values in every view, read in every site of its
 * shard.
 *
 * <p>With the traffic stopped, it compares the sums and counts. The fields about voltage and
 * silence then decay, so it compares them in a second step, while each meter repeats its last
 * values. {@code overload_count} depends on the order of arrival; it is only checked to add up.
 */
public final class LoadCheck {
  /** With a longer cycle, meters fall silent between their readings. */
  private static final long MAX_LIVE_CYCLE_NS = 4_000_000_000L;

  private static final long MIN_REPEAT_CYCLE_NS = 2_000_000_000L;

  /**
   * The outcome of a check.
   *
   * @param partialViews for one of several shards, its share of the substations and regions,
   *     unchecked
   */
  public record Outcome(
      int checkedViewCount,
      List<String> mismatches,
      Map<ActorAddress, Map<String, Long>> partialViews) {}

  private final ClusterAccess cluster;
  private final LoadOptions options;
  private final Duration timeout;
  private final List<String> sites;
  private final List<Transformer> transformers;
  private final List<ActorAddress> transformerAddresses;

  /** By transformer, the readings that are not from this load. */
  private final Map<ActorAddress, Long> otherReadingCounts = new HashMap<>();

  /** {@code timeout} is how long each step waits for the copies to match. */
  public LoadCheck(ClusterAccess cluster, LoadOptions options, Duration timeout) {
    this.cluster = cluster;
    this.options = options;
    this.timeout = timeout;
    sites = options.shard().selectSites(options.topology());
    transformers =
        options.shard().selectGateways(options.topology(), 1).stream()
            .flatMap(List::stream)
            .toList();
    transformerAddresses = transformers.stream().map(ExpectedViews::createAddress).toList();
  }

  /** For a cluster that may have readings: call this before the load connects. */
  public void readInitialCounts() throws IOException, InterruptedException {
    Map<ActorAddress, Map<String, Long>> expected =
        transformers.stream()
            .collect(
                Collectors.toMap(
                    ExpectedViews::createAddress,
                    transformer -> Map.of("meter_count", (long) transformer.meterIds().size())));
    try (ViewChecker checker =
        ViewChecker.open(cluster, sites.subList(0, 1), transformerAddresses)) {
      checker.allowLostFeeds();
      List<String> mismatches = checker.findMismatches(expected, name -> true, timeout);
      if (!mismatches.isEmpty()) {
        throw new IOException(
            "the cluster has another topology, or is not healthy: "
                + mismatches.size()
                + " transformers differ, such as "
                + mismatches.getFirst());
      }
      otherReadingCounts.putAll(checker.readField(transformerAddresses, READING_COUNT));
    }
  }

  /** Expects {@code readingCount} late readings of another writer below {@code transformer}. */
  public void addOtherReadings(Transformer transformer, long readingCount) {
    otherReadingCounts.merge(ExpectedViews.createAddress(transformer), readingCount, Long::sum);
  }

  /** Stops {@code driver} and compares the views with what it sent. */
  public Outcome checkViews(LoadDriver driver) throws IOException, InterruptedException {
    driver.stop();
    List<String> mismatches = new ArrayList<>();
    driver
        .countFailures()
        .forEach((result, count) -> mismatches.add(count + " readings had the result " + result));
    Map<ActorAddress, Map<String, Long>> expected = new LinkedHashMap<>();
    driver.listStates().forEach(states -> expected.putAll(ExpectedViews.computeLeaves(states)));
    checkSavedCount(driver, mismatches);
    if (!otherReadingCounts.isEmpty()) {
      expected.forEach((address, fields) ->
          fields.computeIfPresent(
              READING_COUNT,
              (name, count) ->
                  address.type().equals(GridTypes.METER)
                      ? null
                      : count + otherReadingCounts.getOrDefault(address, 0L)));
    }
    Map<ActorAddress, Map<String, Long>> ancestors = sumAncestors(expected);
    boolean wholeGrid = options.shard().count() == 1;
    if (wholeGrid) {
      expected.putAll(ancestors);
    }
    try (ViewChecker checker = ViewChecker.open(cluster, sites, expected.keySet())) {
      mismatches.addAll(
          checker.findMismatches(expected, name -> !LIVE_FIELDS.contains(name), timeout));
      if (mismatches.isEmpty() && wholeGrid) {
        Map<ActorAddress, Map<String, Long>> overloadCounts = new HashMap<>();
        checker
            .readField(transformerAddresses, OVERLOAD_COUNT)
            .forEach(
                (address, count) -> overloadCounts.put(address, Map.of(OVERLOAD_COUNT, count)));
        mismatches.addAll(
            checker.findMismatches(sumAncestors(overloadCounts), name -> true, timeout));
      }
      long cycleNs = driver.getOptions().getCycleNs();
      if (mismatches.isEmpty() && wholeGrid && cycleNs <= MAX_LIVE_CYCLE_NS) {
        driver.repeatReadings(Math.max(cycleNs, MIN_REPEAT_CYCLE_NS));
        mismatches.addAll(
            checker.findMismatches(expected, name -> !name.equals(READING_COUNT), timeout));
        driver.stop();
      }
    }
    ancestors
        .values()
        .forEach(fields -> {
          if (!wholeGrid) {
            fields.keySet().removeAll(LIVE_FIELDS);
          }
        });
    return new Outcome(expected.size(), mismatches, wholeGrid ? Map.of() : ancestors);
  }

  /** A retry of a saved reading is a duplicate, so fewer may be reported saved, but never more. */
  private static void checkSavedCount(LoadDriver driver, List<String> mismatches) {
    long distinctCount =
        driver.listStates().stream()
            .flatMapToInt(states -> Arrays.stream(states.readingCounts))
            .asLongStream()
            .sum();
    long savedCount = driver.countResults(EventResult.SAVED);
    if (savedCount > distinctCount + driver.countReplayedReadings()) {
      mismatches.add(
          savedCount
              + " readings were reported as saved, but only "
              + distinctCount
              + " were distinct");
    }
  }

  private Map<ActorAddress, Map<String, Long>> sumAncestors(
      Map<ActorAddress, Map<String, Long>> leaves) {
    Map<ActorAddress, Map<String, Long>> ancestors = new LinkedHashMap<>();
    List<String> allSites = options.topology().listSites();
    for (Transformer transformer : transformers) {
      Map<String, Long> fields =
          leaves.getOrDefault(ExpectedViews.createAddress(transformer), Map.of());
      ExpectedViews.listAncestors(transformer, allSites)
          .forEach(address -> ExpectedViews.addPart(ancestors, address, fields));
    }
    return ancestors;
  }
}
