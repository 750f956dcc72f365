package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.engine.topology.PartitionSplitter;
import io.tieline.engine.topology.commit.StateExporter;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An export ends although its disk jobs are slow, or the stored histories are long. */
@Tag("slow")
final class ExportWorkTest {
  private static final int METER_COUNT = 8;

  private final MoveFixture fixture = new MoveFixture(METER_COUNT, PlacementLimits.DEFAULT);
  private final SimulatedCluster cluster = fixture.cluster;
  private int exportRequestCount;

  /** With 2,005 ms, the job ends between the request's timeout and its repetition. */
  @ParameterizedTest
  @ValueSource(ints = {2_005, 3_000, 7_000})
  void aMoveEndsAlthoughEachJobOutlastsARequest(int searchLatencyMs) {
    fixture.runForSeconds(20);
    fixture.grid.listMovingMeterIds().forEach(fixture.ledger::sendCurrentReading);
    fixture.ledger.waitForResults();
    setSearchLatency(searchLatencyMs * MS);

    fixture.moveMeters(4);

    setSearchLatency(0);
    fixture.ledger.checkMeters(Long.MAX_VALUE);
  }

  /**
   * Each history exceeds the budget. The first meter's attempt to use the pool fills a job and
   * exhausts the discardable rows. The others are read only up to their shares, several per job.
   */
  @Test
  void omittedHistoriesCountTowardsTheLimitsOfAJobAndOfTheChange() {
    fixture.world.replaceConstant(16 << 20, 2_000);
    fixture.world.replaceConstant(750_000, 2_500);
    fixture.world.replaceConstant(2_500_000, 1_000);
    fixture.runForSeconds(20);
    fixture.grid.moveMeters(List.of("M0", "M1", "M2", "M3"), 1);
    cluster.waitForResult(
        new PartitionSplitter(cluster.createAdminClient("a"), cluster.getNewestMap("a"), _ -> {})
            .splitPartition(fixture.locateMeter("F0"), 2));
    fixture.moveMeters(0);
    assertThat(fixture.locateMeter("M0")).isNotEqualTo(fixture.locateMeter("F1"));
    List<String> nodeNames = cluster.listNodes("b").stream().map(SimulatedNode::getName).toList();
    cluster.getNetwork().block(SimulatedNetwork.selectBoundary(nodeNames));
    fixture.grid.listMovingMeterIds().forEach(id -> fixture.ledger.sendBacklog(id, 2_000));
    fixture.ledger.waitForResults();
    fixture.runForSeconds(40);
    fixture.world.setFrameFilter((_, _, _, frame) -> {
      if (new String(frame, StandardCharsets.ISO_8859_1).contains(StateExporter.EXPORT_METHOD)) {
        exportRequestCount++;
      }
      return fixture.grid.filterFrame(frame);
    });

    fixture.moveMeters(1);

    assertThat(exportRequestCount).isBetween(3, METER_COUNT - 1);
    cluster.getNetwork().heal();
    fixture.ledger.checkMeters(Long.MAX_VALUE);
  }

  private void setSearchLatency(long latencyNs) {
    cluster.listNodes("a").forEach(node -> node.getDisk().setSearchLatency(latencyNs, latencyNs));
  }
}
