package io.tieline.testkit.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.engine.standby.operation.SiteMove;
import io.tieline.store.SegmentQuota;
import io.tieline.testkit.issue.KnownIssue;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Meter M0 has nearly all history of site a. Site c has as much of its own, and room for half as
 * much again. It is the standby of site b.
 */
final class MoveQuotaTest {
  private static final int SITE_B_TRANSFORMER = 2;
  private static final int SITE_C_TRANSFORMER = 4;
  private static final String DEFICIT = "node c-2: its replicas need";

  private final MoveFixture fixture = new MoveFixture(24, PlacementLimits.DEFAULT);

  MoveQuotaTest() {
    fixture.grid.moveMeters(List.of("M11"), SITE_C_TRANSFORMER);
    List.of("M0", "M11").forEach(id -> fixture.ledger.sendBacklog(id, 6_000));
    fixture.ledger.waitForResults();
    fixture.runForSeconds(12);
    long ownBytes =
        SegmentQuota.countBytes(
            List.of(fixture.getHistory(fixture.locateMeter("M11")).getCatalog()));
    for (var node : fixture.cluster.listNodes("c")) {
      node.getNode().getHistoryService().getFiles().getInventory().setMaxBytes(ownBytes * 15 / 8);
    }
  }

  @Test
  void movedMetersCountByTheirStoredReadings() {
    fixture.grid.moveMeters(List.of("M1", "M2", "M3", "M4", "M5", "M6", "M7"), SITE_C_TRANSFORMER);
    assertThat(fixture.locateMeter("M1")).isEqualTo(fixture.locateMeter("M11"));

    assertThatThrownBy(() -> fixture.grid.moveMeters(List.of("M0"), SITE_C_TRANSFORMER))
        .hasMessageContaining(DEFICIT);
  }

  @Test
  void oneBusyMeterThatJoinsManyOthersExpiresNothing() {
    fixture.grid.moveMeters(fixture.grid.listMovingMeterIds().subList(1, 24), SITE_C_TRANSFORMER);

    // A refusal would be a right outcome.
    var _ = catchThrowable(() -> fixture.grid.moveMeters(List.of("M0"), SITE_C_TRANSFORMER));
    fixture.runForSeconds(10);

    long expiredBeforeMs =
        fixture.getHistory(fixture.locateMeter("M11")).getCatalog().expiredBeforeMs();
    KnownIssue.expectFailure(
        "expiredBeforeMs", () -> assertThat(expiredBeforeMs).as("expiredBeforeMs").isZero());
  }

  @Test
  void historyThatArrivesInASiteMustFitItsStandby() {
    assertThatThrownBy(() -> fixture.moveMeters(SITE_B_TRANSFORMER)).hasMessageContaining(DEFICIT);
    SiteMove move =
        new SiteMove(
            fixture.cluster.createAdminClient("c"), fixture.cluster.getNewestMap("c"), "a", "b");
    assertThatThrownBy(() -> fixture.cluster.waitForResult(move.moveSite()))
        .hasMessageContaining(DEFICIT);
    assertThatThrownBy(() -> fixture.takeOverSite("a")).hasMessageContaining(DEFICIT);
  }
}
