package io.tieline.store.file;

import io.tieline.runtime.EventLoop;
import io.tieline.runtime.disk.Disk;
import io.tieline.runtime.disk.FileOperations;
import io.tieline.store.CorruptSegmentException;
import io.tieline.store.IndexCache;
import io.tieline.store.RowSource;
import io.tieline.store.Segment;
import io.tieline.store.SegmentName;
import io.tieline.store.SegmentReader;
import io.tieline.store.SegmentWriter;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads a node's segment files. A file gets its name only after it has been read back,
 * verified and synced. A corrupt file fails only the job that reads it, and then counts as missing.
 */
public final class SegmentFiles {
  private static final String TEMPORARY_SUFFIX = ".tmp";
  private static final int VERIFY_CHUNK_BYTES = 256 << 10;
  private static final int HEAP_PER_INDEX_CACHE_BYTE = 128;
  private static final int HEAP_PER_EXPORT_CACHE_BYTE = 1_024;

  private final EventLoop loop;
  private final Disk disk;
  private final SegmentInventory inventory;

  /** Belongs to the queue {@link Disk.JobQueue#HISTORY_READ}. */
  private final IndexCache indexCache;

  /** Belongs to the queue {@link Disk.JobQueue#HISTORY_EXPORT}. */
  private final IndexCache exportIndexCache;

  private long repeatedMergeCount;

  public SegmentFiles(EventLoop loop, Disk disk) {
    this.loop = loop;
    this.disk = disk;
    inventory = new SegmentInventory(loop, disk);
    indexCache = new IndexCache(loop.getMaxHeapBytes() / HEAP_PER_INDEX_CACHE_BYTE);
    exportIndexCache = new IndexCache(loop.getMaxHeapBytes() / HEAP_PER_EXPORT_CACHE_BYTE);
    FileOperations files = disk.getBlockingOperations();
    for (String fileName : files.listFiles()) {
      SegmentName name = SegmentName.parse(fileName);
      if (name != null) {
        inventory.addFile(name, files.getFileLength(fileName));
      } else if (fileName.startsWith(SegmentName.PREFIX) && fileName.endsWith(TEMPORARY_SUFFIX)) {
        files.deleteFile(fileName);
      }
    }
  }

  public SegmentInventory getInventory() {
    return inventory;
  }

  /** Returns whether the node has a copy that is not known to be corrupt. */
  public boolean hasFile(Segment segment) {
    return inventory.getIntactLength(segment.getName()) == segment.byteCount();
  }

  /**
   * Runs {@code callback} once {@link #hasFile} is false for each of {@code segments} whose file
   * was deleted or truncated while the node ran.
   */
  public void probeFiles(List<Segment> segments, Runnable callback) {
    List<Segment> expected = segments.stream().filter(this::hasFile).toList();
    List<CorruptSegmentException> failures = new ArrayList<>();
    disk.submit(
        Disk.JobQueue.HISTORY_WRITE,
        files ->
            expected.stream()
                .filter(segment -> files.getFileLength(segment.getFileName()) < segment.byteCount())
                .forEach(segment ->
                    failures.add(
                        new CorruptSegmentException(
                            segment.getFileName(), "its file is missing or truncated"))),
        () -> {
          failures.forEach(inventory::markCorrupt);
          callback.run();
        });
  }

  /** Like {@link #probeFiles}, but reads each file, and so also finds a corrupt one. */
  public void verifyFiles(List<Segment> segments, Runnable callback) {
    segments.stream()
        .filter(this::hasFile)
        .forEach(segment -> verifyFile(segment.getName(), () -> {}));
    disk.submit(Disk.JobQueue.HISTORY_MERGE, files -> {}, callback);
  }

  /** Writes a segment's {@code bytes}. {@code callback} gets false if the checksum differs. */
  public void storeSegment(Segment segment, byte[] bytes, Consumer<Boolean> callback) {
    String temporaryName = createTemporaryName();
    writeChunk(temporaryName, 0, bytes, () -> installFile(temporaryName, segment, callback));
  }

  /**
   * Writes the rows that {@code job} returns as a new segment, outside the loop. {@code callback}
   * gets null if an input or the result is corrupt.
   */
  public void buildSegment(
      Segment.Origin origin,
      Function<SegmentOpener, RowSource> job,
      Consumer<@Nullable Segment> callback) {
    buildSegment(Disk.JobQueue.HISTORY_MERGE, origin, job, callback);
  }

  /** Like {@link #buildSegment}, but waits for no merge. */
  public void extractSegment(
      Segment.Origin origin,
      Function<SegmentOpener, RowSource> job,
      Consumer<@Nullable Segment> callback) {
    buildSegment(Disk.JobQueue.HISTORY_EXTRACT, origin, job, callback);
  }

  private void buildSegment(
      Disk.JobQueue queue,
      Segment.Origin origin,
      Function<SegmentOpener, RowSource> job,
      Consumer<@Nullable Segment> callback) {
    long id = loop.getRandom().nextLong();
    String temporaryName = createTemporaryName();
    Segment[] built = new Segment[1];
    runJob(
        queue,
        files -> built[0] = writeSegment(files, temporaryName, origin, id, job),
        succeeded -> {
          if (succeeded) {
            installFile(
                temporaryName, built[0], installed -> callback.accept(installed ? built[0] : null));
          } else {
            discardFile(temporaryName);
            callback.accept(null);
          }
        });
  }

  /**
   * Like {@link #buildSegment}, for all rows of {@code inputs}, which are in the order of their
   * batches.
   */
  public void mergeSegments(List<Segment> inputs, Consumer<@Nullable Segment> callback) {
    buildSegment(Segment.Origin.createMerged(inputs), opener -> opener.mergeRows(inputs), callback);
  }

  /**
   * Writes the file of {@code merged}, which another node has built from {@code inputs}. {@code
   * callback} gets false if an input is corrupt or the checksum differs.
   */
  public void repeatMerge(Segment merged, List<Segment> inputs, Consumer<Boolean> callback) {
    String temporaryName = createTemporaryName();
    runJob(
        Disk.JobQueue.HISTORY_MERGE,
        files ->
            writeSegment(
                files,
                temporaryName,
                Segment.Origin.createMerged(inputs),
                merged.id(),
                opener -> opener.mergeRows(inputs)),
        succeeded ->
            installFile(
                temporaryName,
                merged,
                intact -> {
                  repeatedMergeCount += intact ? 1 : 0;
                  callback.accept(intact);
                }));
  }

  public long getRepeatedMergeCount() {
    return repeatedMergeCount;
  }

  private static Segment writeSegment(
      FileOperations files,
      String fileName,
      Segment.Origin origin,
      long id,
      Function<SegmentOpener, RowSource> job) {
    return SegmentWriter.writeSegment(
        origin,
        id,
        job.apply(input -> new SegmentReader(files, input.getFileName())),
        (position, bytes, length) -> files.writeFile(fileName, position, bytes, 0, length));
  }

  /**
   * Runs a short {@code job} outside the loop, after the earlier ones. {@code callback} gets false
   * if it ended at a corrupt segment.
   */
  public void runSearch(Consumer<SegmentOpener> job, Consumer<Boolean> callback) {
    runJob(
        Disk.JobQueue.HISTORY_READ,
        files -> job.accept(segment -> indexCache.openSegment(files, segment)),
        callback);
  }

  /** Like {@link #runSearch}, but waits only for other exports. */
  public void runExport(Consumer<SegmentOpener> job, Consumer<Boolean> callback) {
    runJob(
        Disk.JobQueue.HISTORY_EXPORT,
        files -> job.accept(segment -> exportIndexCache.openSegment(files, segment)),
        callback);
  }

  /**
   * Like {@link #runSearch}, for {@code step} until it returns true; see {@link Disk#submitSteps}.
   */
  public void runSearchSteps(Predicate<SegmentOpener> step, Consumer<Boolean> callback) {
    runSteps(
        Disk.JobQueue.HISTORY_READ,
        files -> step.test(segment -> indexCache.openSegment(files, segment)),
        callback);
  }

  /** Reads up to {@code maxLength} unverified bytes. They are empty if the node lacks the file. */
  public void readChunk(SegmentName name, int position, int maxLength, Consumer<byte[]> callback) {
    byte[] chunk = new byte[Math.clamp(inventory.getIntactLength(name) - position, 0, maxLength)];
    runJob(
        Disk.JobQueue.HISTORY_WRITE,
        files -> {
          if (chunk.length > 0) {
            SegmentReader.readRange(files, name.toString(), position, chunk, chunk.length);
          }
        },
        succeeded -> callback.accept(succeeded ? chunk : new byte[0]));
  }

  /** Returns the name of a file that must end in {@link #installFile} or {@link #discardFile}. */
  public String createTemporaryName() {
    return SegmentName.PREFIX
        + HexFormat.of().toHexDigits(loop.getRandom().nextLong())
        + TEMPORARY_SUFFIX;
  }

  public void writeChunk(String temporaryName, int position, byte[] chunk, Runnable callback) {
    disk.submit(
        Disk.JobQueue.HISTORY_WRITE,
        files -> files.writeFile(temporaryName, position, chunk, 0, chunk.length),
        callback);
  }

  public void discardFile(String temporaryName) {
    disk.submit(Disk.JobQueue.HISTORY_WRITE, files -> files.deleteFile(temporaryName), () -> {});
  }

  /**
   * Makes a temporary file the durable, {@linkplain SegmentInventory#pinFile pinned} copy of {@code
   * segment}. If its checksum differs, it is discarded and {@code callback} gets false.
   */
  public void installFile(String temporaryName, Segment segment, Consumer<Boolean> callback) {
    boolean[] intact = {false};
    runJob(
        Disk.JobQueue.HISTORY_WRITE,
        files -> {
          intact[0] =
              computeChecksum(files, temporaryName, segment.byteCount()) == segment.checksum()
                  && files.getFileLength(temporaryName) == segment.byteCount();
          if (intact[0]) {
            files.syncFile(temporaryName);
            files.renameFile(temporaryName, segment.getFileName());
            files.syncDirectory();
          }
        },
        succeeded -> {
          if (intact[0]) {
            inventory.addWrittenFile(segment.getName(), segment.byteCount());
          } else {
            discardFile(temporaryName);
          }
          callback.accept(intact[0]);
        });
  }

  private static int computeChecksum(FileOperations files, String fileName, int byteCount) {
    CRC32C checksum = new CRC32C();
    byte[] chunk = new byte[Math.min(byteCount, VERIFY_CHUNK_BYTES)];
    for (int position = 0; position < byteCount; position += chunk.length) {
      int length = Math.min(chunk.length, byteCount - position);
      checksum.update(SegmentReader.readRange(files, fileName, position, chunk, length), 0, length);
    }
    return (int) checksum.getValue();
  }

  /**
   * Verifies a whole file. One that was taken for corrupt after a transient read error counts
   * again.
   */
  void verifyFile(SegmentName name, Runnable callback) {
    runJob(
        Disk.JobQueue.HISTORY_MERGE,
        files -> new SegmentReader(files, name.toString()).verifyPages(),
        intact -> {
          if (intact) {
            inventory.markIntact(name);
          }
          callback.run();
        });
  }

  private void runJob(
      Disk.JobQueue queue, Consumer<FileOperations> job, Consumer<Boolean> callback) {
    runSteps(
        queue,
        files -> {
          job.accept(files);
          return true;
        },
        callback);
  }

  private void runSteps(
      Disk.JobQueue queue, Predicate<FileOperations> step, Consumer<Boolean> callback) {
    List<CorruptSegmentException> failures = new ArrayList<>(0);
    disk.submitSteps(
        queue,
        files -> {
          try {
            return step.test(files);
          } catch (CorruptSegmentException exception) {
            failures.add(exception);
            return true;
          }
        },
        () -> {
          failures.forEach(inventory::markCorrupt);
          callback.accept(failures.isEmpty());
        });
  }
}
