package io.tieline.raft.storage;

import io.tieline.runtime.disk.StorageException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The start of every file: magic number, checksum, format version, body length and body. This
 * layout is the same in all versions and the checksum covers the version, so a newer file is never
 * confused with a corrupt one.
 */
final class Envelope {
  static final int HEADER_BYTES = 16;

  private static final int MAGIC = 0x4E4C_4954; // "TILN"
  private static final int CHECKSUM_OFFSET = 4;
  private static final int VERSION_OFFSET = 8;
  private static final byte[] NO_BYTES = {};

  private Envelope() {}

  static WireWriter wrap(int version, WireWriter body) {
    return wrap(version, body, NO_BYTES, 0);
  }

  /**
   * Returns the header and {@code prefix}, for a body that continues with the first {@code
   * dataLength} bytes of {@code data}.
   */
  static WireWriter wrap(int version, WireWriter prefix, byte[] data, int dataLength) {
    WireWriter output = new WireWriter(HEADER_BYTES + prefix.getLength());
    output.writeInt(MAGIC).writeInt(0).writeInt(version).writeInt(prefix.getLength() + dataLength);
    output.writeRaw(prefix.getArray(), 0, prefix.getLength());
    CRC32C checksum = new CRC32C();
    checksum.update(output.getArray(), VERSION_OFFSET, output.getLength() - VERSION_OFFSET);
    checksum.update(data, 0, dataLength);
    output.setInt(CHECKSUM_OFFSET, (int) checksum.getValue());
    return output;
  }

  /**
   * Returns the body, or null if the envelope is incomplete or corrupt.
   *
   * @throws StorageException if the envelope is intact and has a version above {@code
   *     supportedVersion}
   */
  static @Nullable WireReader unwrap(String fileName, int supportedVersion, byte[] content) {
    WireReader input = new WireReader(content);
    if (content.length < HEADER_BYTES || input.readInt() != MAGIC) {
      return null;
    }
    int expectedChecksum = input.readInt();
    int version = input.readInt();
    int length = input.readInt();
    if (length < 0
        || length > input.getRemaining()
        || computeChecksum(content, VERSION_OFFSET, HEADER_BYTES + length) != expectedChecksum) {
      return null;
    }
    if (version < 1 || version > supportedVersion) {
      throw new StorageException(
          "file "
              + fileName
              + " has format version "
              + version
              + ", but this release reads version "
              + supportedVersion
              + "; start the release that wrote it");
    }
    return new WireReader(content, HEADER_BYTES, length);
  }

  /** {@code content} must start with an intact envelope. */
  static int readVersion(byte[] content) {
    return new WireReader(content, VERSION_OFFSET, Integer.BYTES).readInt();
  }

  static int computeChecksum(byte[] content, int startOffset, int endOffset) {
    CRC32C checksum = new CRC32C();
    checksum.update(content, startOffset, endOffset - startOffset);
    return (int) checksum.getValue();
  }
}
