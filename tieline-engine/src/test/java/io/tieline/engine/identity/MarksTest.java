package io.tieline.engine.identity;

import static io.tieline.api.ActorSchema.NULL;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class MarksTest {
  private record Key(long generation, long sequence, long timestampMs) {
    boolean equalsKey(Key other) {
      return generation == other.generation
          && sequence == other.sequence
          && (sequence != NULL || timestampMs == other.timestampMs);
    }
  }

  @Test
  void anEventAboveTheAppliedMarksHasNoSavedOriginal() {
    int markCount = 0;
    int cycleCount = 0;
    for (int seed = 0; seed < 100; seed++) {
      SourceIdentities identities = new SourceIdentities();
      identities.setCapacity(1);
      Display display = new Display(identities, 6_000, () -> 0);
      List<Key> keys = createKeys(new SplittableRandom(seed));
      long[] marks = new long[Marks.LENGTH];
      for (int index = 0; index < keys.size(); index++) {
        Key key = keys.get(index);
        List<Key> originals = keys.subList(0, index).stream().filter(key::equalsKey).toList();
        identities.copyMarks(0, marks, 0);
        if (Marks.isAboveMarks(marks, 0, key.generation, key.sequence, key.timestampMs)) {
          markCount++;
          assertThat(originals).as("seed %d, %s", seed, key).isEmpty();
        } else if (Marks.isAboveCycle(marks, 0, key.generation, key.sequence, key.timestampMs)) {
          cycleCount++;
          assertThat(originals)
              .as("seed %d, %s", seed, key)
              .allMatch(other -> key.timestampMs - other.timestampMs > Timestamps.MAX_SKEW_MS);
        }
        display.startBatch(5_000L * index + 1, 5_000L * index, index % 7 == 0, true, true);
        display.applyEvent(
            0, key.generation, key.sequence, key.timestampMs, NULL, Verdict.POSSIBLE_RESTART);
      }
    }
    assertThat(List.of(markCount, cycleCount)).allMatch(count -> count > 1_000);
  }

  @Test
  void anEventInTheAppliedGapHasNoSavedOriginal() {
    int gapCount = 0;
    for (int seed = 0; seed < 100; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      SourceIdentities identities = new SourceIdentities();
      identities.setCapacity(1);
      Display display = new Display(identities, 6_000, () -> 0);
      List<Key> keys = createKeys(random);
      List<Key> savedKeys = new ArrayList<>();
      long[] marks = new long[Marks.LENGTH];
      long[] gap = new long[KeyGap.LENGTH];
      for (int step = 0; step < 300; step++) {
        Key key = keys.get(Math.clamp(step + random.nextInt(-20, 20), 0, keys.size() - 1));
        identities.copyMarks(0, marks, 0);
        identities.copyGap(0, gap, 0);
        if (key.generation == marks[Marks.GENERATION]
            && KeyGap.findDistanceToEnd(gap, 0, key.sequence, key.timestampMs) > 0) {
          gapCount++;
          assertThat(savedKeys).as("seed %d, %s", seed, key).noneMatch(key::equalsKey);
        }
        savedKeys.add(key);
        if (random.nextInt(20) == 0) {
          identities.raiseMarks(0, key.generation, key.sequence, key.timestampMs);
        } else {
          display.startBatch(7_000L * step + 1, 7_000L * step, random.nextBoolean(), true, true);
          display.applyEvent(0, key.generation, key.sequence, key.timestampMs, NULL, Verdict.NEW);
        }
      }
    }
    assertThat(gapCount).isGreaterThan(500);
  }

  /**
   * The keys have restarts, steps of the clock, new generations, absent sequences and repetitions.
   */
  private static List<Key> createKeys(SplittableRandom random) {
    List<Key> keys = new ArrayList<>();
    long generation = 0;
    long sequence = 0;
    long timestampMs = 100_000_000;
    while (keys.size() < 300) {
      generation += random.nextInt(150) == 0 ? 1 : 0;
      sequence = random.nextInt(40) == 0 ? 0 : sequence + 1;
      timestampMs += random.nextInt(50) == 0 ? -90_000 : 5_000;
      keys.add(new Key(generation, random.nextInt(10) == 0 ? NULL : sequence, timestampMs));
      if (random.nextInt(60) == 0) {
        keys.add(keys.get(random.nextInt(keys.size())));
      }
    }
    return keys;
  }
}
