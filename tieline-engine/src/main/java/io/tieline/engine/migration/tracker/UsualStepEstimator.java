package io.tieline.engine.migration.tracker;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Learns a source's reporting interval from its latest steps.
 *
 * <p>An estimate that is too low only costs memory, but one that is too high takes gaps for usual
 * steps. So it falls immediately, and rises only after an hour: until then, longer steps may mean
 * that a part of the readings is delayed.
 */
final class UsualStepEstimator {
  private static final long RISE_DELAY_MS = TimeUnit.HOURS.toMillis(1);

  private final int[] sortedSteps;

  UsualStepEstimator(int stepCount) {
    sortedSteps = new int[stepCount];
  }

  void updateUsualStep(History history, int[] steps, int stepCount, long wallClockMs) {
    int shorterCount = 0;
    int belowUsualCount = 0;
    int longerCount = 0;
    for (int index = 0; index < stepCount; index++) {
      int step = steps[index];
      shorterCount += step < history.getMinUsualStepMs() ? 1 : 0;
      belowUsualCount += step < history.usualStepMs ? 1 : 0;
      longerCount += step > history.getMaxUsualStepMs() ? 1 : 0;
    }
    if (longerCount > stepCount * 3 / 4) {
      recordSlowerSteps(history, wallClockMs);
    } else {
      history.slowerSinceMs = 0;
    }
    if (history.usualStepMs == 0 || shorterCount >= stepCount / 2) {
      history.usualStepMs = estimateStep(steps, stepCount);
    } else if (belowUsualCount >= stepCount * 3 / 4) {
      // Otherwise a slightly faster source would have many steps just below the usual range.
      history.usualStepMs =
          Math.clamp(
              estimateStep(steps, stepCount), history.getMinUsualStepMs(), history.usualStepMs);
    }
  }

  /**
   * Notes that the latest steps are longer than the usual one, and discards it after an hour of
   * that.
   */
  static void recordSlowerSteps(History history, long wallClockMs) {
    if (history.slowerSinceMs == 0) {
      history.slowerSinceMs = history.usualStepMs == 0 ? 0 : wallClockMs;
    } else if (wallClockMs - history.slowerSinceMs > RISE_DELAY_MS) {
      history.slowerSinceMs = 0;
      history.usualStepMs = 0;
    }
  }

  /**
   * Returns the mean of the steps near the lower quartile, which leaves out those that span a gap.
   */
  private int estimateStep(int[] steps, int stepCount) {
    System.arraycopy(steps, 0, sortedSteps, 0, stepCount);
    Arrays.sort(sortedSteps, 0, stepCount);
    int quartile = sortedSteps[stepCount / 4 - 1];
    int sum = 0;
    int count = 0;
    for (int index = 0; index < stepCount; index++) {
      int step = sortedSteps[index];
      if (3 * step >= 2 * quartile && 2 * step <= 3 * quartile) {
        sum += step;
        count++;
      }
    }
    return sum / count;
  }
}
