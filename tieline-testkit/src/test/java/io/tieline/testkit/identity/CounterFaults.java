package io.tieline.testkit.identity;

import static io.tieline.api.ActorSchema.NULL;
import static io.tieline.testkit.identity.Trace.INTERVAL_MS;

import io.tieline.testkit.identity.Trace.Fault;
import java.util.List;

/** Faults of a meter's counter and values. */
final class CounterFaults {
  private CounterFaults() {}

  static void omitSequences(Trace trace) {
    for (Attempt attempt : trace.attempts) {
      attempt.sequence = NULL;
    }
  }

  static Fault setFirstSequence(long firstSequence) {
    return trace -> {
      for (Attempt attempt : trace.attempts) {
        attempt.sequence = firstSequence + attempt.index;
      }
    };
  }

  /** Counts from one of {@code firstSequences}, and from 1 after the fault. */
  static Fault resetCounter(long... firstSequences) {
    return trace -> {
      long firstSequence = trace.chooseValue(firstSequences);
      for (Attempt attempt : trace.attempts) {
        attempt.sequence =
            attempt.index
                + (attempt.index >= trace.faultIndex ? 1L - trace.faultIndex : firstSequence);
      }
    };
  }

  static Fault wrapCounter(long... moduli) {
    return trace -> {
      long modulus = trace.chooseValue(moduli);
      for (Attempt attempt : trace.attempts) {
        attempt.sequence = Math.floorMod((long) attempt.index - trace.faultIndex, modulus);
      }
    };
  }

  static void skipSequences(Trace trace) {
    long maxStep = trace.chooseValue(1, 3, 50, 2_000_000);
    long sequence = 0;
    for (Attempt attempt : trace.attempts) {
      sequence += 1 + trace.random.nextLong(maxStep);
      attempt.sequence = sequence;
    }
  }

  static void jumpCounter(Trace trace) {
    for (Attempt attempt : trace.listSuffix()) {
      attempt.sequence += 5_000;
    }
  }

  static void corruptOneSequence(Trace trace) {
    trace.getFaultAttempt().sequence = 1L << 50;
  }

  static void raiseGeneration(Trace trace) {
    for (Attempt attempt : trace.listSuffix()) {
      attempt.generation = 1;
    }
  }

  /** Gives each reading one of {@code powersW}, and no voltage. */
  static Fault repeatValues(long... powersW) {
    return trace -> {
      for (Attempt attempt : trace.attempts) {
        attempt.powerW = trace.chooseValue(powersW);
        attempt.voltageMv = NULL;
      }
    };
  }

  /** Replaces sequences by gateway timestamps, the first of which overtakes a numbered reading. */
  static void stampAtGateway(Trace trace) {
    List<Attempt> outage = trace.listOutage();
    for (Attempt attempt : outage) {
      attempt.sequence = NULL;
      attempt.timestampMs = attempt.trueMs;
    }
    trace.attempts.get(outage.getFirst().index - 1).arrivalMs = outage.getFirst().arrivalMs + 1;
  }

  /** Restarts the counter. The clock counts from the boot for {@code unsetCount} readings. */
  static Fault rebootMeter(int unsetCount) {
    return trace -> {
      for (Attempt attempt : trace.listSuffix()) {
        int bootIndex = attempt.index - trace.faultIndex;
        attempt.sequence = attempt.sequence == NULL ? NULL : bootIndex;
        if (bootIndex < unsetCount) {
          attempt.timestampMs = 7_000 + bootIndex * INTERVAL_MS;
        }
      }
    };
  }

  static void rebootTwice(Trace trace) {
    for (Attempt attempt : trace.attempts) {
      attempt.sequence =
          attempt.index - (attempt.index >= trace.faultIndex ? trace.faultIndex : 0L);
      if (attempt.sequence < 15) {
        attempt.timestampMs = 7_000 + attempt.sequence * INTERVAL_MS + trace.random.nextLong(50);
      }
    }
  }
}
