package io.tieline.store;

import io.tieline.runtime.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decodes the blocks of one column of a page. It reads the column's header at its first use. */
final class ColumnDecoder {
  private record Presences(PackedArray blocks, PackedArray rows) {}

  private final ByteBuffer bytes;
  private final WireReader input;
  private final int column;
  private final int[] blockStarts;
  private final Supplier<int[]> valueIndexes;
  private final int flags;

  /** The value itself in a constant column. */
  private long scale;

  private @Nullable Presences presences;
  private @Nullable PackedArray firstValues;
  private PackedArray @Nullable [] groups;
  private int groupedCount;

  // What precedes nextBlock.
  private int nextBlock;
  private int firstValueCount;
  private int valueCount;
  private int rowPresenceCount;

  /**
   * @param blockStarts the first row of each block, and then the row count
   * @param valueIndexes by row, its index in the differences followed by the first values
   */
  ColumnDecoder(
      ByteBuffer bytes,
      WireReader input,
      int column,
      int[] blockStarts,
      Supplier<int[]> valueIndexes) {
    this.valueIndexes = valueIndexes;
    this.bytes = bytes;
    this.input = input;
    this.column = column;
    this.blockStarts = blockStarts;
    flags = input.readByte();
    scale = flags == PageFormat.CONSTANT ? input.readSignedVarLong() : 0;
  }

  int getColumn() {
    return column;
  }

  private PackedArray[] readHeader() {
    groupedCount = blockStarts[blockStarts.length - 1];
    if ((flags & PageFormat.HAS_ABSENT) != 0) {
      presences =
          new Presences(
              PackedArray.read(input, bytes, blockStarts.length - 1),
              PackedArray.read(input, bytes, input.readVarInt()));
      groupedCount = input.readVarInt();
    }
    scale = input.readVarLong();
    if ((flags & PageFormat.DIFFERENCES) != 0) {
      firstValues = PackedArray.read(input, bytes, input.readVarInt());
      groupedCount -= firstValues.count();
    }
    return new PackedArray[Math.ceilDiv(groupedCount, PageFormat.GROUP_LENGTH)];
  }

  /**
   * Sets the present values of the blocks from {@code startBlock} up to {@code endBlock}. Their
   * rows start at {@code firstRow}, and have their timestamps. {@code buffer} has room for two
   * groups more.
   */
  void decodeBlocks(int startBlock, int endBlock, Rows output, int firstRow, long[] buffer) {
    long[] table = output.values;
    int stride = output.stride;
    int rowCount = blockStarts[endBlock] - blockStarts[startBlock];
    int offset = firstRow * stride + 1;
    if (flags == PageFormat.CONSTANT) {
      for (int row = 0; row < rowCount; row++) {
        table[offset + row * stride + column] = scale;
      }
      return;
    }
    groups = groups == null ? readHeader() : groups;
    skipBlocks(startBlock);
    if (presences == null && endBlock - startBlock == blockStarts.length - 1) {
      decodePage(groups, output, firstRow, buffer);
      return;
    }
    int index =
        decodeGroups(
            groups, valueCount - (firstValues == null ? 0 : firstValueCount), rowCount, buffer);
    long timestampMask = (flags & PageFormat.RELATIVE) != 0 ? -1 : 0;
    long differenceMask = firstValues == null ? 0 : -1;
    for (; nextBlock < endBlock; nextBlock++) {
      int length = blockStarts[nextBlock + 1] - blockStarts[nextBlock];
      long presence =
          presences == null ? PageFormat.ALL_PRESENT : presences.blocks().get(nextBlock);
      int count = 0;
      long value = 0;
      for (int row = 0; row < length && presence != PageFormat.NONE_PRESENT; row++) {
        if (presence == PageFormat.ALL_PRESENT || isPresent(rowPresenceCount++)) {
          value =
              count++ == 0 && firstValues != null
                  ? firstValues.get(firstValueCount)
                  : (value & differenceMask) + buffer[index++];
          table[offset + row * stride + column] =
              value * scale + (table[offset + row * stride + Rows.TIMESTAMP] & timestampMask);
        }
      }
      offset += length * stride;
      countBlock(count);
    }
  }

  /**
   * Passes the bounds of the values of {@code block} to {@link RowSelector#skipRows}, and returns
   * its result. Returns false if a value is absent, or relative to its timestamp.
   */
  boolean skipBlock(int block, RowSelector selector, long[] buffer) {
    int rowCount = blockStarts[block + 1] - blockStarts[block];
    if (flags == PageFormat.CONSTANT) {
      return selector.skipRows(rowCount, scale, scale);
    }
    groups = groups == null ? readHeader() : groups;
    if ((flags & PageFormat.RELATIVE) != 0
        || (presences != null && presences.blocks().get(block) != PageFormat.ALL_PRESENT)) {
      return false;
    }
    skipBlocks(block);
    int start = valueCount - (firstValues == null ? 0 : firstValueCount);
    if (firstValues != null && scale == 1 && hasOnlyOnes(groups, start, rowCount - 1)) {
      long first = firstValues.get(firstValueCount);
      if (first <= Long.MAX_VALUE - rowCount) {
        return selector.skipRows(rowCount, first, first + rowCount - 1);
      }
    }
    int index = decodeGroups(groups, start, rowCount, buffer);
    long differenceMask = firstValues == null ? 0 : -1;
    long value = firstValues == null ? buffer[index++] : firstValues.get(firstValueCount);
    long minimum = value * scale;
    long maximum = minimum;
    for (int end = index + rowCount - 1; index < end; index++) {
      value = (value & differenceMask) + buffer[index];
      minimum = Math.min(minimum, value * scale);
      maximum = Math.max(maximum, value * scale);
    }
    return selector.skipRows(rowCount, minimum, maximum);
  }

  /** Returns whether the headers show that {@code count} values from {@code start} on are 1. */
  private boolean hasOnlyOnes(PackedArray[] arrays, int start, int count) {
    int endGroup = readGroups(arrays, start + count);
    for (int group = start / PageFormat.GROUP_LENGTH; group < endGroup; group++) {
      PackedArray array = arrays[group];
      if (array.minimum() != 1 || array.width() != 0 || array.exceptionCount() != 0) {
        return false;
      }
    }
    return true;
  }

  /** Decodes a column without absent values. Short blocks would mispredict a branch per block. */
  private void decodePage(PackedArray[] arrays, Rows output, int firstRow, long[] buffer) {
    int rowCount = blockStarts[blockStarts.length - 1];
    decodeGroups(arrays, 0, rowCount, buffer);
    long[] table = output.values;
    int stride = output.stride;
    int offset = firstRow * stride + 1 + column;
    long factor = scale;
    if (firstValues == null) {
      for (int row = 0; row < rowCount; row++, offset += stride) {
        table[offset] = buffer[row] * factor;
      }
    } else {
      int firstsOffset = groupedCount;
      firstValues.decodeValues(buffer, firstsOffset);
      int[] indexes = valueIndexes.get();
      long value = 0;
      for (int row = 0; row < rowCount; row++, offset += stride) {
        int index = indexes[row];
        value = (value & (index - firstsOffset) >> (Integer.SIZE - 1)) + buffer[index];
        table[offset] = value * factor;
      }
    }
    offset = firstRow * stride + 1;
    for (int row = 0;
        (flags & PageFormat.RELATIVE) != 0 && row < rowCount;
        row++, offset += stride) {
      table[offset + column] += table[offset + Rows.TIMESTAMP];
    }
  }

  private boolean isPresent(int index) {
    return presences != null && presences.rows().get(index) != 0;
  }

  private void countBlock(int presentCount) {
    valueCount += presentCount;
    firstValueCount += Math.min(1, presentCount);
  }

  private void skipBlocks(int endBlock) {
    if (presences == null || endBlock < nextBlock) {
      nextBlock = presences == null ? endBlock : 0;
      firstValueCount = nextBlock;
      valueCount = blockStarts[nextBlock];
      rowPresenceCount = 0;
    }
    for (; presences != null && nextBlock < endBlock; nextBlock++) {
      int length = blockStarts[nextBlock + 1] - blockStarts[nextBlock];
      long presence = presences.blocks().get(nextBlock);
      int count = presence == PageFormat.ALL_PRESENT ? length : 0;
      for (int row = 0; presence == PageFormat.SOME_PRESENT && row < length; row++) {
        count += isPresent(rowPresenceCount++) ? 1 : 0;
      }
      countBlock(count);
    }
  }

  /**
   * Decodes up to {@code count} values from {@code start} on, and returns the index of the first.
   */
  private int decodeGroups(PackedArray[] arrays, int start, int count, long[] buffer) {
    int firstGroup = start / PageFormat.GROUP_LENGTH;
    int endGroup = readGroups(arrays, start + count);
    for (int group = firstGroup; group < endGroup; group++) {
      arrays[group].decodeValues(buffer, (group - firstGroup) * PageFormat.GROUP_LENGTH);
    }
    return start % PageFormat.GROUP_LENGTH;
  }

  /** Reads the headers of the groups that have the values before {@code end}, and counts those. */
  private int readGroups(PackedArray[] arrays, int end) {
    int endGroup = Math.min(arrays.length, Math.ceilDiv(end, PageFormat.GROUP_LENGTH));
    for (int group = 0; group < endGroup; group++) {
      if (arrays[group] == null) {
        arrays[group] =
            PackedArray.read(
                input,
                bytes,
                Math.min(PageFormat.GROUP_LENGTH, groupedCount - group * PageFormat.GROUP_LENGTH));
      }
    }
    return endGroup;
  }
}
