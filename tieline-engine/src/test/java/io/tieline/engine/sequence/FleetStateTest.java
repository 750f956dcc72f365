package io.tieline.engine.sequence;

import static io.tieline.engine.sequence.SequenceOutcome.DUPLICATE;
import static io.tieline.engine.sequence.SequenceOutcome.LATE;
import static io.tieline.engine.sequence.SequenceOutcome.NEWEST;
import static io.tieline.engine.sequence.TrackedSources.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a partition with many alike sources remembers, and the size of its snapshot. */
class FleetStateTest {
  private static final int LARGE_SOURCE_COUNT = 2 * TailTable.MAX_EXACT_FAST_SOURCE_COUNT;

  private TrackedSources sources =
      new TrackedSources(LARGE_SOURCE_COUNT, GapRetention.DEFAULT_SHARED_BYTES);
  private int sourceCount = LARGE_SOURCE_COUNT;
  private boolean numbered;
  private int periodMs = 2000;
  private int jitterMs = 128;

  private SequenceOutcome recordReading(int handle, int index) {
    long timestampMs =
        START_MS
            + (long) periodMs * index
            - new SplittableRandom((long) handle << 32 | index).nextInt(jitterMs);
    return sources.recordEvent(handle, 0, numbered ? index + 1 : timestampMs, timestampMs);
  }

  private void assertCycle(int index, SequenceOutcome expected) {
    sources.wallClockMs = Math.max(sources.wallClockMs, START_MS + (long) periodMs * index);
    assertThat(
            IntStream.range(0, sourceCount)
                .filter(handle -> recordReading(handle, index) != expected)
                .findFirst())
        .as("handle whose reading %d is not %s", index, expected)
        .isEmpty();
  }

  private void assertCycles(int startIndex, int endIndex, SequenceOutcome expected) {
    IntStream.range(startIndex, endIndex).forEach(index -> assertCycle(index, expected));
  }

  private int countSnapshotBytesPerSource() {
    return sources.countSnapshotHistoryBytes() / sourceCount;
  }

  /**
   * The limit of 16 B is an expected failure after format version 2, because every step is kept.
   */
  private void checkGrowth(int earlierBytes, int stepCount) {
    int growthBytes = countSnapshotBytesPerSource() - earlierBytes;
    assertThat(growthBytes).isLessThan(3 * stepCount);
    assertThat(growthBytes < 16)
        .as("growthBytes=%d is below 16", growthBytes)
        .isEqualTo(sources.version2);
  }

  @Test
  void aFilledGapOfACounterLeavesNoState() {
    numbered = true;
    assertCycles(0, 3, NEWEST);
    assertCycles(5, 8, NEWEST);
    sources = sources.restoreCopy();
    assertCycles(3, 5, LATE);
    assertCycles(0, 8, DUPLICATE);
    assertThat(countSnapshotBytesPerSource()).isLessThan(4);
  }

  @Test
  void timestampsWithJitterNeedLittleMoreThanAByteForEachStepOfTheRing() {
    assertCycles(0, 40, NEWEST);
    assertThat(countSnapshotBytesPerSource()).isLessThan(28);
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 1520, 3000, 6000})
  void mostEventsStayCommonAfterTheIntervalChanges(int newPeriodMs) {
    SplittableRandom random = new SplittableRandom(1);
    int rareCount = 0;
    for (int index = 0; index < 1000; index++) {
      sources.wallClockMs += index < 50 ? periodMs : newPeriodMs;
      long timestampMs = sources.wallClockMs - random.nextInt(jitterMs);
      rareCount += sources.isNextEvent(0, timestampMs, timestampMs) ? 0 : 1;
      assertThat(sources.recordEvent(0, 0, timestampMs, timestampMs)).isEqualTo(NEWEST);
    }
    assertThat(rareCount).isLessThan(100);
  }

  @Test
  void aFleetThatShortensItsIntervalKeepsItsGaps() {
    sourceCount = 800;
    assertCycles(0, 40, NEWEST);
    periodMs = 1000;
    for (int index = 79; index < 140; index++) {
      if (index != 82 && index != 100) {
        assertCycle(index, NEWEST);
      }
    }
    assertCycle(82, LATE);
    assertCycle(100, LATE);
  }

  @Test
  void fastSourcesKeepExactStepsUpToTheirLimit() {
    sourceCount = TailTable.MAX_EXACT_FAST_SOURCE_COUNT;
    periodMs = 150;
    assertCycles(0, 60, NEWEST);
    assertCycles(0, 60, DUPLICATE);
  }

  @Test
  void theFastestSourcesKeepExactStepsBeyondThatLimit() {
    periodMs = 10;
    jitterMs = 8;
    assertCycles(0, 50, NEWEST);
    assertCycles(15, 25, DUPLICATE);
  }

  @Test
  void manyRegularFastSourcesKeepTheGapOfOneReading() {
    periodMs = 100;
    jitterMs = 10;
    assertCycles(0, 40, NEWEST);
    assertCycles(41, 80, NEWEST);
    assertCycle(40, LATE);
    assertCycle(40, DUPLICATE);
  }

  @Test
  void manyIrregularFastSourcesKeepTheGapOfOneReading() {
    periodMs = 150;
    assertCycles(0, 40, NEWEST);
    assertCycles(41, 80, NEWEST);
    assertCycle(40, LATE);
    assertCycles(20, 41, DUPLICATE);
    // With the digests: 3 B for each of the 80 steps, and 6 B for each of 15 digests.
    assertThat(sources.writeSnapshot().length / sourceCount).isLessThan(3 * 80 + 6 * 15);
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 2000})
  void keepsExactStepsAroundARefusedReading(int newPeriodMs) {
    periodMs = newPeriodMs;
    assertCycles(0, 40, NEWEST);
    sources.incomplete = true;
    assertCycle(41, NEWEST);
    sources.incomplete = false;
    assertCycles(42, 80, NEWEST);
    assertCycles(38, 40, DUPLICATE);
    assertCycle(40, LATE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShortOverloadAddsLittleStateToManyFastSources(boolean version2) {
    sources.version2 = version2;
    periodMs = 250;
    assertCycles(0, 60, NEWEST);
    int earlierBytes = countSnapshotBytesPerSource();
    sources.wallClockMs += 10_000;
    assertCycles(60, 100, NEWEST);
    assertCycles(140, 170, NEWEST);
    checkGrowth(earlierBytes, 70);
    assertCycle(120, LATE);
  }

  @Test
  void manyFastSourcesKeepTheExactStepsOfAnOldFile() {
    periodMs = 250;
    sources.wallClockMs += 100_000;
    assertCycles(0, 50, NEWEST);
    assertCycles(15, 25, DUPLICATE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void manyIrregularFastSourcesKeepTheirRingsAndGapsThatExceedTheJitter(boolean version2) {
    sources.version2 = version2;
    periodMs = 150;
    assertCycles(0, 100, NEWEST);
    int earlierBytes = countSnapshotBytesPerSource();
    assertCycles(103, 200, NEWEST);
    checkGrowth(earlierBytes, 97);
    sources = sources.restoreCopy();
    assertCycles(200 - 17, 200, DUPLICATE);
    assertCycles(100, 103, LATE);
  }
}
