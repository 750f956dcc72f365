package io.tieline.testkit.catalog;

import static io.tieline.testkit.catalog.GridFixture.HOME;
import static io.tieline.testkit.catalog.GridFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.raft.GroupStatus;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Leadership spreads, and never concentrates again. Durations are virtual. */
final class ReplicaSetTest {
  @Test
  void ownersStaySpreadWithoutLoad() {
    GridFixture grid = new GridFixture(1, 1, 10, 80).initialize();
    long version = grid.getHomeSite().version();

    grid.world.runFor(40 * SECOND);

    assertThat(countLeaders(grid)).isEqualTo(10);
    assertThat(grid.getHomeSite().version()).isEqualTo(version);
  }

  @Test
  @Tag("slow")
  void leadershipSpreadsNearSaturationAndStaysSoAfterIt() {
    GridFixture grid = startWithOneLeader(1, 3);
    GridTraffic traffic = new GridTraffic(grid, grid.listMeters(HOME));
    grid.setUtilizationPerPartition(partitionId -> 0.12);
    grid.world.runFor(25 * SECOND);
    assertThat(countLeaders(grid)).isEqualTo(1);

    grid.setUtilizationPerPartition(partitionId -> 0.16);
    grid.world.runFor(4 * SECOND);
    assertThat(countLeaders(grid)).isEqualTo(3);

    long version = grid.getHomeSite().version();
    grid.world.runFor(40 * SECOND);
    assertThat(grid.getHomeSite().version()).isEqualTo(version);

    grid.setUtilizationPerPartition(partitionId -> 0.03);
    grid.world.runFor(40 * SECOND);
    assertThat(grid.getHomeSite().version()).isEqualTo(version);
    assertThat(traffic.getStaleReadCount()).isZero();
    traffic.stopAndCheckCounts();
  }

  @Test
  void followersDivideThePartitionsOfAFailedLeader() {
    GridFixture grid = startWithOneLeader(1, 3);
    grid.world.runFor(3 * SECOND);

    grid.cluster.getNode("site-a-1").kill();
    grid.world.runFor(SECOND);

    assertThat(grid.collectStatus().sites().getFirst().nodes().subList(1, 3))
        .allSatisfy(node -> assertThat(node.ownedCount()).isEqualTo(3L));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void twoFollowersTakeTheTwoPartitionsOfAFailedOwner(int nodeNumber) {
    GridFixture grid = new GridFixture(2, 1, 5, 200);
    grid.cluster.initialize(
        grid.graph, Map.of(), definition -> definition.withLimits(new PlacementLimits(2, 20, 1)));
    assertThat(grid.getHomeSite().partitions()).hasSize(10);
    grid.world.runFor(3 * SECOND);

    grid.cluster.getNode("site-a-" + nodeNumber).kill();
    grid.world.runFor(2 * SECOND);

    assertThat(grid.collectStatus().sites().getFirst().nodes())
        .extracting(node -> node.ownedCount())
        .containsExactlyInAnyOrder(0L, 2L, 2L, 3L, 3L);
  }

  @Test
  void nodeWithoutReplicasOrLinksSendsFewFrames() {
    GridFixture grid = startWithOneLeader(3, 9);
    grid.world.runFor(10 * SECOND);
    SimulatedNode spare = grid.cluster.getNode("site-a-9");
    long frameCount = spare.getLoop().getSentFrameCount();

    grid.world.runFor(10 * SECOND);

    assertThat(spare.getLoop().getSentFrameCount() - frameCount).isLessThan(130);
  }

  @Test
  void agesStayExactWhileReplicasWithoutAQuorumReadFromEachOther() {
    GridFixture grid = startWithOneLeader(1, 5);
    List<SimulatedNode> nodes = grid.cluster.listNodes();
    SimulatedLoop loop = nodes.getFirst().getLoop();
    ActorAddress meter = new ActorAddress("meter", grid.listMeters(HOME).getFirst());
    EventBuffer events = new EventBuffer(3);
    events.addEvent(meter.id(), 0, 1, loop.getWallClockMs(), new long[] {100, 1, 230_000}, 0);
    nodes
        .getFirst()
        .getNode()
        .getIngestRouter()
        .openStream(GridFixture.METER_TYPE, "gateway", false, (token, result) -> {})
        .offer(events, 0);
    ViewSubscription subscription =
        nodes.getFirst().getNode().getLinkService().subscribe(meter, updated -> {});
    nodes.get(1).getNode().getLinkService().subscribe(meter, updated -> {});
    grid.world.runFor(2 * SECOND);

    nodes.subList(2, 5).forEach(SimulatedNode::kill);
    grid.world.runFor(8 * SECOND);

    Freshness freshness =
        Objects.requireNonNull(subscription.getSnapshot())
            .getFreshness(loop.getNowNs(), loop.getWallClockMs());
    assertThat(freshness.feedAgeMs()).isBetween(8_000L, 10_100L);
  }

  private static GridFixture startWithOneLeader(int siteCount, int nodesPerSite) {
    GridFixture grid = new GridFixture(2, siteCount, nodesPerSite, 120);
    grid.cluster.initialize(
        grid.graph,
        Map.of(),
        definition -> definition.withLimits(new PlacementLimits(2, 20, 1_000)));
    return grid;
  }

  private static long countLeaders(GridFixture grid) {
    return grid.cluster.listNodes().stream()
        .filter(node ->
            node.getNode().getReplicationHost().getStatuses().stream()
                .anyMatch(GroupStatus::leading))
        .count();
  }
}
