package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.ClusterTopology;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random changes, while nodes crash, the network splits and the command is killed. */
@Tag("slow")
final class RandomChangeTest {
  private static final int CHANGE_COUNT = 5;
  private static final int CUT_COUNT = 3;
  private static final int MAX_FILE_COUNT = 40;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("topology.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("topology.seeds", 8));
  }

  @ParameterizedTest(name = "-Dtest=RandomChangeTest -Dtopology.firstSeed={0} -Dtopology.seeds=1")
  @MethodSource("listSeeds")
  void keepsEveryFreshViewExact(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    TopologyFixture fixture = createFixture(seed, random);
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

  /** Each side of a cut tries random files, and nobody applies one after the heal. */
  @ParameterizedTest(name = "-Dtest=RandomChangeTest -Dtopology.firstSeed={0} -Dtopology.seeds=1")
  @MethodSource("listSeeds")
  void mergesTheChangesOfBothSidesOfACut(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    TopologyFixture fixture = createFixture(seed, random);
    int appliedCount = 0;
    for (int cut = 0; cut < CUT_COUNT; cut++) {
      String isolated = selectSite(random);
      fixture.cluster.getNetwork().isolate(isolated);
      GridDraft before = new GridDraft();
      before.copyFrom(fixture.draft);
      GridDraft merged = new GridDraft();
      merged.copyFrom(before);
      for (List<String> side :
          List.of(
              List.of(isolated),
              GridDraft.SITES.stream().filter(site -> !site.equals(isolated)).toList())) {
        if (applyRandomFile(fixture, random, before, side)) {
          merged.copySites(fixture.draft, side);
          appliedCount++;
        }
      }
      fixture.draft.copyFrom(merged);
      fixture.recordDraft();
      fixture.activateMeters();
      if (random.nextBoolean()) {
        fixture.cluster.getNetwork().heal();
        fixture.world.runFor(random.nextLong(2_500) * MS);
        injectFault(
            fixture, random, (SimulatedLoop) fixture.cluster.createAdminClient("a").getLoop());
      }
      fixture.healAndWaitForRepair();
      TopologyPlan plan = fixture.planDraft(fixture.createEditor("a"));
      assertThat(plan.edits().keySet()).as("edits for %s", plan.diff().listGroups()).isEmpty();
    }
    assertThat(appliedCount).isPositive();
    fixture.checkConvergence();
  }

  /** Applies the first random edit of {@code side} that the planner allows, if there is one. */
  private static boolean applyRandomFile(
      TopologyFixture fixture, RandomGenerator random, GridDraft before, List<String> side) {
    TopologyEditor editor = fixture.createEditor(side.getFirst());
    ClusterTopology current = fixture.cluster.waitForResult(editor.readTopology());
    for (int attempt = 0; attempt < MAX_FILE_COUNT; attempt++) {
      GridDraft edited = new GridDraft();
      edited.copyFrom(before);
      edited.editRandomly(random);
      fixture.draft.copyFrom(before);
      fixture.draft.copySites(edited, side);
      TopologyPlan plan;
      try {
        plan = TopologyPlanner.planChange(current, fixture.buildDraft());
      } catch (AdminException needsBothSides) {
        continue;
      }
      // A file that gives the other side something new would be applied only in part.
      if (!plan.isEmpty() && plan.pendingSites().isEmpty()) {
        fixture.recordDraft();
        return fixture.cluster.waitForResult(editor.applyPlan(plan));
      }
    }
    return false;
  }

  private static TopologyFixture createFixture(long seed, RandomGenerator random) {
    return new TopologyFixture(
        seed,
        Map.of("region_inputs", random.nextBoolean() ? "transformers" : "substations"),
        random.nextBoolean());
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
