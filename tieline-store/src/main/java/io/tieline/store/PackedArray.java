package io.tieline.store;

import io.tieline.runtime.wire.WireReader;
import java.nio.ByteBuffer;

/**
 * A view of what {@link ArrayPacker} has written: a slot for each value, and then the index and
 * value of each exception. The slot of an exception has all bits set.
 */
record PackedArray(
    ByteBuffer bytes,
    int bitOffset,
    int count,
    long minimum,
    int width,
    int exceptionCount,
    int exceptionWidth) {
  /** The bytes that must follow the last value, so that it can be read as a word. */
  static final int PADDING_BYTES = Long.BYTES + 1;

  static final int HAS_EXCEPTIONS = 0x80;

  /** A value of up to this width lies within one word, at any bit offset. */
  private static final int MAX_WORD_WIDTH = Long.SIZE - 7;

  /** Skips {@code count} values in {@code input}, which reads the array of {@code bytes}. */
  static PackedArray read(WireReader input, ByteBuffer bytes, int count) {
    long minimum = input.readSignedVarLong();
    int header = input.readByte();
    int width = header & ~HAS_EXCEPTIONS;
    int exceptionCount = header == width ? 0 : input.readVarInt();
    int exceptionWidth = header == width ? 0 : input.readByte();
    int offset =
        input.skipBytes(
            Math.ceilDiv(countBits(count, width, exceptionCount, exceptionWidth), Byte.SIZE));
    return new PackedArray(
        bytes, offset * Byte.SIZE, count, minimum, width, exceptionCount, exceptionWidth);
  }

  static int countBits(int count, int width, int exceptionCount, int exceptionWidth) {
    return count * width + exceptionCount * (computeIndexWidth(count) + exceptionWidth);
  }

  static int computeIndexWidth(int count) {
    return BitWriter.computeWidth(count - 1L);
  }

  static long computeMask(int width) {
    return width == 0 ? 0 : -1L >>> -width;
  }

  long get(int index) {
    if ((width | exceptionCount) == 0) {
      return minimum;
    }
    long slot = readBits(bytes, bitOffset + index * width, width);
    return minimum
        + (exceptionCount > 0 && slot == computeMask(width) ? findException(index, slot) : slot);
  }

  private long findException(int index, long defaultDistance) {
    for (int start = 0, end = exceptionCount; start < end; ) {
      int middle = (start + end) >>> 1;
      int middleIndex = readExceptionIndex(middle);
      if (middleIndex == index) {
        return readExceptionDistance(middle);
      }
      start = middleIndex < index ? middle + 1 : start;
      end = middleIndex < index ? end : middle;
    }
    return defaultDistance;
  }

  /** Writes all values to {@code output}, from {@code offset} on. */
  void decodeValues(long[] output, int offset) {
    if (width > MAX_WORD_WIDTH) {
      for (int index = 0; index < count; index++) {
        output[offset + index] = get(index);
      }
      return;
    }
    long mask = computeMask(width);
    for (int index = 0, position = bitOffset; index < count; index++, position += width) {
      output[offset + index] = minimum + (bytes.getLong(position >>> 3) >>> (position & 7) & mask);
    }
    for (int exception = 0; exception < exceptionCount; exception++) {
      output[offset + readExceptionIndex(exception)] = minimum + readExceptionDistance(exception);
    }
  }

  private int readExceptionIndex(int exception) {
    return (int)
        readBits(
            bytes,
            bitOffset + countBits(count, width, exception, exceptionWidth),
            computeIndexWidth(count));
  }

  private long readExceptionDistance(int exception) {
    long zigzag =
        readBits(
            bytes,
            bitOffset + countBits(count, width, exception + 1, exceptionWidth) - exceptionWidth,
            exceptionWidth);
    return zigzag >>> 1 ^ -(zigzag & 1);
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
    return bits & computeMask(width);
  }
}
