package io.tieline.engine.rule;

import io.tieline.protocol.link.RowLayout;
import io.tieline.protocol.link.RowTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Tells a watch only of the versions of its view that need an evaluation, and keeps the lowest and
 * highest value of the others. It runs for every published row, so each watch has one record of 64
 * bytes in an array, and the watch itself is not read. Only a hold needs every version. Any other
 * slot is only marked, until {@link #checkDeferredSlots}.
 */
final class ChangeFilter {
  /**
   * The versions that need no evaluation.
   *
   * @param triggerMask the indexes in the row that must not change
   * @param valueIndex the index of the value that must stay from {@code low} to {@code high}
   */
  record Range(long triggerMask, int valueIndex, long low, long high) {}

  private static final int NONE = -1;

  /** The record of the next watch on the same slot. */
  private static final int NEXT = 0;

  private static final int TRIGGER_MASK = 1;
  private static final int VALUE_INDEX = 2;
  private static final int LOW = 3;
  private static final int HIGH = 4;
  private static final int MINIMUM = 5;
  private static final int MAXIMUM = 6;
  private static final int LAST = 7;
  private static final int STRIDE = 8;

  /** The trigger mask of a watch that has been told, and has no new {@link Range} yet. */
  private static final long TRIGGERED = -1;

  private final RowTable table;
  private final Consumer<RuleWatch> listener;
  private final long[] row = new long[RowLayout.MAX_LENGTH];
  private final List<@Nullable RuleWatch> watches = new ArrayList<>();
  private final IntArrayList freeOffsets = new IntArrayList();

  /** The slots that may have a hold, and those of the others that have changed. */
  private final BitSet holdingSlots = new BitSet();

  private final BitSet deferredSlots = new BitSet();

  /** The union of all trigger masks. */
  private long anyTriggerMask;

  private int[] offsetsBySlot = {};
  private long[] records = {};

  ChangeFilter(RowTable table, Consumer<RuleWatch> listener) {
    this.table = table;
    this.listener = listener;
  }

  void addWatch(RuleWatch watch) {
    int slot = watch.getSlot();
    if (slot >= offsetsBySlot.length) {
      int formerLength = offsetsBySlot.length;
      offsetsBySlot = Arrays.copyOf(offsetsBySlot, 2 * slot + 1);
      Arrays.fill(offsetsBySlot, formerLength, offsetsBySlot.length, NONE);
    }
    if (freeOffsets.isEmpty()) {
      freeOffsets.addInt(watches.size() * STRIDE);
      watches.add(null);
      if (watches.size() * STRIDE > records.length) {
        records = Arrays.copyOf(records, 2 * watches.size() * STRIDE);
      }
    }
    int offset = freeOffsets.removeAt(freeOffsets.size() - 1);
    watches.set(offset / STRIDE, watch);
    watch.filterOffset = offset;
    records[offset + NEXT] = offsetsBySlot[slot];
    offsetsBySlot[slot] = offset;
    setRange(watch, null);
  }

  void removeWatch(RuleWatch watch) {
    int offset = watch.filterOffset;
    int previous = offsetsBySlot[watch.getSlot()];
    if (previous == offset) {
      offsetsBySlot[watch.getSlot()] = (int) records[offset + NEXT];
    } else {
      while (records[previous + NEXT] != offset) {
        previous = (int) records[previous + NEXT];
      }
      records[previous + NEXT] = records[offset + NEXT];
    }
    int first = offsetsBySlot[watch.getSlot()];
    if (first == NONE || records[first + NEXT] == NONE) {
      holdingSlots.set(
          watch.getSlot(),
          first != NONE && Objects.requireNonNull(watches.get(first / STRIDE)).holding);
    }
    watches.set(offset / STRIDE, null);
    freeOffsets.addInt(offset);
  }

  /**
   * Call this after {@code watch} has read its view. Null makes every version need an evaluation.
   */
  void setRange(RuleWatch watch, @Nullable Range range) {
    int offset = watch.filterOffset;
    records[offset + TRIGGER_MASK] = range == null ? 0 : range.triggerMask;
    anyTriggerMask |= records[offset + TRIGGER_MASK];
    records[offset + VALUE_INDEX] = range == null ? 0 : range.valueIndex;
    records[offset + LOW] = range == null ? 1 : range.low;
    records[offset + HIGH] = range == null ? 0 : range.high;
    records[offset + MINIMUM] = Long.MAX_VALUE;
    records[offset + MAXIMUM] = Long.MIN_VALUE;
  }

  /** Returns whether a version has needed no evaluation since {@link #setRange}. */
  boolean hasSkippedVersions(RuleWatch watch) {
    return records[watch.filterOffset + MINIMUM] <= records[watch.filterOffset + MAXIMUM];
  }

  /** Returns the lowest or else the highest value of those versions. */
  long getExtremeValue(RuleWatch watch, boolean lowest) {
    return records[watch.filterOffset + (lowest ? MINIMUM : MAXIMUM)];
  }

  long getLastValue(RuleWatch watch) {
    return records[watch.filterOffset + LAST];
  }

  /** Call this when {@code watch} has started or ended a hold. */
  void setHolding(RuleWatch watch, boolean holding) {
    int slot = watch.getSlot();
    if (holding || records[offsetsBySlot[slot] + NEXT] == NONE) {
      holdingSlots.set(slot, holding);
    }
  }

  /** {@code changedMask} is 0 if anything may have changed. */
  void onRowChanged(int slot, long changedMask) {
    if (changedMask == 0 || (changedMask & anyTriggerMask) != 0 || holdingSlots.get(slot)) {
      // The slot may have no row any more.
      deferredSlots.set(slot, deferredSlots.get(slot) && changedMask != 0);
      checkRow(slot, changedMask);
    } else {
      deferredSlots.set(slot);
    }
  }

  boolean hasDeferredSlots() {
    return !deferredSlots.isEmpty();
  }

  void checkDeferredSlots() {
    for (int slot = deferredSlots.nextSetBit(0);
        slot >= 0;
        slot = deferredSlots.nextSetBit(slot + 1)) {
      checkRow(slot, ~anyTriggerMask);
    }
    deferredSlots.clear();
  }

  private void checkRow(int slot, long changedMask) {
    int offset = slot < offsetsBySlot.length ? offsetsBySlot[slot] : NONE;
    if (offset != NONE && changedMask != 0) {
      table.readRow(slot, row);
    }
    for (; offset != NONE; offset = (int) records[offset + NEXT]) {
      long triggerMask = records[offset + TRIGGER_MASK];
      long value = row[(int) records[offset + VALUE_INDEX]];
      if (changedMask != 0
          && (changedMask & triggerMask) == 0
          && value >= records[offset + LOW]
          && value <= records[offset + HIGH]) {
        records[offset + MINIMUM] = Math.min(records[offset + MINIMUM], value);
        records[offset + MAXIMUM] = Math.max(records[offset + MAXIMUM], value);
        records[offset + LAST] = value;
      } else if (triggerMask != TRIGGERED) {
        records[offset + TRIGGER_MASK] = TRIGGERED;
        listener.accept(Objects.requireNonNull(watches.get(offset / STRIDE)));
      }
    }
  }
}
