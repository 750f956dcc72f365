package io.tieline.store;

import io.tieline.runtime.wire.WireReader;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Decodes any range of the blocks of a page whose checksum has been verified. */
final class PageDecoder {
  private final ByteBuffer bytes;
  private final int blockCount;
  private final PackedArray seriesHighWords;
  private final PackedArray seriesLowWords;
  private final PackedArray blockLengths;
  private final long[] residuals = new long[PageFormat.MAX_BLOCK_LENGTH];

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
    blockLengths = PackedArray.read(input, bytes, blockCount);
    for (; input.hasRemaining(); columnCount++) {
      int columnLength = input.readVarInt();
      if (columnLength > 0) {
        WireReader column = new WireReader(page, input.skipBytes(columnLength), columnLength);
        (columnCount == Rows.TIMESTAMP || columnCount == Rows.SEQUENCE ? keyColumns : otherColumns)
            .add(new ColumnDecoder(bytes, column, columnCount, blockLengths));
      }
    }
  }

  void decodeAllRows(Rows output) {
    for (int block = 0; block < blockCount; block++) {
      decodeBlock(block, RowSelector.ALL, output);
    }
  }

  void decodeSeries(long series, RowSelector selector, Rows output) {
    int startBlock = 0;
    for (int limit = blockCount; startBlock < limit; ) {
      int middle = (startBlock + limit) >>> 1;
      if (getSeries(middle) < series) {
        startBlock = middle + 1;
      } else {
        limit = middle;
      }
    }
    for (int block = startBlock; block < blockCount && getSeries(block) == series; block++) {
      decodeBlock(block, selector, output);
    }
  }

  private long getSeries(int block) {
    return (seriesHighWords.get(block) + block) << Integer.SIZE | seriesLowWords.get(block);
  }

  private void decodeBlock(int block, RowSelector selector, Rows output) {
    int length = (int) blockLengths.get(block);
    int firstRow = output.ensureColumnCount(columnCount).addUnsetRows(length);
    Arrays.fill(
        output.values, firstRow * output.stride, output.getCount() * output.stride, Rows.ABSENT);
    for (ColumnDecoder column : keyColumns) {
      column.decodeBlock(block, output, firstRow, residuals);
    }
    long series = getSeries(block);
    long selection = 0;
    for (int row = firstRow; row < firstRow + length; row++) {
      output.setSeries(row, series);
      if (selector.selectRow(output.get(row, Rows.TIMESTAMP), output.get(row, Rows.SEQUENCE))) {
        selection |= 1L << (row - firstRow);
      }
    }
    for (int index = 0; selection != 0 && index < otherColumns.size(); index++) {
      otherColumns.get(index).decodeBlock(block, output, firstRow, residuals);
    }
    if (Long.bitCount(selection) < length) {
      int endRow = firstRow;
      for (; selection != 0; selection &= selection - 1) {
        output.setRow(endRow++, output, firstRow + Long.numberOfTrailingZeros(selection));
      }
      output.truncate(endRow);
    }
  }
}
