package io.tieline.testkit.simulation.groundtruth;

import static io.tieline.testkit.simulation.groundtruth.Measurement.NEVER;

import io.tieline.engine.query.StoredReading;
import io.tieline.engine.rule.book.Rule;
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

  /** A reading that is acknowledged within this time of its measurement has no relevant delay. */
  static final long TIMELY_NS = SECOND_NS;

  /** The limit of a timestamp that serves as a sequence, in either direction. */
  static final long MAX_CLOCK_ERROR_NS = 60 * SECOND_NS;

  private static final long MAX_CLOCK_LAG_NS = Rule.DEFAULT_MAX_CLOCK_LAG_MS * 1_000_000;

  private static final long FIRST_CONFIRMATION_NS = SECOND_NS;

  private final String id;
  private final String site;
  private final boolean hasRunningClock;
  private final long silentAfterNs;

  /** The meter's own silence timeout, which a report interval extends. */
  private final long timeoutNs;

  private final Disruptions disruptions;
  private final List<Measurement> measurements = new ArrayList<>();
  private final InstanceTruth instances;
  private boolean isClassified;

  /** {@code hasRunningClock} is false for a coarse or stopped clock, which shows no delay. */
  MeterTruth(
      String id,
      String site,
      boolean hasRunningClock,
      long silentAfterNs,
      long timeoutNs,
      Disruptions disruptions) {
    this.id = id;
    this.site = site;
    this.hasRunningClock = hasRunningClock;
    this.silentAfterNs = silentAfterNs;
    this.timeoutNs = timeoutNs;
    this.disruptions = disruptions;
    instances = new InstanceTruth(site, silentAfterNs, disruptions);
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
    reading.sentNs = Math.min(reading.sentNs, nowNs);
    isClassified = false;
    long[] fields = reading.listFields().stream().mapToLong(Long::longValue).toArray();
    events.addEvent(
        id,
        ReadingHistory.encodeGeneration(reading.generation, nowNs),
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
    if (result.isAcknowledged()) {
      if (result == EventResult.SAVED && reading.isSaved && !reading.mayBeLost) {
        throw new Violation("SAVED_TWICE", id + " " + reading);
      }
      reading.isSaved |= result == EventResult.SAVED;
      reading.acknowledgedNs = Math.min(reading.acknowledgedNs, nowNs);
    } else if (!result.isRetryable()) {
      if (!reading.mayBeRejectedAs(result)) {
        throw new Violation("REJECTED_READING", result + " for " + id + " " + reading);
      }
      reading.rejectedNs = Math.min(reading.rejectedNs, nowNs);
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
    boolean mayBeEmpty = true;
    for (Measurement reading : measurements.reversed()) {
      if (reading.replacedNs >= fromNs && reading.mayBeSavedAt(toNs)) {
        addCandidate(bounds, reading, fromNs, toNs);
      }
      mayBeEmpty &= !reading.mustCountAt(fromNs);
    }
    if (mayBeEmpty) {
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
    bounds.mayBeOutdated |=
        timeoutNs > silentAfterNs
            && reading.measuredNs < toNs - silentAfterNs + SILENCE_TOLERANCE_NS;
    bounds.mustBeOutdated &= !mayBeCurrentSince(reading, fromNs - silentAfterNs);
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

  /** Returns the earliest time of arrival minus the time that the reading claims. */
  private static long computeMinLagNs(Measurement reading) {
    return reading.sentNs - reading.getClaimedTimeNs();
  }

  private static long computeMaxLagNs(Measurement reading, long nowNs) {
    long arrivalNs = reading.mayBeLost ? nowNs : Math.min(reading.acknowledgedNs, nowNs);
    return arrivalNs - reading.getClaimedTimeNs();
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
                || previous.mayLackProofSince(fromNs - FIRST_CONFIRMATION_NS)
                || instances.mayLackProofAfterAdoption(previous, fromNs - FIRST_CONFIRMATION_NS);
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
      if (reading.mustCountAt(fromNs) && mustBeCurrent(reading, toNs)) {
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
        if (reading.mustCountAt(fromNs) && mustBeCurrent(reading, toNs)) {
          bounds.mayBeSilent =
              reading.measuredNs < toNs - timeoutNs + SILENCE_TOLERANCE_NS
                  || reading.gateway.mayBeRetiredSince(reading.sentNs)
                  || disruptions.mayHaveLostOwnerTime(site, reading.sentNs);
          return;
        }
      }
    }
  }

  private boolean mayPreventSilence(Measurement reading, long timeNs) {
    return mayBeCurrentSince(reading, timeNs - timeoutNs);
  }

  private boolean mayBeCurrentSince(Measurement reading, long timeNs) {
    long appliedNs =
        Math.max(
            reading.mayBeLost ? NEVER : reading.acknowledgedNs,
            disruptions.getOwnerTimeDelayEndNs(site));
    return reading.currentUntilNs >= 0
        && Math.min(appliedNs, reading.currentUntilNs) >= timeNs - SILENCE_TOLERANCE_NS;
  }

  static boolean mustBeCurrent(Measurement reading, long nowNs) {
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
          && !reading.followsKeyFault
          && !reading.mayBeLost
          && reading.powerW != Measurement.NO_DATA_POWER_W
          && !reading.mayBeRejectedAs(EventResult.TIMESTAMP_IN_FUTURE)) {
        number = reading.number;
      }
    }
    return number;
  }

  private void classifyReadings() {
    if (!isClassified) {
      isClassified = true;
      measurements.forEach(
          new DelayClassifier(
                  hasRunningClock,
                  timeoutNs,
                  timeNs -> disruptions.mayHaveLostOwnerTime(site, timeNs))
              ::classifyReading);
      ReadingOrder.orderReadings(measurements);
      findJoinTimes();
    }
  }

  /** A meter has joined a feed, at the latest, with its first reading that must be current. */
  private void findJoinTimes() {
    Measurement lastCurrent = null;
    long joinedNs = NEVER;
    for (Measurement reading : measurements) {
      // After a retirement or an adoption, the meter joins its feed again.
      if (lastCurrent == null
          || reading.gateway != lastCurrent.gateway
          || reading.gateway.wasRetiredBetween(joinedNs, reading.sentNs)
          || (reading.sentNs != NEVER
              && instances.mayBeAdoptedByPeer(lastCurrent, reading.sentNs))) {
        joinedNs = NEVER;
      }
      lastCurrent = mustBeCurrent(reading, NEVER) ? reading : lastCurrent;
      joinedNs = Math.min(joinedNs, mustBeCurrent(reading, NEVER) ? reading.acknowledgedNs : NEVER);
      reading.joinedNs = joinedNs;
    }
  }
}
