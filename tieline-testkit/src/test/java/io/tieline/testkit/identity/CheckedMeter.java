package io.tieline.testkit.identity;

import static io.tieline.api.ActorSchema.NULL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.query.ReadingPage;
import io.tieline.engine.query.StoredReading;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.testkit.identity.ReferenceDisplay.State;
import io.tieline.testkit.identity.ReferenceHistory.Verdict;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One meter that sends a trace, and compares each outcome with the reference. */
final class CheckedMeter {
  /** What an owner shows of the meter. */
  record Observation(
      long key,
      long timestampMs,
      long powerW,
      long readingCount,
      long clockLagMs,
      boolean isLive) {}

  /**
   * Owner time and cluster time are rounded separately, so a decision this near a limit is open.
   */
  private static final long ROUNDING_MS = 3;

  /** An owner finds silent sources in periodic entries. */
  private static final long SILENCE_TOLERANCE_MS = 600;

  final String id;
  private final String description;
  private final boolean sendsMeasuredTimes;
  private final ArrayDeque<Attempt> unsentAttempts;
  private final List<Attempt> answeredAttempts = new ArrayList<>();
  private final List<Delivery> deliveries = new ArrayList<>();
  private ReferenceHistory history = new ReferenceHistory();

  /**
   * The states that rounding allows, and that no observation has excluded. Usually there is one.
   */
  private List<State> states = List.of(State.INITIAL);

  private long savedCount;

  CheckedMeter(String id, Behaviour behaviour, Trace trace, boolean sendsMeasuredTimes) {
    this.id = id;
    this.sendsMeasuredTimes = sendsMeasuredTimes;
    description = id + " (" + behaviour.name() + (sendsMeasuredTimes ? ", with measured_ms)" : ")");
    unsentAttempts = new ArrayDeque<>(trace.listByArrival());
  }

  /** Returns when the next attempt is due, or {@link Long#MAX_VALUE} after the last. */
  long getNextArrivalMs() {
    return unsentAttempts.isEmpty() ? Long.MAX_VALUE : unsentAttempts.element().arrivalMs;
  }

  Delivery createNextDelivery(long arrivalMs) {
    Attempt attempt = unsentAttempts.element();
    long measuredMs = attempt.trueMs + attempt.measuredErrorMs + attempt.arrivalMs % 200 - 100;
    return new Delivery(
        attempt.getReading(),
        arrivalMs,
        attempt.isBackfill,
        sendsMeasuredTimes ? measuredMs : NULL);
  }

  /** Checks the final {@code result} of the next attempt. */
  void checkResult(long arrivalMs, long retainedFromMs, EventResult result) {
    Delivery delivery = createNextDelivery(arrivalMs);
    answeredAttempts.add(unsentAttempts.remove());
    history.deleteReadings(retainedFromMs);
    if (applyDelivery(delivery) != (result.isSaved() ? EventResult.SAVED : result)) {
      throw createFailure("the verdict " + result);
    }
    if (result.isSaved()) {
      retainStates(
          result,
          state ->
              (result == EventResult.SAVED)
                  == (delivery.isBackfill() || delivery.equals(state.shown())));
    }
  }

  private EventResult applyDelivery(Delivery delivery) {
    deliveries.add(delivery);
    Verdict verdict = history.saveReading(delivery);
    if (verdict.result().isSaved()) {
      savedCount++;
      states =
          states.stream()
              .flatMap(state ->
                  Stream.of(0L, -ROUNDING_MS, ROUNDING_MS)
                      .map(biasMs ->
                          ReferenceDisplay.applyReading(
                              state, delivery, verdict.restart(), biasMs)))
              .distinct()
              .toList();
    }
    return verdict.result();
  }

  void checkObservation(Observation observation, long nowMs) {
    retainStates(
        observation + " at " + nowMs,
        state ->
            observation.readingCount() == savedCount
                && isShown(state.shown(), observation)
                && (observation.isLive()
                    ? nowMs <= state.liveUntilMs() + SILENCE_TOLERANCE_MS
                    : nowMs >= state.liveUntilMs() - SILENCE_TOLERANCE_MS));
  }

  private static boolean isShown(@Nullable Delivery shown, Observation observation) {
    return shown == null
        ? observation.key() == NULL
        : observation.key() == shown.reading().getKey()
            && observation.timestampMs() == shown.reading().timestampMs()
            && observation.powerW() == shown.reading().powerW()
            && (!observation.isLive()
                || Math.min(Trace.DAY_MS, observation.clockLagMs())
                    == Math.min(Trace.DAY_MS, shown.getClockLagMs()));
  }

  /**
   * Returns to the state with {@code readingCount} readings, and sends the later attempts again.
   */
  void rollBack(long readingCount) {
    List<Delivery> formerDeliveries = List.copyOf(deliveries);
    deliveries.clear();
    history = new ReferenceHistory();
    states = List.of(State.INITIAL);
    savedCount = 0;
    while (savedCount < readingCount) {
      applyDelivery(formerDeliveries.get(deliveries.size()));
    }
    while (answeredAttempts.size() > deliveries.size()) {
      unsentAttempts.addFirst(answeredAttempts.removeLast());
    }
  }

  /** Adds {@code elapsedMs} to every duration that is running. */
  void skipTime(long elapsedMs) {
    states = states.stream().map(state -> state.skipTime(elapsedMs)).toList();
  }

  void checkStoredReadings(ReadingPage page) {
    history.deleteReadings(page.retainedFromUnixMs());
    assertThat(
            page.readings().stream()
                .filter(stored -> stored.savedUnixMs() >= page.retainedFromUnixMs())
                .toList())
        .as(description)
        .isEqualTo(history.getLog().stream().map(CheckedMeter::convertToStoredReading).toList());
  }

  private static StoredReading convertToStoredReading(Delivery delivery) {
    Reading reading = delivery.reading();
    return new StoredReading(
        delivery.arrivalMs(),
        reading.generation(),
        reading.sequence(),
        reading.timestampMs(),
        delivery.measuredMs(),
        List.of(reading.powerW(), reading.voltageMv(), NULL));
  }

  private void retainStates(Object outcome, Predicate<State> condition) {
    List<State> matches = states.stream().filter(condition).toList();
    if (matches.isEmpty()) {
      throw createFailure(outcome.toString());
    }
    states = matches;
  }

  private AssertionError createFailure(String outcome) {
    StringBuilder message =
        new StringBuilder(
            description
                + " has "
                + outcome
                + "; the reference has "
                + savedCount
                + " readings and "
                + states
                + " after:");
    deliveries
        .subList(Math.max(0, deliveries.size() - 8), deliveries.size())
        .forEach(delivery -> message.append('\n').append(delivery));
    return new AssertionError(message);
  }
}
