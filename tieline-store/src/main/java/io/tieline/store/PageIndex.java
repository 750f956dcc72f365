package io.tieline.store;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** The end of a segment's file: each page's last series, end offset and checksum, and a trailer. */
final class PageIndex {
  static final int TRAILER_BYTES = 4 * Integer.BYTES;

  private static final int ENTRY_BYTES = Long.BYTES + 2 * Integer.BYTES;
  private static final int FORMAT_VERSION = 1;

  /** "TILH" in little-endian order. */
  private static final int MAGIC = 0x484c4954;

  /** Reads {@code length} bytes of the file into a new array. */
  interface RangeReader {
    byte[] readRange(long position, int length);
  }

  private final ByteBuffer entries;

  /** Throws {@link CorruptSegmentException} unless the index and the trailer are intact. */
  PageIndex(String fileName, long fileLength, RangeReader reader) {
    if (fileLength < TRAILER_BYTES) {
      throw new CorruptSegmentException(
          fileName,
          fileLength < 0 ? "the file does not exist" : "it has only " + fileLength + " bytes");
    }
    WireReader trailer =
        new WireReader(reader.readRange(fileLength - TRAILER_BYTES, TRAILER_BYTES));
    int length = trailer.readInt();
    int checksum = trailer.readInt();
    long position = fileLength - TRAILER_BYTES - length;
    if (trailer.readInt() != FORMAT_VERSION
        || trailer.readInt() != MAGIC
        || length < 0
        || position < 0) {
      throw new CorruptSegmentException(
          fileName, "it has no trailer of format version " + FORMAT_VERSION);
    }
    entries = ByteBuffer.wrap(reader.readRange(position, length)).order(ByteOrder.LITTLE_ENDIAN);
    if (computeChecksum(entries.array(), length) != checksum
        || getStartOffset(getPageCount()) != position) {
      throw new CorruptSegmentException(fileName, "its index fails the checksum");
    }
  }

  static void writeEntry(WireWriter index, long lastSeries, int endOffset, WireWriter page) {
    index
        .writeLong(lastSeries)
        .writeInt(endOffset)
        .writeInt(computeChecksum(page.getArray(), page.getLength()));
  }

  static WireWriter writeTrailer(WireWriter index) {
    int checksum = computeChecksum(index.getArray(), index.getLength());
    return index
        .writeInt(index.getLength())
        .writeInt(checksum)
        .writeInt(FORMAT_VERSION)
        .writeInt(MAGIC);
  }

  static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }

  int getByteCount() {
    return entries.limit();
  }

  int getPageCount() {
    return entries.limit() / ENTRY_BYTES;
  }

  long getLastSeries(int page) {
    return entries.getLong(page * ENTRY_BYTES);
  }

  int getStartOffset(int page) {
    return page == 0 ? 0 : entries.getInt((page - 1) * ENTRY_BYTES + Long.BYTES);
  }

  int getChecksum(int page) {
    return entries.getInt(page * ENTRY_BYTES + Long.BYTES + Integer.BYTES);
  }

  /** Returns the first page that can hold {@code series}, or the page count. */
  int findFirstPage(long series) {
    int page = 0;
    for (int limit = getPageCount(); page < limit; ) {
      int middle = (page + limit) >>> 1;
      if (getLastSeries(middle) < series) {
        page = middle + 1;
      } else {
        limit = middle;
      }
    }
    return page;
  }
}
