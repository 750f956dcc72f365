package io.tieline.protocol.ingest;

import java.util.HexFormat;
import java.util.random.RandomGenerator;

/**
 * Encodes a feed instance as one string: the feed's name, a NUL character and the instance id in 16
 * hexadecimal digits. Messages, log entries and snapshots carry only these keys. A key without an
 * id is a feed of disk formats 1 to 3.
 */
public final class FeedKey {
  /** The id in a token that belongs to no instance. */
  public static final long NO_INSTANCE = 0;

  private static final char SEPARATOR = '\0';
  private static final int SUFFIX_LENGTH = 1 + 2 * Long.BYTES;

  private FeedKey() {}

  static long createInstanceId(RandomGenerator random) {
    return random.nextLong(NO_INSTANCE + 1, Long.MAX_VALUE);
  }

  public static String createKey(String name, long instanceId) {
    return name + SEPARATOR + HexFormat.of().toHexDigits(instanceId);
  }

  /** Returns the name that the gateway chose. */
  public static String extractName(String key) {
    int index = key.length() - SUFFIX_LENGTH;
    return index >= 0 && key.charAt(index) == SEPARATOR ? key.substring(0, index) : key;
  }
}
