package io.tieline.engine.partition.identifier;

import org.jspecify.annotations.Nullable;

/** A prefix of the keys of {@link SourceIds}, which only appends. Any thread may encode it. */
final class EncodedKeys {
  final int keysLength;
  private final byte[] keys;
  private volatile byte @Nullable [] bytes;

  EncodedKeys(byte[] keys, int keysLength) {
    this.keys = keys;
    this.keysLength = keysLength;
  }

  /** Returns the keys as a snapshot holds them. */
  byte[] getBytes() {
    byte[] encoded = bytes;
    if (encoded == null) {
      encoded = IdCodec.encodeKeys(keys, keysLength);
      bytes = encoded;
    }
    return encoded;
  }

  int countBytes() {
    byte[] encoded = bytes;
    return encoded == null ? 0 : encoded.length;
  }
}
