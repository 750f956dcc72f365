package io.tieline.testkit.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.moves.MovingGrid;
import io.tieline.testkit.simulation.moves.ReadingLedger;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Meters leave site a, whose nodes have restarted while its standby b is unreachable. */
@Tag("slow")
final class MoveAfterRestartTest {
  private static final int BUDGET_BYTES = 8_000;

  private final MoveFixture fixture = new MoveFixture(8, PlacementLimits.DEFAULT);
  private final SimulatedCluster cluster = fixture.cluster;
  private final MovingGrid grid = fixture.grid;
  private final ReadingLedger ledger = fixture.ledger;

  /** The standby has the backlogs, but lacks the last reading. */
  @Test
  void aRestartedOwnerKnowsWhatItsUnreachableStandbyHas() {
    fixture.world.replaceConstant(16 << 20, BUDGET_BYTES);
    fixture.runForSeconds(20);
    int originId = fixture.locateMeter("M0");
    grid.listMovingMeterIds().forEach(id -> ledger.sendBacklog(id, 1_500));
    ledger.waitForResults();
    fixture.runForSeconds(30);
    List<String> nodeNames = cluster.listNodes("b").stream().map(SimulatedNode::getName).toList();
    cluster.getNetwork().block(SimulatedNetwork.selectBoundary(nodeNames));
    for (SimulatedNode node : cluster.listNodes("a")) {
      node.kill();
      node.start();
      fixture.runForSeconds(15);
    }
    ledger.sendCurrentReading("M0");
    ledger.waitForResults();
    grid.limitImportSteps(0);

    fixture.moveMeters(4);

    assertThat(fixture.locateMeter("M0")).isNotEqualTo(originId);
    cluster.listNodes("a").forEach(SimulatedNode::losePower);
    cluster.getNetwork().heal();
    fixture.runForSeconds(10);
    fixture.takeOverSite("a");
    grid.resumeImports();
    ledger.checkMeters(Long.MAX_VALUE);
  }
}
