package io.tieline.engine.partition.owner;

import io.tieline.engine.partition.owner.InputTable.Group;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.Retention;
import io.tieline.protocol.link.StaleReason;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** The combined proof of the remote inputs that one view links directly. */
final class InputProof {
  /** A table that has not advanced for this long may be cut off, whatever its last proof said. */
  private static final long LIVE_TABLE_NS = 500_000_000;

  private final int number;
  private final Map<Group, Integer> inputCounts = new LinkedHashMap<>();

  /** The number of inputs with each {@link Retention} that is not the default. */
  private final Map<Retention, Integer> retentionCounts = new EnumMap<>(Retention.class);

  private final Proof loggedEstimate;
  private Proof applied;
  private Proof captured;

  /** {@code number} is dense among the partition's instances. */
  InputProof(int number, long estimatedWallClockMs) {
    this.number = number;
    loggedEstimate = new Proof(Proof.NO_TIME, estimatedWallClockMs, StaleReason.INPUT_UNREACHABLE);
    applied = loggedEstimate;
    captured = applied;
  }

  int getNumber() {
    return number;
  }

  /** Returns the proof that holds for the input rows that are applied. */
  Proof getProof() {
    return applied;
  }

  void addInputs(Group group, int delta) {
    inputCounts.merge(group, delta, (count, added) -> count + added == 0 ? null : count + added);
  }

  /** Records that one input's retention has changed. A stricter one applies immediately. */
  void replaceRetention(Retention oldRetention, Retention retention) {
    retentionCounts.computeIfPresent(oldRetention, (key, count) -> count == 1 ? null : count - 1);
    if (retention != Retention.BOTH_TIMES) {
      retentionCounts.merge(retention, 1, Integer::sum);
      applied = applied.withRetention(applied.retention().combineWith(retention));
      captured = captured.withRetention(captured.retention().combineWith(retention));
    }
  }

  /** Combines the captured proofs of the groups, and the times that their retention keeps. */
  void capture(long nowNs) {
    Group oldest = null;
    Proof combined = null;
    for (Group group : inputCounts.keySet()) {
      combined = combined == null ? group.proof : combined.combineWith(group.proof);
      if (oldest == null || group.proof.timeNs() < oldest.proof.timeNs()) {
        oldest = group;
      }
    }
    if (oldest == null || combined == null) {
      return;
    }
    boolean keepsReason =
        oldest.proof.reason() != StaleReason.OWNER_UNREACHABLE
            && nowNs - oldest.table.lastUpdateNs < LIVE_TABLE_NS;
    Retention retention = Retention.BOTH_TIMES;
    for (Retention inputRetention : retentionCounts.keySet()) {
      retention = retention.combineWith(inputRetention);
    }
    if (!combined.hasTime()) {
      // The logged estimate covers inputs whose table has no proof at all.
      combined = retention == Retention.BOTH_TIMES ? applied : loggedEstimate;
      for (Group group : inputCounts.keySet()) {
        if (group.proof.retention() != Retention.BOTH_TIMES) {
          combined = combined.combineWith(group.proof);
        }
      }
    }
    captured =
        combined
            .withRetention(retention)
            .retainTimes(applied)
            .withReason(keepsReason ? oldest.proof.reason() : StaleReason.INPUT_UNREACHABLE);
    if (captured.hasOlderTime(applied)) {
      // The rows of a sweep can be published before its last entry is applied.
      applied = captured.combineWith(applied);
    }
  }

  boolean hasChanged() {
    return !captured.equals(applied);
  }

  /** Call this once the rows that were read with the captured proofs are applied and published. */
  void commit() {
    applied = captured;
  }
}
