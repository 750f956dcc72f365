package io.tieline.store;

import java.util.Arrays;

/**
 * A table of fixed length with 32 bits per value, which are its distance from the first one of its
 * column. Writing rows in a random order is bound by memory traffic, which this halves. The few rows
 * that do not fit go to an ordinary table.
 */
final class CompactRows {
  /** Small arrays are young objects for the collector. */
  private static final int CHUNK_SHIFT = 12;

  private static final int CHUNK_MASK = (1 << CHUNK_SHIFT) - 1;
  private static final int ABSENT = Integer.MIN_VALUE;

  /** A row starts with the high word of its series, or else with the complement of its index here. */
  private final Rows wideRows = new Rows();

  private final int[][] chunks;
  private final int stride;

  /** By index in a row. */
  private final long[] references;

  /** Keeps the compiler from removing the loads of {@link #setRows}. */
  @SuppressWarnings("UnusedVariable")
  private int loadedSum;

  CompactRows(int rowCount, int columnCount) {
    stride = 1 + columnCount;
    references = new long[stride];
    Arrays.fill(references, Rows.ABSENT);
    chunks = new int[Math.ceilDiv(rowCount, CHUNK_MASK + 1)][];
    Arrays.setAll(chunks, chunk -> new int[stride * Math.min(CHUNK_MASK + 1, rowCount - (chunk << CHUNK_SHIFT))]);
  }

  /** Copies each row {@code i} of {@code rows} to the index {@code destinations[start + i]}. */
  void setRows(Rows rows, int[] destinations, int start) {
    // Loading the destinations first overlaps their cache misses.
    int sum = 0;
    for (int index = start; index < start + rows.getCount(); index++) {
      int[] chunk = chunks[destinations[index] >>> CHUNK_SHIFT];
      int offset = (destinations[index] & CHUNK_MASK) * stride;
      sum += chunk[offset] + chunk[offset + stride - 1];
    }
    loadedSum = sum;
    for (int row = 0; row < rows.getCount(); row++) {
      int[] chunk = chunks[destinations[start + row] >>> CHUNK_SHIFT];
      int offset = (destinations[start + row] & CHUNK_MASK) * stride;
      if (rows.stride != stride || !tryPackRow(rows.values, row * stride, chunk, offset)) {
        chunk[offset] = ~wideRows.getCount();
        wideRows.addRows(rows, row, row + 1);
        adoptReferences(rows, row);
      }
    }
  }

  private boolean tryPackRow(long[] values, int valueOffset, int[] chunk, int offset) {
    long series = values[valueOffset];
    chunk[offset] = (int) (series >> Integer.SIZE);
    boolean fits = series >= 0 && (int) series == 0;
    for (int index = 1; index < stride; index++) {
      long value = values[valueOffset + index];
      long distance = value - references[index];
      chunk[offset + index] = value == Rows.ABSENT ? ABSENT : (int) distance;
      fits &= value == Rows.ABSENT || (distance > ABSENT && distance <= Integer.MAX_VALUE && references[index] != Rows.ABSENT);
    }
    return fits;
  }

  private void adoptReferences(Rows rows, int row) {
    for (int index = 1; index < stride; index++) {
      references[index] = references[index] == Rows.ABSENT ? rows.get(row, index - 1) : references[index];
    }
  }

  long getSeries(int row) {
    int first = chunks[row >>> CHUNK_SHIFT][(row & CHUNK_MASK) * stride];
    return first < 0 ? wideRows.getSeries(~first) : (long) first << Integer.SIZE;
  }

  /** Appends the rows from {@code start} up to {@code end}. */
  void readRows(int start, int end, Rows output) {
    output.ensureColumnCount(Math.max(stride - 1, wideRows.getColumnCount()));
    int firstRow = output.addUnsetRows(end - start) - start;
    long[] values = output.values;
    for (int row = start; row < end; row++) {
      int[] chunk = chunks[row >>> CHUNK_SHIFT];
      int offset = (row & CHUNK_MASK) * stride;
      if (chunk[offset] < 0) {
        output.setRow(firstRow + row, wideRows, ~chunk[offset]);
        continue;
      }
      int valueOffset = (firstRow + row) * output.stride;
      values[valueOffset] = (long) chunk[offset] << Integer.SIZE;
      for (int index = 1; index < output.stride; index++) {
        int distance = index < stride ? chunk[offset + index] : ABSENT;
        values[valueOffset + index] = distance == ABSENT ? Rows.ABSENT : references[index] + distance;
      }
    }
  }
}
