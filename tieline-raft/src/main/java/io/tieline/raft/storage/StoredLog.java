package io.tieline.raft.storage;

import io.tieline.runtime.EventLog;
import io.tieline.runtime.disk.FileOperations;
import io.tieline.runtime.disk.StorageException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One group's snapshot and entries in files that no replica uses: a {@link DeposedHistory}, or the
 * directory of a stopped node. It changes no file, and holds one log segment in memory at a time.
 * Its methods block.
 */
public final class StoredLog {
  private final int groupId;
  private final GroupIndex index;
  private final @Nullable DeposedHistory deposed;
  private final boolean hasLostEnd;

  private StoredLog(
      int groupId, GroupIndex index, @Nullable DeposedHistory deposed, boolean hasLostEnd) {
    this.groupId = groupId;
    this.index = index;
    this.deposed = deposed;
    this.hasLostEnd = hasLostEnd;
  }

  /**
   * Returns the logs that a node would recover. {@code log} gets a warning for each damage.
   *
   * @param segmentBytes the length to which the node has preallocated its log files
   */
  public static List<StoredLog> openDirectory(
      FileOperations files, int segmentBytes, EventLog log) {
    LogRecovery recovery = new LogRecovery(files::readFile, log, null, null);
    Map<Integer, GroupIndex> indexes = recovery.readIndexes(files.listFiles(), groupId -> true);
    OptionalLong damagedSequence = findDamagedEnd(files, recovery.getLastSegment(), segmentBytes);
    damagedSequence.ifPresent(sequence ->
        log.logWarning(
            "file "
                + SegmentFormat.getName(sequence)
                + " is truncated or missing, so the log may lack its newest entries"));
    return indexes.entrySet().stream()
        .filter(group -> group.getValue().getLastIndex() > 0)
        .map(group ->
            new StoredLog(group.getKey(), group.getValue(), null, damagedSequence.isPresent()))
        .toList();
  }

  /**
   * Returns the number of a truncated or missing file at the end of the log. No later record can
   * reveal one, but the way in which {@link LogWriter} and {@link SegmentPool} create files does.
   *
   * @param last the last segment with an intact header
   */
  private static OptionalLong findDamagedEnd(
      FileOperations files, @Nullable SegmentReader last, int segmentBytes) {
    LongUnaryOperator lengths = sequence -> files.getFileLength(SegmentFormat.getName(sequence));
    long highestSequence =
        LogRecovery.selectSegmentNames(files.listFiles()).stream()
            .mapToLong(SegmentFormat::parseSequence)
            .max()
            .orElse(0);
    if (last == null) {
      return OptionalLong.of(Math.max(1, highestSequence - 1));
    }
    // Only the first segment of a process has no predecessor, and is not preallocated.
    boolean preallocated = last.previousSequence != 0;
    if (preallocated && lengths.applyAsLong(last.sequence) < segmentBytes) {
      return OptionalLong.of(last.sequence);
    }
    // A spare is prepared only once the file before it is in use.
    if (highestSequence > last.sequence + 1
        && lengths.applyAsLong(highestSequence) >= segmentBytes
        && lengths.applyAsLong(highestSequence - 1) < segmentBytes) {
      return OptionalLong.of(highestSequence - 1);
    }
    boolean needsSuccessor =
        !preallocated || last.getValidLength() >= LogWriter.getRollPosition(segmentBytes);
    return needsSuccessor && highestSequence == last.sequence
        ? OptionalLong.of(last.sequence + 1)
        : OptionalLong.empty();
  }

  /** Like {@link #openDirectory}, for the log of {@code history}. */
  public static StoredLog openDeposed(FileOperations files, DeposedHistory history, EventLog log) {
    List<String> names = new ArrayList<>(history.fileNames());
    List<String> missingNames =
        names.stream().filter(name -> files.getFileLength(history.getLinkName(name)) < 0).toList();
    LogRecovery.selectSegmentNames(missingNames)
        .forEach(name -> log.logWarning("file " + history.getLinkName(name) + " is missing"));
    names.removeAll(missingNames);
    LogRecovery recovery =
        new LogRecovery(name -> readLinkedFile(files, history, name), log, null, null);
    if (history.isRebuilt()) {
      recovery.stopAtEnd(history);
    }
    GroupIndex index =
        recovery.readIndexes(names, groupId -> groupId == history.groupId()).get(history.groupId());
    // The files hold an earlier generation if no record of this one had reached the disk.
    if (index == null || index.state.generation() != history.end().generation()) {
      index = new GroupIndex();
    }
    if (history.isRebuilt() && !history.isReachedBy(index)) {
      log.logWarning(
          "the manifest %s is missing or corrupt, and its log ends at index %d instead of %d"
              .formatted(history.id(), index.getLastIndex(), history.lastIndex()));
    }
    return new StoredLog(history.groupId(), index, history, false);
  }

  private static byte @Nullable [] readLinkedFile(
      FileOperations files, DeposedHistory history, String name) {
    byte[] content = files.readFile(history.getLinkName(name));
    return content != null && name.equals(SegmentFormat.getName(history.end().segmentSequence()))
        ? Arrays.copyOf(content, (int) Math.min(content.length, history.end().segmentBytes()))
        : content;
  }

  private byte @Nullable [] readFile(FileOperations files, String name) {
    return deposed == null ? files.readFile(name) : readLinkedFile(files, deposed, name);
  }

  public int getGroupId() {
    return groupId;
  }

  public boolean isDeposed() {
    return deposed != null;
  }

  /** Returns whether the newest log file of the directory is truncated or missing. */
  public boolean hasLostEnd() {
    return hasLostEnd;
  }

  /** Returns the present name of a file that the replica knew as {@code originalName}. */
  public String resolveFileName(String originalName) {
    return deposed == null ? originalName : deposed.getLinkName(originalName);
  }

  /** Returns null if the log starts at index 1. */
  public @Nullable Snapshot readSnapshot(FileOperations files) {
    if (index.getSnapshotIndex() == 0) {
      return null;
    }
    String name = SnapshotFile.getName(groupId);
    SnapshotFile file = SnapshotFile.decode(name, readFile(files, name));
    if (file == null || file.snapshot().index() != index.getSnapshotIndex()) {
      throw new StorageException("file " + resolveFileName(name) + " changed while it was read");
    }
    return file.snapshot();
  }

  /** Passes on each entry after the snapshot, in order, whether or not it was committed. */
  public void readEntries(FileOperations files, Consumer<LogEntry> consumer) {
    Set<Long> sequences = new TreeSet<>();
    index.collectSegmentSequences(sequences);
    EntrySelector selector = new EntrySelector(consumer);
    for (long sequence : sequences) {
      String name = SegmentFormat.getName(sequence);
      byte[] content = readFile(files, name);
      SegmentReader segment = content == null ? null : SegmentReader.open(name, content);
      if (segment != null) {
        segment.readRecords(selector);
      }
    }
    if (selector.nextIndex <= index.getLastIndex()) {
      throw new StorageException(
          "entry " + selector.nextIndex + " of group " + groupId + " changed while it was read");
    }
  }

  /** Skips the records of other groups, and the entries that later ones have replaced. */
  private final class EntrySelector implements SegmentReader.RecordHandler {
    private final Consumer<LogEntry> consumer;
    private long nextIndex = index.getSnapshotIndex() + 1;

    EntrySelector(Consumer<LogEntry> consumer) {
      this.consumer = consumer;
    }

    @Override
    public void onState(int recordGroupId, GroupState state) {}

    @Override
    public void onEntry(int recordGroupId, long generation, long previousTerm, LogEntry entry) {
      if (recordGroupId == groupId
          && generation == index.state.generation()
          && entry.index() == nextIndex
          && entry.term() == index.getTerm(nextIndex)) {
        nextIndex++;
        if (deposed == null || entry.index() <= deposed.lastIndex()) {
          consumer.accept(entry);
        }
      }
    }
  }
}
