package io.tieline.raft.storage;

import io.tieline.runtime.disk.FileOperations;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The bytes of one commit. A large payload is not copied here: it is immutable, so the disk's
 * thread reads it where it is.
 */
final class CommitBuffer {
  /** A payload that belongs at {@code offset} of the copied bytes. */
  private record Attachment(int offset, byte[] payload) {}

  private interface PartConsumer {
    void accept(byte[] bytes, int offset, int length);
  }

  private final int minAttachmentBytes;
  private final List<Attachment> attachments = new ArrayList<>();
  private WireWriter copiedBytes = new WireWriter();
  private int attachedLength;

  CommitBuffer(int minAttachmentBytes) {
    this.minAttachmentBytes = minAttachmentBytes;
  }

  WireWriter getWriter() {
    return copiedBytes;
  }

  int getLength() {
    return copiedBytes.getLength() + attachedLength;
  }

  /** Appends {@code payload}, which must not change afterwards. */
  void addPayload(byte[] payload) {
    if (payload.length < minAttachmentBytes) {
      copiedBytes.writeRaw(payload, 0, payload.length);
    } else {
      attachments.add(new Attachment(copiedBytes.getLength(), payload));
      attachedLength += payload.length;
    }
  }

  /** Returns the CRC-32C from {@code startOffset} on, which must precede every payload. */
  int computeChecksum(int startOffset) {
    CRC32C checksum = new CRC32C();
    forEachPart(startOffset, checksum::update);
    return (int) checksum.getValue();
  }

  void writeTo(FileOperations files, String fileName, long position) {
    long[] nextPosition = {position};
    forEachPart(
        0,
        (bytes, offset, length) -> {
          files.writeFile(fileName, nextPosition[0], bytes, offset, length);
          nextPosition[0] += length;
        });
  }

  private void forEachPart(int startOffset, PartConsumer consumer) {
    int offset = startOffset;
    for (Attachment attachment : attachments) {
      consumer.accept(copiedBytes.getArray(), offset, attachment.offset() - offset);
      consumer.accept(attachment.payload(), 0, attachment.payload().length);
      offset = attachment.offset();
    }
    if (offset < copiedBytes.getLength()) {
      consumer.accept(copiedBytes.getArray(), offset, copiedBytes.getLength() - offset);
    }
  }

  /** Empties the buffer, and frees its array if that is longer than {@code maxRetainedBytes}. */
  void reset(int maxRetainedBytes) {
    copiedBytes =
        copiedBytes.getArray().length > maxRetainedBytes ? new WireWriter() : copiedBytes.reset();
    attachments.clear();
    attachedLength = 0;
  }
}
