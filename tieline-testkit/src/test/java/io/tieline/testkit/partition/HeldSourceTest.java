package io.tieline.testkit.partition;

import static io.tieline.protocol.ingest.EventResult.OVERLOADED;
import static io.tieline.protocol.ingest.EventResult.SAVED;
import static io.tieline.protocol.link.ViewStatus.FRESH;
import static io.tieline.protocol.link.ViewStatus.STALE;
import static io.tieline.testkit.partition.ScriptedCluster.NULL;
import static io.tieline.testkit.partition.ScriptedCluster.createTransformer;
import static io.tieline.testkit.partition.ScriptedCluster.createView;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.entry.EntryType;
import io.tieline.engine.partition.feed.FeedStatus;
import io.tieline.engine.partition.feed.FeedTable;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.link.RowLayout;
import io.tieline.protocol.link.RowTable;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.testkit.partition.ScriptedCluster.Reading;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What feeds do to the replicated state of their sources, and to the engine's counts. */
class HeldSourceTest {
  private static final int METER_COUNT = 8_200;

  private record Counts(long sourceCount, long unreachableCount, long heldCount) {}

  private final ScriptedCluster cluster =
      new ScriptedCluster(
          List.of(
              List.of(
                  createTransformer("small", 0, "A", "B"),
                  createTransformer(
                      "large",
                      0,
                      IntStream.range(0, METER_COUNT)
                          .mapToObj(index -> "M" + index)
                          .toArray(String[]::new))),
              List.of(
                  createView("substation/S", "transformer/small"),
                  createView("region/R", "substation/S", "transformer/large"))));
  private final ScriptedPartition partition = cluster.getPartition(0);
  private long sequence;

  @AfterEach
  void checkReplicasAgree() {
    assertThat(partition.writeFollowerSnapshot()).isEqualTo(partition.writeLeaderSnapshot());
  }

  @Test
  void silentMetersStayBehindTheirLostFeedUntilCurrentWritesTakeThem() {
    saveReading("lost", "A", 700);
    saveReading("lost", "B", -700);
    runFeed("lost", 200);
    cluster.runForMs(10_000);
    assertThat(cluster.read("transformer/small").status()).isEqualTo(STALE);
    assertThat(readCounts("region/R")).isEqualTo(new Counts(METER_COUNT + 2, 2, METER_COUNT + 2));
    assertThat(cluster.read("region/R").value())
        .containsEntry("held_power_w", 0L)
        .containsEntry("held_positive_power_w", 700L)
        .containsEntry("held_negative_power_w", -700L);

    for (String feed : List.of("lost", "other", "")) {
      cluster.submit(
          0,
          feed,
          true,
          List.of(
              cluster.createCurrentReading("A", ++sequence, 1),
              cluster.createCurrentReading("B", sequence, 1)));
      partition.commitProposals();
      assertThat(cluster.read("transformer/small").status())
          .as("after backfill of '%s'", feed)
          .isEqualTo(STALE);
      assertThat(readCounts("transformer/small")).isEqualTo(new Counts(2, 2, 2));
    }

    saveReading("", "A", 5);
    assertThat(readCounts("transformer/small")).isEqualTo(new Counts(2, 1, 1));
    saveReading("", "B", 5);
    assertThat(cluster.read("transformer/small").status()).isEqualTo(FRESH);
    assertThat(cluster.getTarget(0).hasFeed("lost")).isFalse();
  }

  @Test
  void lastGaspIsKnownZeroOnlyBehindConfirmedFeed() {
    List<Long> lastGasp = List.of(0L, 0L, NULL);
    cluster.save(
        "gateway", List.of(new Reading("A", 0, 1, cluster.loop.getWallClockMs(), lastGasp)));
    cluster.save("", List.of(new Reading("B", 0, 1, cluster.loop.getWallClockMs(), lastGasp)));
    runFeed("gateway", 7_000);
    assertThat(readCounts("meter/A")).isEqualTo(new Counts(1, 0, 0));
    assertThat(readCounts("substation/S")).isEqualTo(new Counts(2, 0, 1));
    cluster.runForMs(2_000);
    assertThat(readCounts("substation/S")).isEqualTo(new Counts(2, 1, 2));
    partition.restartFollowerFromSnapshot();
    partition.failOver();
    runFeed("gateway", 500);
    assertThat(readCounts("substation/S")).isEqualTo(new Counts(2, 0, 1));
  }

  @Test
  void delayedLastGaspIsKnownZeroOnlyFromTheMetersOwnFeed() {
    saveReading("gateway", "A", 1);
    saveReading("gateway", "B", 1);
    List<Long> lastGasp = List.of(0L, 0L, NULL);
    long timestampMs = cluster.loop.getWallClockMs() + 501;
    cluster.runForMs(9_000);
    cluster.save("gateway", List.of(new Reading("A", 0, 9, timestampMs, lastGasp)));
    cluster.save("", List.of(new Reading("B", 0, 9, timestampMs, lastGasp)));
    assertThat(readCounts("substation/S")).isEqualTo(new Counts(2, 2, 2));
    runFeed("gateway", 1_000);
    assertThat(readCounts("meter/A")).isEqualTo(new Counts(1, 0, 0));
    assertThat(readCounts("substation/S")).isEqualTo(new Counts(2, 0, 1));
  }

  @Test
  void lastGaspAfterAStepBackIsSilentOnlyAfterTheTimeout() {
    saveReading("gateway", "A", 1);
    for (long voltageMv : new long[] {230_000, 0}) {
      runFeed("gateway", 1_000);
      long timestampMs = cluster.loop.getWallClockMs() - 840_305;
      Reading reading =
          new Reading("A", 1, voltageMv == 0 ? 2 : 1, timestampMs, List.of(0L, voltageMv, NULL));
      assertThat(cluster.save("gateway", List.of(reading))).containsExactly(EventResult.SAVED);
    }
    saveReading("gateway", "B", 1);
    runFeed("gateway", 500);
    assertThat(cluster.read("transformer/small").value()).containsEntry("silent_meter_count", 0L);
    runFeed("gateway", 4_500);
    assertThat(cluster.read("transformer/small").value()).containsEntry("silent_meter_count", 1L);
    assertThat(readCounts("meter/A")).isEqualTo(new Counts(1, 0, 0));
  }

  @Test
  void resendLeavesALastGaspAKnownZero() {
    long endMs = cluster.loop.getWallClockMs();
    Reading first = new Reading("A", 0, 1, endMs - 6, List.of(5L, NULL, NULL));
    cluster.save("gateway", List.of(first));
    for (long generation = 1; generation <= 6; generation++) {
      cluster.save(
          "gateway",
          List.of(new Reading("A", generation, 1, endMs - 6 + generation, List.of(0L, 0L, NULL))));
    }
    assertThat(cluster.save("gateway", List.of(first))).containsExactly(EventResult.DUPLICATE);
    runFeed("gateway", 7_000);
    assertThat(readCounts("meter/A")).isEqualTo(new Counts(1, 0, 0));
  }

  @Test
  void backfilledLastGaspIsKnownZeroBehindAConfirmedFeed() {
    saveReading("gateway", "A", 1);
    long timestampMs = cluster.loop.getWallClockMs() + 501;
    cluster.runForMs(9_000);
    cluster.submit(
        0, "gateway", true, List.of(new Reading("A", 0, 9, timestampMs, List.of(0L, 0L, NULL))));
    runFeed("gateway", 1_000);
    assertThat(cluster.read("meter/A").value()).containsEntry("voltage_mv", 0L);
    assertThat(readCounts("meter/A")).isEqualTo(new Counts(1, 0, 0));
    partition.restartFollowerFromSnapshot();
  }

  @Test
  void readingsThatMayFollowALastGaspEndTheOutageBeforeTheyAreShown() {
    long endMs = cluster.loop.getWallClockMs();
    cluster.save("gateway", List.of(new Reading("A", 1, 1, endMs, List.of(0L, 0L, NULL))));
    runFeed("gateway", 7_000);
    long darkCount =
        requireNonNull(cluster.read("transformer/small").value().get("dark_meter_count"));
    ActorGraph graph = requireNonNull(partition.getHost().findOwner(0)).getGraph();

    for (int sequence = 1; sequence <= 17; sequence++) {
      long timestampMs = endMs - 90_000 + 2_000L * sequence;
      List<EventResult> results =
          cluster.save(
              "gateway",
              List.of(new Reading("A", 0, sequence, timestampMs, List.of(5L, NULL, NULL))));
      if (sequence <= 15) {
        assertThat(results).containsExactly(EventResult.SAVED_NOT_SHOWN);
        assertThat(graph.getSources().getAmbiguousEventMs(graph.findHandle(0, "A")))
            .isEqualTo(graph.getTimeMs());
      }
      runFeed("gateway", 2_000);
      assertThat(cluster.read("transformer/small").value())
          .containsEntry("dark_meter_count", sequence < 4 ? darkCount : darkCount - 1);
    }
    assertThat(cluster.read("meter/A").value()).containsEntry("power_w", 5L);
  }

  /** A backlog of {@code count} readings drains at {@code stepMs} of timestamps per second. */
  @ParameterizedTest
  @CsvSource({"1, 0", "12, 4000", "12, -4000"})
  void lateReadingsFromBeforeALastGaspDoNotEndTheOutage(int count, long stepMs) {
    long endMs = cluster.loop.getWallClockMs();
    cluster.save("gateway", List.of(new Reading("A", 0, NULL, endMs, List.of(0L, 0L, NULL))));
    runFeed("gateway", 7_000);
    Map<String, Long> outage = cluster.read("transformer/small").value();
    assertThat(outage).containsEntry("confirmed_dark_meter_count", 1L);

    for (int index = 0; index < count; index++) {
      Reading late =
          new Reading("A", 0, NULL, endMs - 55_000 + index * stepMs, List.of(5L, 230_000L, NULL));
      assertThat(cluster.save("gateway", List.of(late)))
          .containsExactly(EventResult.SAVED_NOT_SHOWN);
      partition.restartFollowerFromSnapshot();
      runFeed("gateway", 1_000);
      Map<String, Long> value = cluster.read("transformer/small").value();
      for (String field : List.of("confirmed_dark_meter_count", "outage_detection_unix_ms")) {
        assertThat(value).containsEntry(field, requireNonNull(outage.get(field)));
      }
    }
  }

  @Test
  void retiredFeedLeavesSilentMetersAndClosedFeedLeavesLiveOnes() {
    saveReading("retired", "A", 1);
    saveReading("closed", "B", 2);
    logFeedStatus("retired", FeedStatus.RETIRED);
    logFeedStatus("closed", FeedStatus.CLOSED);
    cluster.runForMs(3_000);
    assertThat(readCounts("substation/S")).isEqualTo(new Counts(2, 0, 1));
    assertThat(cluster.read("substation/S").value()).containsEntry("silent_power_w", 1L);
  }

  @Test
  void fullTableEvictsLostFeedsAndKeepsTheirMetersUnreachable() {
    for (int index = 0; index < FeedTable.MAX_FEED_COUNT; index++) {
      cluster.submit(
          0, "feed-" + index, false, List.of(cluster.createCurrentReading("M" + index, 1, 1)));
    }
    assertThat(saveReading("excess", "A", 1)).isEqualTo(OVERLOADED);
    cluster.runForMs(1_500);
    for (int index = FeedTable.MAX_FEED_COUNT; index < METER_COUNT; index++) {
      assertThat(saveReading("feed-" + index, "M" + index, 1)).isEqualTo(SAVED);
      partition.restartFollowerFromSnapshot();
    }
    assertThat(readCounts("transformer/large"))
        .isEqualTo(new Counts(METER_COUNT, FeedTable.MAX_FEED_COUNT, FeedTable.MAX_FEED_COUNT));
    assertThat(cluster.getTarget(0).hasFeed("feed-0")).isFalse();
    assertThat(cluster.read("meter/M0").status()).isEqualTo(STALE);
    assertThat(saveReading("feed-0", "M0", 1)).isEqualTo(SAVED);
    runFeed("feed-0", 100);
    assertThat(cluster.read("meter/M0").status()).isEqualTo(FRESH);
  }

  private EventResult saveReading(String feed, String meterId, long powerW) {
    return cluster
        .save(feed, List.of(cluster.createCurrentReading(meterId, ++sequence, powerW)))
        .getFirst();
  }

  private void runFeed(String feed, long durationMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) {
      cluster.confirmFeed(0, feed);
      cluster.runForMs(100);
    }
  }

  /** Commits a tick with an empty checkpoint, which does not advance the owner time. */
  private void logFeedStatus(String feed, FeedStatus status) {
    WireWriter entry = new WireWriter().writeByte(EntryType.TICK.ordinal());
    entry.writeVarLong(0).writeVarLong(0).writeBytes(new byte[0]);
    entry.writeVarLong(0).writeVarLong(cluster.loop.getWallClockMs());
    ActorGraph.writeFeedStatus(entry, feed, status, 0);
    partition.getReplica().propose(entry.toByteArray());
    partition.commitProposals();
  }

  private Counts readCounts(String actor) {
    ActorAddress address = ActorAddress.parse(actor);
    int id = cluster.getPartitionId(address);
    RowTable table = requireNonNull(cluster.getPartition(id).getHost().findOwnedTable(id));
    int slot = table.acquire(address);
    long[] row = new long[RowLayout.MAX_LENGTH];
    table.readRow(slot, row);
    table.release(slot);
    return new Counts(
        row[RowLayout.SOURCE_COUNT], row[RowLayout.UNREACHABLE_COUNT], row[RowLayout.HELD_COUNT]);
  }
}
