package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.SiteTakeover;
import java.util.Arrays;
import java.util.HashMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Site a is destroyed after a change that site b, which was cut off, has yet to relink. */
@Tag("slow")
final class PendingRelinkTest {
  private final SiteLossFixture fixture = new SiteLossFixture(1);
  private final TopologyFixture topology = fixture.topology;

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aTakeoverReplaysTheChangeAndRelinks(
      boolean removesSubstation, boolean movesMeterBetweenSites) {
    if (!removesSubstation) {
      Arrays.fill(topology.draft.substations, 0, 2, 2);
      topology.applyDraft();
    }
    Backup backup = fixture.writeBackup(new HashMap<>());
    fixture.cluster.getNetwork().isolate("b");
    Arrays.fill(topology.draft.substations, 0, 2, removesSubstation ? 2 : 0);
    if (movesMeterBetweenSites) {
      topology.draft.transformers[21] = 1;
    }
    topology.applyDraftFrom("a");
    fixture.destroySite("a");
    fixture.cluster.getNetwork().heal();
    fixture.world.runFor(3_000 * MS);

    SiteTakeover.Result result =
        fixture.cluster.waitForResult(
            new SiteTakeover(fixture.cluster.createAdminClient("c"), fixture.getMap(), "a", backup)
                .takeOverSite());

    fixture.waitUntilFresh(20_000);
    fixture.checkExactAfterReplay(result.completeUnixMs());
    assertThat(fixture.getStatus().listPartitionsWithLoss()).isEmpty();
  }
}
