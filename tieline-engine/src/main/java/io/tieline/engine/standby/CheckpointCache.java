package io.tieline.engine.standby;

import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.disk.Disk;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoints that this node serves for a short time, by name.
 *
 * <p>All arrays, except that of the newest entry, fit in one share of the heap. Beyond it spare
 * buffers and bases are dropped, and then the least recently used entries: those that were created
 * here move to temporary files, since their readers cannot get the same bytes again. An upload is
 * in such a file from its start.
 */
final class CheckpointCache {
  private static final String SPILL_PREFIX = "spilled-checkpoint-";
  private static final int HEAP_DIVISOR = 8;
  private static final long UNREAD_TIMEOUT_NS = 120_000_000_000L;

  /** Other chunks may still be requested after the last one. */
  private static final long READ_TIMEOUT_NS = 2_000_000_000L;

  private static final long FALLBACK_TIMEOUT_NS = 6_000_000_000L;

  private static final class Entry {
    int length;

    /** Null once the entry is in {@link #spillName}. */
    byte @Nullable [] bytes;

    /** The writer of {@link #bytes}, if this node has created the checkpoint. */
    @Nullable WireWriter buffer;

    /** Whether {@link #buffer} has become a base, and so must not become a spare. */
    boolean shared;

    boolean created;
    boolean uploaded;
    int partitionId;
    String spillName = "";
    long expiryNs;

    Entry(byte @Nullable [] bytes, int length) {
      this.bytes = bytes;
      this.length = length;
    }
  }

  /** The checkpoint of a partition that a standby has copied last. Its buffer must not change. */
  record Base(WireWriter buffer, int checksum) {}

  private final EventLoop loop;
  private final Disk disk;
  private final Timer expiryTimer;
  private final SequencedMap<String, Entry> entriesByName = new LinkedHashMap<>();

  /** By partition id. Allocating megabytes for each checkpoint would start marking cycles. */
  private final Map<Integer, WireWriter> spareBuffers = new HashMap<>();

  private final Map<Integer, Base> basesByPartition = new HashMap<>();
  private final Map<Integer, Integer> lastLengthsByPartition = new HashMap<>();
  private final ArrayDeque<Runnable> waitingTasks = new ArrayDeque<>();
  private int runningSpillCount;
  private long nextSpillNumber;
  private long lastCreationNs;

  /** Deletes the temporary files of an earlier process. */
  CheckpointCache(EventLoop loop, Disk disk) {
    this.loop = loop;
    this.disk = disk;
    expiryTimer = loop.createTimer(this::removeExpiredEntries);
    disk.getBlockingOperations().listFiles().stream()
        .filter(name -> name.startsWith(SPILL_PREFIX))
        .forEach(disk.getBlockingOperations()::deleteFile);
  }

  /** Runs {@code task}, which may add an entry, once no evicted array awaits the disk. */
  void runWhenWithinLimit(Runnable task) {
    waitingTasks.add(task);
    runWaitingTasks();
  }

  private void runWaitingTasks() {
    while (runningSpillCount == 0 && !waitingTasks.isEmpty()) {
      waitingTasks.remove().run();
    }
  }

  /** Returns an empty buffer for the next checkpoint of a partition. */
  WireWriter takeBuffer(int partitionId) {
    WireWriter spare = spareBuffers.remove(partitionId);
    return spare != null
        ? spare.reset()
        : createBuffer(lastLengthsByPartition.getOrDefault(partitionId, 256));
  }

  private static WireWriter createBuffer(int length) {
    return new WireWriter(length + length / 16);
  }

  /** Takes the ownership of {@code buffer}, which has a checkpoint that this node has created. */
  void putCreatedEntry(String name, int partitionId, WireWriter buffer) {
    int length = buffer.getLength();
    // A writer grows by doubling.
    WireWriter trimmed =
        buffer.getArray().length - length <= length / 8
            ? buffer
            : createBuffer(length).writeRaw(buffer.getArray(), 0, length);
    Entry entry = new Entry(trimmed.getArray(), length);
    entry.created = true;
    entry.buffer = trimmed;
    entry.partitionId = partitionId;
    lastLengthsByPartition.put(partitionId, length);
    lastCreationNs = loop.getNowNs();
    putEntry(name, entry);
  }

  /** Adds bytes that this node has derived from a checkpoint. */
  void putCreatedEntry(String name, byte[] bytes) {
    Entry entry = new Entry(bytes, bytes.length);
    entry.created = true;
    putEntry(name, entry);
  }

  /** Adds bytes that their reader can supply again. */
  void putEntry(String name, byte[] bytes) {
    putEntry(name, new Entry(bytes, bytes.length));
  }

  private void putEntry(String name, Entry entry) {
    removeEntry(name);
    long excessBytes = countHeapBytes() - getMaxBytes();
    if (excessBytes > 0) {
      excessBytes -= countSpareBytes();
      spareBuffers.clear();
    }
    if (excessBytes > 0) {
      basesByPartition.clear();
      excessBytes = countHeapBytes() - getMaxBytes();
    }
    for (Map.Entry<String, Entry> oldest : List.copyOf(entriesByName.entrySet())) {
      byte[] bytes = oldest.getValue().bytes;
      if (excessBytes > 0 && bytes != null) {
        excessBytes -= bytes.length;
        if (!oldest.getValue().created) {
          removeEntry(oldest.getKey());
        } else {
          spillEntry(oldest.getValue(), bytes);
        }
      }
    }
    renewEntry(name, entry, UNREAD_TIMEOUT_NS);
  }

  private long countSpareBytes() {
    return spareBuffers.values().stream().mapToLong(buffer -> buffer.getArray().length).sum();
  }

  private long getMaxBytes() {
    return Math.min(1 << 30, loop.getMaxHeapBytes() / HEAP_DIVISOR);
  }

  private long countHeapBytes() {
    return countSpareBytes()
        + Stream.concat(
                entriesByName.values().stream().map(entry -> entry.bytes).filter(Objects::nonNull),
                basesByPartition.values().stream().map(base -> base.buffer().getArray()))
            .distinct()
            .mapToLong(bytes -> bytes.length)
            .sum();
  }

  @Nullable Base takeBase(int partitionId) {
    return basesByPartition.remove(partitionId);
  }

  /** Makes a created entry its partition's base. Returns null unless the entry is in memory. */
  @Nullable Base retainBase(String name, int checksum) {
    Entry entry = entriesByName.get(name);
    if (entry == null || entry.buffer == null || entry.shared) {
      return null;
    }
    entry.shared = true;
    Base base = new Base(entry.buffer, checksum);
    basesByPartition.put(entry.partitionId, base);
    return base;
  }

  /** Call this when a result of {@link #takeBase} has no reader left. */
  void recycleBase(int partitionId, Base base) {
    if (entriesByName.values().stream().noneMatch(entry -> entry.buffer == base.buffer())) {
      spareBuffers.put(partitionId, base.buffer());
    }
  }

  /** Removes the entry once its reader, which has a delta instead, would have fallen back to it. */
  void shortenTimeout(String name) {
    Entry entry = entriesByName.get(name);
    if (entry != null) {
      renewEntry(name, entry, FALLBACK_TIMEOUT_NS);
    }
  }

  /** Reads and the deletion use the same queue, so they follow the write. */
  private void spillEntry(Entry entry, byte[] bytes) {
    String spillName = SPILL_PREFIX + nextSpillNumber++;
    entry.spillName = spillName;
    entry.bytes = null;
    entry.buffer = null;
    runningSpillCount++;
    disk.submit(
        Disk.JobQueue.BACKGROUND,
        files -> files.writeFile(spillName, 0, bytes, 0, entry.length),
        () -> {
          runningSpillCount--;
          runWaitingTasks();
        });
  }

  private void renewEntry(String name, Entry entry, long timeoutNs) {
    entry.expiryNs = loop.getNowNs() + timeoutNs;
    entriesByName.putLast(name, entry);
    expiryTimer.scheduleBy(entry.expiryNs);
  }

  boolean hasEntry(String name) {
    return entriesByName.containsKey(name);
  }

  /** Returns 0 without an upload of that name. */
  int getUploadedLength(String name) {
    return entriesByName.get(name) instanceof Entry entry && entry.uploaded ? entry.length : 0;
  }

  /** Makes {@code chunk} the end of an upload. {@code offset} must not exceed its length. */
  void writeUpload(String name, int offset, byte[] chunk, Runnable callback) {
    Entry entry = entriesByName.get(name);
    if (entry == null || !entry.uploaded) {
      removeEntry(name);
      entry = new Entry(null, 0);
      entry.uploaded = true;
      entry.spillName = SPILL_PREFIX + nextSpillNumber++;
    }
    entry.length = offset + chunk.length;
    renewEntry(name, entry, UNREAD_TIMEOUT_NS);
    String spillName = entry.spillName;
    disk.submit(
        Disk.JobQueue.BACKGROUND,
        files -> files.writeFile(spillName, offset, chunk, 0, chunk.length),
        callback);
  }

  void sendChunk(String name, int offset, int length, ControlCallback reply) {
    Entry entry = entriesByName.get(name);
    String problem =
        Seed.MISSING_BYTES_PREFIX + length + " bytes at offset " + offset + " of " + name;
    if (entry == null || length > entry.length - offset) {
      reply.onFailure(problem);
      return;
    }
    renewEntry(name, entry, offset + length == entry.length ? READ_TIMEOUT_NS : UNREAD_TIMEOUT_NS);
    if (entry.bytes != null) {
      reply.onSuccess(new WireReader(entry.bytes, offset, length));
      return;
    }
    String spillName = entry.spillName;
    byte[] chunk = new byte[length];
    boolean[] found = new boolean[1];
    disk.submit(
        Disk.JobQueue.BACKGROUND,
        files -> found[0] = files.readRange(spillName, offset, chunk, length),
        () -> {
          if (found[0]) {
            reply.onSuccess(new WireReader(chunk));
          } else {
            reply.onFailure(problem);
          }
        });
  }

  void removeEntry(String name) {
    Entry entry = entriesByName.remove(name);
    if (entry != null && entry.buffer != null && !entry.shared) {
      spareBuffers.put(entry.partitionId, entry.buffer);
    } else if (entry != null && entry.bytes == null) {
      String spillName = entry.spillName;
      disk.submit(Disk.JobQueue.BACKGROUND, files -> files.deleteFile(spillName), () -> {});
    }
  }

  private void removeExpiredEntries() {
    for (Map.Entry<String, Entry> entry : List.copyOf(entriesByName.entrySet())) {
      if (entry.getValue().expiryNs <= loop.getNowNs()) {
        removeEntry(entry.getKey());
      } else {
        expiryTimer.scheduleBy(entry.getValue().expiryNs);
      }
    }
    if (loop.getNowNs() >= lastCreationNs + UNREAD_TIMEOUT_NS) {
      spareBuffers.clear();
      basesByPartition.clear();
    } else {
      expiryTimer.scheduleBy(lastCreationNs + UNREAD_TIMEOUT_NS);
    }
  }
}
