package io.tieline.store;

import java.util.Arrays;
import java.util.List;

/** Brings rows into the order of a segment. */
public final class RowSorter implements RowSource {
  private static final int MIN_DIGIT_BITS = 4;
  private static final int MAX_DIGIT_BITS = 16;

  private final Rows rows;
  private int[] order;
  private long[] keys;
  private int position;

  /** {@code rows} must not change until all have been read. */
  public RowSorter(Rows rows) {
    this.rows = rows;
    order = new int[rows.getCount()];
    keys = new long[order.length];
    long differingBits = 0;
    for (int row = 0; row < order.length; row++) {
      order[row] = row;
      keys[row] = rows.getSeries(row);
      differingBits |= keys[row] ^ keys[0];
    }
    int digitBits =
        Math.clamp(BitWriter.computeWidth(order.length), MIN_DIGIT_BITS, MAX_DIGIT_BITS);
    int digitMask = (1 << digitBits) - 1;
    while (differingBits != 0) {
      int shift = Long.numberOfTrailingZeros(differingBits);
      sortByDigit(shift, digitMask);
      differingBits &= ~((long) digitMask << shift);
    }
    for (int start = 0; start < order.length; ) {
      start = sortSeries(start);
    }
  }

  /** Returns all rows of {@code batches}. */
  public static RowSource sortBatches(List<? extends RowBatch> batches) {
    int positionCount = batches.stream().mapToInt(RowBatch::getPositionCount).sum();
    Rows rows = new Rows();
    for (RowBatch batch : batches) {
      batch.readRows(0, batch.getPositionCount(), rows);
      rows.ensureCapacity(positionCount);
    }
    return new RowSorter(rows);
  }

  /** One stable pass of a radix sort by series. */
  private void sortByDigit(int shift, int digitMask) {
    int[] positions = new int[digitMask + 2];
    for (long key : keys) {
      positions[((int) (key >>> shift) & digitMask) + 1]++;
    }
    for (int digit = 0; digit < digitMask; digit++) {
      positions[digit + 1] += positions[digit];
    }
    int[] sortedOrder = new int[order.length];
    long[] sortedKeys = new long[order.length];
    for (int index = 0; index < order.length; index++) {
      int target = positions[(int) (keys[index] >>> shift) & digitMask]++;
      sortedOrder[target] = order[index];
      sortedKeys[target] = keys[index];
    }
    order = sortedOrder;
    keys = sortedKeys;
  }

  /** Sorts the series at {@code start}, which usually is in order, and returns its end. */
  private int sortSeries(int start) {
    boolean sorted = true;
    int end = start + 1;
    for (; end < order.length && keys[end] == keys[start]; end++) {
      sorted &= rows.compareRow(order[end - 1], rows, order[end]) <= 0;
    }
    if (!sorted) {
      int[] seriesOrder =
          Arrays.stream(order, start, end)
              .boxed()
              .sorted((row, otherRow) -> rows.compareRow(row, rows, otherRow))
              .mapToInt(Integer::intValue)
              .toArray();
      System.arraycopy(seriesOrder, 0, order, start, end - start);
    }
    return end;
  }

  @Override
  public boolean readRows(Rows output) {
    int start = position;
    for (int end = Math.min(order.length, start + PageFormat.MAX_ROW_COUNT);
        position < end;
        position++) {
      output.addRows(rows, order[position], order[position] + 1);
    }
    return position > start;
  }
}
