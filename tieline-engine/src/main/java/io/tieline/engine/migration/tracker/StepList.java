package io.tieline.engine.migration.tracker;

import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;

/**
 * A decoded, non-empty range of a history; a reusable work area.
 *
 * <p>It is a first saved sequence, and entries that each lead to further saved sequences by a
 * number of equal steps. Only an {@link #UNKNOWN} step may have saved sequences inside it. A
 * counter without gaps is thus one entry, and so are timestamps with a constant step.
 */
final class StepList {
  /** No sequence inside the step was saved. */
  static final int EXACT = 0;

  /** Like {@link #EXACT}, for a gap between counters that may have lasted a minute or more. */
  static final int LONG_GAP = 1;

  /** The history no longer says which sequences inside the step were saved. */
  static final int UNKNOWN = 2;

  /** The most entries into which {@link #insertSequence} splits one. */
  private static final int MAX_SPLIT_COUNT = 4;

  /** What a list says about a sequence. */
  enum Membership {
    SAVED,
    MISSING,
    UNDECIDABLE
  }

  private long[] steps = new long[64];
  private long[] repeatCounts = new long[64];
  private byte[] kinds = new byte[64];
  private int count;
  private long first;
  private long last;

  /** The entry that {@link #findSequence} stopped at, or -1 below {@link #first}. */
  private int foundIndex;

  private long foundStart;

  void reset(long firstSequence) {
    count = 0;
    first = firstSequence;
    last = firstSequence;
  }

  long getFirst() {
    return first;
  }

  long getLast() {
    return last;
  }

  int getCount() {
    return count;
  }

  int getKind(int index) {
    return kinds[index];
  }

  long getStep(int index) {
    return steps[index];
  }

  /** Returns the distance between the sequences before and after an entry. */
  long getSpan(int index) {
    return steps[index] * repeatCounts[index];
  }

  /** Returns the shortest {@link #EXACT} step, up to {@code limit}. */
  long findShortestStep(long limit) {
    long shortestStep = limit;
    for (int index = 0; index < count; index++) {
      shortestStep = kinds[index] == EXACT ? Math.min(shortestStep, steps[index]) : shortestStep;
    }
    return shortestStep;
  }

  /**
   * Copies the last {@link #EXACT} steps of at most {@code maxStep}, newest first, and counts them.
   */
  int copyLastSteps(int maxStep, int[] destination) {
    int stepCount = 0;
    for (int index = count - 1;
        index >= 0 && kinds[index] == EXACT && steps[index] <= maxStep;
        index--) {
      for (long repeat = 0;
          repeat < repeatCounts[index] && stepCount < destination.length;
          repeat++) {
        destination[stepCount++] = (int) steps[index];
      }
    }
    return stepCount;
  }

  /** Adds steps above the last sequence. Only {@link #EXACT} steps may be repeated. */
  void appendSteps(int kind, long step, long repeatCount) {
    if (step == 0 || repeatCount == 0) {
      return;
    }
    last += step * repeatCount;
    int newKind = kind == LONG_GAP && step == 1 ? EXACT : kind;
    boolean sameKind = count > 0 && kinds[count - 1] == newKind;
    if (sameKind && newKind == UNKNOWN) {
      steps[count - 1] += step;
    } else if (sameKind && newKind == EXACT && steps[count - 1] == step) {
      repeatCounts[count - 1] += repeatCount;
    } else {
      ensureCapacity(count + 1);
      kinds[count] = (byte) newKind;
      steps[count] = step;
      repeatCounts[count++] = repeatCount;
    }
  }

  /** Adds the entries of {@code other}, which starts at the last sequence. */
  void appendList(StepList other) {
    for (int index = 0; index < other.count; index++) {
      appendSteps(other.kinds[index], other.steps[index], other.repeatCounts[index]);
    }
  }

  void removeLastStep() {
    last -= steps[count - 1];
    if (--repeatCounts[count - 1] == 0) {
      count--;
    }
  }

  void removeLastEntry() {
    last -= getSpan(--count);
  }

  /** Looks up a {@code sequence} that is not above the last one. */
  Membership findSequence(long sequence) {
    foundIndex = count;
    foundStart = last;
    while (foundStart > sequence && --foundIndex >= 0) {
      foundStart -= getSpan(foundIndex);
    }
    if (foundStart >= sequence) {
      return foundStart == sequence ? Membership.SAVED : Membership.MISSING;
    }
    if (kinds[foundIndex] == UNKNOWN) {
      return Membership.UNDECIDABLE;
    }
    return (sequence - foundStart) % steps[foundIndex] == 0 ? Membership.SAVED : Membership.MISSING;
  }

  /** Returns the length of the step in which {@link #findSequence} found a missing sequence. */
  long getFoundStep() {
    return foundIndex < 0 ? Long.MAX_VALUE : steps[foundIndex];
  }

  /** Returns the step of the entry after the found one; without one, {@link #getFoundStep}. */
  long getNextStep() {
    return foundIndex + 1 < count ? steps[foundIndex + 1] : getFoundStep();
  }

  /**
   * Adds the {@code sequence} that {@link #findSequence} has just reported missing. The parts of a
   * split step keep its kind; a step below the first sequence gets {@code lowestKind}.
   */
  void insertSequence(long sequence, int lowestKind) {
    int suffixIndex = foundIndex + 1;
    int endIndex = count + MAX_SPLIT_COUNT;
    ensureCapacity(endIndex);
    for (int index = count - 1; index >= suffixIndex; index--) {
      kinds[index + MAX_SPLIT_COUNT] = kinds[index];
      steps[index + MAX_SPLIT_COUNT] = steps[index];
      repeatCounts[index + MAX_SPLIT_COUNT] = repeatCounts[index];
    }
    if (foundIndex < 0) {
      long step = first - sequence;
      reset(sequence);
      appendSteps(lowestKind, step, 1);
    } else {
      splitFoundEntry(sequence - foundStart);
    }
    for (int index = suffixIndex + MAX_SPLIT_COUNT; index < endIndex; index++) {
      appendSteps(kinds[index], steps[index], repeatCounts[index]);
    }
  }

  private void splitFoundEntry(long distance) {
    int kind = kinds[foundIndex];
    long step = steps[foundIndex];
    long repeatCount = repeatCounts[foundIndex];
    count = foundIndex;
    last = foundStart;
    appendSteps(kind, step, distance / step);
    appendSteps(kind, distance % step, 1);
    appendSteps(kind, step - distance % step, 1);
    appendSteps(kind, step, repeatCount - distance / step - 1);
  }

  /**
   * Makes the {@link #EXACT} entries unknown whose step is from {@code minStep} to {@code maxStep}
   * and is repeated at most {@code maxRepeatCount} times, which merges adjacent ones.
   */
  void dropSteps(long minStep, long maxStep, long maxRepeatCount) {
    int oldCount = count;
    reset(first);
    for (int index = 0; index < oldCount; index++) {
      if (kinds[index] == EXACT
          && steps[index] >= minStep
          && steps[index] <= maxStep
          && repeatCounts[index] <= maxRepeatCount) {
        appendSteps(UNKNOWN, getSpan(index), 1);
      } else {
        appendSteps(kinds[index], steps[index], repeatCounts[index]);
      }
    }
  }

  void encodeEntry(int index, WireWriter output) {
    EntryCursor.writeEntry(kinds[index], steps[index], repeatCounts[index], output);
  }

  private void ensureCapacity(int entryCount) {
    if (entryCount > steps.length) {
      steps = Arrays.copyOf(steps, 2 * entryCount);
      repeatCounts = Arrays.copyOf(repeatCounts, 2 * entryCount);
      kinds = Arrays.copyOf(kinds, 2 * entryCount);
    }
  }
}
