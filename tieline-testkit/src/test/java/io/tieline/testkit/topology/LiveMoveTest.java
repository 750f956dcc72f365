package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.topology.PartitionSplitter;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.RowTable;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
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

  /** The move edits site a only because its {@code region_global} views link the other sites. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void viewsOfAnUninvolvedSiteKeepTheirProofs(long seed) {
    TopologyFixture fixture = new TopologyFixture(seed, Map.of(), true);
    fixture.cluster.waitForResult(
        new PartitionSplitter(
                fixture.cluster.createAdminClient("a"), fixture.cluster.getNewestMap("a"), _ -> {})
            .splitSite("a"));
    fixture.world.runFor(3_000 * MS);
    fixture.draft.sites[4] = "c";
    fixture.draft.sites[7] = "b";
    TopologyEditor editor = fixture.createEditor("a");

    TopologyPlan plan = fixture.planDraft(editor);
    List<ActorAddress> views =
        Stream.of("region_local/R0@a", "region_local/R1@a").map(ActorAddress::parse).toList();
    Map<ActorAddress, Integer> partitionIds = plan.base().locateViews();

    CompletableFuture<?> move = editor.applyPlan(plan);

    // A reader gets whichever proof the owner has at a flush, so this checks after every task.
    fixture.cluster.waitUntil(
        "the move has finished",
        10_000 * MS,
        () -> {
          views.forEach(view ->
              assertThat(
                      readOwnerProof(fixture, requireNonNull(partitionIds.get(view)), view)
                          .hasFeedTime())
                  .as("%s has a feed time", view)
                  .isTrue());
          return move.isDone();
        });
    move.join();
  }

  private static Proof readOwnerProof(TopologyFixture fixture, int partitionId, ActorAddress view) {
    SimulatedNode owner = requireNonNull(fixture.cluster.findOwner(partitionId));
    RowTable table = requireNonNull(owner.getNode().getPartitionHost().findOwnedTable(partitionId));
    int slot = table.acquire(view);
    Proof proof = table.getProof(table.getProofGroup(slot));
    table.release(slot);
    return proof;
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
