package io.tieline.store;

import java.util.Arrays;

/**
 * The rows of the page that is being written, in one array per column. Encoding passes over a
 * column several times, and a page in {@link Rows} exceeds the first-level cache.
 */
final class PageColumns {
  /** This many rows stay in the cache while each of their columns is copied. */
  private static final int STEP_ROW_COUNT = 128;

  final long[] series = new long[PageFormat.MAX_ROW_COUNT];
  private long[][] columns = {};
  private int count;

  int getCount() {
    return count;
  }

  int getColumnCount() {
    return columns.length;
  }

  /** The first {@link #getCount} values are valid. */
  long[] getColumn(int column) {
    return columns[column];
  }

  void clear() {
    count = 0;
  }

  /** Appends the rows from {@code start} up to {@code end}, which must fit in the page. */
  void addRows(Rows rows, int start, int end) {
    while (columns.length < rows.getColumnCount()) {
      columns = Arrays.copyOf(columns, columns.length + 1);
      columns[columns.length - 1] = new long[PageFormat.MAX_ROW_COUNT];
      Arrays.fill(columns[columns.length - 1], Rows.ABSENT);
    }
    for (int column = rows.getColumnCount(); column < columns.length; column++) {
      Arrays.fill(columns[column], count, count + end - start, Rows.ABSENT);
    }
    for (int row = start; row < end; row += STEP_ROW_COUNT) {
      int rowCount = Math.min(STEP_ROW_COUNT, end - row);
      copyValues(rows, row * rows.stride, rowCount, series);
      for (int column = 0; column < rows.getColumnCount(); column++) {
        copyValues(rows, row * rows.stride + 1 + column, rowCount, columns[column]);
      }
      count += rowCount;
    }
  }

  private void copyValues(Rows rows, int firstOffset, int rowCount, long[] destination) {
    long[] table = rows.values;
    int stride = rows.stride;
    int offset = firstOffset;
    for (int index = count, end = count + rowCount; index < end; index++, offset += stride) {
      destination[index] = table[offset];
    }
  }
}
