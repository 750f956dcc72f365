package io.tieline.testkit.simulation.groundtruth;

import io.tieline.api.ActorSchema;
import io.tieline.testkit.runtime.SimulatedWorld;
import java.util.List;

/**
 * One reading, with the true times of its way to the cluster. Its {@code energy_wh} is its number.
 */
final class Measurement {
  static final long NEVER = Long.MAX_VALUE / 2;

  /** What a device reports when it has no data. */
  static final long NO_DATA_POWER_W = Integer.MAX_VALUE;

  /** The Java router abandons no attempt on an open connection sooner. */
  private static final long MIN_RESEND_NS = 300_000_000;

  final int number;
  final long measuredNs;
  final long powerW;
  final long generation;
  final long sequence;
  final long timestampMs;
  Gateway gateway;

  /** The {@code measured_ms} that every attempt has. */
  long measuredMs = ActorSchema.NULL;

  boolean isLastGasp;

  /** The meter's clock stepped just before this reading. */
  boolean followsClockStep;

  /**
   * The meter's sequences contradict each other, so {@code sequence_conflict} is a valid result.
   */
  boolean mayConflict;

  /** Its sequence and timestamp are those of a late reading, so it may be counted and not shown. */
  boolean resemblesLateReading;

  /** An attempt got {@code expired}, which does not say whether it is saved. */
  boolean isExpired;

  /** A site rollback may have undone the reading, whatever its result. */
  boolean mayBeLost;

  /** The gateway dropped the reading or sends it late, so no feed's proof covers it. */
  boolean isWithheld;

  boolean isSentAsCurrent;
  boolean isSentAsBackfill;
  boolean isSaved;
  int attemptCount;
  int rejectionCount;
  long sentNs = NEVER;
  long acknowledgedNs = NEVER;
  long rejectedNs = NEVER;

  /** When the gateway last sent it again after a rollback, not as backfill. */
  long replayedNs = NEVER;

  /** When the first current reading through this gateway was acknowledged. */
  long joinedNs = NEVER;

  /** The latest time at which an owner may apply it as current; negative if there is none. */
  long currentUntilNs = -1;

  /** Nothing before the reading gives an owner a reason to doubt that it is current. */
  boolean hasSteadyOffset;

  Measurement(
      int number,
      long measuredNs,
      long powerW,
      long generation,
      long sequence,
      long timestampMs,
      Gateway gateway) {
    this.number = number;
    this.measuredNs = measuredNs;
    this.powerW = powerW;
    this.generation = generation;
    this.sequence = sequence;
    this.timestampMs = timestampMs;
    this.gateway = gateway;
  }

  List<Long> listFields() {
    return List.of(powerW, isLastGasp ? 0L : 230_000L, (long) number);
  }

  /** Returns by how much the timestamp is ahead of the true time of the measurement. */
  long getClockErrorNs() {
    return SimulatedWorld.convertToTrueTimeNs(timestampMs) - measuredNs;
  }

  /**
   * Returns whether the delay of the first attempt, or of the one answered at {@code resultNs},
   * equals the clock's lead, as if that clock had just been corrected.
   */
  boolean resemblesCorrectedClock(long resultNs) {
    long timestampNs = measuredNs + getClockErrorNs();
    return isSentAsCurrent
        && getClockErrorNs() > 12_000_000_000L
        && Math.min(Math.abs(sentNs - timestampNs), Math.abs(resultNs - timestampNs))
            < 7_000_000_000L;
  }

  boolean hasResult() {
    return acknowledgedNs != NEVER || rejectedNs != NEVER;
  }

  boolean isDurableBefore(long timeNs) {
    return acknowledgedNs < timeNs && !mayBeLost;
  }

  /** Returns whether the meter must show this reading or a later one at {@code timeNs}. */
  boolean mustShowAt(long timeNs) {
    return mustCountAt(timeNs) && !(mayConflict && isWithheld) && !resemblesLateReading;
  }

  boolean mustCountAt(long timeNs) {
    return isDurableBefore(timeNs) && powerW != NO_DATA_POWER_W;
  }

  boolean mayBeSavedAt(long timeNs) {
    boolean hasUndecidedAttempt =
        rejectionCount < attemptCount
            || (gateway.retriesInternally() && rejectedNs - sentNs > MIN_RESEND_NS);
    return sentNs <= timeNs
        && (rejectedNs == NEVER
            || acknowledgedNs != NEVER
            || mayBeLost
            || (isExpired
                && hasUndecidedAttempt
                && (mayConflict || resemblesCorrectedClock(rejectedNs))));
  }

  @Override
  public String toString() {
    return "#"
        + number
        + " "
        + powerW
        + " W, sequence "
        + (sequence == ActorSchema.NULL ? "absent" : sequence)
        + ", clock error "
        + getClockErrorNs() / 1_000_000
        + " ms, measured "
        + formatTime(measuredNs)
        + ", sent "
        + formatTime(sentNs)
        + (isSentAsBackfill ? " as backfill" : "")
        + " by "
        + gateway
        + (rejectedNs == NEVER
            ? ", acknowledged " + formatTime(acknowledgedNs)
            : ", rejected " + formatTime(rejectedNs))
        + (mayBeLost ? ", rolled back" : "")
        + (isLastGasp ? ", last gasp" : "");
  }

  static String formatTime(long timeNs) {
    return timeNs == NEVER ? "never" : "at " + timeNs / 1_000_000 + " ms";
  }
}
