package io.tieline.testkit.catalog;

import static io.tieline.testkit.catalog.GridFixture.HOME;
import static io.tieline.testkit.catalog.GridFixture.MS;
import static io.tieline.testkit.catalog.GridFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.api.ViewDefinition;
import io.tieline.engine.node.Node;
import io.tieline.engine.partition.explain.Explainer;
import io.tieline.engine.partition.explain.Explanation;
import io.tieline.protocol.link.LinkClient;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Four sites, each with a reader of every view. Durations are virtual. */
@Tag("slow")
final class DetourTest {
  private static final String REMOTE = "site-d";

  private record Reader(String name, SimulatedLoop loop, ViewSubscription subscription) {
    boolean isStale() {
      ViewSnapshot view = subscription.getSnapshot();
      return view == null
          || view.getFreshness(loop.getNowNs(), loop.getWallClockMs()).status() == ViewStatus.STALE;
    }
  }

  private final GridFixture grid = new GridFixture(1, 4, 5, 96).initialize();
  private final List<Reader> readers = new ArrayList<>();

  @BeforeEach
  void subscribeToViews() {
    for (String site : grid.cluster.listSites()) {
      SimulatedClient client = grid.cluster.addClient(site);
      grid.cluster.waitUntil(
          "the client has a map", SECOND, () -> client.getDirectory().getMap() != null);
      for (ViewDefinition view : grid.graph.views()) {
        readers.add(
            new Reader(
                view.address() + " in " + site,
                client.getLoop(),
                client.getLinkClient().subscribe(view.address(), subscription -> {})));
      }
    }
    grid.world.runFor(3 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void viewsAreFreshAcrossACutPairAndDuringTheReturn(boolean bothDirections) {
    GridTraffic traffic = new GridTraffic(grid, grid.listMeters(HOME));
    blockDirection(HOME, REMOTE);
    if (bothDirections) {
      blockDirection(REMOTE, HOME);
    }
    grid.world.runFor(2 * SECOND);
    checkFreshness(12 * SECOND);
    grid.cluster.getNetwork().heal();
    checkFreshness(9 * SECOND);
    assertThat(countDetours()).isEqualTo(10);
    checkFreshness(4 * SECOND);
    assertThat(countDetours()).isZero();
    traffic.stopAndCheckCounts();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 35, 70, 105, 140})
  void linksResumeSoonAfterAPairIsCut(int phaseMs) {
    grid.world.runFor(phaseMs * MS);
    blockDirection(HOME, REMOTE);
    blockDirection(REMOTE, HOME);
    grid.world.runFor(1_200 * MS);
    checkFreshness(2 * SECOND);
  }

  @Test
  void lookupsAndExplanationsCrossACutPair() {
    Node node = grid.cluster.listNodes(HOME).getLast().getNode();
    List<String> meterIds = grid.listMeters(REMOTE);
    grid.locateMeters(node.getDirectory(), meterIds);
    blockDirection(REMOTE, HOME);
    grid.world.runFor(2 * SECOND);
    grid.checkLocations(meterIds, grid.locateMeters(node.getDirectory(), meterIds));
    ViewDefinition view =
        grid.graph.views().stream()
            .filter(other -> other.site().equals(REMOTE))
            .findFirst()
            .orElseThrow();
    CompletableFuture<Explanation> explanation = new CompletableFuture<>();
    new Explainer(
            grid.cluster.listNodes(HOME).getLast().getLoop(),
            node.getDirectory(),
            node.getControlClient())
        .explain(view.address(), explanation::complete);
    assertThat(grid.cluster.waitForResult(explanation).kind()).isEqualTo(Explanation.Kind.VIEW);
  }

  @Test
  void clientOpensSubscriptionsAcrossACutPair() {
    blockDirection(HOME, REMOTE);
    blockDirection(REMOTE, HOME);
    grid.world.runFor(2 * SECOND);
    LinkClient links = grid.cluster.addClient(HOME).getLinkClient();
    ViewSubscription remoteMeter =
        links.subscribe(
            new ActorAddress("meter", grid.listMeters(REMOTE).getFirst()), updated -> {});
    ViewSubscription absentMeter =
        links.subscribe(new ActorAddress("meter", "absent"), updated -> {});
    grid.cluster.waitUntil(
        "both subscriptions are resolved",
        4 * SECOND,
        () ->
            remoteMeter.getState() == ViewSubscription.State.PRESENT
                && absentMeter.getState() == ViewSubscription.State.NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(strings = {"site-b", "site-c"})
  void detourMovesToTheOtherTransitSite(String transitSite) {
    blockDirection(HOME, REMOTE);
    grid.world.runFor(3 * SECOND);
    blockDirection(transitSite, REMOTE);
    grid.world.runFor(2 * SECOND);
    checkFreshness(3 * SECOND);
  }

  @Test
  void detourSurvivesTheLossOfItsTransitNode() {
    blockDirection(HOME, REMOTE);
    grid.world.runFor(3 * SECOND);
    List.of("site-b-1", "site-c-1").forEach(name -> grid.cluster.getNode(name).losePower());
    grid.world.runFor(2 * SECOND);
    checkFreshness(3 * SECOND);
  }

  @Test
  void flappingPathCausesOneDetour() {
    blockDirection(HOME, REMOTE);
    grid.world.runFor(2 * SECOND);
    for (int count = 0; count < 4; count++) {
      grid.cluster.getNetwork().heal();
      checkFreshness(4 * SECOND);
      blockDirection(HOME, REMOTE);
      checkFreshness(2 * SECOND);
    }
  }

  @Test
  void transitOffersOnlyItsDirectPaths() {
    // Leaves the chain a, b, c, d, whose ends are two transit sites apart.
    blockDirection(HOME, "site-c");
    blockDirection(HOME, REMOTE);
    blockDirection("site-b", REMOTE);
    grid.world.runFor(3 * SECOND);
    assertThat(grid.cluster.listNodes())
        .extracting(node -> node.getNode().getDetourRouter().countDetours())
        .containsOnly(1);
  }

  @Test
  void nodeFailuresAndAnIsolatedSiteCauseNoDetour() {
    grid.cluster.listNodes(REMOTE).subList(0, 2).forEach(SimulatedNode::losePower);
    assertThat(grid.world.runUntil(() -> countDetours() > 0, 3 * SECOND)).isFalse();
    grid.cluster.getNetwork().isolate(HOME);
    assertThat(grid.world.runUntil(() -> countDetours() > 0, 6 * SECOND)).isFalse();
    grid.cluster.getNetwork().heal();
    assertThat(grid.world.runUntil(() -> countDetours() > 0, 3 * SECOND)).isFalse();
  }

  @Test
  void detourThatLostItsTransitsIsNotResumedAfterTheHeal() {
    blockDirection(HOME, REMOTE);
    grid.cluster.waitUntil("a detour starts", 2 * SECOND, () -> countDetours() > 0);
    grid.cluster.getNetwork().isolate(HOME, "site-b");
    grid.world.runFor(5 * SECOND);
    grid.cluster.getNetwork().heal();
    assertThat(grid.world.runUntil(() -> countDetours() > 0, 3 * SECOND)).isFalse();
    checkFreshness(SECOND);
  }

  private void blockDirection(String senderSite, String receiverSite) {
    grid.cluster
        .getNetwork()
        .block(SimulatedNetwork.selectPaths(List.of(senderSite), List.of(receiverSite)));
  }

  private void checkFreshness(long durationNs) {
    for (long elapsedNs = 0; elapsedNs < durationNs; elapsedNs += 20 * MS) {
      assertThat(readers.stream().filter(Reader::isStale).map(Reader::name))
          .as("stale views after %d ms", elapsedNs / MS)
          .isEmpty();
      grid.world.runFor(20 * MS);
    }
  }

  private int countDetours() {
    return grid.cluster.listNodes().stream()
        .filter(SimulatedNode::isRunning)
        .mapToInt(node -> node.getNode().getDetourRouter().countDetours())
        .sum();
  }
}
