package io.tieline.engine.recording;

import io.tieline.store.Rows;

/**
 * The row of one view and interval. Its series is the {@linkplain EventRows#computeKey key} of the
 * view's address. Each field has three columns, which are absent if it had no value: the mean, its
 * distance from the minimum, and its distance from the maximum.
 */
public final class SampleRows {
  /** The interval of a view that links only sources. */
  public static final long LEAF_INTERVAL_MS = 60_000;

  /** The interval of a view that links views. */
  public static final long INTERVAL_MS = 10_000;

  public static final int END = Rows.SAVED;
  public static final int START = Rows.TIMESTAMP;

  /** The ordinal of the worst {@code ViewStatus}. A stale row has no further columns. */
  public static final int STATUS = 2;

  private static final int COLUMNS_PER_FIELD = 3;

  private SampleRows() {}

  public static int getMeanColumn(int field) {
    return STATUS + 1 + COLUMNS_PER_FIELD * field;
  }

  public static void setField(long[] columns, int field, long minimum, long mean, long maximum) {
    int column = getMeanColumn(field);
    columns[column] = mean;
    columns[column + 1] = mean == Rows.ABSENT ? Rows.ABSENT : mean - minimum;
    columns[column + 2] = mean == Rows.ABSENT ? Rows.ABSENT : maximum - mean;
  }

  public static long getMinimum(Rows rows, int row, int field) {
    return rows.get(row, getMeanColumn(field)) - rows.get(row, getMeanColumn(field) + 1);
  }

  public static long getMaximum(Rows rows, int row, int field) {
    return rows.get(row, getMeanColumn(field)) + rows.get(row, getMeanColumn(field) + 2);
  }
}
