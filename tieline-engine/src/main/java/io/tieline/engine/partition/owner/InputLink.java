package io.tieline.engine.partition.owner;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.state.InputCodec;
import io.tieline.engine.partition.state.Partial;
import io.tieline.engine.partition.state.Partial.Status;
import io.tieline.protocol.link.HeldVersion;
import io.tieline.protocol.link.PartialLayout;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.Retention;
import io.tieline.protocol.link.RowTable;
import io.tieline.runtime.wire.WireWriter;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** An owner's link to one partial of another partition. */
final class InputLink {
  record Origin(int partitionId, ActorAddress address) {}

  final Partial appliedPartial;
  final RowTable table;
  final int slot;

  /** The proof of the table's row at the last sweep, with the retention that the parent has. */
  Proof proof;

  /** When the table last reported progress. */
  final LongSupplier updateNs;

  /** Whether the table's row may differ from the logged one. */
  boolean changed = true;

  /** What stands in for the table's row during a topology change; see {@link InputHandover}. */
  private InputHandover.@Nullable PartSum sum;

  /** While there is a {@link #sum}: the logged row was read no later than this. */
  private long lastRowNs;

  /** The state once all written records are applied. */
  private Partial partial;

  private final OwnerLog log;
  private final long inheritedProofWallClockMs;

  /**
   * The slot whose proof expires only if all members are stale. If a member can be cut off alone,
   * that is a partial without members, which has the proof of their owner.
   */
  private final int ownerSlot;

  private final ProofTimeout ownTimeout = new ProofTimeout();
  private final ProofTimeout ownerTimeout = new ProofTimeout();

  /** The row has not changed its lineage after this time. */
  private long lineageChangeNs;

  InputLink(
      OwnerLog log,
      Partial partial,
      RowTable table,
      LongSupplier updateNs,
      ActorAddress ownerAddress,
      long inheritedProofWallClockMs) {
    this.inheritedProofWallClockMs = inheritedProofWallClockMs;
    this.log = log;
    appliedPartial = partial;
    this.partial = partial.createCopy();
    this.table = table;
    this.updateNs = updateNs;
    proof = Proof.NONE.withRetention(partial.getRetention());
    lineageChangeNs = log.getGraphStartNs();
    lastRowNs = log.getNowNs();
    slot = table.acquire(partial.getAddress());
    ownerSlot = table.acquire(ownerAddress);
  }

  /**
   * Captures {@link #proof}, and writes the records that make the logged partial equal to the
   * table's.
   */
  void writeChanges(WireWriter output, long[] scratchRow) {
    boolean present = false;
    if (sum == null || !tryWriteSum(output, sum, scratchRow)) {
      Proof tableProof = findProof(slot);
      present =
          table.getState(slot) == RowTable.State.PRESENT
              && (!changed || writeRow(output, tableProof, scratchRow));
      proof =
          present
              ? tableProof.withRetention(
                  writeRetention(output, table.getRowHistoryId(slot), tableProof))
              : Proof.NONE.withRetention(partial.getRetention());
    }

    Status logged = partial.getStatus();
    boolean cut = ownTimeout.isExpired(proof, logged != Status.FRESH);
    boolean linkCut =
        ownerTimeout.isExpired(present ? findProof(ownerSlot) : proof, logged == Status.LINK_CUT);
    Status cutStatus = linkCut ? Status.LINK_CUT : Status.INPUT_CUT;
    if (!cut && logged != Status.FRESH) {
      InputCodec.writeStatus(output, partial, Status.FRESH, 0);
    } else if (cut && logged != cutStatus) {
      InputCodec.writeStatus(
          output,
          partial,
          cutStatus,
          proof.hasTime() ? log.convertToWallClockMs(proof.timeNs()) : getLoggedProofWallClockMs());
    }
  }

  void setSum(InputHandover.@Nullable PartSum sum) {
    this.sum = sum;
  }

  /**
   * Captures {@link #proof} and writes the sum of the parts, unless the table has the expected row
   * or the sum has no valid proof. Neither row may be older than a logged one. A row shows that by
   * its version, or in a partition without events by a later proof.
   */
  private boolean tryWriteSum(WireWriter output, InputHandover.PartSum parts, long[] row) {
    long loggedVersion = Math.max(partial.getVersion(), parts.getLoggedVersion());
    Proof tableProof = findProof(slot);
    if (tableProof.hasTime()
        && table.readRow(slot, row) > PartialLayout.TOPOLOGY_DIGEST
        && row[PartialLayout.TOPOLOGY_DIGEST] == parts.digest
        && (table.getVersion(slot) >= loggedVersion || tableProof.timeNs() > lastRowNs)) {
      lastRowNs = log.getNowNs();
      // The destination may since have accepted events of the members that have arrived there.
      sum = parts.hasArrivals() ? null : parts;
      return false;
    }
    Proof sumProof = parts.captureParts();
    if (!sumProof.hasTime() || log.isExpired(sumProof.timeNs())) {
      return false;
    }
    changed = true;
    // The view retains this link's earlier proofs, so the sum must satisfy them.
    if (sumProof.timeNs() < ownTimeout.provenNs
        || (parts.getVersion() < loggedVersion && !parts.isBaseProven(lastRowNs))) {
      proof = Proof.NONE.withRetention(partial.getRetention());
      return true;
    }
    int length = parts.readRow(row);
    if (!partial.hasRow(row, length)) {
      long version = Math.max(1, Math.max(loggedVersion, parts.getVersion()));
      InputCodec.writeRow(output, partial, version, row, length);
      lastRowNs = log.getNowNs();
    }
    proof = sumProof.withRetention(writeRetention(output, partial.getHistoryId(), sumProof));
    return true;
  }

  /** Forgets the records of a refused entry. All others must be applied. */
  void discardRecords() {
    partial = appliedPartial.createCopy();
    changed = true;
  }

  Origin getOrigin() {
    return new Origin(partial.getPartitionId(), partial.getAddress());
  }

  long getLoggedProofWallClockMs() {
    return partial.getStatus() == Status.FRESH
        ? inheritedProofWallClockMs
        : partial.getProofWallClockMs();
  }

  private Proof findProof(int tableSlot) {
    return table.getState(tableSlot) == RowTable.State.PRESENT
        ? table.getProof(table.getProofGroup(tableSlot))
        : Proof.NONE;
  }

  /** Returns whether the table's row is logged once {@code output} is applied. */
  private boolean writeRow(WireWriter output, Proof tableProof, long[] row) {
    long version = table.getVersion(slot);
    int length = table.readRow(slot, row);
    if (version <= partial.getVersion() && partial.hasRow(row, length)) {
      changed = false;
      return true;
    }
    // The table is behind the log, or the logged row is of a lost history. Only a proof from
    // after the logged row's time can show the latter, and then the table's row replaces it.
    if (version <= partial.getVersion() && tableProof.timeNs() <= log.getGraphStartNs()) {
      return false;
    }
    InputCodec.writeRow(output, partial, version, row, length);
    changed = false;
    return true;
  }

  /**
   * A row of another lineage may lack events that earlier proofs vouch for, until it has a proof
   * from after all of those. The record is in the entry of the row, so every later owner has both.
   */
  private Retention writeRetention(WireWriter output, long historyId, Proof tableProof) {
    boolean lineageChanged = !HeldVersion.sharesLineage(historyId, partial.getHistoryId());
    if (lineageChanged) {
      lineageChangeNs = log.getNowNs();
    }
    boolean rolledBack =
        lineageChanged
            || (partial.getRetention() == Retention.NONE && tableProof.timeNs() <= lineageChangeNs);
    Retention retention = rolledBack ? Retention.NONE : tableProof.retention();
    if (lineageChanged || retention != partial.getRetention()) {
      InputCodec.writeRetention(output, partial, historyId, retention);
    }
    return retention;
  }

  void close() {
    table.release(slot);
    table.release(ownerSlot);
  }

  /** Decides whether a proof has expired, also while it has no time. */
  private final class ProofTimeout {
    private long provenNs = Proof.NO_TIME;

    /** Without a time, {@code loggedResult} stays until the last time or the link is too old. */
    boolean isExpired(Proof current, boolean loggedResult) {
      provenNs = current.hasTime() ? current.timeNs() : provenNs;
      return log.isExpired(provenNs == Proof.NO_TIME ? log.getGraphStartNs() : provenNs)
          || (loggedResult && !current.hasTime());
    }
  }
}
