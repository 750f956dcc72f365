package io.tieline.testkit.catalog;

import static io.tieline.testkit.catalog.GridFixture.HOME;
import static io.tieline.testkit.catalog.GridFixture.METER_TYPE;
import static io.tieline.testkit.catalog.GridFixture.MS;
import static io.tieline.testkit.catalog.GridFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.LookupCodec;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.testkit.catalog.GridFixture.Lookup;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sites of 3 nodes ask every partition; sites of 12 have an id index. Durations are virtual. */
final class LookupTest {
  private static final List<String> ABSENT_IDS = List.of("absent", "m1", "M1 ");

  @ParameterizedTest
  @ValueSource(ints = {3, 12})
  void locatesAndListsEveryMeter(int nodesPerSite) {
    GridFixture grid = new GridFixture(1, 2, nodesPerSite, 400).initialize();
    Directory directory = grid.cluster.addClient(HOME).getDirectory();
    List<String> ids = new ArrayList<>(grid.listMeters(HOME));
    ids.addAll(grid.listMeters("site-b"));

    grid.checkLocations(ids, grid.locateMeters(directory, ids));
    assertThat(grid.locateMeters(directory, ABSENT_IDS).locations())
        .containsOnly(Directory.UNKNOWN);
    List<String> listed = new ArrayList<>();
    for (int page = 0; page < 4; page++) {
      CompletableFuture<List<String>> result = new CompletableFuture<>();
      directory.listIds(
          METER_TYPE, listed.isEmpty() ? "" : listed.getLast(), 150, result::complete);
      listed.addAll(grid.cluster.waitForResult(result));
    }
    assertThat(listed).isEqualTo(ids.stream().sorted().toList());
  }

  @Test
  void newMetersOfTheHomeSiteShareRequestsAndCostOtherSitesNothing() {
    GridFixture grid = new GridFixture(1, 2, 3, 400).initialize();
    SimulatedClient client = grid.cluster.addClient(HOME);
    grid.world.runFor(SECOND);
    int[] remoteRequestCount = {0};
    for (SimulatedNode node : grid.cluster.listNodes("site-b")) {
      node.getNode()
          .getControlServer()
          .register(LookupCodec.LOCATE_METHOD, (request, reply) -> remoteRequestCount[0]++);
    }
    grid.cluster.listNodes(HOME).forEach(node -> node.getLoop().setControlCost(20 * MS, 0));

    long startFrameCount = client.getLoop().getSentFrameCount();
    List<String> ids = grid.listMeters(HOME).subList(0, 100);
    List<Long> locations = new ArrayList<>();
    for (String id : ids) {
      locateNewMeter(client.getDirectory(), id, locations);
      grid.world.runFor(MS);
    }
    grid.cluster.waitUntil("all have an answer", SECOND, () -> locations.size() == ids.size());
    assertThat(locations).allMatch(location -> location > 0);
    assertThat(remoteRequestCount[0]).isZero();
    assertThat(client.getLoop().getSentFrameCount() - startFrameCount).isLessThan(15);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewMeterIsFoundInAnotherSite(boolean isHomeSilent) {
    GridFixture grid = new GridFixture(1, 2, 3, 400).initialize();
    Directory directory = grid.cluster.addClient(HOME).getDirectory();
    List<String> ids = grid.listMeters("site-b").subList(0, 1);
    long expectedLocation = grid.locateMeters(directory, ids).locations()[0];
    if (isHomeSilent) {
      grid.cluster.listNodes(HOME).forEach(node -> node.getLoop().pause());
    }
    List<Long> locations = new ArrayList<>();
    locateNewMeter(directory, ids.getFirst(), locations);
    grid.world.runFor((isHomeSilent ? 400 : 100) * MS);
    assertThat(locations).containsExactly(expectedLocation);
  }

  private static void locateNewMeter(Directory directory, String id, List<Long> locations) {
    directory.locate(
        METER_TYPE,
        List.of(id),
        new Directory.LocationListener() {
          @Override
          public boolean expectsHomeSite() {
            return true;
          }

          @Override
          public void onLocation(int idIndex, long location) {
            locations.add(location);
          }
        });
  }

  @Test
  void idRangeAgreesWithLookups() {
    GridFixture grid = new GridFixture(8, 1, 3, 200).initialize();
    Directory directory = grid.cluster.addClient(HOME).getDirectory();
    long location = grid.locateMeters(directory, grid.listMeters(HOME)).locations()[0];
    CompletableFuture<List<String>> result = new CompletableFuture<>();
    directory.fetchIdRange(
        METER_TYPE,
        location,
        reply -> {
          List<String> ids = new ArrayList<>();
          while (Objects.requireNonNull(reply).hasRemaining()) {
            ids.add(reply.readString());
          }
          result.complete(ids);
        });
    List<String> ids = grid.cluster.waitForResult(result);
    assertThat(grid.locateMeters(directory, ids).locations())
        .hasSizeGreaterThan(1)
        .isEqualTo(LongStream.range(location, location + ids.size()).toArray());
  }

  @Test
  void answersForItsOwnSiteWithoutWaitingForACutSite() {
    GridFixture grid = new GridFixture(2, 2, 3, 200).initialize();
    Directory directory = grid.cluster.getNode("site-a-1").getNode().getDirectory();
    grid.cluster.getNetwork().isolate("site-b");
    List<String> ids = new ArrayList<>();
    while (ids.size() < 150_000) {
      ids.add(grid.listMeters("site-b").getFirst());
      ids.addAll(Collections.nCopies(999, grid.listMeters(HOME).getFirst()));
    }

    Lookup lookup = grid.locateMeters(directory, ids);
    for (int index = 0; index < ids.size(); index++) {
      boolean cut = index % 1000 == 0;
      assertThat(lookup.locations()[index])
          .isEqualTo(cut ? Directory.UNREACHABLE : Math.max(0, lookup.locations()[1]));
      assertThat(lookup.durationsNs()[index]).isLessThan(cut ? SECOND : 50 * MS);
    }
    assertThat(grid.locateMeters(directory, ABSENT_IDS).locations())
        .containsOnly(Directory.UNREACHABLE);
    CompletableFuture<List<String>> page = new CompletableFuture<>();
    directory.listIds(METER_TYPE, "", 10, page::complete);
    assertThat(grid.cluster.waitForResult(page)).isNull();

    grid.cluster.getNetwork().heal();
    grid.world.runFor(3 * SECOND);
    assertThat(grid.locateMeters(directory, ABSENT_IDS).locations())
        .containsOnly(Directory.UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 12})
  void passesOverAnyPausedNode(int nodesPerSite) {
    GridFixture grid = new GridFixture(3, 2, nodesPerSite, 200).initialize();
    Directory directory = grid.cluster.addClient(HOME).getDirectory();
    List<String> ids = grid.listMeters("site-b");
    grid.locateMeters(directory, ids);
    for (SimulatedNode node : grid.cluster.listNodes("site-b").subList(0, 3)) {
      node.getLoop().pause();
      grid.checkLocations(ids, grid.locateMeters(directory, ids));
      assertThat(Arrays.stream(grid.locateMeters(directory, ids).durationsNs()).max().orElseThrow())
          .isLessThan(200 * MS);
      node.getLoop().resume();
      grid.world.runFor(SECOND);
    }
  }

  @Test
  void locatesWithoutAQuorumButConfirmsNoAbsence() {
    GridFixture grid = new GridFixture(4, 1, 3, 100).initialize();
    grid.cluster.getNode("site-a-1").kill();
    grid.cluster.getNode("site-a-2").kill();
    Directory directory = grid.cluster.addClient(HOME).getDirectory();

    grid.checkLocations(grid.listMeters(HOME), grid.locateMeters(directory, grid.listMeters(HOME)));
    assertThat(grid.locateMeters(directory, ABSENT_IDS).locations())
        .containsOnly(Directory.UNREACHABLE);
  }

  @Test
  void confirmsAbsenceWhileOnlyTheCatalogIsDown() {
    GridFixture grid = new GridFixture(5, 1, 12, 400).initialize();
    for (SimulatedNode node : grid.cluster.listNodes()) {
      node.getNode().getControlServer().register("catalog.check-topology", (request, reply) -> {});
    }
    Directory directory = grid.cluster.addClient(HOME).getDirectory();

    assertThat(grid.locateMeters(directory, ABSENT_IDS).locations())
        .containsOnly(Directory.UNKNOWN);
  }

  @Test
  void confirmsNoAbsenceWhileTheTopologyChanges() {
    GridFixture grid = new GridFixture(6, 1, 12, 400).initialize();
    Directory directory = grid.cluster.addClient(HOME).getDirectory();
    grid.cluster.waitForResult(
        grid.admin.updateSite(grid.getHomeSite(), site -> site.withTopology(1, false)));

    assertThat(grid.locateMeters(directory, ABSENT_IDS).locations())
        .containsOnly(Directory.UNREACHABLE);
    grid.checkLocations(grid.listMeters(HOME), grid.locateMeters(directory, grid.listMeters(HOME)));
  }

  @Test
  void asksOnlyThePartitionThatTheIndexNames() {
    GridFixture grid = new GridFixture(7, 1, 24, 800).initialize();
    grid.world.runFor(5 * SECOND);
    Directory directory = grid.cluster.getNode("site-a-1").getNode().getDirectory();
    List<String> ids = grid.listMeters(HOME).subList(0, 1);
    long location = grid.locateMeters(directory, ids).locations()[0];
    PartitionInfo partition =
        Objects.requireNonNull(grid.getMap().findPartition(Directory.getPartitionId(location)));
    List<String> askedNodes = new ArrayList<>();
    for (SimulatedNode node : grid.cluster.listNodes()) {
      if (!partition.replicas().contains(node.getName())) {
        node.getNode()
            .getControlServer()
            .register("replica.find", (request, reply) -> askedNodes.add(node.getName()));
      }
    }

    assertThat(grid.locateMeters(directory, ids).locations()).containsExactly(location);
    assertThat(grid.locateMeters(directory, ABSENT_IDS).locations())
        .containsOnly(Directory.UNKNOWN);
    assertThat(askedNodes).isEmpty();
  }
}
