package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.topology.PartitionSplitter;
import io.tieline.engine.topology.TopologyEditor;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No view is stale in any site while actors move, with a round trip of 40 ms between sites. */
final class LiveMoveTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void transformersMoveWithinAndBetweenSites(long seed) {
    TopologyFixture fixture = new TopologyFixture(seed, Map.of(), true);
    fixture.world.runFor(seed * 37 * MS);
    fixture.draft.sites[0] = "c";
    fixture.draft.substations[0] = 2;
    fixture.draft.sites[5] = "a";
    fixture.draft.substations[1] = 1;
    fixture.draft.substations[2] = 0;
    TopologyEditor editor = fixture.createEditor("a");

    checkLiveDuring(fixture, editor.applyPlan(fixture.planDraft(editor)));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aSiteIsSplit(long seed) {
    TopologyFixture fixture = new TopologyFixture(seed, Map.of(), true);

    checkLiveDuring(
        fixture,
        new PartitionSplitter(
                fixture.cluster.createAdminClient("a"), fixture.cluster.getNewestMap("a"), _ -> {})
            .splitSite("a"));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aSiteMoves(long seed) {
    SiteLossFixture fixture = new SiteLossFixture(seed);
    // The site is suspended while its checkpoints are encoded and decoded.
    fixture.world.disableSlowTasks();

    checkLiveDuring(fixture.topology, fixture.startMove("a", "b"));
  }

  private static void checkLiveDuring(TopologyFixture fixture, CompletableFuture<?> operation) {
    Set<ActorAddress> views = GridDraft.computeMasks(fixture.buildDraft()).keySet();
    for (int remainingMs = 1_500; remainingMs > 0; remainingMs -= operation.isDone() ? 10 : 0) {
      fixture.world.runFor(10 * MS);
      for (ActorAddress view : views) {
        for (String site : GridDraft.SITES) {
          // A view that the operation adds has no copy yet.
          if (fixture.getSubscription(site, view.toString()).getSnapshot() != null) {
            assertThat(fixture.getFreshness(site, view.toString()).reason())
                .as("%s in %s", view, site)
                .isNull();
          }
        }
      }
    }
    operation.join();
    fixture.checkConvergence();
  }
}
