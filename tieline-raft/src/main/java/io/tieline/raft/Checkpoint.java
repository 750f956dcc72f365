package io.tieline.raft;

import io.tieline.raft.storage.LogEntry;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A leader's state, as chunks in its log. Commands may lie between the chunks. Each chunk has
 * {@code index}, {@code length}, its offset, and its bytes.
 *
 * @param index the last entry that the state includes, which precedes the first chunk
 * @param loggedBytes the bytes in the chunks up to {@code lastChunkIndex}
 */
record Checkpoint(
    long index, int length, int loggedBytes, long firstChunkIndex, long lastChunkIndex) {
  static WireWriter writeChunkHeader(WireWriter output, long index, int length, int offset) {
    return output.writeVarLong(index).writeVarLong(length).writeVarLong(offset);
  }

  /**
   * Returns the checkpoint that {@code chunk} starts, or {@code previous} with that chunk. Returns
   * null if the preceding chunks are missing, because a snapshot has replaced them.
   */
  static @Nullable Checkpoint addChunk(@Nullable Checkpoint previous, LogEntry chunk) {
    WireReader input = chunk.openPayload();
    long index = input.readVarLong();
    int length = input.readVarInt();
    int offset = input.readVarInt();
    if (offset == 0) {
      return new Checkpoint(index, length, input.getRemaining(), chunk.index(), chunk.index());
    }
    return previous == null || previous.loggedBytes != offset
        ? null
        : new Checkpoint(
            index, length, offset + input.getRemaining(), previous.firstChunkIndex, chunk.index());
  }

  /** Returns the checkpoint that the last of {@code entries} completes, or null. */
  static @Nullable Checkpoint findCompleted(List<LogEntry> entries) {
    if (entries.getLast().kind() != GroupLog.CHECKPOINT) {
      return null;
    }
    WireReader input = entries.getLast().openPayload();
    long firstPosition = input.readVarLong() - entries.getFirst().index();
    int length = input.readVarInt();
    if (firstPosition < 0 || input.readVarInt() + input.getRemaining() < length) {
      return null;
    }
    Checkpoint checkpoint = null;
    for (LogEntry entry : entries.subList((int) firstPosition + 1, entries.size())) {
      if (entry.kind() == GroupLog.CHECKPOINT) {
        checkpoint = addChunk(checkpoint, entry);
      }
    }
    return checkpoint;
  }

  boolean isComplete() {
    return loggedBytes == length;
  }

  /** Appends the state, as {@link StateMachine#writeSnapshot} wrote it, to {@code output}. */
  WireWriter copyState(LongFunction<LogEntry> log, WireWriter output) {
    listChunks(log).forEach(output::writeRaw);
    return output;
  }

  /** Returns the first offset at which {@code state} differs from this checkpoint, or -1. */
  int findMismatch(LongFunction<LogEntry> log, ByteBuffer state) {
    int offset = 0;
    for (ByteBuffer chunk : listChunks(log)) {
      int mismatch =
          chunk.mismatch(state.slice(offset, Math.min(chunk.limit(), state.limit() - offset)));
      if (mismatch >= 0) {
        return offset + mismatch;
      }
      offset += chunk.limit();
    }
    return offset == state.limit() ? -1 : offset;
  }

  private List<ByteBuffer> listChunks(LongFunction<LogEntry> log) {
    List<ByteBuffer> chunks = new ArrayList<>();
    for (long chunkIndex = firstChunkIndex; chunkIndex <= lastChunkIndex; chunkIndex++) {
      LogEntry entry = log.apply(chunkIndex);
      if (entry.kind() == GroupLog.CHECKPOINT) {
        WireReader input = entry.openPayload();
        input.readVarLong();
        input.readVarLong();
        input.readVarLong();
        chunks.add(input.readBuffer(input.getRemaining()));
      }
    }
    return chunks;
  }
}
