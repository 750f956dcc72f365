package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;

import io.tieline.engine.topology.PartitionSplitter;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Meters move, partitions split and a site moves, while nodes fail and sites are cut off at random
 * points. Every reading is stored exactly once at the end, and every repetition was a duplicate.
 */
@Tag("slow")
final class RandomHistoryTransferTest {
  /** {@code -Dtieline.first_seed} and {@code -Dtieline.seed_count} select other seeds. */
  static LongStream listSeeds() {
    return RandomSiteLossTest.listSeeds();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void everyReadingIsStoredOnce(long seed) {
    SiteLossFixture fixture = new SiteLossFixture(seed, seed);
    TopologyFixture topology = fixture.topology;
    SplittableRandom random = new SplittableRandom(seed);
    fixture.world.runFor(random.nextLong(20_000) * MS);
    for (int remaining = random.nextInt(2, 6); remaining > 0; remaining--) {
      if (random.nextInt(5) == 0) {
        fixture.cluster.waitForResult(
            new PartitionSplitter(
                    fixture.cluster.createAdminClient("c"), fixture.getMap(), message -> {})
                .splitSite(GridDraft.SITES.get(random.nextInt(2))));
      } else {
        // Few meters move, so that one often moves again before its history has arrived.
        topology.draft.transformers[random.nextInt(2)] = random.nextInt(8);
        topology.draft.sites[random.nextInt(2)] = GridDraft.SITES.get(random.nextInt(3));
        topology.applyDraft();
      }
      injectFault(fixture, random);
    }
    fixture.world.runFor(4_000 * MS);
    if (random.nextBoolean()) {
      fixture.cluster.waitForResult(fixture.startMove("a", "b"));
      injectFault(fixture, random);
      fixture.world.runFor(4_000 * MS);
      fixture.waitUntilFresh(25_000);
      topology.checkConvergence();
    } else {
      fixture.world.runFor(random.nextLong(20_000, 28_000) * MS);
      fixture.destroySite("a");
      long completeUnixMs =
          fixture.cluster.waitForResult(fixture.startTakeover("a")).completeUnixMs();
      injectFault(fixture, random);
      fixture.world.runFor(4_000 * MS);
      fixture.waitUntilFresh(25_000);
      fixture.checkExactAfterReplay(completeUnixMs);
    }
  }

  /** The fault ends by itself, which can be during the next change. */
  private static void injectFault(SiteLossFixture fixture, SplittableRandom random) {
    fixture.world.runFor(random.nextLong(300) * MS);
    List<SimulatedNode> nodes =
        fixture.cluster.listNodes().stream().filter(SimulatedNode::isRunning).toList();
    SimulatedNode node = nodes.get(random.nextInt(nodes.size()));
    long durationNs = random.nextLong(3_000) * MS;
    switch (random.nextInt(4)) {
      case 0 -> {
        fixture.topology.isolateNodes(node.getInfo().site());
        fixture.world.runFor(durationNs);
        fixture.cluster.getNetwork().heal();
        fixture.world.runFor(1_000 * MS);
      }
      case 1 -> node.getDisk().stallSyncs(durationNs);
      default -> {
        List<SimulatedNode> owners =
            nodes.stream()
                .filter(other ->
                    other.getNode().getPartitionHost().listPartitionIds().stream()
                        .anyMatch(id -> fixture.cluster.findOwner(id) == other))
                .toList();
        SimulatedNode owner = owners.get(random.nextInt(owners.size()));
        owner.losePower();
        fixture.world.runFor(durationNs / 4);
        owner.start();
        fixture.cluster.waitUntil(
            "the node has a map",
            5_000 * MS,
            () -> owner.getNode().getDirectory().getMap() != null);
      }
    }
  }
}
