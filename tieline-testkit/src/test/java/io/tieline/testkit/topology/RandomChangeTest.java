package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;

import io.tieline.core.topology.TopologyEditor;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random changes, while nodes crash, the network splits and the command is killed. */
final class RandomChangeTest {
  private static final int CHANGE_COUNT = 5;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("topology.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("topology.seeds", 8));
  }

  @ParameterizedTest(name = "-Dtest=RandomChangeTest -Dtopology.firstSeed={0} -Dtopology.seeds=1")
  @MethodSource("listSeeds")
  void keepsEveryFreshViewExact(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    TopologyFixture fixture =
        new TopologyFixture(
            seed,
            Map.of("region_inputs", random.nextBoolean() ? "transformers" : "substations"),
            random.nextBoolean());
    for (int change = 0; change < CHANGE_COUNT; change++) {
      fixture.draft.editRandomly(random);
      AdminClient admin = fixture.cluster.createAdminClient(selectSite(random));
      TopologyEditor editor = fixture.createEditor(admin);
      CompletableFuture<Boolean> result = editor.applyPlan(fixture.planDraft(editor));
      for (int remaining = random.nextInt(4); remaining > 0 && !result.isDone(); remaining--) {
        fixture.world.runFor(random.nextLong(700) * MS);
        injectFault(fixture, random, (SimulatedLoop) admin.getLoop());
      }
      fixture.cluster.waitUntil(
          "all nodes are ready",
          30_000 * MS,
          () -> fixture.cluster.listNodes().stream().allMatch(SimulatedNode::isReady));
      if (((SimulatedLoop) admin.getLoop()).isAlive()) {
        fixture.cluster.waitForResult(result);
      } else {
        // The killed command's last requests are delivered, or dropped, before the next one reads.
        fixture.world.runFor(2_000 * MS);
      }
      fixture.applyDraft();
    }
    fixture.checkConvergence();
  }

  private static void injectFault(
      TopologyFixture fixture, RandomGenerator random, SimulatedLoop command) {
    SimulatedCluster cluster = fixture.cluster;
    SimulatedNode node = cluster.listNodes().get(random.nextInt(cluster.listNodes().size()));
    switch (random.nextInt(7)) {
      case 0 -> node.kill();
      case 1 -> node.losePower();
      case 2 -> cluster.listNodes(node.getSite()).forEach(SimulatedNode::losePower);
      case 3 -> cluster.getNetwork().isolate(node.getName());
      case 4 -> cluster.getNetwork().isolate(node.getSite());
      case 5 ->
          cluster
              .getNetwork()
              .block(
                  SimulatedNetwork.selectPaths(
                      List.of(node.getSite()), List.of(selectSite(random))));
      default -> command.crash(true);
    }
    fixture.world.runFor(random.nextLong(2_500) * MS);
    cluster.getNetwork().heal();
    cluster.listNodes().forEach(SimulatedNode::start);
  }

  private static String selectSite(RandomGenerator random) {
    return GridDraft.SITES.get(random.nextInt(GridDraft.SITES.size()));
  }
}
