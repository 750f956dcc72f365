package io.tieline.testkit.replication;

import static io.tieline.testkit.replication.TestCluster.MS;
import static io.tieline.testkit.replication.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.runtime.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MedianClockTest extends ThreeVoterFixture {
  @ParameterizedTest
  @ValueSource(longs = {-120_000, 120_000})
  void stepOfTheLeadersClockHasNoEffect(long stepMs) {
    a.getLoop().stepWallClock(stepMs);

    assertMedianStaysCorrect(a);
  }

  @ParameterizedTest
  @ValueSource(longs = {-120_000, 120_000})
  void clockOfADeadLeaderStillCounts(long stepMs) {
    b.getLoop().stepWallClock(stepMs);
    a.kill();

    assertMedianStaysCorrect(cluster.waitForLeader(GROUP));
  }

  @Test
  void restartedFollowerKnowsTheClockOfTheOtherFollower() {
    a.getLoop().stepWallClock(120_000);
    c.restart();
    cluster.waitForReplication(GROUP, VOTERS);
    cluster.world.runFor(200 * MS);
    assertMedianStaysCorrect(c);
  }

  @Test
  void framesThatWaitedDuringAPauseDoNotLowerTheMedian() {
    a.getMachine(GROUP).proposeCommand();
    long sentFrameCount = a.getLoop().getSentFrameCount();
    cluster.waitUntil("a request", () -> a.getLoop().getSentFrameCount() > sentFrameCount);
    a.getLoop().pause();
    cluster.world.runFor(50 * MS);
    b.getLoop().pause();
    c.getLoop().pause();
    cluster.world.runFor(120 * SECOND);
    cluster.nodes.forEach(node -> node.getLoop().resume());

    assertMedianStaysCorrect(a);
  }

  @Test
  void framesOfAReplacedConnectionDoNotLowerTheMedian() {
    a.getLoop().stepWallClock(-120_000);
    cluster.world.setConditions((from, to) ->
        from == c.getLoop() ? new PathConditions(0, 0, 0.3, 0) : PathConditions.LOCAL);
    for (int count = 0; count < 20; count++) {
      assertMedianStaysCorrect(a);
    }
  }

  private void assertMedianStaysCorrect(TestNode node) {
    for (int step = 0; step < 3000; step++) {
      long medianMs = node.getMachine(GROUP).replica.getMedianWallClockMs();
      assertThat(SimulatedWorld.convertToTrueTimeNs(medianMs))
          .isCloseTo(cluster.world.getTimeNs(), within(10 * MS));
      cluster.world.runFor(MS);
    }
  }
}
