package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.protocol.link.Freshness;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Views stay fresh and keep updating while transformers move as in the storm benchmark. */
final class CutOverTest {
  private static final int MOVE_COUNT = 12;

  /** Less than a round trip between sites more than without a change. */
  private static final long MAX_UPDATE_GAP_MS = 90;

  @Test
  void noViewIsStaleWithoutFaults() {
    MovingGrid grid = new MovingGrid(2);
    grid.startChange(MOVE_COUNT);
    grid.finishChange();

    assertThat(grid.staleReadCounts).as("%s", grid).isEmpty();
    assertThat(grid.maxRegionUpdateGapMs).as("%s", grid).isLessThan(MAX_UPDATE_GAP_MS);
  }

  /** Site d owns no region. It activates last, and its rows are late throughout. */
  @Test
  void regionsKeepUpdatingWhileOneSiteHasNotActivated() {
    MovingGrid grid = new MovingGrid(1);
    grid.startChange(MOVE_COUNT);
    grid.readUntilPhase("site-a", Phase.ACTIVATED);
    grid.cluster.listNodes("site-d").forEach(node -> node.getDisk().stallSyncs(400 * MS));
    grid.finishChange();

    assertThat(grid.phaseTimesMs.get(Phase.ACTIVATED))
        .as("%s", grid)
        .matches(timesMs -> timesMs.getLast() - timesMs.getFirst() > 350);
    assertThat(grid.staleReadCounts.keySet())
        .as("%s", grid)
        .noneMatch(key -> key.startsWith("region"));
    assertThat(grid.maxRegionUpdateGapMs).as("%s", grid).isLessThan(MAX_UPDATE_GAP_MS);
  }

  @Test
  void aPowerLossBeforeTheActivationMakesNoRegionStale() {
    MovingGrid grid = new MovingGrid(1);
    grid.startChange(MOVE_COUNT);
    grid.readUntilPhase("site-d", Phase.SEALED);
    grid.cluster.listNodes("site-d").getFirst().losePower();
    grid.finishChange();

    assertThat(grid.staleReadCounts.keySet())
        .as("%s", grid)
        .noneMatch(key -> key.startsWith("region"));
  }

  @Test
  void readingsThatLookForTheirNewOwnerHoldBackNoOtherTransformerOfTheirFormerPartition() {
    MovingGrid grid = new MovingGrid(1, 500);
    grid.cluster
        .getNetwork()
        .addRule(
            (from, to) ->
                grid.gatewayNames.contains(from.getHost())
                    && !from.getPeer().site().equals(to.getPeer().site()),
            _ -> PathConditions.withDelay(400 * MS));
    grid.startChange(MOVE_COUNT);
    grid.finishChange();
    grid.readFor(1_000);

    assertThat(grid.maxAgesMs.get("moved transformer")).as("%s", grid).isGreaterThan(1_000);
    assertThat(grid.maxFeedAgesMs.get("transformer")).as("%s", grid).isLessThan(400);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUnnamedWriterThatClosesAfterItsMetersExportLeavesNoFeed(boolean exitsBeforeActivation) {
    TopologyFixture fixture = new TopologyFixture(1, Map.of(), false);
    fixture.checksCounts = false;
    fixture.getGateway("b").stop();
    SimulatedClient client = fixture.cluster.addClient("b");
    fixture.world.runFor(500 * MS);
    IngestStream stream =
        client.getIngestRouter().openStream(0, FeedToken.UNNAMED_FEED, false, (_, _) -> {});
    EventBuffer events = new EventBuffer(3);
    events.addEvent("M12", 0, 1_000, 1_000, MeterGateway.createFields(12), 0);
    stream.offer(events, 0);
    fixture.world.runFor(500 * MS);
    assertThat(fixture.getFreshness("a", "meter/M12").feedAgeMs()).isNotNegative();
    int originId = fixture.cluster.locatePartition(ActorAddress.parse("meter/M12"));
    fixture.draft.sites[4] = "c";
    fixture.cluster.listNodes("a").forEach(node -> node.getDisk().setSyncLatency(80 * MS, 80 * MS));
    TopologyEditor editor = fixture.createEditor("a");
    TopologyPlan plan = fixture.planDraft(editor);
    CompletableFuture<?> change = editor.applyPlan(plan);
    fixture.waitForPhase(plan, originId, Phase.SEALED);

    stream.close();
    if (exitsBeforeActivation) {
      fixture.cluster.listNodes("a").forEach(node -> node.getDisk().stallSyncs(3_000 * MS));
      fixture.world.runFor(2_000 * MS);
      client.kill();
    }
    fixture.cluster.waitForResult(change);
    fixture.world.runFor(3_000 * MS);

    assertThat(fixture.getFreshness("a", "meter/M12").reason()).isNull();
    assertThat(fixture.getFreshness("a", "meter/M12").feedAgeMs()).isEqualTo(Freshness.UNKNOWN);
  }

  /** The last row of such a transformer at its origin is no row of the new topology. */
  @Test
  void aMeterThatChangesBetweenMovingTransformersCountsOnce() {
    TopologyFixture fixture = new TopologyFixture(1, Map.of(), true);
    fixture.cluster.listNodes("c").forEach(node -> node.getDisk().setSyncLatency(80 * MS, 80 * MS));
    fixture.draft.sites[4] = "c";
    fixture.draft.sites[6] = "a";
    fixture.draft.transformers[12] = 6;

    fixture.applyDraft();

    fixture.checkConvergence();
  }
}
