package io.tieline.testkit.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.admin.ConfirmationWait;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Who confirms a site that has restarted. The standby of site a is b, and that of b is c. */
final class RestartFenceTest {
  private static final long SECOND = 1_000_000_000L;

  private final SiteLossFixture fixture = new SiteLossFixture(1);
  private final SimulatedCluster cluster = fixture.cluster;
  private final List<SimulatedNode> nodes = cluster.listNodes("a");

  @Test
  void aSiteThatRestartsDuringACutWaitsForTheHealAndSaysSo() {
    cluster.getNetwork().isolate("a");
    restartNodes(nodes);

    assertThat(fixture.world.runUntil(this::acceptsEvents, 60 * SECOND)).isFalse();
    ClusterStatus status =
        cluster.waitForResult(
            ClusterStatus.collect(cluster.createAdminClient("a"), fixture.getMap()));
    assertThat(status.sites().getFirst().confirmationWait())
        .isEqualTo(new ConfirmationWait("a", List.of("b"), "tieline cluster confirm-site a"));

    cluster.getNetwork().heal();
    cluster.waitUntil("the site accepts events", 4 * SECOND, this::acceptsEvents);
    fixture.topology.checkConvergence();
    assertThat(fixture.getStatus().sites().getFirst().confirmationWait()).isNull();
  }

  @Test
  void formerNodesThatReachOnlyAnUninformedSiteAcceptNoEvents() {
    cluster.getNetwork().isolate("b");
    fixture.destroySite("a");
    cluster.waitForResult(
        new SiteTakeover(cluster.createAdminClient("b"), fixture.getMap(), "a", null)
            .takeOverSite());

    nodes.forEach(SimulatedNode::start);

    assertThat(fixture.world.runUntil(this::acceptsEvents, 8 * SECOND)).isFalse();
  }

  @Test
  void formerNodesOfASiteAndOfItsStandbyDoNotConfirmEachOther() {
    Backup backup = fixture.writeBackup(new HashMap<>());
    fixture.destroySite("a");
    List<SimulatedNode> standbyNodes = fixture.destroySite("b");
    cluster.waitForResult(fixture.startTakeover("b"));
    cluster.waitForResult(
        new SiteTakeover(cluster.createAdminClient("c"), fixture.getMap(), "a", backup)
            .takeOverSite());
    cluster.getNetwork().isolate("c");

    nodes.forEach(SimulatedNode::start);
    standbyNodes.forEach(SimulatedNode::start);

    assertThat(fixture.world.runUntil(this::acceptsEvents, 8 * SECOND)).isFalse();
    assertThat(nodes.getFirst().getNode().getDirectory().listConfirmationWaits())
        .containsExactly(new ConfirmationWait("a", List.of("c")));
  }

  @Test
  void aCutOffSiteThatRestartsNodeByNodeKeepsServing() {
    cluster.getNetwork().isolate("a");

    for (SimulatedNode node : nodes) {
      restartNodes(List.of(node));
      cluster.waitUntil("the node is ready", 2 * SECOND, node::isReady);
      cluster.waitUntil("the site accepts events", SECOND, this::acceptsEvents);
    }

    fixture.topology.checkSaving(0, 3, 9);
  }

  @Test
  void aRunningStandbyConfirmsWithoutTheThirdSite() {
    cluster.getNetwork().isolate("c");

    restartNodes(nodes);

    cluster.waitUntil("the site accepts events", 2 * SECOND, this::acceptsEvents);
    fixture.topology.checkSaving(0, 3, 9);
  }

  @Test
  void aWholeClusterRestartsUnaided() {
    restartNodes(cluster.listNodes());

    cluster.waitUntil(
        "all nodes are ready",
        3 * SECOND,
        () -> cluster.listNodes().stream().allMatch(SimulatedNode::isReady));
    fixture.topology.checkConvergence();
  }

  @Test
  void aClusterThatRestartsWithoutOneSiteNeedsOneConfirmation() {
    cluster.listNodes("c").forEach(SimulatedNode::losePower);
    restartNodes(nodes);
    restartNodes(cluster.listNodes("b"));
    assertThat(fixture.world.runUntil(this::acceptsEvents, 8 * SECOND)).isFalse();

    cluster.confirmSite(cluster.listNodes("b").getFirst());

    cluster.waitUntil("the site accepts events", 2 * SECOND, this::acceptsEvents);
  }

  @Test
  void theTakeoverOfTheMissingSiteEndsTheWaitOfARestartedCluster() {
    fixture.destroySite("a");
    restartNodes(cluster.listNodes());
    fixture.world.runFor(3 * SECOND);
    assertThat(cluster.listNodes()).noneMatch(SimulatedNode::isReady);

    SiteTakeover.Result result = cluster.waitForResult(fixture.startTakeover("a"));

    fixture.waitUntilFresh(15_000);
    fixture.checkExactAfterReplay(result.completeUnixMs());
  }

  @Test
  void aMapThatLacksAHostedSiteDoesNotConfirmIt() {
    SimulatedNode outdatedNode = nodes.getLast();
    Map<String, byte[]> image = outdatedNode.getDisk().captureImage();
    cluster.waitForResult(fixture.startMove("c", "a"));
    nodes.forEach(SimulatedNode::losePower);
    outdatedNode.getDisk().restoreImage(image);
    cluster.getNetwork().isolate("a");
    outdatedNode.start();
    cluster.confirmSite(outdatedNode);

    nodes.subList(0, 2).forEach(SimulatedNode::start);
    fixture.world.runFor(3 * SECOND);

    for (SimulatedNode node : nodes) {
      assertThat(node.getNode().getDirectory().listConfirmationWaits())
          .containsExactly(new ConfirmationWait("c", List.of("b")));
    }
  }

  private static void restartNodes(List<SimulatedNode> restarted) {
    restarted.forEach(SimulatedNode::losePower);
    restarted.forEach(SimulatedNode::start);
  }

  private boolean acceptsEvents() {
    return SiteLossFixture.acceptsEvents(nodes);
  }
}
