package io.tieline.engine.partition.snapshot;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Packs an array of rows column by column, without knowing what the columns mean.
 *
 * <p>Rows go in blocks that stay in the first-level cache. A block's column is its minimum and the
 * bit-packed distances from it. The longest run of bits that are 0 in every distance is omitted, so
 * a column with a few nulls, or with two fields in one value, stays narrow.
 */
public final class RowCodec {
  static final int BLOCK_ROW_COUNT = 128;

  /** A value of this many bits fits in one unaligned word at any bit offset. */
  private static final int MAX_PACKED_WIDTH = 56;

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Its second byte is no valid width, so no array of format version 2 or 3 starts with it. */
  private static final long HEADER_MARKER = 0x53574F52_4C54FF00L;

  private static final int MAX_STRIDE = 1 << 12;

  /** Precedes each array from format version 4, so that {@link SnapshotDelta} can find it. */
  record Header(int rowCount, int stride) {
    void write(WireWriter output) {
      int offset = output.skipBytes(Long.BYTES);
      LONG.set(output.getArray(), offset, HEADER_MARKER);
      output.writeVarLong(rowCount).writeVarLong(stride - 1L);
    }

    static Header read(WireReader input) {
      input.skipBytes(Long.BYTES);
      return new Header(input.readVarInt(), 1 + input.readIndex(MAX_STRIDE));
    }
  }

  private final long[] values = new long[BLOCK_ROW_COUNT];
  private final byte[] packed = new byte[(BLOCK_ROW_COUNT + 1) * Long.BYTES];

  /** Each column's minimum in the previous block. */
  private final long[] minimums;

  private final long[] rows;
  private final int stride;

  RowCodec(long[] rows, int stride, int columnCount) {
    this.rows = rows;
    this.stride = stride;
    minimums = new long[columnCount];
  }

  /** Writes the first {@code rowCount} rows of {@code stride} values. */
  public static void writeRows(WireWriter output, long[] rows, int rowCount, int stride) {
    long[] frozenRows = output.freezeValues(rows, rowCount * stride);
    output.writeLater(section -> packRows(section, frozenRows, rowCount, stride));
  }

  private static void packRows(WireWriter output, long[] rows, int rowCount, int stride) {
    if (rowCount > 0) {
      new Header(rowCount, stride).write(output);
    }
    RowCodec codec = new RowCodec(rows, stride, stride);
    for (int row = 0; row < rowCount; row += BLOCK_ROW_COUNT) {
      codec.writeBlock(output, row, Math.min(BLOCK_ROW_COUNT, rowCount - row));
    }
  }

  /**
   * Reads rows of {@code storedStride} values into rows of {@code stride} values. It skips stored
   * columns that do not fit, and leaves further columns unchanged.
   */
  public static void readRows(
      WireReader input, int storedStride, long[] rows, int rowCount, int stride) {
    if (rowCount > 0
        && input.getRemaining() >= Long.BYTES
        && isHeader(input.getArray(), input.skipBytes(0))) {
      Header.read(input);
    }
    RowCodec codec = new RowCodec(rows, stride, rowCount == 0 ? 0 : storedStride);
    for (int row = 0; row < rowCount; row += BLOCK_ROW_COUNT) {
      codec.readBlock(input, row, storedStride, Math.min(BLOCK_ROW_COUNT, rowCount - row));
    }
  }

  static boolean isHeader(byte[] bytes, int offset) {
    return (long) LONG.get(bytes, offset) == HEADER_MARKER;
  }

  void writeBlock(WireWriter output, int firstRow, int count) {
    for (int column = 0; column < stride; column++) {
      writeColumn(output, firstRow, column, count);
    }
  }

  void readBlock(WireReader input, int firstRow, int storedStride, int count) {
    for (int column = 0; column < storedStride; column++) {
      readColumn(input, firstRow, column, count);
    }
  }

  private void writeColumn(WireWriter output, int firstRow, int column, int count) {
    long minimum = gatherValues(firstRow * stride + column, count);
    long usedBits = subtractMinimum(minimum, count);
    int usedWidth = Long.SIZE - Long.numberOfLeadingZeros(usedBits);

    // Each iteration shortens every run of unused bits by one, until only the longest is left.
    int gapWidth = 0;
    int gapShift = 0;
    long runs = usedBits == 0 ? 0 : ~usedBits & (Long.highestOneBit(usedBits) - 1);
    for (; runs != 0; runs &= runs >>> 1) {
      gapShift = Long.numberOfTrailingZeros(runs);
      gapWidth++;
    }
    int width = usedWidth - gapWidth > MAX_PACKED_WIDTH ? Long.SIZE : usedWidth - gapWidth;

    output.writeSignedVarLong(minimum - minimums[column]).writeByte(width);
    minimums[column] = minimum;
    if (width > 0) {
      if (gapWidth > 0) {
        removeGap(count, gapShift, gapWidth);
      }
      packValues(count, width);
      output.writeByte(gapShift).writeByte(gapWidth).writeRaw(packed, 0, (count * width + 7) >> 3);
    }
  }

  /** Fills {@link #values}, and returns their minimum. */
  private long gatherValues(int offset, int count) {
    long minimum = Long.MAX_VALUE;
    for (int index = 0; index < count; index++) {
      long value = rows[offset + index * stride];
      values[index] = value;
      minimum = Math.min(minimum, value);
    }
    return minimum;
  }

  /** Returns the bits that are set in any distance. */
  private long subtractMinimum(long minimum, int count) {
    long usedBits = 0;
    for (int index = 0; index < count; index++) {
      values[index] -= minimum;
      usedBits |= values[index];
    }
    return usedBits;
  }

  private void removeGap(int count, int gapShift, int gapWidth) {
    long highMask = -1L << gapShift;
    for (int index = 0; index < count; index++) {
      values[index] = (values[index] & ~highMask) | ((values[index] >>> gapWidth) & highMask);
    }
  }

  private void packValues(int count, int width) {
    if (width == Long.SIZE) {
      for (int index = 0; index < count; index++) {
        LONG.set(packed, index * Long.BYTES, values[index]);
      }
      return;
    }
    long word = 0;
    for (int index = 0, bitOffset = 0; index < count; index++, bitOffset += width) {
      word |= values[index] << (bitOffset & 7);
      LONG.set(packed, bitOffset >> 3, word);
      word >>>= ((bitOffset & 7) + width) & ~7;
    }
  }

  private void readColumn(WireReader input, int firstRow, int column, int count) {
    minimums[column] += input.readSignedVarLong();
    int width = input.readIndex(Long.SIZE + 1);
    int gapShift = width == 0 ? 0 : input.readIndex(Long.SIZE);
    int gapWidth = width == 0 ? 0 : input.readIndex(Long.SIZE);
    int length = (count * width + 7) >> 3;
    System.arraycopy(input.getArray(), input.skipBytes(length), packed, 0, length);
    if (column < stride) {
      unpackValues(firstRow * stride + column, count, minimums[column], width, gapShift, gapWidth);
    }
  }

  private void unpackValues(
      int offset, int count, long minimum, int width, int gapShift, int gapWidth) {
    long mask = width == Long.SIZE ? -1L : (1L << width) - 1;
    long highMask = mask & (-1L << gapShift);
    long lowMask = mask & ~highMask;
    for (int index = 0, bitOffset = 0; index < count; index++, bitOffset += width) {
      long bits = (long) LONG.get(packed, bitOffset >> 3) >>> (bitOffset & 7);
      rows[offset + index * stride] = minimum + ((bits & lowMask) | (bits & highMask) << gapWidth);
    }
  }
}
