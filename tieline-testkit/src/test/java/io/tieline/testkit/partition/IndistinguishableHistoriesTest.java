package io.tieline.testkit.partition;

import static io.tieline.protocol.ingest.EventResult.EXPIRED;
import static io.tieline.protocol.ingest.EventResult.SAVED;
import static io.tieline.protocol.ingest.EventResult.SEQUENCE_CONFLICT;
import static io.tieline.testkit.partition.ScriptedCluster.NULL;
import static io.tieline.testkit.partition.ScriptedCluster.createTransformer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.ingest.EventResult;
import io.tieline.testkit.partition.ScriptedCluster.Reading;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * Pairs of histories that need different answers, and give an owner the same requests or the same
 * state. Each pair shows why an expected failure of {@link EventIdentityTest} or {@link
 * CurrentEventTest} cannot pass without a wrong answer in the other history.
 */
class IndistinguishableHistoriesTest {
  private static final long INTERVAL_MS = 2_000;

  private record Request(long arrivalMs, boolean backfill, Reading reading) {}

  /** One meter and its owner. Times are true times since the start. */
  private static final class MeterHistory {
    final ScriptedCluster cluster =
        new ScriptedCluster(List.of(List.of(createTransformer("T", 10_000, "M1"))));
    final long startMs = cluster.loop.getWallClockMs();
    final List<Request> requests = new ArrayList<>();
    long nowMs;
    long clockErrorMs;
    long delayMs;
    boolean backfill;

    /** Delivers a reading that was measured {@link #delayMs} before {@code arrivalMs}. */
    EventResult deliverReading(long arrivalMs, long sequence, long powerW) {
      runUntil(arrivalMs);
      long timestampMs = startMs + arrivalMs - delayMs + clockErrorMs;
      Reading reading = new Reading("M1", 0, sequence, timestampMs, List.of(powerW, NULL, NULL));
      requests.add(new Request(arrivalMs, backfill, reading));
      List<EventResult> results = cluster.submit(0, "", backfill, List.of(reading));
      cluster.getPartition(0).commitProposals();
      return results.getFirst();
    }

    /** The power of each reading is its number. */
    void saveReadings(long first, long last, boolean numbered) {
      for (long number = first; number <= last; number++) {
        assertThat(deliverReading(number * INTERVAL_MS, numbered ? number : NULL, number))
            .isEqualTo(SAVED);
      }
    }

    void saveJitteredReadings(long first, long last) {
      for (long number = first; number <= last; number++) {
        delayMs = number * number % 97;
        saveReadings(number, number, false);
      }
    }

    EventResult deliverLateReading(long measuredMs) {
      delayMs = nowMs - measuredMs;
      return deliverReading(nowMs, NULL, 0);
    }

    void runUntil(long timeMs) {
      cluster.runForMs(timeMs - nowMs);
      nowMs = timeMs;
    }

    void assertTransformer(long powerW, long readingCount, long heldCount) {
      assertThat(cluster.read("transformer/T").value())
          .containsEntry("power_w", powerW)
          .containsEntry("reading_count", readingCount)
          .containsEntry("held_meter_count", heldCount);
    }
  }

  private final MeterHistory first = new MeterHistory();
  private final MeterHistory second = new MeterHistory();

  private void runBoth(Consumer<MeterHistory> steps) {
    steps.accept(first);
    steps.accept(second);
  }

  private void runBothWithEqualRequests(Consumer<MeterHistory> steps) {
    runBoth(steps);
    assertThat(first.requests).isEqualTo(second.requests);
  }

  private void assertEqualStates() {
    assertThat(first.cluster.getPartition(0).writeLeaderSnapshot())
        .isEqualTo(second.cluster.getPartition(0).writeLeaderSnapshot());
  }

  @Test
  void countsAReadingAfterAStepBackOrFromBeforeTheFirstOne() {
    runBoth(history -> history.saveReadings(1, 3, false));
    first.clockErrorMs = -1_000_000;
    second.delayMs = 1_000_000;
    runBothWithEqualRequests(history -> {
      history.saveReadings(4, 5, false);
      history.runUntil(3 * INTERVAL_MS + 6_500);
      history.assertTransformer(3, 5, 1);
    });
  }

  @Test
  void countsBackfillAfterAStepBackOrFromBeforeAReset() {
    runBoth(history -> history.saveReadings(1, 8, true));
    first.clockErrorMs = -20_000;
    second.delayMs = 20_000;
    runBothWithEqualRequests(history -> {
      history.backfill = true;
      history.saveReadings(9, 9, true);
      history.runUntil(8 * INTERVAL_MS + 6_500);
      history.assertTransformer(8, 9, 1);
    });
  }

  @Test
  void holdsAReadingAfterAStepBackOrFromBeforeAReset() {
    runBoth(history -> history.saveReadings(1, 3, true));
    first.clockErrorMs = -86_400_000;
    second.delayMs = 86_400_000;
    runBothWithEqualRequests(history -> {
      history.saveReadings(4, 4, true);
      history.assertTransformer(4, 4, 1);
    });
  }

  @Test
  void rejectsACounterThatJumpedOrABacklogFromBeforeAReset() {
    runBoth(history -> history.saveReadings(1, 6, true));
    first.clockErrorMs = -3_600_000;
    second.delayMs = 3_600_000;
    runBothWithEqualRequests(history -> {
      for (long index = 7; index < 36; index++) {
        assertThat(history.deliverReading(index * INTERVAL_MS, 100 + index, 99))
            .isEqualTo(SEQUENCE_CONFLICT);
      }
    });
    second.delayMs = 0;
    second.saveReadings(36, 36, true);
    second.assertTransformer(36, 7, 0);
  }

  @Test
  void answersExpiredToAResendOrARestartOfAnUnsetClockAfterTheUpgrade() {
    runBoth(history -> {
      history.cluster.getPartition(0).logsVersion2Events = true;
      history.clockErrorMs = -history.startMs;
    });
    assertThat(first.deliverReading(INTERVAL_MS, 1, 8)).isEqualTo(SAVED);
    assertThat(second.deliverReading(INTERVAL_MS, 1, 9)).isEqualTo(SAVED);
    runBoth(history -> history.saveReadings(2, 5, true));
    assertEqualStates();
    runBoth(history -> {
      history.cluster.getPartition(0).logsVersion2Events = false;
      history.delayMs = 5 * INTERVAL_MS;
      assertThat(history.deliverReading(6 * INTERVAL_MS, 1, 8)).isEqualTo(EXPIRED);
    });
  }

  /** With reading 501, the first history has one overload, and the second has two. */
  @Test
  void cannotTellWhetherBackfillStartsOrContinuesAnOverload() {
    runBoth(history -> history.saveReadings(1, 498, true));
    for (long sequence = 499; sequence <= 500; sequence++) {
      first.deliverReading(sequence * INTERVAL_MS, sequence, sequence == 500 ? 20_000 : 1);
      second.deliverReading(sequence * INTERVAL_MS, sequence, sequence == 499 ? 20_000 : 1);
    }
    runBoth(history -> history.saveReadings(502, 1300, true));
    assertEqualStates();
    runBoth(history -> {
      history.backfill = true;
      history.delayMs = history.nowMs - 501 * INTERVAL_MS;
      assertThat(history.deliverReading(history.nowMs, 501, 20_000)).isEqualTo(SAVED);
      assertThat(history.cluster.read("transformer/T").value()).containsEntry("overload_count", 1L);
    });
  }

  @Test
  void rejectsAReadingOfACorrectedClockOrWithTheDelayOfItsLead() {
    runBoth(history -> {
      history.clockErrorMs = 16_000;
      history.saveReadings(1, 4, true);
      history.saveReadings(6, 12, true);
    });
    first.clockErrorMs = 0;
    second.delayMs = 16_000;
    runBothWithEqualRequests(history -> {
      assertThat(history.deliverReading(26_000, NULL, 99)).isEqualTo(SEQUENCE_CONFLICT);
      history.backfill = true;
      assertThat(history.deliverReading(26_000, NULL, 99)).isEqualTo(SAVED);
    });
  }

  @Test
  void holdsASlowClockAfterABacklogOrABacklogThatContinues() {
    first.clockErrorMs = -12_000;
    second.delayMs = 12_000;
    runBothWithEqualRequests(history -> {
      long finalDelayMs = history.delayMs;
      for (long sequence = 1; sequence <= 8; sequence++) {
        history.delayMs = finalDelayMs + 16_900 - sequence * INTERVAL_MS;
        assertThat(history.deliverReading(0, sequence, sequence)).isEqualTo(SAVED);
      }
      history.delayMs = finalDelayMs;
      assertThat(history.deliverReading(10_000, 9, 9)).isEqualTo(SAVED);
      history.assertTransformer(9, 9, 1);
    });
  }

  @Test
  void answersExpiredToAFirstAttemptOrAResendThatLeftNoGap() {
    runBoth(history -> history.saveJitteredReadings(1, 330));
    assertThat(first.deliverLateReading(601_000)).isEqualTo(SAVED);
    assertThat(second.deliverLateReading(603_000)).isEqualTo(SAVED);
    runBoth(history -> history.saveJitteredReadings(331, 1200));
    assertEqualStates();
    runBoth(history -> assertThat(history.deliverLateReading(603_000)).isEqualTo(EXPIRED));
  }

  /** The latest three quarters of 1,023 digests are 767. */
  @Test
  void comparesValuesUntilTheStateNoLongerDependsOnThem() {
    runBoth(history -> history.saveReadings(1, 499, true));
    assertThat(first.deliverReading(500 * INTERVAL_MS, 500, 1)).isEqualTo(SAVED);
    assertThat(second.deliverReading(500 * INTERVAL_MS, 500, 2)).isEqualTo(SAVED);
    runBoth(history -> history.saveReadings(501, 500 + 767, true));
    assertEqualStates();
    first.delayMs = first.nowMs - 501 * INTERVAL_MS;
    assertThat(first.deliverReading(first.nowMs, 501, 2)).isEqualTo(SEQUENCE_CONFLICT);
  }
}
