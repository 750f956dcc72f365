package io.tieline.testkit.catalog;

import static io.tieline.testkit.catalog.GridFixture.HOME;
import static io.tieline.testkit.catalog.GridFixture.MS;
import static io.tieline.testkit.catalog.GridFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client in site-b reads the views of site-a. Durations are virtual. */
final class SlowRelayTest {
  private final GridFixture grid = new GridFixture(1, 2, 5, 96).initialize();
  private final SimulatedClient client = grid.cluster.addClient("site-b");
  private final PartitionInfo partition = grid.getHomeSite().partitions().getFirst();
  private List<ViewSubscription> subscriptions = List.of();

  @BeforeEach
  void subscribeToViews() {
    grid.cluster.waitUntil(
        "the client has a map", SECOND, () -> client.getDirectory().getMap() != null);
    subscriptions =
        grid.graph.views().stream()
            .map(view -> client.getLinkClient().subscribe(view.address(), subscription -> {}))
            .toList();
    grid.world.runFor(SECOND);
  }

  @ParameterizedTest
  @CsvSource({"150, 0, 0", "0, 0.2, 0", "0, 0, 30000"})
  @Tag("slow")
  void linksLeaveASlowRelayAndReturn(long delayMs, double lossProbability, long bitsPerSecond) {
    GridTraffic traffic = new GridTraffic(grid, grid.listMeters(HOME));
    String relay = getPath().get(1);
    slowDownHost(relay, delayMs, lossProbability, bitsPerSecond);
    grid.world.runFor(3 * SECOND);
    for (int count = 0; count < 70; count++) {
      assertThat(getPath()).isNotEmpty().doesNotContain(relay);
      grid.world.runFor(100 * MS);
    }
    grid.cluster.getNetwork().heal();
    grid.cluster.waitUntil("the links return", 15 * SECOND, () -> getPath().contains(relay));
    traffic.stopAndCheckCounts();
  }

  @Test
  @Tag("slow")
  void delayedRelayIsNotTriedAgain() {
    String relay = getPath().get(1);
    slowDownHost(relay, 150, 0, 0);
    grid.world.runFor(3 * SECOND);
    assertThat(grid.world.runUntil(() -> getPath().contains(relay), 40 * SECOND)).isFalse();
  }

  @Test
  void busyRelayKeepsItsLinks() {
    List<String> path = getPath();
    SimulatedLoop relay = grid.cluster.getNode(path.get(1)).getLoop();
    for (int count = 0; count < 20; count++) {
      relay.pause();
      grid.world.runFor(220 * MS);
      relay.resume();
      grid.world.runFor(80 * MS);
    }
    grid.world.runFor(SECOND);
    assertThat(getPath()).isEqualTo(path);
  }

  @Test
  void slowSubscriberKeepsItsRoute() {
    List<String> path = getPath();
    slowDownHost(client.getLoop().getHost(), 150, 0, 0);
    // The best token of the former connection would hide the delay.
    client.getLoop().resetConnections();
    grid.world.runFor(2 * SECOND);
    assertThat(grid.world.runUntil(() -> !getPath().equals(path), 15 * SECOND)).isFalse();
  }

  @Test
  void subscriberThatWasIdleLeavesASlowRelay() {
    String relay = getPath().get(1);
    subscriptions.forEach(ViewSubscription::close);
    grid.world.runFor(20 * SECOND);
    slowDownHost(relay, 150, 0, 0);

    subscribeToViews();
    grid.world.runFor(SECOND);

    assertThat(getPath()).isNotEmpty().doesNotContain(relay);
  }

  @Test
  void clientDoesNotReturnToARelayThatKeepsLosingItsPath() {
    String relay = getPath().get(1);
    for (int count = 0; count < 4; count++) {
      grid.cluster
          .getNetwork()
          .addRule(
              (from, to) -> to.getHost().equals(relay) && from != client.getLoop(),
              base -> new PathConditions(base.delayNs(), 0, 1, 0));
      grid.world.runFor(1_500 * MS);
      assertThat(getPath()).isNotEmpty().doesNotContain(relay);
      grid.cluster.getNetwork().heal();
      assertThat(grid.world.runUntil(() -> getPath().contains(relay), SECOND)).isFalse();
    }
    grid.cluster.waitUntil("the links return", 15 * SECOND, () -> getPath().contains(relay));
  }

  private List<String> getPath() {
    return client.getLinkClient().getPath(partition.id());
  }

  private void slowDownHost(String host, long delayMs, double lossProbability, long bitsPerSecond) {
    grid.cluster
        .getNetwork()
        .addRule(
            (from, to) -> from.getHost().equals(host),
            base ->
                new PathConditions(
                    base.delayNs() + delayMs * MS, 0, lossProbability, bitsPerSecond));
  }
}
