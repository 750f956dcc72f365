package io.tieline.raft;

import io.tieline.raft.storage.LogEntry;
import io.tieline.raft.storage.LogStore;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The recent part of a group's log, in memory, and how much of it is durable and committed.
 *
 * <p>It holds the entries after its base. The base is committed and applied, and moves
 * independently of the snapshots on disk: entries are never read back, and a member that needs an
 * older one gets a snapshot of the current state.
 */
final class GroupLog {
  static final int COMMAND = 0;
  static final int CONFIGURATION = 1;
  static final int DISCONTINUITY = 2;
  static final int CHECKPOINT = 3;
  static final int LOSS = 4;
  static final int KIND_COUNT = 5;

  /** What an entry costs besides its payload, so that byte limits also bound the entry count. */
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  /** An entry, and the bytes of all entries up to and including it. */
  private record Slot(LogEntry entry, long endOffset) {}

  private final int groupId;
  private final LogStore store;

  /** A ring buffer whose length is a power of two, addressed by log index. */
  private Slot[] slots = new Slot[16];

  /** The configuration in effect at the base, then those of later entries. */
  private final List<Configuration> configurations = new ArrayList<>();

  private LogPosition base = LogPosition.START;
  private long baseOffset;
  private long lastIndex;
  private long durableIndex;
  private long commitIndex;
  private long truncationCount;
  private boolean syncNeeded;
  private long firstUnsyncedIndex;

  GroupLog(int groupId, LogStore store, Configuration initial) {
    this.groupId = groupId;
    this.store = store;
    configurations.add(initial);
  }

  /** Drops all entries and continues after a durable snapshot. */
  void reset(LogPosition position, Configuration configuration) {
    releaseEntries(base.index());
    slots = new Slot[16];
    base = position;
    lastIndex = position.index();
    durableIndex = lastIndex;
    commitIndex = lastIndex;
    truncationCount++;
    configurations.clear();
    configurations.add(configuration);
  }

  /** Adds entries that are already on disk. */
  void restore(List<LogEntry> entries) {
    entries.forEach(this::addEntry);
    durableIndex = lastIndex;
  }

  /** Frees the memory of the entries after {@code index}, whose payloads become unreadable. */
  void releaseEntries(long index) {
    for (long next = index + 1; next <= lastIndex; next++) {
      getEntry(next).releasePayload();
    }
  }

  /** Appends a copy of {@code entry}, which replaces any at its index or above. */
  void append(LogEntry entry) {
    append(null, entry);
  }

  /** Like {@link #append(LogEntry)}, with {@code prefix} before the payload. */
  void append(@Nullable WireWriter prefix, LogEntry entry) {
    if (entry.index() <= commitIndex) {
      throw new IllegalStateException(
          "group " + groupId + ": entry " + entry.index() + " would replace a committed entry");
    }
    if (entry.index() <= lastIndex) {
      releaseEntries(entry.index() - 1);
      lastIndex = entry.index() - 1;
      durableIndex = Math.min(durableIndex, lastIndex);
      truncationCount++;
      configurations.removeIf(configuration -> configuration.position().index() > lastIndex);
    }
    addEntry(store.append(groupId, prefix, entry));
    firstUnsyncedIndex = syncNeeded ? Math.min(firstUnsyncedIndex, entry.index()) : entry.index();
    syncNeeded = true;
  }

  /** Returns the index up to which a sync has been started. */
  long getSyncRequestIndex() {
    return syncNeeded ? firstUnsyncedIndex - 1 : lastIndex;
  }

  /** Starts to make new entries durable, if there are any; {@code callback} runs afterwards. */
  void syncNewEntries(Runnable callback) {
    if (!syncNeeded) {
      return;
    }
    syncNeeded = false;
    long syncedIndex = lastIndex;
    long expectedTruncationCount = truncationCount;
    store.sync(() -> {
      if (truncationCount == expectedTruncationCount) {
        durableIndex = syncedIndex;
        callback.run();
      }
    });
  }

  void commitUpTo(long index) {
    commitIndex = Math.max(commitIndex, index);
  }

  /**
   * Frees the entries up to {@code unneededIndex}, and further ones up to {@code appliedIndex}
   * while the applied entries exceed {@code retainedBytes}.
   */
  void trim(long appliedIndex, long unneededIndex, long retainedBytes) {
    while (base.index() < appliedIndex
        && (base.index() < unneededIndex
            || getBytesBetween(base.index(), appliedIndex) > retainedBytes)) {
      int slotIndex = getSlotIndex(base.index() + 1);
      Slot slot = slots[slotIndex];
      slots[slotIndex] = null;
      base = new LogPosition(slot.entry().term(), slot.entry().index());
      baseOffset = slot.endOffset();
      slot.entry().releasePayload();
      if (slot.entry().kind() == CONFIGURATION) {
        configurations.removeFirst();
      }
    }
  }

  long getBaseIndex() {
    return base.index();
  }

  long getLastIndex() {
    return lastIndex;
  }

  long getDurableIndex() {
    return durableIndex;
  }

  long getCommitIndex() {
    return commitIndex;
  }

  /** Returns an entry after the base. */
  LogEntry getEntry(long index) {
    return slots[getSlotIndex(index)].entry();
  }

  /** Returns the position of the base or of a later entry. */
  LogPosition getPosition(long index) {
    return new LogPosition(getTerm(index), index);
  }

  /** Returns 0 if {@code index} is before the base or after the last entry. */
  long findTerm(long index) {
    return index < base.index() || index > lastIndex ? 0 : getTerm(index);
  }

  /**
   * Like {@link #containsEntry} for a committed entry of any history. A rollback makes the terms
   * jump, so only failovers may separate a compacted entry from the base.
   */
  boolean descendsFromEntry(long index, long term) {
    return term > 0
        && containsEntry(index, term)
        && base.term() - term <= Leader.MAX_FAILOVER_TERM_COUNT;
  }

  LogPosition getLastPosition() {
    return getPosition(lastIndex);
  }

  /**
   * Returns whether this log includes a leader's entry. Before the base, only a bound on the term
   * is known.
   */
  boolean containsEntry(long index, long term) {
    return index < base.index()
        ? term <= base.term()
        : index <= lastIndex && getTerm(index) == term;
  }

  /**
   * Returns whether this log is known to have {@code position}, and only configurations after it.
   */
  boolean hasOnlyConfigurationsAfter(LogPosition position) {
    return position.index() >= base.index()
        && containsEntry(position.index(), position.term())
        && LongStream.rangeClosed(position.index() + 1, lastIndex)
            .allMatch(index -> getEntry(index).kind() == CONFIGURATION);
  }

  /**
   * Returns whether a leader's entry shows that this log's committed entries were lost in a
   * rollback.
   */
  boolean contradictsCommittedEntry(long index, long term) {
    return index <= commitIndex && !containsEntry(index, term);
  }

  /**
   * Returns the highest index at which this log can match one that has {@code position}. The result
   * is below the base if no entry in memory can.
   */
  long findLastPossibleMatch(LogPosition position) {
    long index = Math.min(position.index(), lastIndex);
    while (index >= base.index() && getTerm(index) > position.term()) {
      index--;
    }
    return index;
  }

  /** Returns the bytes of the entries in memory after {@code fromIndex}, up to {@code toIndex}. */
  long getBytesBetween(long fromIndex, long toIndex) {
    return getEndOffset(toIndex) - getEndOffset(fromIndex);
  }

  Configuration getConfiguration() {
    return configurations.getLast();
  }

  /** Returns the configuration in effect at the base or at a later index. */
  Configuration getConfigurationAt(long index) {
    int listIndex = configurations.size() - 1;
    while (configurations.get(listIndex).position().index() > index) {
      listIndex--;
    }
    return configurations.get(listIndex);
  }

  private long getTerm(long index) {
    return index == base.index() ? base.term() : getEntry(index).term();
  }

  private long getEndOffset(long index) {
    return index <= base.index() ? baseOffset : slots[getSlotIndex(index)].endOffset();
  }

  private int getSlotIndex(long index) {
    return (int) (index & (slots.length - 1));
  }

  private void addEntry(LogEntry entry) {
    if (entry.kind() == CONFIGURATION) {
      configurations.add(Configuration.read(entry.openPayload()));
    }
    if (lastIndex - base.index() == slots.length) {
      Slot[] previousSlots = slots;
      slots = new Slot[2 * previousSlots.length];
      for (Slot slot : previousSlots) {
        slots[getSlotIndex(slot.entry().index())] = slot;
      }
    }
    long endOffset = getEndOffset(lastIndex) + entry.getPayload().limit() + ENTRY_OVERHEAD_BYTES;
    slots[getSlotIndex(++lastIndex)] = new Slot(entry, endOffset);
  }
}
