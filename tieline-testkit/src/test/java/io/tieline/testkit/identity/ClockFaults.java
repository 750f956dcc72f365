package io.tieline.testkit.identity;

import static io.tieline.testkit.identity.Trace.DAY_MS;
import static io.tieline.testkit.identity.Trace.HOUR_MS;
import static io.tieline.testkit.identity.Trace.INTERVAL_MS;

import io.tieline.testkit.identity.Trace.Fault;

/** Faults of a meter's clock. Where a method takes several values, each trace gets one of them. */
final class ClockFaults {
  private ClockFaults() {}

  static Fault shiftClock(long... errorsMs) {
    return trace -> {
      long errorMs = trace.chooseValue(errorsMs);
      for (Attempt attempt : trace.attempts) {
        attempt.timestampMs += errorMs;
      }
    };
  }

  static Fault stepClock(long... stepsMs) {
    return trace -> {
      long stepMs = trace.chooseValue(stepsMs);
      for (Attempt attempt : trace.listSuffix()) {
        attempt.timestampMs += stepMs;
      }
    };
  }

  static Fault roundClock(long... ticksMs) {
    return trace -> {
      long tickMs = trace.chooseValue(ticksMs);
      for (Attempt attempt : trace.attempts) {
        attempt.timestampMs -= attempt.timestampMs % tickMs;
      }
    };
  }

  static Fault scaleClock(double... rates) {
    return trace -> {
      double rate = rates[trace.random.nextInt(rates.length)];
      long firstMs = trace.attempts.getFirst().timestampMs;
      for (Attempt attempt : trace.attempts) {
        attempt.timestampMs = firstMs + (long) ((attempt.timestampMs - firstMs) * rate);
      }
    };
  }

  /** Makes the clock correct, a day fast, or count from the start of the trace. */
  static void chooseClockOrigin(Trace trace) {
    shiftClock(0, DAY_MS, HOUR_MS - trace.startMs).applyTo(trace);
  }

  static void alignClock(Trace trace) {
    for (Attempt attempt : trace.attempts) {
      attempt.timestampMs = trace.attempts.getFirst().timestampMs + attempt.index * INTERVAL_MS;
    }
  }

  static void correctFastClock(Trace trace) {
    long leadMs = trace.chooseValue(10_000, 17_000, 45_000);
    trace.listRange(0, trace.faultIndex).forEach(attempt -> attempt.timestampMs += leadMs);
  }

  static void stopClock(Trace trace) {
    for (Attempt attempt : trace.attempts) {
      attempt.timestampMs = 946_684_800_000L;
    }
  }

  static void stopClockAtFault(Trace trace) {
    for (Attempt attempt : trace.listSuffix()) {
      attempt.timestampMs = trace.getFaultAttempt().timestampMs;
    }
  }

  static void randomizeClock(Trace trace) {
    for (Attempt attempt : trace.attempts) {
      attempt.timestampMs += trace.random.nextLong(-30_000, 30_000);
    }
  }

  static void addClockJitter(Trace trace) {
    for (Attempt attempt : trace.attempts) {
      attempt.timestampMs -= trace.random.nextLong(4_000);
    }
  }

  static void countFromBoot(Trace trace) {
    for (Attempt attempt : trace.attempts) {
      int bootIndex = attempt.index >= trace.faultIndex ? trace.faultIndex : 0;
      attempt.timestampMs = 7_000 + (attempt.index - bootIndex) * INTERVAL_MS;
    }
  }

  static void corruptOneTimestamp(Trace trace) {
    trace.attempts.get(trace.faultIndex - 1).timestampMs += 365 * DAY_MS;
  }
}
