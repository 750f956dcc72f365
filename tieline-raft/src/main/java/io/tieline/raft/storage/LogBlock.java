package io.tieline.raft.storage;

import io.tieline.runtime.disk.AlignedBuffer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * Memory that holds consecutive bytes of the write-ahead log. The disk, the sockets and the state
 * machines all read an entry here. Each entry, unfinished disk write and unsent frame holds a
 * reference, and the block returns to its pool with the last. Only the loop counts references.
 */
public final class LogBlock {
  /** The approximate memory of an entry's objects and record header. */
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  final ByteBuffer bytes;
  final Runnable deallocator;

  /** When the block last returned to the pool. */
  long releaseTimeNs;

  private final BlockPool pool;
  private final List<LogEntry> entries = new ArrayList<>();
  private int referenceCount;
  private int liveBytes;

  LogBlock(BlockPool pool, AlignedBuffer buffer) {
    this.pool = pool;
    bytes = buffer.bytes().order(ByteOrder.LITTLE_ENDIAN);
    deallocator = buffer.deallocator();
  }

  public void addReference() {
    referenceCount++;
  }

  public void removeReference() {
    if (--referenceCount < 0) {
      throw new IllegalStateException("a log block was released more often than it was retained");
    }
    if (referenceCount == 0) {
      entries.clear();
      bytes.clear();
      pool.releaseBlock(this);
    }
  }

  /** Returns the memory that the block's unreleased entries would take on the heap. */
  int getLiveBytes() {
    return liveBytes;
  }

  void addEntry(LogEntry entry) {
    entry.setBlock(this);
    entries.add(entry);
    liveBytes += entry.getPayload().limit() + ENTRY_OVERHEAD_BYTES;
    addReference();
  }

  void removeEntry(int payloadBytes) {
    liveBytes -= payloadBytes + ENTRY_OVERHEAD_BYTES;
    if (liveBytes == 0) {
      entries.clear();
    }
    removeReference();
  }

  void moveEntriesToHeap() {
    List.copyOf(entries).forEach(LogEntry::moveToHeap);
  }
}
