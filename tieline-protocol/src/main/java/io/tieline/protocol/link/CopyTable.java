package io.tieline.protocol.link;

import io.tieline.api.ActorAddress;
import io.tieline.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The cached rows of one partition. One {@link Upstream} at a time changes copies and proofs, then
 * calls {@link #commitChanges}. Versions never decrease, whichever upstream follows.
 *
 * <p>Consumers share the table, so a listener also hears of slots that others acquired.
 */
final class CopyTable extends ObservableRowTable {
  /** A released copy stays this long, so that a subscriber that reconnects finds it. */
  private static final long LINGER_NS = 3_000_000_000L;

  private static final long MAINTENANCE_INTERVAL_NS = 500_000_000L;

  final int partitionId;
  final RouteSelector routeSelector;
  final ProofGroups groups = new ProofGroups();
  final Set<PublisherChannel> channels = new LinkedHashSet<>();
  final SharedSnapshots snapshots;
  final RowStore rows = new RowStore();
  final HeldVersionReporter heldVersions = new HeldVersionReporter();

  /** The slots whose latest subscription the upstream channel has answered. */
  final BitSet confirmedSlots = new BitSet();

  /** By slot: the head of the list of links that serve the copy. */
  @Nullable PublishedLink[] firstLinks = {};

  /** Whether a caller of {@link RowTables#getTable} may hold this object. */
  boolean permanent;

  private final LinkCache cache;
  private final EventLoop loop;
  private final ProofSource detachedSource = new ProofSource(Proof.NONE);
  private final Map<ActorAddress, Copy> copiesByAddress = new HashMap<>();
  private final ArrayDeque<Integer> freeSlots = new ArrayDeque<>();
  private @Nullable Copy[] copies = {};
  private int slotLimit;
  private boolean maintenanceDue;
  private List<String> path = List.of();
  private List<String> chain = List.of();
  private boolean proofsChanged;
  private long nextMaintenanceNs;

  /** The slot after the last confirmed one. A new connection subscribes from here. */
  int resumeSlot;

  CopyTable(LinkCache cache, int partitionId) {
    this.partitionId = partitionId;
    this.cache = cache;
    loop = cache.loop;
    snapshots = new SharedSnapshots(cache, groups);
    routeSelector = new RouteSelector(cache, this);
  }

  Copy acquireCopy(ActorAddress address, boolean background) {
    Copy copy = copiesByAddress.get(address);
    if (copy == null) {
      if (slotLimit == copies.length) {
        setCapacity(slotLimit + slotLimit / 4 + 5);
      }
      copy = new Copy(this, address, freeSlots.isEmpty() ? slotLimit++ : freeSlots.remove());
      copies[copy.slot] = copy;
      rows.clearRow(copy.slot);
      copiesByAddress.put(address, copy);
      copy.background = background;
      copy.urgent = cache.isUrgent(address);
      routeSelector.addCopy(copy);
    }
    copy.referenceCount++;
    if (!background) {
      copy.foregroundCount++;
      setBackground(copy, false);
    }
    return copy;
  }

  private void setCapacity(int slotCount) {
    copies = Arrays.copyOf(copies, slotCount);
    firstLinks = Arrays.copyOf(firstLinks, slotCount);
    rows.setCapacity(slotCount);
    groups.setSlotCapacity(slotCount);
  }

  private void setBackground(Copy copy, boolean background) {
    if (copy.background != background) {
      copy.background = background;
      routeSelector.resubscribeCopy(copy);
    }
  }

  void releaseCopy(Copy copy, boolean background) {
    copy.releasedNs = loop.getNowNs();
    copy.foregroundCount -= background ? 0 : 1;
    maintenanceDue = true;
    if (--copy.referenceCount == 0 && copy.state != State.PRESENT) {
      evictCopy(copy);
    }
  }

  private void evictCopy(Copy copy) {
    routeSelector.removeCopy(copy);
    groups.leaveGroup(copy);
    copiesByAddress.remove(copy.address);
    copies[copy.slot] = null;
    confirmedSlots.clear(copy.slot);
    freeSlots.add(copy.slot);
  }

  @Nullable Copy findCopy(int slot) {
    return slot < slotLimit ? copies[slot] : null;
  }

  @Nullable Copy findCopy(ActorAddress address) {
    return copiesByAddress.get(address);
  }

  /** Returns every copy, starting at {@link #resumeSlot}. */
  List<Copy> listCopies() {
    List<Copy> result = new ArrayList<>(copiesByAddress.size());
    for (int index = 0; index < slotLimit; index++) {
      Copy copy = copies[(resumeSlot + index) % slotLimit];
      if (copy != null) {
        result.add(copy);
      }
    }
    return result;
  }

  /** Returns the state of the actor's copy, or null if the table has none. */
  @Nullable State findState(ActorAddress address) {
    Copy copy = copiesByAddress.get(address);
    return copy == null ? null : copy.state;
  }

  int getCopyCount() {
    return copiesByAddress.size();
  }

  boolean isInUse() {
    return !copiesByAddress.isEmpty() || !channels.isEmpty();
  }

  /** Returns the nodes from this process to the owner; empty while the owner is unreachable. */
  List<String> getPath() {
    return path;
  }

  /** Returns this node and its upstream nodes in order, whether or not they reach the owner. */
  List<String> getChain() {
    return chain;
  }

  void setChain(List<String> newChain, boolean reachesOwner) {
    List<String> newPath = reachesOwner ? newChain : List.of();
    if (!path.equals(newPath) || !chain.equals(newChain)) {
      path = newPath;
      chain = newChain;
      proofsChanged = true;
      channels.forEach(PublisherChannel::onStatusChanged);
      commitChanges();
    }
  }

  /** Makes a copy present, under a proof that covers the row that it has at the next commit. */
  void joinSource(Copy copy, ProofSource source) {
    if (groups.joinSource(copy, source)) {
      if (copy.state != State.PRESENT && path.isEmpty()) {
        channels.forEach(PublisherChannel::onStatusChanged);
      }
      copy.state = State.PRESENT;
      proofsChanged = true;
      markChanged(copy.slot);
    }
  }

  void setRefused(Copy copy, boolean refused) {
    if (copy.refused != refused) {
      copy.refused = refused;
      snapshots.markSlotChanged(copy.slot);
    }
  }

  /**
   * Call this before a row of {@code historyId} replaces the copy's. The caller then joins a
   * source.
   */
  void setHistory(Copy copy, long historyId) {
    if (copy.historyId != historyId) {
      heldVersions.addReport(copy.getHeldVersion());
      if (!HeldVersion.sharesLineage(copy.historyId, historyId)) {
        // The new row may lack events that the retained proof vouches for.
        groups.leaveGroup(copy);
      }
      copy.historyId = historyId;
      rows.clearDelta(copy.slot);
      for (PublishedLink link = firstLinks[copy.slot]; link != null; link = link.nextOfCopy) {
        link.sharesHistory = false;
      }
    }
  }

  /** Ends the renewal of a copy's proof. */
  void detachProof(Copy copy) {
    ProofGroup group = copy.getGroup();
    if (group != null && !group.source.proof.equals(Proof.NONE)) {
      joinSource(copy, detachedSource);
    }
  }

  /** Returns whether an upstream that reaches the owner has answered for every copy. */
  boolean isSynchronized() {
    return path.size() == 1 || (!path.isEmpty() && confirmedSlots.cardinality() == getCopyCount());
  }

  void markGone(Copy copy, int destinationId) {
    copy.destinationId = destinationId;
    if (copy.state != State.GONE) {
      copy.state = State.GONE;
      groups.leaveGroup(copy);
      markChanged(copy.slot);
    }
  }

  void markChanged(int slot) {
    for (PublishedLink link = firstLinks[slot]; link != null; link = link.nextOfCopy) {
      link.stream.markChanged(link);
    }
    notifySlotChanged(slot);
    snapshots.markSlotChanged(slot);
  }

  void setProof(ProofSource source, Proof proof) {
    if (!source.proof.equals(proof)) {
      source.proof = proof;
      proofsChanged = true;
    }
  }

  /** Ends a batch of changes and tells every consumer. */
  void commitChanges() {
    boolean notifyOfProofs = proofsChanged;
    proofsChanged = false;
    if (notifyOfProofs) {
      for (int number = 0; number < groups.getNumberLimit(); number++) {
        ProofGroup group = groups.findGroup(number);
        if (group != null) {
          group.refreshProof(!path.isEmpty());
        }
      }
      channels.forEach(PublisherChannel::onProofsChanged);
    }
    snapshots.publishChanges(notifyOfProofs);
    notifyUpdate();
  }

  /** Adds {@code durationNs}, which the monotonic clock missed, to the age of every copy. */
  void ageProofs(long durationNs) {
    Set<ProofSource> sources = new LinkedHashSet<>();
    for (int number = 0; number < groups.getNumberLimit(); number++) {
      ProofGroup group = groups.findGroup(number);
      if (group != null) {
        sources.add(group.source);
        if (group.retainedProof != null) {
          group.retainedProof = group.retainedProof.shiftTime(-durationNs);
        }
      }
    }
    sources.forEach(source -> source.proof = source.proof.shiftTime(-durationNs));
    proofsChanged = true;
    commitChanges();
  }

  /** Evicts or slows down released copies, and merges groups whose retained proof is superseded. */
  void runMaintenance(long nowNs) {
    if (nowNs < nextMaintenanceNs || (!maintenanceDue && !groups.hasRetainedProofs())) {
      return;
    }
    nextMaintenanceNs = nowNs + MAINTENANCE_INTERVAL_NS;
    maintenanceDue = false;
    for (Copy copy : listCopies()) {
      ProofGroup group = copy.getGroup();
      if (group != null && group.retainedProof != null) {
        joinSource(copy, group.source);
      }
      if (copy.foregroundCount > 0 || (copy.background && copy.referenceCount > 0)) {
        continue;
      }
      if (nowNs - copy.releasedNs < LINGER_NS) {
        maintenanceDue = true;
      } else if (copy.referenceCount == 0) {
        evictCopy(copy);
      } else {
        setBackground(copy, true);
      }
    }
    commitChanges();
  }

  Copy getCopy(int slot) {
    return Objects.requireNonNull(copies[slot], "slot is not acquired");
  }

  @Override
  public int acquire(ActorAddress address) {
    return acquireCopy(address, false).slot;
  }

  @Override
  public void release(int slot) {
    releaseCopy(getCopy(slot), false);
  }

  @Override
  public State getState(int slot) {
    return groups.findSlotGroup(slot) != null ? State.PRESENT : getCopy(slot).state;
  }

  @Override
  public long getVersion(int slot) {
    return Math.max(0, rows.getVersion(slot));
  }

  @Override
  public long getRowHistoryId(int slot) {
    return getCopy(slot).historyId;
  }

  @Override
  public int readRow(int slot, long[] destination) {
    return rows.readRow(slot, destination);
  }

  @Override
  public int getProofGroup(int slot) {
    return Objects.requireNonNull(groups.findSlotGroup(slot), "slot is not present").number;
  }

  @Override
  public Proof getProof(int proofGroup) {
    ProofGroup group = groups.findGroup(proofGroup);
    return group == null ? Proof.NONE : group.proof;
  }
}
