package io.tieline.testkit.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.api.ActorAddress;
import io.tieline.engine.history.QuotaForecast;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.engine.topology.PartitionSplitter;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.store.Segment;
import io.tieline.store.file.SegmentInventory;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** History that arrives on other nodes is not lost to their limits unnoticed. */
final class SiteMoveQuotaTest {
  private static final long SECOND_NS = 1_000_000_000L;

  private final SiteLossFixture fixture = new SiteLossFixture(1);
  private final SimulatedCluster cluster = fixture.cluster;

  @BeforeEach
  void sealSegments() {
    fixture.world.runFor(25 * SECOND_NS);
  }

  @Test
  void aMoveIsRefusedUntilAMajorityOfTheDestinationHasRoom() {
    SiteMap original = fixture.getMap().getSites().getFirst();
    cluster.listNodes("b").forEach(node -> getInventory(node).setMaxBytes(2_000));

    assertThatThrownBy(() -> cluster.waitForResult(fixture.startMove("a", "b")))
        .hasMessageContaining("no room for the history of site a")
        .hasMessageContaining("node b-1: its replicas need")
        .hasMessageContaining("of its limit of 2000")
        .hasMessageContaining("max_history_bytes");
    assertThat(cluster.getNewestMap("a").getSites().getFirst().epoch()).isEqualTo(original.epoch());

    cluster.listNodes("b").stream().skip(1).forEach(node -> getInventory(node).setMaxBytes(0));
    ClusterMap moved = cluster.waitForResult(fixture.startMove("a", "b"));
    assertThat(moved.getSites().getFirst().getHostName()).isEqualTo("b");
  }

  @Test
  void aTakeoverFromABackupNamesTheSegmentsWithoutRoom() {
    Backup backup = fixture.writeBackup(new HashMap<>());
    fixture.destroySite("a");
    fixture.world.runFor(12 * SECOND_NS);
    AdminClient admin = cluster.createAdminClient("c");
    ClusterMap map =
        cluster
            .waitForResult(new SiteTakeover(admin, fixture.getMap(), "a", backup).takeOverSite())
            .map();
    List<SiteMap> sites = map.getSites().subList(0, 1);
    List<Segment> stored = backup.readRestorableSegments();
    assertThat(cluster.waitForResult(QuotaForecast.findExcessSegments(admin, map, sites, stored)))
        .isEmpty();

    cluster.listNodes("b").forEach(node -> getInventory(node).setMaxBytes(2_000));

    List<Segment> excessSegments =
        cluster.waitForResult(QuotaForecast.findExcessSegments(admin, map, sites, stored));
    assertThat(excessSegments)
        .anyMatch(segment -> segment.kind() == Segment.Kind.ROWS)
        .allMatch(segment -> map.getHomeSite(segment.groupId()).name().equals("a"))
        .isSubsetOf(backup.segments());
  }

  @Test
  void aTakeoverThatWouldExpireHistoryIsRefusedUntilThatIsAccepted() {
    fixture.destroySite("a");
    fixture.world.runFor(12 * SECOND_NS);
    cluster.listNodes("b").forEach(SiteMoveQuotaTest::limitToPresentUse);

    assertThatThrownBy(() -> cluster.waitForResult(fixture.startTakeover("a")))
        .hasMessageContaining("no room for the history of site a")
        .hasMessageContaining("--accept-expiry");
    assertThat(fixture.getMap().getSites().getFirst().isHosted()).isFalse();

    List<String> lines = new ArrayList<>();
    fixture.world.setLogSink(lines::add);
    SiteTakeover takeover =
        new SiteTakeover(cluster.createAdminClient("c"), fixture.getMap(), "a", null);
    cluster.waitForResult(takeover.acceptExpiry().takeOverSite());
    cluster.waitUntil(
        "an owner has logged the expiry",
        30 * SECOND_NS,
        () -> lines.stream().anyMatch(line -> line.contains("before the end of their retention")));
  }

  @Test
  void aMoveOfMetersOrASplitIsRefusedUntilTheirNewNodesHaveRoom() {
    cluster.listNodes("b").forEach(SiteMoveQuotaTest::limitToPresentUse);
    for (int transformer = 0; transformer < 3; transformer++) {
      fixture.topology.draft.sites[transformer] = "b";
    }

    assertThatThrownBy(fixture.topology::applyDraft)
        .hasMessageContaining("no room for the stored readings of the moved sources")
        .hasMessageContaining("node b-1: its replicas need");
    PartitionSplitter splitter =
        new PartitionSplitter(cluster.createAdminClient("b"), fixture.getMap(), _ -> {});
    int partitionId = cluster.locatePartition(ActorAddress.parse("transformer/T4"));
    assertThatThrownBy(() -> cluster.waitForResult(splitter.splitPartition(partitionId, 2)))
        .hasMessageContaining("no room for the stored readings of the moved sources");

    cluster.listNodes("b").forEach(node -> getInventory(node).setMaxBytes(0));
    assertThat(fixture.topology.applyDraft().isEmpty()).isFalse();
  }

  @Test
  void aDrainOntoASecondSmallNodeIsRefused() {
    List<NodeInfo> smallNodes = new ArrayList<>();
    for (SimulatedNode node : cluster.addNodes("a", 2)) {
      getInventory(node).setMaxBytes(2_000);
      smallNodes.add(node.getInfo());
    }
    cluster.waitForResult(fixture.createMembershipEditor().addNode(smallNodes.getFirst()));
    fixture.world.runFor(SECOND_NS);
    cluster.waitForResult(fixture.createMembershipEditor().removeNode("a-1"));
    cluster.waitForResult(fixture.createMembershipEditor().addNode(smallNodes.getLast()));
    fixture.world.runFor(SECOND_NS);

    assertThatThrownBy(
            () -> cluster.waitForResult(fixture.createMembershipEditor().drainNode("a-2")))
        .hasMessageContaining("without a-2, the nodes of site a have no room")
        .hasMessageContaining("node a-5: its replicas need");
    assertThat(cluster.getNewestMap("a").getSites().getFirst().drainingNodes()).isEmpty();
  }

  @Test
  void aNodeOfAFullSiteCanBeReplacedByAnEqualOne() {
    fixture.topology.stopRepeatedReadings();
    fixture.topology.allowDeletedSegments();
    long limitBytes = getInventory(cluster.getNode("a-1")).getTotalBytes() / 2;
    SimulatedNode added = cluster.addNodes("a", 1).getFirst();
    cluster.listNodes("a").forEach(node -> getInventory(node).setMaxBytes(limitBytes));
    cluster.waitForResult(fixture.createMembershipEditor().addNode(added.getInfo()));
    fixture.world.runFor(SECOND_NS);

    SiteMap site = cluster.waitForResult(fixture.createMembershipEditor().drainNode("a-1"));

    assertThat(site.listGroups()).noneMatch(group -> group.replicas().contains("a-1"));
  }

  /** Leaves room for the node's own replicas, and a third more. */
  private static void limitToPresentUse(SimulatedNode node) {
    long replicaBytes =
        getInventory(node).countNeededBytes(id -> PartitionInfo.getSiteIndex(id) == 1);
    getInventory(node).setMaxBytes(replicaBytes * 5 / 3);
  }

  private static SegmentInventory getInventory(SimulatedNode node) {
    return node.getNode().getHistoryService().getFiles().getInventory();
  }
}
