package io.tieline.testkit.identity;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;

/** The transmissions of one meter over eight minutes, with a fault at a random reading. */
final class Trace {
  /** One fault of a meter's clock or counter, or of its gateway. */
  @FunctionalInterface
  interface Fault {
    void applyTo(Trace trace);
  }

  static final long INTERVAL_MS = 2_000;
  static final long HOUR_MS = 3_600_000;
  static final long DAY_MS = 24 * HOUR_MS;
  private static final int READING_COUNT = 240;

  final RandomGenerator random;
  final long startMs;
  final List<Attempt> attempts = new ArrayList<>();
  final int faultIndex;
  int outageCount;

  Trace(RandomGenerator random, long startMs, List<Fault> faults) {
    this.random = random;
    this.startMs = startMs;
    long firstSequence = chooseValue(1, 5_000, 1L << 40);
    long phaseMs = random.nextLong(60_000);
    for (int index = 0; index < READING_COUNT; index++) {
      long trueMs = startMs + phaseMs + index * INTERVAL_MS + random.nextLong(50);
      Reading reading =
          new Reading(
              0,
              firstSequence + index,
              trueMs,
              random.nextLong(5_000),
              random.nextLong(228_000, 232_000));
      attempts.add(new Attempt(index, trueMs, reading, trueMs + random.nextLong(5, 250)));
    }
    faultIndex = random.nextInt(60, 140);
    outageCount = random.nextInt(8, 50);
    faults.forEach(fault -> fault.applyTo(this));
  }

  List<Attempt> listByArrival() {
    return attempts.stream()
        .sorted(Comparator.comparingLong(attempt -> attempt.arrivalMs))
        .toList();
  }

  /**
   * Returns the attempts of the measurements from {@code startIndex} to before {@code endIndex}.
   */
  List<Attempt> listRange(int startIndex, int endIndex) {
    return attempts.stream()
        .filter(attempt -> attempt.index >= startIndex && attempt.index < endIndex)
        .toList();
  }

  /** Returns the attempts of an outage that contains {@link #faultIndex}. */
  List<Attempt> listOutage() {
    int startIndex = faultIndex - outageCount / 2;
    return listRange(startIndex, startIndex + outageCount);
  }

  List<Attempt> listSuffix() {
    return listRange(faultIndex, READING_COUNT);
  }

  Attempt getFaultAttempt() {
    return attempts.get(faultIndex);
  }

  long chooseValue(long... values) {
    return values[random.nextInt(values.length)];
  }

  <T> List<T> sampleElements(List<T> elements, int count) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, count);
  }
}
