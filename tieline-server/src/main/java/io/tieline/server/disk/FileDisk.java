package io.tieline.server.disk;

import io.tieline.admin.security.PrivateFiles;
import io.tieline.runtime.disk.AlignedBuffer;
import io.tieline.runtime.disk.Disk;
import io.tieline.runtime.disk.FileOperations;
import io.tieline.runtime.disk.StorageException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Disk} with one thread per queue. A failed job is rethrown on the event loop, which stops
 * the node. A failed fsync is never retried, because the retry can succeed without the data.
 */
public final class FileDisk implements Disk, AutoCloseable {
  static final int SEGMENT_BYTES = 16 << 20;
  private static final int ALIGNMENT_BYTES = 4096;
  private static final String PROBE_FILE = "direct-io.tmp";
  private static final Logger LOGGER = LoggerFactory.getLogger(FileDisk.class);

  /** Closing any descriptor of a file releases the process's lock, so it is opened only once. */
  private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

  private record Worker(ExecutorService thread, DirectoryOperations files) {}

  private final Path directory;
  private final Executor loop;
  private final FileChannel lockChannel;
  private final boolean directIo;
  private final DirectoryOperations blockingOperations;
  private final List<Worker> workers;
  private volatile boolean stopped;

  /**
   * Creates {@code directory} if necessary, restricts it to its owner and locks it. Callbacks run
   * through {@code loop}.
   *
   * @throws IOException also if another node uses the directory
   */
  public FileDisk(Path directory, Executor loop) throws IOException {
    createDurably(directory.toAbsolutePath());
    this.directory = directory.toRealPath();
    this.loop = loop;
    PrivateFiles.restrictDirectory(this.directory);
    lockChannel = lockDirectory(this.directory);
    directIo = probeDirectIo();
    blockingOperations = new DirectoryOperations(this.directory, directIo);
    workers = Arrays.stream(JobQueue.values()).map(this::createWorker).toList();
  }

  @Override
  public void submitSteps(JobQueue queue, Predicate<FileOperations> step, Runnable callback) {
    if (stopped) {
      return;
    }
    try {
      workers.get(queue.ordinal()).thread().execute(() -> runStep(queue, step, callback));
    } catch (RejectedExecutionException exception) {
      LOGGER.debug("dropped a job of a closed disk", exception);
    }
  }

  @Override
  public FileOperations getBlockingOperations() {
    return blockingOperations;
  }

  @Override
  public int getSegmentBytes() {
    return SEGMENT_BYTES;
  }

  @Override
  public int getAlignmentBytes() {
    return ALIGNMENT_BYTES;
  }

  @Override
  public AlignedBuffer allocateBuffer(int byteCount) {
    return NativeMemory.allocateBuffer(byteCount, ALIGNMENT_BYTES);
  }

  /** Some file systems refuse direct I/O only at the first write, or need a larger alignment. */
  private boolean probeDirectIo() {
    DirectoryOperations files = new DirectoryOperations(directory, true);
    AlignedBuffer zeros = allocateBuffer(ALIGNMENT_BYTES);
    try {
      files.writeAligned(PROBE_FILE, 0, zeros.bytes());
      return true;
    } catch (StorageException | UnsupportedOperationException exception) {
      LOGGER.info(
          "writing the log through the page cache, because {} refuses direct I/O", directory);
      return false;
    } finally {
      zeros.deallocator().run();
      files.deleteFile(PROBE_FILE);
    }
  }

  /** Waits for the running jobs, drops the queued ones and releases the lock. */
  @Override
  public void close() throws IOException {
    stopped = true;
    for (Worker worker : workers) {
      worker.thread().close();
      worker.files().closeFile();
    }
    blockingOperations.closeFile();
    if (lockChannel.isOpen()) {
      lockChannel.close();
      LOCKED_DIRECTORIES.remove(directory);
    }
  }

  private void runStep(JobQueue queue, Predicate<FileOperations> step, Runnable callback) {
    if (stopped) {
      return;
    }
    try {
      if (!step.test(workers.get(queue.ordinal()).files())) {
        submitSteps(queue, step, callback);
        return;
      }
    } catch (RuntimeException | Error failure) {
      stopped = true;
      loop.execute(() -> {
        throw failure instanceof StorageException storageFailure
            ? storageFailure
            : new StorageException("a disk job in " + directory + " failed: " + failure, failure);
      });
      return;
    }
    if (!stopped) {
      loop.execute(callback);
    }
  }

  private Worker createWorker(JobQueue queue) {
    String threadName =
        switch (queue) {
          case LOG -> "tieline-log";
          case BACKGROUND -> "tieline-snapshot";
          case HISTORY_READ -> "tieline-history-read";
          case HISTORY_WRITE -> "tieline-history-write";
          case HISTORY_MERGE -> "tieline-history-merge";
          case HISTORY_EXPORT -> "tieline-history-export";
          case HISTORY_EXTRACT -> "tieline-history-extract";
        };
    // Each producer of jobs bounds its own: one commit, one spare, one write per file.
    return new Worker(
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name(threadName).daemon().factory()),
        new DirectoryOperations(directory, directIo));
  }

  private static void createDurably(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      if (Files.exists(directory) && !Files.isDirectory(directory)) {
        throw new IOException("data directory path " + directory + " is not a directory");
      }
      createDurably(parent);
      Files.createDirectories(directory);
      new DirectoryOperations(parent, false).syncDirectory();
    }
  }

  private static FileChannel lockDirectory(Path directory) throws IOException {
    String message = "data directory " + directory + " is in use by another node";
    if (!LOCKED_DIRECTORIES.add(directory)) {
      throw new IOException(message);
    }
    try {
      FileChannel channel = PrivateFiles.openForWriting(directory.resolve("lock"));
      if (channel.tryLock() == null) {
        channel.close();
        throw new IOException(message);
      }
      return channel;
    } catch (IOException | OverlappingFileLockException exception) {
      LOCKED_DIRECTORIES.remove(directory);
      throw exception;
    }
  }
}
