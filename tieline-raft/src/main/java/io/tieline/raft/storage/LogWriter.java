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
 * each batch takes one fdatasync.
 */
final class LogWriter {
  private static final int MAX_RETAINED_BUFFER_BYTES = 4 << 20;
  private static final int MAX_UNSYNCED_BYTES = 1 << 20;

  /** From a segment's size divided by this, copying a payload costs more than two system calls. */
  private static final int ATTACHMENTS_PER_SEGMENT = 128;

  /** A reusable commit. The disk's thread owns it from its submission to its callback. */
  private static final class Batch implements Consumer<FileOperations> {
    final List<Runnable> callbacks = new ArrayList<>();
    final CommitBuffer bytes;
    String fileName = "";
    long position;
    int headerOffset;
    long firstSyncNs;

    Batch(Disk disk) {
      bytes = new CommitBuffer(disk.getSegmentBytes() / ATTACHMENTS_PER_SEGMENT);
    }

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
  private Batch openBatch;
  private Batch submittedBatch;
  private boolean committing;
  private long sequence;
  private String fileName = "";
  private long salt;
  private long position;
  private long rollPosition;

  /** {@code checkpointWriter} writes the records with which each segment starts. */
  LogWriter(EventLoop loop, Disk disk, SegmentPool pool, Consumer<WireWriter> checkpointWriter) {
    this.loop = loop;
    this.disk = disk;
    this.pool = pool;
    this.checkpointWriter = checkpointWriter;
    openBatch = new Batch(disk);
    submittedBatch = new Batch(disk);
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
    submittedBatch.bytes.reset(MAX_RETAINED_BUFFER_BYTES);
    files.syncDirectory();
  }

  /** Returns the segment that holds the records of the latest {@link #getBuffer}. */
  long getSegmentSequence() {
    return sequence;
  }

  /** Returns the buffer to which the caller writes one record. */
  CommitBuffer getBuffer() {
    int length = openBatch.bytes.getLength();
    if (length == 0 && position >= rollPosition && pool.hasSpare()) {
      // The last batch usually fits in the remaining sixteenth; otherwise the file grows.
      rollPosition = disk.getSegmentBytes() - disk.getSegmentBytes() / 16;
      beginSegment(pool.takeSpare());
    } else if (length == 0) {
      beginBatch();
    } else if (length > MAX_UNSYNCED_BYTES) {
      scheduleCommit();
    }
    return openBatch.bytes;
  }

  void sync(Runnable callback) {
    Batch batch = committing && openBatch.bytes.getLength() == 0 ? submittedBatch : openBatch;
    if (batch.callbacks.isEmpty()) {
      batch.firstSyncNs = loop.getNowNs();
    }
    batch.callbacks.add(callback);
    scheduleCommit();
  }

  long getSyncDelayNs() {
    Batch batch = committing && !submittedBatch.callbacks.isEmpty() ? submittedBatch : openBatch;
    return batch.callbacks.isEmpty() ? 0 : loop.getNowNs() - batch.firstSyncNs;
  }

  private void beginSegment(long nextSequence) {
    salt = loop.getRandom().nextLong();
    SegmentFormat.writeHeader(openBatch.bytes.getWriter(), nextSequence, salt, sequence, position);
    sequence = nextSequence;
    fileName = SegmentFormat.getName(sequence);
    position = 0;
    beginBatch();
    checkpointWriter.accept(openBatch.bytes.getWriter());
  }

  private void beginBatch() {
    openBatch.headerOffset = openBatch.bytes.getLength();
    SegmentFormat.beginBatch(openBatch.bytes.getWriter(), salt);
  }

  private Batch closeBatch() {
    Batch batch = openBatch;
    openBatch = submittedBatch;
    submittedBatch = batch;
    batch.fileName = fileName;
    batch.position = position;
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
    batch.bytes.reset(MAX_RETAINED_BUFFER_BYTES);
    if (!openBatch.callbacks.isEmpty() || openBatch.bytes.getLength() > MAX_UNSYNCED_BYTES) {
      scheduleCommit();
    }
    batch.callbacks.forEach(Runnable::run);
    batch.callbacks.clear();
  }
}
