package io.tieline.testkit.verification.check;

import io.tieline.testkit.verification.history.Workload.Meter;
import java.util.Arrays;
import java.util.List;

/**
 * What a view would hold at each millisecond if it included exactly the readings sent, or those
 * acknowledged, by then. The two bound every correct copy.
 */
final class Totals {
  private final long[] readingCounts;
  private final long[] powersW;

  Totals(List<Meter> meters, List<int[]> timesMs, int endMs) {
    readingCounts = new long[endMs + 1];
    powersW = new long[endMs + 1];
    for (Meter meter : meters) {
      int[] times = timesMs.get(meter.index());
      int[] reachedMs = computeReachedMs(times);
      for (int sequence = 1; sequence < times.length; sequence++) {
        if (times[sequence] <= endMs) {
          readingCounts[times[sequence]]++;
        }
        if (reachedMs[sequence] <= endMs) {
          powersW[reachedMs[sequence]] +=
              meter.computePowerW(sequence) - meter.computePowerW(sequence - 1);
        }
      }
    }
    Arrays.parallelPrefix(readingCounts, Long::sum);
    Arrays.parallelPrefix(powersW, Long::sum);
  }

  /** Returns, by sequence, the first time of that or a higher sequence. The result ascends. */
  static int[] computeReachedMs(int[] timesMs) {
    int[] reachedMs = timesMs.clone();
    for (int sequence = reachedMs.length - 2; sequence >= 0; sequence--) {
      reachedMs[sequence] = Math.min(reachedMs[sequence], reachedMs[sequence + 1]);
    }
    return reachedMs;
  }

  /** Returns the highest sequence at {@code timeMs}, or 0. */
  static int findSequence(int[] reachedMs, long timeMs) {
    int low = 0;
    int high = reachedMs.length - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (reachedMs[middle] <= timeMs) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  long getReadingCount(int timeMs) {
    return timeMs < 0 ? 0 : readingCounts[Math.min(timeMs, readingCounts.length - 1)];
  }

  long getPowerW(int timeMs) {
    return timeMs < 0 ? 0 : powersW[Math.min(timeMs, powersW.length - 1)];
  }
}
