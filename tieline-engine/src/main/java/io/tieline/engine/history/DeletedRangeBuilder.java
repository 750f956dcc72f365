package io.tieline.engine.history;

import io.tieline.store.RowSource;
import io.tieline.store.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Folds expiring readings into their sources' deleted ranges. A range ends at every missing
 * reading, so that the backfill of an old outage is still saved. Above a limit per source, the
 * shortest gaps are closed; that can only turn a new reading into an expired one.
 *
 * <p>A range also ends between a past timestamp and a future one. Otherwise one reading from a fast
 * clock would make it cover the times of readings that the source has yet to send.
 */
final class DeletedRangeBuilder implements RowSource {
  static final int MAX_RANGE_COUNT = 16;

  /** Bounds the memory for one source. */
  private static final int MAX_PENDING_COUNT = 4096;

  /** With fewer steps between readings, a missing reading could be taken for the usual step. */
  private static final int MIN_STEP_COUNT = 8;

  /** One call of {@link #readRows} ends after the series that reaches this many rows. */
  private static final int MIN_OUTPUT_ROW_COUNT = 256;

  private static final class Cursor {
    static final long END = Long.MAX_VALUE;

    final Rows rows = new Rows();
    int row;
    private final RowSource source;

    Cursor(RowSource source) {
      this.source = source;
    }

    long peekSeries() {
      if (row == rows.getCount()) {
        row = 0;
        if (!source.readRows(rows.clear())) {
          return END;
        }
      }
      return rows.getSeries(row);
    }
  }

  private final Cursor formerRanges;
  private final Cursor readings;
  private final long futureFromMs;
  private final LongPredicate endedSeriesCheck;
  private List<DeletedRange> ranges = new ArrayList<>();

  /**
   * Every row of the inputs was saved before {@code deletedBeforeMs}. The ranges of a series that
   * {@code endedSeriesCheck} accepts are dropped.
   */
  DeletedRangeBuilder(
      RowSource formerRanges,
      RowSource readings,
      long deletedBeforeMs,
      LongPredicate endedSeriesCheck) {
    this.formerRanges = new Cursor(formerRanges);
    this.readings = new Cursor(readings);
    futureFromMs = deletedBeforeMs + FastClocks.MAX_LEAD_MS;
    this.endedSeriesCheck = endedSeriesCheck;
  }

  @Override
  public boolean readRows(Rows output) {
    int startCount = output.getCount();
    while (output.getCount() - startCount < MIN_OUTPUT_ROW_COUNT) {
      long series = Math.min(formerRanges.peekSeries(), readings.peekSeries());
      if (series == Cursor.END) {
        break;
      }
      buildRanges(series);
      if (!endedSeriesCheck.test(series)) {
        ranges.sort(DeletedRange::compareAsRow);
        ranges.forEach(range -> range.encodeRow(series, output));
      }
    }
    return output.getCount() > startCount;
  }

  private void buildRanges(long series) {
    ranges.clear();
    while (formerRanges.peekSeries() == series) {
      ranges.add(DeletedRange.decodeRow(formerRanges.rows, formerRanges.row++));
    }
    while (readings.peekSeries() == series) {
      appendRange(DeletedRange.createForReading(readings.rows, readings.row++), 0);
      if (ranges.size() >= MAX_PENDING_COUNT) {
        compactRanges();
      }
    }
    compactRanges();
  }

  private void appendRange(DeletedRange range, long stepMs) {
    if (!ranges.isEmpty()) {
      DeletedRange last = ranges.getLast();
      // A range that lies within the last one is a late reading in a gap that was closed.
      if (last.isContinuedBy(range, stepMs)
          && isInFuture(last) == isInFuture(range)
          && (last.hasSequences() || range.minTimestampMs() >= last.minTimestampMs())) {
        ranges.set(
            ranges.size() - 1,
            last.mergeWith(range, last.hasSequences() || stepMs == 0 ? last.stepMs() : stepMs));
        return;
      }
    }
    ranges.add(range);
  }

  private void compactRanges() {
    List<DeletedRange> sorted = ranges;
    sorted.sort(DeletedRange::compareByStart);
    long stepMs = estimateStepMs(sorted);
    ranges = new ArrayList<>(sorted.size());
    for (DeletedRange range : sorted) {
      appendRange(range, stepMs);
    }
    if (ranges.size() > MAX_RANGE_COUNT) {
      closeShortestGaps(ranges);
    }
  }

  private boolean isInFuture(DeletedRange range) {
    return range.maxTimestampMs() >= futureFromMs;
  }

  /** Returns the cost of closing a gap. Only one between generations is closed later. */
  private double computeGapMs(DeletedRange range, DeletedRange next) {
    double gapMs = range.computeGapMs(next);
    return isInFuture(range) == isInFuture(next) ? gapMs : Math.max(gapMs, Double.MAX_VALUE);
  }

  private void closeShortestGaps(List<DeletedRange> sorted) {
    double[] gapsMs = new double[sorted.size() - 1];
    Arrays.setAll(gapsMs, index -> computeGapMs(sorted.get(index), sorted.get(index + 1)));
    double[] sortedGapsMs = gapsMs.clone();
    Arrays.sort(sortedGapsMs);
    int closedCount = sorted.size() - MAX_RANGE_COUNT;
    double limitMs = sortedGapsMs[closedCount - 1];
    // Of the gaps that equal the limit, the first ones are closed.
    int equalCount = 1;
    while (equalCount < closedCount && sortedGapsMs[closedCount - 1 - equalCount] == limitMs) {
      equalCount++;
    }
    ranges = new ArrayList<>(MAX_RANGE_COUNT);
    ranges.add(sorted.getFirst());
    for (int index = 0; index < gapsMs.length; index++) {
      DeletedRange range = sorted.get(index + 1);
      boolean closes = gapsMs[index] < limitMs || (gapsMs[index] == limitMs && equalCount-- > 0);
      ranges.add(closes ? ranges.removeLast().mergeWith(range, range.stepMs()) : range);
    }
  }

  /**
   * Returns the usual time between the readings without sequences: the lower median of the gaps.
   */
  private static long estimateStepMs(List<DeletedRange> sorted) {
    long[] stepsMs = new long[sorted.size()];
    int stepCount = 0;
    long formerStepMs = Long.MAX_VALUE;
    for (int index = 0; index < sorted.size() && !sorted.get(index).hasSequences(); index++) {
      DeletedRange range = sorted.get(index);
      double gapMs = index == 0 ? 0 : sorted.get(index - 1).computeGapMs(range);
      if (range.stepMs() > 0) {
        formerStepMs = range.stepMs();
      } else if (gapMs > 0 && Double.isFinite(gapMs)) {
        stepsMs[stepCount++] = (long) gapMs;
      }
    }
    Arrays.sort(stepsMs, 0, stepCount);
    long medianMs = stepCount == 0 ? 0 : stepsMs[(stepCount - 1) / 2];
    return stepCount >= MIN_STEP_COUNT
        ? medianMs
        : formerStepMs == Long.MAX_VALUE ? 0 : formerStepMs;
  }
}
