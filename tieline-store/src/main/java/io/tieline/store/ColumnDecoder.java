package io.tieline.store;

import io.tieline.runtime.wire.WireReader;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Decodes the blocks of one column of a page. */
final class ColumnDecoder {
  private final ByteBuffer bytes;
  private final int column;
  private final PackedArray blockLengths;
  private final long timestampMask;
  private final long scale;
  private final PackedArray presences;
  private final PackedArray predictors;
  private final PackedArray widths;
  private final PackedArray exceptionCounts;
  private final PackedArray bases;
  private final PackedArray steps;
  private final long[] groupBitCounts;
  private final int startBitOffset;
  private int nextBlock;
  private int bitOffset;

  ColumnDecoder(ByteBuffer bytes, WireReader input, int column, PackedArray blockLengths) {
    this.bytes = bytes;
    this.column = column;
    this.blockLengths = blockLengths;
    timestampMask = input.readBoolean() ? -1 : 0;
    scale = input.readVarLong();
    presences = PackedArray.read(input, bytes, blockLengths.count());
    predictors = PackedArray.read(input, bytes, blockLengths.count());
    widths = PackedArray.read(input, bytes, blockLengths.count());
    exceptionCounts = PackedArray.read(input, bytes, blockLengths.count());
    bases = PackedArray.read(input, bytes, blockLengths.count());
    steps = PackedArray.read(input, bytes, blockLengths.count());
    groupBitCounts = new long[(blockLengths.count() - 1) / PageFormat.BLOCKS_PER_GROUP];
    if (groupBitCounts.length > 0) {
      PackedArray.read(input, bytes, groupBitCounts.length).decodeValues(groupBitCounts, 0);
    }
    startBitOffset = input.getPosition() * Byte.SIZE;
    bitOffset = startBitOffset;
  }

  /**
   * Sets the present values of the block's rows, which start at {@code firstRow} and have their
   * timestamps.
   */
  void decodeBlock(int block, Rows output, int firstRow, long[] residuals) {
    int group = block / PageFormat.BLOCKS_PER_GROUP;
    if (block < nextBlock || group * PageFormat.BLOCKS_PER_GROUP > nextBlock) {
      nextBlock = group * PageFormat.BLOCKS_PER_GROUP;
      bitOffset = startBitOffset;
      for (int index = 0; index < group; index++) {
        bitOffset += (int) groupBitCounts[index];
      }
    }
    for (; nextBlock < block; nextBlock++) {
      readResiduals(readBitmap(), null);
    }
    long bitmap = readBitmap();
    readResiduals(bitmap, residuals);
    nextBlock++;
    long deltaMask = predictors.get(block) == PageFormat.DELTA ? -1 : 0;
    long step = steps.get(block);
    long prediction = bases.get(block);
    long[] table = output.values;
    for (int index = 0; bitmap != 0; bitmap &= bitmap - 1, index++) {
      int offset = (firstRow + Long.numberOfTrailingZeros(bitmap)) * output.stride + 1;
      table[offset + column] =
          (prediction + residuals[index]) * scale
              + (table[offset + Rows.TIMESTAMP] & timestampMask);
      prediction += (residuals[index] & deltaMask) + step;
    }
  }

  private long readBitmap() {
    int length = (int) blockLengths.get(nextBlock);
    long presence = presences.get(nextBlock);
    if (presence != PageFormat.SOME_PRESENT) {
      return presence == PageFormat.ALL_PRESENT ? PackedArray.computeMask(length) : 0;
    }
    bitOffset += length;
    return PackedArray.readBits(bytes, bitOffset - length, length);
  }

  /** Skips them if {@code residuals} is null. */
  private void readResiduals(long bitmap, long @Nullable [] residuals) {
    if (bitmap == 0) {
      return;
    }
    // The first value of a block of differences has no residual.
    int first = predictors.get(nextBlock) == PageFormat.DELTA ? 1 : 0;
    int count = Long.bitCount(bitmap) - first;
    int width = (int) widths.get(nextBlock);
    int exceptionCount = (int) exceptionCounts.get(nextBlock);
    int exceptionWidth = 0;
    if (exceptionCount > 0) {
      exceptionWidth = (int) PackedArray.readBits(bytes, bitOffset, PageFormat.WIDTH_BITS);
      bitOffset += PageFormat.WIDTH_BITS;
    }
    if (residuals != null) {
      residuals[0] = 0;
      new PackedArray(bytes, bitOffset, count, 0, width, exceptionCount, exceptionWidth)
          .decodeValues(residuals, first);
    }
    bitOffset += PackedArray.countBits(count, width, exceptionCount, exceptionWidth);
  }
}
