package io.tieline.testkit.identity;

import static io.tieline.testkit.identity.ReferenceDisplay.LIVE_MS;
import static io.tieline.testkit.identity.ReferenceDisplay.MAX_SKEW_MS;
import static io.tieline.testkit.identity.ReferenceDisplay.NEVER_MS;

import io.tieline.protocol.ingest.EventResult;
import java.util.ArrayList;
import java.util.List;

/** The specification of whether a meter's reading is saved. It searches every stored reading. */
final class ReferenceHistory {
  /** What the stored readings say about a restart of the counter, or else of the clock. */
  enum Restart {
    NONE,
    REPEATED,
    POSSIBLE,
    CERTAIN
  }

  record Verdict(EventResult result, Restart restart) {}

  /** Deleted readings between which none is missing. */
  private record DeletedRange(
      Reading first, Reading last, long minTimestampMs, long maxTimestampMs) {
    boolean containsReading(Reading reading) {
      return reading.generation() == first.generation()
          && reading.sequence() >= first.sequence()
          && reading.sequence() <= last.sequence()
          && reading.timestampMs() >= minTimestampMs
          && reading.timestampMs() <= maxTimestampMs;
    }

    boolean isContinuedBy(Reading reading) {
      long stepMs = reading.timestampMs() - last.timestampMs();
      return reading.generation() == last.generation()
          && (reading.hasSequence()
              ? reading.sequence() == last.sequence() + 1 && Math.abs(stepMs) <= MAX_SKEW_MS
              : !last.hasSequence() && stepMs >= 0 && 2 * stepMs < 3 * Trace.INTERVAL_MS);
    }
  }

  /** A lower timestamp counts from the meter's boot. */
  static final long MIN_SET_CLOCK_MS = 900_000_000_000L;

  private final List<Delivery> log = new ArrayList<>();
  private final List<DeletedRange> deletedRanges = new ArrayList<>();
  private long deletedThroughMs = NEVER_MS;

  /** Returns the stored readings, in the order of saving. */
  List<Delivery> getLog() {
    return log;
  }

  Verdict saveReading(Delivery delivery) {
    Reading reading = delivery.reading();
    List<Reading> sameKey = log.stream().map(Delivery::reading).filter(reading::hasKeyOf).toList();
    EventResult result = decideResult(delivery, sameKey);
    if (result != EventResult.SAVED) {
      return new Verdict(result, Restart.NONE);
    }
    Restart restart = decideRestart(reading, sameKey);
    log.add(delivery);
    return new Verdict(result, restart);
  }

  private EventResult decideResult(Delivery delivery, List<Reading> sameKey) {
    Reading reading = delivery.reading();
    if (sameKey.contains(reading)) {
      return EventResult.DUPLICATE;
    }
    if (!reading.hasSequence() && reading.timestampMs() > delivery.arrivalMs() + MAX_SKEW_MS) {
      return EventResult.TIMESTAMP_IN_FUTURE;
    }
    if (sameKey.stream().anyMatch(other -> isRestampedCopy(reading, other))) {
      return EventResult.SEQUENCE_CONFLICT;
    }
    return mayBeDeleted(delivery) ? EventResult.EXPIRED : EventResult.SAVED;
  }

  private Restart decideRestart(Reading reading, List<Reading> sameKey) {
    if (sameKey.stream()
        .anyMatch(other -> reading.timestampMs() <= other.timestampMs() + MAX_SKEW_MS)) {
      return Restart.CERTAIN;
    }
    if (sameKey.stream().anyMatch(reading::hasValuesOf)) {
      return Restart.REPEATED;
    }
    boolean mayRestart =
        !sameKey.isEmpty() || (!reading.hasSequence() && !isInGap(reading.timestampMs()));
    return mayRestart ? Restart.POSSIBLE : Restart.NONE;
  }

  private static boolean isRestampedCopy(Reading reading, Reading other) {
    return Math.abs(reading.timestampMs() - other.timestampMs()) <= MAX_SKEW_MS
        && reading.hasValuesOf(other)
        && reading.timestampMs() >= MIN_SET_CLOCK_MS;
  }

  private boolean isInGap(long timestampMs) {
    return log.isEmpty()
        || (log.getFirst().reading().timestampMs() < timestampMs
            && log.stream()
                .mapToLong(stored -> stored.reading().timestampMs() - timestampMs)
                .noneMatch(leadMs -> leadMs > 0 && leadMs <= LIVE_MS));
  }

  private boolean mayBeDeleted(Delivery delivery) {
    boolean isProvenNew =
        delivery.isAttested() && delivery.measuredMs() > deletedThroughMs + MAX_SKEW_MS;
    boolean mayFollowBoot =
        delivery.reading().timestampMs() < MIN_SET_CLOCK_MS
            && !delivery.isBackfill()
            && !(delivery.isAttested() && delivery.measuredMs() <= deletedThroughMs + 1_000);
    return !isProvenNew
        && !mayFollowBoot
        && deletedRanges.stream().anyMatch(range -> range.containsReading(delivery.reading()));
  }

  /** Replaces the readings that were saved before {@code beforeMs} by ranges. */
  void deleteReadings(long beforeMs) {
    while (!log.isEmpty() && log.getFirst().arrivalMs() < beforeMs) {
      Delivery delivery = log.removeFirst();
      deletedThroughMs = delivery.arrivalMs();
      Reading reading = delivery.reading();
      long timestampMs = reading.timestampMs();
      DeletedRange range =
          !deletedRanges.isEmpty() && deletedRanges.getLast().isContinuedBy(reading)
              ? deletedRanges.removeLast()
              : new DeletedRange(reading, reading, timestampMs, timestampMs);
      deletedRanges.add(
          new DeletedRange(
              range.first(),
              reading,
              Math.min(range.minTimestampMs(), timestampMs),
              Math.max(range.maxTimestampMs(), timestampMs)));
    }
  }
}
