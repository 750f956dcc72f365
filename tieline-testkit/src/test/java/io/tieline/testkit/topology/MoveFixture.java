package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;

import io.tieline.api.ActorAddress;
import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.engine.history.ReadingHistory;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.grid.GridApplication;
import io.tieline.raft.ReplicationLimits;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.moves.MovingGrid;
import io.tieline.testkit.simulation.moves.ReadingLedger;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A {@link MovingGrid} in the sites a, b and c, whose fixed meters report every second. */
final class MoveFixture {
  /** Frequent checkpoints keep a restarted replica from sealing deleted segments again. */
  private static final ReplicationLimits LIMITS =
      new ReplicationLimits(1 << 10, 4 << 10, 256 << 10, 32 << 10, 128 << 10);

  final SimulatedWorld world = new SimulatedWorld(1);
  final SimulatedCluster cluster =
      new SimulatedCluster(world, new GridApplication(), 16 << 10, LIMITS);
  final MovingGrid grid;
  final ReadingLedger ledger;

  /** Has the readings of the fixed meters, which no test checks. */
  private final ReadingLedger fixedMeterLedger;

  MoveFixture(int movingMeterCount) {
    this(movingMeterCount, SimulatedCluster.SMALL_PARTITIONS);
  }

  MoveFixture(int movingMeterCount, PlacementLimits limits) {
    List.of("a", "b", "c").forEach(site -> cluster.addNodes(site, 3));
    cluster.getNetwork().setBaseConditions(PathConditions.LOCAL, PathConditions.withDelay(20 * MS));
    grid = new MovingGrid(cluster, movingMeterCount);
    cluster.initialize(grid.buildGraph(), Map.of(), definition -> definition.withLimits(limits));
    ledger = new ReadingLedger(cluster, "c");
    fixedMeterLedger = new ReadingLedger(cluster, "c");
    sendFixedReadings();
  }

  private void sendFixedReadings() {
    grid.listFixedMeterIds().forEach(fixedMeterLedger::sendCurrentReading);
    world.schedule(1_000 * MS, this::sendFixedReadings);
  }

  void runForSeconds(int durationS) {
    world.runFor(durationS * 1_000 * MS);
  }

  void moveMeters(int transformer) {
    grid.moveMeters(grid.listMovingMeterIds(), transformer);
  }

  /** Destroys the site first. */
  void takeOverSite(String site) {
    List<SimulatedNode> nodes = cluster.listNodes(site);
    nodes.forEach(SimulatedNode::losePower);
    nodes.forEach(SimulatedNode::markRemoved);
    cluster.waitForResult(
        new SiteTakeover(cluster.createAdminClient("c"), cluster.getNewestMap("c"), site, null)
            .takeOverSite());
  }

  int locateMeter(String meterId) {
    return cluster.locatePartition(new ActorAddress("meter", meterId));
  }

  /** Returns the state at the partition's owner. */
  ReadingHistory getHistory(int partitionId) {
    SimulatedNode node = Objects.requireNonNull(cluster.findOwner(partitionId));
    PartitionOwner owner = node.getNode().getPartitionHost().findOwner(partitionId);
    return Objects.requireNonNull(owner).getGraph().getSources().getHistory();
  }
}
