package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.topology.TopologyEditor;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The origin's site is destroyed before the destination has imported a moved meter's segments. */
final class MovedReadingsTest {
  /** After 60 s, the oldest readings are in segments that only the origin's standby has. */
  @ParameterizedTest
  @CsvSource({"5, DELEGATED", "5, ACTIVATED", "60, ACTIVATED"})
  void everyReadingIsStoredAndCountedOnce(int durationS, Phase phase) {
    SiteLossFixture fixture = new SiteLossFixture(1);
    TopologyFixture topology = fixture.topology;
    fixture.world.runFor(durationS * 1_000 * MS);
    int destinationId = fixture.cluster.locatePartition(new ActorAddress("meter", "M18"));
    topology.draft.transformers[0] = 6;
    TopologyEditor editor = topology.createEditor("c");
    var _ = editor.applyPlan(topology.planDraft(editor));
    assertThat(
            fixture.world.runUntil(
                () -> hasReached(topology.findStatus(destinationId), phase), 10_000 * MS))
        .isTrue();

    fixture.destroySite("a");
    long completeUnixMs =
        fixture.cluster.waitForResult(fixture.startTakeover("a")).completeUnixMs();

    fixture.waitUntilFresh(25_000);
    fixture.checkExactAfterReplay(completeUnixMs);
    assertThat(new StoredReadings(topology).waitForPage(0).retainedFromMs()).isZero();
  }

  private static boolean hasReached(@Nullable ChangeStatus status, Phase phase) {
    return status != null && status.isInProgress() && !status.phase().isBefore(phase);
  }
}
