package io.tieline.testkit.partition;

import static io.tieline.protocol.link.ViewStatus.DEGRADED;
import static io.tieline.protocol.link.ViewStatus.STALE;
import static io.tieline.testkit.partition.ScriptedCluster.createReading;
import static io.tieline.testkit.partition.ScriptedCluster.createTransformer;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.protocol.ingest.FeedKey;
import io.tieline.protocol.link.RowLayout;
import io.tieline.testkit.partition.ScriptedCluster.Reading;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which feeds an owner lets an instance adopt, and how many lost instances it keeps. */
class FeedAdoptionTest {
  private static final int METER_COUNT = 300;

  private final ScriptedCluster cluster =
      new ScriptedCluster(
          List.of(
              List.of(
                  createTransformer(
                      "T1",
                      0,
                      IntStream.range(0, METER_COUNT)
                          .mapToObj(index -> "M" + index)
                          .toArray(String[]::new)))));

  private void confirmForMs(long durationMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) {
      cluster.confirmFeed(0, FeedKey.createKey("gateway", Long.MAX_VALUE));
      cluster.runForMs(100);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"gateway", "gateway~shared", "gateway~0123abcd", "gateway.0123abcd"})
  void aFeedOfAnEarlierDiskFormatIsAdopted(String key) {
    cluster.save(key, List.of(createReading("M1", 1, 100)));
    cluster.save(FeedKey.createKey("gateway.20270101", 1), List.of(createReading("M2", 1, 100)));
    confirmForMs(5_500);
    assertThat(cluster.read("transformer/T1").value()).containsEntry("unreachable_meter_count", 2L);
    confirmForMs(1_000);
    assertThat(cluster.read("meter/M1").status()).isEqualTo(DEGRADED);
    assertThat(cluster.read("meter/M2").status()).isEqualTo(STALE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"gateway", "other"})
  void aDelayedLastGaspIsAKnownZeroOnlyFromAnInstanceOfItsFeed(String name) {
    cluster.save(FeedKey.createKey(name, 1), List.of(cluster.createCurrentReading("M1", 1, 100)));
    long timestampMs = cluster.loop.getWallClockMs() + 500;
    cluster.runForMs(10_000);

    cluster.save(
        FeedKey.createKey("gateway", Long.MAX_VALUE),
        List.of(new Reading("M1", 0, 2, timestampMs, List.of(0L, 0L, ScriptedCluster.NULL))));
    confirmForMs(7_000);

    ActorGraph graph = requireNonNull(cluster.getPartition(0).getHost().findOwner(0)).getGraph();
    long[] row = new long[RowLayout.MAX_LENGTH];
    graph.readSourceRow(graph.findHandle(0, "M1"), row);
    assertThat(row[RowLayout.HELD_COUNT]).isEqualTo(name.equals("gateway") ? 0 : 1);
  }

  @Test
  void anAdoptedLastGaspIsHeld() {
    cluster.save(
        FeedKey.createKey("gateway", 1),
        List.of(
            new Reading(
                "M1", 0, 1, cluster.loop.getWallClockMs(), List.of(0L, 0L, ScriptedCluster.NULL))));
    cluster.save(
        FeedKey.createKey("gateway", Long.MAX_VALUE),
        List.of(cluster.createCurrentReading("M2", 1, 100)));
    confirmForMs(9_000);

    ActorGraph graph = requireNonNull(cluster.getPartition(0).getHost().findOwner(0)).getGraph();
    long[] row = new long[RowLayout.MAX_LENGTH];
    graph.readSourceRow(graph.findHandle(0, "M1"), row);
    assertThat(row[RowLayout.UNREACHABLE_COUNT]).isZero();
    assertThat(row[RowLayout.HELD_COUNT]).isOne();
  }

  @Test
  void aCrashLoopKeepsALimitedNumberOfInstances() {
    for (int index = 0; index < METER_COUNT; index++) {
      cluster.save(
          FeedKey.createKey("gateway", index), List.of(createReading("M" + index, 1, 100)));
      cluster.runForMs(10);
    }
    cluster.runForMs(2_000);
    assertThat(
            IntStream.range(0, METER_COUNT)
                .filter(index -> cluster.getTarget(0).hasFeed(FeedKey.createKey("gateway", index))))
        .hasSize(64);
    assertThat(cluster.read("transformer/T1").value())
        .containsEntry("unreachable_meter_count", (long) METER_COUNT);

    confirmForMs(6_500);
    assertThat(cluster.read("transformer/T1").value())
        .containsEntry("unreachable_meter_count", 0L)
        .containsEntry("dark_meter_count", (long) METER_COUNT);
  }
}
