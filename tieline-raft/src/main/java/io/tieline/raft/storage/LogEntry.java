package io.tieline.raft.storage;

import io.tieline.runtime.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a group's log. Its kind is between 0 and 127 and, like the payload, opaque to
 * storage. The payload of an entry from {@link LogStore#append} is part of a {@link LogBlock}.
 */
public final class LogEntry {
  private final long index;
  private final long term;
  private final int kind;
  private @Nullable ByteBuffer payload;
  private @Nullable LogBlock block;

  /** Creates an entry that refers to {@code payload}, from index 0 to its limit. */
  public LogEntry(long index, long term, int kind, ByteBuffer payload) {
    this.index = index;
    this.term = term;
    this.kind = kind;
    this.payload = payload;
  }

  public long index() {
    return index;
  }

  public long term() {
    return term;
  }

  public int kind() {
    return kind;
  }

  /**
   * Returns the payload without a copy. It is valid until the loop's current callback returns, or
   * while the caller retains {@link #getBlock}.
   */
  public ByteBuffer getPayload() {
    return Objects.requireNonNull(payload, "the entry's payload was released");
  }

  /** Returns a reader of {@link #getPayload}. */
  public WireReader openPayload() {
    return new WireReader(getPayload());
  }

  /** Returns the block that holds the payload at present, or null if the heap does. */
  public @Nullable LogBlock getBlock() {
    return block;
  }

  /** Lets the payload's memory be reused. */
  public void releasePayload() {
    replacePayload(null);
  }

  void setBlock(LogBlock block) {
    this.block = block;
  }

  void moveToHeap() {
    if (block != null) {
      replacePayload(ByteBuffer.wrap(openPayload().getArray()));
    }
  }

  private void replacePayload(@Nullable ByteBuffer replacement) {
    if (block != null) {
      block.removeEntry(getPayload().limit());
      block = null;
    }
    payload = replacement;
  }
}
