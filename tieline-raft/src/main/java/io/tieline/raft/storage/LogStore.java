package io.tieline.raft.storage;

import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Durable state of all groups on a node, in one write-ahead log with group commit. Writes become
 * durable in call order. Callbacks run later on the event loop. After a write or sync error no
 * callback runs again and the node stops.
 */
public interface LogStore {
  /** Reads the disk. Called once, before any other method. */
  List<RecoveredGroup> recover(LogCompactor compactor);

  /**
   * Appends a copy of {@code entry}, with {@code prefix} before its payload. It replaces any entry
   * of the group at its index or above.
   *
   * @return the copy, whose payload the caller must release
   */
  LogEntry append(int groupId, @Nullable WireWriter prefix, LogEntry entry);

  /** Replaces the group's metadata: term, vote, tombstone. */
  void saveMetadata(int groupId, byte[] metadata);

  /**
   * Runs {@code callback} once every earlier {@link #append}, {@link #saveMetadata} and {@link
   * #deleteLog} is durable. Callbacks run in call order.
   */
  void sync(Runnable callback);

  /**
   * Writes a snapshot without delaying the log, then frees the entries up to its index. Recovery
   * keeps later entries only if they continue the snapshot: the log either has the snapshot's
   * (index, term) or was appended from index + 1 after the callback ran.
   */
  void saveSnapshot(int groupId, Snapshot snapshot, Runnable callback);

  /**
   * Like {@link #saveSnapshot}, but {@code metadata} replaces the group's if and only if the
   * snapshot becomes durable.
   */
  void saveSnapshotWithMetadata(int groupId, Snapshot snapshot, byte[] metadata, Runnable callback);

  /**
   * Keeps the group's snapshot, its durable entries up to {@code lastIndex} and the immutable files
   * {@code dataFileNames} as a {@link DeposedHistory}. That is durable before any later write, and
   * changes no log.
   */
  void setAside(int groupId, long lastIndex, List<String> dataFileNames, String reason);

  DeposedHistories getDeposedHistories();

  /** Deletes the group's entries and snapshot, and keeps its metadata. */
  void deleteLog(int groupId);

  /**
   * Returns whether the group's entries keep so much old log on disk that it should save a
   * snapshot.
   */
  boolean needsSnapshot(int groupId);

  /** Returns whether the log is so long that the snapshots that it needs must not be delayed. */
  boolean exceedsSizeLimit();

  /**
   * Returns whether the disk has so little free space that the log is kept as short as possible.
   */
  boolean isLowOnSpace();

  /** Returns whether the disk is so far behind that a follower must append nothing. */
  boolean isFull();

  /**
   * Returns how long the oldest unfinished {@link #sync}, or a full segment, has waited for the
   * disk; 0 if there is none.
   */
  long getSyncDelayNs();
}
