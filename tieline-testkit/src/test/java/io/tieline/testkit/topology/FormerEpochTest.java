package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.recovery.SiteConfirmation;
import io.tieline.engine.topology.LossAcknowledgement;
import io.tieline.protocol.admin.ConfirmationWait;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.testkit.issue.KnownIssue;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The replicas and nodes that a move or a takeover has left behind. */
@Tag("slow")
final class FormerEpochTest {
  private final SiteLossFixture fixture = new SiteLossFixture(1);
  private final TopologyFixture topology = fixture.topology;
  private final SimulatedCluster cluster = fixture.cluster;
  private final List<SimulatedNode> nodes = cluster.listNodes("a");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerReplicasAndAnEmptyNodeElectNoOwnerAfterAMove(boolean restartsAfterImage) {
    Map<String, byte[]> image = nodes.get(1).getDisk().captureImage();
    if (restartsAfterImage) {
      nodes.get(1).kill();
      nodes.get(1).start();
    }
    fixture.world.runFor((restartsAfterImage ? 1_000 : 21_000) * MS);
    nodes.get(2).losePower();
    cluster.waitForResult(fixture.startMove("a", "b"));
    nodes.forEach(SimulatedNode::losePower);
    nodes.get(0).getDisk().erase();
    nodes.get(1).getDisk().restoreImage(image);
    cluster.getNetwork().isolate("a");
    nodes.forEach(SimulatedNode::start);
    assertThat(fixture.world.runUntil(this::acceptsEvents, 6_000 * MS)).isFalse();

    // The empty node now has the former epoch's map on its disk.
    nodes.get(0).losePower();
    nodes.get(0).start();
    assertThat(fixture.world.runUntil(this::acceptsEvents, 6_000 * MS)).isFalse();
    assertThat(nodes.get(0).getNode().getReadinessProblem())
        .contains("until the sites [b] confirm");
    cluster.getNetwork().heal();
    topology.checkConvergence();
  }

  @Test
  void formerReplicasOfTheSameInstantAndAnEmptyNodeElectNoOwnerAfterAMove() {
    Map<String, byte[]> image = nodes.get(1).getDisk().captureImage();
    nodes.get(2).losePower();
    cluster.waitForResult(fixture.startMove("a", "b"));
    topology.checksUpdates = false;
    topology.stopRepeatedReadings();
    nodes.forEach(SimulatedNode::losePower);
    nodes.get(0).getDisk().erase();
    nodes.get(1).getDisk().restoreImage(image);
    cluster.getNetwork().isolate("a");
    nodes.forEach(SimulatedNode::start);
    boolean accepted = fixture.world.runUntil(this::acceptsEvents, 6_000 * MS);
    assertThat(accepted).as("second owner").isFalse();
  }

  @Test
  void aSiteThatIsForceRecoveredDuringACutWaitsForTheOperator() {
    topology.checksUpdates = false;
    cluster.getNetwork().isolate("a");
    nodes.subList(1, 3).forEach(SimulatedNode::losePower);
    fixture.world.runFor(5_000 * MS);
    forceRecovery();
    assertThat(fixture.world.runUntil(this::acceptsEvents, 10_000 * MS)).isFalse();

    var _ =
        LossAcknowledgement.skipVerification(cluster.createAdminClient("a"), fixture.getMap(), "a");
    cluster.waitUntil("the site accepts events", 5_000 * MS, this::acceptsEvents);
  }

  /**
   * The standby and the four voters see the same as after a power loss that destroyed the fifth.
   */
  @Test
  void votersThatStartAfterASkippedVerificationElectNoSecondOwner() {
    topology.checksUpdates = false;
    topology.checksCounts = false;
    topology.stopRepeatedReadings();
    List<SimulatedNode> others = new ArrayList<>(nodes.subList(1, 3));
    List<SimulatedNode> added = cluster.addNodes("a", 2);
    others.addAll(added);
    cluster.waitForResult(
        fixture
            .createMembershipEditor()
            .addNodes(added.stream().map(SimulatedNode::getInfo).toList()));
    fixture.world.runFor(10_000 * MS);
    List<SimulatedNode> recovered = List.of(nodes.getFirst());
    others.forEach(SimulatedNode::losePower);
    var cut = cluster.getNetwork().isolate("a");
    fixture.world.runFor(3_000 * MS);
    forceRecovery();
    fixture.world.runFor(3_000 * MS);
    var _ =
        LossAcknowledgement.skipVerification(cluster.createAdminClient("a"), fixture.getMap(), "a");
    cluster.waitUntil("it serves", 8_000 * MS, () -> SiteLossFixture.acceptsEvents(recovered));

    cluster.getNetwork().isolate(nodes.getFirst().getName());
    cut.remove();
    others.forEach(SimulatedNode::start);
    boolean accepted =
        fixture.world.runUntil(() -> SiteLossFixture.acceptsEvents(others), 6_000 * MS);

    assertThat(SiteLossFixture.acceptsEvents(recovered)).isTrue();
    KnownIssue.expectFailure(
        "second owner", () -> assertThat(accepted).as("second owner").isFalse());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 21_000})
  void anOperatorResumesACutOffSiteAfterAPowerLossWithALostDisk(int stopDifferenceMs) {
    nodes.getLast().losePower();
    fixture.world.runFor(stopDifferenceMs * MS);
    cluster.getNetwork().isolate("a");
    nodes.forEach(SimulatedNode::losePower);
    nodes.getFirst().getDisk().erase();
    nodes.forEach(SimulatedNode::start);
    assertThat(fixture.world.runUntil(this::acceptsEvents, 5_000 * MS)).isFalse();

    cluster.confirmSite(nodes.getLast());

    fixture.world.runFor(1_000 * MS);
    topology.checkSaving(0, 3, 9);
    cluster.getNetwork().heal();
    topology.checkConvergence();
    assertThat(fixture.getStatus().healthy()).isTrue();
  }

  @Test
  void confirmingAHostedSiteDoesNotConfirmItsHost() {
    cluster.waitForResult(fixture.startMove("a", "b"));
    fixture.world.runFor(2_000 * MS);
    NodeDirectory directory = restartInIsolation("b");
    assertThat(directory.listConfirmationWaits())
        .extracting(ConfirmationWait::site)
        .containsExactly("a", "b");

    cluster.waitForResult(
        SiteConfirmation.confirmSite(cluster.createAdminClient("b"), fixture.getMap(), "a"));

    assertThat(directory.listConfirmationWaits())
        .containsExactly(new ConfirmationWait("b", List.of("c")));
  }

  @Test
  void aConfirmationCoversOnlyTheEpochThatTheOperatorSaw() {
    ClusterMap formerMap = fixture.getMap();
    cluster.waitForResult(fixture.startMove("a", "b"));
    cluster.waitForResult(fixture.startMove("a", "a"));
    fixture.world.runFor(2_000 * MS);
    NodeDirectory directory = restartInIsolation("a");

    assertThatThrownBy(() ->
            cluster.waitForResult(
                SiteConfirmation.confirmSite(cluster.createAdminClient("a"), formerMap, "a")))
        .hasMessageContaining("does not have epoch 0 of site a");

    assertThat(directory.listConfirmationWaits())
        .containsExactly(new ConfirmationWait("a", List.of("b")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerNodesThatStartInIsolationAcceptNoEvents(boolean moved) {
    List<Map<String, byte[]>> images =
        nodes.stream().map(node -> node.getDisk().captureImage()).toList();
    if (moved) {
      cluster.waitForResult(fixture.startMove("a", "b"));
    } else {
      takeOverSite();
    }
    topology.checksUpdates = false;
    topology.stopRepeatedReadings();
    cluster.getNetwork().isolate("a");
    restartFromImages(images);
    boolean accepted = fixture.world.runUntil(this::acceptsEvents, 5_000 * MS);
    assertThat(accepted).as("second owner").isFalse();
  }

  @Test
  void disksFromBeforeAMoveKeepTheirReplicasForAForcedRecovery() {
    long imageUnixMs = SimulatedWorld.convertToWallClockMs(fixture.world.getTimeNs());
    List<Map<String, byte[]>> images =
        nodes.stream().map(node -> node.getDisk().captureImage()).toList();
    cluster.waitForResult(fixture.startMove("a", "b"));
    cluster.waitForResult(fixture.startMove("a", "a"));
    topology.checksCounts = false;
    topology.stopRepeatedReadings();
    restartFromImages(images);
    assertThat(fixture.world.runUntil(this::acceptsEvents, 6_000 * MS)).isFalse();

    assertThat(fixture.getStatus().sites().getFirst().groups())
        .allSatisfy(group -> {
          assertThat(group.owner()).isNull();
          assertThat(group.problems())
              .filteredOn(problem -> problem.contains("is of epoch 0"))
              .hasSize(3);
        });
    forceRecovery();
    fixture.waitUntilFresh(15_000);
    fixture.checkExactAfterReplay(imageUnixMs - 1_000);
    assertThat(fixture.getStatus().healthy()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerNodesThatServedInIsolationAreReportedAtTheirFirstContact(boolean restarts) {
    takeOverSite();
    cluster.getNetwork().isolate("a");
    nodes.forEach(SimulatedNode::start);
    cluster.confirmSite(nodes.getLast());
    cluster.waitUntil("a former node accepts events", 5_000 * MS, this::acceptsEvents);
    fixture.world.runFor(100 * MS);
    if (restarts) {
      nodes.forEach(SimulatedNode::losePower);
      fixture.world.runFor(1_000 * MS);
      nodes.forEach(SimulatedNode::start);
    }
    cluster.getNetwork().heal();
    fixture.world.runFor(4_000 * MS);

    assertThat(nodes).noneMatch(SimulatedNode::isRunning);
    assertThat(fixture.getStatus().sites().getFirst().groups().getFirst().problems())
        .singleElement()
        .asString()
        .contains("former nodes");
    assertThat(fixture.getMap().getSites().getFirst().epoch().losses()).hasSize(2);
    cluster.waitForResult(
        LossAcknowledgement.acknowledgeLosses(cluster.createAdminClient("c"), fixture.getMap()));
    assertThat(fixture.getStatus().healthy()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "true,true"})
  void idleNodesThatServedFromDisksOfBeforeTheMoveAreReported(
      boolean hasEmptyDisk, boolean restarts) {
    List<Map<String, byte[]>> images =
        nodes.stream()
            .map(node ->
                hasEmptyDisk && node == nodes.getFirst()
                    ? Map.<String, byte[]>of()
                    : node.getDisk().captureImage())
            .toList();
    cluster.waitForResult(fixture.startMove("a", "b"));
    topology.checksUpdates = false;
    topology.stopRepeatedReadings();
    cluster.getNetwork().isolate("a");
    restartFromImages(images);
    cluster.confirmSite(nodes.getLast());
    cluster.waitUntil("a former replica accepts events", 5_000 * MS, this::acceptsEvents);
    fixture.world.runFor(500 * MS);
    if (restarts) {
      nodes.forEach(SimulatedNode::losePower);
      nodes.forEach(SimulatedNode::start);
    }
    cluster.getNetwork().heal();
    fixture.world.runFor(4_000 * MS);
    assertThat(fixture.getStatus().sites().getFirst().groups().getFirst().problems())
        .singleElement()
        .asString()
        .contains("former nodes");
  }

  @Test
  void aHostNodeThatServedInIsolationBeforeTheMoveBackReportsNothing() {
    cluster.waitForResult(fixture.startMove("a", "b"));
    cluster.getNetwork().isolate("c");
    fixture.world.runFor(6_000 * MS);
    SimulatedNode hostNode = cluster.listNodes("b").getLast();
    hostNode.losePower();
    cluster.getNetwork().heal();
    fixture.world.runFor(3_000 * MS);
    cluster.waitForResult(fixture.startMove("a", "a"));

    hostNode.start();
    fixture.world.runFor(4_000 * MS);

    assertThat(fixture.getMap().getSites().getFirst().epoch().losses()).isEmpty();
  }

  @Test
  void formerNodesThatServedOnlyBeforeTheTakeoverReportNothing() {
    cluster.getNetwork().isolate("a");
    fixture.world.runFor(6_000 * MS);
    takeOverSite();
    cluster.getNetwork().heal();
    nodes.forEach(SimulatedNode::start);
    fixture.world.runFor(4_000 * MS);
    assertThat(nodes).noneMatch(SimulatedNode::isRunning);
    assertThat(fixture.getStatus().healthy()).isTrue();
  }

  @Test
  void aCorruptMarkerKeepsAFormerNodeFromStarting() {
    takeOverSite();
    SimulatedNode node = nodes.getFirst();
    node.start();
    cluster.waitUntil("the former node stops", 5_000 * MS, () -> !node.isRunning());
    Map<String, byte[]> image = new HashMap<>(node.getDisk().captureImage());
    byte[] marker = Objects.requireNonNull(image.get("site-taken-over"));
    marker[marker.length - 1] ^= 1;
    node.getDisk().restoreImage(image);
    node.start();
    assertThat(node.isRunning()).isFalse();
  }

  @Test
  void idleNodesLearnOfATakeoverThatTheyMissed() {
    cluster.waitForResult(fixture.startMove("a", "b"));
    fixture.world.runFor(4_000 * MS);
    cluster.getNetwork().isolate("a");
    fixture.destroySite("b");
    cluster.waitForResult(fixture.startTakeover("b"));
    cluster.waitForResult(fixture.startTakeover("a"));
    fixture.world.runFor(5_000 * MS);
    cluster.getNetwork().heal();
    fixture.world.runFor(5_000 * MS);
    assertThat(cluster.getNewestMap("a").getSites())
        .allMatch(site -> site.getHostName().equals("c"));
    assertThat(nodes)
        .extracting(node ->
            Objects.requireNonNull(node.getNode().getDirectory().getOwnSite()).getHostName())
        .containsOnly("c");
  }

  /** Cuts off {@code siteName}, restarts its nodes, and returns the directory of the first. */
  private NodeDirectory restartInIsolation(String siteName) {
    cluster.getNetwork().isolate(siteName);
    cluster.listNodes(siteName).forEach(SimulatedNode::kill);
    cluster.listNodes(siteName).forEach(SimulatedNode::start);
    fixture.world.runFor(4_000 * MS);
    return cluster.listNodes(siteName).getFirst().getNode().getDirectory();
  }

  private void restartFromImages(List<Map<String, byte[]>> images) {
    for (SimulatedNode node : nodes) {
      node.losePower();
      node.getDisk().restoreImage(images.get(nodes.indexOf(node)));
    }
    nodes.forEach(SimulatedNode::start);
  }

  private void forceRecovery() {
    SiteLossFixture.forceRecovery(nodes.getFirst());
  }

  private void takeOverSite() {
    fixture.destroySite("a");
    cluster.waitForResult(fixture.startTakeover("a"));
  }

  private boolean acceptsEvents() {
    return SiteLossFixture.acceptsEvents(nodes);
  }
}
