package io.tieline.protocol.link;

import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Fills a table from the partition that this node owns, one whole sweep per callback.
 *
 * <p>Rows that depend on this partition alone are swept once per interval, which reduces the rows
 * and frames of every later hop. Rows with remote inputs are swept after each commit, so a change
 * is delayed only once on its path. Each class has its own proof groups, which only the sweeps of
 * that class renew.
 */
final class OwnerUpstream implements Upstream, RowTable.Listener {
  /** See journal/row-path.md for the CPU and lag at other intervals. */
  private static final int FIRST_HOP_INTERVAL_NS = 30_000_000;

  private static final long FIRST_HOP_COMMIT_WAIT_NS = 10_000_000L;
  private static final long LATER_HOP_COMMIT_WAIT_NS = 20_000_000L;

  /** How many rows are read before the first is compared, so that their cache misses overlap. */
  private static final int BATCH_ROW_COUNT = 32;

  /** A proof group of the owner that copies follow. */
  private static final class OwnerGroup {
    final int number;
    final ProofSource source;
    int memberCount;

    /** The owner's proof as of the sweep with {@link #sweepNumber}. */
    Proof currentProof;

    long sweepNumber;

    OwnerGroup(int number, Proof proof) {
      this.number = number;
      source = new ProofSource(proof);
      currentProof = proof;
    }
  }

  /** The rows that are swept together, and their groups by the owner's number. */
  private record RowClass(SweepSchedule schedule, Map<Integer, OwnerGroup> groups) {
    RowClass(long intervalNs, long commitWaitNs) {
      this(new SweepSchedule(intervalNs, commitWaitNs), new HashMap<>());
    }
  }

  final RowTable ownedTable;

  private final EventLoop loop;
  private final CopyTable table;
  private final Timer sweepTimer;
  private final RowClass firstHop;
  private final RowClass laterHop = new RowClass(0, LATER_HOP_COMMIT_WAIT_NS);
  private final RowClass[] classes;

  /** The slots to copy now. A new one does not wait for the sweep of its class. */
  private final BitSet dueSlots = new BitSet();

  private final int[] batchSlots = new int[BATCH_ROW_COUNT];
  private final int[] batchLengths = new int[BATCH_ROW_COUNT];
  private final long[][] batchRows = new long[BATCH_ROW_COUNT][PartialLayout.MAX_LENGTH];

  // By the owner's slot.
  private final BitSet acquiredSlots = new BitSet();
  private final BitSet laterHopSlots = new BitSet();

  /** The slots whose copy may be of another history than {@link #historyId}. */
  private final BitSet uncheckedSlots = new BitSet();

  private int[] tableSlots = new int[8];

  /** The indexes at which the owner's row may differ from the copy, as a bit mask. */
  private long[] changedMasks = new long[8];

  private @Nullable OwnerGroup[] groupsBySlot = new OwnerGroup[8];

  private long sweepNumber;
  private long historyId;

  OwnerUpstream(EventLoop loop, RowTable ownedTable, CopyTable table) {
    this.loop = loop;
    this.ownedTable = ownedTable;
    this.table = table;
    firstHop =
        new RowClass(
            loop.varyConstant(FIRST_HOP_INTERVAL_NS, 5_000_000, 60_000_000),
            FIRST_HOP_COMMIT_WAIT_NS);
    classes = new RowClass[] {laterHop, firstHop};
    sweepTimer = loop.createTimer(this::runSweep);
    ownedTable.addListener(this);
    table.listCopies().forEach(this::addCopy);
  }

  @Override
  public void addCopy(Copy copy) {
    int slot = ownedTable.acquire(copy.address);
    if (slot >= tableSlots.length) {
      tableSlots = Arrays.copyOf(tableSlots, 2 * slot);
      groupsBySlot = Arrays.copyOf(groupsBySlot, 2 * slot);
      changedMasks = Arrays.copyOf(changedMasks, 2 * slot);
    }
    changedMasks[slot] = RowColumns.ALL_VALUES;
    tableSlots[slot] = copy.slot;
    copy.upstreamId = slot;
    table.setRefused(copy, false);
    acquiredSlots.set(slot);
    laterHopSlots.set(slot, ownedTable.hasRemoteInputs(slot));
    dueSlots.set(slot);
    uncheckedSlots.set(slot);
    onUpdate();
  }

  @Override
  public void removeCopy(Copy copy) {
    acquiredSlots.clear(copy.upstreamId);
    table.heldVersions.removeConflict(copy);
    setGroup(copy.upstreamId, null);
    ownedTable.release(copy.upstreamId);
  }

  @Override
  public void close() {
    sweepTimer.cancel();
    ownedTable.removeListener(this);
    table.listCopies().forEach(this::removeCopy);
  }

  @Override
  public void onSlotChanged(int slot) {
    onValuesChanged(slot, RowColumns.ALL_VALUES);
  }

  @Override
  public void onValuesChanged(int slot, long changedMask) {
    if (slot < changedMasks.length) {
      changedMasks[slot] |= changedMask;
    }
    getRowClass(slot).schedule().markChanged(slot);
  }

  private RowClass getRowClass(int slot) {
    return laterHopSlots.get(slot) ? laterHop : firstHop;
  }

  @Override
  public void onUpdate() {
    for (RowClass rowClass : classes) {
      rowClass.schedule().requestSweep();
    }
    sweepTimer.scheduleBy(0);
  }

  private void runSweep() {
    sweepNumber++;
    if (historyId != ownedTable.getHistoryId()) {
      historyId = ownedTable.getHistoryId();
      uncheckedSlots.or(acquiredSlots);
      dueSlots.or(acquiredSlots);
    }
    copyRows(dueSlots);
    for (RowClass rowClass : classes) {
      SweepSchedule schedule = rowClass.schedule();
      if (schedule.tryStartSweep(loop.getNowNs())) {
        // The rows come first: a copy that leaves a group must not get that group's next proof.
        copyRows(schedule.changedSlots);
        renewProofs(rowClass);
      } else if (!rowClass.groups().isEmpty() || !schedule.changedSlots.isEmpty()) {
        sweepTimer.scheduleBy(schedule.getDeadlineNs());
      }
    }
    table.commitChanges();
  }

  private void renewProofs(RowClass rowClass) {
    for (Iterator<OwnerGroup> iterator = rowClass.groups().values().iterator();
        iterator.hasNext(); ) {
      OwnerGroup group = iterator.next();
      if (group.memberCount == 0) {
        iterator.remove();
      } else {
        table.setProof(group.source, readProof(group));
      }
    }
  }

  /** Copies the rows of {@code slots}, and clears it. */
  private void copyRows(BitSet slots) {
    slots.and(acquiredSlots);
    int count = 0;
    for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
      RowTable.State state = ownedTable.getState(slot);
      if (state != RowTable.State.PRESENT) {
        detachCopy(slot, state);
        continue;
      }
      batchSlots[count] = slot;
      batchLengths[count] = ownedTable.readRow(slot, batchRows[count]);
      if (++count == BATCH_ROW_COUNT) {
        applyBatch(count);
        count = 0;
      }
    }
    applyBatch(count);
    slots.clear();
  }

  private void detachCopy(int slot, RowTable.State state) {
    Copy copy = table.getCopy(tableSlots[slot]);
    if (state == RowTable.State.GONE) {
      table.markGone(copy);
    } else if (groupsBySlot[slot] != null) {
      table.detachProof(copy);
    }
    setGroup(slot, null);
  }

  private void applyBatch(int count) {
    for (int index = 0; index < count; index++) {
      int slot = batchSlots[index];
      int tableSlot = tableSlots[slot];
      long version = ownedTable.getVersion(slot);
      if (uncheckedSlots.get(slot) && !tryAdoptHistory(slot, version)) {
        continue;
      }
      if (version > table.rows.getVersion(tableSlot)) {
        table.rows.setRow(
            tableSlot, version, batchRows[index], batchLengths[index], changedMasks[slot]);
        changedMasks[slot] = 0;
        table.markChanged(tableSlot);
      }
      int number = ownedTable.getProofGroup(slot);
      OwnerGroup group = groupsBySlot[slot];
      if (group == null || group.number != number) {
        joinGroup(slot, number);
      }
    }
  }

  /** Moves a copy to the owner's history, unless its version would not increase. */
  private boolean tryAdoptHistory(int slot, long version) {
    Copy copy = table.getCopy(tableSlots[slot]);
    if (copy.getHeldVersion().conflictsWith(historyId, version)) {
      table.heldVersions.addConflict(copy, copy.getHeldVersion());
      table.detachProof(copy);
      setGroup(slot, null);
      return false;
    }
    table.heldVersions.removeConflict(copy);
    table.setHistory(copy, historyId);
    setGroup(slot, null);
    uncheckedSlots.clear(slot);
    return true;
  }

  private void joinGroup(int slot, int number) {
    OwnerGroup group =
        getRowClass(slot)
            .groups()
            .computeIfAbsent(number, key -> new OwnerGroup(key, ownedTable.getProof(key)));
    setGroup(slot, group);
    if (readProof(group).hasOlderTime(group.source.proof)) {
      table.setProof(group.source, group.currentProof.combineWith(group.source.proof));
    }
    table.joinSource(table.getCopy(tableSlots[slot]), group.source);
  }

  private Proof readProof(OwnerGroup group) {
    if (group.sweepNumber != sweepNumber) {
      group.sweepNumber = sweepNumber;
      group.currentProof = ownedTable.getProof(group.number);
    }
    return group.currentProof;
  }

  private void setGroup(int slot, @Nullable OwnerGroup group) {
    OwnerGroup previous = groupsBySlot[slot];
    if (previous != null) {
      previous.memberCount--;
    }
    if (group != null) {
      group.memberCount++;
    }
    groupsBySlot[slot] = group;
  }
}
