package io.tieline.testkit.identity;

/** One transmission of the measurement {@code index}, which a {@link Trace} modifies in place. */
final class Attempt {
  final int index;

  /** When the measurement was really taken. */
  final long trueMs;

  long generation;
  long sequence;
  long timestampMs;
  long powerW;
  long voltageMv;
  long arrivalMs;
  long measuredErrorMs;
  boolean isBackfill;

  Attempt(int index, long trueMs, Reading reading, long arrivalMs) {
    this.index = index;
    this.trueMs = trueMs;
    this.arrivalMs = arrivalMs;
    generation = reading.generation();
    sequence = reading.sequence();
    timestampMs = reading.timestampMs();
    powerW = reading.powerW();
    voltageMv = reading.voltageMv();
  }

  Reading getReading() {
    return new Reading(generation, sequence, timestampMs, powerW, voltageMv);
  }

  Attempt createCopy(long copyArrivalMs) {
    Attempt copy = new Attempt(index, trueMs, getReading(), copyArrivalMs);
    copy.isBackfill = isBackfill;
    return copy;
  }
}
