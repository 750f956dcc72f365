package io.tieline.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Brings rows into the order of a segment. It sorts only their series and indexes, and then copies
 * each row once, into a chunk of whole series.
 */
public final class RowSorter implements RowSource {
  private static final int MIN_DIGIT_BITS = 4;
  private static final int MAX_DIGIT_BITS = 16;

  private final List<Rows> chunks = new ArrayList<>();
  private int nextChunk;

  public RowSorter(Rows rows) {
    copyRows(
        rows,
        assignDestinations(
            IntStream.range(0, rows.getCount()).mapToLong(rows::getSeries).toArray(),
            rows.getCount(),
            rows.getColumnCount()),
        0);
  }

  private RowSorter(List<? extends RowBatch> batches) {
    long[] series = new long[batches.stream().mapToInt(RowBatch::getPositionCount).sum()];
    int rowCount = 0;
    for (RowBatch batch : batches) {
      for (long value : batch.listSeries()) {
        series[rowCount] = value;
        rowCount += value == RowBatch.NO_SERIES ? 0 : 1;
      }
    }
    Rows rows = new Rows();
    long[] destinations = null;
    int rowNumber = 0;
    for (RowBatch batch : batches) {
      for (int start = 0; start < batch.getPositionCount(); start += PageFormat.MAX_ROW_COUNT) {
        batch.readRows(
            start,
            Math.min(batch.getPositionCount(), start + PageFormat.MAX_ROW_COUNT),
            rows.clear());
        // The first rows show how wide the chunks will probably be.
        destinations =
            destinations == null
                ? assignDestinations(series, rowCount, rows.getColumnCount())
                : destinations;
        copyRows(rows, destinations, rowNumber);
        rowNumber += rows.getCount();
      }
    }
  }

  /** Returns all rows of {@code batches}. */
  public static RowSource sortBatches(List<? extends RowBatch> batches) {
    return new RowSorter(batches);
  }

  /**
   * Creates the chunks. Replaces each row's series by its chunk's index above its index there, and
   * returns that array.
   */
  private long[] assignDestinations(long[] series, int rowCount, int columnCount) {
    int[] order = sortBySeries(series, rowCount);
    for (int start = 0; start < rowCount; ) {
      int end = Math.min(rowCount, start + PageFormat.MAX_ROW_COUNT);
      while (end < rowCount && series[order[end]] == series[order[end - 1]]) {
        end++;
      }
      for (int index = start; index < end; index++) {
        series[order[index]] = (long) chunks.size() << Integer.SIZE | (index - start);
      }
      chunks.add(new Rows().ensureColumnCount(columnCount));
      chunks.getLast().addUnsetRows(end - start);
      start = end;
    }
    return series;
  }

  private void copyRows(Rows rows, long[] destinations, int firstRowNumber) {
    for (int row = 0; row < rows.getCount(); row++) {
      long destination = destinations[firstRowNumber + row];
      chunks.get((int) (destination >>> Integer.SIZE)).setRow((int) destination, rows, row);
    }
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
    if (nextChunk == chunks.size()) {
      return false;
    }
    Rows chunk = chunks.get(nextChunk++);
    for (int start = 0, end = 0; start < chunk.getCount(); start = end) {
      while (end < chunk.getCount() && chunk.getSeries(end) == chunk.getSeries(start)) {
        end++;
      }
      output.addRows(chunk, start, end);
      sortLastRows(output, output.getCount() - (end - start));
    }
    return true;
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
