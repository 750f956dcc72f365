package io.tieline.testkit.simulation.groundtruth;

import static io.tieline.testkit.simulation.groundtruth.Measurement.NEVER;

import io.tieline.api.ActorSchema;
import io.tieline.engine.query.StoredReading;
import io.tieline.engine.rule.Rule;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.testkit.simulation.oracle.Disruptions;
import io.tieline.testkit.simulation.oracle.ReadingHistory;
import io.tieline.testkit.simulation.oracle.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** What one meter measured, and which states of its actor that justifies. */
final class MeterTruth implements ReadingHistory {
  private static final long SECOND_NS = 1_000_000_000L;

  /** The tolerance on the silence timeout, for the granularity of owner time and for failovers. */
  private static final long SILENCE_TOLERANCE_NS = SECOND_NS;

  /** A reading whose delay has risen by more than 6 s is not current. This adds a tolerance. */
  static final long MAX_DELAY_RISE_NS = 7 * SECOND_NS;

  /** A reading that is acknowledged within this time of its measurement has no relevant delay. */
  private static final long TIMELY_NS = SECOND_NS;

  /** If a delay above this has become the usual one, its end is a change of the offset. */
  private static final long LONG_DELAY_NS = 5 * SECOND_NS;

  /** A new offset is steady after 10 s, which the next reading but one shows at the latest. */
  private static final long SETTLING_NS = 14 * SECOND_NS;

  /** The offset after a replay is steady after this time, between two readings. */
  private static final long REPLAY_SETTLING_NS = 4 * SECOND_NS;

  /** The limit of a timestamp that serves as a sequence, in either direction. */
  static final long MAX_CLOCK_ERROR_NS = 60 * SECOND_NS;

  /** An owner may forget whether it has saved a timestamp that is more steps old than this. */
  static final int KEPT_STEP_COUNT = 16;

  private static final long MAX_CLOCK_LAG_NS = Rule.DEFAULT_MAX_CLOCK_LAG_MS * 1_000_000;

  private static final long FIRST_CONFIRMATION_NS = SECOND_NS;

  private final String id;
  private final String site;
  private final boolean hasRunningClock;
  private final long silentAfterNs;
  private final Disruptions disruptions;
  private final List<Measurement> measurements = new ArrayList<>();
  private final AllowedRejections rejections;
  private final InstanceTruth instances;
  private boolean isClassified;

  /** {@code hasRunningClock} is false for a coarse or stopped clock, which shows no delay. */
  MeterTruth(
      String id,
      String site,
      boolean hasRunningClock,
      long intervalNs,
      long silentAfterNs,
      Disruptions disruptions) {
    this.id = id;
    this.site = site;
    this.hasRunningClock = hasRunningClock;
    this.silentAfterNs = silentAfterNs;
    this.disruptions = disruptions;
    instances = new InstanceTruth(site, silentAfterNs, disruptions);
    rejections = new AllowedRejections(measurements, intervalNs);
  }

  @Override
  public String getId() {
    return id;
  }

  String getSite() {
    return site;
  }

  List<Measurement> getMeasurements() {
    return measurements;
  }

  void addMeasurement(Measurement measurement) {
    measurements.add(measurement);
  }

  /** A gateway has each reading from its measurement on. */
  @Override
  public void recordArrival(int number, long nowNs) {}

  @Override
  public void sendReading(int number, EventBuffer events, long tag, long nowNs) {
    Measurement reading = measurements.get(number - 1);
    reading.attemptCount++;
    reading.sentNs = Math.min(reading.sentNs, nowNs);
    isClassified = false;
    long[] fields = reading.listFields().stream().mapToLong(Long::longValue).toArray();
    events.addEvent(
        id,
        reading.generation,
        reading.sequence,
        reading.timestampMs,
        reading.measuredMs,
        fields,
        tag);
  }

  @Override
  public int findNumber(StoredReading stored) {
    Measurement reading =
        measurements.get(Math.clamp(stored.fields().getLast(), 1, measurements.size()) - 1);
    StoredReading expected =
        new StoredReading(
            stored.savedUnixMs(),
            reading.generation,
            reading.sequence,
            reading.timestampMs,
            reading.measuredMs,
            reading.listFields());
    return stored.equals(expected) && reading.mayBeSavedAt(NEVER - 1) ? reading.number : 0;
  }

  @Override
  public IntStream listDurableNumbers(long timeNs) {
    return measurements.stream()
        .filter(reading -> reading.mustCountAt(timeNs))
        .mapToInt(reading -> reading.number);
  }

  @Override
  public void recordResult(int number, EventResult result, long nowNs) {
    Measurement reading = measurements.get(number - 1);
    isClassified = false;
    // A repeat may expire only if an earlier attempt saved it, so views must count it.
    boolean isExpiredRepeat =
        result == EventResult.EXPIRED
            && reading.sequence == ActorSchema.NULL
            && (reading.attemptCount > 1 || reading.gateway.retriesInternally())
            && !reading.mayConflict
            && measurements.size() - number > KEPT_STEP_COUNT
            && !rejections.isInsideForgottenStep(reading);
    if (result.isAcknowledged() || isExpiredRepeat) {
      if (result == EventResult.SAVED && reading.isSaved && !reading.mayBeLost) {
        throw new Violation("SAVED_TWICE", id + " " + reading);
      }
      reading.isSaved |= result == EventResult.SAVED;
      reading.acknowledgedNs = Math.min(reading.acknowledgedNs, nowNs);
    } else if (!result.isRetryable()) {
      if (!rejections.mayBeRejected(reading, result, nowNs)) {
        throw new Violation("REJECTED_READING", result + " for " + id + " " + reading);
      }
      reading.rejectedNs = Math.min(reading.rejectedNs, nowNs);
      reading.rejectionCount++;
      reading.isExpired |= result == EventResult.EXPIRED;
    }
  }

  /**
   * Returns whether the last current reading before {@code reading} came through {@code gateway}.
   */
  boolean hasJoined(Gateway gateway, Measurement reading) {
    return measurements.subList(0, reading.number - 1).reversed().stream()
        .filter(earlier -> earlier.isSentAsCurrent && earlier.acknowledgedNs != NEVER)
        .limit(1)
        .anyMatch(earlier ->
            earlier.gateway == gateway
                && !instances.mayBeOrphaned(earlier)
                && !instances.mayBeAdoptedByPeer(earlier, reading.measuredNs));
  }

  /** Records that the disks of the site return to their state of {@code imageNs}. */
  void recordRollback(long imageNs) {
    for (Measurement reading : measurements) {
      reading.mayBeLost |=
          reading.sentNs != NEVER
              && Math.min(reading.acknowledgedNs, reading.rejectedNs) >= imageNs;
    }
    isClassified = false;
  }

  /**
   * Returns the states that a copy may show at {@code toNs} if it is proven up to {@code fromNs}.
   */
  MeterBounds computeBounds(long fromNs, long toNs) {
    classifyReadings();
    MeterBounds bounds = new MeterBounds();
    addFeedBounds(bounds, fromNs, toNs);
    bounds.isKnownZero = !bounds.mayBeUnreachable;
    int index = measurements.size() - 1;
    for (; index >= 0; index--) {
      Measurement reading = measurements.get(index);
      if (reading.mayBeSavedAt(toNs)) {
        addCandidate(bounds, reading, fromNs, toNs);
        if (reading.mustShowAt(fromNs)) {
          addReadingsBeforeReset(bounds, reading, toNs);
          break;
        }
      }
    }
    if (index < 0) {
      bounds.minNumber = 0;
      bounds.hasStoppedWriter = false;
      bounds.minPowerW = Math.min(bounds.minPowerW, 0);
      bounds.maxPowerW = Math.max(bounds.maxPowerW, 0);
      bounds.isKnownZero = false;
    }
    addSilenceBounds(bounds, fromNs, toNs);
    bounds.mayBeHeld |= bounds.mayBeSilent || bounds.mayBeUnreachable;
    return bounds;
  }

  /**
   * A rollback can erase the sequences that contradict a reset counter. A withheld reading from
   * before the reset then has the highest sequence, and may replace {@code shown} as a held value.
   * Only one that is not sent as backfill looks like a current reading after a step of the clock.
   */
  private void addReadingsBeforeReset(MeterBounds bounds, Measurement shown, long toNs) {
    if (!shown.mayConflict
        || shown.sequence == ActorSchema.NULL
        || measurements.stream().noneMatch(reading -> reading.mayBeLost)) {
      return;
    }
    for (Measurement reading : measurements.subList(0, shown.number - 1)) {
      if (reading.isWithheld
          && reading.isSentAsCurrent
          && reading.generation == shown.generation
          && reading.sequence > shown.sequence
          && reading.powerW != Measurement.NO_DATA_POWER_W
          && reading.acknowledgedNs > shown.sentNs
          && reading.mayBeSavedAt(toNs)) {
        bounds.minNumber = Math.min(bounds.minNumber, reading.number);
        bounds.minPowerW = Math.min(bounds.minPowerW, reading.powerW);
        bounds.maxPowerW = Math.max(bounds.maxPowerW, reading.powerW);
        bounds.mayBeHeld = true;
        bounds.isKnownZero = false;
      }
    }
  }

  private void addCandidate(MeterBounds bounds, Measurement reading, long fromNs, long toNs) {
    bounds.minNumber = reading.number;
    bounds.maxNumber = Math.max(bounds.maxNumber, reading.number);
    bounds.minPowerW =
        Math.min(
            bounds.minPowerW, reading.powerW == Measurement.NO_DATA_POWER_W ? 0 : reading.powerW);
    bounds.maxPowerW = Math.max(bounds.maxPowerW, reading.powerW);
    boolean hasStoppedWriter = instances.hasStoppedWriter(reading, toNs);
    bounds.hasStoppedWriter &= hasStoppedWriter;
    bounds.mayBeLastGasp |=
        reading.isLastGasp
            && !hasStoppedWriter
            && reading.gateway.isFeed()
            && !bounds.mustBeUnreachable;
    bounds.mayBeDelayed |= mayBeUnproven(reading, toNs);
    bounds.mustSeemDelayed &= mustBeUnproven(reading, toNs);
    boolean mustBeCurrent = mustBeCurrent(reading, toNs);
    bounds.mayBeHeld |= !mustBeCurrent || reading.isLastGasp;
    bounds.isKnownZero &=
        mustBeCurrent
            && reading.isLastGasp
            && reading.gateway.isFeed()
            && !instances.mayBeOrphaned(reading)
            && !instances.mayBeAdoptedByPeer(reading, toNs)
            && !reading.gateway.mayBeRetiredSince(reading.sentNs);
    if (!bounds.mustBeUnreachable
        && !hasStoppedWriter
        && !reading.gateway.wasRetiredBetween(reading.acknowledgedNs, fromNs)
        && mayPreventSilence(reading, fromNs)) {
      bounds.mayBeLive |= reading.powerW != Measurement.NO_DATA_POWER_W;
      long powerW = reading.powerW == Measurement.NO_DATA_POWER_W ? 0 : reading.powerW;
      bounds.minLivePowerW = Math.min(bounds.minLivePowerW, powerW);
      bounds.maxLivePowerW = Math.max(bounds.maxLivePowerW, powerW);
    }
  }

  /** Returns whether the clock lag of {@code reading} can exceed a rule's default limit. */
  private static boolean mayBeUnproven(Measurement reading, long nowNs) {
    return Math.max(computeMaxLagNs(reading, nowNs), -computeMinLagNs(reading))
        > MAX_CLOCK_LAG_NS - TIMELY_NS;
  }

  private static boolean mustBeUnproven(Measurement reading, long nowNs) {
    return Math.max(computeMinLagNs(reading), -computeMaxLagNs(reading, nowNs))
        > MAX_CLOCK_LAG_NS + TIMELY_NS;
  }

  /** Returns the earliest time of arrival minus the reading's timestamp. */
  private static long computeMinLagNs(Measurement reading) {
    return reading.sentNs - reading.measuredNs - reading.getClockErrorNs();
  }

  private static long computeMaxLagNs(Measurement reading, long nowNs) {
    long arrivalNs = reading.mayBeLost ? nowNs : Math.min(reading.acknowledgedNs, nowNs);
    return arrivalNs - reading.measuredNs - reading.getClockErrorNs();
  }

  /** The meter belongs to the gateway of its last current reading, or of any later reading. */
  private void addFeedBounds(MeterBounds bounds, long fromNs, long toNs) {
    boolean hasExpiredFeed = true;
    boolean mustBeUnreachable = true;
    boolean isSuccessorLost = false;
    Gateway previous = null;
    for (Measurement reading : measurements.reversed()) {
      if (!reading.mayBeSavedAt(toNs)) {
        continue;
      }
      if (reading.gateway != previous) {
        previous = reading.gateway;
        // A rollback can return the meter to a feed that no longer confirms its partition.
        bounds.mayBeUnreachable |=
            previous.mayBeLost(fromNs, toNs) || (isSuccessorLost && previous.isFeed());
        bounds.mayHaveUnconfirmedFeed |=
            (previous.isFeed() && reading.joinedNs > fromNs - FIRST_CONFIRMATION_NS)
                || previous.mayLackProofSince(fromNs - FIRST_CONFIRMATION_NS);
        hasExpiredFeed &= previous.hasExpiredProof(toNs);
        mustBeUnreachable &=
            previous.mustBeLost(toNs) && reading.joinedNs < toNs - Gateway.LOSS_LIMIT_NS;
      }
      bounds.mayBeUnreachable |= instances.mayHaveLostInstance(reading, fromNs, toNs);
      if (instances.mayBeAdoptedByPeer(reading, toNs)) {
        hasExpiredFeed = false;
        mustBeUnreachable = false;
      }
      isSuccessorLost |= reading.mayBeLost;
      if (reading.mustShowAt(fromNs) && mustBeCurrent(reading, toNs)) {
        boolean isMember = !previous.mayBeRetiredSince(reading.sentNs);
        bounds.hasExpiredFeed = hasExpiredFeed && isMember;
        bounds.mustBeUnreachable = mustBeUnreachable && isMember;
        return;
      }
    }
  }

  private void addSilenceBounds(MeterBounds bounds, long fromNs, long toNs) {
    bounds.mayBeSilent = true;
    for (Measurement reading : measurements.reversed()) {
      if (reading.mayBeSavedAt(toNs)) {
        bounds.mustBeSilent &= !mayPreventSilence(reading, fromNs) && !reading.isLastGasp;
        if (reading.mustShowAt(fromNs) && mustBeCurrent(reading, toNs)) {
          bounds.mayBeSilent =
              reading.measuredNs < toNs - silentAfterNs + SILENCE_TOLERANCE_NS
                  || reading.gateway.mayBeRetiredSince(reading.sentNs)
                  || disruptions.mayHaveLostOwnerTime(site, reading.sentNs);
          return;
        }
      }
    }
  }

  private boolean mayPreventSilence(Measurement reading, long timeNs) {
    long appliedNs =
        Math.max(
            reading.mayBeLost ? NEVER : reading.acknowledgedNs,
            disruptions.getOwnerTimeDelayEndNs(site));
    return reading.currentUntilNs >= 0
        && Math.min(appliedNs, reading.currentUntilNs)
            >= timeNs - silentAfterNs - SILENCE_TOLERANCE_NS;
  }

  private static boolean mustBeCurrent(Measurement reading, long nowNs) {
    return reading.hasSteadyOffset
        && reading.currentUntilNs >= 0
        && !reading.isWithheld
        && !reading.mayBeLost
        && reading.powerW != Measurement.NO_DATA_POWER_W
        && Math.min(reading.acknowledgedNs, nowNs) - reading.measuredNs <= TIMELY_NS;
  }

  /** Returns whether an owner may have applied a current reading between the two times. */
  boolean mayBeConfirmed(long fromNs, long toNs) {
    classifyReadings();
    for (Measurement reading : measurements.reversed()) {
      if (reading.mayBeSavedAt(toNs)
          && Math.min(reading.acknowledgedNs, reading.currentUntilNs) >= fromNs) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the highest number that the meter's feed had at {@code timeNs} and must deliver, or 0.
   */
  int findNumberAtFeed(int shownNumber, long timeNs, long nowNs) {
    if (shownNumber == 0 || !mustBeCurrent(measurements.get(shownNumber - 1), nowNs)) {
      return 0;
    }
    Gateway gateway = measurements.get(shownNumber - 1).gateway;
    int number = 0;
    for (Measurement reading : measurements.subList(shownNumber, measurements.size())) {
      if (reading.gateway != gateway
          || !gateway.isFeed()
          || instances.mayBeAdoptedByPeer(measurements.get(shownNumber - 1), nowNs)
          || gateway.mayBeRetiredSince(measurements.get(shownNumber - 1).sentNs)) {
        return 0;
      }
      if (reading.measuredNs < timeNs
          && !reading.isWithheld
          && !reading.mayConflict
          && !reading.mayBeLost
          && reading.powerW != Measurement.NO_DATA_POWER_W
          && !rejections.mayBeRejected(reading, EventResult.TIMESTAMP_IN_FUTURE, nowNs)) {
        number = reading.number;
      }
    }
    return number;
  }

  /**
   * Sets {@code currentUntilNs} and {@code hasSteadyOffset} of each reading from the delays so far.
   */
  private void classifyReadings() {
    if (isClassified) {
      return;
    }
    isClassified = true;
    Measurement previous = null;
    // The highest delay that an owner may take for this meter's usual one; negative if unknown.
    long usualDelayNs = -1;
    long settledNs = -1;
    Gateway gateway = null;
    // A rollback can make the feed new again, so a lost reading does not count for later ones.
    long joinedNs = NEVER;
    for (Measurement reading : measurements) {
      // A retired feed is a new one when it writes again.
      boolean isMember =
          reading.gateway == gateway
              && !reading.gateway.wasRetiredBetween(joinedNs, reading.sentNs);
      joinedNs = isMember ? joinedNs : NEVER;
      gateway = reading.gateway;
      reading.joinedNs =
          Math.min(
              joinedNs,
              reading.isSentAsCurrent && !reading.isWithheld ? reading.acknowledgedNs : NEVER);
      // A delayed reading may not be current, and then takes the meter from no feed.
      boolean mayNotJoin =
          reading.mayBeLost || reading.acknowledgedNs - reading.measuredNs > LONG_DELAY_NS;
      joinedNs = mayNotJoin ? joinedNs : reading.joinedNs;
      reading.currentUntilNs = -1;
      if (reading.followsClockStep) {
        usualDelayNs = -1;
        settledNs = NEVER;
      }
      if (!reading.isSentAsCurrent
          || !reading.mayBeSavedAt(NEVER - 1)
          || (reading.sequence == ActorSchema.NULL
              && reading.getClockErrorNs() < -MAX_CLOCK_ERROR_NS)) {
        continue;
      }
      long delayNs = reading.acknowledgedNs - reading.measuredNs;
      boolean hidesDelay =
          !hasRunningClock
              || usualDelayNs < 0
              || (previous != null && hasSimilarDelay(previous, reading));
      long limitNs = hidesDelay ? NEVER : reading.measuredNs + usualDelayNs + MAX_DELAY_RISE_NS;
      reading.currentUntilNs = reading.sentNs <= limitNs ? limitNs : -1;
      if (reading.isWithheld) {
        continue;
      }
      if (reading.isDurableBefore(limitNs)) {
        usualDelayNs = Math.max(usualDelayNs, delayNs);
      }
      settledNs = Math.min(settledNs, reading.measuredNs + SETTLING_NS);
      reading.hasSteadyOffset =
          reading.measuredNs > settledNs
              && (previous == null
                  || Math.min(previous.acknowledgedNs, reading.measuredNs + TIMELY_NS)
                          - previous.measuredNs
                      <= TIMELY_NS);
      reading.hasSteadyOffset &= !followsInitialReplay(reading);
      boolean interruptsSettling =
          reading.measuredNs <= settledNs && (delayNs > TIMELY_NS || reading.mayBeLost);
      if ((interruptsSettling || (hidesDelay && delayNs > LONG_DELAY_NS))
          && (reading.hasResult() || reading.mayBeLost)) {
        settledNs = NEVER;
      }
      previous = reading;
    }
  }

  /**
   * If a rollback has erased all readings, an owner first sees a replay. A wrong clock then does
   * not show where that replay ends.
   */
  private boolean followsInitialReplay(Measurement reading) {
    return measurements.getFirst().mayBeLost
        && Math.abs(reading.getClockErrorNs()) > 2 * SECOND_NS
        && measurements.stream()
            .anyMatch(lost ->
                lost.replayedNs <= reading.measuredNs
                    && reading.measuredNs
                        <= lost.replayedNs + REPLAY_SETTLING_NS + 2 * silentAfterNs / 3);
  }

  /** A constant delay cannot be distinguished from a clock that was set back. */
  private static boolean hasSimilarDelay(Measurement previous, Measurement reading) {
    long intervalNs = reading.measuredNs - previous.measuredNs;
    return (reading.sentNs - reading.measuredNs > LONG_DELAY_NS
            && Math.abs(reading.sentNs - previous.sentNs - intervalNs) < intervalNs * 2 / 3)
        || (reading.acknowledgedNs != NEVER
            && Math.abs(reading.acknowledgedNs - previous.acknowledgedNs - intervalNs)
                < intervalNs * 2 / 3);
  }
}
