package io.tieline.engine.sequence;

import static io.tieline.engine.sequence.TrackedSources.START_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A meter's clock steps back, and its gateway posts independently of the reporting interval. */
class PostingScheduleTest {
  private static final int SEED_COUNT = 400;
  private static final int REQUEST_COUNT = 30;
  private static final int MAX_HIDDEN_COUNT = 3;
  private static final int MAX_KNOWN_HIDDEN_COUNT = 7;
  private static final long STEP_BACK_MS = 600_700;

  /** A step back by this many readings ends before the source's latest digests. */
  private static final int REUSED_COUNT = 1_100;

  private record Schedule(int intervalMs, int jitterMs, int minPostingMs, int maxPostingMs) {}

  @ParameterizedTest
  @CsvSource({
    "3000, 0, 2000, 2000",
    "3000, 100, 1950, 2050",
    "1500, 0, 1000, 1000",
    "2000, 0, 1400, 1400",
    "2000, 0, 1050, 1050",
    "2000, 0, 1200, 1200",
    "2000, 0, 1700, 1700",
    "2000, 0, 2500, 2500",
    "2000, 0, 2800, 2800",
    "2000, 0, 3000, 3000",
    "2000, 0, 5000, 5000",
    "2000, 200, 1000, 1000",
  })
  void rejectsACurrentSeriesFromItsFourthRequestAtTheLatest(
      int intervalMs, int jitterMs, int minPostingMs, int maxPostingMs) {
    Schedule schedule = new Schedule(intervalMs, jitterMs, minPostingMs, maxPostingMs);
    assertHiddenCount(schedule, MAX_HIDDEN_COUNT);
  }

  private static void assertHiddenCount(Schedule schedule, int maxHiddenCount) {
    TreeMap<Integer, Integer> histogram = new TreeMap<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      histogram.merge(
          countHiddenRequests(schedule, seed % 2 == 0, false, new SplittableRandom(seed)),
          1,
          Integer::sum);
    }
    assertThat(histogram.lastKey())
        .as("%s: seeds by hidden request count %s", schedule, histogram)
        .isBetween(1, maxHiddenCount);
  }

  /** An expected failure; see the README's known issues. */
  @ParameterizedTest
  @CsvSource({
    "2000, 0, 1000, 6000",
    "2000, 0, 3000, 9000",
    "2000, 0, 3400, 3400",
    "2000, 200, 2000, 2000",
    "2000, 200, 4000, 4000"
  })
  void someSchedulesHideFurtherRequests(
      int intervalMs, int jitterMs, int minPostingMs, int maxPostingMs) {
    Schedule schedule = new Schedule(intervalMs, jitterMs, minPostingMs, maxPostingMs);
    assertHiddenCount(schedule, MAX_KNOWN_HIDDEN_COUNT);
    assertThatThrownBy(() -> assertHiddenCount(schedule, MAX_HIDDEN_COUNT))
        .hasMessageContaining("seeds by hidden request count");
  }

  @ParameterizedTest
  @CsvSource({"2000, 1, 1000", "2000, 1, 4000", "2000, 5, 5000", "900000, 1, 1000"})
  void savesABacklogAtAnotherPace(int intervalMs, int readingsPerRequest, int postingMs) {
    TrackedSources sources = new TrackedSources(1, GapRetention.DEFAULT_SHARED_BYTES);
    sources.recordEvent(0, 0, START_MS, START_MS);
    for (int index = 0; index < 50; index++) {
      sources.wallClockMs += index % readingsPerRequest == 0 ? postingMs : 0;
      long timestampMs = START_MS - (50L - index) * intervalMs;
      assertThat(sources.recordEvent(0, 0, timestampMs, timestampMs))
          .as("reading %d", index)
          .isEqualTo(SequenceOutcome.LATE);
    }
  }

  @ParameterizedTest
  @CsvSource({"3000, 2000, 2000", "2000, 1400, 1400", "2000, 2800, 2800", "2000, 1000, 6000"})
  void aStepBackOntoUsedIdentitiesHidesFurtherRequests(
      int intervalMs, int minPostingMs, int maxPostingMs) {
    Schedule schedule = new Schedule(intervalMs, 0, minPostingMs, maxPostingMs);
    int hiddenCount =
        IntStream.range(0, 100)
            .map(seed ->
                countHiddenRequests(schedule, seed % 2 == 0, true, new SplittableRandom(seed)))
            .max()
            .orElseThrow();
    assertThat(hiddenCount).isLessThanOrEqualTo(MAX_KNOWN_HIDDEN_COUNT);
    // An expected failure; see the README's known issues.
    assertThatThrownBy(
            () -> assertThat(hiddenCount).as("hiddenCount").isLessThanOrEqualTo(MAX_HIDDEN_COUNT))
        .hasMessageContaining("hiddenCount");
  }

  /** The backlog has at least twice its pace, except for one pause at any position. */
  @ParameterizedTest
  @CsvSource({
    "2000, 2000",
    "2000, 4000",
    "2000, 5000",
    "3000, 3000",
    "5000, 5000",
    "10000, 10000",
    "10000, 20000"
  })
  void savesAFastBacklogWithOnePause(int intervalMs, int pauseMs) {
    for (int pauseIndex = 0; pauseIndex < 20; pauseIndex++) {
      TrackedSources sources = new TrackedSources(1, GapRetention.DEFAULT_SHARED_BYTES);
      sources.recordEvent(0, 0, START_MS, START_MS);
      for (int index = 0; index < 20; index++) {
        sources.wallClockMs += index == pauseIndex ? pauseMs : 1_000;
        long timestampMs = START_MS - (20L - index) * intervalMs;
        assertThat(sources.recordEvent(0, 0, timestampMs, timestampMs))
            .as("pauseIndex=%d index=%d", pauseIndex, index)
            .isEqualTo(SequenceOutcome.LATE);
      }
    }
  }

  /** Returns the number of requests with a reading that is acknowledged and not shown. */
  private static int countHiddenRequests(
      Schedule schedule, boolean resetsCounter, boolean reusesIdentities, SplittableRandom random) {
    TrackedSources sources = new TrackedSources(1, GapRetention.DEFAULT_SHARED_BYTES);
    sources.wallClockMs += random.nextInt(schedule.maxPostingMs);
    // The clock steps to before the first saved reading, or to between saved ones.
    int stepBackIndex = reusesIdentities ? REUSED_COUNT + 300 : random.nextBoolean() ? 10 : 500;
    long stepBackMs = reusesIdentities ? (long) REUSED_COUNT * schedule.intervalMs : STEP_BACK_MS;
    int counterOffset = reusesIdentities ? REUSED_COUNT : 100_000;
    long readingMs = START_MS;
    int index = 0;
    int hiddenCount = 0;
    for (int requestCount = 0; requestCount < REQUEST_COUNT; ) {
      boolean hidden = false;
      while (readingMs <= sources.wallClockMs) {
        boolean steppedBack = index >= stepBackIndex;
        long timestampMs = readingMs - (steppedBack ? stepBackMs : 0);
        long sequence = resetsCounter ? index + (steppedBack ? 0 : counterOffset) : timestampMs;
        sources.value = index;
        SequenceOutcome outcome = sources.recordEvent(0, 0, sequence, timestampMs);
        hidden |= outcome == SequenceOutcome.LATE || outcome == SequenceOutcome.DUPLICATE;
        index++;
        readingMs =
            START_MS + (long) index * schedule.intervalMs + random.nextInt(schedule.jitterMs + 1);
      }
      hiddenCount += hidden ? 1 : 0;
      requestCount += index > stepBackIndex ? 1 : 0;
      sources = index > stepBackIndex ? sources.restoreCopy() : sources;
      sources.wallClockMs += random.nextInt(schedule.minPostingMs, schedule.maxPostingMs + 1);
    }
    return hiddenCount;
  }
}
