package io.tieline.testkit.simulation.groundtruth;

import static io.tieline.testkit.simulation.groundtruth.Measurement.NEVER;

import io.tieline.api.ActorSchema;
import io.tieline.protocol.ingest.EventResult;
import java.util.List;
import java.util.function.Predicate;

/** The rejections that docs/event-identity.md allows for one meter's {@code measurements}. */
record AllowedRejections(List<Measurement> measurements, long intervalNs) {
  private static final long FAR_FUTURE_NS = 600_000_000_000L;

  /** A reading that is acknowledged within this time of its measurement is no backlog. */
  private static final long MAX_PROMPT_DELAY_NS = MeterTruth.MAX_DELAY_RISE_NS;

  boolean mayBeRejected(Measurement reading, EventResult result, long nowNs) {
    return switch (result) {
      case SEQUENCE_CONFLICT ->
          !reading.isDurableBefore(nowNs)
              && (reading.mayConflict
                  || reading.resemblesCorrectedClock(nowNs)
                  || isLostBeforeStepBack(reading, nowNs)
                  || resemblesCurrentReading(reading, nowNs));
      case EXPIRED ->
          (reading.mayConflict && (reading.isWithheld || reading.hasResult()))
              || isInsideForgottenStep(reading);
      case TIMESTAMP_IN_FUTURE ->
          reading.sequence == ActorSchema.NULL
              && reading.getClockErrorNs() > MeterTruth.MAX_CLOCK_ERROR_NS;
      default -> reading.powerW == Measurement.NO_DATA_POWER_W;
    };
  }

  /**
   * After a rollback, the only saved reading above a late one can have a far-future timestamp. If
   * the late one seems current, it cannot be distinguished from a reset counter.
   */
  private boolean resemblesCurrentReading(Measurement reading, long nowNs) {
    List<Measurement> later = measurements.subList(reading.number, measurements.size());
    Predicate<Measurement> isFarAhead =
        other ->
            other.sentNs != NEVER
                && other.getClockErrorNs() - reading.getClockErrorNs() > FAR_FUTURE_NS;
    return reading.isSentAsCurrent
        && nowNs - reading.measuredNs < MeterTruth.MAX_DELAY_RISE_NS
        && measurements.stream().anyMatch(other -> other.mayBeLost)
        && later.stream().anyMatch(isFarAhead)
        && later.stream()
            .filter(other -> other.isDurableBefore(reading.sentNs))
            .allMatch(isFarAhead);
  }

  /** Its repeat has a lower sequence and a later timestamp than the readings that the owner has. */
  private boolean isLostBeforeStepBack(Measurement reading, long nowNs) {
    return reading.mayBeLost
        && reading.isSentAsCurrent
        && measurements.subList(reading.number, measurements.size()).stream()
            .anyMatch(
                later -> later.mayBeSavedAt(nowNs) && later.timestampMs < reading.timestampMs);
  }

  /**
   * An unscheduled reading beside a withheld one leaves a step of about the usual length, which is
   * no gap. Once that step has left the ring, a first attempt cannot be distinguished from a
   * repeat.
   */
  boolean isInsideForgottenStep(Measurement reading) {
    if (!reading.isWithheld
        || reading.isSaved
        || reading.sequence != ActorSchema.NULL
        || reading.number == 1
        || measurements.size() - reading.number <= MeterTruth.KEPT_STEP_COUNT) {
      return false;
    }
    Measurement previous = measurements.get(reading.number - 2);
    Measurement next = measurements.get(reading.number);
    return isSavedPromptly(previous)
        && isSavedPromptly(next)
        && 4 * (next.measuredNs - previous.measuredNs) <= 5 * intervalNs;
  }

  private static boolean isSavedPromptly(Measurement reading) {
    return reading.acknowledgedNs - reading.measuredNs <= MAX_PROMPT_DELAY_NS;
  }
}
