package io.tieline.raft.storage;

import io.tieline.runtime.EventLog;
import io.tieline.runtime.disk.FileOperations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the groups from their snapshots and from every intact batch.
 *
 * <p>Each entry record names the term of the entry before it, and is accepted only if the log
 * rebuilt so far has that term at that index. By Raft's log matching property the result is a log
 * that some leader had, whichever files are missing or corrupt. Damage therefore makes a replica
 * older but never wrong, and affects only the groups that had records in the damaged part.
 */
final class LogRecovery implements SegmentReader.RecordHandler {
  private static final Pattern SEGMENT_NAME =
      Pattern.compile(SegmentFormat.NAME_PREFIX + "[0-9]{12}");
  private static final Pattern SNAPSHOT_NAME = Pattern.compile(SnapshotFile.NAME_PREFIX + "[0-9]+");

  private static final class Group {
    final GroupIndex index = new GroupIndex();
    final List<LogEntry> entries = new ArrayList<>();
    @Nullable Snapshot snapshot;
    long compactedBytes;

    /** The newest entry record, if it does not continue the log. */
    @Nullable LogEntry droppedEntry;

    long getSnapshotIndex() {
      return snapshot == null ? index.getSnapshotIndex() : snapshot.index();
    }
  }

  private final Function<String, byte @Nullable []> fileReader;
  private final EventLog log;
  private final @Nullable SegmentPool pool;

  /** Null if only the groups' indexes are needed. */
  private final @Nullable LogCompactor compactor;

  private final TreeMap<Integer, Group> groups = new TreeMap<>();
  private @Nullable SegmentReader lastSegment;
  private @Nullable DeposedHistory stoppingHistory;
  private long segmentSequence;

  LogRecovery(
      Function<String, byte @Nullable []> fileReader,
      EventLog log,
      @Nullable SegmentPool pool,
      @Nullable LogCompactor compactor) {
    this.compactor = compactor;
    this.fileReader = fileReader;
    this.log = log;
    this.pool = pool;
  }

  static List<String> selectSegmentNames(List<String> names) {
    return names.stream().filter(SEGMENT_NAME.asMatchPredicate()).sorted().toList();
  }

  /** Ignores the records after the last entry of {@code history}, which may have replaced it. */
  void stopAtEnd(DeposedHistory history) {
    stoppingHistory = history;
  }

  private boolean hasStopped() {
    return stoppingHistory != null
        && stoppingHistory.isReachedBy(getGroup(stoppingHistory.groupId()).index);
  }

  /** Returns the last segment with an intact header that has been read. */
  @Nullable SegmentReader getLastSegment() {
    return lastSegment;
  }

  private void readFiles(List<String> names) {
    names.stream().filter(SNAPSHOT_NAME.asMatchPredicate()).forEach(this::readSnapshot);
    selectSegmentNames(names).forEach(this::readSegment);
  }

  /** Reads the files {@code names}, changes nothing, and returns the selected groups by id. */
  Map<Integer, GroupIndex> readIndexes(List<String> names, Predicate<Integer> groupSelector) {
    readFiles(names);
    groups.keySet().removeIf(groupSelector.negate());
    groups.forEach(this::reportDroppedEntries);
    Map<Integer, GroupIndex> indexes = new TreeMap<>();
    groups.forEach((groupId, group) -> indexes.put(groupId, group.index));
    return indexes;
  }

  /** Reads the disk, makes what it read durable and fills {@code indexes}. */
  List<RecoveredGroup> recoverGroups(FileOperations files, Map<Integer, GroupIndex> indexes) {
    List<String> names = files.listFiles();
    readFiles(names);
    // Nothing is changed before this point, so a file of a newer format leaves the disk as it was.
    if (lastSegment != null) {
      lastSegment.rewriteLastBatch(files);
    }
    for (String name : names) {
      if (name.startsWith(SnapshotFile.NAME_PREFIX) && name.endsWith(AtomicFile.TEMPORARY_SUFFIX)) {
        files.deleteFile(name);
      }
    }
    files.syncDirectory();
    List<RecoveredGroup> recoveredGroups = new ArrayList<>();
    groups.forEach((groupId, group) -> {
      reportDroppedEntries(groupId, group);
      indexes.put(groupId, group.index);
      recoveredGroups.add(
          new RecoveredGroup(
              groupId,
              group.index.state.metadata(),
              group.snapshot,
              group.entries,
              group.compactedBytes));
    });
    return recoveredGroups;
  }

  private void readSnapshot(String name) {
    SnapshotFile file = SnapshotFile.decode(name, fileReader.apply(name));
    if (file == null) {
      log.logWarning("ignored file " + name + ": it is corrupt");
      return;
    }
    Group group = getGroup(file.groupId());
    group.snapshot = compactor == null ? null : file.snapshot();
    group.index.state = file.state();
    group.index.snapshotFileGeneration = file.state().generation();
    group.index.applySnapshot(file.snapshot());
  }

  private void readSegment(String name) {
    byte[] content = fileReader.apply(name);
    if (content == null) {
      return;
    }
    segmentSequence = SegmentFormat.parseSequence(name);
    if (pool != null) {
      pool.addExistingSegment(segmentSequence, content.length);
    }
    SegmentReader segment = SegmentReader.open(name, content);
    if (segment == null) {
      int length = Math.min(content.length, Envelope.HEADER_BYTES);
      if (!Arrays.equals(content, 0, length, new byte[length], 0, length)) {
        log.logWarning("ignored file " + name + ": its header is incomplete or corrupt");
      }
      return;
    }
    if (segment.sequence != segmentSequence) {
      return; // A recycled spare that was not yet used.
    }
    if (lastSegment != null
        && lastSegment.sequence == segment.previousSequence
        && lastSegment.getValidLength() < segment.previousLength
        && !lastSegment.hasLaterBatch()) {
      reportCorruption(lastSegment);
    }
    segment.readRecords(this);
    if (segment.hasLaterBatch()) {
      reportCorruption(segment);
    }
    lastSegment = segment;
  }

  @Override
  public void onState(int groupId, GroupState state) {
    Group group = getGroup(groupId);
    if (!hasStopped() && state.revision() > group.index.state.revision()) {
      if (state.generation() != group.index.state.generation()) {
        group.index.clear();
        group.entries.clear();
        group.snapshot = null;
        group.droppedEntry = null;
      }
      group.index.state = state;
    }
  }

  @Override
  public void onEntry(int groupId, long generation, long previousTerm, LogEntry entry) {
    Group group = getGroup(groupId);
    long snapshotIndex = group.getSnapshotIndex();
    // A record below the snapshot truncates nothing: an earlier recovery may have skipped it.
    if (hasStopped()
        || generation < group.index.state.generation()
        || entry.index() <= snapshotIndex) {
      return;
    }
    group.droppedEntry = null;
    if (generation > group.index.state.generation()) {
      group.droppedEntry = entry;
    } else if (previousTerm >= 0 && group.index.getTerm(entry.index() - 1) == previousTerm) {
      group.index.addEntry(entry, segmentSequence);
      if (compactor != null) {
        group
            .entries
            .subList((int) (entry.index() - 1 - snapshotIndex), group.entries.size())
            .clear();
        group.entries.add(entry);
        compactEntries(group, compactor);
      }
    } else if (group.snapshot == null || entry.term() >= group.snapshot.term()) {
      group.droppedEntry = entry;
    }
  }

  /** The group's index keeps describing the disk, which has the older snapshot and all entries. */
  private static void compactEntries(Group group, LogCompactor compactor) {
    Snapshot snapshot = compactor.findSnapshot(group.snapshot, group.entries);
    if (snapshot != null) {
      List<LogEntry> covered =
          group.entries.subList(0, (int) (snapshot.index() - group.getSnapshotIndex()));
      group.compactedBytes += covered.stream().mapToLong(entry -> entry.getPayload().limit()).sum();
      covered.clear();
      group.snapshot = snapshot;
    }
  }

  private Group getGroup(int groupId) {
    return groups.computeIfAbsent(groupId, unused -> new Group());
  }

  private void reportCorruption(SegmentReader segment) {
    log.logWarning(
        "file "
            + SegmentFormat.getName(segment.sequence)
            + " is corrupt at offset "
            + segment.getValidLength()
            + "; dropped its records from there on");
  }

  private void reportDroppedEntries(int groupId, Group group) {
    if (group.droppedEntry != null) {
      log.logWarning(
          "group "
              + groupId
              + ": dropped the entries up to index "
              + group.droppedEntry.index()
              + " because a file is missing or corrupt; the log ends at index "
              + group.index.getLastIndex()
              + " and the replica will catch up from its peers");
    }
  }
}
