package io.tieline.engine.sequence;

import static io.tieline.engine.sequence.SequenceOutcome.CONFLICT;
import static io.tieline.engine.sequence.SequenceOutcome.DUPLICATE;
import static io.tieline.engine.sequence.SequenceOutcome.EXPIRED;
import static io.tieline.engine.sequence.SequenceOutcome.LATE;
import static io.tieline.engine.sequence.SequenceOutcome.NEWEST;
import static io.tieline.engine.sequence.TrackedSources.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.ingest.EventValidator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which events are shown, late, duplicates or contradictions. */
class SequenceTrackerTest {
  private static final long HOUR_MS = 3_600_000;
  private static final long YEAR_MS = 365 * 24 * HOUR_MS;
  private static final long YEAR_2000_MS = 946_684_800_000L;

  private final TrackedSources sources = new TrackedSources(4, 0);

  private SequenceOutcome recordEvent(long generation, long sequence, long timestampMs) {
    return sources.recordEvent(3, generation, sequence, timestampMs);
  }

  private SequenceOutcome recordTimestamp(long timestampMs) {
    return recordEvent(0, timestampMs, timestampMs);
  }

  private long advanceClock() {
    sources.wallClockMs += 2000;
    return sources.wallClockMs;
  }

  /** Sends current readings with the sequences {@code first} to {@code last}. */
  private void assertCurrentReadings(
      long first, long last, long clockErrorMs, SequenceOutcome expected) {
    for (long sequence = first; sequence <= last; sequence++) {
      assertThat(recordEvent(0, sequence, advanceClock() + clockErrorMs))
          .as("sequence %d", sequence)
          .isEqualTo(expected);
    }
  }

  @Test
  void countsBackfillBelowTheFirstSequenceOnce() {
    assertThat(recordEvent(0, 100, 100)).isEqualTo(NEWEST);
    assertThat(recordEvent(0, 90, 90)).isEqualTo(LATE);
    assertThat(recordEvent(0, 0, 0)).isEqualTo(LATE);
    assertThat(recordEvent(0, 90, 90)).isEqualTo(DUPLICATE);
    assertThat(recordEvent(0, 0, 0)).isEqualTo(DUPLICATE);
    assertThat(recordEvent(0, 101, 101)).isEqualTo(NEWEST);
  }

  @Test
  void reportsACounterResetAsAConflict() {
    recordEvent(0, 1, 1000);
    recordEvent(0, 2, 2000);
    assertThat(recordEvent(0, 1, 1000)).isEqualTo(DUPLICATE);
    assertThat(recordEvent(0, 1, 2000)).isEqualTo(CONFLICT);
    assertThat(recordEvent(0, 1, 2001)).isEqualTo(CONFLICT);
    assertThat(recordEvent(0, 1, 2001)).isEqualTo(CONFLICT);
    assertThat(recordEvent(1, 1, 2001)).isEqualTo(NEWEST);
  }

  @Test
  void reportsEveryReadingAfterAResetWithABootRelativeClockAsAConflict() {
    for (long sequence = 1; sequence <= 12; sequence++) {
      if (sequence != 5) {
        recordEvent(0, sequence, 2000 * sequence + 7);
      }
    }
    for (long sequence = 1; sequence <= 12; sequence++) {
      assertThat(recordEvent(0, sequence, 2000 * sequence + 31)).isEqualTo(CONFLICT);
    }
    assertThat(sources.restoreCopy().recordEvent(3, 0, 2, 4031)).isEqualTo(CONFLICT);
    assertThat(recordEvent(0, 1, 2007)).isEqualTo(DUPLICATE);
    assertThat(recordEvent(0, 12, 24_007)).isEqualTo(DUPLICATE);
    sources.backfill = true;
    assertThat(recordEvent(0, 5, 10_007)).isEqualTo(LATE);
    assertThat(recordEvent(0, 2, 4031)).isEqualTo(CONFLICT);
  }

  @ParameterizedTest
  @CsvSource({"0, 13", "1, 12"})
  void acceptsResendsAgainAfterTheNextNewestEvent(long generation, long sequence) {
    assertCurrentReadings(1, 12, -START_MS, NEWEST);
    assertThat(recordEvent(0, 1, 2031)).isEqualTo(CONFLICT);
    assertThat(recordEvent(generation, sequence, 26_000)).isEqualTo(NEWEST);
    assertThat(recordEvent(0, 2, 4000)).isEqualTo(DUPLICATE);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -START_MS})
  void acceptsResendsThatCannotFollowAConflict(long clockErrorMs) {
    assertCurrentReadings(1, 12, 0, NEWEST);
    assertCurrentReadings(1, 3, clockErrorMs, CONFLICT);
    assertThat(recordEvent(0, 2, START_MS + 4000)).isEqualTo(DUPLICATE);
  }

  @Test
  void reportsResentConflictsAsConflictsAfterTheRestartedCounterHasPassedTheHead() {
    assertCurrentReadings(1, 5, 0, NEWEST);
    for (long headSequence : new long[] {5, 8}) {
      long resetMs = START_MS + 8000 * headSequence;
      for (long sequence = 0; sequence <= headSequence + 3; sequence++) {
        assertThat(recordEvent(0, sequence, resetMs + 2000 * sequence))
            .isEqualTo(sequence <= headSequence ? CONFLICT : NEWEST);
      }
      TrackedSources restored = sources.restoreCopy();
      for (long sequence = headSequence + 3; sequence >= 0; sequence--) {
        assertThat(restored.recordEvent(3, 0, sequence, resetMs + 2000 * sequence))
            .as("sequence %d", sequence)
            .isEqualTo(sequence <= headSequence ? CONFLICT : DUPLICATE);
      }
      assertThat(restored.recordEvent(3, 0, 2, START_MS + 4000)).isEqualTo(DUPLICATE);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0, 1",
    "0, 4",
    "0, 12",
    "-1800000000000, 1",
    "-1800000000000, 4",
    "-1800000000000, 99"
  })
  void reportsResentConflictsAsConflictsAfterAnyOtherEvent(
      long epochOffsetMs, int unnumberedIndex) {
    assertCurrentReadings(1, 10, epochOffsetMs, NEWEST);
    // A clock that counts from boot restarts with the counter.
    long resetMs = epochOffsetMs == 0 ? sources.wallClockMs : 31;
    for (long sequence = 1; sequence <= 13; sequence++) {
      if (sequence == unnumberedIndex) {
        assertThat(recordTimestamp(sources.wallClockMs + 1000)).isEqualTo(NEWEST);
      }
      advanceClock();
      assertThat(recordEvent(0, sequence, resetMs + 2000 * sequence))
          .isEqualTo(sequence <= 10 ? CONFLICT : NEWEST);
    }
    for (int generation = 1; generation <= 2; generation++) {
      for (long sequence = 1; sequence <= 13; sequence++) {
        assertThat(sources.restoreCopy().recordEvent(3, 0, sequence, resetMs + 2000 * sequence))
            .as("sequence %d before generation %d", sequence, generation)
            .isEqualTo(sequence <= 10 ? CONFLICT : DUPLICATE);
      }
      assertThat(recordEvent(generation, 1, advanceClock())).isEqualTo(NEWEST);
    }
  }

  @Test
  void keepsThePreviousGenerations() {
    recordEvent(2, 7, 10);
    assertThat(recordEvent(3, 1, 20)).isEqualTo(NEWEST);
    assertThat(recordEvent(2, 7, 10)).isEqualTo(DUPLICATE);
    assertThat(recordEvent(2, 8, 11)).isEqualTo(LATE);
    assertThat(recordEvent(2, 8, 11)).isEqualTo(DUPLICATE);
    assertThat(recordEvent(1, 7, 5)).isEqualTo(LATE);
    for (int generation = 4; generation <= 6; generation++) {
      recordEvent(generation, 1, 20);
    }
    assertThat(recordEvent(2, 7, 10)).isEqualTo(DUPLICATE);
    assertThat(recordEvent(1, 7, 5)).isEqualTo(EXPIRED);
  }

  @Test
  void handlesTheExtremeSequences() {
    long highest = EventValidator.MAX_SEQUENCE;
    assertThat(recordEvent(0, 0, 0)).isEqualTo(NEWEST);
    assertThat(recordEvent(0, highest, 0)).isEqualTo(NEWEST);
    assertThat(recordEvent(Long.MAX_VALUE, highest, 0)).isEqualTo(NEWEST);
    for (long generation : new long[] {0, Long.MAX_VALUE}) {
      assertThat(recordEvent(generation, highest, 0)).isEqualTo(DUPLICATE);
      assertThat(recordEvent(generation, highest - 1, 0)).isEqualTo(LATE);
    }
    assertThat(recordEvent(1, highest, 0)).isEqualTo(LATE);
    assertThat(recordEvent(1, highest, 0)).isEqualTo(DUPLICATE);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -HOUR_MS, -START_MS})
  void showsCountersAroundAReadingWithoutASequence(long clockErrorMs) {
    assertCurrentReadings(1, 1, clockErrorMs, NEWEST);
    long unnumberedMs = advanceClock();
    assertThat(recordTimestamp(unnumberedMs)).isEqualTo(NEWEST);
    assertCurrentReadings(2, 9, clockErrorMs, NEWEST);
    assertThat(recordTimestamp(unnumberedMs)).isEqualTo(DUPLICATE);
    assertThat(recordTimestamp(unnumberedMs - 1)).isEqualTo(LATE);
    assertThat(recordEvent(0, 1, START_MS + 2000 + clockErrorMs)).isEqualTo(DUPLICATE);
  }

  @ParameterizedTest
  @CsvSource({
    "17000, 2, LATE",
    "17000, 8, CONFLICT",
    "3600000, 8, LATE",
    "3600000, 1800, CONFLICT"
  })
  void neverShowsADelayedReadingWithoutASequenceFromAClockThatIsAhead(
      long clockErrorMs, int newerCount, SequenceOutcome expected) {
    assertCurrentReadings(1, 3, clockErrorMs, NEWEST);
    long delayedMs = advanceClock() + clockErrorMs;
    assertCurrentReadings(5, 4 + newerCount, clockErrorMs, NEWEST);
    assertThat(recordTimestamp(delayedMs)).isEqualTo(expected);
    assertCurrentReadings(5 + newerCount, 9 + newerCount, clockErrorMs, NEWEST);
  }

  @ParameterizedTest
  @CsvSource({"1, LATE", "4, LATE", "8, CONFLICT", "14, LATE"})
  void neverShowsADelayedCounterFromAClockThatIsAhead(int newerCount, SequenceOutcome expected) {
    assertCurrentReadings(1, 3, 17_000, NEWEST);
    long delayedMs = advanceClock() + 17_000;
    for (int count = 0; count < newerCount; count++) {
      assertThat(recordTimestamp(advanceClock() + 17_000)).isEqualTo(NEWEST);
    }
    assertThat(recordEvent(0, 4, delayedMs)).isEqualTo(expected);
  }

  @Test
  void rejectsOnlyTheReadingWithoutASequenceIfTheCountersClockIsAhead() {
    assertCurrentReadings(1, 1, HOUR_MS, NEWEST);
    assertThat(recordTimestamp(advanceClock())).isEqualTo(CONFLICT);
    assertCurrentReadings(2, 9, HOUR_MS, NEWEST);
    assertThat(recordEvent(0, 1, START_MS + 2000 + HOUR_MS)).isEqualTo(DUPLICATE);
  }

  @Test
  void showsTimestampsAfterOneNumberedReadingFarInTheFuture() {
    assertThat(recordTimestamp(advanceClock())).isEqualTo(NEWEST);
    assertCurrentReadings(1, 1, YEAR_MS, NEWEST);
    assertThat(recordTimestamp(sources.wallClockMs - 1000)).isEqualTo(CONFLICT);
    assertThat(recordTimestamp(advanceClock())).isEqualTo(NEWEST);
  }

  @Test
  void reportsAResetOnAClockThatWasSetBackEvenIfTheFirstSequenceIsSkipped() {
    assertCurrentReadings(5, 100, 0, NEWEST);
    assertCurrentReadings(1, 4, -150_000, CONFLICT);
    assertCurrentReadings(6, 100, -150_000, CONFLICT);
  }

  @ParameterizedTest
  @ValueSource(longs = {5, 500})
  void reportsAResetOnABootRelativeClockFromTheFirstSavedSequenceOn(long firstSequence) {
    for (long sequence = firstSequence; sequence <= 600; sequence++) {
      recordEvent(0, sequence, 2000 * sequence + 7);
    }
    for (long sequence = 1; sequence <= 600; sequence++) {
      assertThat(recordEvent(0, sequence, 2000 * sequence + 31))
          .isEqualTo(sequence < firstSequence ? LATE : CONFLICT);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 14, 40})
  void keepsExactTimestampsBeforeAndInAShortBacklog(int backlogStartIndex) {
    long[] timestampsMs = new long[100];
    for (int index = 0; index < timestampsMs.length; index++) {
      timestampsMs[index] = START_MS + 2000L * index - index * index % 97;
      int arrivalIndex = index < backlogStartIndex ? index : Math.max(index, backlogStartIndex + 9);
      sources.wallClockMs = START_MS + 2000L * arrivalIndex;
      assertThat(recordTimestamp(timestampsMs[index])).isEqualTo(NEWEST);
    }
    for (int index = backlogStartIndex - 1; index < backlogStartIndex + 3; index++) {
      assertThat(recordTimestamp(timestampsMs[index])).isEqualTo(DUPLICATE);
      assertThat(recordTimestamp(timestampsMs[index] - 4)).isEqualTo(LATE);
    }
  }

  @Test
  void savesCountersThatAReadingWithoutASequenceOvertook() {
    assertCurrentReadings(1, 10, 0, NEWEST);
    sources.wallClockMs += 4000;
    assertThat(recordTimestamp(advanceClock())).isEqualTo(NEWEST);
    assertThat(recordEvent(0, 12, START_MS + 24_000)).isEqualTo(LATE);
    assertThat(recordEvent(0, 11, START_MS + 22_000)).isEqualTo(LATE);
  }

  @ParameterizedTest
  @ValueSource(longs = {-9000, -3200, -2001})
  void showsACounterWhoseClockStepsBackAfterAReadingWithoutASequence(long clockErrorMs) {
    assertCurrentReadings(1, 10, 0, NEWEST);
    assertThat(recordTimestamp(advanceClock())).isEqualTo(NEWEST);
    assertCurrentReadings(12, 20, clockErrorMs, NEWEST);
  }

  @Test
  void reportsASecondReadingWithoutASequenceAfterAClockStepAsAConflict() {
    assertThat(recordTimestamp(advanceClock())).isEqualTo(NEWEST);
    assertCurrentReadings(1, 5, 0, NEWEST);
    assertCurrentReadings(6, 10, -HOUR_MS, NEWEST);
    assertThat(recordTimestamp(advanceClock() - HOUR_MS)).isEqualTo(CONFLICT);
    assertCurrentReadings(12, 15, -HOUR_MS, NEWEST);
  }

  @Test
  void reportsAForgottenTimestampAsExpiredEvenIfItContinuesTheCounter() {
    // Events of format version 2 leave no digests.
    sources.version2 = true;
    for (int index = 1; index <= 100; index++) {
      recordTimestamp(advanceClock() - index * index % 97);
    }
    sources.version2 = false;
    assertCurrentReadings(1, 1, 0, NEWEST);
    assertThat(recordEvent(0, 2, START_MS + 90_000)).isEqualTo(NEWEST);
    assertThat(recordTimestamp(START_MS + 2000 * 50 - 50 * 50 % 97)).isEqualTo(EXPIRED);
  }

  @Test
  void reportsATimestampWhoseDigestIsGoneAsExpiredEvenIfItContinuesTheCounter() {
    for (int index = 1; index <= 2000; index++) {
      recordTimestamp(advanceClock() - index * index % 97);
    }
    assertCurrentReadings(1, 1, 0, NEWEST);
    assertThat(recordEvent(0, 2, START_MS + 990_000)).isEqualTo(NEWEST);
    assertThat(recordTimestamp(START_MS + 2000 * 500 - 500 * 500 % 97)).isEqualTo(EXPIRED);
  }

  @Test
  void ordersCountersAndTimestampsByTime() {
    assertThat(recordTimestamp(advanceClock())).isEqualTo(NEWEST);
    assertThat(recordEvent(0, 1, START_MS - HOUR_MS)).isEqualTo(LATE);
    assertCurrentReadings(START_MS * 1000, START_MS * 1000 + 3, 0, NEWEST);
    assertThat(recordTimestamp(START_MS + 2001)).isEqualTo(LATE);
    assertThat(recordTimestamp(advanceClock())).isEqualTo(NEWEST);
  }

  @ParameterizedTest
  @ValueSource(longs = {History.MIN_TIME_SEQUENCE, History.TIME_SEQUENCE_LIMIT})
  void ordersACounterOnAStoppedClockAcrossADomainBoundary(long boundary) {
    assertThat(recordEvent(0, boundary - 2, START_MS)).isEqualTo(NEWEST);
    assertThat(recordEvent(0, boundary, START_MS)).isEqualTo(NEWEST);
    assertThat(recordEvent(0, boundary - 1, START_MS)).isEqualTo(LATE);
    assertThat(recordEvent(0, boundary + 1, START_MS)).isEqualTo(NEWEST);
  }

  @Test
  void reportsAWrappedCounterAsAConflict() {
    assertCurrentReadings(65534, 65535, 0, NEWEST);
    assertCurrentReadings(0, 100, 0, CONFLICT);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, HOUR_MS, YEAR_MS})
  void reportsReadingsAfterAFarFutureSequenceAsConflicts(long clockErrorMs) {
    assertCurrentReadings(1, 5, 0, NEWEST);
    assertCurrentReadings(4_000_000_000L, 4_000_000_000L, clockErrorMs, NEWEST);
    assertCurrentReadings(6, 100, 0, CONFLICT);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, HOUR_MS, -HOUR_MS})
  void reportsReadingsAfterAFutureTimestampAndAFarFutureSequenceAsConflicts(long clockErrorMs) {
    assertCurrentReadings(1, 5, clockErrorMs, NEWEST);
    assertCurrentReadings(6, 6, YEAR_MS, NEWEST);
    assertCurrentReadings(4_000_000_000L, 4_000_000_000L, clockErrorMs, NEWEST);
    assertCurrentReadings(8, 100, clockErrorMs, CONFLICT);
  }

  @ParameterizedTest
  @CsvSource({
    "4000000000, 0, 4000, true",
    "4000000000, 0, 3600000, false",
    "4000000000, 7200000, 4000, false",
    "4000000000, -7200000, 3600000, true",
    "2000, 0, 4000, false",
    "2000000000000, 0, 4000, true"
  })
  void reportsAnOlderEventWithAFarFutureSequenceAsAConflict(
      long sequence, long clockErrorMs, long delayMs, boolean backfill) {
    assertCurrentReadings(1, 5, clockErrorMs, NEWEST);
    sources.backfill = backfill;
    assertCurrentReadings(sequence, sequence, clockErrorMs - delayMs, CONFLICT);
    sources.backfill = false;
    assertCurrentReadings(6, 100, clockErrorMs, NEWEST);
  }

  @Test
  void reportsAReadingWithoutASequenceAfterAFutureTimestampAsAConflict() {
    assertCurrentReadings(1, 5, -HOUR_MS, NEWEST);
    assertCurrentReadings(6, 6, YEAR_MS, NEWEST);
    assertThat(recordTimestamp(advanceClock() - HOUR_MS)).isEqualTo(CONFLICT);
    assertThat(recordTimestamp(START_MS - HOUR_MS)).isEqualTo(LATE);
    assertCurrentReadings(8, 10, -HOUR_MS, NEWEST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void savesLateEventsWithAFutureTimestampInAnyOrder(boolean backfill) {
    assertCurrentReadings(1, 5, 0, NEWEST);
    sources.wallClockMs += 8000;
    assertCurrentReadings(10, 10, 0, NEWEST);
    sources.backfill = backfill;
    for (SequenceOutcome expected : new SequenceOutcome[] {LATE, DUPLICATE}) {
      for (long sequence : new long[] {7, 9, 8, 6}) {
        long clockErrorMs = sequence == 7 || sequence == 8 ? YEAR_MS : 0;
        assertThat(recordEvent(0, sequence, START_MS + 2000 * sequence + clockErrorMs))
            .isEqualTo(expected);
      }
    }
    sources.backfill = false;
    assertCurrentReadings(1, 10, 0, CONFLICT);
    assertCurrentReadings(11, 12, 0, NEWEST);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 25000", "1, 0"})
  void savesALateReadingBelowAFutureTimestampOnceTheClockIsCorrectAgain(
      long generation, long clockErrorMs) {
    assertCurrentReadings(1, 2, clockErrorMs, NEWEST);
    long delayedMs = advanceClock() + clockErrorMs;
    assertThat(recordEvent(generation, 9, advanceClock() + YEAR_MS)).isEqualTo(NEWEST);
    assertThat(recordEvent(generation, 10, advanceClock() + clockErrorMs)).isEqualTo(NEWEST);
    assertThat(recordEvent(0, 3, delayedMs)).isEqualTo(LATE);
    assertCurrentReadings(4, 4, clockErrorMs, CONFLICT);
  }

  @Test
  void showsReadingsAfterTheClockSteppedBackInALongOutage() {
    assertCurrentReadings(1, 5, 0, NEWEST);
    sources.wallClockMs += HOUR_MS;
    assertCurrentReadings(1806, 1810, -2 * HOUR_MS, NEWEST);
    assertThat(recordEvent(0, 6, START_MS + 12_000)).isEqualTo(LATE);
  }

  @Test
  void showsASequenceWithLongStepsAfterTheClockSteppedBack() {
    for (long index = 1; index <= 10; index++) {
      long sequence = index * 2_000_000;
      assertCurrentReadings(sequence, sequence, index <= 5 ? 0 : -9000, NEWEST);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, YEAR_2000_MS})
  void reportsAResetOfCounterAndClockAsAConflict(long epochMs) {
    assertCurrentReadings(50, 60, 0, NEWEST);
    assertCurrentReadings(62, 70, 0, NEWEST);
    sources.wallClockMs += HOUR_MS;
    assertCurrentReadings(90, 100, 0, NEWEST);
    assertCurrentReadings(0, 100, epochMs - sources.wallClockMs, CONFLICT);
    sources.backfill = true;
    assertThat(recordEvent(0, 1, epochMs)).isEqualTo(LATE);
  }

  @ParameterizedTest
  @ValueSource(longs = {120_000, HOUR_MS, YEAR_MS})
  void reportsACounterResetAfterAFutureTimestampAsAConflict(long clockErrorMs) {
    assertCurrentReadings(5, 20, 0, NEWEST);
    assertCurrentReadings(21, 21, clockErrorMs, NEWEST);
    assertCurrentReadings(0, 21, 0, CONFLICT);
    assertCurrentReadings(22, 30, 0, NEWEST);
    assertCurrentReadings(0, 30, 0, CONFLICT);
  }

  @Test
  void reportsACurrentReadingOfALowerGenerationAsAConflict() {
    assertCurrentReadings(1, 5, 0, NEWEST);
    long delayedMs = advanceClock();
    assertThat(recordEvent(7, 1, 0)).isEqualTo(NEWEST);
    assertThat(recordEvent(0, 6, delayedMs)).isEqualTo(LATE);
    sources.wallClockMs += 6000;
    assertCurrentReadings(7, 20, 0, CONFLICT);
    assertThat(recordEvent(3, 1, advanceClock())).isEqualTo(CONFLICT);
  }

  @Test
  void reportsAWrappedCounterWithAStoppedClockAsAConflict() {
    assertThat(recordEvent(0, 65535, START_MS)).isEqualTo(NEWEST);
    assertThat(recordEvent(0, 65500, START_MS)).isEqualTo(LATE);
    assertThat(recordEvent(0, 65510, START_MS)).isEqualTo(LATE);
    assertThat(recordEvent(0, 0, START_MS)).isEqualTo(CONFLICT);
    assertThat(recordEvent(0, 65510, START_MS)).isEqualTo(DUPLICATE);
    sources.backfill = true;
    assertThat(recordEvent(0, 0, START_MS)).isEqualTo(LATE);
  }

  @Test
  void reportsACounterResetAfterTheClockSteppedBackAsAConflict() {
    assertCurrentReadings(1, 16, 0, NEWEST);
    assertCurrentReadings(17, 17, -9000, NEWEST);
    assertCurrentReadings(0, 1, -9000, CONFLICT);
  }

  @Test
  void savesTheLateFirstReadingOfAMeterWhoseClockIsAhead() {
    for (int count = 0; count < 7; count++) {
      recordTimestamp(advanceClock() + 14_000);
    }
    assertThat(recordTimestamp(START_MS + 14_000)).isEqualTo(LATE);
  }

  @Test
  void savesTheBacklogOfAMeterWhoseClockIsAheadByItsDelay() {
    recordTimestamp(START_MS + 16_000);
    sources.wallClockMs += 30_000;
    for (int count = 0; count < 3; count++) {
      recordTimestamp(advanceClock() + 16_000);
    }
    for (long elapsedMs = 2000; elapsedMs <= 30_000; elapsedMs += 2000) {
      assertThat(recordTimestamp(START_MS + 16_000 + elapsedMs)).isEqualTo(LATE);
    }
  }

  @Test
  void reportsAnOmittedGenerationAsAConflict() {
    assertCurrentReadings(1, 5, 0, NEWEST);
    assertThat(recordEvent(1, 6, advanceClock())).isEqualTo(NEWEST);
    assertCurrentReadings(7, 20, 0, CONFLICT);
  }

  @Test
  void reportsCurrentReadingsBelowAFutureTimestampAsConflicts() {
    recordTimestamp(advanceClock());
    assertThat(recordTimestamp(advanceClock() + 50_001)).isEqualTo(NEWEST);
    assertThat(recordTimestamp(advanceClock())).isEqualTo(CONFLICT);
    sources.backfill = true;
    assertThat(recordTimestamp(sources.wallClockMs)).isEqualTo(LATE);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 30_000, HOUR_MS, -HOUR_MS, -START_MS})
  void savesLateReadingsOfAMeterWithAWrongClock(long clockErrorMs) {
    assertCurrentReadings(1, 5, clockErrorMs, NEWEST);
    sources.wallClockMs += 2 * HOUR_MS;
    assertCurrentReadings(3606, 3610, clockErrorMs, NEWEST);
    for (long sequence = 3605; sequence > 5; sequence--) {
      assertThat(recordEvent(0, sequence, START_MS + 2000 * sequence + clockErrorMs))
          .isEqualTo(LATE);
    }
  }

  @Test
  void savesALateReadingFromBeforeTheClockSteppedBack() {
    assertCurrentReadings(1, 5, 0, NEWEST);
    long delayedMs = advanceClock();
    assertCurrentReadings(7, 9, -HOUR_MS, NEWEST);
    assertThat(recordEvent(0, 6, delayedMs)).isEqualTo(LATE);
    assertThat(recordEvent(0, 6, delayedMs)).isEqualTo(DUPLICATE);
  }
}
