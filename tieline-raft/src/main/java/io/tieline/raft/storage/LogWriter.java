package io.tieline.raft.storage;

import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.disk.Disk;
import io.tieline.runtime.disk.Disk.JobQueue;
import io.tieline.runtime.disk.FileOperations;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Group commit. Records collect in one batch while the other batch is on its way to the disk, and
 * each batch takes one fdatasync. A record is copied once, into the {@link LogBlock} from which it
 * is written.
 */
final class LogWriter {
  private static final int MAX_UNSYNCED_BYTES = 4 << 20;

  /** Bounds the memory that a stalled sync holds. */
  private static final int FULL_BATCH_BYTES = 32 << 20;

  /** Bounds a segment that waits for a spare. Recovery reads each segment into the heap. */
  private static final int FULL_SEGMENT_BYTES = 48 << 20;

  /** A reusable commit. The disk's thread owns it from its submission to its callback. */
  private static final class Batch implements Consumer<FileOperations> {
    final List<Runnable> callbacks = new ArrayList<>();
    final CommitBuffer bytes = new CommitBuffer();
    String fileName = "";
    long position;
    int headerOffset;
    long firstSyncNs;

    @Override
    public void accept(FileOperations files) {
      SegmentFormat.endBatch(bytes, headerOffset);
      bytes.writeTo(files, fileName, position);
      files.syncFile(fileName);
    }
  }

  private final EventLoop loop;
  private final Disk disk;
  private final SegmentPool pool;
  private final Consumer<WireWriter> checkpointWriter;
  private final Timer commitTimer;
  private final Runnable commitCallback = this::finishCommit;
  private final BlockPool blocks;
  private final WireWriter batchPrefix = new WireWriter();
  private final byte[] padding;

  /** The block that takes new records. The open batch continues in it at {@link #rangeOffset}. */
  private LogBlock block;

  private int rangeOffset;
  private Batch openBatch;
  private Batch submittedBatch;
  private boolean committing;
  private long sequence;
  private String fileName = "";
  private long salt;
  private long position;
  private long rollPosition;

  /** When the latest batch that started below {@link #FULL_SEGMENT_BYTES} was closed. */
  private long segmentFullNs;

  /** {@code checkpointWriter} writes the records with which each segment starts. */
  LogWriter(EventLoop loop, Disk disk, SegmentPool pool, Consumer<WireWriter> checkpointWriter) {
    this.loop = loop;
    this.disk = disk;
    this.pool = pool;
    this.checkpointWriter = checkpointWriter;
    openBatch = new Batch();
    submittedBatch = new Batch();
    blocks = new BlockPool(loop, disk);
    block = blocks.acquireBlock(0);
    padding = new byte[disk.getAlignmentBytes()];
    commitTimer = loop.createTimer(this::startCommit);
  }

  /**
   * Blocks to create a segment, so nothing is ever appended behind an interrupted write. The
   * segment is used only until a preallocated one is ready.
   */
  void start() {
    FileOperations files = disk.getBlockingOperations();
    beginSegment(pool.addFirstSegment());
    closeBatch().accept(files);
    submittedBatch.bytes.reset();
    files.syncDirectory();
  }

  /** Returns the segment that holds the records of the latest {@link #startRecord}. */
  long getSegmentSequence() {
    return sequence;
  }

  /** Returns the length of that segment without the records that wait for a commit. */
  long getSubmittedBytes() {
    return position;
  }

  /** Adds a record that has no payload. */
  void addRecord(WireWriter record) {
    startRecord(record, 0);
  }

  /**
   * Adds a record's {@code header}, and returns the block at whose position the caller must put the
   * {@code payloadBytes} that follow it.
   */
  LogBlock startRecord(WireWriter header, int payloadBytes) {
    int length = getOpenLength();
    if (length == 0 && position >= rollPosition && pool.hasSpare()) {
      rollPosition = getRollPosition(disk.getSegmentBytes());
      beginSegment(pool.takeSpare());
    } else if (length == 0) {
      openBatch.headerOffset = 0;
      SegmentFormat.beginBatch(batchPrefix.reset(), salt);
      putBytes(batchPrefix, header.getLength() + payloadBytes);
    } else if (length > MAX_UNSYNCED_BYTES) {
      scheduleCommit();
    }
    return putBytes(header, payloadBytes);
  }

  /** The last batch usually fits in the remaining sixteenth; otherwise the file grows. */
  static int getRollPosition(int segmentBytes) {
    return segmentBytes - segmentBytes / 16;
  }

  /** Copies {@code bytes} to a block that has room for {@code reservedBytes} after them. */
  private LogBlock putBytes(WireWriter bytes, int reservedBytes) {
    int neededBytes = bytes.getLength() + reservedBytes;
    if (block.bytes.remaining() < neededBytes) {
      closeRange();
      LogBlock fullBlock = block;
      block = blocks.acquireBlock(neededBytes);
      rangeOffset = 0;
      fullBlock.removeReference();
    }
    block.bytes.put(bytes.getArray(), 0, bytes.getLength());
    return block;
  }

  private void closeRange() {
    int endOffset = block.bytes.position();
    if (endOffset > rangeOffset) {
      block.bytes.put(padding, 0, blocks.alignLength(endOffset) - endOffset);
      openBatch.bytes.addRange(block, rangeOffset);
      rangeOffset = block.bytes.position();
    }
  }

  private int getOpenLength() {
    return openBatch.bytes.getLength() + block.bytes.position() - rangeOffset;
  }

  void sync(Runnable callback) {
    Batch batch = committing && getOpenLength() == 0 ? submittedBatch : openBatch;
    if (batch.callbacks.isEmpty()) {
      batch.firstSyncNs = loop.getNowNs();
    }
    batch.callbacks.add(callback);
    scheduleCommit();
  }

  long getSyncDelayNs() {
    Batch batch = committing && !submittedBatch.callbacks.isEmpty() ? submittedBatch : openBatch;
    long startNs = batch.callbacks.isEmpty() ? loop.getNowNs() : batch.firstSyncNs;
    return loop.getNowNs() - (needsSpare() ? Math.min(startNs, segmentFullNs) : startNs);
  }

  boolean isFull() {
    return getOpenLength() >= FULL_BATCH_BYTES || needsSpare();
  }

  private boolean needsSpare() {
    return position >= FULL_SEGMENT_BYTES && !pool.hasSpare();
  }

  private void beginSegment(long nextSequence) {
    salt = loop.getRandom().nextLong();
    SegmentFormat.writeHeader(batchPrefix.reset(), nextSequence, salt, sequence, position);
    sequence = nextSequence;
    fileName = SegmentFormat.getName(sequence);
    position = 0;
    openBatch.headerOffset = batchPrefix.getLength();
    SegmentFormat.beginBatch(batchPrefix, salt);
    checkpointWriter.accept(batchPrefix);
    putBytes(batchPrefix, 0);
  }

  private Batch closeBatch() {
    closeRange();
    Batch batch = openBatch;
    openBatch = submittedBatch;
    submittedBatch = batch;
    batch.fileName = fileName;
    batch.position = position;
    segmentFullNs = position < FULL_SEGMENT_BYTES ? loop.getNowNs() : segmentFullNs;
    position += batch.bytes.getLength();
    return batch;
  }

  /** The timer fires after the frames that were already read, so their records share the commit. */
  private void scheduleCommit() {
    if (!committing) {
      commitTimer.scheduleBy(loop.getNowNs());
    }
  }

  private void startCommit() {
    if (committing) {
      return;
    }
    Batch batch = closeBatch();
    if (batch.bytes.getLength() == 0) {
      finishCommit();
    } else {
      committing = true;
      disk.submit(JobQueue.LOG, batch, commitCallback);
    }
  }

  private void finishCommit() {
    Batch batch = submittedBatch;
    committing = false;
    batch.bytes.reset();
    if (!openBatch.callbacks.isEmpty() || getOpenLength() > MAX_UNSYNCED_BYTES) {
      scheduleCommit();
    }
    batch.callbacks.forEach(Runnable::run);
    batch.callbacks.clear();
  }
}
