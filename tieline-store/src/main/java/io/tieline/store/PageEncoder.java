package io.tieline.store;

import io.tieline.runtime.wire.WireWriter;

/** Encodes sorted rows as one page. */
final class PageEncoder {
  private final long[] seriesHighWords = new long[PageFormat.MAX_ROW_COUNT];
  private final long[] seriesLowWords = new long[PageFormat.MAX_ROW_COUNT];
  private final long[] blockLengths = new long[PageFormat.MAX_ROW_COUNT];
  private final ArrayPacker packer = new ArrayPacker();
  private final ColumnEncoder columnEncoder = new ColumnEncoder();

  void encodePage(Rows rows, WireWriter output) {
    int blockCount = 0;
    for (int start = 0; start < rows.getCount(); blockCount++) {
      long series = rows.getSeries(start);
      int limit = Math.min(rows.getCount(), start + PageFormat.MAX_BLOCK_LENGTH);
      int end = start + 1;
      while (end < limit && rows.getSeries(end) == series) {
        end++;
      }
      // Consecutive high words then take no bits.
      seriesHighWords[blockCount] = (series >> Integer.SIZE) - blockCount;
      seriesLowWords[blockCount] = Integer.toUnsignedLong((int) series);
      blockLengths[blockCount] = end - start;
      start = end;
    }
    output.writeVarLong(blockCount);
    packer.writeArray(seriesHighWords, blockCount, output);
    packer.writeArray(seriesLowWords, blockCount, output);
    packer.writeArray(blockLengths, blockCount, output);
    int length = output.getLength();
    for (int column = 0; column < rows.getColumnCount(); column++) {
      if (columnEncoder.encodeColumn(rows, column, blockLengths, blockCount, output)) {
        length = output.getLength();
      } else {
        output.writeVarLong(0);
      }
    }
    // Without the trailing absent columns, the bytes do not depend on the table's width.
    output.truncate(length);
  }
}
