package io.tieline.testkit.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.recovery.SiteConfirmation;
import io.tieline.engine.standby.operation.SiteMove;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.protocol.admin.ConfirmationWait;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster of two sites, in which a site that hosts the other has no standby. */
final class OutdatedMapTest {
  private static final long SECOND = 1_000_000_000L;

  private final GridFixture grid = new GridFixture(1, 2, 3, 60).initialize();
  private final SimulatedCluster cluster = grid.cluster;
  private final String host = cluster.listSites().getFirst();
  private final String guest = cluster.listSites().getLast();
  private final List<SimulatedNode> hostNodes = cluster.listNodes(host);

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void formerNodesWithMapsWithoutAStandbyOwnNothing(int oldDiskCount) {
    moveGuestTo(host);
    List<Map<String, byte[]>> images =
        hostNodes.stream().map(node -> node.getDisk().captureImage()).toList();
    moveGuestTo(guest);
    grid.world.runFor(15 * SECOND);
    hostNodes.forEach(SimulatedNode::losePower);
    cluster.getNetwork().isolate(host);
    takeOverSite(host, guest);

    for (int index = 0; index < oldDiskCount; index++) {
      hostNodes.get(index).getDisk().restoreImage(images.get(index));
    }
    hostNodes.forEach(SimulatedNode::start);

    assertThat(grid.world.runUntil(this::hasOwnerOnHostNodes, 15 * SECOND)).isFalse();
  }

  @Test
  void aRestartedHostOfEveryOtherSiteWaitsForTheOperator() {
    moveGuestTo(host);
    hostNodes.forEach(SimulatedNode::losePower);
    hostNodes.forEach(SimulatedNode::start);
    assertThat(grid.world.runUntil(this::hasOwnerOnHostNodes, 10 * SECOND)).isFalse();
    assertThat(hostNodes.getFirst().getNode().getDirectory().listConfirmationWaits())
        .containsExactly(
            new ConfirmationWait(host, List.of()), new ConfirmationWait(guest, List.of()));

    for (String site : cluster.listSites()) {
      cluster.waitForResult(
          SiteConfirmation.confirmSite(
              cluster.createAdminClient(host), cluster.getNewestMap(guest), site));
    }

    waitUntilHostIsReady();
  }

  @Test
  void aHostOfEveryOtherSiteRestartsNodeByNodeUnaided() {
    moveGuestTo(host);
    for (SimulatedNode node : hostNodes) {
      node.losePower();
      node.start();
      waitUntilHostIsReady();
    }
  }

  @Test
  void theTakeoverOfTheOnlyOtherSiteEndsTheWaitOfItsRestartedStandby() {
    grid.world.runFor(5 * SECOND);
    cluster.listNodes().forEach(SimulatedNode::losePower);
    hostNodes.forEach(SimulatedNode::start);
    assertThat(grid.world.runUntil(this::hasOwnerOnHostNodes, 3 * SECOND)).isFalse();

    takeOverSite(guest, host);

    waitUntilHostIsReady();
  }

  @Test
  void aSiteMovesToAHostOfWhichHalfTheNodesHaveNeverAnswered() {
    GridFixture large = new GridFixture(1, 2, 6, 60).initialize();
    List<SimulatedNode> nodes = large.cluster.listNodes(host);
    for (SimulatedNode node : nodes.subList(3, 6)) {
      large.cluster.waitForResult(large.createEditor().drainNode(node.getName()));
    }
    nodes.forEach(SimulatedNode::losePower);
    nodes.subList(0, 3).forEach(SimulatedNode::start);
    large.world.runFor(5 * SECOND);

    large.cluster.waitForResult(new SiteMove(large.admin, large.getMap(), guest, host).moveSite());

    assertThat(nodes.getFirst().getNode().getDirectory().listConfirmationWaits()).isEmpty();
  }

  private void moveGuestTo(String destination) {
    cluster.waitForResult(
        new SiteMove(
                cluster.createAdminClient(host), cluster.getNewestMap(guest), guest, destination)
            .moveSite());
    grid.world.runFor(2 * SECOND);
  }

  private void takeOverSite(String lostSite, String standbySite) {
    cluster.waitForResult(
        new SiteTakeover(
                cluster.createAdminClient(standbySite), cluster.getNewestMap(guest), lostSite, null)
            .takeOverSite());
  }

  private void waitUntilHostIsReady() {
    cluster.waitUntil(
        "the host's nodes are ready",
        3 * SECOND,
        () -> hostNodes.stream().allMatch(SimulatedNode::isReady));
  }

  private boolean hasOwnerOnHostNodes() {
    return hostNodes.stream()
        .map(node -> node.getNode().getPartitionHost())
        .anyMatch(partitions ->
            partitions.listPartitionIds().stream()
                .anyMatch(id -> partitions.findOwner(id) != null));
  }
}
