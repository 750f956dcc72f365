package io.tieline.testkit.catalog;

import static io.tieline.testkit.catalog.GridFixture.HOME;
import static io.tieline.testkit.catalog.GridFixture.MS;
import static io.tieline.testkit.catalog.GridFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.engine.catalog.operation.ClusterDefinition;
import io.tieline.engine.catalog.operation.ClusterInitializer;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.Directory;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ClusterInitializerTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5})
  void loadsEveryMeterWithAnySiteSize(int nodesPerSite) {
    GridFixture grid = new GridFixture(1, 2, nodesPerSite, 200);
    grid.cluster.addNodes("site-without-actors", 1);
    assertThat(grid.cluster.listNodes()).noneMatch(SimulatedNode::isReady);
    grid.initialize();

    assertThat(grid.cluster.listNodes()).allMatch(SimulatedNode::isReady);
    checkLoaded(grid);
  }

  @Test
  @Tag("slow")
  void finishesARunThatWasInterruptedAtAnyTime() {
    for (int seed = 0; seed < 24; seed++) {
      GridFixture grid = new GridFixture(seed, 2, 3, 48);
      AdminClient interrupted = grid.cluster.createAdminClient(HOME);
      new ClusterInitializer(interrupted, grid.createDefinition(), message -> {}).start();
      grid.world.runFor(200 * MS + seed * 50 * MS);
      ((SimulatedLoop) interrupted.getLoop()).crash(true);
      SimulatedNode faultyNode = grid.cluster.listNodes().get(seed % 6);
      faultyNode.losePower();
      if (seed % 4 < 2) {
        faultyNode.getDisk().erase();
      }
      faultyNode.start();

      grid.cluster.waitForResult(startInitializer(grid, grid.createDefinition()));
      checkLoaded(grid);
    }
  }

  /** The first node gets the first run's map, passes it on, and loses it during the second run. */
  @Test
  void keepsOneClusterIdWhenTheFirstNodeLosesItsDiskDuringTheChecks() {
    GridFixture grid = new GridFixture(1, 1, 3, 12);
    SimulatedNode firstNode = grid.cluster.listNodes().getFirst();
    SimulatedNode secondNode = grid.cluster.listNodes().get(1);
    grid.cluster.getNetwork().setBaseConditions(PathConditions.withDelay(MS), PathConditions.LOCAL);
    AdminClient interrupted = grid.cluster.createAdminClient(HOME);
    AdminClient repeated = grid.cluster.createAdminClient(HOME);
    SimulatedLoop repeatedLoop = (SimulatedLoop) repeated.getLoop();
    CompletableFuture<ClusterMap> result =
        new ClusterInitializer(repeated, grid.createDefinition(), message -> {}).start();
    grid.cluster.waitUntil(
        "the second check starts", SECOND, () -> repeatedLoop.getSentFrameCount() > 3);

    // The second check gets the answers of all nodes but the first, whose connection breaks.
    firstNode.kill();
    firstNode.start();
    grid.world.runFor(3 * MS);
    repeatedLoop.pause();
    new ClusterInitializer(interrupted, grid.createDefinition(), message -> {}).start();
    grid.cluster.waitUntil(
        "the map is passed on", SECOND, () -> secondNode.getNode().getDirectory().getMap() != null);
    ((SimulatedLoop) interrupted.getLoop()).crash(true);
    firstNode.kill();
    firstNode.getDisk().erase();
    firstNode.start();
    repeatedLoop.resume();

    grid.cluster.waitForResult(result);
    checkLoaded(grid);
  }

  @Test
  void continuesAfterTheFirstMapHasTimedOut() {
    GridFixture grid = new GridFixture(1, 1, 3, 12);
    SimulatedNode firstNode = grid.cluster.listNodes().getFirst();
    grid.cluster.getNetwork().setBaseConditions(PathConditions.withDelay(MS), PathConditions.LOCAL);
    AdminClient admin = grid.cluster.createAdminClient(HOME);
    SimulatedLoop loop = (SimulatedLoop) admin.getLoop();
    CompletableFuture<ClusterMap> result =
        new ClusterInitializer(admin, grid.createDefinition(), message -> {}).start();
    grid.cluster.waitUntil("the map is sent", SECOND, () -> loop.getSentFrameCount() > 6);

    firstNode.getLoop().pause();
    grid.world.runFor(3 * SECOND);
    firstNode.getLoop().resume();

    grid.cluster.waitForResult(result);
    checkLoaded(grid);
  }

  @Test
  void repeatsWithoutEffectAndRefusesOtherInput() {
    GridFixture grid = new GridFixture(2, 2, 3, 48);
    ClusterMap first = grid.cluster.waitForResult(startInitializer(grid, grid.createDefinition()));
    ClusterMap second = grid.cluster.waitForResult(startInitializer(grid, grid.createDefinition()));

    assertThat(second.getSettings()).isEqualTo(first.getSettings());
    assertThat(second.getSites().getFirst()).isEqualTo(first.getSites().getFirst());
    assertThatThrownBy(() ->
            grid.cluster.waitForResult(
                startInitializer(grid, grid.createDefinition().withThresholds(900, 6_000, 30_000))))
        .hasMessageContaining("initialized with other nodes, topology or settings");
    checkLoaded(grid);
  }

  @Test
  void letsOneOfTwoConcurrentRunsWin() {
    GridFixture grid = new GridFixture(3, 2, 3, 48);
    List<CompletableFuture<ClusterMap>> runs =
        List.of(
            startInitializer(grid, grid.createDefinition()),
            startInitializer(grid, grid.createDefinition().withThresholds(900, 6_000, 30_000)));
    grid.cluster.waitUntil(
        "both runs end", 30 * SECOND, () -> runs.stream().allMatch(CompletableFuture::isDone));

    assertThat(runs).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(1);
    checkLoaded(grid);
  }

  @Test
  void changesNothingWhileANodeIsDown() {
    GridFixture grid = new GridFixture(4, 2, 3, 48);
    grid.cluster.getNode("site-b-2").kill();

    assertThatThrownBy(grid::initialize).hasMessageContaining("could not reach node site-b-2");
    assertThat(grid.cluster.listNodes())
        .allSatisfy(node -> assertThat(node.getNode().getDirectory().getMap()).isNull());
  }

  @Test
  void callsNoMeterUnknownDuringTheLoad() {
    GridFixture grid = new GridFixture(5, 2, 3, 48);
    Directory directory = grid.cluster.addClient(HOME).getDirectory();
    CompletableFuture<ClusterMap> run = startInitializer(grid, grid.createDefinition());
    while (!run.isDone()) {
      assertThat(grid.locateMeters(directory, grid.listMeters("site-b")).locations())
          .doesNotContain(Directory.UNKNOWN);
    }
    assertThat(run).isCompleted();
  }

  private static CompletableFuture<ClusterMap> startInitializer(
      GridFixture grid, ClusterDefinition definition) {
    return new ClusterInitializer(grid.cluster.createAdminClient(HOME), definition, message -> {})
        .start();
  }

  private static void checkLoaded(GridFixture grid) {
    ClusterStatus status = grid.collectStatus();
    assertThat(status.healthy()).as("%s", status).isTrue();
    assertThat(
            status.sites().stream()
                .flatMap(site -> site.groups().stream())
                .mapToLong(ClusterStatus.Group::sourceCount)
                .sum())
        .isEqualTo(grid.graph.countSources());
  }
}
