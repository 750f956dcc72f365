package io.tieline.core.sequence;

import static io.tieline.core.sequence.SequenceOutcome.CONFLICT;
import static io.tieline.core.sequence.SequenceOutcome.DUPLICATE;
import static io.tieline.core.sequence.SequenceOutcome.EXPIRED;
import static io.tieline.core.sequence.SequenceOutcome.LATE;
import static io.tieline.core.sequence.SequenceOutcome.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.ingest.EventValidator;
import io.tieline.protocol.wire.WireReader;
import io.tieline.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SequenceTrackerTest {
  private static final long START_MS = 1_800_000_000_000L;

  private SequenceTracker tracker = new SequenceTracker(0);
  private long[] row = new long[SequenceTracker.ROW_LENGTH];

  private SequenceOutcome recordEvent(long generation, long sequence, long timestampMs) {
    return tracker.recordEvent(row, 0, 3, generation, sequence, timestampMs);
  }

  private SequenceOutcome recordTimestamp(long timestampMs) {
    return recordEvent(0, timestampMs, timestampMs);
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
    assertThat(recordEvent(0, 1, 2000)).isEqualTo(DUPLICATE);
    assertThat(recordEvent(0, 1, 2001)).isEqualTo(CONFLICT);
    assertThat(recordEvent(0, 1, 2001)).isEqualTo(CONFLICT);
    assertThat(recordEvent(1, 1, 2001)).isEqualTo(NEWEST);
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
  void acceptsTheBackfillOfAnOutageAnHourLater() {
    SplittableRandom random = new SplittableRandom(1);
    List<Long> missedMs = new ArrayList<>();
    for (int index = 0; index < 2200; index++) {
      long timestampMs = START_MS + 2000L * index + random.nextInt(100);
      if (index >= 100 && index < 400) {
        missedMs.add(timestampMs);
      } else {
        assertThat(recordTimestamp(timestampMs)).isEqualTo(NEWEST);
      }
    }
    for (int index = 0; index < missedMs.size(); index++) {
      assertThat(recordTimestamp(missedMs.get(index))).isEqualTo(LATE);
      assertThat(recordTimestamp(missedMs.get(Math.max(0, index - 5)))).isEqualTo(DUPLICATE);
    }
    WireWriter exported = new WireWriter();
    tracker.exportSource(3, exported);
    assertThat(exported.getLength()).isLessThan(256);
  }

  @Test
  void decidesTheRetryOfALongBatchWithinTheBudget() {
    tracker = new SequenceTracker();
    for (SequenceOutcome expected : List.of(NEWEST, DUPLICATE)) {
      for (int index = 0; index < 1400; index++) {
        assertThat(recordTimestamp(START_MS + 2000L * index)).isEqualTo(expected);
      }
    }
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

  @Test
  void keepsTheMostRecentAndTheLongestGaps() {
    SplittableRandom random = new SplittableRandom(2);
    List<long[]> gaps = new ArrayList<>();
    long sequence = 0;
    recordEvent(0, sequence, 0);
    for (int index = 0; index < 3000; index++) {
      long length = random.nextLong(1, 1L << 40);
      gaps.add(new long[] {sequence + 1, length});
      sequence += length + 1;
      recordEvent(0, sequence, 0);
    }
    WireWriter snapshot = new WireWriter();
    tracker.writeSnapshot(snapshot);
    List<long[]> expected = new ArrayList<>(gaps.subList(gaps.size() - 16, gaps.size()));
    gaps.sort(Comparator.comparingLong(gap -> -gap[1]));
    expected.addAll(gaps.subList(0, 16));
    for (long[] gap : expected) {
      tracker.restoreSnapshot(new WireReader(snapshot.toByteArray()));
      assertThat(recordEvent(0, gap[0] + gap[1] / 2, 0)).isEqualTo(LATE);
    }
    assertThat(recordEvent(0, gaps.getLast()[0], 0)).isEqualTo(EXPIRED);
  }

  @Test
  void agreesWithASetAndWithARestoredCopy() {
    for (int seed = 0; seed < 300; seed++) {
      checkRandomHistory(seed);
    }
  }

  private void checkRandomHistory(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long budgetBytes = random.nextBoolean() ? 0 : 1000;
    tracker = new SequenceTracker(budgetBytes);
    row = new long[SequenceTracker.ROW_LENGTH];
    SequenceTracker copy = new SequenceTracker(budgetBytes);
    long[] copyRow = row.clone();
    TreeMap<Long, TreeSet<Long>> seen = new TreeMap<>();
    int maxStep = 1 + (1 << random.nextInt(1, 6));
    int lateRange = 1 << random.nextInt(3, 12);
    long highest = random.nextInt(3);
    long currentGeneration = 0;
    for (int step = 0; step < 3000; step++) {
      currentGeneration += random.nextInt(1000) == 0 ? 1 : 0;
      long generation = Math.max(0, currentGeneration - (random.nextInt(20) == 0 ? 1 : 0));
      boolean late = random.nextInt(10) < (step / 300 % 2 == 0 ? 2 : 9);
      highest += late ? 0 : random.nextInt(1, maxStep);
      long sequence = late ? Math.max(0, highest - random.nextInt(lateRange)) : highest;
      boolean newest = generation > (seen.isEmpty() ? -1 : seen.lastKey());
      TreeSet<Long> sequences = seen.computeIfAbsent(generation, key -> new TreeSet<>());
      newest |= generation == seen.lastKey() && sequences.ceiling(sequence) == null;
      SequenceOutcome expected = sequences.contains(sequence) ? DUPLICATE : newest ? NEWEST : LATE;
      SequenceOutcome outcome = recordEvent(generation, sequence, 0);
      if (outcome != EXPIRED || newest || sequences.size() < 32) {
        assertThat(outcome).as("seed %d, step %d", seed, step).isEqualTo(expected);
        sequences.add(sequence);
      }
      assertThat(copy.recordEvent(copyRow, 0, 3, generation, sequence, 0)).isEqualTo(outcome);
      if (random.nextInt(100) == 0) {
        WireWriter snapshot = new WireWriter();
        copy.writeSnapshot(snapshot);
        copy = new SequenceTracker(budgetBytes);
        copy.restoreSnapshot(new WireReader(snapshot.toByteArray()));
        assertThat(snapshot.getLength()).as("seed %d", seed).isLessThan(4000);
      }
    }
  }
}
