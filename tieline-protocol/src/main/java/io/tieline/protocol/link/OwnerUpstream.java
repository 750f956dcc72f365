package io.tieline.protocol.link;

import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Fills a table from the partition that this node owns, one whole sweep per callback.
 *
 * <p>A sweep follows a commit that changes a linked row, and proofs alone wait briefly for one.
 * Each {@link SweepPace} has its own proof groups, which only its sweeps renew.
 */
final class OwnerUpstream implements Upstream, RowTable.Listener {
  /** The time after a sweep until proofs are renewed without a changed row. */
  private static final long PROOF_DELAY_NS = 20_000_000L;

  /** How long a slower class that is due waits for a commit. */
  private static final long COMMIT_WAIT_NS = 12_000_000L;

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

  /** The rows that are swept together. */
  private static final class RowClass {
    final SweepPace pace;
    final BitSet changedSlots = new BitSet();

    /** By the owner's number. */
    final Map<Integer, OwnerGroup> groups = new HashMap<>();

    long nextSweepNs;
    boolean updated;

    RowClass(SweepPace pace) {
      this.pace = pace;
    }
  }

  final RowTable ownedTable;

  private final EventLoop loop;
  private final CopyTable table;
  private final Timer sweepTimer;

  private final LinkCache cache;
  private final List<RowClass> classes =
      Arrays.stream(SweepPace.values()).map(RowClass::new).toList();

  /** The slots that do not wait for the sweep of their class. */
  private final BitSet dueSlots = new BitSet();

  private final long[] row = new long[PartialLayout.MAX_LENGTH];

  // By the owner's slot.
  private final BitSet acquiredSlots = new BitSet();

  /** The slots whose copy may be of another history than {@link #historyId}. */
  private final BitSet uncheckedSlots = new BitSet();

  private int[] tableSlots = new int[8];
  private RowClass[] classesBySlot = new RowClass[8];

  /** The indexes at which the owner's row may differ from the copy, as a bit mask. */
  private long[] changedMasks = new long[8];

  private @Nullable OwnerGroup[] groupsBySlot = new OwnerGroup[8];

  private long sweepNumber;
  private long historyId;
  private long nextProofNs;

  OwnerUpstream(LinkCache cache, RowTable ownedTable, CopyTable table) {
    loop = cache.loop;
    this.cache = cache;
    this.ownedTable = ownedTable;
    this.table = table;

    sweepTimer = loop.createTimer(this::runSweep);
    ownedTable.addListener(this);
    table.listCopies().forEach(this::addCopy);
  }

  @Override
  public void addCopy(Copy copy) {
    int slot = ownedTable.acquire(copy.address);
    if (slot >= tableSlots.length) {
      tableSlots = Arrays.copyOf(tableSlots, 2 * slot);
      classesBySlot = Arrays.copyOf(classesBySlot, 2 * slot);
      groupsBySlot = Arrays.copyOf(groupsBySlot, 2 * slot);
      changedMasks = Arrays.copyOf(changedMasks, 2 * slot);
    }
    changedMasks[slot] = RowStore.ALL_VALUES;
    tableSlots[slot] = copy.slot;
    copy.upstreamId = slot;
    table.setRefused(copy, false);
    acquiredSlots.set(slot);

    resubscribeCopy(copy);
  }

  @Override
  public void resubscribeCopy(Copy copy) {
    classesBySlot[copy.upstreamId] =
        classes.get(SweepPace.selectPace(copy, cache.directory.getMap()).ordinal());
    // The check also moves the copy to a group of its pace.
    uncheckedSlots.set(copy.upstreamId);
    dueSlots.set(copy.upstreamId);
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
    onValuesChanged(slot, RowStore.ALL_VALUES);
  }

  @Override
  public void onValuesChanged(int slot, long changedMask) {
    if (acquiredSlots.get(slot)) {
      changedMasks[slot] |= changedMask;
      classesBySlot[slot].changedSlots.set(slot);
    }
  }

  @Override
  public void onUpdate() {
    boolean hasDueRows = !dueSlots.isEmpty();
    for (RowClass rowClass : classes) {
      rowClass.updated = true;
      hasDueRows |= !rowClass.changedSlots.isEmpty() && loop.getNowNs() >= rowClass.nextSweepNs;
    }
    sweepTimer.scheduleBy(hasDueRows ? 0 : nextProofNs);
  }

  private void runSweep() {
    if (!ownedTable.tryPrepareSweep()) {
      return;
    }
    sweepNumber++;
    if (historyId != ownedTable.getHistoryId()) {
      historyId = ownedTable.getHistoryId();
      uncheckedSlots.or(acquiredSlots);
      dueSlots.or(acquiredSlots);
    }
    copyRows(dueSlots);
    classes.forEach(this::sweepClass);
    nextProofNs = loop.getNowNs() + PROOF_DELAY_NS;
    table.commitChanges();
  }

  private void sweepClass(RowClass rowClass) {
    if (!rowClass.updated || (rowClass.groups.isEmpty() && rowClass.changedSlots.isEmpty())) {
      return;
    }
    if (loop.getNowNs() < rowClass.nextSweepNs) {
      sweepTimer.scheduleBy(rowClass.nextSweepNs + COMMIT_WAIT_NS);
      return;
    }
    rowClass.updated = false;
    rowClass.nextSweepNs =
        rowClass.pace.computeNextSweepNs(
            loop.getNowNs(),
            rowClass.changedSlots.cardinality(),
            cache.overloadDetector.getPressure());
    // The rows come first: a copy that leaves a group must not get that group's next proof.
    copyRows(rowClass.changedSlots);
    renewProofs(rowClass.groups);
  }

  private void renewProofs(Map<Integer, OwnerGroup> renewedGroups) {
    for (Iterator<OwnerGroup> iterator = renewedGroups.values().iterator(); iterator.hasNext(); ) {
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

    for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
      RowTable.State state = ownedTable.getState(slot);
      if (state == RowTable.State.PRESENT) {
        copyRow(slot);
      } else {
        detachCopy(slot, state);
      }
    }
    slots.clear();
  }

  private void detachCopy(int slot, RowTable.State state) {
    Copy copy = table.getCopy(tableSlots[slot]);
    if (state == RowTable.State.GONE) {
      table.markGone(copy, ownedTable.findDestinationId(slot));
    } else if (groupsBySlot[slot] != null) {
      table.detachProof(copy);
    }
    setGroup(slot, null);
  }

  private void copyRow(int slot) {
    int tableSlot = tableSlots[slot];
    long version = ownedTable.getVersion(slot);
    if (uncheckedSlots.get(slot) && !tryAdoptHistory(slot, version)) {
      return;
    }
    if (version > table.rows.getVersion(tableSlot)) {
      table.rows.setRow(tableSlot, version, row, ownedTable.readRow(slot, row), changedMasks[slot]);
      changedMasks[slot] = 0;
      table.markChanged(tableSlot);
    }
    int number = ownedTable.getProofGroup(slot);
    OwnerGroup group = groupsBySlot[slot];
    if (group == null || group.number != number) {
      joinGroup(slot, number);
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
        classesBySlot[slot].groups.computeIfAbsent(
            number, key -> new OwnerGroup(key, ownedTable.getProof(key)));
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
