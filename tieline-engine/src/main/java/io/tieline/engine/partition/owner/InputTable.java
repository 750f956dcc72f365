package io.tieline.engine.partition.owner;

import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.Retention;
import io.tieline.protocol.link.RowTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.IntArrayList;

/** The links from one owner to the views of one other partition. */
final class InputTable implements RowTable.Listener {
  /** What the owner should log about the inputs of a group. */
  enum Status {
    FRESH,
    STALE,
    /** No proof yet, for less than the staleness timeout: the logged status stays. */
    UNKNOWN
  }

  /** The inputs that share a proof in the remote table. */
  static final class Group {
    final InputTable table;

    /** The proof group in the remote table, or -1 for the inputs that have no row. */
    final int number;

    int memberCount;
    Proof proof = Proof.NONE;
    Status status = Status.UNKNOWN;

    /** The oldest among the members' last proof times; for a new link, when it was opened. */
    long lastProvenNs;

    Group(InputTable table, int number) {
      this.table = table;
      this.number = number;
    }
  }

  final RowTable rows;

  /** When the remote table last reported progress. */
  long lastUpdateNs;

  /** The table is shared, so slots that others acquired have -1. */
  private final IntArrayList viewsBySlot = new IntArrayList();

  private final List<Group> groups = new ArrayList<>();
  private final OwnerLog log;
  private final BitSet changedViews;
  private final Runnable updateListener;

  /** Sets the bit of each changed input in {@code changedViews}, then calls the listener. */
  InputTable(RowTable rows, OwnerLog log, BitSet changedViews, Runnable updateListener) {
    this.rows = rows;
    this.log = log;
    this.changedViews = changedViews;
    this.updateListener = updateListener;
    rows.addListener(this);
  }

  void addInput(int slot, int view) {
    while (viewsBySlot.size() <= slot) {
      viewsBySlot.addInt(-1);
    }
    viewsBySlot.setInt(slot, view);
  }

  /** Returns the present group of an acquired slot. */
  Group findGroup(int slot) {
    return getGroup(rows.getState(slot) == RowTable.State.PRESENT ? rows.getProofGroup(slot) : -1);
  }

  Group getGroup(int number) {
    while (groups.size() <= number + 1) {
      groups.add(new Group(this, groups.size() - 1));
    }
    return groups.get(number + 1);
  }

  /**
   * Captures the proof of each group that has members, and returns whether a status or retention
   * changed.
   */
  boolean captureProofs() {
    boolean statusChanged = false;
    for (Group group : groups) {
      if (group.memberCount == 0) {
        continue;
      }
      Retention oldRetention = group.proof.retention();
      group.proof = group.number < 0 ? Proof.NONE : rows.getProof(group.number);
      Status status;
      if (group.proof.hasTime()) {
        group.lastProvenNs = group.proof.timeNs();
        status = log.isExpired(group.proof.timeNs()) ? Status.STALE : Status.FRESH;
      } else {
        status = log.isExpired(group.lastProvenNs) ? Status.STALE : Status.UNKNOWN;
      }
      statusChanged |= status != group.status || group.proof.retention() != oldRetention;
      group.status = status;
    }
    return statusChanged;
  }

  @Override
  public void onSlotChanged(int slot) {
    if (slot < viewsBySlot.size() && viewsBySlot.getInt(slot) >= 0) {
      changedViews.set(viewsBySlot.getInt(slot));
    }
  }

  @Override
  public void onUpdate() {
    lastUpdateNs = log.getNowNs();
    updateListener.run();
  }

  void close() {
    rows.removeListener(this);
    for (int slot = 0; slot < viewsBySlot.size(); slot++) {
      if (viewsBySlot.getInt(slot) >= 0) {
        rows.release(slot);
      }
    }
  }
}
