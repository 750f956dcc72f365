package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.book.Rule;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyDiff;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.StaleReason;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Single changes to the grid of {@link GridDraft}. The fixture checks every update meanwhile. */
final class TopologyChangeTest {
  private final TopologyFixture fixture = new TopologyFixture(1, Map.of(), true);
  private final GridDraft draft = fixture.draft;
  private final SimulatedCluster cluster = fixture.cluster;

  @Test
  void aMoveBetweenSiblingsLeavesTheSubstationsTotalUnchanged() {
    draft.transformers[0] = 1;
    draft.transformers[6] = 4;
    TopologyEditor editor = fixture.createEditor("a");
    CompletableFuture<Boolean> result = editor.applyPlan(fixture.planDraft(editor));
    fixture.runWhileLive(
        4_000,
        "c",
        "substation/S2",
        "region/R1",
        "region_local/R0@c",
        "substation/S1",
        "region/R0");

    assertThat(result).isCompleted();
    assertThat(fixture.mixedUpdateCount).isZero();
    assertThat(fixture.getSnapshot("c", "transformer/T4").getField("meter_count")).isEqualTo(4);
    assertThat(fixture.getSnapshot("c", "substation/S1").getField("silent_meter_count")).isZero();
    fixture.checkConvergence();
  }

  @Test
  void aTransformerMovesToAnotherSiteWithItsCounters() {
    draft.ratingsVa[2] = 1;
    fixture.applyDraft();
    draft.ratingsVa[2] = 0;
    fixture.applyDraft();
    draft.sites[2] = "c";
    fixture.applyDraft();
    fixture.checkConvergence();

    assertThat(fixture.getSnapshot("b", "transformer/T2").getField("overload_count")).isEqualTo(1);
    assertThat(findSite("transformer/T2")).isEqualTo("c");
    assertThat(findSite("substation/S1")).as("no transformer is left in site a").isEqualTo("b");
    assertThat(findSite("region/R0")).isEqualTo("a");
  }

  @Test
  void onlyATransformerMoveRequiresANewProofOfTheRegion() {
    TopologyFixture grid = new TopologyFixture(1, Map.of("region_inputs", "substations"), true);
    grid.draft.transformers[6] = 4;
    assertThat(grid.applyDraft().edits().values()).allMatch(edit -> edit.unprovenViews().isEmpty());

    grid.draft.substations[1] = 2;
    assertThat(grid.applyDraft().edits().values())
        .anyMatch(edit -> edit.unprovenViews().contains(ActorAddress.parse("region/R0")));
    grid.checkConvergence();
  }

  @Test
  void aViewKeepsItsSiteWhenMostOfItsMetersAreElsewhere() {
    draft.transformers[6] = 4;
    TopologyPlan plan = fixture.applyDraft();

    assertThat(findSite("substation/S1")).isEqualTo("a");
    assertThat(plan.diff().listGroups())
        .containsExactly(
            new TopologyDiff.Group(
                "meter",
                TopologyDiff.Kind.MOVED,
                1,
                List.of("M6 from transformer/T2 to transformer/T4")));
  }

  @Test
  void addsAndRemovesActorsOfEveryType() {
    draft.removeTransformer(7);
    draft.transformers[30] = 8;
    draft.regions[2] = 1;
    TopologyPlan plan = fixture.applyDraft();
    fixture.checkConvergence();

    assertThat(plan.diff().getRemovedSourceCount()).isEqualTo(3);
    assertThat(plan.diff().needsConfirmation(true)).isTrue();
    assertThat(cluster.getNewestMap("c").findPinnedView(ActorAddress.parse("substation/S4")))
        .isNull();
  }

  @Test
  void aMeterThatIsAddedAgainStartsEmpty() {
    draft.transformers[0] = -1;
    TopologyDiff removal = fixture.applyDraft().diff();
    assertThat(removal.needsConfirmation(/* listsChanges= */ true)).isFalse();
    assertThat(removal.needsConfirmation(/* listsChanges= */ false)).isTrue();
    fixture.world.runFor(1_000 * MS);
    assertThat(fixture.getSubscription("b", "meter/M0").getState())
        .isEqualTo(ViewSubscription.State.NOT_FOUND);
    draft.transformers[0] = 0;
    TopologyEditor editor = fixture.createEditor("a");
    fixture.checksUpdates = false;
    cluster.waitForResult(editor.applyPlan(fixture.planDraft(editor)));
    fixture.world.runFor(1_000 * MS);

    assertThat(fixture.getSnapshot("b", "meter/M0").getField("reading_count")).isZero();
  }

  @Test
  void aTransformerThatIsRemovedDuringAPartitionIsGoneAfterTheHeal() {
    draft.hasGlobalRegions = false;
    fixture.applyDraft();
    draft.removeTransformer(1);
    TopologyEditor editor = fixture.createEditor("a");
    TopologyPlan plan = fixture.planDraft(editor);
    ChangeStatus change = cluster.waitForResult(editor.commitPlan(plan));
    cluster.getNetwork().isolate("c");
    cluster.waitForResult(editor.waitUntilFinished(plan, change));
    fixture.world.runFor(3_000 * MS);

    assertThat(fixture.getSubscription("c", "transformer/T1").getState())
        .isEqualTo(ViewSubscription.State.PRESENT);
    cluster.getNetwork().heal();
    fixture.checkConvergence();
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMITTED", "FROZEN", "SEALED", "ACTIVATED"})
  @Tag("slow")
  void aChangeThatWaitsForACutSiteLeavesLocalViewsLive(Phase phase) {
    // M1 arrives from site b, and has its gateway in site a. A gateway that is cut off would
    // rightly make it stale.
    draft.transformers[1] = 4;
    fixture.applyDraft();
    fixture.world.runFor(1_000 * MS);
    draft.transformers[0] = 4;
    draft.transformers[1] = 1;
    draft.transformers[3] = 2;
    TopologyEditor editor = fixture.createEditor("c");
    TopologyPlan plan = fixture.planDraft(editor);
    CompletableFuture<Boolean> result = editor.applyPlan(plan);
    waitForPhase(plan, phase);
    cluster.getNetwork().isolate("b");
    fixture.world.runFor(500 * MS);
    if (phase == Phase.COMMITTED) {
      fixture.runWhileLive(
          8_000, "a", "region_local/R0@a", "region_local/R1@a", "substation/S0", "transformer/T0");
    } else {
      // M0 is frozen in T0 until site a activates, and M1 in T1 afterward. M3 completes its move.
      String liveView = phase == Phase.FROZEN ? "transformer/T1" : "transformer/T0";
      for (int second = 1; second <= 8; second++) {
        long readingCount = fixture.getSnapshot("a", "substation/S0").getField("reading_count");
        fixture.runWhileLive(1_000, "a", "region_local/R1@a", "transformer/T2", liveView);
        checkOneMeterInTransit("region_local/R0@a", second * 1_000);
        checkOneMeterInTransit("substation/S0", second * 1_000);
        assertThat(fixture.getSnapshot("a", "substation/S0").getField("reading_count"))
            .isGreaterThan(readingCount);
      }
    }
    // One meter of this view has its gateway in site a. The others keep being saved and shown.
    String cutFeedView = "region_local/R0@b";
    long readingCount = fixture.getSnapshot("b", cutFeedView).getField("reading_count");
    fixture.runWhileLive(1_000, "b", "region_local/R1@b");
    assertThat(fixture.getFreshness("b", cutFeedView).reason()).isEqualTo(StaleReason.FEED_BEHIND);
    assertThat(fixture.getSnapshot("b", cutFeedView).getField("unreachable_meter_count")).isOne();
    assertThat(fixture.getSnapshot("b", cutFeedView).getField("held_meter_count")).isOne();
    assertThat(fixture.getSnapshot("b", cutFeedView).getField("reading_count"))
        .isGreaterThan(readingCount);

    assertThat(result).isNotDone();
    cluster.getNetwork().heal();
    cluster.waitForResult(result);
    fixture.checkConvergence();
  }

  /** One meter is over 10% of each view of this grid. */
  private void checkOneMeterInTransit(String view, long minFeedAgeMs) {
    assertThat(fixture.getFreshness("a", view).reason()).isEqualTo(StaleReason.FEED_BEHIND);
    assertThat(fixture.getFreshness("a", view).feedAgeMs())
        .matches(ageMs -> ageMs == Freshness.UNKNOWN || ageMs >= minFeedAgeMs);
    assertThat(fixture.getSnapshot("a", view).getField("unreachable_meter_count")).isOne();
    assertThat(fixture.getSnapshot("a", view).getField("held_meter_count")).isOne();
  }

  @Test
  void theNodesFinishAChangeWhoseCommandAndCoordinatorCrashed() {
    draft.sites[0] = "b";
    AdminClient admin = cluster.createAdminClient("a");
    TopologyEditor editor = fixture.createEditor(admin);
    TopologyPlan plan = fixture.planDraft(editor);
    editor.applyPlan(plan);
    int coordinatorId = waitForPhase(plan, Phase.FROZEN);
    ((SimulatedLoop) admin.getLoop()).crash(true);
    Objects.requireNonNull(cluster.findOwner(coordinatorId)).losePower();
    waitForPhase(plan, Phase.FINISHED);
    fixture.checkConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60, 150, 250})
  void ofTwoConcurrentChangesAtMostOneIsApplied(int delayMs) {
    TopologyEditor firstEditor = fixture.createEditor("a");
    TopologyEditor secondEditor = fixture.createEditor("b");
    draft.transformers[30] = 0;
    CompletableFuture<Boolean> first = firstEditor.applyPlan(fixture.planDraft(firstEditor));
    fixture.world.runFor(delayMs * MS);
    draft.transformers[30] = 7;
    Graph secondGraph = fixture.recordDraft();
    CompletableFuture<Boolean> second =
        secondEditor
            .readTopology()
            .thenCompose(current ->
                secondEditor.applyPlan(TopologyPlanner.planChange(current, secondGraph)));
    cluster.waitUntil("both commands end", 30_000 * MS, () -> first.isDone() && second.isDone());

    assertThat(first.isCompletedExceptionally() && second.isCompletedExceptionally()).isFalse();
    assertThat(cluster.waitForResult(firstEditor.readTopology()).toGraph().countSources())
        .isEqualTo(25);
    fixture.applyDraft();
    fixture.checkConvergence();
  }

  @Test
  void refusesAPlanAfterAnotherChange() {
    TopologyEditor editor = fixture.createEditor("a");
    draft.transformers[30] = 7;
    TopologyPlan outdated = fixture.planDraft(editor);
    draft.transformers[30] = 0;
    fixture.applyDraft();

    assertThatThrownBy(() -> cluster.waitForResult(editor.applyPlan(outdated)))
        .hasMessageContaining("another topology change");
    fixture.checkConvergence();
  }

  @Test
  void refusesToRemoveTheViewOfARule() {
    TopologyEditor editor = fixture.createEditor("a");
    draft.removeTransformer(0);
    TopologyPlan earlierPlan = fixture.planDraft(editor);
    Rule rule =
        new Rule(
            "shed-t0",
            ActorAddress.parse("transformer/T0"),
            "power_w",
            1_000,
            800,
            0,
            false,
            "",
            5_000);
    cluster.waitForResult(
        new RuleAdministration(cluster.createAdminClient("a"), cluster.getNewestMap("a"))
            .replaceRules(List.of(rule)));

    assertThatThrownBy(() -> fixture.planDraft(editor))
        .hasMessageContaining("rule shed-t0 watches transformer/T0");
    assertThatThrownBy(() -> cluster.waitForResult(editor.applyPlan(earlierPlan)))
        .hasMessageContaining("rule shed-t0 watches transformer/T0");
    draft.copyFrom(new GridDraft());
    draft.transformers[0] = 4;
    fixture.applyDraft();
    fixture.checkConvergence();
  }

  /** Waits until the coordinator has reached {@code phase}, and returns its id. */
  private int waitForPhase(TopologyPlan plan, Phase phase) {
    int coordinatorId = plan.edits().keySet().iterator().next();
    fixture.waitForPhase(plan, coordinatorId, phase);
    return coordinatorId;
  }

  private String findSite(String view) {
    return cluster
        .getNewestMap("a")
        .getHomeSite(cluster.locatePartition(ActorAddress.parse(view)))
        .name();
  }
}
