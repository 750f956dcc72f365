package io.tieline.engine.sequence;

import static io.tieline.engine.sequence.TrackedSources.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Work per event that grows with a source's history blocks the event loop, which causes elections.
 */
public class BackfillWorkTest {
  @ParameterizedTest
  @ValueSource(strings = {"ascending", "descending", "shuffled"})
  void workPerEventDoesNotGrowWithTheBacklog(String order) throws ReflectiveOperationException {
    var method =
        new IterationCounter()
            .loadClass(getClass().getName())
            .getMethod("countIterationsPerEvent", int.class, String.class);
    long shortBacklogCount = (long) method.invoke(null, 100, order);
    long longBacklogCount = (long) method.invoke(null, 1_000, order);

    assertThat(shortBacklogCount).isPositive();
    assertThat(longBacklogCount).isLessThan(2 * shortBacklogCount);
  }

  /** Backfills an outage of {@code eventCount} jittered timestamps, without sequences. */
  public static long countIterationsPerEvent(int eventCount, String order) {
    Random random = new Random(1);
    TrackedSources sources = new TrackedSources(1, 32 << 20);
    List<Long> backlog = new ArrayList<>();
    for (int index = -50; index < eventCount + 50; index++) {
      sources.wallClockMs = START_MS + 2000L * index;
      long timestampMs = sources.wallClockMs - random.nextInt(200);
      if (index >= 0 && index < eventCount) {
        backlog.add(order.equals("descending") ? 0 : index, timestampMs);
      } else {
        sources.recordEvent(0, 0, timestampMs, timestampMs);
      }
    }
    if (order.equals("shuffled")) {
      Collections.shuffle(backlog, random);
    }
    sources.backfill = true;
    long startCount = IterationCounter.getCount();
    for (long timestampMs : backlog) {
      assertThat(sources.recordEvent(0, 0, timestampMs, timestampMs))
          .isEqualTo(SequenceOutcome.LATE);
    }
    return (IterationCounter.getCount() - startCount) / eventCount;
  }
}
