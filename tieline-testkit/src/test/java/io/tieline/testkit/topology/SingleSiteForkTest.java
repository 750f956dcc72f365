package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.salvage.SalvageOptions;
import io.tieline.engine.salvage.SalvageReport;
import io.tieline.grid.GridApplication;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.raft.GroupStatus;
import io.tieline.raft.ReplicationHost;
import io.tieline.raft.ReplicationLimits;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.cluster.SimulatedSalvage;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Four of five voters start without the fifth, in a site without a standby. They cannot tell
 * whether it is dead, or was force-recovered and is cut off, so they wait for an operator.
 */
final class SingleSiteForkTest {
  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          world,
          new GridApplication(),
          16 << 10,
          new ReplicationLimits(16 << 10, 4 << 10, 256 << 10, 32 << 10, 128 << 10));
  private final List<SimulatedNode> nodes = cluster.addNodes("a", 5);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyAcknowledgedReadingCountsOnce(boolean fifthIsRecovered) {
    MeterGateway gateway = initializeCluster();
    SimulatedNode fifth = nodes.getLast();
    List<SimulatedNode> others = nodes.subList(0, 4);
    others.forEach(SimulatedNode::losePower);
    if (fifthIsRecovered) {
      world.runFor(3_000 * MS);
      forceRecovery(fifth);
      waitForAcknowledgements(gateway);
      cluster.getNetwork().isolate(fifth.getName());
    } else {
      fifth.losePower();
    }

    others.forEach(SimulatedNode::start);
    assertThat(world.runUntil(() -> hasLeader(others), 60_000 * MS)).isFalse();
    for (SimulatedNode node : others) {
      assertThat(node.getNode().getReplicationHost().getStatuses())
          .allSatisfy(group -> assertThat(group.waitReason()).contains("[a-5]", "confirm-site"));
    }

    // The attestation is false if the fifth is recovered.
    cluster.confirmSite(others.getFirst());
    world.runFor(3_000 * MS);
    waitForAcknowledgements(gateway);
    cluster.getNetwork().heal();
    world.runFor(20_000 * MS);
    gateway.stop();
    cluster.waitUntil("every reading has a result", 10_000 * MS, gateway::isIdle);

    ClusterStatus status =
        cluster.waitForResult(
            ClusterStatus.collect(cluster.createAdminClient("a"), cluster.getNewestMap("a")));
    assertThat(
            status
                .listPartitionsWithLoss()
                .contains(cluster.locatePartition(ActorAddress.parse("meter/M0"))))
        .isEqualTo(fifthIsRecovered);
    SalvageReport report =
        new SimulatedSalvage(cluster, "a").salvageHistories(SalvageOptions.DEFAULT);
    assertThat(report.rejectedCounts()).isEmpty();
    assertThat(report.savedCount() > 0).isEqualTo(fifthIsRecovered);
    ViewSubscription view =
        cluster
            .addClient("a")
            .getLinkClient()
            .subscribe(ActorAddress.parse("transformer/T0"), update -> {});
    world.runFor(3_000 * MS);
    assertThat(Objects.requireNonNull(view.getSnapshot()).getField("reading_count"))
        .isEqualTo(gateway.getSentCount(0) + gateway.getSentCount(1));
  }

  @Test
  void theWritesOfARecoveredNodeThatIsEmptiedAreReportedAsLost() {
    MeterGateway gateway = initializeCluster();
    SimulatedNode fifth = nodes.getLast();
    List<SimulatedNode> others = nodes.subList(0, 4);
    others.forEach(SimulatedNode::losePower);
    world.runFor(3_000 * MS);
    forceRecovery(fifth);
    waitForAcknowledgements(gateway);
    fifth.losePower();
    others.forEach(SimulatedNode::start);
    cluster.confirmSite(others.getFirst());
    waitForAcknowledgements(gateway);
    fifth.start();
    world.runFor(3_000 * MS);

    fifth.losePower();
    fifth.getDisk().erase();
    fifth.start();
    world.runFor(10_000 * MS);

    assertThat(
            cluster
                .waitForResult(
                    ClusterStatus.collect(
                        cluster.createAdminClient("a"), cluster.getNewestMap("a")))
                .listPartitionsWithLoss())
        .contains(cluster.locatePartition(ActorAddress.parse("meter/M0")));
  }

  @Test
  void aRestartedNodeServesAfterItsForcedRecoveryWithoutAConfirmation() {
    MeterGateway gateway = initializeCluster();
    nodes.forEach(SimulatedNode::losePower);
    nodes.getLast().start();
    world.runFor(3_000 * MS);

    forceRecovery(nodes.getLast());

    waitForAcknowledgements(gateway);
  }

  @Test
  void allFiveRestartUnaided() {
    initializeCluster();
    nodes.forEach(SimulatedNode::losePower);
    nodes.forEach(SimulatedNode::start);
    cluster.waitUntil(
        "all nodes are ready", 3_000 * MS, () -> nodes.stream().allMatch(SimulatedNode::isReady));
  }

  @Test
  void fourOfFiveContinueUnaidedWhileOneOfThemKeepsRunning() {
    MeterGateway gateway = initializeCluster();
    nodes.subList(1, 5).forEach(SimulatedNode::losePower);
    nodes.subList(1, 4).forEach(SimulatedNode::start);
    waitForAcknowledgements(gateway);
  }

  private MeterGateway initializeCluster() {
    Transformer transformer = new Transformer("T0", "S0", "R0", "a", 0, List.of("M0", "M1"));
    cluster.initialize(
        GridGraph.build(new Topology(List.of(transformer))), Map.of(), definition -> definition);
    MeterGateway gateway = new MeterGateway(cluster, "a", "", true, () -> 0b11);
    gateway.repeatsReadings = false;
    world.runFor(10_000 * MS);
    return gateway;
  }

  private static boolean hasLeader(List<SimulatedNode> candidates) {
    return candidates.stream()
        .flatMap(node -> node.getNode().getReplicationHost().getStatuses().stream())
        .anyMatch(status -> !status.leaderName().isEmpty());
  }

  private void forceRecovery(SimulatedNode node) {
    ReplicationHost host = node.getNode().getReplicationHost();
    for (GroupStatus status : host.getStatuses()) {
      CompletableFuture<String> failure = new CompletableFuture<>();
      host.forceRecovery(
          status, ControlCallback.of(reply -> failure.complete(""), failure::complete));
      assertThat(cluster.waitForResult(failure)).isEmpty();
    }
  }

  private void waitForAcknowledgements(MeterGateway gateway) {
    int expectedCount = gateway.getSentCount(0) + 10;
    cluster.waitUntil(
        "an owner acknowledges new readings",
        20_000 * MS,
        () -> gateway.countAcknowledged(0, world.getTimeNs()) >= expectedCount);
  }
}
