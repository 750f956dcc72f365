package io.tieline.testkit.simulation.groundtruth;

import io.tieline.api.ActorSchema;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.testkit.runtime.SimulatedWorld;
import java.util.List;

/**
 * One reading, with the true times of its way to the cluster. Its {@code energy_wh} is its number.
 */
final class Measurement {
  static final long NEVER = Long.MAX_VALUE / 2;

  /** What a device reports when it has no data. */
  static final long NO_DATA_POWER_W = Integer.MAX_VALUE;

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

  /** This reading or an earlier one has a reset, corrupt or missing sequence. */
  boolean followsKeyFault;

  /** Another reading that may be saved has the same generation and sequence. */
  boolean sharesKey;

  /** From when on the meter must not show this reading. */
  long replacedNs = NEVER;

  /** A site rollback may have undone the reading, whatever its result. */
  boolean mayBeLost;

  /** The gateway dropped the reading or sends it late, so no feed's proof covers it. */
  boolean isWithheld;

  boolean isSentAsCurrent;
  boolean isSentAsBackfill;
  boolean isSaved;
  long sentNs = NEVER;
  long acknowledgedNs = NEVER;
  long rejectedNs = NEVER;

  /** When the first current reading through this gateway was acknowledged. */
  long joinedNs = NEVER;

  /** The latest time at which an owner may apply it as current; negative if there is none. */
  long currentUntilNs = -1;

  /** Nothing before the reading gives an owner a reason to doubt that it is current. */
  boolean hasSteadyOffset;

  /** Its clock runs, and no delay can have become the usual one. */
  boolean hasUsualOffset;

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

  /** Returns the true time that {@code measured_ms}, or else the timestamp, names. */
  long getClaimedTimeNs() {
    return SimulatedWorld.convertToTrueTimeNs(hasMeasuredTime() ? measuredMs : timestampMs);
  }

  boolean hasSequence() {
    return sequence != ActorSchema.NULL;
  }

  boolean hasMeasuredTime() {
    return measuredMs != ActorSchema.NULL;
  }

  boolean hasKeyOf(Measurement other) {
    return hasSequence() && sequence == other.sequence && generation == other.generation;
  }

  /** Timing, counters and clocks cause no other rejection. */
  boolean mayBeRejectedAs(EventResult result) {
    return switch (result) {
      case TIMESTAMP_IN_FUTURE ->
          !hasSequence() && getClockErrorNs() > MeterTruth.MAX_CLOCK_ERROR_NS;
      case IMPLAUSIBLE_VALUE -> powerW == NO_DATA_POWER_W;
      default -> false;
    };
  }

  boolean hasResult() {
    return acknowledgedNs != NEVER || rejectedNs != NEVER;
  }

  boolean isDurableBefore(long timeNs) {
    return acknowledgedNs < timeNs && !mayBeLost;
  }

  boolean mustCountAt(long timeNs) {
    return isDurableBefore(timeNs) && powerW != NO_DATA_POWER_W;
  }

  boolean mayBeSavedAt(long timeNs) {
    return sentNs <= timeNs && (rejectedNs == NEVER || acknowledgedNs != NEVER || mayBeLost);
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
        + (hasMeasuredTime() ? ", with measured_ms" : "")
        + (mayBeLost ? ", rolled back" : "")
        + (isLastGasp ? ", last gasp" : "");
  }

  static String formatTime(long timeNs) {
    return timeNs == NEVER ? "never" : "at " + timeNs / 1_000_000 + " ms";
  }
}
