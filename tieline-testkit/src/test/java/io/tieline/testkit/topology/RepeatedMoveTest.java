package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tieline.engine.history.ReadingHistory;
import io.tieline.testkit.issue.KnownIssue;
import io.tieline.testkit.simulation.moves.MovingGrid;
import io.tieline.testkit.simulation.moves.ReadingLedger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Meter M0 starts in site a, and moves several times. */
@Tag("slow")
final class RepeatedMoveTest {
  private final MoveFixture fixture = new MoveFixture(1);
  private final MovingGrid grid = fixture.grid;
  private final ReadingLedger ledger = fixture.ledger;

  /** The segment with the moved backlog overlaps the older segments of site b in saved time. */
  @Test
  void aResendBetweenTwoStepsOfAnImportIsNotSaved() {
    // With this retention, each segment is imported in a step of its own.
    grid.setRetentionMs(200_000);
    fixture.runForSeconds(10);
    ledger.sendBacklog("M0", 20);
    fixture.runForSeconds(20);
    fixture.moveMeters(2);
    fixture.runForSeconds(70);
    grid.limitImportSteps(0);
    fixture.moveMeters(4);
    ReadingHistory destination = fixture.getHistory(fixture.locateMeter("M0"));

    int stepCount = 0;
    for (; destination.countImportingSources() > 0; stepCount++) {
      grid.limitImportSteps(1);
      ledger.resendReadings("M0");
      fixture.runForSeconds(3);
    }

    assertThat(stepCount).isGreaterThan(3);
    ledger.checkMeters(200_000);
  }

  @Test
  void aMeterThatReturnsKeepsItsDeletedRanges() {
    grid.setRetentionMs(30_000);
    ledger.sendBacklog("M0", 20);
    fixture.runForSeconds(50);
    grid.limitImportSteps(0);
    fixture.moveMeters(2);
    fixture.moveMeters(0);
    waitForExpiry();
    grid.resumeImports();
    fixture.runForSeconds(3);
    ledger.checkMeters(30_000);
  }

  /** The return is complete, but the next move still refers to the meter's first series. */
  @Test
  void aMeterThatReturnsAndMovesOnKeepsItsDeletedRanges() {
    grid.setRetentionMs(30_000);
    ledger.sendBacklog("M0", 20);
    fixture.runForSeconds(50);
    fixture.moveMeters(2);
    fixture.moveMeters(0);
    fixture.runForSeconds(3);
    waitForExpiry();
    fixture.moveMeters(4);
    ledger.checkMeters(30_000);
  }

  @Test
  void aSecondMoveKeepsAReadingThatWasSavedBeforeTheFirstSitesTime() {
    grid.stepSiteClock("a", 8_000);
    ledger.sendCurrentReading("M0");
    fixture.runForSeconds(60);
    grid.limitImportSteps(0);
    fixture.moveMeters(2);
    ledger.sendCurrentReading("M0");
    fixture.runForSeconds(40);
    grid.resumeImports();
    fixture.runForSeconds(18);

    fixture.moveMeters(0);

    ledger.checkMeters(Long.MAX_VALUE);
  }

  /** The segment with the arrival in site b expires within the period that a move includes. */
  @Test
  void aTakeoverAfterAnExpiredArrivalSavesNoExpiredResend() {
    grid.setRetentionMs(20_000);
    ledger.sendCurrentReading("M0");
    fixture.runForSeconds(70);
    fixture.moveMeters(2);
    ledger.sendCurrentReading("M0");
    fixture.runForSeconds(26);
    grid.limitImportSteps(0);
    fixture.moveMeters(4);

    fixture.takeOverSite("b");
    grid.resumeImports();
    fixture.runForSeconds(3);

    KnownIssue.expectFailure(
        "SAVED_TWICE",
        () -> assertThatCode(() -> ledger.checkMeters(20_000)).doesNotThrowAnyException());
  }

  private void waitForExpiry() {
    ReadingHistory history = fixture.getHistory(fixture.locateMeter("M0"));
    long formerMs = history.getCatalog().expiredBeforeMs();
    fixture.cluster.waitUntil(
        "a segment expires", 20_000 * MS, () -> history.getCatalog().expiredBeforeMs() > formerMs);
  }
}
