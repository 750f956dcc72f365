package io.tieline.testkit.replication;

import static io.tieline.testkit.replication.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.admin.recovery.RecoveryPlan;
import io.tieline.admin.recovery.RecoveryPlanner;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.runtime.Peer;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlClient;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ForcedRecoveryTest extends ThreeVoterFixture {
  private final SimulatedLoop operator =
      cluster.world.startProcess("operator", new Peer("", "site", Role.ADMIN));
  private final RecoveryPlanner planner =
      new RecoveryPlanner(new AdminClient(operator, new ControlClient(operator), 0));

  @Test
  void groupWithALeaderGetsNoPlanAndRefusesRecovery() {
    assertThat(createPlans()).isEmpty();
    RecoveryPlan.Source follower = new RecoveryPlan.Source(describeNode(b), b.getStatus(GROUP));
    assertThatThrownBy(() -> waitForResult(planner.forceRecovery(follower)))
        .hasMessageContaining("had a leader");
  }

  @Test
  void deadAndRestartedReplicasLoseNothing() {
    cluster.isolate(b);
    cluster.commitCommands(GROUP, 3);
    a.kill();
    c.restart();
    cluster.heal();
    assertStaysLeaderless();

    RecoveryPlan plan = createPlans().getFirst();
    assertThat(plan.unreachableMembers()).containsExactly("a");
    assertThat(plan.risk()).contains("only if one of [c] restarted from an old or damaged disk");
    waitForResult(planner.forceRecovery(Objects.requireNonNull(plan.source())));

    assertThat(cluster.waitForLeader(GROUP)).isSameAs(c);
    cluster.waitForReplication(GROUP, List.of("b", "c"));
  }

  @Test
  void replicaWhoseRecoveryWaitsForItsDiskElectsNobody() {
    a.kill();
    c.restart();
    assertStaysLeaderless();
    RecoveryPlan.Source source = Objects.requireNonNull(createPlans().getFirst().source());
    TestNode recoveringNode = cluster.getNode(source.node().name());
    recoveringNode.disk.stallSyncs(TestCluster.SECOND);
    planner.forceRecovery(source);
    cluster.world.runFor(100 * TestCluster.MS);
    a.start();

    assertThat(cluster.waitForLeader(GROUP)).isSameAs(recoveringNode);
    cluster.commitCommands(GROUP, 3);
    cluster.waitForReplication(GROUP, VOTERS);
  }

  @Test
  void versionsContinueAboveLostEntriesAndFormerMembersReviveNothing() {
    cluster.isolate(c);
    cluster.commitCommands(GROUP, 5);
    long lostIndex = history.getLastIndex();
    a.kill();
    b.kill();
    cluster.heal();
    assertStaysLeaderless();

    RecoveryPlan plan = createPlans().getFirst();
    assertThat(plan.risk()).contains("only [a, b] stored will be lost");
    history.discardAfter(c.getMachine(GROUP).getCommandIndex());
    waitForResult(planner.forceRecovery(Objects.requireNonNull(plan.source())));
    cluster.commitCommands(GROUP, 1);
    assertThat(history.getLastIndex()).isStrictlyBetween(lostIndex, 1L << 53);

    cluster.isolate(c);
    a.start();
    b.start();
    cluster.world.runFor(5 * SECOND);
    assertThat(a.isLeader(GROUP) || b.isLeader(GROUP)).isFalse();

    cluster.heal();
    cluster.waitForReplication(GROUP, VOTERS);
    cluster.waitUntil("three voters", () -> c.getStatus(GROUP).voters().equals(VOTERS));
  }

  @Test
  void fiveVotersAreRecoveredOnlyWithoutAReachableQuorum() {
    List<String> voters = List.of("a", "b", "c", "d", "e");
    changeVoters(voters);
    cluster.waitForReplication(GROUP, voters);
    a.kill();
    cluster.nodes.forEach(cluster::isolate);
    assertStaysLeaderless();
    assertThat(createPlans().getFirst().source()).isNull();

    List.of(b, c).forEach(TestNode::kill);
    assertThat(createPlans().getFirst().source()).isNotNull();
    cluster.getNode("d").kill();
    assertThat(createPlans().getFirst().risk()).contains("could elect a second owner");
  }

  @Test
  void groupWithoutAReachableReplicaCannotBeRecovered() {
    List.of(a, b, c).forEach(TestNode::kill);
    assertThat(createPlans().getFirst().source()).isNull();
  }

  private List<RecoveryPlan> createPlans() {
    return waitForResult(
        planner.createPlans(
            cluster.nodes.stream().map(ForcedRecoveryTest::describeNode).toList(),
            List.of(new PartitionInfo(GROUP, VOTERS))));
  }

  private <T> T waitForResult(CompletableFuture<T> future) {
    cluster.waitUntil("a reply", future::isDone);
    return future.join();
  }

  private static NodeInfo describeNode(TestNode node) {
    return new NodeInfo(node.name, "site", SimulatedWorld.getEndpoint(node.name), "");
  }
}
