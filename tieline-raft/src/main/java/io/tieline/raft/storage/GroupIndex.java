package io.tieline.raft.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The terms of one group's entries after its snapshot, and the segments that hold them. */
final class GroupIndex {
  static final long NO_TERM = -1;

  /** Consecutive entries with the same term and segment, up to the start of the next run. */
  private record Run(long firstIndex, long term, long segmentSequence) {}

  GroupState state = GroupState.INITIAL;
  int snapshotBytes;

  /** The generation of the snapshot file once the submitted jobs have run; -1 if there is none. */
  long snapshotFileGeneration = -1;

  private final List<Run> runs = new ArrayList<>();
  private long snapshotIndex;
  private long snapshotTerm;
  private long lastIndex;

  long getLastIndex() {
    return lastIndex;
  }

  long getSnapshotIndex() {
    return snapshotIndex;
  }

  /** Returns {@link #NO_TERM} if {@code index} is before the snapshot or after the last entry. */
  long getTerm(long index) {
    if (index <= snapshotIndex || index > lastIndex) {
      return index == snapshotIndex ? snapshotTerm : NO_TERM;
    }
    int runIndex = runs.size() - 1;
    while (runs.get(runIndex).firstIndex() > index) {
      runIndex--;
    }
    return runs.get(runIndex).term();
  }

  void addEntry(LogEntry entry, long segmentSequence) {
    truncateAfter(entry.index() - 1);
    if (runs.isEmpty()
        || runs.getLast().term() != entry.term()
        || runs.getLast().segmentSequence() != segmentSequence) {
      runs.add(new Run(entry.index(), entry.term(), segmentSequence));
    }
    lastIndex = entry.index();
  }

  private void truncateAfter(long index) {
    while (!runs.isEmpty() && Math.max(runs.getLast().firstIndex(), snapshotIndex + 1) > index) {
      runs.removeLast();
    }
    lastIndex = index;
  }

  /** Drops the entries that {@code snapshot} covers, or all of them if they do not continue it. */
  void applySnapshot(Snapshot snapshot) {
    if (snapshot.index() >= lastIndex || getTerm(snapshot.index()) != snapshot.term()) {
      runs.clear();
      lastIndex = snapshot.index();
    }
    while (runs.size() > 1 && runs.get(1).firstIndex() <= snapshot.index() + 1) {
      runs.removeFirst();
    }
    snapshotIndex = snapshot.index();
    snapshotTerm = snapshot.term();
    snapshotBytes = snapshot.length();
  }

  /** Drops the entries and the snapshot. */
  void clear() {
    runs.clear();
    snapshotIndex = 0;
    snapshotTerm = 0;
    snapshotBytes = 0;
    lastIndex = 0;
  }

  /** Returns {@link Long#MAX_VALUE} if the group has no entries. */
  long getOldestSegmentSequence() {
    return runs.isEmpty() ? Long.MAX_VALUE : runs.getFirst().segmentSequence();
  }

  void collectSegmentSequences(Set<Long> sequences) {
    runs.forEach(run -> sequences.add(run.segmentSequence()));
  }
}
