package io.tieline.engine.partition.identifier;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;

/**
 * Front coding for the keys of {@link SourceIds}. A key is its id's length, a type index and the
 * id. It is written as the number of leading bytes that the previous key shares, and the rest.
 */
public final class IdCodec {
  private static final int HEADER_BYTES = 2;
  private static final int MAX_SHARED_BYTES = 255;

  private IdCodec() {}

  /** Encodes the distinct keys in the first {@code length} bytes of {@code keys}. */
  public static byte[] encodeKeys(byte[] keys, int length) {
    WireWriter output = new WireWriter(length / 2);
    for (int start = 0, previousStart = 0; start < length; ) {
      int end = start + HEADER_BYTES + (keys[start] & 0xFF);
      int sharedBytes =
          Math.min(Arrays.mismatch(keys, previousStart, start, keys, start, end), MAX_SHARED_BYTES);
      output.writeByte(sharedBytes).writeRaw(keys, start + sharedBytes, end - start - sharedBytes);
      previousStart = start;
      start = end;
    }
    return output.toByteArray();
  }

  /** Returns the keys, back to back. */
  public static WireReader decodeKeys(byte[] encoded) {
    WireWriter keys = new WireWriter(3 * encoded.length);
    byte[] key = new byte[HEADER_BYTES + 0xFF];
    int keyLength = 0;
    for (WireReader input = new WireReader(encoded); input.hasRemaining(); ) {
      int knownBytes = Math.min(input.readByte(), keyLength);
      if (knownBytes == 0) {
        key[knownBytes++] = (byte) input.readByte();
        keyLength = HEADER_BYTES + (key[0] & 0xFF);
      }
      int restBytes = keyLength - knownBytes;
      System.arraycopy(encoded, input.skipBytes(restBytes), key, knownBytes, restBytes);
      keys.writeRaw(key, 0, keyLength);
    }
    return new WireReader(keys.getArray(), 0, keys.getLength());
  }
}
