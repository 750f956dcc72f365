package io.tieline.testkit.partition;

import static io.tieline.testkit.partition.ScriptedCluster.NULL;
import static io.tieline.testkit.partition.ScriptedCluster.createTransformer;
import static io.tieline.testkit.partition.ScriptedCluster.createView;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ViewDefinition;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.partition.ScriptedCluster.Read;
import io.tieline.testkit.partition.ScriptedCluster.Reading;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Random graphs under random readings, feed outages, cuts, failovers and snapshots, compared with
 * {@link NaiveGrid}. Each round lasts 1.7 s, so at its end no meter is near the silence timeout.
 */
class PartitionPropertyTest {
  private static final int PARTITION_COUNT = 3;

  /** An older reading would not be current, which the model does not cover. */
  private static final long MAX_OVERTAKEN_AGE_MS = 5_500;

  private static final List<String> FEEDS = List.of("", "north", "south");

  @TestFactory
  List<DynamicTest> viewsEqualTheirRecomputation() {
    return IntStream.range(0, 25)
        .mapToObj(seed -> DynamicTest.dynamicTest("seed " + seed, () -> new Run(seed, false).run()))
        .toList();
  }

  @TestFactory
  List<DynamicTest> viewsEqualTheirRecomputationWhenReadingsLackPower() {
    return IntStream.range(100, 108)
        .mapToObj(seed -> DynamicTest.dynamicTest("seed " + seed, () -> new Run(seed, true).run()))
        .toList();
  }

  private static final class Run {
    private final boolean omitsPowers;
    private final SplittableRandom random;
    private final List<List<ViewDefinition>> definitions = new ArrayList<>();
    private final List<ViewDefinition> views = new ArrayList<>();
    private final ScriptedCluster cluster;
    private final NaiveGrid grid;
    private final Set<String> lostFeeds = new HashSet<>();
    private final Map<String, Read> lastReads = new HashMap<>();

    Run(long seed, boolean omitsPowers) {
      this.omitsPowers = omitsPowers;
      random = new SplittableRandom(seed);
      createGraph();
      cluster = new ScriptedCluster(definitions);
      grid = new NaiveGrid(views);
    }

    private void createGraph() {
      IntStream.range(0, PARTITION_COUNT).forEach(id -> definitions.add(new ArrayList<>()));
      List<String> regionInputs = new ArrayList<>();
      for (int substation = 0; substation < 4; substation++) {
        List<String> transformers = new ArrayList<>();
        for (int count = random.nextInt(1, 4); count > 0; count--) {
          String id = "T" + views.size();
          String[] meterIds =
              IntStream.range(0, random.nextInt(1, 7))
                  .mapToObj(index -> id + "-" + index)
                  .toArray(String[]::new);
          addView(createTransformer(id, random.nextInt(3) * 60L, meterIds));
          transformers.add("transformer/" + id);
        }
        addView(createView("substation/S" + substation, transformers.toArray(String[]::new)));
        regionInputs.addAll(
            random.nextBoolean() ? transformers : List.of("substation/S" + substation));
      }
      addView(createView("region/R1", regionInputs.toArray(String[]::new)));
      addView(createView("region/R2", regionInputs.toArray(String[]::new)));
    }

    private void addView(ViewDefinition view) {
      views.add(view);
      definitions.get(random.nextInt(PARTITION_COUNT)).add(view);
    }

    void run() {
      for (int round = 0; round < 20; round++) {
        String toggledFeed = FEEDS.get(random.nextInt(1, FEEDS.size()));
        if (random.nextInt(3) == 0 && !lostFeeds.remove(toggledFeed)) {
          lostFeeds.add(toggledFeed);
        }
        cluster.cutPartitionIds.add(random.nextInt(2 * PARTITION_COUNT));
        saveReadings(round);
        injectFault(cluster.getPartition(random.nextInt(PARTITION_COUNT)));
        for (int step = 0; step < 17; step++) {
          cluster.runForMs(100);
          confirmFeeds();
          checkVersions();
          if (step == 12) {
            cluster.cutPartitionIds.clear();
          }
        }
        checkValues();
      }
      for (int id = 0; id < PARTITION_COUNT; id++) {
        assertThat(cluster.getPartition(id).writeFollowerSnapshot())
            .isEqualTo(cluster.getPartition(id).writeLeaderSnapshot());
      }
    }

    private void saveReadings(int round) {
      for (ViewDefinition view : views) {
        for (int batch = view.sourceIds().isEmpty() ? 0 : random.nextInt(4); batch > 0; batch--) {
          String feed = FEEDS.get(random.nextInt(FEEDS.size()));
          List<Reading> readings = new ArrayList<>();
          List<EventResult> expected = new ArrayList<>();
          for (int count = random.nextInt(1, 5); count > 0; count--) {
            readings.add(createReading(view, round));
            expected.add(grid.save(readings.getLast(), feed, cluster.loop.getWallClockMs()));
            // Its look-up would let the batch's later readings pass an overtaken one.
            if (expected.getLast() == EventResult.SAVED
                && readings.getLast().sequence()
                    < grid.getMeter(readings.getLast().id()).sequence) {
              break;
            }
          }
          grid.finishBatch();
          assertThat(cluster.save(feed, readings)).isEqualTo(expected);
        }
      }
    }

    private Reading createReading(ViewDefinition transformer, int round) {
      long sequence = round + random.nextInt(6);
      long voltageMv = random.nextInt(5) == 0 ? NULL : random.nextInt(6);
      long energyWh = random.nextBoolean() ? NULL : random.nextInt(1_000);
      String meterId = transformer.sourceIds().get(random.nextInt(transformer.sourceIds().size()));
      Reading saved = grid.getMeter(meterId).readingsBySequence.get(sequence);
      if (saved != null) {
        // Without power, energy or 0 V, a reading is invalid.
        return random.nextBoolean()
            ? saved
            : new Reading(
                meterId,
                0,
                sequence,
                sequence,
                List.of(NULL, voltageMv == 0 ? 1 : voltageMv, NULL));
      }
      NaiveGrid.Meter meter = grid.getMeter(meterId);
      long measuredMs = sequence > meter.sequence ? cluster.loop.getWallClockMs() : NULL;
      if (sequence > meter.powerSequence && sequence < meter.sequence) {
        // It was measured no later than the energy reading that has overtaken it.
        Reading newest = Objects.requireNonNull(meter.readingsBySequence.get(meter.sequence));
        measuredMs = newest.measuredMs();
        if (cluster.loop.getWallClockMs() - measuredMs > MAX_OVERTAKEN_AGE_MS) {
          return newest;
        }
      }
      boolean lacksPower =
          omitsPowers && (voltageMv == 0 || energyWh != NULL) && random.nextBoolean();
      return new Reading(
          meterId,
          0,
          sequence,
          sequence,
          measuredMs,
          List.of(lacksPower ? NULL : random.nextLong(-80, 100), voltageMv, energyWh));
    }

    private void injectFault(ScriptedPartition partition) {
      if (random.nextInt(4) == 0) {
        partition.restartFollowerFromSnapshot();
      }
      if (random.nextInt(3) == 0) {
        partition.failOver();
      }
    }

    private void confirmFeeds() {
      for (int id = 0; id < PARTITION_COUNT; id++) {
        for (String feed : FEEDS.subList(1, FEEDS.size())) {
          if (!lostFeeds.contains(feed)) {
            cluster.confirmFeed(id, feed);
          }
        }
      }
    }

    private void checkVersions() {
      for (ViewDefinition view : views) {
        Read read = cluster.read(view.address().toString());
        Read previous =
            Objects.requireNonNullElse(lastReads.put(view.address().toString(), read), read);
        assertThat(read.version()).isGreaterThanOrEqualTo(previous.version());
        if (read.version() == previous.version()) {
          assertThat(read.value()).isEqualTo(previous.value());
        }
      }
    }

    private void checkValues() {
      long nowMs = cluster.loop.getWallClockMs();
      for (ViewDefinition view : views) {
        String address = view.address().toString();
        Map<String, Long> expected =
            grid.computeValue(
                address,
                meter -> nowMs - meter.activityMs > 6_000,
                meter -> nowMs - meter.reportedMs > 6_000,
                meter -> lostFeeds.contains(meter.feed));
        ViewStatus expectedStatus = ViewStatus.FRESH;
        long unreachableCount = expected.getOrDefault("unreachable_meter_count", 0L);
        long meterCount = expected.getOrDefault("meter_count", 0L);
        if (10 * unreachableCount > meterCount) {
          expectedStatus = ViewStatus.STALE;
        } else if (unreachableCount > 0
            || 10 * expected.getOrDefault("held_meter_count", 0L) > meterCount) {
          expectedStatus = ViewStatus.DEGRADED;
        }
        Map<String, Long> actual = new HashMap<>(cluster.read(address).value());
        if (view.address().type().equals("transformer")) {
          // The model has no times, so it decides only whether each one is set.
          assertThat(Objects.requireNonNull(actual.remove("overload_start_unix_ms")) != 0)
              .as("overload_start_unix_ms of %s", address)
              .isEqualTo(expected.getOrDefault("overloaded_transformer_count", 0L) > 0);
          boolean hasPartialTime =
              Objects.requireNonNull(actual.remove("partial_outage_detection_unix_ms")) != 0;
          long listedCount =
              expected.getOrDefault("dark_meter_count", 0L)
                  + (hasPartialTime ? expected.getOrDefault("possibly_dark_meter_count", 0L) : 0);
          if (hasPartialTime || expected.getOrDefault("reading_count", 0L) > 0) {
            assertThat(hasPartialTime)
                .as("partial_outage_detection_unix_ms of %s", address)
                .isEqualTo(
                    10 * listedCount > meterCount
                        || expected.getOrDefault("confirmed_dark_meter_count", 0L) > 0);
          }
          long detectionUnixMs = Objects.requireNonNull(actual.remove("outage_detection_unix_ms"));
          long darkCount = expected.getOrDefault("dark_meter_count", 0L);
          // A lost feed ends no detected outage.
          darkCount +=
              detectionUnixMs == 0 ? 0 : expected.getOrDefault("possibly_dark_meter_count", 0L);
          // A transformer that has been dark since its definition may have no detection time.
          if (detectionUnixMs != 0 || expected.getOrDefault("reading_count", 0L) > 0) {
            assertThat(detectionUnixMs != 0)
                .as("outage_detection_unix_ms of %s", address)
                .isEqualTo(darkCount == meterCount);
          }
        }
        assertThat(actual).as(address).isEqualTo(expected);
        assertThat(cluster.read(address).status()).as(address).isEqualTo(expectedStatus);
      }
    }
  }
}
