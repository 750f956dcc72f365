package io.tieline.engine.sequence;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;

/**
 * The newest steps of each source's active history, in the form that the common event updates.
 *
 * <p>With counters the tail is a run of steps of 1, and the common event changes only the source's
 * row. With timestamps as sequences it is a run followed by a ring of the latest 16 steps. The
 * common event shifts its step into the ring, and the oldest step into the run. That run is exact
 * if its step is constant. With jitter it takes every step of the usual length, and only its ends
 * stay known. Any other step leaves the ring for the pages, as a gap.
 *
 * <p>Irregular steps that must stay exact, as in a backlog, move to the pages a ring at a time.
 */
final class TailTable {
  static final int ROW_LENGTH = 3;

  /** More equal steps in succession are a constant step rather than jitter, and stay exact. */
  static final int MAX_JITTER_REPEAT_COUNT = 8;

  /**
   * The sequence after the head; or, for a source with a ring, {@link #HAS_RING}, three limits and
   * a clock offset.
   */
  private static final int CONTROL = 0;

  private static final int GENERATION = 1;
  static final int HEAD_TIMESTAMP_MS = 2;

  private static final long HAS_RING = Long.MIN_VALUE;

  /** The flag for {@link History#delayedSample}. */
  private static final long DELAYED_SAMPLE = HAS_RING >>> 1;

  /**
   * The run takes the steps from the first limit to the second, and the ring those up to the third.
   */
  private static final int MAX_RUN_STEP_SHIFT = Character.SIZE;

  private static final int MAX_RING_STEP_SHIFT = 2 * Character.SIZE;

  /**
   * The offset is a recent timestamp minus its wall-clock time, in units of 1,024 ms, modulo 2^14.
   */
  private static final int CLOCK_OFFSET_SHIFT = 3 * Character.SIZE;

  private static final int CLOCK_OFFSET_MASK = Short.MAX_VALUE >> 1;
  private static final int CLOCK_OFFSET_UNIT_SHIFT = 10;

  /** A ring is a shift register of unsigned 16-bit steps, newest lowest. Unused steps are 0. */
  private static final int RING_STEP_COUNT = 16;

  /**
   * Marks an unused position of a ring that is still too short to judge. No run takes it, so the
   * event that would shift it out is a rare one. Its position varies by handle, which spreads those
   * events over eight cycles when all sources start together.
   */
  private static final int SENTINEL = Character.MAX_VALUE;

  private static final int MAX_STEP = SENTINEL - 1;

  /** The fewest steps from which the usual one is learned and the kind of run is chosen. */
  private static final int MIN_SAMPLE_COUNT = 9;

  private static final int STEPS_PER_WORD = Long.SIZE / Character.SIZE;
  private static final int RING_LENGTH = RING_STEP_COUNT / STEPS_PER_WORD;
  private static final int OLDEST_STEP_SHIFT = Long.SIZE - Character.SIZE;

  /**
   * A longer step than this many usual ones is an outage. It moves the ring to the pages unchanged,
   * since the writer may resend the events before it much later.
   */
  private static final int MAX_RING_STEP_FACTOR = 4;

  /** A faster source keeps exact steps, because its ring would not outlast a retry. */
  private static final int MIN_LOSSY_STEP_MS = 900;

  /**
   * An event is delayed if its clock offset differs from the recent one by more than this many of
   * the run's longest steps. That holds throughout a backlog or a file, which may come in any
   * order, and twice, and so keeps exact steps. It does not hold for a constant latency or a wrong
   * clock.
   */
  private static final int MAX_DELAY_FACTOR = 5;

  private final int[] ringSteps = new int[RING_STEP_COUNT];
  private final UsualStepEstimator estimator = new UsualStepEstimator(RING_STEP_COUNT);
  private long[] rings = new long[0];
  private long wallClockMs;

  void setWallClockMs(long newWallClockMs) {
    wallClockMs = newWallClockMs;
  }

  boolean isNextEvent(
      long[] row, int offset, int handle, long generation, long sequence, long timestampMs) {
    long control = row[offset + CONTROL];
    long stepMs = timestampMs - row[offset + HEAD_TIMESTAMP_MS];
    if (generation != row[offset + GENERATION]) {
      return false;
    }
    if (sequence == control) {
      // The boundaries of the domains are multiples of 2^32, and so is the control of a new source.
      return (int) sequence != 0 && stepMs >= 0 && stepMs <= TimestampBounds.MAX_STEP_MS;
    }
    return control < 0
        && sequence == timestampMs
        && stepMs > 0
        && stepMs <= (char) (control >>> MAX_RING_STEP_SHIFT)
        && (timestampMs ^ row[offset + HEAD_TIMESTAMP_MS]) < History.MIN_TIME_SEQUENCE
        && canShiftRing(handle, control, timestampMs);
  }

  private boolean canShiftRing(int handle, long control, long timestampMs) {
    int oldestStep = (int) (rings[handle * RING_LENGTH + RING_LENGTH - 1] >>> OLDEST_STEP_SHIFT);
    int minStep = (char) control;
    int maxStep = (char) (control >>> MAX_RUN_STEP_SHIFT);
    return (oldestStep == 0 || (oldestStep >= minStep && oldestStep <= maxStep))
        && (minStep == maxStep || !isDelayed(timestampMs, extractClockOffset(control), maxStep));
  }

  private static int extractClockOffset(long control) {
    return (int) (control >>> CLOCK_OFFSET_SHIFT) & CLOCK_OFFSET_MASK;
  }

  private int computeClockOffset(long timestampMs) {
    return (int) ((timestampMs - wallClockMs) >> CLOCK_OFFSET_UNIT_SHIFT) & CLOCK_OFFSET_MASK;
  }

  private boolean isDelayed(long timestampMs, int recentOffset, long maxStepMs) {
    long tolerance = (MAX_DELAY_FACTOR * maxStepMs) >> CLOCK_OFFSET_UNIT_SHIFT;
    return ((computeClockOffset(timestampMs) - recentOffset + tolerance) & CLOCK_OFFSET_MASK)
        > 2 * tolerance;
  }

  /** A sample has no run, so the event's own step sets the tolerance. */
  private boolean isDelayedInSample(long timestampMs, int recentOffset, long stepMs) {
    return isDelayed(timestampMs, recentOffset, Math.max(stepMs, MIN_LOSSY_STEP_MS));
  }

  void recordNextEvent(long[] row, int offset, int handle, long timestampMs) {
    if (row[offset + CONTROL] >= 0) {
      row[offset + CONTROL]++;
    } else {
      long control = row[offset + CONTROL];
      long carry = timestampMs - row[offset + HEAD_TIMESTAMP_MS];
      if ((int) control == 0
          && isDelayedInSample(timestampMs, extractClockOffset(control), carry)) {
        row[offset + CONTROL] |= DELAYED_SAMPLE;
      }
      for (int index = 0; index < RING_LENGTH; index++) {
        long word = rings[handle * RING_LENGTH + index];
        rings[handle * RING_LENGTH + index] = word << Character.SIZE | carry;
        carry = word >>> OLDEST_STEP_SHIFT;
      }
    }
    row[offset + HEAD_TIMESTAMP_MS] = timestampMs;
  }

  /** Returns whether an event repeats the head of the active history. */
  static boolean isHeadEvent(
      long[] row, int offset, long generation, long sequence, long timestampMs) {
    return timestampMs == row[offset + HEAD_TIMESTAMP_MS]
        && sequence == getHeadSequence(row, offset)
        && generation == row[offset + GENERATION];
  }

  private static long getHeadSequence(long[] row, int offset) {
    return row[offset + CONTROL] < 0 ? row[offset + HEAD_TIMESTAMP_MS] : row[offset + CONTROL] - 1;
  }

  /** Reads from each cache line of the rings of {@code handles}, which may be invalid. */
  long sampleRings(long[] handles, int count) {
    long sum = 0;
    for (int index = 0; index < count && rings.length > 0; index++) {
      if (handles[index] >= 0 && handles[index] < rings.length / RING_LENGTH) {
        int ringOffset = (int) handles[index] * RING_LENGTH;
        sum += rings[ringOffset] + rings[ringOffset + RING_LENGTH - 1];
      }
    }
    return sum;
  }

  /** Sets the generation and head of the active {@code history}, and decodes its tail. */
  void loadTail(long[] row, int offset, int handle, History history, StepList tail) {
    long control = row[offset + CONTROL];
    history.generation = row[offset + GENERATION];
    history.setHead(getHeadSequence(row, offset), row[offset + HEAD_TIMESTAMP_MS]);
    tail.reset(history.tailStart);
    long runSpan = history.getHeadSequence() - history.tailStart;
    if (control >= 0) {
      tail.appendSteps(StepList.EXACT, 1, runSpan);
      return;
    }
    history.clockOffset = extractClockOffset(control);
    history.delayedSample = (control & DELAYED_SAMPLE) != 0;
    for (int index = 0; index < RING_STEP_COUNT; index++) {
      long word = rings[handle * RING_LENGTH + index / STEPS_PER_WORD];
      int step = (char) (word >>> (index % STEPS_PER_WORD * Character.SIZE));
      ringSteps[index] = step == SENTINEL ? 0 : step;
      runSpan -= ringSteps[index];
    }
    int minStep = (char) control;
    if (minStep != (char) (control >>> MAX_RUN_STEP_SHIFT)) {
      tail.appendSteps(StepList.UNKNOWN, runSpan, 1);
    } else if (runSpan > 0) {
      tail.appendSteps(StepList.EXACT, minStep, runSpan / minStep);
    }
    for (int index = RING_STEP_COUNT - 1; index >= 0; index--) {
      tail.appendSteps(StepList.EXACT, ringSteps[index], 1);
    }
  }

  /**
   * Moves the newest steps from {@code tail} to the row and the ring, and sets the tail's start in
   * the active {@code history}. The steps that remain in {@code tail} belong in the pages.
   *
   * @param timestampMs that of the event that changed the tail
   */
  void storeTail(
      long[] row, int offset, int handle, History history, StepList tail, long timestampMs) {
    row[offset + GENERATION] = history.generation;
    row[offset + HEAD_TIMESTAMP_MS] = history.getHeadTimestampMs();
    clearRing(handle);
    if (history.hasTimestampHead()) {
      row[offset + CONTROL] = storeTimestampTail(handle, history, tail, timestampMs);
    } else {
      removeExactRun(tail, 1);
      row[offset + CONTROL] = history.getHeadSequence() + 1;
    }
    history.tailStart = tail.getLast();
  }

  /** Returns the row's control value. */
  private long storeTimestampTail(int handle, History history, StepList tail, long timestampMs) {
    int stepCount = tail.copyLastSteps(getMaxRingStep(history), ringSteps);
    if (stepCount < MIN_SAMPLE_COUNT) {
      if (stepCount == 0 && tail.getCount() == 1) {
        UsualStepEstimator.recordSlowerSteps(history, wallClockMs);
      }
      return startSample(handle, history, tail, stepCount);
    }
    boolean firstSample = history.usualStepMs == 0;
    estimator.updateUsualStep(history, ringSteps, stepCount, wallClockMs);
    if (countChanges(stepCount, MAX_STEP) == 0) {
      fillRing(handle, tail, stepCount);
      removeExactRun(tail, ringSteps[0]);
      return createControl(history, ringSteps[0], ringSteps[0]);
    }
    int maxStep = Math.min(history.getMaxUsualStepMs(), MAX_STEP);
    // The gaps of a common start leave now, rather than in the same cycle for all sources.
    int keptCount = firstSample ? tail.copyLastSteps(maxStep, ringSteps) : stepCount;
    // Skipped readings and a few irregular ones among constant steps are no jitter.
    if (keptCount == 0
        || history.delayedSample
        || history.usualStepMs < MIN_LOSSY_STEP_MS
        || countChanges(stepCount, history.usualStepMs / 2) <= stepCount / 4
        || isDelayed(timestampMs, history.clockOffset, maxStep)
        || isDelayed(history.getHeadTimestampMs(), history.clockOffset, maxStep)) {
      return startSample(handle, history, tail, 0);
    }
    fillRing(handle, tail, keptCount);
    if (keptCount == RING_STEP_COUNT) {
      tail.dropSteps(history.getMinUsualStepMs(), maxStep, MAX_JITTER_REPEAT_COUNT);
    }
    if (tail.getCount() > 0 && tail.getKind(tail.getCount() - 1) == StepList.UNKNOWN) {
      tail.removeLastEntry();
    }
    return createControl(history, history.getMinUsualStepMs(), maxStep);
  }

  /**
   * Keeps {@code stepCount} steps in a ring without a run, which collects more before it is judged.
   */
  private long startSample(int handle, History history, StepList tail, int stepCount) {
    fillRing(handle, tail, stepCount);
    setRingStep(handle, stepCount + handle % (RING_STEP_COUNT + 1 - MIN_SAMPLE_COUNT), SENTINEL);
    if (stepCount == 0) {
      history.clockOffset = computeClockOffset(history.getHeadTimestampMs());
    } else if (history.delayedSample
        || isDelayedInSample(history.getHeadTimestampMs(), history.clockOffset, ringSteps[0])) {
      return createControl(history, 0, 0) | DELAYED_SAMPLE;
    }
    return createControl(history, 0, 0);
  }

  private static long createControl(History history, long minRunStep, long maxRunStep) {
    return HAS_RING
        | (long) history.clockOffset << CLOCK_OFFSET_SHIFT
        | (long) getMaxRingStep(history) << MAX_RING_STEP_SHIFT
        | maxRunStep << MAX_RUN_STEP_SHIFT
        | minRunStep;
  }

  private static int getMaxRingStep(History history) {
    return history.usualStepMs == 0
        ? MAX_STEP
        : Math.min(MAX_RING_STEP_FACTOR * history.usualStepMs, MAX_STEP);
  }

  /**
   * Moves the last {@code stepCount} steps of {@code tail}, which are in {@link #ringSteps}, to the
   * empty ring.
   */
  private void fillRing(int handle, StepList tail, int stepCount) {
    ensureCapacity(handle);
    for (int index = 0; index < stepCount; index++) {
      tail.removeLastStep();
      setRingStep(handle, index, ringSteps[index]);
    }
  }

  private void setRingStep(int handle, int index, long step) {
    rings[handle * RING_LENGTH + index / STEPS_PER_WORD] |=
        step << (index % STEPS_PER_WORD * Character.SIZE);
  }

  /** Counts the steps that differ from their neighbour, by at most {@code maxChangeMs}. */
  private int countChanges(int stepCount, int maxChangeMs) {
    int changeCount = 0;
    for (int index = 1; index < stepCount; index++) {
      int changeMs = Math.abs(ringSteps[index] - ringSteps[index - 1]);
      changeCount += changeMs > 0 && changeMs <= maxChangeMs ? 1 : 0;
    }
    return changeCount;
  }

  private static void removeExactRun(StepList tail, long step) {
    int lastIndex = tail.getCount() - 1;
    if (lastIndex >= 0
        && tail.getKind(lastIndex) == StepList.EXACT
        && tail.getStep(lastIndex) == step) {
      tail.removeLastEntry();
    }
  }

  boolean hasRing(int handle) {
    // A ring is never empty: without a step, it has a sentinel in its first half.
    return handle < rings.length / RING_LENGTH
        && (rings[handle * RING_LENGTH] | rings[handle * RING_LENGTH + 1]) != 0;
  }

  void clearRing(int handle) {
    if (hasRing(handle)) {
      Arrays.fill(rings, handle * RING_LENGTH, (handle + 1) * RING_LENGTH, 0);
    }
  }

  void exportRing(int handle, WireWriter output) {
    for (int index = 0; index < RING_LENGTH; index++) {
      output.writeLong(rings[handle * RING_LENGTH + index]);
    }
  }

  void importRing(int handle, WireReader input) {
    ensureCapacity(handle);
    for (int index = 0; index < RING_LENGTH; index++) {
      rings[handle * RING_LENGTH + index] = input.readLong();
    }
  }

  private void ensureCapacity(int handle) {
    if (handle >= rings.length / RING_LENGTH) {
      rings = Arrays.copyOf(rings, (handle + handle / 8 + 1) * RING_LENGTH);
    }
  }
}
