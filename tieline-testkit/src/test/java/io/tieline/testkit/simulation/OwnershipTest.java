package io.tieline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.GridShape;
import io.tieline.grid.topology.TopologyGenerator;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestReply;
import io.tieline.protocol.ingest.IngestRequest;
import io.tieline.protocol.ingest.IngestRouter;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.raft.Replica;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.fault.FaultKind;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * Failures of ownership that other systems have had. A {@link Simulation} checks every read and
 * acknowledgement while it runs: after the fault of a single node its site must serve again within
 * three seconds, and no meter that reports may count as silent.
 */
class OwnershipTest {
  private static final long SECOND_NS = 1_000_000_000L;
  private static final ActorAddress METER = new ActorAddress("meter", "M1");

  private final SimulatedWorld world = new SimulatedWorld(1);

  @Test
  void ownerWithStalledDiskGivesUpOwnership() {
    checkOwnershipMoves(FaultKind.STALLED_SYNC);
  }

  @Test
  void pausedOwnerMarksNoMeterSilentWhenItResumes() {
    checkOwnershipMoves(FaultKind.PAUSE);
  }

  @Test
  void forcedRecoveryDuringACutLosesNothingIfItsVerificationIsSkipped() {
    Simulation simulation = startSimulation();
    SimulatedNode node = simulation.getCluster().listNodes().getFirst();
    simulation.getFaults().injectFault(FaultKind.SITE_SPLIT, node, 20 * SECOND_NS);
    simulation.getFaults().injectFault(FaultKind.FORCED_RECOVERY, node, 5 * SECOND_NS);
    world.runFor(20 * SECOND_NS);
    assertThat(simulation.checkRecovery()).isLessThan(10 * SECOND_NS);
  }

  @Test
  void everyReplicaHasAllAcknowledgedReadingsAfterPowerLossAndPauses() {
    Simulation simulation = startSimulation();
    SimulatedCluster cluster = simulation.getCluster();
    int partitionId = cluster.locatePartition(METER);
    SimulatedNode owner = findOwner(cluster, partitionId);
    for (SimulatedNode node : cluster.listNodes(owner.getSite())) {
      simulation
          .getFaults()
          .injectFault(
              node == owner ? FaultKind.POWER_LOSS : FaultKind.PAUSE,
              node,
              node == owner ? SECOND_NS : 2 * SECOND_NS);
    }
    world.runFor(2 * SECOND_NS);
    simulation.checkRecovery();
    for (SimulatedNode node : cluster.listNodes(owner.getSite())) {
      cluster.waitUntil(
          node + " owns the partition",
          5 * SECOND_NS,
          () -> {
            SimulatedNode current = cluster.findOwner(partitionId);
            if (current != null && current != node) {
              getReplica(current, partitionId).transferLeadership(node.getName());
            }
            return current == node;
          });
      simulation.checkRecovery();
    }
  }

  @Test
  void rollingRestartMakesNoMeterSilent() {
    Simulation simulation = startSimulation();
    for (SimulatedNode node : simulation.getCluster().listNodes("site-a")) {
      simulation.getFaults().injectFault(FaultKind.KILL, node, SECOND_NS);
      world.runFor(4 * SECOND_NS + 1);
      assertThat(node.isReady()).isTrue();
    }
    simulation.checkRecovery();
  }

  @Test
  void retryThroughAnotherSiteAfterALostReplyIsADuplicate() {
    SimulatedCluster cluster =
        SimulatedCluster.start(
            1, GridGraph.build(TopologyGenerator.generate(GridShape.create(20, 2, 1))));
    int partitionId = cluster.locatePartition(METER);
    SimulatedNode owner = findOwner(cluster, partitionId);
    List<SimulatedNode> remoteNodes =
        cluster.listNodes().stream()
            .filter(node -> !node.getSite().equals(owner.getSite()))
            .toList();
    IngestRouter firstRouter = remoteNodes.getFirst().getNode().getIngestRouter();
    assertThat(cluster.waitForResult(submitReading(firstRouter, 1)).getResult(0))
        .isEqualTo(EventResult.SAVED);
    ViewSubscription meter =
        cluster.addClient(owner.getSite()).getLinkClient().subscribe(METER, subscription -> {});

    cluster
        .getNetwork()
        .block(
            SimulatedNetwork.selectPaths(
                List.of(owner.getName()), List.of(remoteNodes.getFirst().getName())));
    CompletableFuture<IngestReply> lostReply = submitReading(firstRouter, 2);
    cluster.waitUntil("the reading is committed", SECOND_NS, () -> getReadingCount(meter) == 2);
    assertThat(lostReply).isNotDone();
    owner.kill();
    remoteNodes.getFirst().kill();

    IngestReply retry =
        cluster.waitForResult(submitReading(remoteNodes.getLast().getNode().getIngestRouter(), 2));
    assertThat(retry.getResult(0)).isEqualTo(EventResult.DUPLICATE);
    cluster.getWorld().runFor(SECOND_NS);
    assertThat(getReadingCount(meter)).isEqualTo(2);
  }

  private void checkOwnershipMoves(FaultKind fault) {
    Simulation simulation = startSimulation();
    SimulatedCluster cluster = simulation.getCluster();
    int partitionId = cluster.locatePartition(METER);
    SimulatedNode owner = findOwner(cluster, partitionId);
    simulation.getFaults().injectFault(fault, owner, 10 * SECOND_NS);
    world.runFor(3 * SECOND_NS);
    assertThat(world.runUntil(() -> cluster.findOwner(partitionId) == owner, 7 * SECOND_NS - 1))
        .isFalse();
    assertThat(cluster.findOwner(partitionId)).isNotNull();
    world.runFor(SECOND_NS);
    simulation.checkRecovery();
  }

  private Simulation startSimulation() {
    Simulation simulation = new Simulation(world, Scenario.createDefault(2));
    world.runFor(2 * SECOND_NS);
    return simulation;
  }

  private static SimulatedNode findOwner(SimulatedCluster cluster, int partitionId) {
    return Objects.requireNonNull(cluster.findOwner(partitionId));
  }

  private static Replica getReplica(SimulatedNode node, int partitionId) {
    return Objects.requireNonNull(node.getNode().getReplicationHost().findReplica(partitionId));
  }

  private static long getReadingCount(ViewSubscription subscription) {
    ViewSnapshot snapshot = subscription.getSnapshot();
    return snapshot == null ? 0 : snapshot.getField("reading_count");
  }

  private static CompletableFuture<IngestReply> submitReading(IngestRouter router, long sequence) {
    EventBuffer events = new EventBuffer(3);
    events.addEvent(
        METER.id(), 0, sequence, sequence, new long[] {1, ActorSchema.NULL, ActorSchema.NULL}, 0);
    CompletableFuture<IngestReply> reply = new CompletableFuture<>();
    router.submit(
        new IngestRequest(0, events, "", false, null, 3 * SECOND_NS / 2), reply::complete);
    return reply;
  }
}
