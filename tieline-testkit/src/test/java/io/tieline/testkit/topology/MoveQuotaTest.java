package io.tieline.testkit.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.engine.standby.operation.SiteMove;
import io.tieline.store.SegmentQuota;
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

    assertThatThrownBy(() -> fixture.grid.moveMeters(List.of("M0"), SITE_C_TRANSFORMER))
        .hasMessageContaining(DEFICIT);
    fixture.runForSeconds(10);

    long expiredBeforeMs =
        fixture.getHistory(fixture.locateMeter("M11")).getCatalog().expiredBeforeMs();
    assertThat(expiredBeforeMs).as("expiredBeforeMs").isZero();
  }

  @Test
  void anOrdinaryMeterJoinsFullNodesWithoutWaitingForOneThatIsDown() {
    fixture.grid.moveMeters(fixture.grid.listMovingMeterIds().subList(3, 24), SITE_C_TRANSFORMER);
    int destinationId = fixture.locateMeter("M11");
    long ownBytes =
        SegmentQuota.countBytes(List.of(fixture.getHistory(destinationId).getCatalog()));
    for (var node : fixture.cluster.listNodes("c")) {
      node.getNode().getHistoryService().getFiles().getInventory().setMaxBytes(ownBytes * 13 / 10);
    }
    long baselineNs = measureMoveNs("M10");
    fixture.cluster.listNodes("c").stream()
        .filter(node -> !node.equals(fixture.cluster.findOwner(destinationId)))
        .findFirst()
        .orElseThrow()
        .losePower();
    fixture.runForSeconds(2);

    assertThat(measureMoveNs("M1")).isLessThan(baselineNs + 1_000_000_000L);
    assertThat(fixture.locateMeter("M1")).isEqualTo(destinationId);
  }

  private long measureMoveNs(String meterId) {
    long startNs = fixture.world.getTimeNs();
    fixture.grid.moveMeters(List.of(meterId), SITE_C_TRANSFORMER);
    return fixture.world.getTimeNs() - startNs;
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
