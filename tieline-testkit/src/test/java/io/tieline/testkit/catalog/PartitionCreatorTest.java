package io.tieline.testkit.catalog;

import static io.tieline.testkit.catalog.GridFixture.HOME;
import static io.tieline.testkit.catalog.GridFixture.MS;
import static io.tieline.testkit.catalog.GridFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.admin.recovery.RecoveryPlan;
import io.tieline.admin.recovery.RecoveryPlanner;
import io.tieline.engine.catalog.operation.PartitionCreator;
import io.tieline.engine.topology.PartitionSplitter;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

final class PartitionCreatorTest {
  @Test
  void putsNewPartitionsOnTheEmptiestNodes() {
    GridFixture grid = new GridFixture(1, 1, 3, 24).initialize();
    for (int count = 0; count < 3; count++) {
      grid.addNode();
    }
    PartitionCreator.Result result = createPartitions(grid);

    assertThat(result.partitionIds()).containsExactly(4, 5);
    assertThat(result.site().partitions().subList(3, 5))
        .containsExactly(
            new PartitionInfo(
                4, List.of("site-a-4", "site-a-5", "site-a-6", "site-a-1", "site-a-2")),
            new PartitionInfo(
                5, List.of("site-a-5", "site-a-4", "site-a-6", "site-a-1", "site-a-2")));
    grid.world.runFor(SECOND);
    // The first groups grow to five voters meanwhile.
    grid.world.runFor(15 * GridFixture.SECOND);
    assertThat(grid.collectStatus().healthy()).isTrue();
    assertThat(
            grid.locateMeters(grid.cluster.addClient(HOME).getDirectory(), List.of("absent"))
                .locations())
        .containsOnly(Directory.UNKNOWN);
  }

  @Test
  @Tag("slow")
  void neverGivesOneIdToTwoGroupsAfterAnInterruption() {
    for (int seed = 0; seed < 16; seed++) {
      GridFixture grid = new GridFixture(seed, 1, 6, 48).initialize();
      AdminClient interrupted = grid.cluster.createAdminClient(HOME);
      new PartitionCreator(interrupted, grid.getMap()).createPartitions(grid.getHomeSite(), 2, 1);
      grid.cluster.waitUntil(
          "ids are reserved", SECOND, () -> !grid.getHomeSite().reservedPartitions().isEmpty());
      grid.world.runFor(seed * 5 * MS);
      ((SimulatedLoop) interrupted.getLoop()).crash(true);
      SimulatedNode faultyNode = grid.cluster.getNode("site-a-1");
      faultyNode.losePower();
      if (seed % 2 == 0) {
        faultyNode.getDisk().erase();
        faultyNode.start();
        grid.cluster.waitUntil("the node is ready", 5 * SECOND, faultyNode::isReady);
      }

      for (int partitionId : createPartitions(grid).partitionIds()) {
        grid.world.runFor(SECOND);
        assertThat(grid.cluster.listNodes())
            .filteredOn(node ->
                node.isRunning()
                    && node.getNode().getPartitionHost().findOwnedTable(partitionId) != null)
            .hasSize(1);
      }
    }
  }

  @Test
  void completesAReservationThatWasDefinedAtAnEarlierTopologyVersion() {
    GridFixture grid = new GridFixture(1, 1, 3, 24).initialize();
    AdminClient interrupted = grid.cluster.createAdminClient(HOME);
    new PartitionCreator(interrupted, grid.getMap()).createPartitions(grid.getHomeSite(), 1, 1);
    grid.cluster.waitUntil(
        "the definition",
        5 * SECOND,
        () ->
            grid.cluster.listNodes().stream()
                .anyMatch(node -> node.getNode().getPartitionHost().findActorIndex(4) != null));
    ((SimulatedLoop) interrupted.getLoop()).crash(true);

    PartitionCreator.Result result =
        grid.cluster.waitForResult(
            new PartitionCreator(grid.admin, grid.getMap())
                .createPartitions(grid.getHomeSite(), 1, 2));
    assertThat(result.partitionIds()).containsExactly(4);
  }

  @Test
  void partitionThatARecoveredCatalogLacksDoesNotServeAndKeepsItsId() {
    GridFixture grid = new GridFixture(1, 1, 5, 120).initialize();
    List<SimulatedNode> majority = grid.cluster.listNodes().subList(0, 3);
    List<SimulatedNode> minority = grid.cluster.listNodes().subList(3, 5);
    minority.forEach(SimulatedNode::kill);
    grid.world.runFor(SECOND);
    int unlistedId =
        grid.cluster
            .waitForResult(
                new PartitionSplitter(grid.admin, grid.getMap(), message -> {})
                    .splitPartition(1, 2))
            .partitions()
            .getLast()
            .id();
    majority.forEach(SimulatedNode::kill);
    minority.forEach(SimulatedNode::start);
    grid.world.runFor(4 * SECOND);
    RecoveryPlanner planner = new RecoveryPlanner(grid.admin);
    SiteMap site = grid.getHomeSite();
    for (RecoveryPlan plan :
        grid.cluster.waitForResult(planner.createPlans(site.nodes(), site.listGroups(), 0))) {
      grid.cluster.waitForResult(planner.forceRecovery(Objects.requireNonNull(plan.source())));
    }
    grid.world.runFor(3 * SECOND);
    majority.forEach(SimulatedNode::start);

    assertThat(grid.world.runUntil(() -> grid.cluster.findOwner(unlistedId) != null, 15 * SECOND))
        .isFalse();
    assertThat(grid.collectStatus().healthy()).isTrue();
    assertThat(createPartitions(grid).partitionIds()).hasSize(2).doesNotContain(unlistedId);
  }

  @Test
  void avoidsANodeThatOnlyTheCommandReaches() {
    GridFixture grid = new GridFixture(1, 1, 4, 24).initialize();
    grid.cluster
        .getNetwork()
        .block(
            SimulatedNetwork.selectBoundary(List.of("site-a-4"))
                .and((from, to) -> from != grid.admin.getLoop() && to != grid.admin.getLoop()));
    grid.world.runFor(SECOND);

    assertThat(createPartitions(grid).partitionIds()).hasSize(2);
  }

  private static PartitionCreator.Result createPartitions(GridFixture grid) {
    return grid.cluster.waitForResult(
        new PartitionCreator(grid.admin, grid.getMap()).createPartitions(grid.getHomeSite(), 2, 1));
  }
}
