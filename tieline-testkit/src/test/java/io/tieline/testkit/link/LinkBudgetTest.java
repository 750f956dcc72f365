package io.tieline.testkit.link;

import static io.tieline.testkit.link.LinkTestCluster.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.testkit.runtime.SimulatedLoop;
import java.util.List;
import org.junit.jupiter.api.Test;

class LinkBudgetTest {
  private static final int CLIENT_COUNT = 8;
  private static final int STEPS_PER_SECOND = 100;

  private final LinkTestCluster cluster = new LinkTestCluster(1, 1, 3);
  private final SimulatedLoop owner = cluster.getNode("a0").loop;

  @Test
  void lateTimersLowerTheFrameBudgetUntilTheyAreOnTimeAgain() {
    ModelActor region = cluster.getRegion("a0");
    for (int index = 0; index < CLIENT_COUNT; index++) {
      LinkTestCluster.Client client = cluster.startClient("a", false);
      client.loop().execute(() -> client.links().subscribe(region.address, subscription -> {}));
    }
    cluster.startTraffic(List.of(region), 1, () -> true);

    // The budget for clients is 400; the other nodes get a few frames too.
    assertThat(countFramesPerSecond(0)).isBetween(380L, 480L);
    assertThat(countFramesPerSecond(9 * MS)).isBetween(100L, 220L);
    assertThat(countFramesPerSecond(0)).isBetween(380L, 480L);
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
