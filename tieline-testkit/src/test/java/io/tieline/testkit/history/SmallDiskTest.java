package io.tieline.testkit.history;

import static io.tieline.testkit.history.HistoryFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.grid.GridApplication;
import io.tieline.raft.Replica;
import io.tieline.raft.ReplicationLimits;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.moves.MovingGrid;
import io.tieline.testkit.simulation.moves.ReadingLedger;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All sizes are a thousandth of the real ones. */
final class SmallDiskTest {
  private static final int SEGMENT_BYTES = 16 << 10;
  private static final int CAPACITY_BYTES = 18 * SEGMENT_BYTES;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          world,
          new GridApplication(),
          SEGMENT_BYTES,
          new ReplicationLimits(8 << 10, 8 << 10, 256 << 10, 32 << 10, 128 << 10));
  private final List<SimulatedNode> nodes = cluster.addNodes("a", 3);
  private final MovingGrid grid = new MovingGrid(cluster, 8);

  @Tag("slow")
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void theLogNeverFillsASmallDisk(int smallDiskCount) {
    List<SimulatedNode> smallNodes = nodes.subList(3 - smallDiskCount, 3);
    smallNodes.forEach(node -> node.getDisk().setCapacityBytes(CAPACITY_BYTES));
    ReadingLedger ledger = initializeCluster();

    long minFreeBytes = Long.MAX_VALUE;
    for (int step = 0; step < 2_000; step++) {
      sendReadings(ledger);
      for (SimulatedNode node : smallNodes) {
        minFreeBytes = Math.min(minFreeBytes, node.getDisk().getFiles().getFreeBytes());
      }
    }

    assertThat(minFreeBytes).isPositive();
    ledger.checkMeters(0);
  }

  /** The stall keeps the follower's snapshot in progress. */
  @Test
  void anOwnerRefusesWritesWhileAFollowerFreesLogUntilATimeout() {
    ReadingLedger ledger = initializeCluster();
    int partitionId = cluster.locatePartition(new ActorAddress("meter", "M0"));
    SimulatedNode follower =
        nodes.stream()
            .filter(node -> node != cluster.findOwner(partitionId))
            .findFirst()
            .orElseThrow();
    Replica replica =
        Objects.requireNonNull(follower.getNode().getPartitionHost().findReplica(partitionId));
    // The owner polls its voters from the first seal on.
    ledger.sendCurrentReading("M0");
    world.runFor(10 * SECOND);
    follower.getDisk().setCapacityBytes(CAPACITY_BYTES / 2);
    for (int step = 0; !replica.isReclaimingLog(); step++) {
      assertThat(step).isLessThan(2_000);
      grid.listMovingMeterIds().forEach(ledger::sendCurrentReading);
      world.runUntil(replica::isReclaimingLog, SECOND / 100);
    }
    follower.getDisk().stallSyncs(60 * SECOND);
    world.runFor(3 * SECOND / 2);

    ledger.sendCurrentReading("M0");
    world.runFor(2 * SECOND);
    assertThat(ledger.hasAllResults()).isFalse();

    cluster.waitUntil("every reading has a result", 15 * SECOND, ledger::hasAllResults);
  }

  private ReadingLedger initializeCluster() {
    cluster.initialize(grid.buildGraph(), Map.of(), definition -> definition);
    return new ReadingLedger(cluster, "a");
  }

  private void sendReadings(ReadingLedger ledger) {
    grid.listMovingMeterIds().forEach(ledger::sendCurrentReading);
    world.runFor(SECOND / 100);
  }
}
