package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.Graph;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.engine.topology.PartitionSplitter;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.engine.topology.planning.TopologyPlanner;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Site a loses a random series of moves, additions, removals and splits, once or twice. */
@Tag("slow")
final class RandomReconciliationTest {
  /** {@code -Dtieline.first_seed} and {@code -Dtieline.seed_count} select other seeds. */
  static LongStream listSeeds() {
    return RandomSiteLossTest.listSeeds();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void takeoversFromAnOldBackupLoseNothing(long seed) {
    SiteLossFixture fixture = new SiteLossFixture(seed);
    SplittableRandom random = new SplittableRandom(seed);
    applyRandomChanges(fixture, random, random.nextInt(3), false);
    Backup backup = fixture.writeBackup(new HashMap<>());
    applyRandomChanges(fixture, random, random.nextInt(1, 5), false);

    fixture.destroySite("a");
    takeOverSite(fixture, "a", backup);
    if (random.nextBoolean()) {
      fixture.world.runFor(random.nextLong(5_000) * MS);
      fixture.destroySite("b");
      takeOverSite(fixture, "b", backup);
      takeOverSite(fixture, "a", backup);
    }

    fixture.waitUntilFresh(25_000);
    fixture.checkExactAfterReplay(backup.getCompleteUnixMs());
    assertThat(fixture.getStatus().listPartitionsWithLoss()).isEmpty();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void rollbacksEndInTheNewestTopology(long seed) {
    SiteLossFixture fixture = new SiteLossFixture(seed);
    TopologyFixture topology = fixture.topology;
    topology.checksUpdates = false;
    topology.stopRepeatedReadings();
    SplittableRandom random = new SplittableRandom(seed);
    applyRandomChanges(fixture, random, random.nextInt(3), true);
    CompletableFuture<?> change = startRandomChange(fixture, random, true);
    fixture.world.runFor(random.nextLong(1_000) * MS);
    Runnable rollback = topology.captureDisks("a");
    fixture.cluster.waitForResult(change);

    for (int remaining = random.nextInt(1, 3); remaining > 0; remaining--) {
      applyRandomChanges(fixture, random, random.nextInt(1, 5), true);
      fixture.world.runFor(1_000 * MS);
      change = startRandomChange(fixture, random, true);
      fixture.world.runFor(random.nextLong(1_000) * MS);
      boolean finished = change.isDone();
      rollback.run();
      fixture.world.runFor(3_000 * MS);

      Graph graph = topology.buildDraft();
      TopologyPlan repeated =
          fixture.cluster.waitForResult(
              topology
                  .createEditor("c")
                  .applyChange(
                      id -> true,
                      current -> {
                        // Both throw until every site is reachable and reconciled.
                        current.toCompleteGraph();
                        TopologyPlanner.planMove(current, Map.of());
                        return TopologyPlanner.planChange(current, graph);
                      }));
      assertThat(finished && !repeated.diff().listGroups().isEmpty())
          .as("a finished change is lost: %s", repeated.diff().listGroups())
          .isFalse();
      fixture.waitUntilFresh(25_000);
    }
  }

  private static void takeOverSite(SiteLossFixture fixture, String site, Backup backup) {
    fixture.cluster.waitForResult(
        new SiteTakeover(fixture.cluster.createAdminClient("c"), fixture.getMap(), site, backup)
            .takeOverSite());
  }

  private static void applyRandomChanges(
      SiteLossFixture fixture, SplittableRandom random, int changeCount, boolean removesMeters) {
    for (int remaining = changeCount; remaining > 0; remaining--) {
      fixture.cluster.waitForResult(startRandomChange(fixture, random, removesMeters));
    }
  }

  /** Few meters change, so that one often changes several times. */
  private static CompletableFuture<?> startRandomChange(
      SiteLossFixture fixture, SplittableRandom random, boolean removesMeters) {
    GridDraft draft = fixture.topology.draft;
    if (random.nextInt(4) == 0) {
      fixture.cluster.waitForResult(
          new PartitionSplitter(
                  fixture.cluster.createAdminClient("c"), fixture.getMap(), message -> {})
              .splitSite(GridDraft.SITES.get(random.nextInt(2))));
    }
    for (int meter = 0; meter < 3; meter++) {
      if (random.nextBoolean()) {
        draft.transformers[meter] =
            removesMeters && random.nextInt(3) == 0
                ? -1
                : random.nextInt(GridDraft.MAX_TRANSFORMER_COUNT);
      }
    }
    if (random.nextBoolean()) {
      draft.sites[random.nextInt(3)] = GridDraft.SITES.get(random.nextInt(3));
      draft.substations[random.nextInt(8)] = random.nextInt(GridDraft.SUBSTATION_COUNT);
    }
    TopologyEditor editor = fixture.topology.createEditor("c");
    TopologyPlan plan = fixture.topology.planDraft(editor);
    fixture.topology.activateMeters();
    return editor.applyPlan(plan);
  }
}
