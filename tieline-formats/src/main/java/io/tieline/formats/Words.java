package io.tieline.formats;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Scans UTF-8 text eight bytes at a time. An array has {@link #SLACK_BYTES} after its text. */
final class Words {
  static final int SLACK_BYTES = Long.BYTES;

  private static final long[] POWERS_OF_TEN = {
    1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000
  };
  private static final long ONES = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Words() {}

  static long readWord(byte[] text, int index) {
    return (long) LONG.get(text, index);
  }

  /** Returns the index of the first CR or LF from {@code fromIndex} on, or {@code limit}. */
  static int findLineEnd(byte[] text, int fromIndex, int limit) {
    for (int index = fromIndex; index < limit; index += Long.BYTES) {
      long word = readWord(text, index);
      long matches = matchByte(word, '\n') | matchByte(word, '\r');
      if (matches != 0) {
        return Math.min(limit, index + countBytesBefore(matches));
      }
    }
    return limit;
  }

  /** Returns the number of digits with which {@code word} starts. */
  static int countDigits(long word) {
    return countBytesBefore(((word + (0x7F - '9') * ONES) | (word - '0' * ONES)) & HIGH_BITS);
  }

  /**
   * Returns the index of the first quote, backslash or control character. The text must have one.
   */
  static int findJsonStringStop(byte[] text, int fromIndex) {
    for (int index = fromIndex; ; index += Long.BYTES) {
      long word = readWord(text, index);
      long matches =
          matchByte(word, '"') | matchByte(word, '\\') | ((word - ' ' * ONES) & ~word & HIGH_BITS);
      if (matches != 0) {
        return index + countBytesBefore(matches);
      }
    }
  }

  /**
   * Appends the first {@code count} bytes of {@code word}, which are 0 to 8 digits, to {@code
   * value}.
   */
  static long appendDigits(long value, long word, int count) {
    // Two shifts, because one of 64 bits would have no effect.
    int halfShift = (Long.SIZE - Byte.SIZE * count) / 2;
    long digits = (word & 0x0F * ONES) << halfShift << halfShift;
    long pairs = (digits * 10 + (digits >>> 8)) & 0x00FF00FF00FF00FFL;
    long quadruples = (pairs * 100 + (pairs >>> 16)) & 0x0000FFFF0000FFFFL;
    return value * POWERS_OF_TEN[count]
        + ((quadruples * 10_000 + (quadruples >>> 32)) & 0xFFFFFFFFL);
  }

  /** Sets the high bit of the first byte that equals {@code character}, and of no earlier byte. */
  private static long matchByte(long word, char character) {
    long differences = word ^ character * ONES;
    return (differences - ONES) & ~differences & HIGH_BITS;
  }

  private static int countBytesBefore(long matches) {
    return Long.numberOfTrailingZeros(matches) >>> 3;
  }
}
