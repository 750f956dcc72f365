package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.engine.catalog.operation.PartitionCreator;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A site is destroyed around topology changes, and a node of its standby may fail during the
 * takeover.
 */
@Tag("slow")
final class RandomSiteLossTest {
  /** {@code -Dtieline.first_seed} and {@code -Dtieline.seed_count} select other seeds. */
  static LongStream listSeeds() {
    long firstSeed = Long.getLong("tieline.first_seed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("tieline.seed_count", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  @SuppressWarnings("FutureReturnValueIgnored")
  void everyMeterHasOneOwnerAndExactCountsAfterTheReplay(long seed) {
    SiteLossFixture fixture = new SiteLossFixture(seed);
    TopologyFixture topology = fixture.topology;
    SplittableRandom random = new SplittableRandom(seed);
    String site = random.nextBoolean() ? "a" : "b";
    fixture.world.runFor(random.nextLong(6_000) * MS);
    if (random.nextInt(4) == 0) {
      int partitionId =
          fixture.cluster.locatePartition(
              ActorAddress.parse(site.equals("a") ? "transformer/T0" : "transformer/T4"));
      PartitionCreator.Result created =
          fixture.cluster.waitForResult(
              new PartitionCreator(fixture.cluster.createAdminClient("c"), fixture.getMap())
                  .createPartitions(fixture.getMap().getHomeSite(partitionId), 1, 1));
      fixture.cluster.waitForResult(
          topology
              .createEditor("c")
              .applyChange(
                  id -> true,
                  current ->
                      TopologyPlanner.planMove(
                          current,
                          Map.of(
                              ActorAddress.parse(
                                  site.equals("a") ? "transformer/T0" : "transformer/T4"),
                              created.partitionIds().getFirst()))));
    }
    for (int remaining = random.nextInt(3); remaining > 0; remaining--) {
      moveRandomActors(topology.draft, random);
      topology.applyDraftFrom("c");
    }
    moveRandomActors(topology.draft, random);
    TopologyEditor editor = topology.createEditor("c");
    TopologyPlan plan = topology.planDraft(editor);
    editor.applyPlan(plan);
    fixture.world.runFor(random.nextLong(800) * MS);

    fixture.destroySite(site);
    CompletableFuture<SiteTakeover.Result> takeover = fixture.startTakeover(site);
    if (random.nextBoolean()) {
      SimulatedNode node =
          fixture.cluster.listNodes(site.equals("a") ? "b" : "c").get(random.nextInt(3));
      fixture.world.runFor(random.nextLong(2_000, 2_800) * MS);
      node.losePower();
      fixture.world.runFor(random.nextLong(3_000) * MS);
      node.start();
    }
    SiteTakeover.Result result = fixture.cluster.waitForResult(takeover);

    // The loss may have preceded the commit, so the operator repeats the change once the nodes have
    // reconciled.
    Graph graph = topology.buildDraft();
    long startNs = fixture.world.getTimeNs();
    TopologyPlan repeated =
        fixture.cluster.waitForResult(
            new TopologyEditor(fixture.cluster.createAdminClient("c"), result.map(), "c")
                .applyChange(
                    id -> true,
                    current -> {
                      // Both throw until every site is reachable and reconciled.
                      current.toCompleteGraph();
                      TopologyPlanner.planMove(current, Map.of());
                      return TopologyPlanner.planChange(current, graph);
                    }));
    assertThat(fixture.world.getTimeNs() - startNs).isLessThan(15_000 * MS);
    assertThat(describeDiff(repeated)).isIn(List.of(), describeDiff(plan));
    fixture.waitUntilFresh(12_000);
    fixture.checkExactAfterReplay(result.completeUnixMs());
  }

  private static List<String> describeDiff(TopologyPlan plan) {
    return plan.diff().listGroups().stream()
        .map(group -> group.count() + " " + group.type() + " " + group.kind())
        .toList();
  }

  private static void moveRandomActors(GridDraft draft, SplittableRandom random) {
    draft.transformers[random.nextInt(24)] = random.nextInt(8);
    draft.transformers[random.nextInt(24)] = random.nextInt(GridDraft.MAX_TRANSFORMER_COUNT);
    if (random.nextBoolean()) {
      draft.sites[random.nextInt(8)] = GridDraft.SITES.get(random.nextInt(3));
      draft.substations[random.nextInt(8)] = random.nextInt(GridDraft.SUBSTATION_COUNT);
    }
  }
}
