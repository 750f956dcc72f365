package io.tieline.testkit.catalog;

import static io.tieline.testkit.catalog.GridFixture.HOME;
import static io.tieline.testkit.catalog.GridFixture.MS;
import static io.tieline.testkit.catalog.GridFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

final class MapDistributionTest {
  @Test
  @Tag("slow")
  void reachesEveryNodeAndClientAndCatchesUpAfterACut() {
    GridFixture grid = new GridFixture(1, 3, 9, 200).initialize();
    Directory client = grid.cluster.addClient("site-c").getDirectory();
    grid.world.runFor(2 * SECOND);
    SiteMap changed = changeHomeSite(grid, 2);
    grid.cluster.waitUntil(
        "all nodes have the change", 500 * MS, () -> haveSite(grid.cluster.listNodes(), changed));

    grid.cluster.getNetwork().isolate("site-c");
    grid.cluster.getNode("site-b-9").losePower();
    changeHomeSite(grid, 3);
    SiteMap missed = changeHomeSite(grid, 4);
    grid.world.runFor(4 * SECOND);
    assertThat(haveSite(grid.cluster.listNodes("site-b").subList(0, 8), missed)).isTrue();
    assertThat(hasSite(client, changed)).isTrue();

    grid.cluster.getNetwork().heal();
    grid.cluster.waitUntil(
        "site-c has the change",
        5 * SECOND,
        () -> haveSite(grid.cluster.listNodes("site-c"), missed) && hasSite(client, missed));
  }

  @Test
  void restartsASiteFromItsOwnDisksWhileItIsCutOff() {
    GridFixture grid = new GridFixture(2, 2, 3, 48).initialize();
    grid.world.runFor(SECOND);
    grid.cluster.getNetwork().isolate(HOME);
    List<SimulatedNode> nodes = grid.cluster.listNodes(HOME);
    nodes.forEach(SimulatedNode::losePower);
    nodes.forEach(SimulatedNode::start);

    grid.cluster.confirmSite(nodes.getFirst());
    grid.cluster.waitUntil(
        "the site is ready", 5 * SECOND, () -> nodes.stream().allMatch(SimulatedNode::isReady));
    grid.checkLocations(
        grid.listMeters(HOME),
        grid.locateMeters(nodes.getFirst().getNode().getDirectory(), grid.listMeters(HOME)));
  }

  @Test
  void teachesANodeWithAnEmptyDiskAndCreatesNoGroupForIt() {
    GridFixture grid = new GridFixture(3, 2, 3, 48).initialize();
    SimulatedNode node = grid.cluster.getNode("site-a-2");
    eraseNode(node);
    grid.cluster.waitUntil("the node is ready", 5 * SECOND, node::isReady);

    List<SimulatedNode> lostSite = grid.cluster.listNodes("site-b");
    lostSite.forEach(MapDistributionTest::eraseNode);
    grid.world.runFor(10 * SECOND);
    assertThat(lostSite)
        .allSatisfy(empty -> {
          assertThat(empty.getNode().getDirectory().getMap()).isNotNull();
          assertThat(empty.getNode().getReplicationHost().getStatuses()).isEmpty();
          assertThat(empty.getNode().getReadinessProblem()).contains("no replica");
        });
  }

  @Test
  void refusesAnotherClustersMapAndAnotherNodesDisk() {
    GridFixture grid = new GridFixture(4, 1, 3, 24).initialize();
    ClusterMap map = grid.getMap();
    ClusterMap foreign =
        new ClusterMap(
            map.getSettings().withIdentity(2, 0), List.of(grid.getHomeSite().withVersion(99)));
    SimulatedNode member = grid.cluster.getNode("site-a-1");
    SimulatedNode otherNode = grid.cluster.addNodes(HOME, 1).getFirst();

    assertThatThrownBy(() ->
            grid.cluster.waitForResult(grid.admin.pushMap(member.getInfo().endpoint(), foreign)))
        .hasMessageContaining("belongs to the cluster");
    assertThatThrownBy(() ->
            grid.cluster.waitForResult(grid.admin.pushMap(otherNode.getInfo().endpoint(), map)))
        .hasMessageContaining("does not list");
    otherNode.kill();
    otherNode.getDisk().restoreImage(member.getDisk().captureImage());
    assertThatThrownBy(otherNode::start).hasMessageContaining("belongs to the node 'site-a-1'");
  }

  private static void eraseNode(SimulatedNode node) {
    node.losePower();
    node.getDisk().erase();
    node.start();
  }

  private static SiteMap changeHomeSite(GridFixture grid, long topologyVersion) {
    return grid.cluster.waitForResult(
        grid.admin.updateSite(
            grid.getHomeSite(), site -> site.withTopology(topologyVersion, true)));
  }

  private static boolean haveSite(List<SimulatedNode> nodes, SiteMap site) {
    return nodes.stream().allMatch(node -> hasSite(node.getNode().getDirectory(), site));
  }

  private static boolean hasSite(Directory directory, SiteMap site) {
    ClusterMap map = directory.getMap();
    return map != null
        && map.getSites().getFirst().version() == site.version()
        && map.getSites().getFirst().equals(site);
  }
}
