package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.testkit.runtime.SimulatedWorld;
import java.util.HashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sites are destroyed during or after the move of meter M0 out of site a. */
@Tag("slow")
final class MovedReadingsTest {
  private final SiteLossFixture fixture = new SiteLossFixture(1);
  private final TopologyFixture topology = fixture.topology;

  /** After 60 s, the oldest readings are in segments that only the origin's standby has. */
  @ParameterizedTest
  @CsvSource({"5, DELEGATED", "5, ACTIVATED", "60, ACTIVATED"})
  void everyReadingIsStoredAndCountedOnce(int durationS, Phase phase) {
    fixture.world.runFor(durationS * 1_000 * MS);
    moveMeterUntil(phase);

    fixture.destroySite("a");
    long completeUnixMs =
        fixture.cluster.waitForResult(fixture.startTakeover("a")).completeUnixMs();

    fixture.waitUntilFresh(25_000);
    fixture.checkExactAfterReplay(completeUnixMs);
    assertThat(new StoredReadings(topology).waitForPage(0).retainedFromMs()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"b, a, true", "b, a, false", "a, b, false"})
  void aReturnOfBothSitesToABackupLosesOnlyLaterReadings(
      String first, String second, boolean together) {
    fixture.world.runFor(20_000 * MS);
    Backup backup = fixture.writeBackup(new HashMap<>());
    fixture.world.runFor(40_000 * MS);
    // Transformer 4 is in site b.
    topology.draft.transformers[0] = 4;
    topology.applyDraft();
    fixture.world.runFor(10_000 * MS);

    fixture.destroySite(first);
    if (together) {
      fixture.destroySite(second);
    }
    takeOverFromBackup(first, backup);
    fixture.world.runFor(10_000 * MS);
    fixture.destroySite(second);
    takeOverFromBackup(second, backup);
    if (second.equals("b")) {
      // Site b was the host of site a.
      takeOverFromBackup("a", backup);
    }
    checkLossIsLimitedTo(backup.getCompleteUnixMs());
  }

  @Test
  void aReturnOfTheOriginToABackupDuringTheImportLosesOnlyLaterReadings() {
    fixture.world.runFor(20_000 * MS);
    Backup backup = fixture.writeBackup(new HashMap<>());
    fixture.world.runFor(80_000 * MS);
    moveMeterUntil(Phase.ACTIVATED);

    fixture.destroySite("a");
    takeOverFromBackup("a", backup);
    checkLossIsLimitedTo(backup.getCompleteUnixMs());
  }

  /** The second move has more meters, and so includes a shorter period than the first. */
  @Test
  void aSecondMoveLosesNoRangeWithTheSiteInBetween() {
    int destinationId = fixture.cluster.locatePartition(new ActorAddress("meter", "M18"));
    topology.draft.transformers[18] = 0;
    topology.applyDraft();
    for (int meter : new int[] {18, 0, 3, 6}) {
      topology.draft.transformers[meter] = 6;
    }
    TopologyEditor editor = topology.createEditor("c");
    var _ = editor.applyPlan(topology.planDraft(editor));
    fixture.cluster.waitUntil(
        "the activation",
        10_000 * MS,
        () -> hasReached(topology.findStatus(destinationId), Phase.ACTIVATED));

    fixture.destroySite("a");
    long completeUnixMs =
        fixture.cluster.waitForResult(fixture.startTakeover("a")).completeUnixMs();

    fixture.waitUntilFresh(25_000);
    fixture.checkExactAfterReplay(completeUnixMs);
    assertThat(new StoredReadings(topology).waitForPage(18).retainedFromMs()).isZero();
  }

  private void takeOverFromBackup(String site, Backup backup) {
    fixture.cluster.waitForResult(
        new SiteTakeover(fixture.cluster.createAdminClient("c"), fixture.getMap(), site, backup)
            .takeOverSite());
  }

  /**
   * Expects every reading from before {@code completeUnixMs}, and the others after their replay.
   */
  private void checkLossIsLimitedTo(long completeUnixMs) {
    fixture.waitUntilFresh(25_000);
    MeterGateway gateway = topology.getGateway(0);
    List<Integer> sent = gateway.listSentSequences(0);
    int keptCount =
        gateway.countAcknowledged(0, SimulatedWorld.convertToTrueTimeNs(completeUnixMs));
    List<Integer> stored =
        StoredReadings.listSequences(new StoredReadings(topology).waitForPage(0));
    assertThat(stored).containsAll(sent.subList(0, keptCount));
    assertThat(stored.size())
        .as("the stored readings before the replay")
        .isLessThan(sent.size() - 40);
    fixture.checkExactAfterReplay(completeUnixMs);
  }

  private void moveMeterUntil(Phase phase) {
    int destinationId = fixture.cluster.locatePartition(new ActorAddress("meter", "M18"));
    topology.draft.transformers[0] = 6;
    TopologyEditor editor = topology.createEditor("c");
    var _ = editor.applyPlan(topology.planDraft(editor));
    assertThat(
            fixture.world.runUntil(
                () -> hasReached(topology.findStatus(destinationId), phase), 10_000 * MS))
        .isTrue();
  }

  private static boolean hasReached(@Nullable ChangeStatus status, Phase phase) {
    return status != null && status.isInProgress() && !status.phase().isBefore(phase);
  }
}
