package io.tieline.testkit.catalog;

import static io.tieline.testkit.catalog.GridFixture.HOME;
import static io.tieline.testkit.catalog.GridFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.engine.catalog.operation.MembershipEditor;
import io.tieline.engine.node.Node;
import io.tieline.engine.recovery.SiteConfirmation;
import io.tieline.engine.standby.operation.SiteMove;
import io.tieline.grid.GridApplication;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.raft.GroupStatus;
import io.tieline.runtime.Peer;
import io.tieline.runtime.Role;
import io.tieline.testkit.issue.KnownIssue;
import io.tieline.testkit.runtime.SimulatedDisk;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class AddressChangeTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void nodeAtAnUnrecordedAddressJoinsNoGroup(int nodeCount) {
    GridFixture grid = new GridFixture(1, 1, nodeCount, 24).initialize();
    SimulatedNode node = grid.cluster.listNodes().getFirst();
    restartAtNewAddress(grid, node);
    grid.world.runFor(4 * SECOND);

    assertThat(node.getNode().getReplicationHost().getStatuses())
        .isNotEmpty()
        .noneMatch(GroupStatus::joined);
    addNodesAndWaitUntilHealthy(grid, List.of(node));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 6})
  void recordsTheAddressesOfAMajorityOrOfWholeSites(int movedCount) {
    GridFixture grid = new GridFixture(2, 2, 3, 24).initialize();
    List<SimulatedNode> moved = grid.cluster.listNodes().subList(0, movedCount);
    moved.forEach(node -> restartAtNewAddress(grid, node));
    grid.world.runFor(4 * SECOND);

    addNodesAndWaitUntilHealthy(grid, moved);
  }

  @Test
  void namingEveryNodeJoinsSitesThatRecordedTheirAddressesSeparately() {
    GridFixture grid = new GridFixture(2, 2, 3, 24).initialize();
    List<SimulatedNode> nodes = grid.cluster.listNodes();
    nodes.forEach(SimulatedNode::kill);
    nodes.getFirst().getDisk().erase();
    nodes.forEach(node -> restartAtNewAddress(grid, node));
    grid.world.runFor(4 * SECOND);
    for (String site : grid.cluster.listSites()) {
      List<SimulatedNode> siteNodes = grid.cluster.listNodes(site);
      MembershipEditor editor =
          new MembershipEditor(
              grid.admin.withRetryTimeout(5 * SECOND), grid.cluster.getNewestMap(site), _ -> {});
      List<NodeInfo> infos = siteNodes.stream().map(SimulatedNode::getInfo).toList();
      assertThatThrownBy(() -> grid.cluster.waitForResult(editor.addNodes(infos)))
          .hasMessageContaining("could not see node");
    }

    addNodesAndWaitUntilHealthy(grid, nodes);
  }

  @Test
  void recordsSwappedAddresses() {
    GridFixture grid = new GridFixture(3, 1, 3, 24).initialize();
    List<SimulatedNode> pair = grid.cluster.listNodes().subList(0, 2);
    Endpoint firstEndpoint = pair.getFirst().getInfo().endpoint();
    restartAt(grid, pair.getFirst(), pair.getLast().getInfo().endpoint());
    restartAt(grid, pair.getLast(), firstEndpoint);
    grid.world.runFor(SECOND);

    addNodesAndWaitUntilHealthy(grid, pair);
  }

  @Test
  void nameThatTwoSitesAddedIsReportedAndGetsNoReplicaOfTheOtherSite() {
    GridFixture grid = new GridFixture(4, 2, 4, 24).initialize();
    ClusterMap mapOfSiteB = grid.getMap();
    grid.cluster.getNetwork().isolate(HOME);
    grid.addNode();
    NodeInfo duplicate =
        new NodeInfo("site-a-5", "site-b", SimulatedWorld.getEndpoint("duplicate"), "");
    SimulatedLoop loop =
        grid.world.startProcess("duplicate", new Peer(duplicate.name(), "site-b", Role.NODE));
    Node node =
        new Node(
            loop, new SimulatedDisk(grid.world).attach(loop), duplicate, new GridApplication());
    grid.cluster.waitForResult(
        new MembershipEditor(grid.cluster.createAdminClient("site-b"), mapOfSiteB, message -> {})
            .addNode(duplicate));
    grid.cluster.getNetwork().heal();
    grid.world.runFor(30 * SECOND);

    List<NodeInfo> namedNodes =
        grid.getMap().getSites().stream()
            .flatMap(site -> site.nodes().stream())
            .filter(member -> member.name().equals(duplicate.name()))
            .toList();
    KnownIssue.expectFailure(
        "nodes of one name", () -> assertThat(namedNodes).as("nodes of one name").hasSize(1));
    SimulatedNode shadowed = grid.cluster.getNode(duplicate.name());
    assertThat(node.getReplicationHost().getStatuses())
        .allMatch(status -> PartitionInfo.getSiteIndex(status.groupId()) == 1);
    assertThat(shadowed.getNode().getReadinessProblem())
        .contains("site-b has a node of the same name");
    grid.cluster.waitForResult(grid.createEditor().removeNode(duplicate.name()));
    loop.crash(true);
    grid.world.runFor(30 * SECOND);
    assertThat(grid.collectStatus().healthy()).isTrue();
  }

  @Test
  void idleNodesLearnTheNewAddressesOfTheirHost() {
    GridFixture grid = new GridFixture(5, 2, 3, 24).initialize();
    grid.world.runFor(5 * SECOND);
    grid.cluster.waitForResult(new SiteMove(grid.admin, grid.getMap(), "site-b", HOME).moveSite());
    List<SimulatedNode> hostNodes = grid.cluster.listNodes(HOME);
    grid.world.runFor(5 * SECOND);
    hostNodes.forEach(node -> restartAtNewAddress(grid, node));
    grid.world.runFor(5 * SECOND);
    // A host of every other site has no standby to confirm its restart.
    for (SiteMap site : grid.getMap().getSites()) {
      grid.cluster.waitForResult(
          SiteConfirmation.confirmSite(
              grid.admin, site, hostNodes.stream().map(SimulatedNode::getInfo).toList()));
    }
    addNodesAndWaitUntilHealthy(grid, hostNodes);

    NodeInfo moved = hostNodes.getFirst().getInfo();
    assertThat(grid.cluster.listNodes("site-b"))
        .allMatch(node ->
            moved.endpoint().equals(node.getNode().getDirectory().findEndpoint(moved.name())));
  }

  private static void restartAtNewAddress(GridFixture grid, SimulatedNode node) {
    grid.world.addAlias(node.getInfo().endpoint(), "unassigned");
    restartAt(grid, node, new Endpoint(node.getName(), 2));
  }

  private static void restartAt(GridFixture grid, SimulatedNode node, Endpoint endpoint) {
    node.kill();
    grid.world.addAlias(endpoint, node.getName());
    node.setInfo(new NodeInfo(node.getName(), node.getSite(), endpoint, node.getInfo().httpUrl()));
    node.start();
  }

  private static void addNodesAndWaitUntilHealthy(GridFixture grid, List<SimulatedNode> nodes) {
    grid.cluster.waitForResult(
        grid.createEditor().addNodes(nodes.stream().map(SimulatedNode::getInfo).toList()));
    grid.world.runFor(10 * SECOND);
    assertThat(grid.collectStatus().healthy()).isTrue();
    GridTraffic traffic = new GridTraffic(grid, grid.listMeters(HOME));
    grid.world.runFor(SECOND);
    traffic.stopAndCheckCounts();
  }
}
