package io.tieline.store;


import java.util.Arrays;
import java.util.List;


/**
 * Brings rows into the order of a segment. It sorts only their series and indexes, and then copies
 * each row once, to its position.
 */
public final class RowSorter implements RowSource {
  private static final int MIN_DIGIT_BITS = 4;
  private static final int MAX_DIGIT_BITS = 18;

/** This many rows stay in the first-level cache. */
private static final int STEP_ROW_COUNT = 256;


  private final int rowCount;
  private final Rows unsorted = new Rows();
  private CompactRows table = new CompactRows(0, 0);
  private int nextRow;

  public RowSorter(Rows rows) {
    rowCount = rows.getCount();
    table = new CompactRows(rowCount, rows.getColumnCount());
    table.setRows(rows, invertOrder(sortBySeries(rows)), 0);
  }

  private RowSorter(List<? extends RowBatch> batches) {
    long[] series = new long[batches.stream().mapToInt(RowBatch::getPositionCount).sum()];
    int count = 0;
    for (RowBatch batch : batches) {
      for (long value : batch.listSeries()) {
        series[count] = value;
        count += value == RowBatch.NO_SERIES ? 0 : 1;
      }
    }
    rowCount = count;
    int[] destinations = invertOrder(sortBySeries(series, rowCount));
    Rows rows = new Rows();
    int rowNumber = 0;
    for (RowBatch batch : batches) {
      for (int start = 0; start < batch.getPositionCount(); start += STEP_ROW_COUNT) {
        batch.readRows(start, Math.min(batch.getPositionCount(), start + STEP_ROW_COUNT), rows.clear());
        if (rowNumber == 0 && rows.getCount() > 0) {
          // The first rows show how wide the others will probably be.
          table = new CompactRows(rowCount, rows.getColumnCount());
        }
        table.setRows(rows, destinations, rowNumber);
        rowNumber += rows.getCount();
      }
    }
  }

  /** Returns all rows of {@code batches}. */
  public static RowSource sortBatches(List<? extends RowBatch> batches) {
    return new RowSorter(batches);
  }

  private static int[] invertOrder(int[] order) {
  int[] destinations = new int[order.length];
  for (int index = 0; index < order.length; index++) { destinations[order[index]] = index; }
  return destinations;
}

/** Returns the indexes of {@code rows} by ascending series, and otherwise in their order. */
  public static int[] sortBySeries(Rows rows) {
    long[] series = new long[rows.getCount()];
    Arrays.setAll(series, rows::getSeries);
    return sortBySeries(series, series.length);
  }

  private static int[] sortBySeries(long[] series, int rowCount) {
    int[] order = new int[rowCount];
    long differingBits = 0;
    for (int index = 0; index < rowCount; index++) {
      order[index] = index;
      differingBits |= series[index] ^ series[0];
    }
    int digitMask =
        (1 << Math.clamp(BitWriter.computeWidth(rowCount), MIN_DIGIT_BITS, MAX_DIGIT_BITS)) - 1;
    while (differingBits != 0) {
      int shift = Long.numberOfTrailingZeros(differingBits);
      order = sortByDigit(series, order, shift, digitMask);
      differingBits &= ~((long) digitMask << shift);
    }
    return order;
  }

  /** One stable pass of a radix sort by series. */
  private static int[] sortByDigit(long[] series, int[] order, int shift, int digitMask) {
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
    return sorted;
  }

  /** Appends whole series. */
  @Override
  public boolean readRows(Rows output) {
    if (nextRow == rowCount) { return false; }
int endRow = Math.min(rowCount, nextRow + STEP_ROW_COUNT);
while (endRow < rowCount && table.getSeries(endRow) == table.getSeries(endRow - 1)) { endRow++; }
Rows chunk = unsorted.clear();
table.readRows(nextRow, endRow, chunk);
nextRow = endRow;
    int start = 0;
    while (start < chunk.getCount()) {
      int unordered = chunk.findUnorderedRow(start + 1, chunk.getCount());
      int seriesStart = unordered;
      int end = unordered;
      while (end < chunk.getCount() && chunk.getSeries(end) == chunk.getSeries(unordered)) {
        end++;
      }
      while (unordered < end
          && seriesStart > start
          && chunk.getSeries(seriesStart - 1) == chunk.getSeries(unordered)) {
        seriesStart--;
      }
      output.addRows(chunk, start, seriesStart);
      addSortedRows(chunk, seriesStart, end, output);
      start = end;
    }
    return true;
  }

  private static void addSortedRows(Rows rows, int start, int end, Rows output) {
    Integer[] order = new Integer[end - start];
    Arrays.setAll(order, index -> start + index);
    Arrays.sort(order, (first, second) -> rows.compareRow(first, rows, second));
    for (int row : order) {
      output.addRows(rows, row, row + 1);
    }
  }
}
