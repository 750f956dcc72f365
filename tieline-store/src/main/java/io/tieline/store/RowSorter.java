package io.tieline.store;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Brings rows into the order of a segment. It sorts only their series and indexes, and then fetches
 * the rows chunk by chunk, so the rows of batches are never all decoded at once.
 */
public final class RowSorter implements RowSource {
  private static final int MIN_DIGIT_BITS = 4;
  private static final int MAX_DIGIT_BITS = 16;

  private final RowBatch.RowReader reader;
  private final long[] series;

  /** The indexes of the rows, by series. */
  private int[] order;

  private int position;

  /** {@code rows} must not change until all have been read. */
  public RowSorter(Rows rows) {
    this(
        IntStream.range(0, rows.getCount()).mapToLong(rows::getSeries).toArray(),
        (row, output) -> output.addRows(rows, row, row + 1));
  }

  private RowSorter(long[] series, RowBatch.RowReader reader) {
    this.series = series;
    this.reader = reader;
    order = new int[series.length];
    int count = 0;
    long differingBits = 0;
    for (int index = 0; index < series.length; index++) {
      if (series[index] != RowBatch.NO_SERIES) {
        order[count++] = index;
        differingBits |= series[index] ^ series[order[0]];
      }
    }
    order = count == order.length ? order : Arrays.copyOf(order, count);
    int digitMask =
        (1 << Math.clamp(BitWriter.computeWidth(count), MIN_DIGIT_BITS, MAX_DIGIT_BITS)) - 1;
    while (differingBits != 0) {
      int shift = Long.numberOfTrailingZeros(differingBits);
      sortByDigit(shift, digitMask);
      differingBits &= ~((long) digitMask << shift);
    }
  }

  /** Returns all rows of {@code batches}. */
  public static RowSource sortBatches(List<? extends RowBatch> batches) {
    long[] series = new long[batches.stream().mapToInt(RowBatch::getPositionCount).sum()];
    int[] batchIndexes = new int[series.length];
    int[] starts = new int[batches.size() + 1];
    RowBatch.RowReader[] readers = new RowBatch.RowReader[batches.size()];
    for (int index = 0; index < readers.length; index++) {
      RowBatch batch = batches.get(index);
      readers[index] = batch.openReader();
      starts[index + 1] = starts[index] + batch.getPositionCount();
      System.arraycopy(batch.listSeries(), 0, series, starts[index], batch.getPositionCount());
      Arrays.fill(batchIndexes, starts[index], starts[index + 1], index);
    }
    return new RowSorter(
        series,
        (index, output) ->
            readers[batchIndexes[index]].readRow(index - starts[batchIndexes[index]], output));
  }

  /** One stable pass of a radix sort by series. */
  private void sortByDigit(int shift, int digitMask) {
    int[] positions = new int[digitMask + 2];
    for (int index : order) {
      positions[((int) (series[index] >>> shift) & digitMask) + 1]++;
    }
    for (int digit = 0; digit < digitMask; digit++) {
      positions[digit + 1] += positions[digit];
    }
    int[] sorted = new int[order.length];
    for (int index : order) {
      sorted[positions[(int) (series[index] >>> shift) & digitMask]++] = index;
    }
    order = sorted;
  }

  /** Appends whole series. */
  @Override
  public boolean readRows(Rows output) {
    int startPosition = position;
    while (position < order.length && position - startPosition < PageFormat.MAX_ROW_COUNT) {
      int firstRow = output.getCount();
      for (long current = series[order[position]];
          position < order.length && series[order[position]] == current;
          position++) {
        reader.readRow(order[position], output);
      }
      sortLastRows(output, firstRow);
    }
    return position > startPosition;
  }

  /** Sorts the rows from {@code firstRow} on, which usually are in order. */
  private static void sortLastRows(Rows rows, int firstRow) {
    int row = firstRow + 1;
    while (row < rows.getCount() && rows.compareRow(row - 1, rows, row) <= 0) {
      row++;
    }
    if (row < rows.getCount()) {
      Rows copy = new Rows();
      copy.addRows(rows, firstRow, rows.getCount());
      rows.truncate(firstRow);
      IntStream.range(0, copy.getCount())
          .boxed()
          .sorted((first, second) -> copy.compareRow(first, copy, second))
          .forEachOrdered(index -> rows.addRows(copy, index, index + 1));
    }
  }
}
