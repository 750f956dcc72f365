package io.tieline.engine.sequence;

import static io.tieline.engine.sequence.SequenceOutcome.CONFLICT;
import static io.tieline.engine.sequence.SequenceOutcome.DUPLICATE;
import static io.tieline.engine.sequence.SequenceOutcome.EXPIRED;
import static io.tieline.engine.sequence.SequenceOutcome.NEWEST;
import static io.tieline.engine.sequence.TrackedSources.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.runtime.wire.WireReader;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which events with a saved identity are duplicates, and what their digests cost. */
class ResendTest {
  private static final int FLEET_SIZE = 40_000;
  private static final long YEAR_2010_MS = 1_262_304_000_000L;

  private TrackedSources sources =
      new TrackedSources(FLEET_SIZE, GapRetention.DEFAULT_SHARED_BYTES);

  private List<SequenceOutcome> recordCounters(long first, long last, long epochMs, long stepMs) {
    return LongStream.rangeClosed(first, last)
        .mapToObj(sequence -> sources.recordEvent(0, 0, sequence, epochMs + stepMs * sequence))
        .toList();
  }

  private void recordFleetCycles(int cycleCount, long stepMs) {
    for (int cycle = 1; cycle <= cycleCount; cycle++) {
      sources.wallClockMs += 2000;
      for (int handle = 1; handle < FLEET_SIZE; handle++) {
        sources.recordEvent(handle, 0, cycle, START_MS + stepMs * cycle);
      }
    }
  }

  /** Saves the sequences 1 to 1,000 in format version 1, and 1,001 to 1,050 in a later one. */
  private void upgradeSource(boolean convertsInVersion2, long lastClockErrorMs) {
    sources.wallClockMs += 2000 * 1050;
    sources.version1 = true;
    recordCounters(1, 999, START_MS, 2000);
    recordCounters(1000, 1000, START_MS + lastClockErrorMs, 2000);
    sources.version1 = false;
    sources.version2 = convertsInVersion2;
    assertThat(recordCounters(1001, 1050, START_MS, 2000)).containsOnly(NEWEST);
    assertThat(recordCounters(1, 999, START_MS, 2000)).containsOnly(DUPLICATE);
    sources.version2 = false;
    sources = sources.restoreCopy();
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, " + YEAR_2010_MS, "true, " + YEAR_2010_MS})
  void rejectsAResetOfCounterAndClockAfterAnUpgrade(boolean convertsInVersion2, long epochMs) {
    upgradeSource(convertsInVersion2, 0);
    assertThat(recordCounters(1, 1049, epochMs, 2000)).isSubsetOf(EXPIRED, CONFLICT);
  }

  @ParameterizedTest
  @CsvSource({"false, 3600000", "true, 3600000", "true, 40000000000"})
  void rejectsAResetBelowAFutureTimestampAfterAnUpgrade(boolean convertsInVersion2, long errorMs) {
    upgradeSource(convertsInVersion2, errorMs);
    assertThat(recordCounters(1, 1050, sources.wallClockMs, 2000)).isSubsetOf(EXPIRED, CONFLICT);
  }

  @Test
  void reportsNoResendOfASavedEventAsAConflictAfterAReset() {
    recordFleetCycles(1, 2000);
    recordCounters(1, 100, START_MS, 2000);
    assertThat(recordCounters(1, 1, START_MS + 31, 2000)).containsOnly(CONFLICT);
    assertThat(recordCounters(2, 93, START_MS, 2000)).containsOnly(EXPIRED);
    assertThat(recordCounters(94, 100, START_MS, 2000)).containsOnly(DUPLICATE);
  }

  @Test
  void comparesTheLatestValuesOfEachSourceOfAFleet() {
    recordFleetCycles(20, 2000);
    sources.tracker.importSource(0, new WireReader(sources.exportSource(1)));
    int rowLength = SequenceTracker.ROW_LENGTH;
    System.arraycopy(sources.rows, rowLength, sources.rows, 0, rowLength);
    assertThat(recordCounters(1, 20, START_MS, 2000)).containsOnly(DUPLICATE);
    sources.value = 1;
    assertThat(recordCounters(14, 20, START_MS, 2000)).containsOnly(CONFLICT);
    assertThat(sources.countRecentBytes(1)).isLessThan(40);
  }

  @Test
  void acknowledgesResendsBetweenSeparateCorrections() {
    recordFleetCycles(1, 2000);
    long lastSequence = 400 * (RejectionBounds.MAX_RANGE_COUNT + 1L);
    for (long sequence = 400; sequence <= lastSequence + 400; sequence += 400) {
      sources.wallClockMs = START_MS + 2000 * sequence;
      sources.value = 0;
      assertThat(recordCounters(sequence - 399, sequence, START_MS, 2000)).containsOnly(NEWEST);
      sources.value = 1;
      if (sequence <= lastSequence) {
        assertThat(recordCounters(sequence, sequence, START_MS, 2000)).containsOnly(CONFLICT);
      }
    }
    recordCounters(lastSequence + 401, lastSequence + 2000, START_MS, 2000);
    sources = sources.restoreCopy();
    for (long sequence = 400; sequence <= lastSequence; sequence += 400) {
      assertThat(recordCounters(sequence, sequence, START_MS, 2000)).isSubsetOf(EXPIRED, CONFLICT);
    }
    sources.value = 0;
    // The ranges of the first two corrections have been merged.
    for (long sequence = 800; sequence <= lastSequence; sequence += 400) {
      assertThat(recordCounters(sequence + 1, sequence + 399, START_MS, 2000))
          .containsOnly(DUPLICATE);
    }
  }

  @Test
  void keepsMoreDigestsOfAStoppedClockInAFleet() {
    recordFleetCycles(1, 2000);
    recordCounters(1, 5000, START_MS, 0);
    assertThat(sources.countRecentBytes(0)).isLessThan(5 * RecentEvents.MAX_SAVED_DIGEST_COUNT);
    assertThat(recordCounters(4300, 4400, START_MS, 0)).containsOnly(DUPLICATE);
    sources.value = 1;
    assertThat(recordCounters(100, 200, START_MS, 0)).containsOnly(CONFLICT);
  }

  @Test
  void limitsTheDigestsOfAFleetOfStoppedClocks() {
    recordFleetCycles(140, 0);
    int totalBytes = IntStream.range(0, FLEET_SIZE).map(sources::countRecentBytes).sum();
    assertThat(totalBytes).isLessThan((4 << 20) + 40 * FLEET_SIZE);
    sources.value = 1;
    assertThat(sources.recordEvent(1, 0, 21, START_MS)).isEqualTo(EXPIRED);
  }

  @Test
  void stopsAcknowledgingAClockThatRepeatsAnHourBeyondItsDigests() {
    recordFleetCycles(1, 2000);
    for (int index = 0; index < 2010; index++) {
      sources.wallClockMs += 2000;
      sources.value = index;
      long timestampMs = sources.wallClockMs - (index < 2000 ? 0 : 3_600_000);
      assertThat(sources.recordEvent(0, 0, timestampMs, timestampMs))
          .isEqualTo(index < 2000 ? NEWEST : index < 2002 ? DUPLICATE : EXPIRED);
    }
  }
}
