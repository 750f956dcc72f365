package io.tieline.engine.partition.state;

import io.tieline.protocol.link.HeldVersion;
import io.tieline.raft.Discontinuity;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The history to which a partition's versions belong, and where its predecessors ended. Each {@link
 * Discontinuity} starts a history; the first has the id 0. See docs/versions.md.
 */
public final class VersionHistory {
  private static final int MAX_FORMER_HISTORY_COUNT = 64;

  /** By id, oldest first. {@link Long#MAX_VALUE} once a loss in that history is recorded. */
  private final SequencedMap<Long, Long> lastVersions = new LinkedHashMap<>();

  private long id;
  private long firstVersion;
  private long deferredVersion;

  /** From this version on, {@link #lastVersions} lists every former history of this log. */
  private long listedSinceVersion;

  private long lossWallClockMs;

  VersionHistory() {}

  public long getId() {
    return id;
  }

  /** Returns a version that no row of this history is below. */
  public long getFirstVersion() {
    return Math.max(1, firstVersion);
  }

  /** Returns when a loss of committed entries was detected; 0 if none is unacknowledged. */
  public long getLossWallClockMs() {
    return lossWallClockMs;
  }

  /** Returns whether a loss is reported, or a forced recovery or a takeover may have happened. */
  public boolean hasLostEntries() {
    return lossWallClockMs != 0 || listedSinceVersion != 0;
  }

  /** Returns the version that a deferred jump must exceed; 0 if no jump is deferred. */
  public long getDeferredVersion() {
    return deferredVersion;
  }

  /** Ends this history at {@code lastVersion}, and returns the first version of the next. */
  long startNext(long nextId, long lastVersion, VersionJump jump) {
    addFormerHistory(id, lastVersion);
    id = nextId;
    firstVersion = jump.firstVersion();
    long targetVersion =
        Math.min(Math.max(deferredVersion, jump.deferredVersion()), VersionJump.MAX_JUMP_BASE);
    deferredVersion = targetVersion > firstVersion ? targetVersion : 0;
    return firstVersion;
  }

  /** Returns whether some actor's version may be too low to replace {@code held}. */
  public boolean conflictsWith(HeldVersion held) {
    return held.historyId() != id
        && held.version() >= firstVersion
        && held.version() <= VersionJump.MAX_JUMP_BASE;
  }

  /** Returns whether {@code held} shows a loss of committed entries that is not yet recorded. */
  public boolean revealsLoss(HeldVersion held) {
    return !held.moved()
        && held.historyId() != id
        && held.version() > lastVersions.getOrDefault(held.historyId(), listedSinceVersion - 1);
  }

  public void recordLoss(HeldVersion held, long wallClockMs) {
    addFormerHistory(held.historyId(), Long.MAX_VALUE);
    recordLoss(wallClockMs);
  }

  /** Records a loss of committed entries, until an operator acknowledges it. */
  public void recordLoss(long wallClockMs) {
    lossWallClockMs = Math.max(1, wallClockMs);
  }

  public void acknowledgeLoss() {
    lossWallClockMs = 0;
  }

  /** Stops the detection of losses below the current history, which an operator has accepted. */
  public void forgetFormerHistories() {
    lastVersions.clear();
    listedSinceVersion = firstVersion;
  }

  private void addFormerHistory(long formerId, long lastVersion) {
    lastVersions.put(formerId, lastVersion);
    if (lastVersions.size() > MAX_FORMER_HISTORY_COUNT) {
      long evictedVersion = Math.min(lastVersions.pollFirstEntry().getValue(), firstVersion);
      listedSinceVersion = Math.max(listedSinceVersion, evictedVersion + 1);
    }
  }

  void writeSnapshot(WireWriter output) {
    output.writeLong(id).writeVarLong(firstVersion).writeVarLong(listedSinceVersion);
    output.writeVarLong(lossWallClockMs).writeVarLong(lastVersions.size());
    lastVersions.forEach((formerId, version) -> output.writeLong(formerId).writeVarLong(version));
    output.writeVarLong(deferredVersion);
  }

  void restoreSnapshot(WireReader input, int formatVersion) {
    id = input.readLong();
    firstVersion = input.readVarLong();
    listedSinceVersion = input.readVarLong();
    lossWallClockMs = input.readVarLong();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      lastVersions.put(input.readLong(), input.readVarLong());
    }
    deferredVersion = formatVersion > 2 ? input.readVarLong() : 0;
  }
}
