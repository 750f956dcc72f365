package io.tieline.engine.sequence;

import static io.tieline.engine.sequence.TrackedSources.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Work per event that grows with a source's history blocks the event loop, which causes elections.
 */
public class BoundedWorkTest {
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

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void workPerEventStaysSmallAtTheCapOfPages(int direction) throws ReflectiveOperationException {
    var method =
        new IterationCounter()
            .loadClass(getClass().getName())
            .getMethod("countIterationsPerIrregularEvent", int.class);
    assertThat((long) method.invoke(null, direction)).isLessThan(100);
  }

  /** Ingests the long histories of three sources that report on change, in either time order. */
  public static long countIterationsPerIrregularEvent(int direction) {
    int eventCount = 40_000;
    Random random = new Random(1);
    TrackedSources sources = new TrackedSources(3, GapRetention.DEFAULT_SHARED_BYTES);
    long startCount = IterationCounter.getCount();
    for (int handle = 0; handle < 3; handle++) {
      long timestampMs = START_MS - 600_000L * eventCount;
      for (int index = 0; index < eventCount; index++) {
        timestampMs += direction * random.nextLong(1_000, 600_000);
        sources.recordEvent(handle, 0, timestampMs, timestampMs);
      }
    }
    return (IterationCounter.getCount() - startCount) / (3L * eventCount);
  }

  @Test
  void noWorkFallsDueForAWholeFleetAtOnce() throws ReflectiveOperationException {
    var method =
        new IterationCounter()
            .loadClass(getClass().getName())
            .getMethod("countPeakIterationsPerEvent");
    assertThat((long) method.invoke(null)).isLessThan(50);
  }

  /**
   * Returns the mean of the worst cycle of a fleet that reports for ten minutes without sequences.
   */
  public static long countPeakIterationsPerEvent() {
    int sourceCount = 1_000;
    Random random = new Random(1);
    // A large partition has used up its shared budget.
    TrackedSources sources = new TrackedSources(sourceCount, 0);
    long peakCount = 0;
    for (int cycle = 0; cycle < 300; cycle++) {
      sources.wallClockMs = START_MS + 2000L * cycle;
      long startCount = IterationCounter.getCount();
      for (int handle = 0; handle < sourceCount; handle++) {
        long timestampMs = sources.wallClockMs - random.nextInt(200);
        if (random.nextInt(200) != 0) {
          sources.recordEvent(handle, 0, timestampMs, timestampMs);
        }
      }
      peakCount = Math.max(peakCount, IterationCounter.getCount() - startCount);
    }
    return peakCount / sourceCount;
  }
}
