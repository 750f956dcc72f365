package io.tieline.engine.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.store.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadingLookupTest {
  private record Reading(
      long series, long generation, long sequence, long timestampMs, long value) {
    static Reading createRandom(SplittableRandom random) {
      return new Reading(
          random.nextInt(3),
          random.nextInt(2),
          random.nextBoolean() ? Rows.ABSENT : random.nextInt(5),
          random.nextInt(12) * 20_000L + random.nextInt(2),
          random.nextInt(4) == 0 ? Rows.ABSENT : random.nextInt(2));
    }

    boolean hasKeyOf(Reading other) {
      return generation == other.generation
          && sequence == other.sequence
          && (sequence != Rows.ABSENT || timestampMs == other.timestampMs);
    }
  }

  @Test
  void findsTheFactsOfAFullComparison() {
    for (int seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<Reading> probes = Stream.generate(() -> Reading.createRandom(random)).limit(40).toList();
      List<Reading> stored =
          Stream.generate(() -> Reading.createRandom(random)).limit(seed).toList();
      ReadingLookup lookup = new ReadingLookup(1);
      probes.forEach(probe ->
          lookup.addProbe(
              probe.series,
              probe.generation,
              probe.sequence,
              probe.timestampMs,
              new long[] {probe.value},
              0,
              1));
      Rows rows = new Rows();
      for (Reading row : stored) {
        rows.addRow(
            row.series, 0, row.timestampMs, row.generation, row.sequence, Rows.ABSENT, row.value);
        lookup.addProposedRow(rows, rows.getCount() - 1, rows.getCount());
      }
      for (int index = 0; index < probes.size(); index++) {
        checkProbe(lookup, index, probes.get(index), stored, seed);
      }
    }
  }

  private static void checkProbe(
      ReadingLookup lookup, int index, Reading probe, List<Reading> stored, int seed) {
    Set<ReadingLookup.Fact> expected = EnumSet.noneOf(ReadingLookup.Fact.class);
    long nextTimestampMs = Rows.ABSENT;
    for (Reading row : stored.stream().filter(row -> row.series == probe.series).toList()) {
      long leadMs = row.timestampMs - probe.timestampMs;
      if (leadMs > 0
          && leadMs <= 60_000
          && (nextTimestampMs == Rows.ABSENT || row.timestampMs < nextTimestampMs)) {
        nextTimestampMs = row.timestampMs;
      }
      for (ReadingLookup.Fact fact : ReadingLookup.Fact.values()) {
        boolean holds =
            switch (fact) {
              case EQUAL -> row.equals(probe);
              case SAME_KEY -> true;
              case SAME_KEY_AND_VALUES -> row.value == probe.value;
              case NEAR_COPY -> row.value == probe.value && Math.abs(leadMs) <= 60_000;
              case SAME_KEY_NOT_FAR_EARLIER -> leadMs >= -60_000;
              default -> false;
            };
        if (holds && row.hasKeyOf(probe)) {
          expected.add(fact);
        }
      }
    }
    assertThat(
            Arrays.stream(ReadingLookup.Fact.values()).filter(fact -> lookup.hasFact(index, fact)))
        .as("seed %d, %s", seed, probe)
        .containsExactlyElementsOf(expected);
    if (expected.contains(ReadingLookup.Fact.SAME_KEY)) {
      Reading original = stored.get((int) lookup.getOriginalPosition(index) - 1);
      assertThat(original.hasKeyOf(probe)).as("seed %d, %s", seed, probe).isTrue();
      assertThat(original.equals(probe)).isEqualTo(expected.contains(ReadingLookup.Fact.EQUAL));
    }
    assertThat(lookup.getNextTimestampMs(index))
        .as("seed %d, %s", seed, probe)
        .isEqualTo(nextTimestampMs);
  }

  @Test
  void admitsSmallLookupsWhileLargeOnesAreRefused() {
    LookupQueue queue = new LookupQueue();
    List<Runnable> releasers = new ArrayList<>();
    int largeCount = 0;
    while (queue.submitLookup(50_000, releasers::add)) {
      largeCount++;
    }

    assertThat(largeCount).isEqualTo(3);
    assertThat(releasers).hasSize(2);
    assertThat(queue.submitLookup(500, releasers::add)).isTrue();
    assertThat(releasers).hasSize(3);
    releasers.getFirst().run();
    assertThat(releasers).hasSize(4);
    assertThat(queue.submitLookup(50_000, releasers::add)).isTrue();
  }
}
