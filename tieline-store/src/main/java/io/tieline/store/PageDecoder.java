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

  /** The timestamp is first, because the others may be relative to it. */
  private final List<ColumnDecoder> columns = new ArrayList<>();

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
        columns.add(
            columnCount == Rows.TIMESTAMP ? 0 : columns.size(),
            new ColumnDecoder(bytes, column, columnCount, blockLengths));
      }
    }
  }

  void decodeAllRows(Rows output) {
    decodeBlocks(0, blockCount, false, output);
  }

  void decodeSeries(long series, boolean onlyTimestamps, Rows output) {
    int startBlock = 0;
    for (int limit = blockCount; startBlock < limit; ) {
      int middle = (startBlock + limit) >>> 1;
      if (getSeries(middle) < series) {
        startBlock = middle + 1;
      } else {
        limit = middle;
      }
    }
    int endBlock = startBlock;
    while (endBlock < blockCount && getSeries(endBlock) == series) {
      endBlock++;
    }
    if (endBlock > startBlock) {
      decodeBlocks(startBlock, endBlock, onlyTimestamps, output);
    }
  }

  private long getSeries(int block) {
    return (seriesHighWords.get(block) + block) << Integer.SIZE | seriesLowWords.get(block);
  }

  private void decodeBlocks(int startBlock, int endBlock, boolean onlyTimestamps, Rows output) {
    output.ensureColumnCount(onlyTimestamps ? 0 : columnCount);
    for (int block = startBlock; block < endBlock; block++) {
      int firstRow = output.addUnsetRows((int) blockLengths.get(block));
      Arrays.fill(
          output.values, firstRow * output.stride, output.getCount() * output.stride, Rows.ABSENT);
      long series = getSeries(block);
      for (int row = firstRow; row < output.getCount(); row++) {
        output.setSeries(row, series);
      }
      for (int index = 0; index < (onlyTimestamps ? 1 : columns.size()); index++) {
        columns.get(index).decodeBlock(block, output, firstRow, residuals);
      }
    }
  }
}
