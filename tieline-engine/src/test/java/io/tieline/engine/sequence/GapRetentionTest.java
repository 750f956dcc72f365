package io.tieline.engine.sequence;

import static io.tieline.engine.sequence.SequenceOutcome.DUPLICATE;
import static io.tieline.engine.sequence.SequenceOutcome.EXPIRED;
import static io.tieline.engine.sequence.SequenceOutcome.LATE;
import static io.tieline.engine.sequence.SequenceOutcome.NEWEST;
import static io.tieline.engine.sequence.TrackedSources.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Which gaps stay open and which retries stay decidable, for a meter that reports every 2 s. */
@ParameterizedClass
@EnumSource(GapRetentionTest.Numbering.class)
class GapRetentionTest {
  private static final int READINGS_PER_MINUTE = 30;
  private static final int READINGS_PER_HOUR = 60 * READINGS_PER_MINUTE;
  private static final int READINGS_PER_DAY = 24 * READINGS_PER_HOUR;
  private static final int SOURCE_COUNT = 200;

  enum Numbering {
    COUNTER,
    EXACT_TIMESTAMP,
    JITTERED_TIMESTAMP
  }

  private final Numbering numbering;

  /** Without a shared budget, gaps are dropped as early as in a large partition. */
  private final TrackedSources sources = new TrackedSources(SOURCE_COUNT, 0);

  GapRetentionTest(Numbering numbering) {
    this.numbering = numbering;
    for (int handle = 1; handle < SOURCE_COUNT; handle++) {
      recordReading(handle, 0);
    }
  }

  private long computeTimestampMs(int handle, int index) {
    int jitterMs =
        numbering == Numbering.EXACT_TIMESTAMP
            ? 0
            : new SplittableRandom((long) handle << 32 | index).nextInt(200);
    return START_MS + 2000L * index - jitterMs;
  }

  private long computeSequence(int handle, int index) {
    return numbering == Numbering.COUNTER ? index + 1 : computeTimestampMs(handle, index);
  }

  private SequenceOutcome recordReading(int handle, int index) {
    return sources.recordEvent(
        handle, 0, computeSequence(handle, index), computeTimestampMs(handle, index));
  }

  /** Sends readings when they are due, except the missed ones, whose indexes it returns. */
  private List<Integer> sendCurrentReadings(int startIndex, int endIndex, IntPredicate isMissed) {
    List<Integer> missedIndexes = new ArrayList<>();
    for (int index = startIndex; index < endIndex; index++) {
      sources.wallClockMs = START_MS + 2000L * index;
      if (isMissed.test(index)) {
        missedIndexes.add(index);
      } else {
        assertThat(recordReading(0, index)).isEqualTo(NEWEST);
      }
    }
    return missedIndexes;
  }

  private void assertOutcomes(List<Integer> indexes, SequenceOutcome... expected) {
    for (int index : indexes) {
      assertThat(recordReading(0, index)).as("reading %d", index).isIn((Object[]) expected);
    }
  }

  private void assertSavedOnce(List<Integer> indexes) {
    assertOutcomes(indexes, LATE, NEWEST);
    assertOutcomes(indexes, DUPLICATE);
  }

  private static List<Integer> listIndexes(int startIndex, int endIndex) {
    return new ArrayList<>(IntStream.range(startIndex, endIndex).boxed().toList());
  }

  @Test
  void savesTheBackfillOfThirtyOutagesOfAMinute() {
    List<Integer> missed =
        sendCurrentReadings(
            0, 30 * 10 * READINGS_PER_MINUTE, index -> index / READINGS_PER_MINUTE % 10 == 5);
    assertThat(missed).hasSize(900);
    assertSavedOnce(missed);
  }

  @Test
  void savesTheBackfillOfAnOutageAfterSixteenLongerOnes() {
    int startIndex = 16 * 3 * READINGS_PER_HOUR;
    sendCurrentReadings(0, startIndex, index -> index / READINGS_PER_HOUR % 3 != 0);
    List<Integer> missed =
        sendCurrentReadings(
            startIndex,
            startIndex + 5000,
            index -> (index - startIndex) / (10 * READINGS_PER_MINUTE) == 1);
    Collections.shuffle(missed, new Random(1));
    assertSavedOnce(missed);
  }

  @Test
  void savesTheLateFivePercentOfTheLastHour() {
    Random random = new Random(2);
    sendCurrentReadings(0, 3 * READINGS_PER_HOUR, index -> random.nextInt(20) == 0);
    List<Integer> missed =
        sendCurrentReadings(
            3 * READINGS_PER_HOUR, 4 * READINGS_PER_HOUR, index -> random.nextInt(20) == 0);
    Collections.shuffle(missed, random);
    assertSavedOnce(missed);
  }

  @Test
  void savesEveryOtherReadingFiftyMinutesLate() {
    assertSavedOnce(
        sendCurrentReadings(0, READINGS_PER_HOUR, index -> index > 300 && index % 2 == 0));
  }

  @Test
  void savesABacklogThatArrivesOneRoundRobinPartitionAtATime() {
    List<Integer> backlog = listIndexes(0, 3 * READINGS_PER_HOUR);
    backlog.sort((first, second) -> first % 6 - second % 6);
    sources.wallClockMs = computeTimestampMs(0, backlog.size());
    assertSavedOnce(backlog);
  }

  @Test
  void savesAShuffledBacklog() {
    List<Integer> missed = sendCurrentReadings(0, 6 * READINGS_PER_HOUR, index -> index > 100);
    Collections.shuffle(missed, new Random(3));
    assertSavedOnce(missed);
  }

  @Test
  void recognizesAFileThatIsSentTwice() {
    sources.wallClockMs = computeTimestampMs(0, 4000);
    assertSavedOnce(listIndexes(0, 4000));
  }

  @Test
  void recognizesTheLatestReadingsAndThoseBeforeAnOutage() {
    sendCurrentReadings(0, 1000, index -> index >= 500 && index < 510);
    assertOutcomes(listIndexes(500 - 17, 500), DUPLICATE);
    assertOutcomes(listIndexes(1000 - 17, 1000), DUPLICATE);
  }

  @Test
  void keepsLittleStateForReadingsWithAConstantLatency() {
    for (int index = 0; index < READINGS_PER_HOUR; index++) {
      sources.wallClockMs = START_MS + 2000L * index + 40_000;
      assertThat(recordReading(0, index)).isEqualTo(NEWEST);
    }
    assertThat(sources.countHistoryBytes(0)).isLessThan(128);
  }

  @Test
  void keepsALongGapForSevenDaysAndAShortOneForAnHour() {
    IntPredicate isSkipped = index -> index % 200 == 150;
    List<Integer> outage = sendCurrentReadings(0, 100, index -> index >= 50 && index < 80);
    sendCurrentReadings(100, 7 * READINGS_PER_DAY, isSkipped);
    assertThat(sources.countHistoryBytes(0)).isLessThan(400);
    assertThat(recordReading(0, 150)).isEqualTo(EXPIRED);
    assertSavedOnce(outage.reversed());
  }

  @Test
  void dropsLongGapsAfterSevenDays() {
    List<Integer> missed =
        sendCurrentReadings(0, 9 * READINGS_PER_DAY, index -> index % READINGS_PER_HOUR > 20);
    assertOutcomes(missed.subList(0, 100), EXPIRED);
    assertThat(recordReading(0, 2 * READINGS_PER_DAY + 100)).isEqualTo(LATE);
  }

  @Test
  void savesABackfillBeyondTheCapWithoutDroppingOtherGaps() {
    int endIndex = 2 * READINGS_PER_DAY;
    List<Integer> outage = sendCurrentReadings(0, endIndex, index -> index > 100);
    List<Integer> skipped =
        sendCurrentReadings(endIndex, endIndex + 1000, index -> index % 20 == 5);
    assertOutcomes(outage, LATE);
    assertThat(sources.countHistoryBytes(0)).isLessThan(64 << 10);
    assertOutcomes(outage, DUPLICATE, EXPIRED);
    assertOutcomes(outage.subList(outage.size() - 5000, outage.size()), DUPLICATE);
    assertOutcomes(skipped, LATE);
  }

  @Test
  void keepsMemoryAndWorkFlatForHours() {
    SplittableRandom random = new SplittableRandom(4);
    List<Integer> bytesByHour = new ArrayList<>();
    for (int index = 1; index <= 8 * READINGS_PER_HOUR; index++) {
      sources.wallClockMs = START_MS + 2000L * index;
      int rareCount = 0;
      for (int handle = 0; handle < SOURCE_COUNT; handle++) {
        if (random.nextInt(200) != 0) {
          boolean common =
              sources.isNextEvent(
                  handle, computeSequence(handle, index), computeTimestampMs(handle, index));
          rareCount += common ? 0 : 1;
          recordReading(handle, index);
        }
      }
      assertThat(rareCount)
          .as("rare events in cycle %d", index)
          .isLessThan(SOURCE_COUNT / (index > 20 ? 10 : 5));
      if (index % READINGS_PER_HOUR == 0) {
        bytesByHour.add(sources.countSnapshotHistoryBytes() / SOURCE_COUNT);
      }
    }
    assertThat(bytesByHour).allMatch(bytes -> bytes < 256);
    assertThat(bytesByHour.getLast()).isLessThan(bytesByHour.get(3) * 11 / 10);
  }
}
