package io.tieline.engine.catalog.balance;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.admin.NodeStatus;
import io.tieline.protocol.admin.ReplicaStatus;
import io.tieline.protocol.cluster.MapVersions;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.runtime.Endpoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MovePlannerTest {
  private static final long SECOND = 1_000_000_000;
  private static final List<String> NAMES = List.of("a", "b", "c");
  private static final int PARTITION_COUNT = 12;

  private final long[] eventCounts = new long[PARTITION_COUNT + 1];
  private long busyNs = 100 * SECOND;
  private long busyNsPerRound = SECOND;
  private long sourceCount;
  private SiteMap site =
      new SiteMap(
              "site",
              1,
              NAMES.stream()
                  .map(name -> new NodeInfo(name, "site", new Endpoint(name, 1), ""))
                  .toList(),
              createGroup(0),
              IntStream.rangeClosed(1, PARTITION_COUNT)
                  .mapToObj(MovePlannerTest::createGroup)
                  .toList(),
              List.of())
          .withTopology(1, true);

  private static PartitionInfo createGroup(int id) {
    return new PartitionInfo(
        id, IntStream.range(id, id + 3).mapToObj(index -> NAMES.get(index % 3)).toList());
  }

  @Test
  void burstsMoveAnOwnerAtMostOnceInTwoMinutes() {
    SiteObserver observer = new SiteObserver(30 * SECOND);
    Map<Integer, Integer> lastMoveSeconds = new HashMap<>();
    List<Integer> intervalsSeconds = new ArrayList<>();
    for (int second = 0; second < 600; second++) {
      // Every 20 s, a burst starts in another third of the partitions.
      for (int id = 1; id <= PARTITION_COUNT; id++) {
        eventCounts[id] += id % 3 == second / 20 % 3 ? 100_000 : 10_000;
      }
      observer.recordRound(site, createStatuses(), second * SECOND);
      for (MovePlanner.Move move : new MovePlanner(site, observer, (_, _) -> true).planMoves()) {
        site = site.withGroup(move.group());
        Integer previousSecond = lastMoveSeconds.put(move.group().id(), second);
        if (previousSecond != null) {
          intervalsSeconds.add(second - previousSecond);
        }
      }
    }
    assertThat(intervalsSeconds).isNotEmpty().allMatch(seconds -> seconds >= 120);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_000_000})
  void shortBurstsAndPausesMoveNothing(int rate) {
    SiteObserver observer = new SiteObserver(30 * SECOND);
    for (int second = 0; second < 120; second++) {
      for (int id = 1; id <= PARTITION_COUNT; id++) {
        eventCounts[id] += id % 3 == 0 && second % 40 >= 35 ? rate : 10_000;
      }
      observer.recordRound(site, createStatuses(), second * SECOND);
      assertThat(new MovePlanner(site, observer, (_, _) -> true).planMoves()).isEmpty();
    }
  }

  /** Gateways start or stop {@code gapMs} apart, and each writes to one partition. */
  @ParameterizedTest
  @ValueSource(ints = {0, 300, 2_000, 5_000})
  void startingAndStoppingTheWholeLoadMovesNothing(int gapMs) {
    SiteObserver observer = new SiteObserver(30 * SECOND);
    for (int second = 0; second < 300; second++) {
      for (int id = 1; id <= PARTITION_COUNT; id++) {
        // The partitions of one owner start one after the other.
        long delayMs = (id % 3 * 4L + (id - 1) / 3) * gapMs;
        long activeMs = Math.clamp(second * 1_000L - 40_000 - delayMs, 0, 120_000);
        eventCounts[id] = activeMs * 50;
      }
      Map<String, NodeStatus> statuses = createStatuses();
      if (second >= 43 && second < 47) {
        statuses.remove("a");
      }
      observer.recordRound(site, statuses, second * SECOND);
      assertThat(new MovePlanner(site, observer, (_, _) -> true).planMoves())
          .as("second %d", second)
          .isEmpty();
    }
  }

  @Test
  void lastingImbalanceIsCorrectedWithinTwentySeconds() {
    SiteObserver observer = new SiteObserver(30 * SECOND);
    List<Integer> moveSeconds = new ArrayList<>();
    for (int second = 0; second <= 60; second++) {
      for (int id = 1; id <= PARTITION_COUNT; id++) {
        eventCounts[id] += id % 3 == 0 && second > 40 ? 50_000 : 10_000;
      }
      observer.recordRound(site, createStatuses(), second * SECOND);
      if (!new MovePlanner(site, observer, (_, _) -> true).planMoves().isEmpty()) {
        moveSeconds.add(second);
      }
    }
    assertThat(moveSeconds).isNotEmpty().allMatch(second -> second > 52);
  }

  @Test
  void anOwnerOfTooManySourcesSpreadsThemOnlyOutsideAPeak() {
    busyNsPerRound = SECOND / 4;
    sourceCount = 40_000;
    site.partitions().forEach(group -> site = site.withGroup(new PartitionInfo(group.id(), NAMES)));
    SiteObserver observer = new SiteObserver(30 * SECOND);
    for (int second = 0; second < 200; second++) {
      boolean atPeak = second < 120;
      for (int id = 1; id <= PARTITION_COUNT; id++) {
        eventCounts[id] += atPeak ? 50_000 : 20_000;
      }
      observer.recordRound(site, createStatuses(), second * SECOND);
      List<MovePlanner.Move> moves = new MovePlanner(site, observer, (_, _) -> true).planMoves();
      assertThat(atPeak ? moves : List.of()).as("second %d", second).isEmpty();
      moves.forEach(move -> site = site.withGroup(move.group()));
    }
    assertThat(site.partitions().stream().collect(groupingBy(this::getOwner, counting())))
        .isEqualTo(Map.of("a", 4L, "b", 4L, "c", 4L));
  }

  @ParameterizedTest
  @CsvSource({"200000, 0, false", "200001, 0, true", "200001, 250000, false"})
  void anOversizedPartitionIsSplitOutsideAPeak(long newSourceCount, long rate, boolean isSplit) {
    busyNsPerRound = SECOND / 4;
    sourceCount = newSourceCount;
    SiteObserver observer = new SiteObserver(30 * SECOND);
    List<Integer> partCounts = new ArrayList<>();
    SplitPolicy policy = new SplitPolicy((partitionId, partCount) -> partCounts.add(partCount));
    for (int second = 0; second < 45; second++) {
      for (int id = 1; id <= PARTITION_COUNT; id++) {
        eventCounts[id] += rate;
      }
      observer.recordRound(site, createStatuses(), second * SECOND);
      policy.checkPartitions(site, observer, second * SECOND);
    }
    assertThat(partCounts).isEqualTo(isSplit ? List.of(2) : List.of());
  }

  @Test
  void successorsDivideEachOwnersLoadAndStayInPlace() {
    SiteObserver observer = new SiteObserver(30 * SECOND);
    Map<Integer, String> successors = Map.of();
    for (int second = 0; second < 60; second++) {
      for (int id = 1; id <= PARTITION_COUNT; id++) {
        eventCounts[id] += 500 + (id * 37 + second * 11) % 100;
      }
      observer.recordRound(site, createStatuses(), second * SECOND);
      Map<Integer, String> planned = SuccessorPlanner.planSuccessors(site, observer, successors);

      assertThat(planned).containsAllEntriesOf(successors);
      assertThat(
              site.partitions().stream()
                  .collect(
                      groupingBy(group -> getOwner(group) + planned.get(group.id()), counting())))
          .isEqualTo(Map.of("ab", 2L, "ac", 2L, "ba", 2L, "bc", 2L, "ca", 2L, "cb", 2L));
      successors = planned;
    }
  }

  @Test
  void aSuccessorIsReplacedOnlyOnceItIsDead() {
    SiteObserver observer = new SiteObserver(5 * SECOND);
    observer.recordRound(site, createStatuses(), 0);
    Map<Integer, String> successors = SuccessorPlanner.planSuccessors(site, observer, Map.of());
    Map<String, NodeStatus> statuses = createStatuses();
    statuses.remove("c");

    observer.recordRound(site, statuses, SECOND);
    assertThat(SuccessorPlanner.planSuccessors(site, observer, successors)).isEqualTo(successors);

    observer.recordRound(site, statuses, 5 * SECOND);
    assertThat(SuccessorPlanner.planSuccessors(site, observer, successors))
        .doesNotContainValue("c");
  }

  private String getOwner(PartitionInfo group) {
    return group.replicas().getFirst();
  }

  /** Reports each group as owned by its preferred owner, and by default every node as saturated. */
  private Map<String, NodeStatus> createStatuses() {
    Map<String, NodeStatus> statuses = new HashMap<>();
    busyNs += busyNsPerRound;
    for (NodeInfo node : site.nodes()) {
      List<ReplicaStatus> replicas =
          site.listGroups().stream()
              .map(group ->
                  new ReplicaStatus(
                      group.id(),
                      0,
                      group.replicas().getFirst().equals(node.name()),
                      true,
                      NAMES,
                      List.of(),
                      "",
                      "",
                      PartitionInfo.isCatalog(group.id()) ? 0 : sourceCount,
                      eventCounts[group.id()],
                      0,
                      List.of(),
                      0,
                      0))
              .toList();
      statuses.put(
          node.name(),
          new NodeStatus(
              node,
              "test",
              "1",
              1,
              MapVersions.of(null),
              true,
              "",
              false,
              false,
              busyNs,
              busyNs,
              replicas,
              List.of(),
              List.of(),
              1L << 30));
    }
    return statuses;
  }
}
