package io.tieline.engine.rule.book;

import io.tieline.engine.rule.book.FrozenValues.Interval;
import io.tieline.protocol.link.RowLayout;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.function.ToLongFunction;

/**
 * The recent changes of a view's held count and favoring held sum. They show when the view's copy
 * followed the changes of status that a scan reports from the sources' owners.
 */
public final class HeldDeltas {
  record Delta(long timeMs, long weight, long sourceCount) {}

  /** The sources that are held at their owners but still live in the copy, at advancing times. */
  public final class PendingSources {
    long weight;
    long sourceCount;

    private final ArrayDeque<Delta> laterDeltas = new ArrayDeque<>(deltas);
    private final ArrayDeque<Interval> laterIntervals = new ArrayDeque<>();
    private final ArrayDeque<Interval> recentIntervals = new ArrayDeque<>();
    private final long scanMs;
    private final long maxDelayMs;

    private PendingSources(FrozenValues values, long scanMs, long maxDelayMs) {
      this.scanMs = scanMs;
      this.maxDelayMs = maxDelayMs;
      values.getIntervals().stream()
          .filter(interval -> interval.heldAgeMs != FrozenValues.LIVE)
          .sorted(Comparator.comparingInt(interval -> -interval.heldAgeMs))
          .forEach(laterIntervals::add);
    }

    /** Moves to a sample whose last version arrived at {@code versionMs}. */
    void advanceToSample(long startMs, long versionMs, long endMs) {
      applyIncreases(startMs - 1);
      expireIntervals(startMs);
      applyIncreases(versionMs);
      addIntervals(endMs);
    }

    /**
     * Returns how much of {@code amount}, which turned live at its owner after {@code restoredMs},
     * the copy still held at {@code timeMs}.
     */
    long findStillHeld(long amount, ToLongFunction<Delta> measure, long restoredMs, long timeMs) {
      long earlierDecrease = 0;
      long laterDecrease = 0;
      // A decrease that only reverses an increase after timeMs shows nothing about timeMs.
      long netDecrease = 0;
      for (Delta delta : deltas) {
        long change = measure.applyAsLong(delta);
        boolean followsRestore =
            delta.timeMs() >= restoredMs && delta.timeMs() <= restoredMs + maxDelayMs;
        long decrease = followsRestore ? Math.max(0, -change) : 0;
        if (delta.timeMs() <= timeMs) {
          earlierDecrease += decrease;
        } else {
          netDecrease += decrease - Math.max(0, change);
          laterDecrease = Math.max(laterDecrease, netDecrease);
        }
      }
      return Math.max(0, Math.min(amount - earlierDecrease, laterDecrease));
    }

    private void applyIncreases(long timeMs) {
      while (!laterDeltas.isEmpty() && laterDeltas.element().timeMs() <= timeMs) {
        Delta delta = laterDeltas.remove();
        addIntervals(delta.timeMs());
        weight = Math.max(0, weight - Math.max(0, delta.weight()));
        sourceCount = Math.max(0, sourceCount - Math.max(0, delta.sourceCount()));
      }
      addIntervals(timeMs);
    }

    private void addIntervals(long timeMs) {
      while (!laterIntervals.isEmpty() && scanMs - laterIntervals.element().heldAgeMs <= timeMs) {
        Interval interval = laterIntervals.remove();
        recentIntervals.add(interval);
        weight = FrozenValues.addWeights(weight, interval.weight);
        sourceCount += interval.sourceCount;
      }
    }

    /** A source that turns live in the same version can hide an increase. */
    private void expireIntervals(long timeMs) {
      recentIntervals.removeIf(interval -> scanMs - interval.heldAgeMs + maxDelayMs <= timeMs);
      long recentWeight = 0;
      long recentCount = 0;
      for (Interval interval : recentIntervals) {
        recentWeight = FrozenValues.addWeights(recentWeight, interval.weight);
        recentCount += interval.sourceCount;
      }
      weight = Math.min(weight, recentWeight);
      sourceCount = Math.min(sourceCount, recentCount);
    }
  }

  private final ArrayDeque<Delta> deltas = new ArrayDeque<>();
  private long heldWeight;
  private long heldCount;

  /** Records the version that the view has from {@code nowMs} on. */
  public void recordRow(Condition condition, long[] row, long nowMs, long retentionMs) {
    long newWeight = Math.abs(condition.getValue(row) - condition.getLiveValue(row));
    long newCount = row[RowLayout.HELD_COUNT];
    if (newWeight != heldWeight || newCount != heldCount) {
      deltas.add(new Delta(nowMs, newWeight - heldWeight, newCount - heldCount));
      while (deltas.element().timeMs() < nowMs - retentionMs) {
        deltas.remove();
      }
    }
    heldWeight = newWeight;
    heldCount = newCount;
  }

  /** {@code maxDelayMs} is how long after its interval's end a copy may count a source as live. */
  public PendingSources findPendingSources(FrozenValues values, long scanMs, long maxDelayMs) {
    return new PendingSources(values, scanMs, maxDelayMs);
  }
}
