package io.tieline.engine.partition.owner;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.explain.FeedSummary.State;
import io.tieline.engine.partition.replica.ChangeState;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.Combiner;
import io.tieline.engine.partition.state.GraphObserver;
import io.tieline.engine.partition.state.ViewNode;
import io.tieline.engine.partition.state.ViewTable;
import io.tieline.protocol.link.ObservableRowTable;
import io.tieline.protocol.link.PartialAddress;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.RowLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** The committed rows of a partition at its owner. Only actors that have a reader have a slot. */
final class OwnedRowTable extends ObservableRowTable implements GraphObserver {
  private static final int NONE = -1;

  private static final class Slot {
    private final ActorAddress address;
    private final int number;
    private boolean source;

    /** The source handle or view index; {@link #NONE} if the partition lacks the actor. */
    private int handle;

    private int referenceCount;
    private int feedId;
    private ProofGroups.@Nullable Group sourceGroup;
    private @Nullable OwnedPartial partial;

    Slot(ActorAddress address, int number, boolean source, int handle) {
      this.address = address;
      this.number = number;
      this.source = source;
      this.handle = handle;
    }
  }

  /** See {@link PartitionOwner#setViewListener}. */
  long listenerMask;

  IntConsumer viewListener = view -> {};

  private final ActorGraph graph;
  private final ProofGroups groups;
  private final FeedMonitor feeds;
  private final ChangeState change;
  private final OwnerLog log;
  private final Map<Combiner, OwnedPartial> partials = new HashMap<>();
  private final WithheldViews withheldViews;

  /** The views that have just moved here. Their readers keep the former owner's last row. */
  private final WithheldViews withheldArrivals;

  private final List<@Nullable Slot> slots = new ArrayList<>();
  private final IntArrayList freeNumbers = new IntArrayList();
  private final Map<ActorAddress, Slot> slotsByAddress = new HashMap<>();
  private final Int2IntHashMap slotsBySource = new Int2IntHashMap(NONE);
  private int[] slotsByView;

  /** The views that an edit in place has just given to the partition, until its publication. */
  private final BitSet gainedViews = new BitSet();

  /** The view of each slot, or {@link #NONE}; spares a sweep a cache miss on each {@link Slot}. */
  private final IntArrayList viewsBySlot = new IntArrayList();

  /** Whether a partial may lack members of its version, or a view its new proof group. */
  private boolean partlyPublished;

  private boolean withheld;

  OwnedRowTable(
      ActorGraph graph, OwnerLog log, ProofGroups groups, FeedMonitor feeds, ChangeState change) {
    this.change = change;
    this.feeds = feeds;
    this.log = log;
    withheldViews = new WithheldViews(log);
    withheldArrivals = new WithheldViews(log);
    this.graph = graph;
    this.groups = groups;
    slotsByView = new int[graph.getViews().getCount()];
    Arrays.fill(slotsByView, NONE);
  }

  @Override
  public int acquire(ActorAddress address) {
    Slot slot = slotsByAddress.computeIfAbsent(address, this::createSlot);
    slot.referenceCount++;
    return slot.number;
  }

  private Slot createSlot(ActorAddress address) {
    int typeIndex = graph.getSettings().findTypeIndex(address.type());
    int handle = graph.findHandle(typeIndex, address.id());
    if (freeNumbers.isEmpty()) {
      freeNumbers.addInt(slots.size());
      slots.add(null);
      viewsBySlot.addInt(NONE);
    }
    int number = freeNumbers.removeAt(freeNumbers.size() - 1);
    Slot slot = new Slot(address, number, handle != NONE && graph.isSourceType(typeIndex), handle);
    slots.set(number, slot);
    viewsBySlot.setInt(number, slot.source ? NONE : handle);
    if (slot.source) {
      slotsBySource.put(handle, number);
    } else if (handle != NONE) {
      slotsByView[handle] = number;
    } else {
      openPartial(slot);
    }
    return slot;
  }

  /**
   * Returns why a partial whose address {@code filter} selects has no row; empty if all have one.
   */
  String findPartialProblem(Predicate<ActorAddress> filter) {
    return partials.values().stream()
        .filter(partial -> !partial.problem.isEmpty() && filter.test(partial.address))
        .map(partial -> partial.problem)
        .min(Comparator.naturalOrder())
        .orElse("");
  }

  private void openPartial(Slot slot) {
    PartialAddress address = PartialAddress.decode(slot.address);
    Combiner combiner =
        address == null
            ? null
            : graph.getCombiners().openCombiner(address, () -> notifySlotChanged(slot.number));
    if (combiner != null) {
      slot.partial = new OwnedPartial(slot.number, slot.address, combiner, groups);
      partials.put(combiner, slot.partial);
    }
  }

  private void closePartial(Slot slot) {
    if (slot.partial != null) {
      graph.getCombiners().closeCombiner(slot.partial.combiner);
      partials.remove(slot.partial.combiner);
      slot.partial.close();
      slot.partial = null;
    }
  }

  @Override
  public void release(int number) {
    Slot slot = getSlot(number);
    if (--slot.referenceCount > 0) {
      return;
    }
    if (slot.source) {
      slotsBySource.remove(slot.handle);
    } else if (slot.handle != NONE) {
      slotsByView[slot.handle] = NONE;
    }
    if (slot.sourceGroup != null) {
      groups.releaseGroup(slot.sourceGroup);
    }
    closePartial(slot);
    slotsByAddress.remove(slot.address);
    slots.set(number, null);
    freeNumbers.addInt(number);
  }

  @Override
  public boolean tryPrepareSweep() {
    return !partlyPublished || graph.runGuarded(graph::publishViews);
  }

  @Override
  public State getState(int number) {
    if (withheld) {
      return State.PENDING;
    }
    int view = viewsBySlot.getInt(number);
    if (view != NONE) {
      return withheldViews.containsView(view) || withheldArrivals.containsView(view)
          ? State.PENDING
          : State.PRESENT;
    }
    OwnedPartial partial = getSlot(number).partial;
    if (partial != null) {
      return partial.updateState(withheldViews, log);
    }
    return getSlot(number).source ? State.PRESENT : State.GONE;
  }

  @Override
  public int findDestinationId(int number) {
    return change.findDestinationId(getSlot(number).address);
  }

  boolean isWithheld() {
    return withheld;
  }

  /** Implements {@link PartitionOwner#setWithheld}. */
  void setWithheld(boolean withheld) {
    if (withheld != this.withheld) {
      this.withheld = withheld;
      for (int number = 0; number < slots.size(); number++) {
        if (slots.get(number) != null) {
          notifySlotChanged(number);
        }
      }
    }
  }

  @Override
  public long getHistoryId() {
    return graph.getHistory().getId();
  }

  @Override
  public long getVersion(int number) {
    int view = viewsBySlot.getInt(number);
    if (view != NONE) {
      return graph.getViews().getPublishedVersion(view);
    }
    OwnedPartial partial = getSlot(number).partial;
    if (partial != null) {
      return Math.max(partial.combiner.getVersion(), graph.getHistory().getFirstVersion());
    }
    return getSlot(number).source ? graph.getSources().getVersion(getSlot(number).handle) : 0;
  }

  @Override
  public int readRow(int number, long[] destination) {
    int view = viewsBySlot.getInt(number);
    if (view != NONE) {
      return graph.getViews().readPublishedRow(view, destination);
    }
    OwnedPartial partial = getSlot(number).partial;
    return partial != null
        ? partial.combiner.readRow(destination)
        : graph.readSourceRow(getSlot(number).handle, destination);
  }

  @Override
  public int getProofGroup(int number) {
    int view = viewsBySlot.getInt(number);
    if (view != NONE) {
      return groups.getViewGroup(view).getNumber();
    }
    Slot slot = getSlot(number);
    if (slot.partial != null) {
      return slot.partial.getProofGroup();
    }
    int feedId = graph.getSources().getFeedId(slot.handle);
    ProofGroups.Group oldGroup = slot.sourceGroup;
    if (oldGroup != null && feedId == slot.feedId) {
      return oldGroup.getNumber();
    }
    ProofGroups.Group group = groups.acquireSourceGroup(feedId);
    slot.feedId = feedId;
    slot.sourceGroup = group;
    if (oldGroup != null) {
      groups.releaseGroup(oldGroup);
    }
    return group.getNumber();
  }

  @Override
  public Proof getProof(int proofGroup) {
    return groups.getProof(proofGroup);
  }

  @Override
  public int loadView(int view) {
    return slotsByView[view];
  }

  @Override
  public boolean observesSources() {
    return !slotsBySource.isEmpty();
  }

  @Override
  public void onSourceChanged(int handle) {
    int number = slotsBySource.isEmpty() ? NONE : slotsBySource.get(handle);
    if (number != NONE) {
      notifySlotChanged(number);
    }
  }

  @Override
  public void onViewPublished(int view, long changedMask) {
    partlyPublished = true;
    if ((changedMask & 1L << RowLayout.TOPOLOGY_VERSION) != 0 && !gainedViews.get(view)) {
      withheldViews.setWithheld(view, graph.getViews().hasMixedInputs(view));
      if (!graph.getViews().hasMixedTopology(view)) {
        withheldArrivals.setWithheld(view, false);
      }
    }
    if ((changedMask & listenerMask) != 0) {
      viewListener.accept(view);
    }
    if (slotsByView[view] != NONE) {
      notifyValuesChanged(slotsByView[view], changedMask);
    }
  }

  /** Edits, snapshots and rules publish too. A row must never be read under its former group. */
  @Override
  public void onViewsPublished() {
    feeds.onViewsPublished();
    groups.regroupViews(this::republishView);
    partlyPublished = false;
    groups.renewProofs(groups.getOwnerProof());
  }

  @Override
  public void onFeedChanged(int view, int oldFeedId, int feedId) {
    partlyPublished = true;
    feeds.onSourceMoved(oldFeedId, feedId);
    groups.onFeedChanged(view, oldFeedId, feedId);
  }

  @Override
  public void onSourceAddedOrRemoved(ActorAddress address) {
    int handle = graph.findHandle(graph.getSettings().findTypeIndex(address.type()), address.id());
    if (handle != NONE) {
      feeds.onSourceImported(graph.getSources().getFeedId(handle));
    }
    Slot slot = slotsByAddress.get(address);
    if (slot == null) {
      return;
    }
    if (handle == NONE) {
      slotsBySource.remove(slot.handle);
    } else {
      slotsBySource.put(handle, slot.number);
    }
    slot.source = handle != NONE;
    slot.handle = handle;
    notifySlotChanged(slot.number);
  }

  @Override
  public void onViewAdded(int view) {
    int formerLength = slotsByView.length;
    if (view >= formerLength) {
      slotsByView = Arrays.copyOf(slotsByView, view + view / 8 + 1);
      Arrays.fill(slotsByView, formerLength, slotsByView.length, NONE);
    }
    groups.onViewAdded(view);
    gainedViews.set(view, !graph.getViews().getNode(view).isRemote());
  }

  @Override
  public void onViewsRelinked() {
    graph.getViews().streamRelinkedViews().forEach(this::updateViewSlot);
  }

  private void updateViewSlot(int view) {
    ViewNode node = graph.getViews().getNode(view);
    groups.markOutdated(view);
    if (!node.isRemote() && !gainedViews.get(view)) {
      return;
    }
    withheldViews.setWithheld(view, false);
    withheldArrivals.setWithheld(view, graph.getViews().findArrivingView(view) == view);
    Slot slot = slotsByAddress.get(node.address());
    if (slot != null && (slot.handle != NONE || !node.isRemote())) {
      slot.handle = node.isRemote() ? NONE : view;
      slotsByView[view] = node.isRemote() ? NONE : slot.number;
      viewsBySlot.setInt(slot.number, slot.handle);
      notifySlotChanged(slot.number);
    }
  }

  /** Call this once an edit in place is published. A partial may have gained or lost members. */
  void reopenPartials() {
    gainedViews.clear();
    for (Slot slot : slots) {
      if (slot != null
          && slot.handle == NONE
          && (slot.partial == null || !slot.partial.combiner.hasAllMembers())) {
        boolean wasOpen = slot.partial != null;
        closePartial(slot);
        openPartial(slot);
        if (wasOpen || slot.partial != null) {
          notifySlotChanged(slot.number);
        }
      }
    }
  }

  @Override
  public void onViewEdited(int view) {
    groups.markOutdated(view);
  }

  /**
   * Withholds the views that are mixed since {@code former}'s graph was replaced, or just before.
   */
  void withholdMixedViews(OwnedRowTable former) {
    ViewTable views = graph.getViews();
    ViewTable formerViews = former.graph.getViews();
    for (int view = 0; view < views.getCount(); view++) {
      if (!views.hasMixedTopology(view) || views.getNode(view).isRemote()) {
        continue;
      }
      int formerView = formerViews.findOwnedView(views.getNode(view).address());
      if (formerView < 0) {
        withheldArrivals.setWithheld(view, views.findArrivingView(view) == view);
        continue;
      }
      withheldArrivals.continueFrom(former.withheldArrivals, formerView, view);
      if (views.hasMixedInputs(view)) {
        withheldViews.setWithheld(view, !formerViews.hasMixedTopology(formerView));
        withheldViews.continueFrom(former.withheldViews, formerView, view);
      }
    }
  }

  void publishExpiredViews() {
    withheldViews.removeExpiredViews(this::republishView);
    withheldArrivals.removeExpiredViews(this::republishView);
  }

  /** Reports a change of the view's state or proof group. */
  private void republishView(int view) {
    onViewPublished(view, 0);
    graph
        .getCombiners()
        .forEachCombiner(
            view,
            combiner -> {
              // The table of a former term can still have combiners of the graph.
              OwnedPartial partial = partials.get(combiner);
              if (partial != null) {
                partial.regrouped = true;
                notifySlotChanged(partial.number);
              }
            });
  }

  private Slot getSlot(int number) {
    return Objects.requireNonNull(slots.get(number), "slot is not acquired");
  }
}
