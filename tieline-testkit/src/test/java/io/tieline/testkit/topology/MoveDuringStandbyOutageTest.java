package io.tieline.testkit.topology;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A meter enters and leaves site b, whose standby in site c has a copy from before both moves. */
@Tag("slow")
final class MoveDuringStandbyOutageTest {
  /** Longer than 32 seals. */
  private static final int OUTAGE_S = 300;

  @Test
  void aTakeoverKeepsTheReadingsOfTheFirstSite() {
    MoveFixture fixture = moveIntoSiteWithoutStandby(1);
    fixture.grid.limitImportSteps(0);

    fixture.grid.moveMeters(List.of("M0"), 4);

    fixture.cluster.listNodes("b").forEach(SimulatedNode::losePower);
    corruptCopies(fixture, false);
    fixture.runForSeconds(35);
    takeOverAndCheck(fixture);
  }

  @Test
  void aMoveAfterADroppedArrivalIsRefusedUntilTheStandbyCopies() {
    MoveFixture fixture = moveIntoSiteWithoutStandby(1_100);

    assertThatThrownBy(() -> fixture.grid.moveMeters(List.of("M0"), 4))
        .hasMessageContaining("the standby lacks readings that earlier moves have imported");

    corruptCopies(fixture, false);
    fixture.runForSeconds(35);
    fixture.grid.limitImportSteps(0);
    fixture.grid.moveMeters(List.of("M0"), 4);
    takeOverAndCheck(fixture);
  }

  private static MoveFixture moveIntoSiteWithoutStandby(int meterCount) {
    MoveFixture fixture = new MoveFixture(meterCount, PlacementLimits.DEFAULT);
    fixture.ledger.sendCurrentReading("M0");
    fixture.runForSeconds(60);
    corruptCopies(fixture, true);
    fixture.moveMeters(2);
    fixture.ledger.sendCurrentReading("M0");
    fixture.runForSeconds(OUTAGE_S);
    return fixture;
  }

  private static void corruptCopies(MoveFixture fixture, boolean corrupts) {
    for (SimulatedNode holder : fixture.cluster.listNodes("c")) {
      holder.getDisk().corruptWrites(name -> corrupts && name.startsWith("checkpoint-"));
    }
  }

  private static void takeOverAndCheck(MoveFixture fixture) {
    fixture.takeOverSite("b");
    fixture.grid.resumeImports();
    fixture.ledger.checkMeters(Long.MAX_VALUE);
  }
}
