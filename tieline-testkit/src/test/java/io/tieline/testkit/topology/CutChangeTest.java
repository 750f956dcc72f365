package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.api.Graph;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.topology.PartitionSplitter;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.protocol.link.StaleReason;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Changes to the grid of {@link GridDraft} that start while site c is cut off from a and b. */
@Tag("slow")
final class CutChangeTest {
  private final TopologyFixture fixture = new TopologyFixture(1, Map.of(), true);
  private final GridDraft draft = fixture.draft;
  private final SimulatedCluster cluster = fixture.cluster;

  @Test
  void bothSidesApplyTheirPartsOfOneFile() {
    cluster.getNetwork().isolate("c");
    draft.transformers[0] = 4;
    draft.transformers[3] = -1;
    // Both regions are owned in site a.
    draft.transformers[18] = 7;

    assertThat(fixture.applyDraftFrom("b").pendingSites()).containsExactly("c");
    assertThat(fixture.applyDraftFrom("c").pendingSites()).containsExactly("a", "b");

    fixture.activateMeters();
    fixture.world.runFor(1_500 * MS);
    fixture.checkSaving(0, 18);
    fixture.runWhileLive(1_000, "b", "region_local/R0@a", "region_local/R0@b", "transformer/T4");
    fixture.runWhileLive(1_000, "c", "region_local/R0@c", "region_local/R1@c");
    assertThat(fixture.getSnapshot("c", "region_local/R1@c").getField("meter_count")).isEqualTo(4);
    checkRepair();
  }

  @Test
  void aRegionAcrossTheCutGainsAndLosesTransformersAfterTheHeal() {
    cluster.getNetwork().isolate("a");
    draft.sites[8] = "c";
    draft.substations[8] = 2;
    draft.transformers[30] = 8;
    draft.sites[9] = "c";
    draft.substations[9] = 4;
    Arrays.fill(draft.transformers, 21, 24, 9);

    assertThat(fixture.applyDraftFrom("b").pendingSites()).isEmpty();

    fixture.activateMeters();
    fixture.world.runFor(1_500 * MS);
    assertThat(fixture.getSnapshot("c", "region_local/R0@c").getField("meter_count")).isEqualTo(4);
    checkRepair();
  }

  /** The fixture checks that no fresh copy of R0 has M18 in both S0 and S2. */
  @Test
  void aRegionDistrustsASubstationThatTheChangeSkipsAlthoughItsSiteIsBack() {
    GridDraft spanning = new GridDraft();
    // S2 is owned in site b and links T6 of site c. R0 is owned in site a.
    spanning.substations[4] = 2;
    spanning.substations[5] = 2;
    TopologyFixture grid =
        new TopologyFixture(1, Map.of("region_inputs", "substations"), false, spanning);
    grid.cluster.getNetwork().isolate("b");
    spanning.transformers[18] = 0;
    TopologyEditor editor = grid.createEditor("a");
    TopologyPlan plan = grid.planDraft(editor);
    grid.cluster.getNetwork().heal();
    grid.world.runFor(2_000 * MS);

    // Site c activates later than site a, and until then T6 has M18 and a valid proof.
    grid.cluster
        .getNetwork()
        .addRule(
            SimulatedNetwork.selectPaths(List.of("c"), List.of("c")),
            conditions -> PathConditions.withDelay(40 * MS));
    grid.cluster.waitForResult(editor.applyPlan(plan));
    grid.healAndWaitForRepair();
    grid.checkConvergence();
  }

  @Test
  void aMoveAcrossTheCutWaitsForTheHeal() {
    cluster.getNetwork().isolate("c");
    draft.transformers[0] = 6;
    Graph graph = fixture.recordDraft();

    assertThatThrownBy(() -> fixture.applyDraftFrom("a"))
        .hasMessage("waiting for the unreachable sites [c]: meter/M0 moves from site a to c");
    assertThatThrownBy(() -> fixture.applyDraftFrom("c"))
        .hasMessageContaining("adding meter/M0 needs more than half of the sites");
    CompletableFuture<TopologyPlan> result =
        fixture
            .createEditor("a")
            .applyChange(id -> true, current -> TopologyPlanner.planChange(current, graph));
    fixture.runWhileLive(8_000, "a", "transformer/T0");
    fixture.checkSaving(0);
    assertThat(result).isNotDone();

    cluster.getNetwork().heal();
    cluster.waitForResult(result);
    checkRepair();
  }

  @Test
  void theLargerSideDoesNotAddAMeterThatTheCutSiteHas() {
    cluster.getNetwork().isolate("c");
    draft.transformers[18] = 0;

    assertThatThrownBy(() -> fixture.applyDraftFrom("a"))
        .hasMessageContaining("meter/M18 is new here and may be in one of them");
  }

  @Test
  void theLargerSideDoesNotAddAMeterThatTheCutSiteHasJustGot() {
    // R1 is left with S4 alone, so a change of T7 edits only site c.
    draft.regions[3] = 0;
    draft.hasGlobalRegions = false;
    fixture.applyDraft();
    draft.transformers[30] = 7;
    TopologyEditor editor = fixture.createEditor("c");
    TopologyPlan plan = fixture.planDraft(editor);
    CompletableFuture<Boolean> result = editor.applyPlan(plan);
    fixture.waitForPhase(plan, plan.edits().keySet().iterator().next(), Phase.PREPARED);
    cluster.getNetwork().isolate("c");
    cluster.waitForResult(result);
    draft.transformers[30] = 0;

    assertThatThrownBy(() -> fixture.applyDraftFrom("a"))
        .hasMessageContaining("meter/M30 may be in site c, whose last change is not known here");
  }

  @Test
  void aGlobalRegionIsStaleAndKeepsMovingOnEachSideOfACut() {
    cluster.getNetwork().isolate("c");
    fixture.world.runFor(2_000 * MS);

    for (String site : GridDraft.SITES) {
      String view = "region_global/R0@" + site;
      long readingCount = fixture.getSnapshot(site, view).getField("reading_count");
      long cutInputCount =
          draft.buildGraph(Map.of()).views().stream()
              .filter(local -> local.address().toString().startsWith("region_local/R0@"))
              .filter(local -> local.site().equals("c") != site.equals("c"))
              .mapToLong(local -> local.inputs().size())
              .sum();
      fixture.world.runFor(1_000 * MS);
      assertThat(fixture.getFreshness(site, view).reason())
          .isEqualTo(StaleReason.INPUT_UNREACHABLE);
      assertThat(fixture.getSnapshot(site, view).getField("reading_count"))
          .isGreaterThan(readingCount);
      assertThat(fixture.getSnapshot(site, view).getField("meter_count")).isEqualTo(15);
      assertThat(fixture.getSnapshot(site, view).getField("stale_input_count"))
          .isEqualTo(cutInputCount);
    }
    checkRepair();
  }

  @Test
  void aRegionThatIsAddedDuringACutGetsTheCutSitesGlobalViewLater() {
    Arrays.fill(draft.regions, 0);
    draft.substations[3] = 1;
    draft.substations[5] = 1;
    fixture.applyDraft();
    fixture.world.runFor(2_000 * MS);
    cluster.getNetwork().isolate("c");
    draft.transformers[30] = 8;
    draft.sites[8] = "a";
    draft.substations[8] = 3;
    draft.regions[3] = 1;

    assertThat(fixture.applyDraftFrom("a").pendingSites()).containsExactly("c");
    assertThat(fixture.applyDraftFrom("a").edits()).isEmpty();
    cluster.getNetwork().heal();
    fixture.world.runFor(5_000 * MS);
    fixture.applyDraft();
    fixture.checkConvergence();
  }

  @Test
  void aSubstationKeepsTheSitesThatItSpansAcrossTheCut() {
    cluster.getNetwork().isolate("c");
    // R0@a links S0, and must not come to include a transformer of site c.
    draft.substations[6] = 0;

    assertThatThrownBy(() -> fixture.applyDraftFrom("c"))
        .hasMessageContaining("substation/S0 gains or loses a site's last input across the cut");
  }

  @Test
  void aSiteSplitsItsPartitionsWhileItIsCutOff() {
    cluster.getNetwork().isolate("b");
    int partitionId = cluster.getNewestMap("b").getSites().get(1).partitions().getFirst().id();

    cluster.waitForResult(
        new PartitionSplitter(cluster.createAdminClient("b"), cluster.getNewestMap("b"), line -> {})
            .splitPartition(partitionId, 2));

    fixture.world.runFor(1_500 * MS);
    fixture.checkSaving(12, 15);
    fixture.runWhileLive(1_000, "b", "region_local/R0@b", "region_local/R1@b");
    checkRepair();
  }

  private void checkRepair() {
    fixture.healAndWaitForRepair();
    assertThat(fixture.planDraft(fixture.createEditor("a")).edits()).isEmpty();
    fixture.checkConvergence();
  }
}
