package io.tieline.store;

import io.tieline.runtime.wire.WireWriter;

/** Encodes sorted rows as one page. */
final class PageEncoder {
  private final long[] seriesHighWords = new long[PageFormat.MAX_ROW_COUNT];
  private final long[] seriesLowWords = new long[PageFormat.MAX_ROW_COUNT];
  private final long[] blockLengths = new long[PageFormat.MAX_ROW_COUNT];

  /** 1 for the first row of a block, and otherwise 0. */
  private final int[] blockFlags = new int[PageFormat.MAX_ROW_COUNT];

  private final int[] blockStarts = new int[PageFormat.MAX_ROW_COUNT + 1];
  private final ArrayPacker packer = new ArrayPacker();
  private final ColumnEncoder columnEncoder = new ColumnEncoder(blockFlags, blockStarts);

  void encodePage(PageColumns rows, WireWriter output) {
    int blockCount = findBlocks(rows);
    for (int block = 0; block < blockCount; block++) {
      long series = rows.series[blockStarts[block]];
      // Consecutive high words then take no bits.
      seriesHighWords[block] = (series >> Integer.SIZE) - block;
      seriesLowWords[block] = Integer.toUnsignedLong((int) series);
      blockLengths[block] = (long) blockStarts[block + 1] - blockStarts[block];
    }
    output.writeVarLong(blockCount);
    packer.writeArray(seriesHighWords, 0, blockCount, output);
    packer.writeArray(seriesLowWords, 0, blockCount, output);
    packer.writeArray(blockLengths, 0, blockCount, output);
    int length = output.getLength();
    for (int column = 0; column < rows.getColumnCount(); column++) {
      if (columnEncoder.encodeColumn(rows, column, blockCount, output)) {
        length = output.getLength();
      } else {
        output.writeVarLong(0);
      }
    }
    // Without the trailing absent columns, the bytes do not depend on the table's width.
    output.truncate(length);
  }

  /** Has no branch, which would be mispredicted at the end of each short block. */
  private int findBlocks(PageColumns rows) {
    int blockCount = 0;
    long previous = rows.getCount() == 0 ? 0 : ~rows.series[0];
    for (int row = 0; row < rows.getCount(); row++) {
      long difference = rows.series[row] ^ previous;
      previous = rows.series[row];
      blockFlags[row] = (int) ((difference | -difference) >>> (Long.SIZE - 1));
      blockStarts[blockCount] = row;
      blockCount += blockFlags[row];
    }
    blockStarts[blockCount] = rows.getCount();
    return blockCount;
  }
}
