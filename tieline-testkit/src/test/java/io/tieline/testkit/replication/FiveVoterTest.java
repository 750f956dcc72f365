package io.tieline.testkit.replication;

import static io.tieline.testkit.replication.TestCluster.MS;
import static io.tieline.testkit.replication.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.raft.ReplicationLimits;
import io.tieline.testkit.runtime.PathConditions;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A group of five under load. Durations are virtual. */
class FiveVoterTest {
  private static final int GROUP = 1;
  private static final List<String> VOTERS = List.of("a", "b", "c", "d", "e");
  private static final PathConditions DELAYED = PathConditions.withDelay(150 * MS);

  enum Slowness {
    DELAY,
    LOSS,
    BANDWIDTH,
    DISK;

    void applyTo(TestCluster cluster, TestNode node) {
      switch (this) {
        case DELAY -> cluster.senderConditions.put(node.name, DELAYED);
        case LOSS -> cluster.senderConditions.put(node.name, new PathConditions(MS / 5, 0, 0.2, 0));
        case BANDWIDTH ->
            cluster.senderConditions.put(node.name, new PathConditions(MS / 5, 0, 0, 20_000));
        case DISK -> node.disk.setSyncLatency(300 * MS, 400 * MS);
      }
    }
  }

  @Test
  void twoVotersGetTheirEntriesWithTheHeartbeat() {
    TestCluster cluster = startCluster(1, VOTERS);
    Map<String, Integer> frameCounts = new TreeMap<>();
    cluster.world.setFrameFilter((from, to, service, frame) -> {
      frameCounts.merge(to.getHost(), 1, Integer::sum);
      return frame;
    });
    cluster.world.runFor(SECOND);

    assertThat(List.of(frameCounts.get("b"), frameCounts.get("c"))).allMatch(count -> count >= 95);
    assertThat(List.of(frameCounts.get("d"), frameCounts.get("e"))).allMatch(count -> count <= 26);
    assertThat(cluster.getNode("e").getStatus(GROUP).lastIndex())
        .isGreaterThan(cluster.getHistory(GROUP).getLastIndex() - 12);
  }

  @Test
  void transferWaitsUntilItsTargetReachesAMajority() {
    TestCluster cluster = startCluster(1, VOTERS);
    long healNs = cluster.world.getTimeNs() + 500 * MS;
    cluster.world.setConditions((from, to) ->
        cluster.world.getTimeNs() < healNs && !List.of(from.getHost(), to.getHost()).contains("a")
            ? new PathConditions(0, 0, 1, 0)
            : PathConditions.LOCAL);

    cluster.getNode("a").getMachine(GROUP).replica.transferLeadership("b");
    cluster.world.runFor(490 * MS);

    assertThat(cluster.getNode("a").getMachine(GROUP).proposeCommand()).isPositive();
    cluster.waitUntil("b to lead", () -> cluster.getNode("b").isLeader(GROUP));
  }

  @Test
  void delayedVotersTakeOverInTheNextRound() {
    TestCluster cluster = startCluster(1, VOTERS);
    cluster.isolate(cluster.getNode("b"));
    cluster.senderConditions.put("c", DELAYED);

    assertThat(measureLongestPauseNs(cluster, 3 * SECOND)).isLessThan(25 * MS);
    assertThat(measureLongestPauseNs(cluster, SECOND)).isLessThan(15 * MS);
    assertThat(cluster.getHistory(GROUP).getLeaderCount()).isOne();
  }

  @ParameterizedTest
  @CsvSource({
    "true, '', 60",
    "true, b, 60",
    "true, d, 60",
    "false, '', 300",
    "false, b, 300",
    "false, d, 300"
  })
  @Tag("slow")
  void oneElectionFollowsTheLossOfTheLeader(
      boolean closesConnections, String secondName, long limitMs) {
    for (int seed = 1; seed <= 40; seed++) {
      TestCluster cluster = startCluster(seed, VOTERS);
      cluster.conditions = new PathConditions(MS / 5, 3 * MS, 0, 0);
      cluster.nodes.stream()
          .filter(node -> node.name.equals("a") || node.name.equals(secondName))
          .forEach(closesConnections ? TestNode::kill : TestNode::losePower);

      assertThat(measureLongestPauseNs(cluster, SECOND))
          .as("seed %d", seed)
          .isLessThan(limitMs * MS);
    }
  }

  @Test
  void stallOfANewLeaderStartsNoElectionButItsFailureDoes() {
    TestCluster cluster = startCluster(1, VOTERS);
    cluster.getNode("a").losePower();
    cluster.world.runFor(SECOND);
    TestNode newLeader = cluster.waitForLeader(GROUP);

    newLeader.getLoop().stallRepeatedly(330 * MS, SECOND, SECOND);
    cluster.world.runFor(8 * SECOND);
    assertThat(cluster.getHistory(GROUP).getLeaderCount()).isEqualTo(2);

    newLeader.losePower();
    assertThat(measureLongestPauseNs(cluster, SECOND)).isLessThan(500 * MS);
  }

  @Test
  void growingGapsInTheLeadersFramesStartNoElection() {
    TestCluster cluster = startCluster(1, VOTERS);
    for (long gapMs : new long[] {130, 270, 380}) {
      cluster.senderConditions.put("a", PathConditions.withDelay(gapMs * MS));
      cluster.world.runFor(40 * MS);
      cluster.heal();
      cluster.world.runFor(2 * SECOND);
    }
    assertThat(cluster.getHistory(GROUP).getLeaderCount()).isOne();

    cluster.getNode("a").losePower();
    assertThat(measureLongestPauseNs(cluster, SECOND)).isLessThan(600 * MS);
  }

  @Test
  void stallAfterLateFramesIsNotTakenForASendQueue() {
    TestCluster cluster = startCluster(1, VOTERS);
    TestNode leader = cluster.getNode("a");
    cluster.senderConditions.put("a", PathConditions.withDelay(170 * MS));
    cluster.world.runFor(40 * MS);
    cluster.heal();
    cluster.world.runFor(2 * SECOND);
    cluster.senderConditions.put("a", PathConditions.withDelay(110 * MS));
    cluster.world.runFor(200 * MS);

    cluster.heal();
    leader.getLoop().stallRepeatedly(380 * MS, SECOND, SECOND);
    cluster.world.runFor(2 * SECOND);

    assertThat(cluster.getHistory(GROUP).getLeaderCount()).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void slowLeaderIsReplacedOnce(Slowness slowness) {
    for (int seed = 1; seed <= 20; seed++) {
      TestCluster cluster = startCluster(seed, VOTERS.subList(0, seed % 2 == 0 ? 3 : 5));
      TestNode slowNode = cluster.getNode("a");
      slowness.applyTo(cluster, slowNode);

      assertThat(
              cluster.world.runUntil(
                  () -> cluster.getHistory(GROUP).getLeaderCount() > 1, 1_500 * MS))
          .as("seed %d", seed)
          .isTrue();
      assertThat(measureLongestPauseNs(cluster, 5 * SECOND))
          .as("seed %d", seed)
          .isLessThan(40 * MS);
      assertThat(cluster.getHistory(GROUP).getLeaderCount()).isEqualTo(2);
      assertThat(cluster.nodes)
          .as("seed %d", seed)
          .filteredOn(node -> node.getHost().isSlow())
          .containsExactly(slowNode);
    }
  }

  @ParameterizedTest
  @EnumSource
  void slowFollowerChangesNoLeader(Slowness slowness) {
    TestCluster cluster = startCluster(1, VOTERS);
    slowness.applyTo(cluster, cluster.getNode("b"));

    assertThat(measureLongestPauseNs(cluster, 10 * SECOND)).isLessThan(25 * MS);
    assertThat(cluster.getHistory(GROUP).getLeaderCount()).isOne();
  }

  @ParameterizedTest
  @EnumSource(names = {"DELAY", "DISK"})
  void leaderStaysWhenAllNodesAreSlow(Slowness slowness) {
    TestCluster cluster = startCluster(1, VOTERS);
    cluster.nodes.forEach(node -> slowness.applyTo(cluster, node));
    cluster.world.runFor(10 * SECOND);

    assertThat(cluster.getHistory(GROUP).getLeaderCount()).isOne();
  }

  @Test
  void slowPeriodOutlastsTheFaultAndDoubles() {
    TestCluster cluster = startCluster(1, VOTERS);
    TestNode slowNode = cluster.getNode("a");
    Slowness.DELAY.applyTo(cluster, slowNode);
    cluster.world.runFor(50 * SECOND);
    assertThat(slowNode.getHost().isSlow()).isTrue();
    cluster.heal();
    cluster.world.runFor(11 * SECOND);
    assertThat(slowNode.getHost().isSlow()).isFalse();

    cluster.waitForLeader(GROUP).getMachine(GROUP).replica.transferLeadership("a");
    cluster.waitUntil("the transfer", () -> slowNode.isLeader(GROUP));
    Slowness.DELAY.applyTo(cluster, slowNode);
    cluster.waitUntil("the resignation", slowNode.getHost()::isSlow);
    cluster.heal();
    cluster.world.runFor(59 * SECOND);
    assertThat(slowNode.getHost().isSlow()).isTrue();
    cluster.world.runFor(2 * SECOND);
    assertThat(slowNode.getHost().isSlow()).isFalse();
  }

  @Test
  void demotedVotersKeepTheirLogs() {
    TestCluster cluster = startCluster(1, VOTERS);
    TestNode leader = cluster.getNode("a");
    cluster.nodes.subList(3, 5).forEach(TestNode::kill);
    leader.getMachine(GROUP).replica.changeMembers(VOTERS.subList(0, 3), VOTERS.subList(3, 5));
    cluster.world.runFor(SECOND);
    cluster.getNode("c").kill();
    assertThat(measureLongestPauseNs(cluster, SECOND)).isLessThan(25 * MS);

    cluster.getNode("e").start();
    cluster.world.runFor(12 * SECOND);
    assertThat(cluster.getNode("e").hasJoined(GROUP)).isTrue();
    assertThat(leader.getStatus(GROUP).learners()).containsExactly("d", "e");
  }

  private static TestCluster startCluster(long seed, List<String> voters) {
    TestCluster cluster = new TestCluster(seed, voters.size(), ReplicationLimits.DEFAULT);
    cluster.createGroup(GROUP, voters);
    cluster.waitForLeader(GROUP);
    proposeCommands(cluster);
    cluster.world.runFor(SECOND);
    return cluster;
  }

  private static void proposeCommands(TestCluster cluster) {
    cluster.nodes.stream()
        .filter(node -> node.isRunning() && node.isLeader(GROUP))
        .forEach(node -> node.getMachine(GROUP).proposeCommand());
    cluster.world.schedule(5 * MS, () -> proposeCommands(cluster));
  }

  /** Runs for {@code durationNs}, and returns the longest time without a commit. */
  private static long measureLongestPauseNs(TestCluster cluster, long durationNs) {
    long longestNs = 0;
    long endNs = cluster.world.getTimeNs() + durationNs;
    while (cluster.world.getTimeNs() < endNs) {
      long startNs = cluster.world.getTimeNs();
      long index = cluster.getHistory(GROUP).getLastIndex();
      cluster.world.runUntil(() -> cluster.getHistory(GROUP).getLastIndex() > index, durationNs);
      longestNs = Math.max(longestNs, cluster.world.getTimeNs() - startNs);
    }
    return longestNs;
  }
}
