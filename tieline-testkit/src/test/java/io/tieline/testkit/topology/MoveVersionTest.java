package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.partition.change.PartitionEdit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The versions of a meter that moves between two sites in quick succession. */
final class MoveVersionTest {
  private static final String METER = "meter/M0";

  private final TopologyFixture fixture =
      new TopologyFixture(1, Map.of(), false, new GridDraft(), true);

  @Test
  @Tag("slow")
  void aRollbackOfAllSitesExceedsTheVersionsOfTwentyLostMoves() {
    fixture.stopRepeatedReadings();
    List<Runnable> rollbacks = GridDraft.SITES.stream().map(fixture::captureDisks).toList();
    for (int count = 0; count < 20; count++) {
      moveMeter(count % 2 == 0 ? 4 : 0);
    }
    long lostVersion = getMeterVersion();

    fixture.checksUpdates = false;
    rollbacks.forEach(Runnable::run);
    fixture.world.runFor(10_000 * MS);

    assertThat(getMeterVersion()).isGreaterThan(lostVersion);
    assertThat(fixture.getFreshness("a", METER).reason()).isNull();
  }

  @Test
  void theNewOwnerAddsTheDeferredMarginWithoutTurningStale() {
    moveMeter(4);
    long marginVersion = getMeterVersion() + PartitionEdit.VERSION_MARGIN;
    moveMeter(0);
    assertThat(getMeterVersion()).isLessThan(marginVersion);

    fixture.world.runFor(2_000 * MS);
    fixture.runWhileLive(64_000, "c", METER, "transformer/T0", "region/R0");

    assertThat(getMeterVersion()).isGreaterThan(marginVersion);
    fixture.checkConvergence();
  }

  private void moveMeter(int transformerIndex) {
    fixture.draft.transformers[0] = transformerIndex;
    fixture.applyDraft();
    fixture.world.runFor(300 * MS);
  }

  private long getMeterVersion() {
    return fixture.getSnapshot("a", METER).getVersion();
  }
}
