package io.tieline.testkit.catalog;

import static io.tieline.testkit.catalog.GridFixture.HOME;
import static io.tieline.testkit.catalog.GridFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.admin.recovery.RecoveryPlan;
import io.tieline.admin.recovery.RecoveryPlanner;
import io.tieline.engine.standby.operation.SiteMove;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site of five nodes is force-recovered on one, and the other four then start without it. */
final class HistoryRegisterTest {
  private final GridFixture grid = new GridFixture(1, 4, 5, 48).initialize();
  private final SimulatedCluster cluster = grid.cluster;
  private final SimulatedNode survivor = cluster.listNodes(HOME).getLast();
  private final List<SimulatedNode> missingNodes = cluster.listNodes(HOME).subList(0, 4);
  private final int partitionId = grid.getHomeSite().partitions().getFirst().id();

  @BeforeEach
  void recoverSiteOnSurvivor() {
    missingNodes.forEach(SimulatedNode::losePower);
    grid.world.runFor(4 * SECOND);
    RecoveryPlanner planner = new RecoveryPlanner(grid.admin);
    SiteMap site = grid.getHomeSite();
    for (RecoveryPlan plan :
        cluster.waitForResult(planner.createPlans(site.nodes(), site.listGroups(), 0))) {
      cluster.waitForResult(planner.forceRecovery(Objects.requireNonNull(plan.source())));
    }
    cluster.waitUntil("the survivor accepts events", 5 * SECOND, () -> acceptsEvents(survivor));
  }

  @Test
  @Tag("slow")
  void theStandbyRefusesTheVotersThatTheRecoveryLeftOut() {
    cluster.getNetwork().isolate(survivor.getName());

    checkMissingNodesAreRefused();

    cluster.getNetwork().heal();
    waitUntilReady();
    assertThat(collectStatus().listPartitionsWithLoss()).isEmpty();
  }

  @Test
  @Tag("slow")
  void theRegisterSurvivesARestartOfTheWholeCluster() {
    cluster.listNodes().forEach(SimulatedNode::losePower);
    cluster.listNodes().stream()
        .filter(node -> !node.getSite().equals(HOME))
        .forEach(SimulatedNode::start);

    checkMissingNodesAreRefused();

    survivor.start();
    waitUntilReady();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("slow")
  void aNewStandbyHasTheEntriesOfASiteThatIsDown(boolean movesBack) {
    survivor.losePower();
    grid.world.runFor(6 * SECOND);
    moveStandbyTo("site-c");
    if (movesBack) {
      moveStandbyTo("site-b");
    }

    checkMissingNodesAreRefused();
  }

  @Test
  void emptyingTheRecoveredNodeResumesTheSiteAndReportsTheLoss() {
    survivor.losePower();
    survivor.getDisk().erase();

    cluster.listNodes(HOME).forEach(SimulatedNode::start);

    waitUntilReady();
    assertThat(collectStatus().listPartitionsWithLoss()).contains(partitionId);
  }

  private void moveStandbyTo(String destination) {
    cluster.waitForResult(
        new SiteMove(
                cluster.createAdminClient("site-c"),
                cluster.getNewestMap("site-c"),
                "site-b",
                destination)
            .skipNextStandby()
            .moveSite());
  }

  private void checkMissingNodesAreRefused() {
    missingNodes.forEach(SimulatedNode::start);
    assertThat(
            grid.world.runUntil(
                () -> missingNodes.stream().anyMatch(this::acceptsEvents), 10 * SECOND))
        .as("second owner")
        .isFalse();
    assertThat(missingNodes.getFirst().getNode().getReadinessProblem())
        .contains("the standby has registered for [" + survivor.getName() + "]");
  }

  private void waitUntilReady() {
    cluster.waitUntil(
        "the site is ready",
        10 * SECOND,
        () -> cluster.listNodes(HOME).stream().allMatch(SimulatedNode::isReady));
  }

  private ClusterStatus collectStatus() {
    return cluster.waitForResult(ClusterStatus.collect(grid.admin, grid.getMap()));
  }

  private boolean acceptsEvents(SimulatedNode node) {
    return node.isRunning()
        && node.getNode().getPartitionHost().findIngestTarget(partitionId) != null;
  }
}
