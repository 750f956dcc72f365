package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A change of the settings replaces a partition's state, and its owner stays. */
final class ImportDuringSettingChangeTest {
  private static final int METER_COUNT = 12;

  /** Entries that are proposed during one sync are applied together. */
  private static final long SYNC_LATENCY_NS = 80 * MS;

  private final MoveFixture fixture = new MoveFixture(METER_COUNT);

  @Test
  void importsContinueAfterAStepThatCommitsTogetherWithTheChange() {
    List<String> meterIds = fixture.grid.listMovingMeterIds();
    meterIds.forEach(fixture.ledger::sendCurrentReading);
    // The readings are then too old to move with the state.
    fixture.runForSeconds(70);

    for (int index = 0; index < METER_COUNT; index++) {
      String meterId = meterIds.get(index);
      setSyncLatency(0);
      fixture.grid.limitImportSteps(0);
      fixture.grid.moveMeters(List.of(meterId), 2);
      setSyncLatency(SYNC_LATENCY_NS);
      fixture.grid.resumeImports();
      fixture.world.runFor(200 * MS + index * SYNC_LATENCY_NS * 3 / 4);
      fixture.grid.setRetentionMs(86_400_000 + index);
      fixture.runForSeconds(3);

      assertThat(fixture.getHistory(fixture.locateMeter(meterId)).countImportingSources())
          .as(meterId)
          .isZero();
    }
    fixture.ledger.checkMeters(Long.MAX_VALUE);
  }

  private void setSyncLatency(long latencyNs) {
    fixture
        .cluster
        .listNodes("b")
        .forEach(node -> node.getDisk().setSyncLatency(latencyNs, latencyNs));
  }
}
