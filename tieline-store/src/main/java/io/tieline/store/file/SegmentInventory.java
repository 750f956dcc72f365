package io.tieline.store.file;

import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.disk.Disk;
import io.tieline.store.CorruptSegmentException;
import io.tieline.store.SegmentName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Knows a node's segment files, and is the only class that deletes them.
 *
 * <p>A file is deleted when no retainer or pin has needed it for a grace period, or at once above
 * the limit. Only {@link #evictFile} deletes a needed one.
 */
public final class SegmentInventory {
  private static final int SWEEP_INTERVAL_MS = 500;
  private static final int MAX_FILES_PER_SWEEP = 512;
  private static final int GRACE_PERIOD_MS = 10_000;
  private static final long PIN_DURATION_NS = 30_000_000_000L;

  /** The free space that history leaves to the log and the snapshots. */
  private static final long RESERVED_BYTES = 4L << 30;

  /** Without a configured limit, history also leaves this share of the space that it could use. */
  private static final int DEFAULT_RESERVED_PERCENT = 20;

  private static final class LocalFile {
    final long byteCount;
    long pinEndNs;

    LocalFile(long byteCount) {
      this.byteCount = byteCount;
    }
  }

  private final EventLoop loop;
  private final Disk disk;
  private final Timer sweepTimer;
  private final TreeMap<SegmentName, LocalFile> files = new TreeMap<>();
  private final TreeMap<Integer, Integer> fileCountsByGroup = new TreeMap<>();
  private final TreeSet<SegmentName> corruptFiles = new TreeSet<>();

  /** When a sweep first found each of these files unneeded, in that order. */
  private final LinkedHashMap<SegmentName, Long> unneededSinceNs = new LinkedHashMap<>();

  private final List<Predicate<SegmentName>> retainers = new ArrayList<>();
  private @Nullable SegmentName sweepCursor;
  private long configuredLimitBytes;
  private Supplier<Map<String, Long>> linkedFileLengths = Map::of;

  /** The size of the linked files that {@link #files} does not have, at the last sweep. */
  private long linkedBytes;

  /** The free space plus {@link #totalBytes}, at the last sweep. */
  private long usableBytes;

  private long totalBytes;
  private Runnable sweepListener = () -> {};
  private long corruptionCount;
  private long evictionCount;

  SegmentInventory(EventLoop loop, Disk disk) {
    this.loop = loop;
    this.disk = disk;
    usableBytes = disk.getBlockingOperations().getFreeBytes();
    sweepTimer = loop.createTimer(this::startSweep);
    scheduleSweep();
  }

  /** Keeps the files that {@code retainer} accepts. It is called often, and must be fast. */
  public void addRetainer(Predicate<SegmentName> retainer) {
    retainers.add(retainer);
  }

  /** Sets the limit on all files; 0 selects the default. The free space can lower either. */
  public void setMaxBytes(long maxBytes) {
    configuredLimitBytes = maxBytes;
  }

  /**
   * Counts the files that hard links keep toward the configured limit, up to half of it. {@code
   * lengthsByName} gives them by their original names.
   */
  public void setLinkedFiles(Supplier<Map<String, Long>> lengthsByName) {
    linkedFileLengths = lengthsByName;
  }

  private long countLinkedBytes() {
    long byteCount = 0;
    for (Map.Entry<String, Long> file : linkedFileLengths.get().entrySet()) {
      SegmentName name = SegmentName.parse(file.getKey());
      byteCount += name != null && files.containsKey(name) ? 0 : file.getValue();
    }
    return byteCount;
  }

  public long getLimitBytes() {
    long reservedBytes =
        configuredLimitBytes > 0
            ? RESERVED_BYTES
            : Math.max(RESERVED_BYTES, usableBytes / 100 * DEFAULT_RESERVED_PERCENT);
    long limitBytes = computeDiskLimitBytes(reservedBytes);
    return configuredLimitBytes > 0
        ? Math.min(
            Math.max(configuredLimitBytes / 2, configuredLimitBytes - linkedBytes), limitBytes)
        : limitBytes;
  }

  private long computeDiskLimitBytes(long reservedBytes) {
    return Math.max(usableBytes / 4, usableBytes - reservedBytes);
  }

  /** Returns whether the files take space that the log and the snapshots need. */
  public boolean usesReservedSpace() {
    return totalBytes > computeDiskLimitBytes(RESERVED_BYTES);
  }

  public boolean exceedsLimit() {
    return totalBytes > getLimitBytes();
  }

  /** {@code listener} runs after each measurement of the free space. */
  public void setSweepListener(Runnable listener) {
    sweepListener = listener;
  }

  /** Returns the size of the needed files of the groups that {@code groupFilter} accepts. */
  public long countNeededBytes(IntPredicate groupFilter) {
    if (fileCountsByGroup.keySet().stream().noneMatch(groupFilter::test)) {
      return 0;
    }
    return files.entrySet().stream()
        .filter(file ->
            groupFilter.test(file.getKey().groupId())
                && !unneededSinceNs.containsKey(file.getKey()))
        .mapToLong(file -> file.getValue().byteCount)
        .sum();
  }

  /** Returns whether the file exists and is not pinned. */
  public boolean isEvictable(SegmentName name) {
    LocalFile file = files.get(name);
    return file != null && loop.getNowNs() >= file.pinEndNs;
  }

  /** Deletes a file despite its retainers, if it {@linkplain #isEvictable is evictable}. */
  public void evictFile(SegmentName name) {
    if (isEvictable(name)) {
      evictionCount++;
      deleteFile(name);
    }
  }

  public long getTotalBytes() {
    return totalBytes;
  }

  public List<String> listFileNames(int groupId) {
    return files.keySet().stream()
        .filter(name -> name.groupId() == groupId)
        .map(SegmentName::toString)
        .toList();
  }

  /** Returns the groups that have a file, in ascending order. */
  public Set<Integer> listGroupIds() {
    return Collections.unmodifiableSet(fileCountsByGroup.keySet());
  }

  public int getFileCount() {
    return files.size();
  }

  public long getCorruptionCount() {
    return corruptionCount;
  }

  /** Returns how many needed files the limit has forced this node to delete. */
  public long getEvictionCount() {
    return evictionCount;
  }

  /** Keeps a file for 30 s, even above the limit: until it is listed, or while a job needs it. */
  public void pinFile(SegmentName name) {
    LocalFile file = files.get(name);
    if (file != null) {
      file.pinEndNs = loop.getNowNs() + PIN_DURATION_NS;
      updateNeed(name, file);
    }
  }

  /** Ends a pin, and starts the grace period at once if no retainer needs the file. */
  public void unpinFile(SegmentName name) {
    LocalFile file = files.get(name);
    if (file != null) {
      file.pinEndNs = 0;
      updateNeed(name, file);
    }
  }

  /** Returns -1 for a file that is missing or corrupt. */
  long getIntactLength(SegmentName name) {
    LocalFile file = files.get(name);
    return file == null || corruptFiles.contains(name) ? -1 : file.byteCount;
  }

  NavigableSet<SegmentName> getNames() {
    return files.navigableKeySet();
  }

  NavigableSet<SegmentName> getCorruptNames() {
    return corruptFiles;
  }

  /** Adds a file that existed when the free space was first measured. */
  void addFile(SegmentName name, long byteCount) {
    files.put(name, new LocalFile(byteCount));
    fileCountsByGroup.merge(name.groupId(), 1, Integer::sum);
    totalBytes += byteCount;
    usableBytes += byteCount;
  }

  void addWrittenFile(SegmentName name, long byteCount) {
    forgetFile(name);
    files.put(name, new LocalFile(byteCount));
    fileCountsByGroup.merge(name.groupId(), 1, Integer::sum);
    totalBytes += byteCount;
    pinFile(name);
    enforceLimit();
  }

  void markCorrupt(CorruptSegmentException failure) {
    SegmentName name = SegmentName.parse(failure.getFileName());
    if (name != null && files.containsKey(name) && corruptFiles.add(name)) {
      corruptionCount++;
      loop.getLog().logWarning(failure.getMessage() + "; it is fetched again from another node");
    }
  }

  void markIntact(SegmentName name) {
    corruptFiles.remove(name);
  }

  private void scheduleSweep() {
    sweepTimer.scheduleBy(loop.getNowNs() + SWEEP_INTERVAL_MS * 1_000_000L);
  }

  private void startSweep() {
    long[] freeBytes = new long[1];
    // Every deletion that this total reflects precedes the job in its queue.
    long measuredTotalBytes = totalBytes;
    disk.submit(
        Disk.JobQueue.HISTORY_WRITE,
        operations -> freeBytes[0] = operations.getFreeBytes(),
        () -> {
          usableBytes = freeBytes[0] + measuredTotalBytes;
          sweepFiles();
          linkedBytes = countLinkedBytes();
          enforceLimit();
          sweepListener.run();
          scheduleSweep();
        });
  }

  private void sweepFiles() {
    long graceNs = loop.varyConstant(GRACE_PERIOD_MS, 1_000, 3_000) * 1_000_000L;
    for (int remaining = Math.min(files.size(), MAX_FILES_PER_SWEEP); remaining > 0; remaining--) {
      Map.Entry<SegmentName, LocalFile> next =
          sweepCursor == null ? null : files.higherEntry(sweepCursor);
      Map.Entry<SegmentName, LocalFile> entry = next == null ? files.firstEntry() : next;
      SegmentName name = entry.getKey();
      sweepCursor = name;
      updateNeed(name, entry.getValue());
      if (loop.getNowNs() - unneededSinceNs.getOrDefault(name, loop.getNowNs()) >= graceNs) {
        deleteFile(name);
      }
    }
  }

  /** Returns whether a pin or a retainer needs the file. */
  private boolean updateNeed(SegmentName name, LocalFile file) {
    boolean needed = loop.getNowNs() < file.pinEndNs;
    for (int index = 0; !needed && index < retainers.size(); index++) {
      needed = retainers.get(index).test(name);
    }
    if (needed) {
      unneededSinceNs.remove(name);
    } else {
      unneededSinceNs.putIfAbsent(name, loop.getNowNs());
    }
    return needed;
  }

  /** Deletes unneeded files before their grace period ends. */
  private void enforceLimit() {
    long limitBytes = getLimitBytes();
    int remaining = MAX_FILES_PER_SWEEP;
    for (; totalBytes > limitBytes && !unneededSinceNs.isEmpty() && remaining > 0; remaining--) {
      SegmentName name = unneededSinceNs.firstEntry().getKey();
      if (!updateNeed(name, Objects.requireNonNull(files.get(name)))) {
        deleteFile(name);
      }
    }
  }

  private void deleteFile(SegmentName name) {
    forgetFile(name);
    disk.submit(
        Disk.JobQueue.HISTORY_WRITE,
        operations -> operations.deleteFile(name.toString()),
        // A copy that was being installed meanwhile has been deleted too.
        () -> forgetFile(name));
  }

  private void forgetFile(SegmentName name) {
    LocalFile file = files.remove(name);
    if (file != null) {
      fileCountsByGroup.computeIfPresent(
          name.groupId(), (_, count) -> count == 1 ? null : count - 1);
      totalBytes -= file.byteCount;
      unneededSinceNs.remove(name);
      corruptFiles.remove(name);
    }
  }
}
