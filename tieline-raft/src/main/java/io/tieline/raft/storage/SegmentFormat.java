package io.tieline.raft.storage;

import io.tieline.runtime.wire.WireWriter;

/**
 * The layout of a log segment: an {@link Envelope} with the segment's sequence number and random
 * salt, then one batch of records per commit. A batch repeats the salt, so the bytes that a
 * recycled file held before are never read as a batch. {@link SegmentReader} is the inverse.
 */
final class SegmentFormat {
  static final int VERSION = 2;
  static final String NAME_PREFIX = "log-";
  static final int BATCH_HEADER_BYTES = 16;

  /** One byte, repeated up to the alignment of a write. Version 1 has none. */
  static final int PADDING = 0;

  static final int STATE_RECORD = 1;
  static final int ENTRY_RECORD = 2;

  private SegmentFormat() {}

  static String getName(long sequence) {
    String digits = Long.toString(sequence);
    return NAME_PREFIX + "0".repeat(Math.max(0, 12 - digits.length())) + digits;
  }

  static long parseSequence(String name) {
    return Long.parseLong(name.substring(NAME_PREFIX.length()));
  }

  /** The previous segment's length lets recovery tell its corrupt last batch from its end. */
  static void writeHeader(
      WireWriter output, long sequence, long salt, long previousSequence, long previousLength) {
    WireWriter body = new WireWriter().writeLong(sequence).writeLong(salt);
    WireWriter header =
        Envelope.wrap(VERSION, body.writeLong(previousSequence).writeLong(previousLength));
    output.writeRaw(header.getArray(), 0, header.getLength());
  }

  static void beginBatch(WireWriter output, long salt) {
    output.writeInt(0).writeInt(0).writeLong(salt);
  }

  /** Fills in the length and checksum of the batch that extends to the end of {@code output}. */
  static void endBatch(CommitBuffer output, int batchOffset) {
    output.setInt(
        batchOffset + Integer.BYTES, output.getLength() - batchOffset - BATCH_HEADER_BYTES);
    output.setInt(batchOffset, output.computeChecksum(batchOffset + Integer.BYTES));
  }

  static void writeState(WireWriter output, int groupId, GroupState state) {
    state.write(output.writeByte(STATE_RECORD).writeInt(groupId));
  }

  static void writeEntryHeader(
      WireWriter output,
      int groupId,
      long generation,
      long previousTerm,
      LogEntry entry,
      int payloadBytes) {
    output.writeByte(ENTRY_RECORD).writeInt(groupId).writeVarLong(generation);
    output.writeVarLong(previousTerm).writeVarLong(entry.index()).writeVarLong(entry.term());
    output.writeByte(entry.kind()).writeVarLong(payloadBytes);
  }
}
