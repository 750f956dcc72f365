package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.testkit.runtime.PathConditions;
import java.util.Map;
import org.junit.jupiter.api.Test;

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
