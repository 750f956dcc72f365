package io.tieline.testkit.partition;

import static io.tieline.protocol.ingest.EventResult.DUPLICATE;
import static io.tieline.protocol.ingest.EventResult.OVERLOADED;
import static io.tieline.protocol.ingest.EventResult.OWNER_UNREACHABLE;
import static io.tieline.protocol.ingest.EventResult.SAVED;
import static io.tieline.protocol.ingest.EventResult.SAVED_NOT_SHOWN;
import static io.tieline.testkit.partition.ScriptedCluster.createReading;
import static io.tieline.testkit.partition.ScriptedCluster.createTransformer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.partition.feed.FeedTable;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.testkit.partition.ScriptedCluster.Reading;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Verdicts and replies while proposals and look-ups overlap. */
final class VerdictOrderTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster(List.of(List.of(createTransformer("T", 10_000, "M1", "M2"))));
  private final ScriptedPartition partition = cluster.getPartition(0);

  private List<EventResult> submitReadings(Reading... readings) {
    return cluster.submit(0, "", false, List.of(readings));
  }

  @Test
  void aDuplicateIsAnsweredOnlyOnceItsOriginalCommits() {
    partition.stalled = true;
    List<EventResult> original = submitReadings(createReading("M1", 1, 10));
    List<EventResult> resend = submitReadings(createReading("M1", 1, 10));
    cluster.runForMs(300);
    assertThat(resend).isEmpty();

    partition.commitProposals();

    assertThat(original).containsExactly(SAVED);
    assertThat(resend).containsExactly(DUPLICATE);
  }

  @Test
  void concurrentLookupsSaveALateReadingOnce() {
    cluster.save(createReading("M1", 5, 10));
    Reading late = createReading("M1", 4, 20);
    List<EventResult> first = submitReadings(late, late);
    List<EventResult> second = submitReadings(late);
    cluster.runForMs(300);

    assertThat(Stream.concat(first.stream(), second.stream()))
        .containsExactlyInAnyOrder(SAVED_NOT_SHOWN, DUPLICATE, DUPLICATE);
    assertThat(cluster.read("meter/M1").value()).containsEntry("reading_count", 2L);
  }

  @Test
  void readingsInAKnownGapNeedNoSecondEntry() {
    cluster.save(
        cluster.createCurrentReading("M1", 1, 10),
        cluster.createCurrentReading("M1", 100, 10),
        cluster.createCurrentReading("M1", 102, 10));
    Reading[] late = {
      cluster.createCurrentReading("M1", 2, 20),
      cluster.createCurrentReading("M1", 99, 20),
      cluster.createCurrentReading("M1", 101, 20)
    };
    partition.stalled = true;
    List<EventResult> results = submitReadings(late);

    partition.commitProposals();

    assertThat(results).containsExactly(SAVED_NOT_SHOWN, SAVED_NOT_SHOWN, SAVED_NOT_SHOWN);
    partition.stalled = false;
    assertThat(cluster.save(late)).containsExactly(DUPLICATE, DUPLICATE, DUPLICATE);
  }

  @Test
  void recentResendsAndLateReadingsNeedNoLookup() {
    Reading first = cluster.createCurrentReading("M1", 1, 10);
    Reading third = cluster.createCurrentReading("M1", 3, 10);
    cluster.save(first, third);
    Reading late = cluster.createCurrentReading("M1", 2, 20);
    partition.stalled = true;
    List<EventResult> results = submitReadings(third, late, first, late);

    partition.commitProposals();

    assertThat(results).containsExactly(DUPLICATE, SAVED_NOT_SHOWN, DUPLICATE, DUPLICATE);
  }

  @Test
  void oneLookupFindsTheGapThatAFailoverHasLost() {
    Reading[] readings =
        LongStream.range(0, 100)
            .mapToObj(sequence -> cluster.createCurrentReading("M1", sequence, 10))
            .toArray(Reading[]::new);
    cluster.save(readings[0], readings[50], readings[99]);

    partition.failOver();
    cluster.runForMs(300);
    assertThat(cluster.save(readings[1])).containsExactly(SAVED_NOT_SHOWN);
    partition.stalled = true;
    List<EventResult> results = submitReadings(readings[2], readings[49]);

    partition.commitProposals();

    assertThat(results).containsExactly(SAVED_NOT_SHOWN, SAVED_NOT_SHOWN);
    partition.stalled = false;
    assertThat(
            cluster.save(
                readings[0], readings[1], readings[2], readings[49], readings[50], readings[99]))
        .containsOnly(DUPLICATE);
  }

  @Test
  void aNewTermDiscardsLookupsAndUncommittedOriginals() {
    partition.stalled = true;
    submitReadings(createReading("M1", 1, 10));
    List<EventResult> decided = submitReadings(createReading("M1", 1, 10));
    cluster.runForMs(300);
    List<EventResult> undecided = submitReadings(createReading("M1", 1, 10));

    partition.failOver();
    partition.stalled = false;
    cluster.runForMs(300);

    assertThat(decided).containsExactly(OWNER_UNREACHABLE);
    assertThat(undecided).containsExactly(OWNER_UNREACHABLE);
    assertThat(cluster.save(createReading("M1", 1, 10))).containsExactly(SAVED);
  }

  @Test
  void aRefusedProposalIsNoOriginal() {
    partition.stalled = true;
    submitReadings(createReading("M2", 1, 10));
    partition.getReplica().transferring = true;
    assertThat(submitReadings(createReading("M1", 1, 10))).containsExactly(OWNER_UNREACHABLE);
    partition.getReplica().transferring = false;

    List<EventResult> retry = submitReadings(createReading("M1", 1, 10));
    cluster.runForMs(300);
    partition.commitProposals();

    assertThat(retry).containsExactly(SAVED);
  }

  @Test
  void aDuplicateOfAReadingThatIsRefusedAtApplyGetsARetry() {
    ScriptedCluster full = createClusterWithFullFeedTable();
    Reading reading = createReading("M0", 1, 10);
    full.getPartition(0).stalled = true;
    List<EventResult> original = full.submit(0, "further", false, List.of(reading));
    List<EventResult> resend = full.submit(0, "", false, List.of(reading));
    full.runForMs(300);

    full.getPartition(0).commitProposals();

    assertThat(original).containsExactly(OVERLOADED);
    assertThat(resend).containsExactly(OVERLOADED);
    assertThat(full.save(reading)).containsExactly(SAVED);
  }

  @Test
  void onlyTheComparisonsWithARefusedReadingGetARetry() {
    ScriptedCluster full = createClusterWithFullFeedTable();
    Reading stored = full.createCurrentReading("M0", 5, 10);
    full.save(stored);
    Reading refused = new Reading("M0", 0, 1, stored.timestampMs() - 30_000, stored.fields());
    Reading conflicting = new Reading("M0", 0, 1, refused.timestampMs() + 1, stored.fields());
    full.getPartition(0).stalled = true;
    List<EventResult> original = full.submit(0, "further", false, List.of(refused, refused));
    full.runForMs(300);
    List<EventResult> resends = full.submit(0, "", false, List.of(refused, conflicting, stored));
    full.runForMs(300);

    full.getPartition(0).commitProposals();

    assertThat(original).containsExactly(OVERLOADED, OVERLOADED);
    assertThat(resends).containsExactly(OVERLOADED, OVERLOADED, DUPLICATE);
  }

  /** The apply step refuses each batch of a further feed. M0 has no reading. */
  private static ScriptedCluster createClusterWithFullFeedTable() {
    int meterCount = FeedTable.MAX_FEED_COUNT + 1;
    String[] ids =
        IntStream.range(0, meterCount).mapToObj(index -> "M" + index).toArray(String[]::new);
    ScriptedCluster full = new ScriptedCluster(List.of(List.of(createTransformer("T", 0, ids))));
    for (int index = 1; index < meterCount; index++) {
      full.save("feed" + index, List.of(createReading(ids[index], 1, 1)));
    }
    return full;
  }

  @Test
  void aCorrectionDoesNotReplaceTheReadingThatFollowsItInItsBatch() {
    cluster.save(createReading("M1", 1, 2));
    assertThat(cluster.save(createReading("M1", 1, 22))).containsExactly(SAVED);
    assertThat(cluster.read("meter/M1").value()).containsEntry("power_w", 22L);

    assertThat(cluster.save(createReading("M1", 1, 229), createReading("M1", 2, 30)))
        .containsExactly(SAVED_NOT_SHOWN, SAVED);
    assertThat(cluster.read("meter/M1").value()).containsEntry("power_w", 30L);
  }

  @Test
  void theLaterMeasuredTimeWinsAlthoughItsLookupWasOvertaken() {
    ScriptedMeter meter = new ScriptedMeter();
    meter.sendsMeasuredTimes = true;
    meter.reportReadings(1, 3, true);
    Reading beforeRestart = meter.measureReading(4, 40);
    Reading afterRestart = meter.measureReading(1, 50);

    meter.sendReadings(false, List.of(afterRestart, beforeRestart));

    meter.assertLive(50, 5);
  }

  @Test
  void aRestartedCounterStopsNeedingLookups() {
    cluster.save(cluster.createCurrentReading("M1", 65_535, 10));
    for (int sequence = 0; sequence < 31; sequence++) {
      cluster.runForMs(2_000);
      assertThat(cluster.save(cluster.createCurrentReading("M1", sequence, 10)))
          .containsExactly(SAVED);
    }
    Reading next = cluster.createCurrentReading("M1", 31, 10);

    List<EventResult> results = submitReadings(next);
    partition.commitProposals();

    assertThat(results).containsExactly(SAVED);
    assertThat(cluster.save(next)).containsExactly(DUPLICATE);
  }

  @Test
  void aFloodOfResendsGetsRetriesAndDelaysNoCurrentReading() {
    Reading[] saved =
        LongStream.range(0, 4_000)
            .mapToObj(sequence -> createReading("M1", sequence, 1))
            .toArray(Reading[]::new);
    cluster.save(saved);
    List<List<EventResult>> resends =
        Stream.generate(() -> submitReadings(saved)).limit(40).toList();

    List<EventResult> current = submitReadings(createReading("M1", 4_000, 7));
    assertThat(partition.getReplica().getPendingBytes()).isLessThan(1_000);
    partition.commitProposals();

    assertThat(current).containsExactly(SAVED);
    assertThat(resends.getLast()).containsOnly(OVERLOADED);
    cluster.commitBatch(0, resends.getFirst());
    assertThat(resends.getFirst()).containsOnly(DUPLICATE);
  }
}
