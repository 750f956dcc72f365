package io.tieline.protocol.link;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Numbers the proof groups of one table and moves copies between them. */
final class ProofGroups {
  private final List<@Nullable ProofGroup> groups = new ArrayList<>();
  private final ArrayDeque<Integer> freeNumbers = new ArrayDeque<>();
  private @Nullable ProofGroup[] groupsBySlot = {};
  private int retainingGroupCount;

  void setSlotCapacity(int slotCount) {
    groupsBySlot = Arrays.copyOf(groupsBySlot, slotCount);
  }

  /** Returns null unless the copy in {@code slot} is present. */
  @Nullable ProofGroup findSlotGroup(int slot) {
    return groupsBySlot[slot];
  }

  /** Returns one more than the highest group number. */
  int getNumberLimit() {
    return groups.size();
  }

  @Nullable ProofGroup findGroup(int number) {
    return groups.get(number);
  }

  boolean hasRetainedProofs() {
    return retainingGroupCount > 0;
  }

  /** Makes {@code copy} follow {@code source}, and returns whether its group changed. */
  boolean joinSource(Copy copy, ProofSource source) {
    ProofGroup previous = groupsBySlot[copy.slot];
    ProofGroup next = selectGroup(previous, source);
    if (next == previous) {
      return false;
    }
    next.memberCount++;
    leaveGroup(copy);
    groupsBySlot[copy.slot] = next;
    return true;
  }

  private ProofGroup selectGroup(@Nullable ProofGroup previous, ProofSource source) {
    if (previous == null || !source.proof.isImprovedBy(previous.selectProof())) {
      if (source.plainGroup == null) {
        source.plainGroup = createGroup(source, null);
      }
      return source.plainGroup;
    }
    if (previous.source == source) {
      return previous;
    }
    Proof retained = previous.selectProof();
    ProofGroup next = previous.successor;
    if (next == null
        || next.memberCount == 0
        || next.source != source
        || !Objects.equals(next.retainedProof, retained)) {
      next = createGroup(source, retained);
      previous.successor = next;
    }
    return next;
  }

  private ProofGroup createGroup(ProofSource source, @Nullable Proof retainedProof) {
    if (freeNumbers.size() <= RowTable.GROUP_REUSE_DISTANCE) {
      freeNumbers.addFirst(groups.size());
      groups.add(null);
    }
    ProofGroup group = new ProofGroup(freeNumbers.remove(), source, retainedProof);
    groups.set(group.number, group);
    retainingGroupCount += retainedProof == null ? 0 : 1;
    return group;
  }

  void leaveGroup(Copy copy) {
    ProofGroup group = groupsBySlot[copy.slot];
    groupsBySlot[copy.slot] = null;
    if (group != null && --group.memberCount == 0) {
      groups.set(group.number, null);
      freeNumbers.add(group.number);
      if (group.retainedProof == null) {
        group.source.plainGroup = null;
      } else {
        retainingGroupCount--;
      }
    }
  }
}
