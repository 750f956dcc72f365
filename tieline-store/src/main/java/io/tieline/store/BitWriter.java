package io.tieline.store;

import io.tieline.runtime.wire.WireWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Appends values of any bit width to a {@link WireWriter}, least significant bit first. */
final class BitWriter {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** This many bits fit in a word behind an incomplete byte. */
  private static final int MAX_STEP_WIDTH = Long.SIZE - Byte.SIZE;

  private final byte[] bytes;
  private int offset;

  /** The incomplete byte at {@link #offset}. */
  private long pendingBits;

  private int pendingCount;

  /** Reserves the bytes for exactly {@code bitCount} bits. */
  BitWriter(WireWriter output, int bitCount) {
    int byteCount = Math.ceilDiv(bitCount, Byte.SIZE);
    output.ensureCapacity(byteCount + Long.BYTES);
    offset = output.skipBytes(byteCount);
    bytes = output.getArray();
  }

  /** Returns the number of bits of the unsigned {@code value}. */
  static int computeWidth(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  /** {@code value} must fit in {@code width} bits, which is from 0 to 64. */
  void writeBits(long value, int width) {
    if (width > MAX_STEP_WIDTH) {
      writeStep(value & 0xFF, Byte.SIZE);
      writeStep(value >>> Byte.SIZE, width - Byte.SIZE);
    } else {
      writeStep(value, width);
    }
  }

  private void writeStep(long value, int width) {
    long bits = pendingBits | value << pendingCount;
    int count = pendingCount + width;
    LONG.set(bytes, offset, bits);
    offset += count >>> 3;
    pendingBits = bits >>> (count & ~7);
    pendingCount = count & 7;
  }

  /** Writes each value of a range minus {@code minimum}. */
  void writeValues(long[] values, int start, int end, long minimum, int width) {
    int index = start;
    if (width > 0 && 2 * width <= MAX_STEP_WIDTH) {
      index = writePairs(values, start, end, minimum, width);
    }
    for (; width > 0 && index < end; index++) {
      writeBits(values[index] - minimum, width);
    }
  }

  /** Keeps its state in registers, and returns the index of the first value that is left. */
  private int writePairs(long[] values, int start, int end, long minimum, int width) {
    byte[] output = bytes;
    int position = offset;
    long bits = pendingBits;
    int count = pendingCount;
    long pairMinimum = minimum + (minimum << width);
    int index = start;
    for (; index < end - 1; index += 2) {
      bits |= (values[index] + (values[index + 1] << width) - pairMinimum) << count;
      count += 2 * width;
      LONG.set(output, position, bits);
      position += count >>> 3;
      bits >>>= count & ~7;
      count &= 7;
    }
    offset = position;
    pendingBits = bits;
    pendingCount = count;
    return index;
  }
}
