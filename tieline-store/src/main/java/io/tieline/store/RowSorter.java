package io.tieline.store;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Brings rows into the order of a segment. It first appends each row to the chunk for its range of
 * series, and sorts a chunk when that is read. Both steps stay within the cache, unlike a copy of
 * each row to its final position.
 */
public final class RowSorter implements RowSource {
  private static final int MIN_DIGIT_BITS = 4;
  private static final int MAX_DIGIT_BITS = 18;

  /** Chunks have about one to two times this many rows, if the series are evenly spread. */
  private static final int MIN_CHUNK_ROW_COUNT = 2 * PageFormat.MAX_ROW_COUNT;

  private static final int STEP_ROW_COUNT = 256;

  private final Rows[] chunks;
  private final int[] rowCounts;
  private final long minSeries;

  /** A chunk's range has 2 to the power of this many series. */
  private final int chunkShift;

  private int nextChunk;

  public RowSorter(Rows rows) {
    this(List.of(listSeries(rows)));
    distributeRows(rows);
  }

  /** Creates empty chunks for rows with these series. */
  private RowSorter(List<long[]> seriesLists) {
    long low = Long.MAX_VALUE;
    long high = 0;
    int positionCount = 0;
    for (long[] seriesList : seriesLists) {
      positionCount += seriesList.length;
      for (long series : seriesList) {
        // The mask keeps NO_SERIES from being the lowest.
        low = Math.min(low, series & Long.MAX_VALUE);
        high = Math.max(high, series);
      }
    }
    minSeries = Math.min(low, high);
    chunkShift =
        BitWriter.computeWidth((high - minSeries) / (1 + positionCount / MIN_CHUNK_ROW_COUNT));
    rowCounts = new int[getChunkIndex(high) + 1];
    for (long[] seriesList : seriesLists) {
      for (long series : seriesList) {
        if (series != RowBatch.NO_SERIES) {
          rowCounts[getChunkIndex(series)]++;
        }
      }
    }
    chunks = Stream.generate(Rows::new).limit(rowCounts.length).toArray(Rows[]::new);
  }

  /** Returns all rows of {@code batches}. */
  public static RowSource sortBatches(List<? extends RowBatch> batches) {
    RowSorter sorter = new RowSorter(batches.stream().map(RowBatch::listSeries).toList());
    Rows rows = new Rows();
    for (RowBatch batch : batches) {
      for (int start = 0; start < batch.getPositionCount(); start += STEP_ROW_COUNT) {
        batch.readRows(
            start, Math.min(batch.getPositionCount(), start + STEP_ROW_COUNT), rows.clear());
        sorter.distributeRows(rows);
      }
    }
    return sorter;
  }

  private static long[] listSeries(Rows rows) {
    long[] series = new long[rows.getCount()];
    for (int row = 0; row < series.length; row++) {
      series[row] = rows.getSeries(row);
    }
    return series;
  }

  private int getChunkIndex(long series) {
    return (int) ((series - minSeries) >>> chunkShift);
  }

  private void distributeRows(Rows rows) {
    for (int row = 0; row < rows.getCount(); row++) {
      int chunkIndex = getChunkIndex(rows.getSeries(row));
      Rows chunk = chunks[chunkIndex];
      if (chunk.getCount() == 0) {
        chunk.ensureColumnCount(rows.getColumnCount()).ensureCapacity(rowCounts[chunkIndex]);
      }
      chunk.addRows(rows, row, row + 1);
    }
  }

  /** Returns the indexes of {@code rows} by ascending series, and otherwise in their order. */
  public static int[] sortBySeries(Rows rows) {
    long[] series = listSeries(rows);
    int rowCount = series.length;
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
    while (nextChunk < chunks.length) {
      Rows chunk = chunks[nextChunk];
      chunks[nextChunk++] = new Rows();
      if (chunk.getCount() > 0) {
        addSortedRows(chunk, output);
        return true;
      }
    }
    return false;
  }

  private static void addSortedRows(Rows chunk, Rows output) {
    int[] order = sortBySeries(chunk);
    int firstRow = output.ensureColumnCount(chunk.getColumnCount()).addUnsetRows(order.length);
    for (int index = 0; index < order.length; index++) {
      output.setRow(firstRow + index, chunk, order[index]);
    }
    int endRow = output.getCount();
    for (int row = firstRow + 1; (row = output.findUnorderedRow(row, endRow)) < endRow; ) {
      long series = output.getSeries(row);
      int start = row;
      while (start > firstRow && output.getSeries(start - 1) == series) {
        start--;
      }
      while (row < endRow && output.getSeries(row) == series) {
        row++;
      }
      Integer[] seriesOrder =
          Arrays.stream(order, start - firstRow, row - firstRow).boxed().toArray(Integer[]::new);
      Arrays.sort(seriesOrder, (first, second) -> chunk.compareRow(first, chunk, second));
      for (int index = 0; index < seriesOrder.length; index++) {
        output.setRow(start + index, chunk, seriesOrder[index]);
      }
    }
  }
}
