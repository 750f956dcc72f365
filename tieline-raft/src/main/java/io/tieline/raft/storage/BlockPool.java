package io.tieline.raft.storage;

import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.disk.AlignedBuffer;
import io.tieline.runtime.disk.Disk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Reuses the {@link LogBlock}s of a node, and bounds their memory. All groups share the blocks, so
 * one old entry can retain a whole block. The entries of such sparse blocks move to the heap.
 */
final class BlockPool {
  private static final int BLOCKS_PER_SEGMENT = 4;

  /** The newest blocks hold the entries that are being committed, which are released soon. */
  private static final int RECENT_BLOCK_COUNT = 2;

  /** The limit on the older blocks' capacity, as a multiple of their entries' size. */
  private static final int MAX_CAPACITY_FACTOR = 4;

  /** Longer than the time between two checkpoints under load, which release many blocks at once. */
  private static final long FREE_BLOCK_LIFETIME_NS = 20_000_000_000L;

  private final EventLoop loop;
  private final Disk disk;
  private final int blockBytes;
  private final Timer maintenanceTimer;

  /** Both are ordered from the oldest to the newest. */
  private final SequencedSet<LogBlock> usedBlocks = new LinkedHashSet<>();

  private final ArrayDeque<LogBlock> freeBlocks = new ArrayDeque<>();
  private boolean allocatingSpare;

  BlockPool(EventLoop loop, Disk disk) {
    this.loop = loop;
    this.disk = disk;
    blockBytes = alignLength(disk.getSegmentBytes() / BLOCKS_PER_SEGMENT);
    maintenanceTimer = loop.createTimer(this::runMaintenance);
  }

  /** Returns an empty block of at least {@code minBytes}, with one reference. */
  LogBlock acquireBlock(int minBytes) {
    LogBlock block = minBytes <= blockBytes ? freeBlocks.pollLast() : null;
    if (block == null) {
      block = new LogBlock(this, disk.allocateBuffer(alignLength(Math.max(minBytes, blockBytes))));
    }
    block.addReference();
    usedBlocks.add(block);
    // Not at once, because the caller may be applying an entry that would move.
    maintenanceTimer.scheduleBy(loop.getNowNs());
    return block;
  }

  void releaseBlock(LogBlock block) {
    usedBlocks.remove(block);
    block.releaseTimeNs = loop.getNowNs();
    freeBlocks.addLast(block);
    maintenanceTimer.scheduleBy(block.releaseTimeNs + FREE_BLOCK_LIFETIME_NS);
  }

  /** Rounds {@code length} up to the disk's alignment. */
  int alignLength(int length) {
    return (length + disk.getAlignmentBytes() - 1) & -disk.getAlignmentBytes();
  }

  private void runMaintenance() {
    evacuateSparseBlock();
    if (freeBlocks.isEmpty() && !allocatingSpare) {
      allocateSpare();
    }
    while (freeBlocks.size() > 1) {
      long expiryNs = freeBlocks.getFirst().releaseTimeNs + FREE_BLOCK_LIFETIME_NS;
      if (expiryNs > loop.getNowNs()) {
        maintenanceTimer.scheduleBy(expiryNs);
        return;
      }
      freeBlocks.removeFirst().deallocator.run();
    }
  }

  /** The page faults of a new block can take tens of milliseconds in a virtual machine. */
  private void allocateSpare() {
    allocatingSpare = true;
    List<AlignedBuffer> result = new ArrayList<>();
    disk.submit(
        Disk.JobQueue.BACKGROUND,
        files -> result.add(disk.allocateBuffer(blockBytes)),
        () -> {
          allocatingSpare = false;
          releaseBlock(new LogBlock(this, result.getFirst()));
        });
  }

  /** Moves one block's entries per callback, which bounds the copy to a quarter of a block. */
  private void evacuateSparseBlock() {
    int oldCount = usedBlocks.size() - RECENT_BLOCK_COUNT;
    long excessBytes = 0;
    LogBlock sparsest = null;
    for (LogBlock block : usedBlocks) {
      if (oldCount-- > 0 && block.getLiveBytes() > 0) {
        excessBytes += blockBytes - (long) MAX_CAPACITY_FACTOR * block.getLiveBytes();
        if (sparsest == null || block.getLiveBytes() < sparsest.getLiveBytes()) {
          sparsest = block;
        }
      }
    }
    if (sparsest != null && excessBytes > 0) {
      sparsest.moveEntriesToHeap();
      maintenanceTimer.scheduleBy(loop.getNowNs());
    }
  }
}
