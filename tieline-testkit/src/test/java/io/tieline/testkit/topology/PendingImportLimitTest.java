package io.tieline.testkit.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.history.ReadingHistory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class PendingImportLimitTest {
  private static final int MAX_PENDING_IMPORT_COUNT = 750_000;
  private static final int SITE_B_TRANSFORMER = 2;

  @Test
  void aPartitionAboveTheLimitReceivesNoMeterUntilItsImportsHaveEnded() {
    MoveFixture fixture = new MoveFixture(3);
    fixture.world.replaceConstant(MAX_PENDING_IMPORT_COUNT, 1);
    fixture.grid.listMovingMeterIds().forEach(id -> fixture.ledger.sendBacklog(id, 20));
    fixture.ledger.waitForResults();
    fixture.runForSeconds(50);
    fixture.grid.limitImportSteps(0);
    fixture.grid.moveMeters(List.of("M0", "M1"), SITE_B_TRANSFORMER);
    int destinationId = fixture.locateMeter("M0");

    CompletableFuture<?> move = fixture.grid.startMove(List.of("M2"), SITE_B_TRANSFORMER);
    fixture.runForSeconds(4);

    assertThat(move).isNotDone();
    ReadingHistory history = fixture.getHistory(destinationId);
    assertThat(history.countImportingSources()).isEqualTo(2);
    fixture.grid.resumeImports();
    fixture.cluster.waitForResult(move);
    assertThat(fixture.locateMeter("M2")).isEqualTo(destinationId);
  }
}
