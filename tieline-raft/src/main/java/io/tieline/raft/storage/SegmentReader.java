package io.tieline.raft.storage;

import io.tieline.runtime.disk.FileOperations;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the intact batches at the start of one segment. See {@link SegmentFormat}. */
final class SegmentReader {
  /** Receives the records in the order of their writing. */
  interface RecordHandler {
    void onState(int groupId, GroupState state);

    void onEntry(int groupId, long generation, long previousTerm, LogEntry entry);
  }

  private static final int HEADER_BODY_BYTES = 4 * Long.BYTES;

  final long sequence;
  final long previousSequence;
  final long previousLength;

  private final byte[] content;
  private final long salt;
  private int lastWriteOffset;
  private int validLength;

  private SegmentReader(byte[] content, WireReader header) {
    this.content = content;
    sequence = header.readLong();
    salt = header.readLong();
    previousSequence = header.readLong();
    previousLength = header.readLong();
    validLength = header.getPosition();
  }

  /** Returns null if {@code content} has no intact header. */
  static @Nullable SegmentReader open(String name, byte[] content) {
    WireReader header = Envelope.unwrap(name, SegmentFormat.VERSION, content);
    return header == null || header.getRemaining() != HEADER_BODY_BYTES
        ? null
        : new SegmentReader(content, header);
  }

  /** Passes on the records up to the first batch that is incomplete, corrupt or absent. */
  void readRecords(RecordHandler handler) {
    int writeOffset = 0;
    for (WireReader batch = findBatch(validLength); batch != null; batch = findBatch(validLength)) {
      try {
        while (batch.hasRemaining()) {
          readRecord(batch, handler);
        }
      } catch (MalformedDataException exception) {
        return;
      }
      lastWriteOffset = writeOffset;
      validLength = batch.getPosition();
      writeOffset = validLength;
    }
  }

  int getValidLength() {
    return validLength;
  }

  /**
   * Returns whether an intact batch follows the invalid one. A batch is written only after its
   * predecessor is durable, so this shows corruption rather than an interrupted write.
   */
  boolean hasLaterBatch() {
    int saltOffset = SegmentFormat.BATCH_HEADER_BYTES - Long.BYTES;
    for (int offset = validLength; offset + saltOffset < content.length; offset++) {
      if (content[offset + saltOffset] == (byte) salt && findBatch(offset) != null) {
        return true;
      }
    }
    return false;
  }

  /**
   * Writes the last intact batch again and syncs it. After a failed fsync, Linux can serve pages
   * from its cache that it never wrote and no longer regards as dirty.
   */
  void rewriteLastBatch(FileOperations files) {
    String name = SegmentFormat.getName(sequence);
    byte[] bytes = Arrays.copyOfRange(content, lastWriteOffset, validLength);
    files.writeFile(name, lastWriteOffset, bytes, 0, bytes.length);
    files.syncFile(name);
  }

  private @Nullable WireReader findBatch(int offset) {
    WireReader input = new WireReader(content, offset, content.length - offset);
    if (input.getRemaining() < SegmentFormat.BATCH_HEADER_BYTES) {
      return null;
    }
    int expectedChecksum = input.readInt();
    int length = input.readInt();
    if (input.readLong() != salt || length < 0 || length > input.getRemaining()) {
      return null;
    }
    int endOffset = input.getPosition() + length;
    return Envelope.computeChecksum(content, offset + Integer.BYTES, endOffset) == expectedChecksum
        ? new WireReader(content, input.getPosition(), length)
        : null;
  }

  private static void readRecord(WireReader input, RecordHandler handler) {
    int type = input.readByte();
    if (type == SegmentFormat.PADDING) {
      return;
    }
    int groupId = input.readInt();
    switch (type) {
      case SegmentFormat.STATE_RECORD -> handler.onState(groupId, GroupState.read(input));
      case SegmentFormat.ENTRY_RECORD ->
          handler.onEntry(
              groupId,
              input.readVarLong(),
              input.readVarLong(),
              new LogEntry(
                  input.readVarLong(),
                  input.readVarLong(),
                  input.readByte(),
                  ByteBuffer.wrap(input.readBytes())));
      default -> throw new MalformedDataException("unknown record type " + type);
    }
  }
}
