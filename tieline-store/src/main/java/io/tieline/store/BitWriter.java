package io.tieline.store;

import io.tieline.runtime.wire.WireWriter;

/** Appends values of any bit width to a {@link WireWriter}, least significant bit first. */
final class BitWriter {
  private final WireWriter output;
  private long pendingBits;
  private int pendingCount;

  BitWriter(WireWriter output) {
    this.output = output;
  }

  int getBitCount() {
    return output.getLength() * Byte.SIZE + pendingCount;
  }

  /** Returns the number of bits of the unsigned {@code value}. */
  static int computeWidth(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  /** {@code value} must fit in {@code width} bits, which is from 0 to 64. */
  void writeBits(long value, int width) {
    pendingBits |= value << pendingCount;
    pendingCount += width;
    if (pendingCount >= Long.SIZE) {
      output.writeLong(pendingBits);
      pendingCount -= Long.SIZE;
      pendingBits = pendingCount == 0 ? 0 : value >>> (width - pendingCount);
    }
  }

  /** Writes each value of a range minus {@code minimum}. */
  void writeValues(long[] values, int start, int end, long minimum, int width) {
    if (width == 0) {
      return;
    }
    int countPerWord = Long.SIZE / width;
    for (int index = start; index < end; ) {
      long word = 0;
      int bitCount = 0;
      for (int limit = Math.min(end, index + countPerWord);
          index < limit;
          index++, bitCount += width) {
        word |= (values[index] - minimum) << bitCount;
      }
      writeBits(word, bitCount);
    }
  }

  /** Pads to a whole byte. */
  void flush() {
    output.writeUnsigned(pendingBits, Math.ceilDiv(pendingCount, Byte.SIZE));
    pendingBits = 0;
    pendingCount = 0;
  }
}
