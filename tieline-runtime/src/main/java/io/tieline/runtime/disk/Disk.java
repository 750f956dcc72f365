package io.tieline.runtime.disk;

import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A node's data directory. Jobs run outside the event loop, so a job may use only data that the
 * loop leaves unchanged until the job's callback. If a job throws, the node stops and no callback
 * runs again.
 */
public interface Disk {
  /** The jobs of one queue run in order. The queues do not wait for each other. */
  enum JobQueue {
    LOG,
    BACKGROUND,
    /** Searches of history segments. */
    HISTORY_READ,
    /** Short writes, transfers and deletions of history segments. */
    HISTORY_WRITE,
    /** Long jobs on history segments, such as merges. */
    HISTORY_MERGE,
    /** Reads of the recent readings of moving sources, which refuse events meanwhile. */
    HISTORY_EXPORT,
    /** Copies of the older readings of moved sources, whose late events wait for those. */
    HISTORY_EXTRACT
  }

  /**
   * Runs {@code job} after the earlier jobs of {@code queue}, then {@code callback} on the loop.
   */
  default void submit(JobQueue queue, Consumer<FileOperations> job, Runnable callback) {
    submitSteps(
        queue,
        files -> {
          job.accept(files);
          return true;
        },
        callback);
  }

  /**
   * Like {@link #submit}, and queues {@code step} again until it returns true. Other jobs run
   * between its steps, but no step waits for the loop.
   */
  void submitSteps(JobQueue queue, Predicate<FileOperations> step, Runnable callback);

  /** Returns operations that block the event loop. For use while the node starts. */
  FileOperations getBlockingOperations();

  /** Returns the size to which log segments are preallocated. */
  int getSegmentBytes();

  /** Returns the alignment of {@link FileOperations#writeAligned}, a power of two. */
  int getAlignmentBytes();

  /** Returns zeroed memory with an aligned address. Any thread may call this method. */
  AlignedBuffer allocateBuffer(int byteCount);
}
