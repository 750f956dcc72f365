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
  private static final int MAX_DIGIT_BITS = 18;

  private Rows[] chunks = {};
  private int nextChunk;

  /** Keeps the compiler from removing the loads of {@link #copyRows}. */
  @SuppressWarnings("UnusedVariable")
  private long loadedSum;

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
    List<Rows> newChunks = new ArrayList<>();
    int[] order = sortBySeries(series, rowCount);
    for (int start = 0; start < rowCount; ) {
      int end = Math.min(rowCount, start + PageFormat.MAX_ROW_COUNT);
      while (end < rowCount && series[order[end]] == series[order[end - 1]]) {
        end++;
      }
      for (int index = start; index < end; index++) {
        series[order[index]] = (long) newChunks.size() << Integer.SIZE | (index - start);
      }
      newChunks.add(new Rows().ensureColumnCount(columnCount));
      newChunks.getLast().addUnsetRows(end - start);
      start = end;
    }
    chunks = newChunks.toArray(Rows[]::new);
    return series;
  }

  private void copyRows(Rows rows, long[] destinations, int firstRowNumber) {
    // Loading the destinations first overlaps their cache misses.
    long sum = 0;
    for (int row = 0; row < rows.getCount(); row++) {
      long destination = destinations[firstRowNumber + row];
      Rows chunk = chunks[(int) (destination >>> Integer.SIZE)];
      int offset = (int) destination * chunk.stride;
      sum += chunk.values[offset] + chunk.values[offset + chunk.stride - 1];
    }
    loadedSum = sum;
    for (int row = 0; row < rows.getCount(); row++) {
      long destination = destinations[firstRowNumber + row];
      chunks[(int) (destination >>> Integer.SIZE)].setRow((int) destination, rows, row);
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
    if (nextChunk == chunks.length) {
      return false;
    }
    Rows chunk = chunks[nextChunk];
    chunks[nextChunk++] = new Rows();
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
