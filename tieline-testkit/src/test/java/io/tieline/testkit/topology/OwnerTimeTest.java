package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.standby.operation.SiteMove;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.raft.Replica;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new owner continues the owner time by the time that has really elapsed. */
final class OwnerTimeTest {
  private static final int PARTITION_ID = 1;

  private final SiteLossFixture fixture = new SiteLossFixture(1);
  private final SimulatedCluster cluster = fixture.cluster;
  private final List<SimulatedNode> nodes = cluster.listNodes("a");

  @ParameterizedTest
  @ValueSource(longs = {0, -3_600_000})
  void aLeaderThatLoggedNoTickDoesNotShortenAnOutage(long clockStepMs) {
    long offsetMs = measureOffsetMs();
    cluster.getNetwork().isolate("a");
    nodes.forEach(SimulatedNode::losePower);
    fixture.world.runFor(1_500 * MS);
    for (SimulatedNode node : nodes) {
      node.addStartListener(() -> node.getLoop().stepWallClock(clockStepMs));
      node.start();
    }
    // The first leader may not serve yet, and loses its quorum meanwhile.
    nodes.forEach(node -> node.getNode().getPartitionHost().setServingCheck(() -> false));
    cluster.confirmSite(nodes.getFirst());
    cluster.waitUntil(
        "a replica leads", 1_500 * MS, () -> nodes.stream().anyMatch(OwnerTimeTest::isLeader));
    List<SimulatedNode> followers = nodes.stream().filter(node -> !isLeader(node)).toList();
    followers.forEach(SimulatedNode::losePower);
    fixture.world.runFor(700 * MS);
    followers.forEach(SimulatedNode::start);
    nodes.forEach(node -> node.getNode().getPartitionHost().setServingCheck(() -> true));
    assertThat(measureOffsetMs()).isGreaterThan(offsetMs - 50);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 5_000, -90_000})
  @Tag("slow")
  void twoQuickElectionsAreNoOutage(long clockStepMs) {
    for (int delayMs = 0; delayMs < 8; delayMs++) {
      long offsetMs = measureOffsetMs();
      SimulatedNode first = Objects.requireNonNull(cluster.findOwner(PARTITION_ID));
      first.getLoop().pause();
      Supplier<Optional<SimulatedNode>> successor =
          () -> nodes.stream().filter(node -> node != first && isElected(node)).findFirst();
      cluster.waitUntil("a successor is elected", 5_000 * MS, () -> successor.get().isPresent());
      SimulatedNode second = successor.get().orElseThrow();
      first.getLoop().resume();
      fixture.world.runFor(delayMs * MS);
      second.getLoop().pause();
      nodes.forEach(node -> node.getLoop().stepWallClock(clockStepMs));
      fixture.world.runFor(1_200 * MS);
      second.getLoop().resume();
      fixture.world.runFor(2_000 * MS);
      assertThat(measureOffsetMs())
          .as("the offset after a delay of %d ms", delayMs)
          .isBetween(offsetMs - 100, offsetMs + 100);
    }
  }

  @Test
  void aDelayBeforeTheSuspensionOfAMoveCountsOnce() {
    long offsetMs = measureOffsetMs();
    AdminClient admin = cluster.createAdminClient("c");
    var move = new SiteMove(admin, fixture.getMap(), "a", "b").moveSite();
    waitForFourthTrial();
    SimulatedLoop command = (SimulatedLoop) admin.getLoop();
    command.pause();
    fixture.world.runFor(1_500 * MS);
    command.resume();
    cluster.waitForResult(move);
    assertThat(measureOffsetMs()).isBetween(offsetMs - 100, offsetMs + 100);
  }

  @Test
  void aClockStepAtAFailoverToARestartedReplicaIsNoOutage() {
    long offsetMs = measureOffsetMs();
    SimulatedNode owner = Objects.requireNonNull(cluster.findOwner(PARTITION_ID));
    for (SimulatedNode node : nodes) {
      if (node != owner) {
        node.kill();
        node.start();
        fixture.world.runFor(1_500 * MS);
      }
    }
    owner.kill();
    nodes.forEach(node -> node.getLoop().stepWallClock(90_000));
    assertThat(measureOffsetMs()).isBetween(offsetMs - 100, offsetMs + 100);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 400, 900})
  void aLastingDelayOfFramesBeforeAFailoverCounts(int maxDelayMs) {
    long offsetMs = measureOffsetMs();
    for (int delayMs = 20; delayMs <= maxDelayMs; delayMs += 20) {
      PathConditions delayed = PathConditions.withDelay(delayMs * MS);
      cluster
          .getNetwork()
          .addRule(SimulatedNetwork.selectPaths(List.of("a"), List.of("a")), conditions -> delayed);
      fixture.world.runFor(400 * MS);
    }
    nodes.stream().filter(OwnerTimeTest::isLeader).limit(1).forEach(SimulatedNode::losePower);
    cluster.getNetwork().heal();
    fixture.world.runFor(3_000 * MS);

    assertThat(measureOffsetMs()).isBetween(offsetMs - 100, offsetMs + 100);
  }

  @Test
  void aTakeoverAfterACancelledMoveCountsTheWholeOutage() {
    long offsetMs = measureOffsetMs();
    cluster.waitUntil("the cluster is healthy", 20_000 * MS, () -> fixture.getStatus().healthy());
    AdminClient admin = cluster.createAdminClient("c");
    var move = new SiteMove(admin, fixture.getMap(), "a", "b").moveSite();
    waitForFourthTrial();
    ((SimulatedLoop) admin.getLoop()).crash(true);
    fixture.world.runFor(1_000 * MS);
    fixture.destroySite("a");
    fixture.world.runFor(15_000 * MS);
    cluster.waitForResult(fixture.startTakeover("a"));

    assertThat(move).isNotDone();
    assertThat(measureOffsetMs()).isBetween(offsetMs - 100, offsetMs + 100);
  }

  private void waitForFourthTrial() {
    cluster.waitUntil(
        "the fourth trial has reached the destination",
        10_000 * MS,
        () ->
            cluster.getNode("b-1").getDisk().captureImage().keySet().stream()
                    .filter(name -> name.matches("checkpoint-.*-" + PARTITION_ID))
                    .count()
                == 4);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3_600_000, -3_600_000})
  void theTransferOfAMovingMeterCountsTowardItsSilence(long clockErrorMs) {
    cluster.listNodes("b").forEach(node -> node.getLoop().stepWallClock(clockErrorMs));
    TopologyFixture topology = fixture.topology;
    topology.getGateway("a").stop();
    fixture.world.runFor(100 * MS);
    long activityMs = getLastActivityMs();
    topology.draft.transformers[0] = 4;
    TopologyEditor editor = topology.createEditor("a");
    TopologyPlan plan = topology.planDraft(editor);
    var result = editor.applyPlan(plan);
    topology.waitForPhase(plan, PARTITION_ID, ChangeStatus.Phase.COMMITTED);
    cluster
        .getNetwork()
        .addRule(
            SimulatedNetwork.selectBoundary(List.of("a")),
            conditions -> PathConditions.withDelay(600 * MS));
    cluster.waitForResult(result);
    cluster.getNetwork().heal();
    fixture.world.runFor(1_500 * MS);

    long movedActivityMs = getLastActivityMs();
    assertThat(movedActivityMs)
        .as("the last activity after the move")
        .isBetween(activityMs - 100, activityMs + (clockErrorMs == 0 ? 100 : 299));
  }

  /** Returns the true time that the owner of M0 takes for its last activity. */
  private long getLastActivityMs() {
    int partitionId = cluster.locatePartition(ActorAddress.parse("meter/M0"));
    PartitionHost host =
        Objects.requireNonNull(cluster.findOwner(partitionId)).getNode().getPartitionHost();
    PartitionOwner owner = Objects.requireNonNull(host.findOwner(partitionId));
    long ageMs =
        owner.getTimeMs()
            - owner.getGraph().getSources().getActivityMs(owner.getGraph().findHandle(0, "M0"));
    return fixture.world.getTimeNs() / MS - ageMs;
  }

  /** Waits for an owner, and returns its owner time minus the true time. */
  private long measureOffsetMs() {
    cluster.waitUntil(
        "the partition has an owner", 10_000 * MS, () -> cluster.findOwner(PARTITION_ID) != null);
    PartitionHost host =
        Objects.requireNonNull(cluster.findOwner(PARTITION_ID)).getNode().getPartitionHost();
    return Objects.requireNonNull(host.findOwner(PARTITION_ID)).getTimeMs()
        - fixture.world.getTimeNs() / MS;
  }

  private static boolean isElected(SimulatedNode node) {
    Replica replica = node.getNode().getPartitionHost().findReplica(PARTITION_ID);
    return replica != null && replica.getLeaderName().equals(node.getName());
  }

  private static boolean isLeader(SimulatedNode node) {
    Replica replica = node.getNode().getPartitionHost().findReplica(PARTITION_ID);
    return replica != null && replica.isLeader();
  }
}
