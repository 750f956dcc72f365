package io.tieline.engine.sequence;

import static io.tieline.engine.sequence.SequenceOutcome.CONFLICT;
import static io.tieline.engine.sequence.SequenceOutcome.DUPLICATE;
import static io.tieline.engine.sequence.SequenceOutcome.EXPIRED;
import static io.tieline.engine.sequence.SequenceOutcome.LATE;
import static io.tieline.engine.sequence.SequenceOutcome.NEWEST;
import static io.tieline.engine.sequence.TrackedSources.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.sequence.v1.Version1Tracker;
import io.tieline.protocol.ingest.EventValidator;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the tracker with exact models. {@code -Dseed=N -DseedCount=N} selects other seeds. */
class SequencePropertyTest {
  private static final long[] FIRST_SEQUENCES = {
    0,
    1,
    70_000,
    History.MIN_TIME_SEQUENCE - 500,
    START_MS,
    History.TIME_SEQUENCE_LIMIT - 500,
    EventValidator.MAX_SEQUENCE - (1L << 40)
  };

  private record Event(long generation, long sequence, long timestampMs) {}

  /** A source whose clock never steps back, with all its events and which of them were saved. */
  private static final class Meter {
    final List<Event> events = new ArrayList<>();
    final BitSet saved = new BitSet();
    final List<Integer> saveOrder = new ArrayList<>();

    /** The resends that resembled a step back. They and those between them stay undecided. */
    final BitSet undecided = new BitSet();

    final boolean numbered;
    final int periodMs;
    final int jitterMs;
    final int maxStep;
    final int missedPercent;
    long generation;
    long sequence;
    int backfillIndex;

    /** The ages, in readings, of the old events of each cycle since the last newest event. */
    final Map<Integer, Set<Integer>> agesByCycle = new HashMap<>();

    Meter(SplittableRandom random, int periodMs) {
      this.periodMs = periodMs;
      numbered = random.nextInt(3) == 0;
      jitterMs = random.nextBoolean() ? 1 : 1 + random.nextInt(periodMs / 4);
      maxStep = random.nextBoolean() ? 1 : 1 << random.nextInt(20);
      missedPercent = random.nextBoolean() ? 1 : random.nextInt(30);
      sequence = FIRST_SEQUENCES[random.nextInt(FIRST_SEQUENCES.length)];
    }

    void takeReading(SplittableRandom random) {
      long timestampMs = START_MS + (long) events.size() * periodMs - random.nextInt(jitterMs);
      generation += generation < 4 && random.nextInt(1000) == 0 ? 1 : 0;
      events.add(new Event(generation, numbered ? sequence : timestampMs, timestampMs));
      sequence += 1 + random.nextInt(maxStep);
    }

    /** Returns whether three cycles had events at the pace of a clock that stepped back. */
    boolean resemblesStepBack() {
      return agesByCycle.entrySet().stream()
          .anyMatch(entry ->
              entry.getValue().stream()
                  .anyMatch(age ->
                      hasSimilarAge(entry.getKey(), age, -1)
                          && hasSimilarAge(entry.getKey(), age, 1)));
    }

    private boolean hasSimilarAge(int cycle, int age, int direction) {
      return agesByCycle.entrySet().stream()
          .anyMatch(other ->
              other.getKey() != cycle
                  && other.getValue().stream()
                      .anyMatch(otherAge ->
                          4 * Math.abs(otherAge - age) <= direction * (other.getKey() - cycle)));
    }

    /** The latest three quarters of 511 digests; a new generation shortens that list. */
    int countKeptDigests(int index) {
      return events.get(index).generation < generation ? 127 : 383;
    }

    int selectOldIndex(SplittableRandom random) {
      if (random.nextInt(3) == 0 || ++backfillIndex >= events.size()) {
        backfillIndex = Math.max(0, events.size() - 1 - random.nextInt(1 << random.nextInt(13)));
      }
      return backfillIndex;
    }
  }

  private static void runSeeds(int defaultCount, Consumer<SplittableRandom> check) {
    int firstSeed = Integer.getInteger("seed", 0);
    for (int seed = firstSeed;
        seed < firstSeed + Integer.getInteger("seedCount", defaultCount);
        seed++) {
      try {
        check.accept(new SplittableRandom(seed));
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError(
            "replay with: mvn test -pl tieline-engine -am -Dtest=SequencePropertyTest -Dsurefire.failIfNoSpecifiedTests=false -DseedCount=1 -Dseed="
                + seed,
            failure);
      }
    }
  }

  @Test
  void decidesLikeASetWithinTheRetention() {
    runSeeds(60, SequencePropertyTest::checkConsistentMeters);
  }

  @Test
  void savesAGapOfOneReadingInABacklogAtItsOriginalPace() {
    checkConsistentMeters(new SplittableRandom(140));
  }

  @ParameterizedTest
  @ValueSource(ints = {76, 145, 252, 453, 1945, 2061, 2351, 2445})
  void takesNoIrregularReplayForACurrentSeries(int seed) {
    checkConsistentMeters(new SplittableRandom(seed));
  }

  private static void checkConsistentMeters(SplittableRandom random) {
    int periodMs = new int[] {50, 1000, 2000, 2000, 60_000, 900_000}[random.nextInt(6)];
    List<Meter> meters = Stream.generate(() -> new Meter(random, periodMs)).limit(3).toList();
    TrackedSources sources = new TrackedSources(400, 0);
    // Idle sources add their shares to the budget.
    boolean withinBudget = random.nextInt(4) != 0;
    for (int handle = meters.size(); withinBudget && handle < 400; handle++) {
      sources.recordEvent(handle, 0, 1, 0);
    }
    for (int index = 0, outageEnd = 0; index < 2500; index++) {
      sources.wallClockMs = START_MS + (long) index * periodMs;
      outageEnd = random.nextInt(500) == 0 ? index + random.nextInt(200) : outageEnd;
      for (int handle = 0; handle < meters.size(); handle++) {
        Meter meter = meters.get(handle);
        meter.takeReading(random);
        if (index >= outageEnd && random.nextInt(100) >= meter.missedPercent) {
          checkDelivery(sources, handle, meter, index, withinBudget);
        }
        while (random.nextInt(100) < (index / 300 % 2 == 0 ? 2 : 50)) {
          checkDelivery(sources, handle, meter, meter.selectOldIndex(random), withinBudget);
        }
      }
      sources = random.nextInt(300) == 0 ? sources.restoreCopy() : sources;
    }
  }

  private static void checkDelivery(
      TrackedSources sources, int handle, Meter meter, int index, boolean withinBudget) {
    Event event = meter.events.get(index);
    SequenceOutcome expected =
        meter.saved.get(index) ? DUPLICATE : index >= meter.saved.length() ? NEWEST : LATE;
    SequenceOutcome outcome =
        sources.recordEvent(handle, event.generation, event.sequence, event.timestampMs);
    if (expected == NEWEST) {
      meter.agesByCycle.clear();
    } else {
      int cycle = meter.events.size();
      meter.agesByCycle.computeIfAbsent(cycle, _ -> new HashSet<>()).add(cycle - index);
    }
    if (expected == DUPLICATE
        && outcome == EXPIRED
        && meter.saveOrder.size() - meter.saveOrder.indexOf(index) > meter.countKeptDigests(index)
        && (meter.resemblesStepBack()
            || (meter.undecided.previousSetBit(index) >= 0 && index < meter.undecided.length()))) {
      meter.undecided.set(index);
      return;
    }
    boolean retained = withinBudget && sources.wallClockMs - event.timestampMs <= 3_600_000;
    boolean inJitteredRun =
        expected == DUPLICATE
            && !meter.numbered
            && meter.jitterMs > 1
            && meter.saved.get(index, meter.events.size()).cardinality() > 17;
    if (outcome != EXPIRED || expected == NEWEST || (retained && !inJitteredRun)) {
      assertThat(outcome)
          .as("%s, index %d of %d", event, index, meter.events.size())
          .isEqualTo(expected);
      if (expected != DUPLICATE) {
        meter.saveOrder.add(index);
      }
      meter.saved.set(index);
    }
  }

  @Test
  void savesNoIdentityTwiceAndAgreesWithARestoredCopy() {
    runSeeds(100, SequencePropertyTest::checkArbitraryEvents);
  }

  private static void checkArbitraryEvents(SplittableRandom random) {
    TrackedSources sources = new TrackedSources(3, random.nextBoolean() ? 0 : 4000);
    TrackedSources copy = sources.restoreCopy();
    Map<List<Long>, Long> savedTimestampsMs = new HashMap<>();
    List<Event> events = new ArrayList<>();
    int spread = 1 << random.nextInt(1, 12);
    int anomalyInterval = 1 << random.nextInt(1, 9);
    long firstSequence = 0;
    // By handle and generation, the lowest timestamp of the numbered conflicts.
    Map<List<Long>, Long> conflictTimestampsMs = new HashMap<>();
    // The numbered events that were conflicts while their identity was saved with another
    // timestamp.
    Set<List<Object>> contradictions = new HashSet<>();
    for (int index = 0; index < 3000; index++) {
      sources.wallClockMs +=
          random.nextInt(500) == 0 ? random.nextLong(1L << 30) : random.nextInt(900, 1100);
      sources.backfill = random.nextInt(10) == 0;
      copy.wallClockMs = sources.wallClockMs;
      copy.backfill = sources.backfill;
      firstSequence =
          random.nextInt(anomalyInterval) == 0
              ? FIRST_SEQUENCES[random.nextInt(FIRST_SEQUENCES.length)]
              : firstSequence;
      long sequence = firstSequence + index + random.nextInt(spread);
      long timestampMs =
          random.nextInt(anomalyInterval) != 0
              ? sources.wallClockMs
              : random.nextBoolean() ? sequence : random.nextLong(2 * START_MS);
      long generation =
          random.nextInt(anomalyInterval) == 0 ? random.nextInt(1 + index / 400) : index / 400;
      events.add(new Event(generation, index / 100 % 2 == 0 ? sequence : timestampMs, timestampMs));
      Event event =
          events.get(random.nextInt(4) == 0 ? Math.max(0, index - random.nextInt(spread)) : index);
      int handle = random.nextInt(anomalyInterval) == 0 ? random.nextInt(3) : 1;

      SequenceOutcome outcome =
          sources.recordEvent(handle, event.generation, event.sequence, event.timestampMs);
      List<Long> identity = List.of((long) handle, event.generation, event.sequence);
      Long savedMs = savedTimestampsMs.get(identity);
      if (savedMs == null) {
        assertThat(outcome).as("%s", event).isNotEqualTo(DUPLICATE);
      } else {
        boolean mayConflict =
            savedMs != event.timestampMs
                || (event.sequence != event.timestampMs
                    && savedMs
                        >= conflictTimestampsMs.getOrDefault(
                            identity.subList(0, 2), Long.MAX_VALUE));
        assertThat(outcome)
            .as("%s", event)
            .isIn(DUPLICATE, EXPIRED, mayConflict ? CONFLICT : DUPLICATE);
      }
      if (contradictions.contains(List.of(handle, event))) {
        assertThat(outcome).as("%s", event).isNotEqualTo(DUPLICATE);
      }
      if (outcome == CONFLICT && event.sequence != event.timestampMs) {
        conflictTimestampsMs.merge(identity.subList(0, 2), event.timestampMs, Math::min);
        if (savedMs != null && savedMs != event.timestampMs) {
          contradictions.add(List.of(handle, event));
        }
      }
      if (outcome == NEWEST || outcome == LATE) {
        savedTimestampsMs.put(identity, event.timestampMs);
      }
      assertThat(copy.recordEvent(handle, event.generation, event.sequence, event.timestampMs))
          .isEqualTo(outcome);
      if (random.nextInt(100) == 0) {
        copy = copy.restoreCopy();
        copy.tracker.importSource(handle, new WireReader(copy.exportSource(handle)));
        assertThat(copy.writeSnapshot()).isEqualTo(sources.writeSnapshot());
        assertThat(sources.countSnapshotHistoryBytes()).isLessThan(12_000);
        assertThat(copy.rows).isEqualTo(sources.rows);
      }
    }
  }

  @Test
  void decidesEventsNearTheHeadLikeTheDecodedHistory() {
    runSeeds(200, SequencePropertyTest::checkEventsNearTheHead);
  }

  private static void checkEventsNearTheHead(SplittableRandom random) {
    Meter meter = new Meter(random, 2000);
    TrackedSources sources = new TrackedSources(1, GapRetention.DEFAULT_SHARED_BYTES);
    long clockErrorMs = random.nextBoolean() ? 0 : random.nextInt(-30_000, 30_000);
    int anomalyInterval = 1 << random.nextInt(4, 14);
    Set<List<Long>> savedIdentities = new HashSet<>();
    for (int index = 0; index < 400; index++) {
      meter.takeReading(random);
      sources.wallClockMs = START_MS + 2000L * index - clockErrorMs;
      int age = random.nextInt(100) < meter.missedPercent ? 1 : 0;
      do {
        Event event = meter.events.get(Math.max(0, index - age));
        long errorMs = random.nextInt(anomalyInterval) == 0 ? random.nextInt(-99_000, 99_000) : 0;
        long timestampMs = event.timestampMs + errorMs;
        long sequence = meter.numbered ? event.sequence : timestampMs;
        sources.backfill = random.nextInt(20) == 0;
        SequenceOutcome outcome =
            sources.decideFromHistory(0, event.generation, sequence, timestampMs);
        assertThat(sources.recordEvent(0, event.generation, sequence, timestampMs))
            .isEqualTo(outcome);
        List<Long> identity = List.of(event.generation, sequence);
        if (outcome == NEWEST || outcome == LATE || outcome == DUPLICATE) {
          assertThat(savedIdentities.add(identity)).as("%s", event).isEqualTo(outcome != DUPLICATE);
        }
        age = random.nextInt(1 << random.nextInt(6));
      } while (random.nextInt(3) == 0);
    }
  }

  @Test
  void replaysVersion1EntriesAndKeepsTheirDecisions() {
    runSeeds(60, SequencePropertyTest::checkVersion1History);
  }

  private static void checkVersion1History(SplittableRandom random) {
    Version1Tracker original = new Version1Tracker();
    long[] originalRow = new long[SequenceTracker.ROW_LENGTH];
    TrackedSources sources = new TrackedSources(1, GapRetention.DEFAULT_SHARED_BYTES);
    sources.version1 = true;
    sources.backfill = true;
    List<Event> events = new ArrayList<>();
    long first = FIRST_SEQUENCES[random.nextInt(FIRST_SEQUENCES.length)];
    long highest = first;
    int maxStep = 1 << random.nextInt(13);
    boolean numbered = random.nextBoolean();
    for (int index = 0, count = 1 << random.nextInt(14), generation = 0; index < count; index++) {
      generation += random.nextInt(1000) == 0 ? 1 : 0;
      highest += 1 + random.nextInt(maxStep);
      long sequence =
          random.nextInt(10) == 0
              ? Math.max(first, highest - random.nextInt(50 * maxStep))
              : highest;
      Event event =
          new Event(
              generation, sequence, numbered ? START_MS + index - random.nextInt(3) : sequence);
      events.add(event);
      assertThat(sources.recordEvent(0, generation, sequence, event.timestampMs).name())
          .isEqualTo(
              original
                  .recordEvent(originalRow, 0, 0, generation, sequence, event.timestampMs)
                  .name());
      sources = random.nextInt(500) == 0 ? sources.restoreCopy() : sources;
    }
    assertThat(sources.rows).isEqualTo(originalRow);
    WireWriter stored = new WireWriter();
    if (random.nextBoolean()) {
      original.writeSnapshot(stored);
      sources.tracker.restoreSnapshot(new WireReader(stored.toByteArray()));
    } else {
      original.exportSource(0, stored);
      sources.tracker.importSource(0, new WireReader(stored.toByteArray()));
    }
    for (int count = 0; count < 100; count++) {
      Event event = events.get(random.nextInt(events.size()));
      long sequence = Math.max(0, event.sequence - random.nextInt(3));
      long timestampMs = numbered ? START_MS - 3 : sequence;
      SequenceOutcome expected =
          sources.restoreCopy().recordEvent(0, event.generation, sequence, timestampMs);
      TrackedSources converted = sources.restoreCopy();
      converted.version1 = false;
      assertThat(converted.recordEvent(0, event.generation, sequence, timestampMs))
          .as("sequence %d near %s", sequence, event)
          .isEqualTo(expected);
    }
  }
}
