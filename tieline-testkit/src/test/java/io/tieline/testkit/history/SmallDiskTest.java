package io.tieline.testkit.history;

import static io.tieline.testkit.history.HistoryFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.grid.GridApplication;
import io.tieline.raft.ReplicationLimits;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.moves.MovingGrid;
import io.tieline.testkit.simulation.moves.ReadingLedger;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All sizes are a thousandth of the real ones. */
final class SmallDiskTest {
  private static final int SEGMENT_BYTES = 16 << 10;
  private static final int CAPACITY_BYTES = 18 * SEGMENT_BYTES;

  @Tag("slow")
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void theLogNeverFillsASmallDisk(int smallDiskCount) {
    SimulatedWorld world = new SimulatedWorld(1);
    SimulatedCluster cluster =
        new SimulatedCluster(
            world,
            new GridApplication(),
            SEGMENT_BYTES,
            new ReplicationLimits(8 << 10, 8 << 10, 256 << 10, 32 << 10, 128 << 10));
    List<SimulatedNode> nodes = cluster.addNodes("a", 3).subList(3 - smallDiskCount, 3);
    nodes.forEach(node -> node.getDisk().setCapacityBytes(CAPACITY_BYTES));
    MovingGrid grid = new MovingGrid(cluster, 8);
    cluster.initialize(grid.buildGraph(), Map.of(), definition -> definition);
    ReadingLedger ledger = new ReadingLedger(cluster, "a");

    long minFreeBytes = Long.MAX_VALUE;
    for (int step = 0; step < 2_000; step++) {
      grid.listMovingMeterIds().forEach(ledger::sendCurrentReading);
      world.runFor(SECOND / 100);
      for (SimulatedNode node : nodes) {
        minFreeBytes = Math.min(minFreeBytes, node.getDisk().getFiles().getFreeBytes());
      }
    }

    assertThat(minFreeBytes).isPositive();
    ledger.checkMeters(0);
  }
}
