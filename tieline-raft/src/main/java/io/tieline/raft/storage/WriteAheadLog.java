package io.tieline.raft.storage;

import io.tieline.runtime.EventLoop;
import io.tieline.runtime.disk.Disk;
import io.tieline.runtime.disk.Disk.JobQueue;
import io.tieline.runtime.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link LogStore} of a node: one sequence of segment files for all groups, and one snapshot
 * file per group.
 *
 * <p>A segment is released once no group has an entry in it after its snapshot. Each segment starts
 * with the metadata of all groups, so any older one can be released, and a group that cannot commit
 * retains only the segments that hold its own entries.
 */
public final class WriteAheadLog implements LogStore {
  private static final int MIN_RETAINED_SEGMENT_COUNT = 8;
  private static final int LOW_SPACE_RETAINED_SEGMENT_COUNT = 2;

  private final EventLoop loop;
  private final Disk disk;
  private final SegmentPool pool;
  private final LogWriter writer;
  private final DeposedHistories deposedHistories;
  private final Map<Integer, GroupIndex> groups = new Int2ObjectHashMap<>();
  private final WireWriter record = new WireWriter();
  private int unfinishedSnapshotCount;

  public WriteAheadLog(EventLoop loop, Disk disk) {
    this.loop = loop;
    this.disk = disk;
    pool = new SegmentPool(disk);
    deposedHistories = new DeposedHistories(disk);
    writer = new LogWriter(loop, disk, pool, this::writeCheckpoint);
  }

  @Override
  public List<RecoveredGroup> recover(LogCompactor compactor) {
    List<RecoveredGroup> recoveredGroups =
        new LogRecovery(disk.getBlockingOperations()::readFile, loop.getLog(), pool, compactor)
            .recoverGroups(disk.getBlockingOperations(), groups);
    deposedHistories.recover(loop.getLog(), loop.getWallClockMs());
    deposedHistories
        .listHistories()
        .forEach(history -> pool.excludeFromRecycling(history.fileNames()));
    writer.start();
    groups.forEach(this::deleteObsoleteSnapshot);
    updateSnapshotBytes();
    pool.releaseSegments(writer.getSegmentSequence(), findLiveSequences());
    pool.prepareSpare();
    return recoveredGroups;
  }

  @Override
  public LogEntry append(int groupId, @Nullable WireWriter prefix, LogEntry entry) {
    GroupIndex group = getGroup(groupId);
    long previousTerm = group.getTerm(entry.index() - 1);
    if (previousTerm == GroupIndex.NO_TERM) {
      throw new IllegalArgumentException(
          "entry "
              + entry.index()
              + " of group "
              + groupId
              + " follows neither an entry nor the snapshot at index "
              + group.getSnapshotIndex());
    }
    ByteBuffer body = entry.getPayload();
    int length = (prefix == null ? 0 : prefix.getLength()) + body.limit();
    SegmentFormat.writeEntryHeader(
        record.reset(), groupId, group.state.generation(), previousTerm, entry, length);
    LogBlock block = writer.startRecord(record, length);
    int offset = block.bytes.position();
    if (prefix != null) {
      block.bytes.put(prefix.getArray(), 0, prefix.getLength());
    }
    block.bytes.put(block.bytes.position(), body, 0, body.limit()).position(offset + length);
    LogEntry stored =
        new LogEntry(entry.index(), entry.term(), entry.kind(), block.bytes.slice(offset, length));
    block.addEntry(stored);
    group.addEntry(stored, writer.getSegmentSequence());
    return stored;
  }

  @Override
  public void saveMetadata(int groupId, byte[] metadata) {
    saveState(groupId, getGroup(groupId).state.generation(), metadata.clone());
  }

  @Override
  public void sync(Runnable callback) {
    writer.sync(callback);
  }

  @Override
  public void saveSnapshot(int groupId, Snapshot snapshot, Runnable callback) {
    writeSnapshot(groupId, getGroup(groupId).state, snapshot, callback);
  }

  @Override
  public void saveSnapshotWithMetadata(
      int groupId, Snapshot snapshot, byte[] metadata, Runnable callback) {
    GroupIndex group = getGroup(groupId);
    GroupState state =
        new GroupState(group.state.revision() + 1, group.state.generation(), metadata.clone());
    writeSnapshot(
        groupId,
        state,
        snapshot,
        () -> {
          if (state.generation() == group.state.generation()) {
            saveMetadata(groupId, state.metadata());
          }
          callback.run();
        });
  }

  private void writeSnapshot(int groupId, GroupState state, Snapshot snapshot, Runnable callback) {
    GroupIndex group = getGroup(groupId);
    SnapshotFile file = new SnapshotFile(groupId, state, snapshot);
    group.snapshotFileGeneration = group.state.generation();
    unfinishedSnapshotCount++;
    Runnable completion =
        () -> {
          unfinishedSnapshotCount--;
          if (file.state().generation() == group.state.generation()) {
            group.applySnapshot(snapshot);
            updateSnapshotBytes();
            releaseSegmentsAfterSync();
          }
          callback.run();
        };
    deposedHistories.runAfterLinking(
        groupId, () -> disk.submit(JobQueue.BACKGROUND, file::write, completion));
  }

  @Override
  public void setAside(int groupId, long lastIndex, List<String> dataFileNames, String reason) {
    GroupIndex group = getGroup(groupId);
    Set<Long> sequences = new TreeSet<>();
    group.collectSegmentSequences(sequences);
    List<String> fileNames = new ArrayList<>(dataFileNames);
    fileNames.add(SnapshotFile.getName(groupId));
    sequences.forEach(sequence -> fileNames.add(SegmentFormat.getName(sequence)));
    pool.excludeFromRecycling(fileNames);
    long generation = group.state.generation();
    deposedHistories.addHistory(
        new DeposedHistory(
            DeposedHistories.createId(groupId, generation, group.getTerm(lastIndex), lastIndex),
            groupId,
            lastIndex,
            loop.getWallClockMs(),
            reason,
            new DeposedHistory.LogEnd(
                generation, writer.getSegmentSequence(), writer.getSubmittedBytes()),
            List.copyOf(fileNames)));
    // This record makes the next sync wait for the links.
    saveState(groupId, generation, group.state.metadata());
  }

  @Override
  public DeposedHistories getDeposedHistories() {
    return deposedHistories;
  }

  @Override
  public void deleteLog(int groupId) {
    GroupIndex group = getGroup(groupId);
    saveState(groupId, group.state.generation() + 1, group.state.metadata());
    group.clear();
    updateSnapshotBytes();
    long generation = group.state.generation();
    writer.sync(() -> {
      if (group.state.generation() == generation) {
        deleteObsoleteSnapshot(groupId, group);
      }
    });
    releaseSegmentsAfterSync();
  }

  /**
   * Unless the disk is low on space, the retained log is at least twice the size of the snapshots,
   * which bounds their share of the writes. Only one snapshot is requested at a time, which bounds
   * their memory.
   */
  @Override
  public boolean needsSnapshot(int groupId) {
    GroupIndex group = groups.get(groupId);
    return group != null
        && unfinishedSnapshotCount == 0
        && writer.getSegmentSequence() - group.getOldestSegmentSequence()
            >= getRetainedSegmentCount();
  }

  @Override
  public boolean exceedsSizeLimit() {
    return pool.getUsedCount() >= 2 * getRetainedSegmentCount();
  }

  @Override
  public boolean isLowOnSpace() {
    return pool.isLowOnSpace();
  }

  private long getRetainedSegmentCount() {
    return pool.isLowOnSpace()
        ? LOW_SPACE_RETAINED_SEGMENT_COUNT
        : Math.max(
            MIN_RETAINED_SEGMENT_COUNT, 2 * pool.getTotalSnapshotBytes() / disk.getSegmentBytes());
  }

  @Override
  public boolean isFull() {
    return writer.isFull();
  }

  @Override
  public long getSyncDelayNs() {
    return writer.getSyncDelayNs();
  }

  private GroupIndex getGroup(int groupId) {
    return groups.computeIfAbsent(groupId, unused -> new GroupIndex());
  }

  private void saveState(int groupId, long generation, byte[] metadata) {
    GroupIndex group = getGroup(groupId);
    group.state = new GroupState(group.state.revision() + 1, generation, metadata);
    SegmentFormat.writeState(record.reset(), groupId, group.state);
    writer.addRecord(record);
  }

  private void writeCheckpoint(WireWriter output) {
    groups.forEach((groupId, group) -> {
      if (group.state.revision() > 0) {
        SegmentFormat.writeState(output, groupId, group.state);
      }
    });
  }

  private void updateSnapshotBytes() {
    pool.setTotalSnapshotBytes(
        groups.values().stream().mapToLong(group -> group.snapshotBytes).sum());
  }

  private void deleteObsoleteSnapshot(int groupId, GroupIndex group) {
    if (group.snapshotFileGeneration >= 0
        && group.snapshotFileGeneration != group.state.generation()) {
      group.snapshotFileGeneration = -1;
      disk.submit(
          JobQueue.BACKGROUND, files -> files.deleteFile(SnapshotFile.getName(groupId)), () -> {});
    }
  }

  /** Waits for the records that made segments obsolete, and for the current one's checkpoint. */
  private void releaseSegmentsAfterSync() {
    long endSequence = writer.getSegmentSequence();
    Set<Long> liveSequences = findLiveSequences();
    writer.sync(() -> pool.releaseSegments(endSequence, liveSequences));
  }

  private Set<Long> findLiveSequences() {
    Set<Long> sequences = new HashSet<>();
    groups.values().forEach(group -> group.collectSegmentSequences(sequences));
    return sequences;
  }
}
