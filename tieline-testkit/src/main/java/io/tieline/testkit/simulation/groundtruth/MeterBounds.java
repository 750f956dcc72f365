package io.tieline.testkit.simulation.groundtruth;

import io.tieline.api.Input;

/**
 * Every state of one meter that the promises allow during a time interval. A state is mandatory
 * where its opposite is not allowed.
 */
final class MeterBounds {
  private static final String UNEXPECTED = " (UNEXPECTED)";

  int minNumber = Integer.MAX_VALUE;
  int maxNumber;
  long minPowerW = Long.MAX_VALUE;
  long maxPowerW = Long.MIN_VALUE;

  /** The range of power among the readings that may be live. */
  long minLivePowerW = Long.MAX_VALUE;

  long maxLivePowerW = Long.MIN_VALUE;
  boolean mayBeLive;
  boolean mayBeHeld;
  boolean mayBeSilent;
  boolean mustBeSilent = true;
  boolean mayBeUnreachable;
  boolean mustBeUnreachable;

  /** The proof of the meter's feed has expired, although the owner may not have logged that yet. */
  boolean hasExpiredFeed;

  /**
   * The meter has just joined a feed, which may not have confirmed anything to its partition yet.
   */
  boolean mayHaveUnconfirmedFeed;

  /** The feed instance that wrote the value has ended, so nothing may vouch for it. */
  boolean hasStoppedWriter = true;

  boolean mayBeLastGasp;

  /** The clock lag of the shown reading may exceed a rule's default limit. */
  boolean mayBeDelayed;

  boolean mustSeemDelayed = true;

  /** A report interval may keep the meter live with a reading that is too old for any rule. */
  boolean mayBeOutdated;

  boolean mustBeOutdated = true;

  /** The meter shows a last gasp, and its feed is confirmed. */
  boolean isKnownZero;

  boolean mustBeHeld() {
    return !mayBeLive && !mayBeLastGasp;
  }

  /** Describes the meter's {@code row}, and marks each property that these bounds exclude. */
  String describeState(Input row) {
    long number = Math.max(0, row.get(row.getSchema().fields().indexOf("energy_wh")));
    return "shows #"
        + number
        + (number < minNumber || number > maxNumber ? UNEXPECTED : "")
        + describeFlag("silent", row.isSilent(), mayBeSilent, mustBeSilent)
        + describeFlag("unreachable", row.isUnreachable(), mayBeUnreachable, mustBeUnreachable)
        + describeFlag("held", row.isHeld(), mayBeHeld, mustBeHeld());
  }

  private static String describeFlag(
      String name, boolean isSet, boolean mayBeSet, boolean mustBeSet) {
    return (isSet ? ", " : ", not ") + name + ((isSet ? !mayBeSet : mustBeSet) ? UNEXPECTED : "");
  }

  /** Returns the highest value of {@code sign * power_w} that a rule may count. */
  long getMaxContribution(int sign, boolean limitsClockLag) {
    long heldW = Math.min(0, sign > 0 ? maxPowerW : -minPowerW);
    return mayBeLive && !mustBeOutdated && !(limitsClockLag && mustSeemDelayed)
        ? Math.max(heldW, sign > 0 ? maxLivePowerW : -minLivePowerW)
        : heldW;
  }

  /** Returns the lowest value of {@code sign * power_w} that a rule may count. */
  long getMinContribution(int sign, boolean limitsClockLag) {
    long valueW = sign > 0 ? minPowerW : -maxPowerW;
    return mayBeHeld || mayBeOutdated || (limitsClockLag && mayBeDelayed)
        ? Math.min(0, valueW)
        : valueW;
  }
}
