package io.tieline.testkit.link;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.link.ObservableRowTable;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.RowLayout;
import io.tieline.protocol.link.StaleReason;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An owner's table. It changes only in {@link #commitRound}, so a deposed owner stays correct. */
final class ModelTable extends ObservableRowTable {
  static final int GROUP_COUNT = 4;

  private static final class Slot {
    final ModelActor actor;
    State state = State.PENDING;
    long version;
    int group;

    Slot(ModelActor actor) {
      this.actor = actor;
    }
  }

  /** The groups whose inputs lag: they get neither events nor proofs. */
  final boolean[] stalledGroups = new boolean[GROUP_COUNT];

  /** How far the feed time is behind; 0 for rows without feeds. */
  long feedLagNs;

  int referenceCount;

  private final LinkTestCluster cluster;
  private final int partitionId;
  private final List<Slot> slots = new ArrayList<>();
  private final Map<ActorAddress, Integer> slotsByAddress = new HashMap<>();
  private final Proof[] proofs = new Proof[GROUP_COUNT];

  ModelTable(LinkTestCluster cluster, int partitionId) {
    this.cluster = cluster;
    this.partitionId = partitionId;
    Arrays.fill(proofs, Proof.NONE);
  }

  /** Publishes every event of the groups that are not stalled, with a proof at {@code proofNs}. */
  void commitRound(long proofNs) {
    for (int index = 0; index < slots.size(); index++) {
      refreshSlot(index);
    }
    for (int group = 0; group < GROUP_COUNT; group++) {
      if (!stalledGroups[group]) {
        proofs[group] =
            new Proof(
                proofNs, proofNs - feedLagNs, feedLagNs != 0, 0, StaleReason.INPUT_UNREACHABLE);
      }
    }
    notifyUpdate();
  }

  private void refreshSlot(int index) {
    Slot slot = slots.get(index);
    ModelActor actor = slot.actor;
    State state = actor.partitionId == partitionId ? State.PRESENT : State.GONE;
    int group = actor.proofGroup;
    boolean joins = state == State.PRESENT && (slot.state != state || slot.group != group);
    if (state == State.PRESENT && !stalledGroups[group]) {
      actor.committedVersion = actor.getLatestVersion();
    } else if (joins) {
      // A row that may lag lowers the proof of the stalled group that it joins.
      Proof own = slot.state == State.PRESENT ? proofs[slot.group] : Proof.NONE;
      proofs[group] = own.timeNs() < proofs[group].timeNs() ? own : proofs[group];
    }
    if (joins || slot.state != state || slot.version != actor.committedVersion) {
      slot.state = state;
      slot.group = group;
      slot.version = actor.committedVersion;
      notifySlotChanged(index);
    }
  }

  @Override
  public int acquire(ActorAddress address) {
    referenceCount++;
    return slotsByAddress.computeIfAbsent(
        address,
        key -> {
          slots.add(new Slot(cluster.getActor(key)));
          return slots.size() - 1;
        });
  }

  @Override
  public void release(int slot) {
    referenceCount--;
  }

  @Override
  public State getState(int slot) {
    return slots.get(slot).state;
  }

  @Override
  public long getVersion(int slot) {
    return slots.get(slot).version;
  }

  @Override
  public int readRow(int slot, long[] destination) {
    Arrays.fill(destination, 0);
    for (int field = 0; field < ModelActor.FIELD_COUNT; field++) {
      destination[RowLayout.FIRST_FIELD + field] =
          slots.get(slot).actor.computeField(getVersion(slot), field);
    }
    return RowLayout.FIRST_FIELD + ModelActor.FIELD_COUNT;
  }

  @Override
  public int getProofGroup(int slot) {
    return slots.get(slot).group;
  }

  @Override
  public Proof getProof(int proofGroup) {
    return proofs[proofGroup];
  }
}
