package io.tieline.raft.storage;

import io.tieline.runtime.disk.FileOperations;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** The bytes of one commit: an aligned range of each {@link LogBlock} that it spans, mostly one. */
final class CommitBuffer {
  private final List<LogBlock> blocks = new ArrayList<>();
  private final List<ByteBuffer> ranges = new ArrayList<>();
  private int length;

  int getLength() {
    return length;
  }

  /** Adds the bytes of {@code block} from {@code startOffset} to its position. */
  void addRange(LogBlock block, int startOffset) {
    int rangeLength = block.bytes.position() - startOffset;
    block.addReference();
    blocks.add(block);
    ranges.add(block.bytes.slice(startOffset, rangeLength).order(ByteOrder.LITTLE_ENDIAN));
    length += rangeLength;
  }

  /** Overwrites four bytes of the first range. */
  void setInt(int offset, int value) {
    ranges.getFirst().putInt(offset, value);
  }

  /** Returns the CRC-32C from {@code startOffset}, which is in the first range, to the end. */
  int computeChecksum(int startOffset) {
    CRC32C checksum = new CRC32C();
    ranges.getFirst().position(startOffset);
    ranges.forEach(checksum::update);
    return (int) checksum.getValue();
  }

  void writeTo(FileOperations files, String fileName, long position) {
    for (ByteBuffer range : ranges) {
      files.writeAligned(fileName, position, range);
      position += range.limit();
    }
  }

  void reset() {
    blocks.forEach(LogBlock::removeReference);
    blocks.clear();
    ranges.clear();
    length = 0;
  }
}
