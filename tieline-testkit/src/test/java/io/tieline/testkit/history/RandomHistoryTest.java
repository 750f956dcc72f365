package io.tieline.testkit.history;

import static io.tieline.testkit.history.HistoryFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.history.ReadingLookup;
import io.tieline.engine.history.ReadingLookup.Fact;
import io.tieline.store.Segment;
import io.tieline.testkit.history.HistoryFixture.Reading;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seals, merges and, in a third of the seeds, expires under random faults. No look-up may ever take
 * an acknowledged reading for a new one. {@code -Dhistory.seeds=N} runs more seeds.
 */
@Tag("slow")
class RandomHistoryTest {
  private static final int FAULT_COUNT = 10;

  private enum Fault {
    KILL,
    POWER_LOSS,
    SITE_POWER_LOSS,
    ISOLATION,
    EMPTY_DISK,
    OLD_DISK,
    CORRUPT_SEGMENT
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(
        Long.getLong("history.firstSeed", 1), Long.getLong("history.seeds", 12));
  }

  @ParameterizedTest(name = "-Dhistory.firstSeed={0} -Dhistory.seeds={0}")
  @MethodSource("listSeeds")
  void storesEveryAcknowledgedReadingOnce(long seed) {
    HistoryFixture site = new HistoryFixture(seed, seed % 2 == 0 ? 3 : 5, seed);
    boolean expires = seed % 3 == 0;
    if (expires) {
      site.changeRetention(8_000);
    }
    Map<SimulatedNode, Map<String, byte[]>> oldImages = new HashMap<>();
    site.startTraffic();
    checkLookupsPeriodically(site, expires);
    for (int count = 0; count < FAULT_COUNT; count++) {
      injectFault(site, oldImages);
      site.waitUntil(
          "every node has recovered",
          () ->
              site.cluster.listNodes().stream()
                  .allMatch(node -> node.isReady() && site.hasAllSegments(node)));
    }
    site.stopTraffic();

    if (expires) {
      site.waitUntil("some readings have expired", () -> site.getCatalog().expiredBeforeMs() > 0);
    } else {
      site.checkEveryReadingIsStoredOnce();
    }
    assertThat(site.getCatalog().segments()).noneMatch(Segment::lost);
    site.waitUntil(
        "every disk has exactly the listed files",
        () ->
            site.cluster.listNodes().stream()
                .allMatch(node ->
                    site.hasAllSegments(node)
                        && HistoryFixture.readSegmentFiles(node).size()
                            == site.getCatalog().segments().size()));
  }

  private static void injectFault(
      HistoryFixture site, Map<SimulatedNode, Map<String, byte[]>> oldImages) {
    SplittableRandom random = site.world.getRandom();
    List<SimulatedNode> nodes = site.cluster.listNodes();
    SimulatedNode node =
        random.nextBoolean() ? site.waitForOwner() : nodes.get(random.nextInt(nodes.size()));
    oldImages.putIfAbsent(node, node.getDisk().captureImage());
    site.world.runFor(random.nextLong(2 * SECOND));
    // Most faults interrupt a seal.
    site.getHistory(site.waitForOwner()).sealNow(() -> {});
    site.world.runFor(random.nextLong(SECOND / 40));
    Fault fault = Fault.values()[random.nextInt(Fault.values().length)];
    site.world.writeLog("test", fault + " of " + node);
    switch (fault) {
      case KILL -> node.kill();
      case POWER_LOSS -> node.losePower();
      case SITE_POWER_LOSS -> {
        nodes.forEach(SimulatedNode::losePower);
        node.getDisk().erase();
      }
      case ISOLATION -> site.cluster.getNetwork().isolate(node.getName());
      case EMPTY_DISK, OLD_DISK -> {
        node.losePower();
        node.getDisk()
            .restoreImage(
                fault == Fault.EMPTY_DISK
                    ? Map.of()
                    : Objects.requireNonNull(oldImages.remove(node)));
      }
      case CORRUPT_SEGMENT -> {
        HistoryFixture.readSegmentFiles(node).keySet().stream()
            .filter(name -> !name.endsWith(".tmp") && random.nextBoolean())
            .forEach(node.getDisk()::flipRandomBit);
        site.world.runFor(random.nextLong(SECOND));
        // A node verifies its files when it starts, and otherwise only once a minute.
        node.kill();
      }
    }
    site.world.runFor(random.nextLong(3 * SECOND));
    site.cluster.getNetwork().heal();
    nodes.forEach(SimulatedNode::start);
  }

  private static void checkLookupsPeriodically(HistoryFixture site, boolean expires) {
    site.world.schedule(SECOND / 3, () -> checkLookupsPeriodically(site, expires));
    SimulatedNode owner = site.findProvenOwner();
    if (owner == null) {
      return;
    }
    // An owner with a current proof has applied all that was acknowledged 2 s ago.
    List<Reading> probes =
        site.listAcknowledgedReadings(site.world.getTimeNs() - 2 * SECOND).stream()
            .filter(reading -> site.world.getRandom().nextInt(8) == 0)
            .toList();
    CompletableFuture<ReadingLookup> result = site.startLookup(owner, probes);
    site.world.schedule(
        SECOND / 3,
        () -> {
          for (int probe = 0; result.isDone() && probe < probes.size(); probe++) {
            assertThat(HistoryFixture.listMainFacts(result.join(), probe))
                .as("the facts of %s", probes.get(probe))
                .containsAnyOf(Fact.EQUAL, Fact.UNAVAILABLE, expires ? Fact.DELETED : Fact.EQUAL);
          }
        });
  }
}
