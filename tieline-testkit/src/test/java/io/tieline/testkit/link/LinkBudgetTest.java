package io.tieline.testkit.link;

import static io.tieline.testkit.link.LinkTestCluster.MS;
import static io.tieline.testkit.link.LinkTestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.testkit.runtime.SimulatedLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LinkBudgetTest {
  private static final int CLIENT_COUNT = 8;
  private static final int STEPS_PER_SECOND = 100;

  private final LinkTestCluster cluster = new LinkTestCluster(1, 1, 3);
  private final SimulatedLoop owner = cluster.getNode("a0").loop;

  @Test
  void lateTimersLowerTheFrameBudgetUntilTheyAreOnTimeAgain() {
    startClients(CLIENT_COUNT);
    cluster.startTraffic(List.of(cluster.getRegion("a0")), 1, () -> true);

    // The budget for clients is 400; the other nodes get a few frames too.
    assertThat(countFramesPerSecond(0)).isBetween(380L, 480L);
    assertThat(countFramesPerSecond(9 * MS)).isBetween(100L, 220L);
    assertThat(countFramesPerSecond(0)).isBetween(380L, 480L);
  }

  @Test
  void stalledSubscribersDoNotDelayAResponsiveSubscriber() {
    ModelActor region = cluster.getRegion("a0");
    CheckedReader reader = cluster.subscribe(cluster.startClient("a", false), region);
    cluster.startTraffic(List.of(region), 1, () -> true);
    cluster.runFor(SECOND);
    long expectedLagNs = measureMaxLagNs(reader);
    List<LinkTestCluster.Client> clients = startClients(100);
    cluster.runFor(SECOND);
    assertThat(measureMaxLagNs(reader)).isGreaterThan(expectedLagNs + 30 * MS);

    clients.forEach(client -> client.loop().pause());
    cluster.runFor(800 * MS);
    long startCount = owner.getSentFrameCount();
    assertThat(measureMaxLagNs(reader)).isLessThanOrEqualTo(expectedLagNs + 3 * MS);
    // The stalled subscribers were served during that second, within their budget of 400.
    assertThat(owner.getSentFrameCount() - startCount).isBetween(300L, 700L);
  }

  @Test
  void resumedSubscriberDoesNotWaitBehindStalledSubscribers() {
    ModelActor region = cluster.getRegion("a0");
    List<LinkTestCluster.Client> clients = startClients(250);
    LinkTestCluster.Client resumedClient = cluster.startClient("a", false);
    CheckedReader reader = cluster.subscribe(resumedClient, region);
    cluster.startTraffic(List.of(region), 1, () -> true);
    cluster.runFor(SECOND);
    clients.forEach(client -> client.loop().pause());
    resumedClient.loop().pause();
    cluster.world.runFor(SECOND);
    resumedClient.loop().resume();
    cluster.world.runFor(40 * MS);
    assertThat(measureMaxLagNs(reader)).isLessThan(40 * MS);
  }

  private List<LinkTestCluster.Client> startClients(int clientCount) {
    ModelActor region = cluster.getRegion("a0");
    List<LinkTestCluster.Client> clients = new ArrayList<>();
    for (int index = 0; index < clientCount; index++) {
      LinkTestCluster.Client client = cluster.startClient("a", false);
      client.loop().execute(() -> client.links().subscribe(region.address, subscription -> {}));
      clients.add(client);
    }
    return clients;
  }

  /** Returns the highest lag of {@code reader} during the next second. */
  private long measureMaxLagNs(CheckedReader reader) {
    long maxLagNs = 0;
    for (long elapsedNs = 0; elapsedNs < SECOND; elapsedNs += MS) {
      cluster.world.runFor(MS);
      maxLagNs = Math.max(maxLagNs, reader.getLagNs());
    }
    return maxLagNs;
  }

  /**
   * Pauses the owner for {@code pauseNs} in each step, and counts its frames in the last second.
   */
  private long countFramesPerSecond(long pauseNs) {
    runSteps(6 * STEPS_PER_SECOND, pauseNs);
    long startCount = owner.getSentFrameCount();
    runSteps(STEPS_PER_SECOND, pauseNs);
    return owner.getSentFrameCount() - startCount;
  }

  private void runSteps(int stepCount, long pauseNs) {
    for (int step = 0; step < stepCount; step++) {
      owner.pause();
      cluster.world.runFor(pauseNs);
      owner.resume();
      // Not a divisor of the tick, so that ticks meet every phase of the pause.
      cluster.world.runFor(10 * MS + MS / 10 - pauseNs);
    }
  }
}
