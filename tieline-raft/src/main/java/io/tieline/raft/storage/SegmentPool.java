package io.tieline.raft.storage;

import io.tieline.runtime.disk.AlignedBuffer;
import io.tieline.runtime.disk.Disk;
import io.tieline.runtime.disk.Disk.JobQueue;
import io.tieline.runtime.disk.FileOperations;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The segment files. One spare file is prepared in the background, by renaming a released segment
 * or by writing zeros, so a commit changes no file size and no directory entry.
 */
final class SegmentPool {
  /** The limit on released segments is half of those in use, but at least this. */
  private static final int MIN_KEPT_COUNT = 8;

  /**
   * Room for the log that is written until the snapshots free some, or the owners refuse writes.
   */
  private static final int RESERVED_SEGMENT_COUNT = 16;

  private static final int ZERO_CHUNK_BYTES = 256 << 10;

  private final Disk disk;

  /** By sequence number: whether the file may be recycled, which needs the full size. */
  private final TreeMap<Long, Boolean> usedSegments = new TreeMap<>();

  private final ArrayDeque<Long> releasedSequences = new ArrayDeque<>();
  private long spareSequence;
  private boolean spareReady;

  /** The disk's free space after the last job of this pool. */
  private long freeBytes = Long.MAX_VALUE;

  private long totalSnapshotBytes;

  SegmentPool(Disk disk) {
    this.disk = disk;
  }

  void addExistingSegment(long sequence, int fileBytes) {
    usedSegments.put(sequence, fileBytes >= disk.getSegmentBytes());
  }

  /** Returns a sequence number above those of all files, for a segment that is not preallocated. */
  long addFirstSegment() {
    spareSequence = usedSegments.isEmpty() ? 1 : usedSegments.lastKey() + 1;
    usedSegments.put(spareSequence, false);
    return spareSequence;
  }

  /** Keeps the segments among {@code fileNames}, which have hard links, from being overwritten. */
  void excludeFromRecycling(List<String> fileNames) {
    usedSegments.replaceAll((sequence, recyclable) ->
        recyclable && !fileNames.contains(SegmentFormat.getName(sequence)));
  }

  int getUsedCount() {
    return usedSegments.size();
  }

  long getTotalSnapshotBytes() {
    return totalSnapshotBytes;
  }

  void setTotalSnapshotBytes(long byteCount) {
    totalSnapshotBytes = byteCount;
  }

  /** Returns whether the free space is below the reserve for the log and the next snapshots. */
  boolean isLowOnSpace() {
    return freeBytes < (long) RESERVED_SEGMENT_COUNT * disk.getSegmentBytes() + totalSnapshotBytes;
  }

  boolean hasSpare() {
    return spareReady;
  }

  /** Returns the spare's sequence number and starts to prepare the next spare. */
  long takeSpare() {
    long sequence = spareSequence;
    usedSegments.put(sequence, true);
    prepareSpare();
    return sequence;
  }

  void prepareSpare() {
    spareReady = false;
    String name = SegmentFormat.getName(++spareSequence);
    Long recycledSequence = releasedSequences.poll();
    int segmentBytes = disk.getSegmentBytes();
    submitJob(
        files -> {
          if (recycledSequence == null) {
            writeZeros(files, name, segmentBytes);
          } else {
            files.renameFile(SegmentFormat.getName(recycledSequence), name);
          }
          files.syncDirectory();
        },
        () -> spareReady = true);
  }

  /** Releases the segments before {@code endSequence} that are not in {@code liveSequences}. */
  void releaseSegments(long endSequence, Set<Long> liveSequences) {
    int keptCount = isLowOnSpace() ? 0 : Math.max(MIN_KEPT_COUNT, usedSegments.size() / 2);
    for (long sequence : List.copyOf(usedSegments.headMap(endSequence).keySet())) {
      if (liveSequences.contains(sequence)) {
        continue;
      }
      if (Boolean.TRUE.equals(usedSegments.remove(sequence))) {
        releasedSequences.add(sequence);
      } else {
        deleteSegment(sequence);
      }
    }
    while (releasedSequences.size() > keptCount) {
      deleteSegment(releasedSequences.removeLast());
    }
  }

  private void deleteSegment(long sequence) {
    submitJob(files -> files.deleteFile(SegmentFormat.getName(sequence)), () -> {});
  }

  private void submitJob(Consumer<FileOperations> job, Runnable callback) {
    long[] measuredBytes = new long[1];
    disk.submit(
        JobQueue.BACKGROUND,
        files -> {
          job.accept(files);
          measuredBytes[0] = files.getFreeBytes();
        },
        () -> {
          freeBytes = measuredBytes[0];
          callback.run();
        });
  }

  private void writeZeros(FileOperations files, String name, int length) {
    AlignedBuffer zeros = disk.allocateBuffer(Math.min(length, ZERO_CHUNK_BYTES));
    for (int position = 0; position < length; position += zeros.bytes().limit()) {
      files.writeAligned(name, position, zeros.bytes());
    }
    zeros.deallocator().run();
    files.syncFile(name);
  }
}
