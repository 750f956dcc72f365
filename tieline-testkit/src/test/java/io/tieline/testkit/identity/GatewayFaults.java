package io.tieline.testkit.identity;

import static io.tieline.api.ActorSchema.NULL;
import static io.tieline.testkit.identity.Trace.HOUR_MS;

import io.tieline.testkit.identity.Trace.Fault;
import java.util.List;

/** The ways in which a gateway delays, reorders, repeats and loses readings. */
final class GatewayFaults {
  private GatewayFaults() {}

  static void delaySome(Trace trace) {
    for (Attempt attempt : trace.attempts.subList(1, trace.attempts.size())) {
      if (trace.random.nextInt(20) == 0) {
        attempt.arrivalMs += trace.random.nextLong(2_000, 30_000);
      }
    }
  }

  static void duplicateSome(Trace trace) {
    for (Attempt attempt : trace.sampleElements(trace.attempts, 12)) {
      trace.attempts.add(attempt.createCopy(attempt.arrivalMs + trace.random.nextLong(1, 200_000)));
    }
  }

  static void restampDuplicates(Trace trace) {
    for (Attempt attempt : trace.sampleElements(trace.attempts, 12)) {
      long delayMs = trace.random.nextLong(1, 30_000);
      trace.attempts.add(attempt.createCopy(attempt.arrivalMs + delayMs));
      trace.attempts.getLast().timestampMs += delayMs;
    }
  }

  static Fault retryWithNewTimestamp(long delayMs) {
    return trace -> {
      for (Attempt attempt : trace.listRange(trace.faultIndex, trace.faultIndex + 5)) {
        Attempt retry = attempt.createCopy(attempt.arrivalMs + delayMs + 700);
        retry.timestampMs = retry.arrivalMs;
        trace.attempts.add(retry);
      }
    };
  }

  static void correctOneValue(Trace trace) {
    Attempt original = trace.getFaultAttempt();
    trace.attempts.add(original.createCopy(original.arrivalMs + 151_000));
    trace.attempts.getLast().powerW = -1;
  }

  static Fault resendAll(long spacingMs) {
    return trace -> {
      long endMs = trace.listByArrival().getLast().arrivalMs + 1;
      for (Attempt attempt : List.copyOf(trace.attempts)) {
        trace.attempts.add(attempt.createCopy(endMs + attempt.index * spacingMs));
      }
    };
  }

  static void postIrregularly(Trace trace) {
    long minIntervalMs = trace.chooseValue(1_000, 3_000, 3_400, 4_000);
    long rangeMs = minIntervalMs == 1_000 ? 5_000 : minIntervalMs == 3_000 ? 6_000 : 0;
    long postingMs = trace.startMs;
    for (Attempt attempt : trace.listByArrival()) {
      while (postingMs < attempt.arrivalMs) {
        postingMs += minIntervalMs + trace.random.nextLong(rangeMs + 1);
      }
      attempt.arrivalMs = postingMs;
    }
  }

  /** Sends an outage's readings oldest first, with current readings queued behind them. */
  static Fault drainQueue(long... spacingsMs) {
    return trace -> {
      List<Attempt> outage = trace.listOutage();
      long spacingMs = trace.chooseValue(spacingsMs);
      long nextMs = outage.getLast().arrivalMs;
      for (Attempt attempt : trace.listRange(outage.getFirst().index, Integer.MAX_VALUE)) {
        nextMs = Math.max(attempt.arrivalMs, nextMs + spacingMs);
        attempt.arrivalMs = nextMs;
      }
    };
  }

  /** Sends an outage's readings in either order, beside current ones. */
  static Fault sendBacklog(long... spacingsMs) {
    return trace -> {
      List<Attempt> outage = trace.listOutage();
      long spacingMs = trace.chooseValue(spacingsMs);
      long nextMs = outage.getLast().arrivalMs + trace.random.nextLong(500, 6_000);
      for (Attempt attempt : trace.random.nextBoolean() ? outage : outage.reversed()) {
        attempt.arrivalMs = nextMs;
        nextMs += spacingMs;
      }
    };
  }

  /** Like {@link #sendBacklog}, but only one current reading follows the outage. */
  static Fault sendLastBacklog(long... spacingsMs) {
    return trace -> {
      sendBacklog(spacingsMs).applyTo(trace);
      int lastIndex = trace.listOutage().getLast().index + 1;
      trace.attempts.removeIf(attempt -> attempt.index > lastIndex);
    };
  }

  static void declareOutageAsBackfill(Trace trace) {
    trace.listOutage().forEach(attempt -> attempt.isBackfill = true);
  }

  static void loseOutage(Trace trace) {
    trace.attempts.removeAll(trace.listOutage());
  }

  static void loseReadingsBeforeFault(Trace trace) {
    trace.attempts.removeAll(trace.listRange(trace.faultIndex - 20, trace.faultIndex));
  }

  static Fault stopAfterFault(int readingCount) {
    return trace -> {
      trace.attempts.removeIf(attempt -> attempt.index >= trace.faultIndex + readingCount);
    };
  }

  static void startWithBacklog(Trace trace) {
    long endMs = trace.attempts.get(30).arrivalMs;
    trace.listRange(0, 31).forEach(attempt -> attempt.arrivalMs = endMs + attempt.index * 20L);
    trace.attempts.subList(31, 36).clear();
  }

  /** Moves every measurement an hour back, which spares the simulation an idle hour. */
  static void delayAll(Trace trace) {
    for (Attempt attempt : trace.attempts) {
      attempt.timestampMs -= HOUR_MS;
      attempt.measuredErrorMs -= HOUR_MS;
    }
  }

  static void delayGradually(Trace trace) {
    for (Attempt attempt : trace.listSuffix()) {
      attempt.arrivalMs += (attempt.index - trace.faultIndex) * 700L;
    }
  }

  static void delayOneByLead(Trace trace) {
    Attempt attempt = trace.getFaultAttempt();
    attempt.arrivalMs += 16_000;
    attempt.sequence = trace.chooseValue(NULL, attempt.sequence);
  }

  static void attestFutureTimes(Trace trace) {
    long errorMs = trace.chooseValue(3_000, HOUR_MS);
    trace.listOutage().forEach(attempt -> attempt.measuredErrorMs = errorMs);
  }

  static void backfillOne(Trace trace) {
    trace.getFaultAttempt().isBackfill = true;
  }

  static void sendOneFromBeforeReset(Trace trace) {
    trace.attempts.subList(0, trace.faultIndex - 1).clear();
    trace.attempts.getFirst().sequence = trace.chooseValue(8, 10, 50, 500);
    trace.attempts.getFirst().arrivalMs += 15_000;
  }

  static void resetIntoGap(Trace trace) {
    trace.attempts.get(1).arrivalMs = trace.getFaultAttempt().arrivalMs;
    trace.attempts.removeFirst();
  }

  static void insertLateReading(Trace trace) {
    Attempt previous = trace.attempts.get(20);
    Reading reading = new Reading(0, previous.sequence, previous.timestampMs + 1_000, 7, NULL);
    trace.attempts.add(
        new Attempt(-1, previous.trueMs + 1_000, reading, previous.arrivalMs + 400_000));
  }

  static void backfillLongOutage(Trace trace) {
    trace.outageCount = 40;
    declareOutageAsBackfill(trace);
    trace.listOutage().forEach(attempt -> attempt.arrivalMs += 600_000);
  }

  static void backfillShortGap(Trace trace) {
    for (Attempt attempt : trace.listRange(20, 40)) {
      attempt.arrivalMs += 300_000;
      attempt.isBackfill = true;
    }
  }

  static void backfillAroundFault(Trace trace) {
    long startMs = trace.attempts.get(trace.faultIndex + 10).arrivalMs - 1_000;
    for (Attempt attempt : trace.listRange(trace.faultIndex - 10, trace.faultIndex + 10)) {
      attempt.arrivalMs = startMs + attempt.index;
      attempt.isBackfill = true;
    }
  }

  /** Sends the 50 readings before the fault from {@code delayMs} after it. */
  static Fault sendBacklogFromBeforeFault(long delayMs, long spacingMs, boolean isBackfill) {
    return trace -> {
      long nextMs = trace.getFaultAttempt().arrivalMs + delayMs;
      for (Attempt attempt : trace.listRange(trace.faultIndex - 50, trace.faultIndex)) {
        attempt.arrivalMs = nextMs;
        attempt.isBackfill = isBackfill;
        nextMs += spacingMs;
      }
    };
  }
}
