package io.tieline.engine.recorder;

import io.tieline.api.ActorSchema;
import io.tieline.engine.recording.SampleRows;
import io.tieline.protocol.link.RowLayout;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.store.Rows;

/**
 * The values and the worst status of one view in its present interval. Most fields seldom change,
 * so a poll only compares each with its last value, which is added to the totals when its run ends.
 */
final class IntervalSummary {
  private static final int COUNT = 0;
  private static final int MINIMUM = 1;
  private static final int MAXIMUM = 2;

  /** Holds the bits of a double, because the sum of large values would overflow. */
  private static final int SUM = 3;

  /** The number of polls before the present run. */
  private static final int RUN_START = 4;

  private static final int STRIDE = 5;

  final long series;
  final long intervalMs;
  final int fieldCount;

  /** 0 before the first interval. */
  long startMs;

  /** Until when the last proof keeps the view from being stale. */
  long freshUntilNs = Long.MIN_VALUE;

  /** When the view was last sampled. */
  long sampledNs = Long.MIN_VALUE;

  /** The last value of each field, and then each field's totals. */
  private final long[] values;

  private int pollCount;

  /** The first interval began before the view was sampled here. */
  private ViewStatus status = ViewStatus.STALE;

  IntervalSummary(long series, long intervalMs, int fieldCount) {
    this.series = series;
    this.intervalMs = intervalMs;
    this.fieldCount = fieldCount;
    values = new long[(1 + STRIDE) * fieldCount];
  }

  void addStatus(ViewStatus other) {
    status = other.compareTo(status) > 0 ? other : status;
  }

  void addRow(long[] row) {
    for (int field = 0; field < fieldCount; field++) {
      long value = row[RowLayout.FIRST_FIELD + field];
      if (value != values[field]) {
        finishRun(field);
        values[field] = value;
      }
    }
    pollCount++;
  }

  private void finishRun(int field) {
    int offset = fieldCount + STRIDE * field;
    long value = values[field];
    long length = pollCount - values[offset + RUN_START];
    values[offset + RUN_START] = pollCount;
    if (length > 0 && value != ActorSchema.NULL) {
      boolean first = values[offset + COUNT] == 0;
      values[offset + COUNT] += length;
      values[offset + MINIMUM] = first ? value : Math.min(value, values[offset + MINIMUM]);
      values[offset + MAXIMUM] = first ? value : Math.max(value, values[offset + MAXIMUM]);
      double sum = first ? 0 : Double.longBitsToDouble(values[offset + SUM]);
      values[offset + SUM] = Double.doubleToRawLongBits(sum + (double) value * (double) length);
    }
  }

  /** Returns the interval's columns in {@link SampleRows}, and forgets its values and status. */
  long[] finishInterval() {
    int knownCount = status == ViewStatus.STALE ? 0 : fieldCount;
    long[] columns = new long[SampleRows.getMeanColumn(knownCount)];
    columns[SampleRows.END] = startMs + intervalMs;
    columns[SampleRows.START] = startMs;
    columns[SampleRows.STATUS] = status.ordinal();
    for (int field = 0, offset = fieldCount; field < fieldCount; field++, offset += STRIDE) {
      finishRun(field);
      long count = values[offset + COUNT];
      long minimum = values[offset + MINIMUM];
      long maximum = values[offset + MAXIMUM];
      if (field < knownCount) {
        double sum = Double.longBitsToDouble(values[offset + SUM]);
        long mean =
            count == 0
                ? Rows.ABSENT
                : Math.clamp(Math.round(sum / (double) count), minimum, maximum);
        SampleRows.setField(columns, field, minimum, mean, maximum);
      }
      values[offset + COUNT] = 0;
      values[offset + RUN_START] = 0;
    }
    pollCount = 0;
    status = ViewStatus.FRESH;
    return columns;
  }
}
