package io.tieline.testkit.simulation.groundtruth;

import static io.tieline.testkit.simulation.groundtruth.Measurement.NEVER;

import java.util.List;

/**
 * Which of one meter's readings must replace which, according to docs/event-identity.md. A later
 * measurement always must, unless a reset or a missing sequence makes their keys say otherwise.
 */
final class ReadingOrder {
  private static final long MAX_SKEW_MS = 60_000;
  private static final long MEASURED_TOLERANCE_MS = 1_000;
  private static final long MAX_MISORDER = 100;

  private final List<Measurement> readings;

  private ReadingOrder(List<Measurement> readings) {
    this.readings = readings;
  }

  /**
   * Sets {@code replacedNs} of each reading, and clears {@code hasSteadyOffset} of those that
   * another may keep from being shown as live.
   */
  static void orderReadings(List<Measurement> measurements) {
    long replacedNs = NEVER;
    for (Measurement reading : measurements.reversed()) {
      reading.replacedNs = replacedNs;
      replacedNs =
          Math.min(replacedNs, reading.mustCountAt(NEVER) ? reading.acknowledgedNs : NEVER);
    }
    if (measurements.stream()
        .anyMatch(reading -> reading.followsKeyFault || reading.followsClockStep)) {
      ReadingOrder order =
          new ReadingOrder(
              measurements.stream().filter(reading -> reading.mayBeSavedAt(NEVER - 1)).toList());
      order.readings.forEach(order::findReusedKey);
      order.readings.forEach(reading -> reading.replacedNs = order.computeReplacedNs(reading));
      order.readings.forEach(reading -> reading.hasSteadyOffset &= order.isUncontradicted(reading));
    }
  }

  private void findReusedKey(Measurement reading) {
    reading.sharesKey =
        readings.stream().anyMatch(other -> other != reading && other.hasKeyOf(reading));
  }

  private long computeReplacedNs(Measurement older) {
    long replacedNs = NEVER;
    for (Measurement newer : readings) {
      if (newer.number > older.number
          && newer.mustCountAt(replacedNs)
          && mustReplace(newer, older)
          && (older.isDurableBefore(newer.sentNs) || isLateAfter(older, newer))) {
        replacedNs = newer.acknowledgedNs;
      }
    }
    return replacedNs;
  }

  /**
   * Returns whether {@code older} replaces neither {@code newer} nor anything that may replace
   * that.
   */
  private boolean isLateAfter(Measurement older, Measurement newer) {
    return readings.stream()
        .filter(other -> other != older && !older.isDurableBefore(other.sentNs))
        .allMatch(other ->
            other.number > older.number
                ? isEvidentlyLate(older, other)
                : other.isDurableBefore(newer.sentNs)
                    ? mustReplace(newer, other)
                    : isEvidentlyLate(other, newer));
  }

  private boolean isUncontradicted(Measurement newer) {
    return readings.stream()
        .filter(older -> older.number < newer.number)
        .allMatch(older ->
            older.isDurableBefore(newer.sentNs)
                ? older.replacedNs < newer.sentNs
                    || (mustReplace(newer, older) && !mayBeCorrection(newer, older))
                : isEvidentlyLate(older, newer)
                    && mustReplace(newer, older)
                    && (older.hasMeasuredTime()
                        || !older.isSentAsCurrent
                        || older.timestampMs <= newer.timestampMs));
  }

  /** A restart whose timestamp has not risen is shown, but held until the next reading. */
  private static boolean mayBeCorrection(Measurement newer, Measurement older) {
    return !newer.hasMeasuredTime()
        && newer.generation == older.generation
        && !hasHigherKey(newer, older)
        && newer.timestampMs <= older.timestampMs;
  }

  /** Returns whether {@code newer} is shown if it arrives while {@code older} is. */
  private boolean mustReplace(Measurement newer, Measurement older) {
    if (hasLaterMeasuredTime(newer, older) || newer.generation > older.generation) {
      return true;
    }
    // Soon after a restart, a far higher sequence with an earlier timestamp counts as late.
    boolean seemsLate =
        newer.followsKeyFault && newer.timestampMs < older.timestampMs && isFarBelow(older, newer);
    return (hasHigherKey(newer, older) && !seemsLate) || isEvidentRestart(newer, older);
  }

  private boolean isEvidentRestart(Measurement newer, Measurement older) {
    if (newer.isSentAsBackfill) {
      return false;
    }
    if (isFarBelow(newer, older)
        && newer.timestampMs > older.timestampMs
        && !newer.hasMeasuredTime()
        && newer.hasUsualOffset
        && MeterTruth.mustBeCurrent(newer, newer.hasResult() ? NEVER : newer.sentNs)) {
      return true;
    }
    return newer.sharesKey
        && readings.stream()
            .anyMatch(stored ->
                stored.hasKeyOf(newer)
                    && stored.mustCountAt(newer.sentNs)
                    && newer.timestampMs <= stored.timestampMs + MAX_SKEW_MS);
  }

  /** Returns whether {@code older} is not shown if it arrives while {@code newer} is. */
  private static boolean isEvidentlyLate(Measurement older, Measurement newer) {
    return hasLaterMeasuredTime(newer, older)
        || newer.generation > older.generation
        || (hasHigherKey(newer, older)
            && (!older.isSentAsCurrent || !(older.sharesKey || isFarBelow(older, newer))));
  }

  private static boolean hasLaterMeasuredTime(Measurement newer, Measurement older) {
    return newer.hasMeasuredTime()
        && older.hasMeasuredTime()
        && newer.measuredMs - older.measuredMs > MEASURED_TOLERANCE_MS;
  }

  private static boolean hasHigherKey(Measurement newer, Measurement older) {
    return newer.hasSequence() && older.hasSequence()
        ? newer.sequence > older.sequence
        : newer.timestampMs > older.timestampMs;
  }

  private static boolean isFarBelow(Measurement low, Measurement high) {
    return low.hasSequence()
        && high.hasSequence()
        && high.sequence - low.sequence > Math.max(MAX_MISORDER, low.sequence);
  }
}
