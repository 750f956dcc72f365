package io.tieline.testkit.simulation.retention;

import io.tieline.api.ActorSchema;
import io.tieline.engine.query.ReadingPage;
import io.tieline.engine.query.StoredReading;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.testkit.simulation.oracle.Violation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * One meter's readings and their results. Each acknowledged reading must be counted once, and be
 * either stored once, or expired or lost. Times are true Unix times.
 */
final class MeterLedger {
  /** Retention deletes no reading that was saved less than this long ago. */
  static final long MIN_RETENTION_MS = 6_000;

  private static final long NEVER = Long.MAX_VALUE;

  /** A timestamp that is further ahead makes a clock a fast one. */
  private static final long MAX_LEAD_MS = 120_000;

  /** The median clock, which gives the saved times, lags by less. */
  private static final long MAX_CLOCK_LAG_MS = 1_000;

  /** Its power is its index in the ledger, so no two readings are equal. */
  static final class Reading {
    final MeterLedger meter;
    final int powerW;
    final long sequence;
    final long timestampMs;
    long firstSendMs = NEVER;
    boolean sentAsBackfill;
    private long resultMs = NEVER;
    private boolean acknowledged;

    private Reading(MeterLedger meter, long sequence, long timestampMs) {
      this.meter = meter;
      this.sequence = sequence;
      this.timestampMs = timestampMs;
      powerW = meter.readings.size();
    }

    boolean hasResult() {
      return resultMs != NEVER;
    }

    @Override
    public String toString() {
      return "reading %d of %s (sequence %s, timestamp_ms %d, first sent at %d)"
          .formatted(
              powerW,
              meter.id,
              sequence == ActorSchema.NULL ? "none" : sequence,
              timestampMs,
              firstSendMs);
    }
  }

  final String id;
  private final boolean countsFromBoot;
  private final List<Reading> readings = new ArrayList<>();

  /** {@code countsFromBoot} means that a reboot repeats the meter's timestamps. */
  MeterLedger(String id, boolean countsFromBoot) {
    this.id = id;
    this.countsFromBoot = countsFromBoot;
  }

  Reading addReading(long sequence, long timestampMs) {
    readings.add(new Reading(this, sequence, timestampMs));
    return readings.getLast();
  }

  List<Reading> listReadings() {
    return readings;
  }

  /** Records a result that is not a retry. */
  void recordResult(Reading reading, EventResult result, long nowMs) {
    if (!result.isAcknowledged() && !(result == EventResult.EXPIRED && mayExpire(reading, nowMs))) {
      throw new Violation("REJECTED_READING", reading + " gets " + result);
    }
    if (!reading.acknowledged) {
      reading.resultMs = nowMs;
      reading.acknowledged = result.isAcknowledged();
    }
  }

  private boolean mayExpire(Reading reading, long nowMs) {
    if (nowMs - reading.firstSendMs >= MIN_RETENTION_MS - MAX_CLOCK_LAG_MS) {
      return true;
    }
    if (countsFromBoot && !reading.sentAsBackfill) {
      return false;
    }
    // A range can be joined across a missing reading, but not up to a future timestamp.
    return hasReading(other ->
        other != reading
            && other.timestampMs >= reading.timestampMs
            && nowMs - other.firstSendMs >= MIN_RETENTION_MS - MAX_CLOCK_LAG_MS
            && (!isAhead(other) || isAhead(reading)));
  }

  private static boolean isAhead(Reading reading) {
    return reading.timestampMs - reading.firstSendMs > MAX_LEAD_MS;
  }

  private boolean hasReading(Predicate<Reading> condition) {
    return readings.stream().anyMatch(other -> other.firstSendMs != NEVER && condition.test(other));
  }

  /** Checks the meter's whole listing, once no reading is sent any more. */
  void checkListing(ReadingPage page) {
    BitSet storedReadings = new BitSet();
    for (StoredReading stored : page.readings()) {
      int index = Math.toIntExact(stored.fields().getFirst());
      if (storedReadings.get(index)) {
        throw new Violation("STORED_TWICE", readings.get(index) + " is listed twice");
      }
      storedReadings.set(index);
    }
    for (Reading reading : readings) {
      if (reading.acknowledged
          && !storedReadings.get(reading.powerW)
          && reading.firstSendMs - MAX_CLOCK_LAG_MS >= page.retainedFromUnixMs()) {
        throw new Violation(
            "READING_NOT_STORED",
            reading + " is missing, with retained_from_unix_ms " + page.retainedFromUnixMs());
      }
    }
  }

  /**
   * Checks the final {@code readingCount}, and returns how many acknowledged readings it lacks.
   *
   * @param finalLossMs when an operator first started to acknowledge a loss
   * @param lostThroughMs no lost reading was saved later
   */
  long checkCount(long readingCount, long finalLossMs, long lostThroughMs) {
    long acknowledgedCount = readings.stream().filter(reading -> reading.acknowledged).count();
    // An attempt without a reply may have saved a reading that another one found expired.
    long maxCount =
        readings.stream()
            .filter(reading ->
                reading.acknowledged
                    || (countsFromBoot && reading.sentAsBackfill)
                    || reading.resultMs - reading.firstSendMs
                        >= MIN_RETENTION_MS - MAX_CLOCK_LAG_MS)
            .count();
    long minCount =
        readings.stream()
            .filter(reading ->
                reading.acknowledged && !mayBeUnapplied(reading, finalLossMs, lostThroughMs))
            .count();
    if (readingCount < minCount || readingCount > maxCount) {
      throw new Violation(
          "WRONG_READING_COUNT",
          "%s counts %d of %d acknowledged readings; expected %d to %d"
              .formatted(id, readingCount, acknowledgedCount, minCount, maxCount));
    }
    return Math.max(0, acknowledgedCount - readingCount);
  }

  /** Returns whether the reading could be a resend of one whose loss was final. */
  private boolean mayBeUnapplied(Reading reading, long finalLossMs, long lostThroughMs) {
    return reading.resultMs >= finalLossMs
        && (reading.timestampMs <= lostThroughMs + MAX_LEAD_MS || hasReading(MeterLedger::isAhead))
        && hasReading(other ->
            other != reading
                && other.timestampMs >= reading.timestampMs
                && other.firstSendMs < reading.resultMs);
  }
}
