package io.tieline.protocol.ingest;

import io.tieline.runtime.wire.IdHash;

/**
 * Binds a handle to the id that it names. A partition that has lost part of its history assigns
 * handles again, so a cached one can name another source, and no version reveals that.
 */
public final class HandleChecksum {
  /** The checksum of a handle that names no source. */
  public static final int NONE = 0;

  private HandleChecksum() {}

  /** Returns a value other than {@link #NONE} for a handle and its id in UTF-8. */
  public static int computeChecksum(int handle, byte[] id, int offset, int length) {
    long seed = IdHash.computeHash(handle, id, offset, 0);
    int checksum = (int) (IdHash.computeHash(seed, id, offset, length) >>> 32);
    return checksum == NONE ? 1 : checksum;
  }
}
