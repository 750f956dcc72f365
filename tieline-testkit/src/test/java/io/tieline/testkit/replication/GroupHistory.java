package io.tieline.testkit.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.testkit.runtime.SimulatedWorld;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** The one true history of a group. Every replica reports to it, and a deviation fails the test. */
final class GroupHistory {
  private final SimulatedWorld world;

  /** By log index: the hash of all commands up to it. */
  private final TreeMap<Long, Long> hashes = new TreeMap<>(Map.of(0L, 0L));

  /** By true time: the highest index that any replica had applied. */
  private final TreeMap<Long, Long> appliedIndexes = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

  private final Map<Long, String> leadersByTerm = new HashMap<>();
  private int snapshotRestoreCount;

  GroupHistory(SimulatedWorld world) {
    this.world = world;
  }

  void recordState(long index, long hash) {
    if (index > hashes.lastKey()) {
      hashes.put(index, hash);
      appliedIndexes.put(world.getTimeNs(), index);
    } else if (!Long.valueOf(hash).equals(hashes.get(index))) {
      throw new AssertionError("replicas diverge at index " + index);
    }
  }

  void recordCommand(long previousIndex, long index, long hash) {
    if (hashes.lowerKey(index) != previousIndex) {
      throw new AssertionError("the applied command " + hashes.lowerKey(index) + " was lost");
    }
    recordState(index, hash);
  }

  void recordSnapshot(long snapshotIndex, long commandIndex, long hash) {
    snapshotRestoreCount++;
    assertThat(hashes.floorEntry(snapshotIndex))
        .as("state in the snapshot at index %d", snapshotIndex)
        .isEqualTo(Map.entry(commandIndex, hash));
  }

  void recordLeader(long term, String nodeName) {
    assertThat(leadersByTerm.put(term, nodeName)).as("earlier leader of term %d", term).isNull();
  }

  /** Checks that a leader has every command that was applied anywhere before its proof time. */
  void checkProof(long trueProofNs, long commandIndex) {
    long requiredIndex = appliedIndexes.lowerEntry(trueProofNs).getValue();
    if (commandIndex < requiredIndex) {
      throw new AssertionError("a proof at index " + commandIndex + " misses " + requiredIndex);
    }
  }

  /** Forgets the commands after {@code index}, which a forced recovery is expected to lose. */
  void discardAfter(long index) {
    hashes.tailMap(index, false).clear();
    appliedIndexes.replaceAll((timeNs, appliedIndex) -> Math.min(appliedIndex, index));
  }

  /**
   * Returns a copy of the commands so far, for a disk that keeps them after the group has lost
   * them.
   */
  GroupHistory createCopy() {
    GroupHistory copy = new GroupHistory(world);
    copy.hashes.putAll(hashes);
    return copy;
  }

  void clear() {
    discardAfter(0);
    leadersByTerm.clear();
  }

  long getLastIndex() {
    return hashes.lastKey();
  }

  int getLeaderCount() {
    return leadersByTerm.size();
  }

  int getSnapshotRestoreCount() {
    return snapshotRestoreCount;
  }
}
