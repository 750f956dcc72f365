package io.tieline.store;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.nio.ByteBuffer;

/** A view of values that are stored as their distances from the minimum, all in one bit width. */
record PackedArray(ByteBuffer bytes, int bitOffset, long minimum, int width) {
  /** The bytes that must follow the last value, so that it can be read as a word. */
  static final int PADDING_BYTES = Long.BYTES + 1;

  /** A value of up to this width lies within one word, at any bit offset. */
  static final int MAX_WORD_WIDTH = Long.SIZE - 7;

  static void write(long[] values, int count, WireWriter output) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int index = 0; index < count; index++) {
      minimum = Math.min(minimum, values[index]);
      maximum = Math.max(maximum, values[index]);
    }
    int width = BitWriter.computeWidth(maximum - minimum);
    BitWriter bits = new BitWriter(output.writeSignedVarLong(minimum).writeByte(width));
    bits.writeValues(values, 0, count, minimum, width);
    bits.flush();
  }

  /** Skips {@code count} values in {@code input}, which reads the array of {@code bytes}. */
  static PackedArray read(WireReader input, ByteBuffer bytes, int count) {
    long minimum = input.readSignedVarLong();
    int width = input.readIndex(Long.SIZE + 1);
    return new PackedArray(
        bytes, input.skipBytes(Math.ceilDiv(count * width, Byte.SIZE)) * Byte.SIZE, minimum, width);
  }

  long get(int index) {
    return minimum + readBits(bytes, bitOffset + index * width, width);
  }

  static long readBits(ByteBuffer bytes, int bitOffset, int width) {
    if (width == 0) {
      return 0;
    }
    int shift = bitOffset & 7;
    long bits = bytes.getLong(bitOffset >>> 3) >>> shift;
    if (shift + width > Long.SIZE) {
      bits |= (long) bytes.get((bitOffset >>> 3) + Long.BYTES) << -shift;
    }
    return bits & (-1L >>> -width);
  }
}
