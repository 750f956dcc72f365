package io.tieline.testkit.catalog;

import static io.tieline.testkit.catalog.GridFixture.HOME;
import static io.tieline.testkit.catalog.GridFixture.MS;
import static io.tieline.testkit.catalog.GridFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.raft.GroupStatus;
import io.tieline.raft.ReplicationHost;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sites of five nodes or more, under traffic. Durations are virtual. */
final class EverydayFaultTest {
  @ParameterizedTest
  @CsvSource({"0, 1", "0, 4", "1, 2", "3, 4", "4, 5"})
  @Tag("slow")
  void twoNodesFailAtOnce(int firstIndex, int secondIndex) {
    GridFixture grid = new GridFixture(1, 2, 6, 120).initialize();
    GridTraffic traffic = startTraffic(grid);
    grid.cluster.listNodes().get(firstIndex).losePower();
    grid.cluster.listNodes().get(secondIndex).losePower();
    grid.world.runFor(10 * SECOND);

    assertThat(traffic.getStaleReadCount()).isZero();
    checkRunningVoters(grid, 4);
    traffic.stopAndCheckCounts();
  }

  @Test
  void oneSpareReplacesADeadNodeInItsWholeSet() {
    GridFixture grid = new GridFixture(2, 1, 8, 60).initialize();
    grid.cluster.listNodes().getFirst().losePower();
    grid.world.runFor(10 * SECOND);

    checkRunningVoters(grid, 5);
    assertThat(listVoters(grid).stream().distinct()).hasSize(1);
  }

  @Test
  void siteWithoutASpareSurvivesThreeDeathsInTurn() {
    GridFixture grid = new GridFixture(3, 1, 5, 60).initialize();
    GridTraffic traffic = startTraffic(grid);
    List<SimulatedNode> faultyNodes = grid.cluster.listNodes().subList(0, 3);
    for (SimulatedNode node : faultyNodes) {
      node.losePower();
      grid.world.runFor(8 * SECOND);
    }
    faultyNodes.forEach(SimulatedNode::start);
    grid.world.runFor(4 * SECOND);

    checkRunningVoters(grid, 5);
    assertThat(traffic.getStaleReadCount()).isZero();
    traffic.stopAndCheckCounts();
  }

  @ParameterizedTest
  @CsvSource({"0, 2", "4, 2", "0, 1", "4, 1"})
  void siteResumesAfterAPowerLossWithOneNodeAbsent(int absentIndex, int siteCount) {
    GridFixture grid = new GridFixture(4, siteCount, 6, 60).initialize();
    GridTraffic traffic = startTraffic(grid);
    List<SimulatedNode> nodes = new ArrayList<>(grid.cluster.listNodes(HOME));
    nodes.forEach(SimulatedNode::losePower);
    nodes.remove(absentIndex);
    nodes.forEach(SimulatedNode::start);
    if (siteCount == 1) {
      // No standby excludes a forced recovery on the absent node.
      grid.cluster.confirmSite(nodes.getFirst());
    }
    grid.world.runFor(12 * SECOND);

    assertThat(traffic.getMaxAcknowledgementNs()).isLessThan(3 * SECOND);
    checkRunningVoters(grid, 5);
    traffic.stopAndCheckCounts();
  }

  @Test
  @Tag("slow")
  void racksThatAreConfiguredLaterSurviveTheLossOfOne() {
    GridFixture grid = new GridFixture(5, 1, 18, 40).initialize();
    List<SimulatedNode> nodes =
        grid.cluster.listNodes().stream()
            .sorted(Comparator.comparing(SimulatedNode::getName))
            .toList();
    for (SimulatedNode node : nodes) {
      node.setInfo(node.getInfo().withRack("rack-" + nodes.indexOf(node) / 6));
      node.kill();
      node.start();
    }
    grid.world.runFor(50 * SECOND);
    GridTraffic traffic = startTraffic(grid);
    nodes.subList(0, 6).forEach(SimulatedNode::losePower);
    grid.world.runFor(12 * SECOND);

    assertThat(traffic.getMaxAcknowledgementNs()).isLessThan(600 * MS);
    checkRunningVoters(grid, 4);
    traffic.stopAndCheckCounts();
  }

  /** Each character of {@code hosts} is the host of one node. */
  private static GridFixture restartOnHosts(String hosts) {
    GridFixture grid = new GridFixture(5, 1, hosts.length(), 40).initialize();
    List<SimulatedNode> nodes = grid.cluster.listNodes();
    for (SimulatedNode node : nodes) {
      node.setInfo(node.getInfo().withHost("host-" + hosts.charAt(nodes.indexOf(node))));
      node.kill();
      node.start();
    }
    grid.world.runFor(50 * SECOND);
    return grid;
  }

  @ParameterizedTest
  @ValueSource(strings = {"aaaabbbcc", "aaabc", "aabc", "aaaabcde"})
  @Tag("slow")
  void hostsThatAreConfiguredLaterSurviveTheLossOfOne(String hosts) {
    GridFixture grid = restartOnHosts(hosts);
    assertThat(grid.collectStatus().sites().getFirst().placementWarnings()).isEmpty();
    GridTraffic traffic = startTraffic(grid);
    Map<String, String> hostsByNode = new HashMap<>();
    for (SimulatedNode node : grid.cluster.listNodes()) {
      hostsByNode.put(node.getName(), node.getInfo().host());
      if (node.getInfo().host().equals("host-a")) {
        node.losePower();
      }
    }
    grid.world.runFor(15 * SECOND);

    assertThat(traffic.getMaxAcknowledgementNs()).isLessThan(600 * MS);
    for (Collection<String> voters : listVoters(grid)) {
      List<String> voterHosts = voters.stream().map(hostsByNode::get).toList();
      assertThat(voterHosts)
          .allMatch(host -> 2 * Collections.frequency(voterHosts, host) <= voters.size());
    }
    traffic.stopAndCheckCounts();
  }

  @Test
  void statusReportsASiteWithTooFewHosts() {
    assertThat(restartOnHosts("aab").collectStatus().sites().getFirst().placementWarnings())
        .containsExactly(
            "too few hosts (2 of 3): the loss of host host-a would stop a group, and can lose its data");
  }

  @Test
  void siteSurvivesTheLossOfTheOnlyLargeRack() {
    GridFixture grid = new GridFixture(5, 1, 5, 24).initialize();
    List<SimulatedNode> nodes = grid.cluster.listNodes();
    for (SimulatedNode node : nodes) {
      node.setInfo(node.getInfo().withRack("rack-" + Math.max(2, nodes.indexOf(node))));
      node.kill();
      node.start();
    }
    grid.world.runFor(20 * SECOND);
    nodes.subList(0, 3).forEach(SimulatedNode::losePower);
    grid.world.runFor(3 * SECOND);

    assertThat(grid.collectStatus().sites().getFirst().groups())
        .allMatch(group -> group.owner() != null);
  }

  @Test
  void threeNodesResumeFromAPowerLossOnceTwoDeadOnesAreRemoved() {
    GridFixture grid = new GridFixture(5, 1, 5, 24).initialize();
    List<SimulatedNode> nodes = grid.cluster.listNodes();
    nodes.subList(3, 5).forEach(SimulatedNode::kill);
    grid.world.runFor(10 * SECOND);
    nodes
        .subList(3, 5)
        .forEach(
            node -> grid.cluster.waitForResult(grid.createEditor().removeNode(node.getName())));
    nodes.subList(0, 3).forEach(SimulatedNode::losePower);
    nodes.subList(0, 3).forEach(SimulatedNode::start);
    grid.world.runFor(5 * SECOND);

    assertThat(nodes.subList(0, 3)).allMatch(SimulatedNode::isReady);
  }

  @Test
  void groupsGrowToFiveAndShrinkToThree() {
    GridFixture grid = new GridFixture(6, 1, 3, 24).initialize();
    GridTraffic traffic = startTraffic(grid);
    grid.addNode();
    grid.addNode();
    grid.world.runFor(15 * SECOND);
    checkRunningVoters(grid, 5);

    grid.cluster.waitForResult(grid.createEditor().drainNode("site-a-1"));
    // Balancing follows the shrinking, and each of its moves has a fourth voter for a moment.
    long deadlineNs = grid.world.getTimeNs() + 3 * SECOND;
    while (grid.world.getTimeNs() < deadlineNs
        && listVoters(grid).stream().anyMatch(voters -> voters.size() != 3)) {
      grid.world.runFor(20 * MS);
    }
    checkRunningVoters(grid, 3);
    grid.world.runFor(3 * SECOND);
    assertThat(grid.cluster.getNewestMap(HOME).getSites().getFirst().listGroups())
        .allMatch(group -> group.replicas().size() == 3);
    assertThat(traffic.getStaleReadCount()).isZero();
    traffic.stopAndCheckCounts();
  }

  @ParameterizedTest
  @CsvSource({"site-a-1, 150, 0", "site-a-5, 150, 0", "site-a-1, 0, 0.2"})
  @Tag("slow")
  void slowNodeOwnsNothingWhileItIsSlow(String nodeName, long delayMs, double lossProbability) {
    GridFixture grid = new GridFixture(7, 1, 5, 60).initialize();
    GridTraffic traffic = startTraffic(grid);
    ReplicationHost host = grid.cluster.getNode(nodeName).getNode().getReplicationHost();
    grid.cluster
        .getNetwork()
        .addRule(
            (from, to) -> from.getHost().equals(nodeName),
            base -> new PathConditions(base.delayNs() + delayMs * MS, 0, lossProbability, 0));
    grid.world.runFor(3 * SECOND);

    for (int count = 0; count < 300; count++) {
      assertThat(host.getStatuses()).noneMatch(GroupStatus::leading);
      grid.world.runFor(200 * MS);
    }
    assertThat(grid.collectStatus().sites().getFirst().nodes())
        .filteredOn(ClusterStatus.Node::slow)
        .extracting(ClusterStatus.Node::name)
        .containsExactly(nodeName);
    traffic.stopAndCheckCounts();
  }

  private static GridTraffic startTraffic(GridFixture grid) {
    return new GridTraffic(grid, grid.listMeters(HOME));
  }

  private static List<List<String>> listVoters(GridFixture grid) {
    return grid.collectStatus().sites().getFirst().groups().stream()
        .map(ClusterStatus.Group::voters)
        .toList();
  }

  private static void checkRunningVoters(GridFixture grid, int expectedCount) {
    assertThat(listVoters(grid))
        .allSatisfy(voters ->
            assertThat(voters)
                .hasSize(expectedCount)
                .allMatch(name -> grid.cluster.getNode(name).isRunning()));
  }
}
