package io.tieline.testkit.identity;

import static io.tieline.api.ActorSchema.NULL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.history.KeyBounds;
import io.tieline.engine.identity.Display;
import io.tieline.engine.identity.Effect;
import io.tieline.engine.identity.SourceIdentities;
import io.tieline.engine.identity.Verdict;
import io.tieline.runtime.wire.WireWriter;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The short path of {@link Display} gives the state that its general one would. */
final class OrderedEventTest {
  private static final int SEED_COUNT = 500;
  private static final int EVENT_COUNT = 400;
  private static final long START_MS = 1_800_000_000_000L;

  /** Each limit of the display is one of these, or a sum of two. */
  private static final long[] STEPS_MS = {1, 999, 1_000, 2_000, 3_000, 6_000, 6_001, 60_000};

  @Test
  void bothPathsGiveTheSameState() {
    int orderedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      orderedCount += runSeed(seed);
    }
    assertThat(orderedCount).isGreaterThan(SEED_COUNT * EVENT_COUNT / 4);
  }

  @Test
  void aLateEventAllocatesNoRecord() {
    SourceIdentities identities = createIdentities();
    Display display = new Display(identities, 6_000, () -> 0);
    display.startBatch(1, START_MS, false, true, true);
    display.applyEvent(0, 0, 5, START_MS, NULL, Verdict.NEW);
    long heapBytes = identities.countMinHeapBytes();

    assertThat(display.applyEvent(0, 0, 4, START_MS - 2_000, NULL, Verdict.NEW))
        .isEqualTo(Effect.LATE);
    assertThat(identities.countMinHeapBytes()).isEqualTo(heapBytes);
    assertThat(identities.getKeyBounds(0)).isEqualTo(new KeyBounds(0, 5, START_MS));
  }

  /** Returns how many events took the short path. */
  private static int runSeed(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SourceIdentities expected = createIdentities();
    SourceIdentities actual = createIdentities();
    Display general = new Display(expected, 6_000, () -> 0);
    Display ordered = new Display(actual, 6_000, () -> 0);
    int orderedCount = 0;
    long timeMs = 1;
    long clockErrorMs = 0;
    for (int index = 1; index <= EVENT_COUNT; index++) {
      timeMs += random.nextBoolean() ? 2_000 : 1_000 + Math.abs(pickStepMs(random, 10));
      clockErrorMs = random.nextInt(80) == 0 ? pickStepMs(random, 1) : clockErrorMs;
      long wallClockMs = START_MS + timeMs;
      long generation = (index + (random.nextInt(50) == 0 ? -50 : 0)) / 150;
      boolean numbered = seed % 2 == 0 ^ random.nextInt(100) == 0;
      long sequence = numbered ? index - (random.nextInt(30) == 0 ? 1 : 0) : NULL;
      long timestampMs = wallClockMs + clockErrorMs + pickStepMs(random, 20);
      boolean attested = seed % 3 == 0 ^ random.nextInt(30) == 0;
      long measuredMs = attested ? wallClockMs + pickStepMs(random, 10) : NULL;
      general.startBatch(timeMs, wallClockMs, false, true, true);
      ordered.startBatch(timeMs, wallClockMs, false, true, true);

      Effect effect =
          general.applyEvent(0, generation, sequence, timestampMs, measuredMs, Verdict.NEW);
      if (ordered.applyOrderedEvent(0, generation, sequence, timestampMs, measuredMs)) {
        orderedCount++;
        assertThat(effect).as("seed %d, event %d", seed, index).isEqualTo(Effect.CURRENT);
      } else {
        ordered.applyEvent(0, generation, sequence, timestampMs, measuredMs, Verdict.NEW);
      }
      assertThat(exportState(actual))
          .as("seed %d, event %d", seed, index)
          .isEqualTo(exportState(expected));
    }
    return orderedCount;
  }

  /** Returns 0, apart from one call in {@code interval}. */
  private static long pickStepMs(SplittableRandom random, int interval) {
    return random.nextInt(interval) > 0
        ? 0
        : STEPS_MS[random.nextInt(STEPS_MS.length)] * (random.nextBoolean() ? 1 : -1);
  }

  private static SourceIdentities createIdentities() {
    SourceIdentities identities = new SourceIdentities();
    identities.setCapacity(1);
    return identities;
  }

  private static byte[] exportState(SourceIdentities identities) {
    WireWriter output = new WireWriter();
    identities.exportSource(0, 0, output);
    return output.toByteArray();
  }
}
