package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.change.ChangeCommands;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.link.ViewStatus;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All disks of one site return to a time before or during a change that the other sites keep. */
@Tag("slow")
final class RolledBackChangeTest {
  private final TopologyFixture fixture =
      new TopologyFixture(1, Map.of(), true, new GridDraft(), true);

  RolledBackChangeTest() {
    // Readings that the rollback loses would fail the fixture's counts.
    fixture.checksUpdates = false;
    fixture.stopRepeatedReadings();
  }

  @ParameterizedTest
  @CsvSource({"a, false", "b, false", "a, true", "b, true"})
  void theNodesRestoreTheNewestTopologyAndNoViewMixesTwo(String site, boolean movesTransformer) {
    Map<ActorAddress, Long> oldMasks = GridDraft.computeMasks(fixture.buildDraft());
    Runnable rollback = fixture.captureDisks(site);
    fixture.draft.transformers[0] = 4;
    fixture.draft.sites[1] = movesTransformer ? "b" : "a";
    long countBeforeMove = fixture.getSnapshot("c", "meter/M0").getField("reading_count");
    fixture.applyDraft();
    fixture.world.runFor(1_000 * MS);
    Map<ActorAddress, Long> masks = GridDraft.computeMasks(fixture.buildDraft());

    rollback.run();
    int sentCount = fixture.getGateway("a").getSentCount(0);
    for (int elapsedMs = 0; elapsedMs < 8_000; elapsedMs += 100) {
      fixture.world.runFor(100 * MS);
      masks.forEach((view, mask) -> {
        if (fixture.getSubscription("c", view.toString()).getSnapshot() != null
            && fixture.getFreshness("c", view.toString()).reason() == null) {
          assertThat(fixture.getSnapshot("c", view.toString()).getField("power_w"))
              .as("%s", view)
              .isIn(mask, oldMasks.get(view));
        }
      });
    }
    int laterCount = fixture.getGateway("a").getSentCount(0) - sentCount;
    checkReconciled();
    assertThat(fixture.getSnapshot("c", "meter/M0").getField("reading_count"))
        .isGreaterThanOrEqualTo(countBeforeMove + laterCount);
  }

  @Test
  void aCommandWhoseStagedEditIsRolledBackCanPlanAgain() {
    fixture.draft.transformers[0] = 4;
    TopologyEditor editor = fixture.createEditor("c");
    TopologyPlan plan = fixture.planDraft(editor);
    int coordinatorId = plan.edits().keySet().iterator().next();
    CompletableFuture<?> commit = editor.commitPlan(plan);
    waitForPhase(coordinatorId, Phase.LOCKED);
    Runnable rollback = fixture.captureDisks("a");
    plan.edits().keySet().stream()
        .filter(id -> PartitionInfo.getSiteIndex(id) == 0)
        .forEach(id -> waitForPhase(id, Phase.PREPARED));
    fixture.world.runFor(5 * MS);

    rollback.run();

    fixture.cluster.waitUntil("the refusal", 20_000 * MS, commit::isDone);
    assertThat(commit.exceptionNow())
        .isInstanceOf(AdminException.class)
        .hasMessageContaining(ChangeCommands.LOST_EDIT_MESSAGE);
    fixture.applyDraft();
    checkReconciled();
  }

  private void waitForPhase(int partitionId, Phase phase) {
    PartitionHost host =
        Objects.requireNonNull(fixture.cluster.findOwner(partitionId)).getNode().getPartitionHost();
    PartitionState state = Objects.requireNonNull(host.findOwnedState(partitionId));
    fixture.cluster.waitUntil(
        "the phase " + phase, 5_000 * MS, () -> state.getChange().getStatus().phase() == phase);
  }

  @Test
  void aSiteThatIsRolledBackDuringACutServesOnlyOnceItCanReconcile() {
    Runnable rollback = fixture.captureDisks("a");
    fixture.draft.transformers[0] = 4;
    fixture.applyDraft();
    fixture.isolateNodes("a");

    rollback.run();

    assertThat(
            fixture.world.runUntil(
                () -> SiteLossFixture.acceptsEvents(fixture.cluster.listNodes("a")), 15_000 * MS))
        .isFalse();
    fixture.cluster.getNetwork().heal();
    fixture.world.runFor(8_000 * MS);
    checkReconciled();
  }

  /**
   * Site a cannot learn that M0 has left it, and a restarted gateway that reaches both sides finds
   * M0 there.
   */
  @Test
  void aGatewayThatWritesToTheObsoleteCopyDoesNotKeepTheOtherFresh() {
    Runnable rollback = fixture.captureDisks("a");
    fixture.draft.transformers[0] = 4;
    fixture.applyDraft();
    fixture.world.runFor(1_000 * MS);
    fixture.isolateNodes("a");
    rollback.run();
    fixture.cluster.confirmSite(fixture.cluster.listNodes("a").getFirst());
    fixture.world.runFor(2_000 * MS);

    fixture.getGateway("a").restart();
    fixture.checkFeedAge("c", "meter/M0", 3_000);
    fixture.checkSaving(0, 1, 3);
    assertThat(fixture.getFreshness("c", "transformer/T4").status()).isNotEqualTo(ViewStatus.FRESH);

    long frozenCount = fixture.getSnapshot("c", "meter/M0").getField("reading_count");
    fixture.cluster.getNetwork().heal();
    fixture.cluster.waitUntil(
        "T4 is fresh",
        10_000 * MS,
        () -> fixture.getFreshness("c", "transformer/T4").status() == ViewStatus.FRESH);
    assertThat(fixture.getSnapshot("b", "meter/M0").getField("reading_count"))
        .isGreaterThan(frozenCount);
    fixture.world.runFor(2_000 * MS);
    checkReconciled();
  }

  @Test
  void aMeterThatIsMovingBackReplacesItsObsoleteCopy() {
    Runnable rollback = fixture.captureDisks("a");
    int transformer = fixture.draft.transformers[0];
    fixture.draft.transformers[0] = 4;
    fixture.applyDraft();
    fixture.world.runFor(3_000 * MS);
    fixture.draft.transformers[0] = transformer;
    applyDraftUntil(1, Phase.FROZEN);
    rollback.run();
    waitUntilFresh();
    checkReconciled();
    int sentCount = fixture.getGateway("a").getSentCount(0);
    fixture.world.runFor(1_000 * MS);
    assertThat(fixture.getSnapshot("c", "meter/M0").getField("reading_count"))
        .isGreaterThanOrEqualTo(sentCount);
  }

  /** The gateway keeps the handles that site b gave M0 and M2, which followed that of M1. */
  @Test
  void aLostHandleNamesNoOtherMeter() {
    Runnable rollback = fixture.captureDisks("b");
    fixture.draft.transformers[1] = 4;
    fixture.applyDraft();
    fixture.draft.transformers[0] = 4;
    fixture.draft.transformers[2] = 4;
    fixture.applyDraft();
    fixture.draft.transformers[1] = 6;
    fixture.applyDraft();
    fixture.world.runFor(1_000 * MS);

    rollback.run();
    waitUntilFresh();
    checkReconciled();
  }

  @ParameterizedTest
  @CsvSource({"a, FROZEN", "a, DELEGATED", "b, FROZEN", "b, SEALED", "b, SITE_RELEASED"})
  void aRollbackDuringAChangeDoesNotBlockIt(String site, Phase phase) {
    Runnable rollback = fixture.captureDisks(site);
    startChange(site.equals("a") ? 1 : 0, phase);
    rollback.run();
    waitUntilFresh();
    checkReconciled();
  }

  @ParameterizedTest
  @CsvSource({"a, FROZEN", "a, SEALED", "b, PREPARED", "b, FROZEN", "b, SITE_RELEASED"})
  void aSiteThatReturnsToTheMiddleOfAChangeFinishesIt(String site, Phase phase) {
    startChange(GridDraft.SITES.indexOf(site), phase);
    Runnable rollback = fixture.captureDisks(site);
    fixture.world.runFor(3_000 * MS);
    fixture.draft.transformers[0] = 6;
    fixture.applyDraft();
    rollback.run();
    waitUntilFresh();
    checkReconciled();
  }

  /**
   * Moves actors both ways between sites a and b, and returns when a partition of the site has
   * reached {@code phase}.
   */
  private void startChange(int siteIndex, Phase phase) {
    fixture.draft.transformers[0] = 4;
    fixture.draft.transformers[15] = 2;
    fixture.draft.sites[1] = "b";
    applyDraftUntil(siteIndex, phase);
  }

  private void applyDraftUntil(int siteIndex, Phase phase) {
    TopologyEditor editor = fixture.createEditor("c");
    TopologyPlan plan = fixture.planDraft(editor);
    var unused = editor.applyPlan(plan);
    fixture.waitForPhase(
        plan,
        plan.edits().keySet().stream()
            .filter(id -> PartitionInfo.getSiteIndex(id) == siteIndex)
            .findFirst()
            .orElseThrow(),
        phase);
  }

  /**
   * A meter whose import was staged across the restart is held until its clock has been steady for
   * 10 s.
   */
  private void waitUntilFresh() {
    Set<ActorAddress> views = GridDraft.computeMasks(fixture.buildDraft()).keySet();
    fixture.world.runFor(5_000 * MS);
    fixture.cluster.waitUntil(
        "every view is fresh",
        10_000 * MS,
        () ->
            views.stream()
                .map(ActorAddress::toString)
                .allMatch(view ->
                    fixture.getSubscription("c", view).getSnapshot() != null
                        && fixture.getFreshness("c", view).status() == ViewStatus.FRESH));
    fixture.world.runFor(500 * MS);
  }

  private void checkReconciled() {
    for (String reader : GridDraft.SITES) {
      GridDraft.computeMasks(fixture.buildDraft())
          .forEach((view, mask) -> {
            assertThat(fixture.getFreshness(reader, view.toString()).status())
                .as("%s in %s: %s", view, reader, fixture.getFreshness(reader, view.toString()))
                .isEqualTo(ViewStatus.FRESH);
            assertThat(fixture.getSnapshot(reader, view.toString()).getField("power_w"))
                .as("%s", view)
                .isEqualTo(mask);
          });
    }
    assertThat(fixture.planDraft(fixture.createEditor("c")).edits()).isEmpty();
    assertThat(fixture.getGateway("a").isRejected(0)).isFalse();
    fixture.checkSaving(0, 3, 15);
  }
}
