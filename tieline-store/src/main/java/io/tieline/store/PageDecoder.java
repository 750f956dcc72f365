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
  private final List<WireReader> columns = new ArrayList<>();

  /** {@code page} must have {@link PackedArray#PADDING_BYTES} after its {@code length} bytes. */
  PageDecoder(byte[] page, int length) {
    bytes = ByteBuffer.wrap(page).order(ByteOrder.LITTLE_ENDIAN);
    WireReader input = new WireReader(page, 0, length);
    blockCount = input.readIndex(PageFormat.MAX_ROW_COUNT + 1);
    seriesHighWords = PackedArray.read(input, bytes, blockCount);
    seriesLowWords = PackedArray.read(input, bytes, blockCount);
    blockLengths = PackedArray.read(input, bytes, blockCount);
    while (input.hasRemaining()) {
      int columnLength = input.readVarInt();
      columns.add(new WireReader(page, input.skipBytes(columnLength), columnLength));
    }
  }

  void decodeAllRows(Rows output) {
    decodeBlocks(0, blockCount, output);
  }

  void decodeSeries(long series, Rows output) {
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
      decodeBlocks(startBlock, endBlock, output);
    }
  }

  private long getSeries(int block) {
    return (seriesHighWords.get(block) + block) << Integer.SIZE | seriesLowWords.get(block);
  }

  private void decodeBlocks(int startBlock, int endBlock, Rows output) {
    int firstRow = output.ensureColumnCount(columns.size()).getCount();
    for (int block = startBlock; block < endBlock; block++) {
      int row = output.addUnsetRows((int) blockLengths.get(block));
      Arrays.fill(
          output.values, row * output.stride, output.getCount() * output.stride, Rows.ABSENT);
      for (long series = getSeries(block); row < output.getCount(); row++) {
        output.setSeries(row, series);
      }
    }
    // The other columns may be relative to the timestamp.
    decodeColumn(Rows.TIMESTAMP, startBlock, endBlock, output, firstRow);
    for (int column = 0; column < columns.size(); column++) {
      if (column != Rows.TIMESTAMP) {
        decodeColumn(column, startBlock, endBlock, output, firstRow);
      }
    }
  }

  private void decodeColumn(int column, int startBlock, int endBlock, Rows output, int firstRow) {
    if (column >= columns.size() || !columns.get(column).hasRemaining()) {
      return;
    }
    WireReader input = columns.get(column).createDuplicate();
    long timestampMask = input.readBoolean() ? -1 : 0;
    long scale = input.readVarLong();
    PackedArray presences = PackedArray.read(input, bytes, blockCount);
    PackedArray predictors = PackedArray.read(input, bytes, blockCount);
    PackedArray widths = PackedArray.read(input, bytes, blockCount);
    PackedArray bases = PackedArray.read(input, bytes, blockCount);
    PackedArray steps = PackedArray.read(input, bytes, blockCount);
    long[] table = output.values;
    int bitOffset = input.getPosition() * Byte.SIZE;
    for (int block = 0, row = firstRow; block < endBlock; block++) {
      int length = (int) blockLengths.get(block);
      long presence = presences.get(block);
      long bitmap = presence == PageFormat.ALL_PRESENT ? -1L >>> -length : 0;
      if (presence == PageFormat.SOME_PRESENT) {
        bitmap = PackedArray.readBits(bytes, bitOffset, length);
        bitOffset += length;
      }
      boolean delta = predictors.get(block) == PageFormat.DELTA;
      int width = (int) widths.get(block);
      if (block < startBlock) {
        bitOffset += (Long.bitCount(bitmap) - (delta ? 1 : 0)) * width;
        continue;
      }
      long step = steps.get(block);
      long prediction = bases.get(block);
      if (presence == PageFormat.ALL_PRESENT && width <= PackedArray.MAX_WORD_WIDTH) {
        long mask = (1L << width) - 1;
        long deltaMask = delta ? -1 : 0;
        int offset = row * output.stride + 1;
        // The first value of a block of differences has no residual.
        bitOffset -= delta ? width : 0;
        long residualMask = delta ? 0 : mask;
        for (int index = 0;
            index < length;
            index++, offset += output.stride, bitOffset += width, residualMask = mask) {
          long residual = bytes.getLong(bitOffset >>> 3) >>> (bitOffset & 7) & residualMask;
          table[offset + column] =
              (prediction + residual) * scale + (table[offset + Rows.TIMESTAMP] & timestampMask);
          prediction += (residual & deltaMask) + step;
        }
        bitmap = 0;
      }
      for (int nextWidth = delta ? 0 : width;
          bitmap != 0;
          bitmap &= bitmap - 1, nextWidth = width) {
        long value = prediction + PackedArray.readBits(bytes, bitOffset, nextWidth);
        bitOffset += nextWidth;
        prediction = (delta ? value : prediction) + step;
        int offset = (row + Long.numberOfTrailingZeros(bitmap)) * output.stride + 1;
        table[offset + column] = value * scale + (table[offset + Rows.TIMESTAMP] & timestampMask);
      }
      row += length;
    }
  }
}
