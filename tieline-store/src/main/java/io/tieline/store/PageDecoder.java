package io.tieline.store;

import io.tieline.runtime.wire.WireReader;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes any range of the blocks of a page whose checksum has been verified. */
final class PageDecoder {
  private final ByteBuffer bytes;
  private final int blockCount;
  private final PackedArray seriesHighWords;
  private final PackedArray seriesLowWords;

  /** The first row of each block, and then the row count. */
  private final int[] blockStarts;

  private long[] buffer;
  private int @Nullable [] valueIndexes;

  /** The timestamp, to which the others may be relative, and any sequence. */
  private final List<ColumnDecoder> keyColumns = new ArrayList<>();

  private final List<ColumnDecoder> otherColumns = new ArrayList<>();
  private int columnCount;

  /** {@code page} must have {@link PackedArray#PADDING_BYTES} after its {@code length} bytes. */
  PageDecoder(byte[] page, int length) {
    bytes = ByteBuffer.wrap(page).order(ByteOrder.LITTLE_ENDIAN);
    WireReader input = new WireReader(page, 0, length);
    blockCount = input.readIndex(PageFormat.MAX_ROW_COUNT + 1);
    seriesHighWords = PackedArray.read(input, bytes, blockCount);
    seriesLowWords = PackedArray.read(input, bytes, blockCount);
    buffer = new long[blockCount];
    PackedArray.read(input, bytes, blockCount).decodeValues(buffer, 0);
    blockStarts = new int[blockCount + 1];
    for (int block = 0; block < blockCount; block++) {
      blockStarts[block + 1] = blockStarts[block] + (int) buffer[block];
    }
    for (; input.hasRemaining(); columnCount++) {
      int columnLength = input.readVarInt();
      if (columnLength > 0) {
        WireReader column = new WireReader(page, input.skipBytes(columnLength), columnLength);
        (columnCount == Rows.TIMESTAMP || columnCount == Rows.SEQUENCE ? keyColumns : otherColumns)
            .add(new ColumnDecoder(bytes, column, columnCount, blockStarts, this::getValueIndexes));
      }
    }
  }

  private int[] getValueIndexes() {
    if (valueIndexes == null) {
      int rowCount = blockStarts[blockCount];
      int[] indexes = new int[rowCount];
      for (int block = 0; block < blockCount; block++) {
        indexes[blockStarts[block]] = rowCount - blockCount + block;
        for (int row = blockStarts[block] + 1; row < blockStarts[block + 1]; row++) {
          indexes[row] = row - block - 1;
        }
      }
      valueIndexes = indexes;
    }
    return valueIndexes;
  }

  void decodeAllRows(Rows output) {
    int firstRow = addKeys(0, blockCount, SegmentReader.ALL_COLUMNS, output);
    decodeColumns(otherColumns, 0, blockCount, SegmentReader.ALL_COLUMNS, output, firstRow);
  }

  void decodeSeries(long series, RowSelector selector, long columnMask, Rows output) {
    int startBlock = 0;
    for (int limit = blockCount; startBlock < limit; ) {
      int middle = (startBlock + limit) >>> 1;
      if (getSeries(middle) < series) {
        startBlock = middle + 1;
      } else {
        limit = middle;
      }
    }
    if (startBlock < blockCount
        && getSeries(startBlock) == series
        && !skipBlock(startBlock, selector)) {
      decodeBlock(startBlock, selector, columnMask, output);
    }
  }

  private boolean skipBlock(int block, RowSelector selector) {
    ColumnDecoder sequences = keyColumns.getLast();
    return selector.usesSequenceBounds()
        && sequences.getColumn() == Rows.SEQUENCE
        && sequences.skipBlock(
            block, selector, prepareBuffer(blockStarts[block + 1] - blockStarts[block]));
  }

  private long[] prepareBuffer(int rowCount) {
    if (buffer.length < rowCount + 2 * PageFormat.GROUP_LENGTH) {
      buffer = new long[rowCount + 2 * PageFormat.GROUP_LENGTH];
    }
    return buffer;
  }

  private long getSeries(int block) {
    return (seriesHighWords.get(block) + block) << Integer.SIZE | seriesLowWords.get(block);
  }

  private void decodeBlock(int block, RowSelector selector, long columnMask, Rows output) {
    int firstRow = addKeys(block, block + 1, columnMask, output);
    BitSet selection = new BitSet();
    for (int row = firstRow; row < output.getCount(); row++) {
      if (selector.selectRow(output.get(row, Rows.TIMESTAMP), output.get(row, Rows.SEQUENCE))) {
        selection.set(row - firstRow);
      }
    }
    if (!selection.isEmpty()) {
      decodeColumns(otherColumns, block, block + 1, columnMask, output, firstRow);
    }
    int endRow = firstRow + selection.nextClearBit(0);
    for (int index = endRow - firstRow; (index = selection.nextSetBit(index + 1)) >= 0; ) {
      output.setRow(endRow++, output, firstRow + index);
    }
    output.truncate(endRow);
  }

  /**
   * Appends the blocks' rows with only their series and keys, and returns the first one's index.
   */
  private int addKeys(int startBlock, int endBlock, long columnMask, Rows output) {
    int rowCount = blockStarts[endBlock] - blockStarts[startBlock];
    int width =
        columnMask < 0
            ? columnCount
            : Long.SIZE - Long.numberOfLeadingZeros(columnMask | 1L << Rows.SEQUENCE);
    int firstRow = output.ensureColumnCount(width).addUnsetRows(rowCount);
    Arrays.fill(
        output.values, firstRow * output.stride, output.getCount() * output.stride, Rows.ABSENT);
    for (int block = startBlock, row = firstRow; block < endBlock; block++) {
      long series = getSeries(block);
      for (int end = row + blockStarts[block + 1] - blockStarts[block]; row < end; row++) {
        output.setSeries(row, series);
      }
    }
    prepareBuffer(rowCount);
    decodeColumns(keyColumns, startBlock, endBlock, SegmentReader.ALL_COLUMNS, output, firstRow);
    return firstRow;
  }

  private void decodeColumns(
      List<ColumnDecoder> columns,
      int startBlock,
      int endBlock,
      long columnMask,
      Rows output,
      int firstRow) {
    for (ColumnDecoder column : columns) {
      if ((columnMask >> Math.min(column.getColumn(), Long.SIZE - 1) & 1) != 0) {
        column.decodeBlocks(startBlock, endBlock, output, firstRow, buffer);
      }
    }
  }
}
