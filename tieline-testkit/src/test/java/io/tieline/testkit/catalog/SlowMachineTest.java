package io.tieline.testkit.catalog;

import static io.tieline.testkit.catalog.GridFixture.HOME;
import static io.tieline.testkit.catalog.GridFixture.MS;
import static io.tieline.testkit.catalog.GridFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.raft.GroupStatus;
import io.tieline.testkit.issue.KnownIssue;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica set on machines that deny their nodes a core. Durations are virtual. */
final class SlowMachineTest {
  private static final long UNLIMITED_NS = 1_000 * SECOND;

  private final GridFixture grid = new GridFixture(3, 1, 5, 40).initialize();
  private final GridTraffic traffic = new GridTraffic(grid, grid.listMeters(HOME).subList(0, 5));

  /** The last member of the set also leads the catalog. */
  @ParameterizedTest
  @ValueSource(strings = {"site-a-1", "site-a-5"})
  void nodeAtHalfSpeedLosesItsPartitionsOnce(String nodeName) {
    grid.world.runFor(10 * SECOND);
    SimulatedNode node = grid.cluster.getNode(nodeName);
    long expectedTermSum = sumTerms() + countLedGroups(node);

    node.getLoop().stallRepeatedly(20 * MS, 40 * MS, UNLIMITED_NS);
    grid.world.runFor(8 * SECOND);
    assertThat(countLedGroups(node)).isZero();
    assertThat(listSlowNodes()).containsExactly(nodeName);

    grid.world.runFor(12 * SECOND);
    assertThat(sumTerms()).isEqualTo(expectedTermSum);
    assertThat(traffic.getStaleReadCount()).isZero();
    traffic.stopAndCheckCounts();
  }

  @Test
  void deposedNodeGetsNoOwnershipUntilItsStallsEnd() {
    SimulatedNode node = grid.cluster.getNode("site-a-2");
    long ledCount = countLedGroups(node);
    long expectedTermSum = sumTerms() + ledCount;

    node.getLoop().stallRepeatedly(450 * MS, 9_100 * MS, 40 * SECOND);
    grid.world.runFor(40 * SECOND);

    assertThat(sumTerms()).isEqualTo(expectedTermSum);
    grid.cluster.waitUntil(
        "ownership returns", 20 * SECOND, () -> countLedGroups(node) == ledCount);
    assertThat(traffic.getStaleReadCount()).isZero();
  }

  @Test
  void ownershipReturnsToANodeThatIsNoLongerSlow() {
    grid.world.runFor(10 * SECOND);
    SimulatedNode node = grid.cluster.getNode("site-a-1");
    long expectedCount = countLedGroups(node);
    node.getLoop().stallRepeatedly(20 * MS, 40 * MS, 8 * SECOND);
    grid.world.runFor(8 * SECOND);
    assertThat(countLedGroups(node)).isZero();

    grid.world.runFor(60 * SECOND);

    assertThat(listSlowNodes()).isEmpty();
    KnownIssue.expectFailure(
        "led groups",
        () -> assertThat(countLedGroups(node)).as("led groups").isEqualTo(expectedCount));
  }

  @Test
  void nothingMovesWhileEveryMachineIsSlow() {
    long termSum = sumTerms();
    long version = grid.getHomeSite().version();
    List<SimulatedNode> nodes = grid.cluster.listNodes();

    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).getLoop().stallRepeatedly((18 + index) * MS, 41 * MS, UNLIMITED_NS);
    }
    grid.setUtilizationPerPartition(partitionId -> 0.2);
    grid.world.runFor(25 * SECOND);

    assertThat(sumTerms()).isEqualTo(termSum);
    assertThat(grid.getHomeSite().version()).isEqualTo(version);
    assertThat(listSlowNodes()).isEmpty();
  }

  @Test
  void nodeThatAnswersTooLateForEveryRoundIsNotReplaced() {
    long version = grid.getHomeSite().version();
    SimulatedNode node = grid.cluster.getNode("site-a-2");
    grid.cluster
        .getNetwork()
        .addRule(
            (from, to) -> to.getHost().equals(node.getName()),
            base -> PathConditions.withDelay(650 * MS));

    grid.world.runFor(9 * SECOND);

    assertThat(grid.getHomeSite().version()).isEqualTo(version);
  }

  /** Each election or transfer adds at least 1. */
  private long sumTerms() {
    return grid.getHomeSite().listGroups().stream().mapToLong(this::getTerm).sum();
  }

  private long getTerm(PartitionInfo group) {
    return grid.cluster.listNodes().stream()
        .map(node -> node.getNode().getReplicationHost().findStatus(group.id()))
        .filter(Objects::nonNull)
        .mapToLong(GroupStatus::term)
        .max()
        .orElseThrow();
  }

  private static long countLedGroups(SimulatedNode node) {
    return node.getNode().getReplicationHost().getStatuses().stream()
        .filter(GroupStatus::leading)
        .count();
  }

  private List<String> listSlowNodes() {
    return grid.collectStatus().sites().getFirst().nodes().stream()
        .filter(ClusterStatus.Node::slow)
        .map(ClusterStatus.Node::name)
        .toList();
  }
}
