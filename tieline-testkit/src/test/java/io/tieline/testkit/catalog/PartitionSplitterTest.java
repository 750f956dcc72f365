package io.tieline.testkit.catalog;

import static io.tieline.testkit.catalog.GridFixture.HOME;
import static io.tieline.testkit.catalog.GridFixture.MS;
import static io.tieline.testkit.catalog.GridFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.engine.topology.PartitionSplitter;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

final class PartitionSplitterTest {
  @Test
  @Tag("slow")
  void growsASiteFromThreeToTwelveNodesUnderTraffic() {
    GridFixture grid = new GridFixture(1, 2, 3, 400).initialize();
    GridTraffic traffic = new GridTraffic(grid, grid.listMeters(HOME));
    addNodes(grid, 9);
    SiteMap site = splitHomeSite(grid);
    grid.world.runFor(3 * SECOND);

    assertThat(site.partitions()).hasSize(12);
    assertThat(grid.collectStatus().sites().getFirst().nodes())
        .allSatisfy(node -> assertThat(node.ownedCount()).isEqualTo(1));
    assertThat(splitHomeSite(grid).partitions()).hasSize(12);
    traffic.stopAndCheckCounts();
    Directory directory = grid.cluster.addClient("site-b").getDirectory();
    grid.checkLocations(grid.listMeters(HOME), grid.locateMeters(directory, grid.listMeters(HOME)));
  }

  @Test
  void splitsTheBusiestPartition() {
    GridFixture grid = new GridFixture(2, 1, 3, 120).initialize();
    List<String> busyIds = Collections.nCopies(20, grid.listMeters(HOME).getFirst());
    int busyId =
        Directory.getPartitionId(
            grid.locateMeters(grid.cluster.addClient(HOME).getDirectory(), busyIds).locations()[0]);
    GridTraffic traffic = new GridTraffic(grid, busyIds);
    List<Long> before = listSourceCounts(grid);
    addNodes(grid, 1);
    splitHomeSite(grid);

    List<Long> after = listSourceCounts(grid);
    assertThat(after.get(4)).isPositive().isEqualTo(before.get(busyId) - after.get(busyId));
    traffic.stopAndCheckCounts();
  }

  @Test
  @Tag("slow")
  void theCatalogSplitsAPartitionThatStaysHot() {
    GridFixture grid = new GridFixture(2, 2, 3, 240).initialize();
    grid.setUtilizationPerPartition(partitionId -> partitionId == 1 ? 0.9 : 0.1);
    GridTraffic traffic = new GridTraffic(grid, listHotReadings(grid));

    grid.world.runFor(35 * SECOND);
    assertThat(grid.getHomeSite().partitions()).hasSize(3);
    grid.cluster.getNetwork().isolate(HOME);
    grid.cluster.waitUntil("a split", 30 * SECOND, () -> grid.getHomeSite().topologyVersion() > 2);
    grid.world.runFor(25 * SECOND);
    grid.cluster.getNetwork().heal();
    grid.world.runFor(5 * SECOND);

    assertThat(listSourceCounts(grid).subList(1, 5)).allMatch(count -> count > 0);
    assertThat(grid.getHomeSite().partitions()).hasSize(4);
    assertThat(traffic.getMaxAcknowledgementNs()).isLessThan(2 * SECOND);
    traffic.stopAndCheckCounts();
  }

  @Test
  @Tag("slow")
  void theCatalogDoesNotSplitUnderEvenLoad() {
    GridFixture grid = new GridFixture(2, 1, 3, 120).initialize();
    GridTraffic traffic = new GridTraffic(grid, repeatIds(grid.listMeters(HOME), 7_500));

    grid.world.runFor(55 * SECOND);

    assertThat(grid.getHomeSite().partitions()).hasSize(3);
    traffic.stopAndCheckCounts();
  }

  /** Returns 25,000 readings a second for the meters of one partition. */
  private static List<String> listHotReadings(GridFixture grid) {
    List<String> ids = grid.listMeters(HOME);
    long[] locations =
        grid.locateMeters(grid.cluster.addClient(HOME).getDirectory(), ids).locations();
    return repeatIds(
        IntStream.range(0, ids.size())
            .filter(index -> Directory.getPartitionId(locations[index]) == 1)
            .mapToObj(ids::get)
            .toList(),
        2_500);
  }

  private static List<String> repeatIds(List<String> ids, int count) {
    return IntStream.range(0, count).mapToObj(index -> ids.get(index % ids.size())).toList();
  }

  @Test
  @Tag("slow")
  void finishesASplitWhoseCommandAndOneNodeFailed() {
    for (int seed = 0; seed < 12; seed++) {
      GridFixture grid = new GridFixture(seed, 1, 3, 80).initialize();
      GridTraffic traffic = new GridTraffic(grid, grid.listMeters(HOME));
      addNodes(grid, 2);
      AdminClient interrupted = grid.cluster.createAdminClient(HOME);
      new PartitionSplitter(interrupted, grid.getMap(), message -> {}).splitSite(HOME);
      grid.world.runFor(2 * SECOND + seed * 120 * MS);
      ((SimulatedLoop) interrupted.getLoop()).crash(true);
      SimulatedNode faultyNode = grid.cluster.listNodes().get(seed % 5);
      faultyNode.losePower();
      faultyNode.start();
      grid.cluster.waitUntil("the node is ready", 5 * SECOND, faultyNode::isReady);

      assertThat(splitHomeSite(grid).partitions()).hasSize(5);
      traffic.stopAndCheckCounts();
      assertThat(listSourceCounts(grid).stream().mapToLong(Long::longValue).sum()).isEqualTo(80);
    }
  }

  @Test
  void refusesASplitThatCannotBeMade() {
    GridFixture grid = new GridFixture(3, 1, 3, 24).initialize();
    PartitionSplitter splitter = new PartitionSplitter(grid.admin, grid.getMap(), message -> {});

    assertThatThrownBy(() -> splitter.splitPartition(0, 2)).hasMessageContaining("no partition 0");
    assertThatThrownBy(() -> grid.cluster.waitForResult(splitter.splitPartition(1, 200)))
        .hasMessageContaining("too few for 200 parts");
    assertThat(grid.getHomeSite().version()).isEqualTo(2);
  }

  private static void addNodes(GridFixture grid, int count) {
    for (int index = 0; index < count; index++) {
      grid.addNode();
    }
  }

  private static SiteMap splitHomeSite(GridFixture grid) {
    return grid.cluster.waitForResult(
        new PartitionSplitter(grid.admin, grid.getMap(), message -> {}).splitSite(HOME));
  }

  /** Returns the source counts of the home site, by group number. */
  private static List<Long> listSourceCounts(GridFixture grid) {
    return grid.collectStatus().sites().getFirst().groups().stream()
        .map(ClusterStatus.Group::sourceCount)
        .toList();
  }
}
