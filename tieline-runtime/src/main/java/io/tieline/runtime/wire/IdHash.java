package io.tieline.runtime.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Hashes encoded ids, eight bytes at a time. The ingest protocol depends on it; no file does. */
public final class IdHash {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private IdHash() {}

  public static long computeHash(long seed, byte[] id, int offset, int length) {
    long hash = seed + length * MULTIPLIER;
    int end = offset + length;
    long lastWord = 0;
    if (length >= Long.BYTES) {
      for (int index = offset; index < end - Long.BYTES; index += Long.BYTES) {
        hash = mixBits(hash ^ (long) WORDS.get(id, index));
      }
      lastWord = (long) WORDS.get(id, end - Long.BYTES);
    } else {
      for (int index = offset; index < end; index++) {
        lastWord = lastWord << Byte.SIZE | (id[index] & 0xFF);
      }
    }
    return mixBits(mixBits(hash ^ lastWord));
  }

  private static long mixBits(long value) {
    long product = (value ^ value >>> 32) * MULTIPLIER;
    return product ^ product >>> 29;
  }
}
