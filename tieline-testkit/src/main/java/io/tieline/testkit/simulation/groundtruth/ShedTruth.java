package io.tieline.testkit.simulation.groundtruth;

import java.util.Arrays;
import java.util.List;

/**
 * The power with which each meter of a rule favored its last shed. A meter that is silent or at 0 W
 * opposes the restore with that power. Contributions are positive where they favor the restore.
 */
final class ShedTruth {
  private final int shedSign;
  private final long[] minPowersW;
  private final long[] maxPowersW;

  /** Whether the rule may have missed a restore, and so combine several sheds. */
  private boolean mayKeepEarlierSheds;

  /** {@code shedSign} is 1 for a rule that sheds above its threshold, and otherwise -1. */
  ShedTruth(int meterCount, int shedSign) {
    this.shedSign = shedSign;
    minPowersW = new long[meterCount];
    maxPowersW = new long[meterCount];
  }

  void recordShed(List<MeterBounds> bounds) {
    for (int index = 0; index < bounds.size(); index++) {
      MeterBounds meter = bounds.get(index);
      minPowersW[index] = Math.max(0, shedSign > 0 ? meter.minPowerW : -meter.maxPowerW);
      maxPowersW[index] =
          Math.max(maxPowersW[index], shedSign > 0 ? meter.maxPowerW : -meter.minPowerW);
    }
  }

  void recordRestore(boolean mayBeUnconfirmed) {
    Arrays.fill(minPowersW, 0);
    if (!mayKeepEarlierSheds && !mayBeUnconfirmed) {
      Arrays.fill(maxPowersW, 0);
    }
  }

  void recordRollback() {
    mayKeepEarlierSheds = true;
  }

  /** Returns {@link Long#MAX_VALUE} unless the meter may be off. */
  long getMinContribution(int index, MeterBounds meter) {
    boolean mayBeOff = meter.mayBeSilent || (meter.minPowerW <= 0 && meter.maxPowerW >= 0);
    return mayBeOff ? -maxPowersW[index] : Long.MAX_VALUE;
  }

  /** Returns {@link Long#MAX_VALUE} unless the meter must be off. */
  long getMaxContribution(int index, MeterBounds meter) {
    boolean mustBeOff = meter.mustBeSilent || (meter.minPowerW == 0 && meter.maxPowerW == 0);
    return mustBeOff ? -minPowersW[index] : Long.MAX_VALUE;
  }
}
