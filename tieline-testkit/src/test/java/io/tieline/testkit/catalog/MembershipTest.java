package io.tieline.testkit.catalog;

import static io.tieline.testkit.catalog.GridFixture.HOME;
import static io.tieline.testkit.catalog.GridFixture.MS;
import static io.tieline.testkit.catalog.GridFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes a site's nodes under traffic. Durations are virtual. */
final class MembershipTest {
  @Test
  void replacesEveryNodeOfASiteWhileViewsStayFresh() {
    GridFixture grid = new GridFixture(1, 2, 3, 60).initialize();
    GridTraffic traffic = new GridTraffic(grid, grid.listMeters(HOME));
    for (SimulatedNode oldNode : grid.cluster.listNodes(HOME)) {
      grid.addNode();
      grid.cluster.waitForResult(grid.createEditor().removeNode(oldNode.getName()));
      grid.world.runFor(2 * SECOND);
      assertThat(oldNode.getNode().getReplicationHost().getStatuses()).isEmpty();
      assertThat(oldNode.getNode().getReadinessProblem()).contains("removed");
      oldNode.kill();
    }

    assertThat(grid.collectStatus().healthy()).isTrue();
    assertThat(traffic.getStaleReadCount()).isZero();
    assertThat(traffic.getMaxAcknowledgementNs()).isLessThan(300 * MS);
    traffic.stopAndCheckCounts();
  }

  @Test
  void drainLeavesANewOwnerTimeToProveItsFeeds() {
    GridFixture grid = new GridFixture(1, 1, 4, 60).initialize();
    grid.world.runFor(3 * SECOND);
    SimulatedNode owner = Objects.requireNonNull(grid.cluster.findOwner(1));
    String successor = grid.getHomeSite().partitions().getFirst().replicas().get(1);
    Objects.requireNonNull(owner.getNode().getReplicationHost().findReplica(1))
        .transferLeadership(successor);
    CompletableFuture<?> drain = grid.createEditor().drainNode(successor);

    grid.world.runFor(1_500 * MS);
    assertThat(grid.cluster.findOwner(1)).isSameAs(grid.cluster.getNode(successor));
    grid.cluster.waitForResult(drain);
    assertThat(grid.cluster.findOwner(1)).isNotSameAs(grid.cluster.getNode(successor));
  }

  @Test
  void spreadsPartitionsOverAddedNodesAndThenStops() {
    GridFixture grid = startSixPartitions(2);
    grid.setUtilizationPerPartition(partitionId -> 0.8);
    GridTraffic traffic = new GridTraffic(grid, grid.listMeters(HOME).subList(0, 10));
    for (int count = 0; count < 3; count++) {
      grid.addNode();
    }
    grid.world.runFor(50 * SECOND);
    long version = grid.getHomeSite().version();
    grid.world.runFor(20 * SECOND);

    assertThat(grid.getHomeSite().version()).isEqualTo(version);
    assertThat(grid.collectStatus().sites().getFirst().nodes())
        .allSatisfy(node -> {
          assertThat(node.ownedCount()).isEqualTo(1);
          assertThat(node.replicaCount()).isEqualTo(5);
        });
    assertThat(traffic.getStaleReadCount()).isZero();
    traffic.stopAndCheckCounts();
  }

  @Test
  void separatesTheOwnersOfTwoBusyPartitions() {
    GridFixture grid = startSixPartitions(3);
    List<String> ids = grid.listMeters(HOME);
    long[] locations =
        grid.locateMeters(grid.cluster.addClient(HOME).getDirectory(), ids).locations();
    List<String> busyIds = new ArrayList<>();
    for (int partitionId : List.of(1, 2)) {
      int index = 0;
      while (Directory.getPartitionId(locations[index]) != partitionId) {
        index++;
      }
      busyIds.addAll(Collections.nCopies(1_000, ids.get(index)));
    }
    assertThat(grid.cluster.findOwner(1)).isSameAs(grid.cluster.findOwner(2));
    grid.setUtilizationPerPartition(partitionId -> partitionId <= 2 ? 0.4 : 0.05);
    GridTraffic traffic = new GridTraffic(grid, busyIds);
    grid.world.runFor(25 * SECOND);

    assertThat(grid.cluster.findOwner(1)).isNotNull().isNotSameAs(grid.cluster.findOwner(2));
    traffic.stopAndCheckCounts();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void replacesTheReplicasOfADeadNodeAfterTheTimeout(int nodeIndex) {
    GridFixture grid = new GridFixture(4, 1, 4, 60).initialize();
    GridTraffic traffic = new GridTraffic(grid, grid.listMeters(HOME));
    SimulatedNode faultyNode = grid.cluster.listNodes().get(nodeIndex);
    faultyNode.losePower();
    grid.world.runFor(4 * SECOND);
    assertThat(grid.getHomeSite().version()).isEqualTo(2);

    grid.world.runFor(15 * SECOND);
    assertThat(grid.collectStatus().sites().getFirst().groups())
        .allSatisfy(group -> {
          assertThat(group.problems()).isEmpty();
          assertThat(group.voters()).hasSize(3).doesNotContain(faultyNode.getName());
        });
    grid.cluster.listNodes().get(1).losePower();
    grid.world.runFor(2 * SECOND);
    traffic.stopAndCheckCounts();

    faultyNode.start();
    grid.cluster.waitUntil("the old node is ready", 15 * SECOND, faultyNode::isReady);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void finishesADrainThroughTheLossOfAnyNode(int seed) {
    GridFixture grid = new GridFixture(seed, 1, 5, 60).initialize();
    GridTraffic traffic = new GridTraffic(grid, grid.listMeters(HOME).subList(0, 20));
    CompletableFuture<SiteMap> removal = grid.createEditor().removeNode("site-a-1");
    grid.world.runFor(500 * MS + seed * 450 * MS);
    SimulatedNode faultyNode = grid.cluster.listNodes().get(seed % 5);
    faultyNode.losePower();

    assertThat(grid.cluster.waitForResult(removal).findNodeIndex("site-a-1")).isNegative();
    traffic.stopAndCheckCounts();
  }

  @Test
  void restartsEachNodeWithoutAFailoverAndReturnsOwnership() {
    GridFixture grid = new GridFixture(5, 1, 3, 60).initialize();
    GridTraffic traffic = new GridTraffic(grid, grid.listMeters(HOME));
    for (SimulatedNode node : grid.cluster.listNodes()) {
      node.getNode().prepareShutdown(node::losePower);
      grid.cluster.waitUntil("the node has stopped", 200 * MS, () -> !node.isRunning());
      grid.world.runFor(SECOND);
      node.start();
      grid.cluster.waitUntil("the node is ready", 5 * SECOND, node::isReady);
    }
    grid.world.runFor(15 * SECOND);

    for (PartitionInfo partition : grid.getHomeSite().partitions()) {
      assertThat(grid.cluster.findOwner(partition.id()))
          .isSameAs(grid.cluster.getNode(partition.replicas().getFirst()));
    }
    assertThat(traffic.getStaleReadCount()).isZero();
    traffic.stopAndCheckCounts();
  }

  @Test
  void growsASingleNodeToThreeReplicas() {
    GridFixture grid = new GridFixture(6, 1, 1, 24).initialize();
    grid.addNode();
    grid.addNode();
    grid.world.runFor(10 * SECOND);

    assertThat(grid.collectStatus().sites().getFirst().groups())
        .extracting(ClusterStatus.Group::voters)
        .allSatisfy(voters -> assertThat(voters).hasSize(3));
  }

  @Test
  void refusesChangesThatItCannotMake() {
    GridFixture grid = new GridFixture(7, 1, 3, 24).initialize();
    SimulatedNode foreigner = grid.cluster.addNodes("site-z", 1).getFirst();

    assertThatThrownBy(() -> grid.cluster.waitForResult(grid.createEditor().drainNode("site-a-1")))
        .hasMessageContaining("run 'cluster add-node' first");
    assertThatThrownBy(() -> grid.createEditor().removeNode("site-a-9"))
        .hasMessageContaining("no node named 'site-a-9'");
    assertThatThrownBy(() -> grid.createEditor().addNode(foreigner.getInfo()))
        .hasMessageContaining("the cluster's sites are [site-a]");
    assertThat(grid.getHomeSite().version()).isEqualTo(2);
  }

  private static GridFixture startSixPartitions(long seed) {
    GridFixture grid = new GridFixture(seed, 1, 3, 120);
    grid.cluster.initialize(
        grid.graph, Map.of(), definition -> definition.withLimits(new PlacementLimits(2, 20, 1)));
    assertThat(grid.getHomeSite().partitions()).hasSize(6);
    return grid;
  }
}
