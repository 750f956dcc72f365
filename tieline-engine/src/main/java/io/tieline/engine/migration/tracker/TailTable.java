package io.tieline.engine.migration.tracker;

import static io.tieline.engine.migration.tracker.StepRings.MAX_STEP;
import static io.tieline.engine.migration.tracker.StepRings.SENTINEL;
import static io.tieline.engine.migration.tracker.StepRings.STEP_COUNT;

/**
 * Converts the newest steps of a source's active history to and from the form that {@link
 * TailEditor} updates.
 *
 * <p>With counters the tail is a run of steps of 1, apart from a gap window, and the common event
 * changes only the source's row. With timestamps as sequences it is a run followed by a ring of the
 * latest 16 steps. The common event shifts its step into the ring, and the oldest step into the
 * run. That run is exact if its step is constant. With jitter it takes every step of the usual
 * length, and only its ends stay known. Any other step leaves the ring for the pages, as a gap.
 *
 * <p>Irregular steps that must stay exact, as in a backlog, move to the pages a ring at a time.
 */
final class TailTable {
  /** The sequence after the head; or, for a source with a ring, a {@link RingControl}. */
  static final int CONTROL = 0;

  static final int GENERATION = 1;
  static final int HEAD_TIMESTAMP_MS = 2;
  static final int ROW_LENGTH = 3;

  /** More equal steps in succession are a constant step rather than jitter, and stay exact. */
  static final int MAX_JITTER_REPEAT_COUNT = 8;

  /**
   * The run of a fast source with irregular steps takes those this near the usual one. The jitter
   * of timers and networks does not shrink with the reporting interval.
   */
  private static final int MAX_JITTER_MS = 200;

  /** The fewest steps from which the usual one is learned and the kind of run is chosen. */
  private static final int MIN_SAMPLE_COUNT = 9;

  /**
   * Fast sources keep exact steps, because their rings would not outlast a retry. Events of format
   * version 2 drop those steps if a partition has more such sources than this.
   */
  static final int MAX_EXACT_FAST_SOURCE_COUNT = 8192;

  /** A source with a shorter usual step keeps exact steps even then. */
  private static final int MIN_LOSSY_STEP_MS = 25;

  private final SummaryTable summaries;
  private final StepRings rings;
  private final int[] ringSteps = new int[STEP_COUNT];
  private final UsualStepEstimator estimator = new UsualStepEstimator(STEP_COUNT);
  private long wallClockMs;
  private boolean allDelayed;
  private boolean limitsFastSources;

  TailTable(SummaryTable summaries, StepRings rings) {
    this.summaries = summaries;
    this.rings = rings;
  }

  /** With {@code batchDelayed}, every event counts as delayed, and so keeps its steps exact. */
  void startBatch(long batchWallClockMs, boolean batchDelayed, int formatVersion) {
    limitsFastSources = formatVersion < 3;
    wallClockMs = batchWallClockMs;
    allDelayed = batchDelayed;
  }

  static long getHeadSequence(long[] row, int offset) {
    return row[offset + CONTROL] < 0 ? row[offset + HEAD_TIMESTAMP_MS] : row[offset + CONTROL] - 1;
  }

  /** Sets the generation and head of the active {@code history}. */
  static void loadHead(long[] row, int offset, History history) {
    history.generation = row[offset + GENERATION];
    history.setHead(getHeadSequence(row, offset), row[offset + HEAD_TIMESTAMP_MS]);
  }

  /** Decodes the tail of the active {@code history}, whose head is loaded. */
  void loadTail(long[] row, int offset, int handle, History history, StepList tail) {
    long control = row[offset + CONTROL];
    tail.reset(history.tailStart);
    long runSpan = history.getHeadSequence() - history.tailStart;
    if (control >= 0) {
      loadCounterTail(summaries.getGapWindow(handle), history.getHeadSequence(), tail);
      return;
    }
    history.clockOffset = RingControl.getClockOffset(control);
    history.delayedSample = (control & RingControl.DELAYED_SAMPLE) != 0;
    for (int index = 0; index < STEP_COUNT; index++) {
      int step = rings.getStep(handle, index);
      ringSteps[index] = step == SENTINEL ? 0 : step;
      runSpan -= ringSteps[index];
    }
    int minStep = RingControl.getMinRunStep(control);
    if (!RingControl.hasExactRun(control)) {
      tail.appendSteps(StepList.UNKNOWN, runSpan, 1);
    } else if (runSpan > 0) {
      tail.appendSteps(StepList.EXACT, minStep, runSpan / minStep);
    }
    for (int index = STEP_COUNT - 1; index >= 0; index--) {
      tail.appendSteps(StepList.EXACT, ringSteps[index], 1);
    }
  }

  private static void loadCounterTail(long window, long headSequence, StepList tail) {
    long windowStart = tail.getFirst() + (window >>> SummaryTable.WINDOW_BITS);
    for (long bitmap = window & SummaryTable.WINDOW_MASK; bitmap != 0; ) {
      int bitIndex = Long.numberOfTrailingZeros(bitmap);
      int missingCount = Long.numberOfTrailingZeros(~(bitmap >>> bitIndex));
      tail.appendSteps(StepList.EXACT, 1, windowStart + bitIndex - 1 - tail.getLast());
      tail.appendSteps(StepList.EXACT, missingCount + 1, 1);
      bitmap &= -1L << (bitIndex + missingCount);
    }
    tail.appendSteps(StepList.EXACT, 1, headSequence - tail.getLast());
  }

  /** Removes the last step of {@code tail} if a gap window holds it, and returns that, or 0. */
  private static long removeGapWindow(StepList tail) {
    int lastIndex = tail.getCount() - 1;
    if (lastIndex < 0 || tail.getKind(lastIndex) != StepList.EXACT) {
      return 0;
    }
    long step = tail.getStep(lastIndex);
    if (step - 1 > SummaryTable.WINDOW_BITS) {
      return 0;
    }
    tail.removeLastStep();
    return 1L << SummaryTable.WINDOW_BITS | ((1L << (step - 1)) - 1);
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
    rings.clearRing(handle);
    summaries.setGapWindow(handle, 0);
    if (history.hasTimestampHead()) {
      row[offset + CONTROL] = storeTimestampTail(handle, history, tail, timestampMs);
    } else {
      removeExactRun(tail, 1);
      summaries.setGapWindow(handle, removeGapWindow(tail));
      row[offset + CONTROL] = history.getHeadSequence() + 1;
    }
    history.tailStart = tail.getLast();
  }

  /** Returns the row's control value. */
  private long storeTimestampTail(int handle, History history, StepList tail, long timestampMs) {
    int stepCount =
        tail.copyLastSteps(RingControl.computeMaxRingStep(history.usualStepMs), ringSteps);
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
    boolean fast = History.isFastStep(history.usualStepMs);
    if (fast && keepsFastStepsExact(history)) {
      return startSample(handle, history, tail, 0);
    }
    boolean irregular = fast && isIrregular(stepCount, history.usualStepMs);
    int toleranceMs = Math.max(history.usualStepMs / 4, irregular ? MAX_JITTER_MS : 0);
    int minStep = Math.max(history.usualStepMs - toleranceMs, 1);
    int maxStep = Math.min(history.usualStepMs + toleranceMs, MAX_STEP);
    if (irregular) {
      // The source may be slowing down, and a shorter step than this has no room for a reading.
      maxStep = Math.max(maxStep, 2 * history.usualStepMs - toleranceMs);
    }
    // The gaps of a common start leave now, rather than in the same cycle for all sources.
    int keptCount = firstSample ? tail.copyLastSteps(maxStep, ringSteps) : stepCount;
    // Skipped readings and a few irregular ones among constant steps are no jitter.
    if (keptCount == 0
        || history.delayedSample
        || countLongerSteps(stepCount, maxStep) > stepCount / 2
        || countChanges(stepCount, irregular ? maxStep : history.usualStepMs / 2) <= stepCount / 4
        || isDelayed(timestampMs, history.clockOffset, history.usualStepMs)
        || isDelayed(history.getHeadTimestampMs(), history.clockOffset, history.usualStepMs)) {
      return startSample(handle, history, tail, 0);
    }
    fillRing(handle, tail, keptCount);
    if (keptCount == STEP_COUNT) {
      tail.dropSteps(minStep, maxStep, MAX_JITTER_REPEAT_COUNT);
    }
    if (tail.getCount() > 0 && tail.getKind(tail.getCount() - 1) == StepList.UNKNOWN) {
      tail.removeLastEntry();
    }
    return createControl(history, minStep, maxStep);
  }

  private boolean keepsFastStepsExact(History history) {
    return !limitsFastSources
        || history.usualStepMs < MIN_LOSSY_STEP_MS
        || summaries.getFastSourceCount() <= MAX_EXACT_FAST_SOURCE_COUNT
        || wallClockMs - history.getHeadTimestampMs() > MAX_STEP;
  }

  /**
   * Keeps {@code stepCount} steps in a ring without a run, which collects more before it is judged.
   * Their number varies by handle, which spreads that work over eight cycles when all sources start
   * together.
   */
  private long startSample(int handle, History history, StepList tail, int stepCount) {
    fillRing(handle, tail, stepCount);
    rings.setStep(handle, stepCount + handle % (STEP_COUNT + 1 - MIN_SAMPLE_COUNT), SENTINEL);
    if (stepCount == 0) {
      history.clockOffset =
          RingControl.computeClockOffset(history.getHeadTimestampMs() - wallClockMs);
    } else if (history.delayedSample
        || isDelayed(history.getHeadTimestampMs(), history.clockOffset, ringSteps[0])) {
      return createControl(history, 0, 0) | RingControl.DELAYED_SAMPLE;
    }
    return createControl(history, 0, 0);
  }

  private static long createControl(History history, long minRunStep, long maxRunStep) {
    return RingControl.createControl(
        minRunStep,
        maxRunStep,
        RingControl.computeMaxRingStep(history.usualStepMs),
        history.clockOffset);
  }

  /**
   * Moves the last {@code stepCount} steps of {@code tail}, which are in {@link #ringSteps}, to the
   * empty ring.
   */
  private void fillRing(int handle, StepList tail, int stepCount) {
    if (handle >= rings.getCapacity()) {
      rings.setCapacity(summaries.getCapacity());
    }
    for (int index = 0; index < stepCount; index++) {
      tail.removeLastStep();
      rings.setStep(handle, index, ringSteps[index]);
    }
  }

  /** Returns whether the sampled steps are often far from every multiple of {@code usualStepMs}. */
  private boolean isIrregular(int stepCount, int usualStepMs) {
    int toleranceMs = usualStepMs / 8;
    int outlierCount = 0;
    for (int index = 0; index < stepCount; index++) {
      int paddedMs = ringSteps[index] + toleranceMs;
      outlierCount += paddedMs < usualStepMs || paddedMs % usualStepMs > 2 * toleranceMs ? 1 : 0;
    }
    return outlierCount > stepCount / 4;
  }

  private int countLongerSteps(int stepCount, int maxStepMs) {
    int longerCount = 0;
    for (int index = 0; index < stepCount; index++) {
      longerCount += ringSteps[index] > maxStepMs ? 1 : 0;
    }
    return longerCount;
  }

  private boolean isDelayed(long timestampMs, int recentOffset, int stepMs) {
    return allDelayed
        || RingControl.isDelayed(
            timestampMs - wallClockMs, recentOffset, RingControl.computeMaxRingStep(stepMs));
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
}
