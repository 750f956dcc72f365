package io.tieline.engine.partition.owner;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.partition.entry.EntryType;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.Partial;
import io.tieline.engine.partition.state.ViewNode;
import io.tieline.engine.partition.state.ViewTable;
import io.tieline.protocol.link.PartialAddress;
import io.tieline.protocol.link.PartialLayout;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.RowTable;
import io.tieline.protocol.link.RowTables;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Copies the partials of other partitions from their tables into the log.
 *
 * <p>A sweep captures the tables' proofs, and proposes every changed row and status. The captured
 * proofs count once those entries are applied. Few sweeps are in flight, so changes coalesce while
 * commits are slow. A sweep starts just before a round of replication, so that no row waits for
 * two.
 */
final class RemoteInputs {
  private static final int MAX_SWEEPS_IN_FLIGHT = 4;

  private final OwnerLog log;
  private final ActorGraph graph;
  private final ViewTable views;
  private final RowTables rowTables;
  private final long inheritedProofWallClockMs;
  private final Runnable progressListener;
  private final Map<Integer, TableListener> listeners = new TreeMap<>();

  /** By the index of the partial. */
  private final List<InputLink> links = new ArrayList<>();

  private final List<@Nullable InputProof> proofsByNumber = new ArrayList<>();
  private final Int2ObjectHashMap<InputProof> proofsByView = new Int2ObjectHashMap<>();
  private final WireWriter records = new WireWriter();
  private final long[] row = new long[PartialLayout.MAX_LENGTH];

  /** The last entry of each sweep in flight. */
  private final ArrayDeque<Long> sweepIndexes = new ArrayDeque<>();

  private @Nullable InputHandover handover;
  private @Nullable PartitionEdit handoverEdit;

  /** When {@link #handover} ends; {@link Long#MAX_VALUE} until its edit is applied. */
  private long handoverEndNs = Long.MAX_VALUE;

  private boolean entryRefused;
  private boolean sweepRequested;
  private boolean sweepScheduled;
  private long sweepIndex;
  private boolean stopped;

  /**
   * Opens the links.
   *
   * @param inheritedProofWallClockMs the estimate for inputs that are not logged as stale
   * @param progressListener called when a sweep needs no entry, and so is complete at once
   */
  RemoteInputs(
      OwnerLog log,
      ActorGraph graph,
      RowTables rowTables,
      long inheritedProofWallClockMs,
      Runnable progressListener) {
    this.log = log;
    views = graph.getViews();
    this.progressListener = progressListener;
    this.graph = graph;
    this.rowTables = rowTables;
    this.inheritedProofWallClockMs = inheritedProofWallClockMs;
    updateLinks(view -> {});
  }

  /**
   * Makes the links equal to the graph's partials, and resumes the sweeps. A partial that an edit
   * in place has kept keeps its link, and a view that has kept all of them keeps its proof. Every
   * proposed record must be applied and published.
   *
   * @param viewListener gets each view whose {@link #findInputProof} has changed
   */
  void updateLinks(IntConsumer viewListener) {
    onProgress();
    Map<Partial, InputLink> formerLinks = new LinkedHashMap<>();
    links.forEach(link -> formerLinks.put(link.appliedPartial, link));
    links.clear();
    Map<Integer, List<InputLink>> linksByParent = new TreeMap<>();
    proofsByView.keySet().forEach(view -> linksByParent.put(view, new ArrayList<>()));
    for (Partial partial : graph.getPartials().listPartials()) {
      InputLink link = formerLinks.remove(partial);
      if (link == null) {
        link = openLink(partial);
      } else {
        // The edit may have changed the partial's index.
        link.discardRecords();
      }
      linksByParent.computeIfAbsent(partial.getParent(), view -> new ArrayList<>()).add(link);
      links.add(link);
    }
    formerLinks.values().forEach(this::closeLink);
    linksByParent.forEach((view, viewLinks) -> {
      InputProof former = proofsByView.get(view);
      if (former == null || !former.hasLinks(viewLinks)) {
        replaceProof(view, former, viewLinks);
        viewListener.accept(view);
      }
    });
    stopped = false;
    requestSweep();
  }

  /**
   * {@code pendingEdit} is the prepared edit in place that is not yet activated, if there is one.
   */
  void updateHandover(@Nullable PartitionEdit pendingEdit) {
    boolean continues =
        handoverEndNs == Long.MAX_VALUE
            ? pendingEdit == handoverEdit
            : pendingEdit == null && log.getNowNs() < handoverEndNs;
    if (!continues) {
      InputHandover former = handover;
      handover = pendingEdit == null ? null : new InputHandover(graph, pendingEdit, rowTables);
      handoverEdit = pendingEdit;
      handoverEndNs = Long.MAX_VALUE;
      links.forEach(this::attachSum);
      if (former != null) {
        former.close();
      }
    }
  }

  /**
   * Call this when an edit in place is applied, before {@link #updateLinks}. Returns the views that
   * keep their inputs, each with a bound on the proofs that its readers have.
   */
  Map<Integer, Long> onEditApplied() {
    Map<Integer, Long> proofBoundsNs = new TreeMap<>();
    if (handover != null && handoverEndNs == Long.MAX_VALUE) {
      handoverEndNs = log.getNowNs() + log.getStaleAfterNs();
      for (int view : handover.listParents()) {
        InputProof proof = proofsByView.get(view);
        if (proof != null && proof.getProof().hasTime()) {
          proofBoundsNs.put(view, Math.max(log.getStartNs(), proof.getProof().timeNs()));
        }
      }
    }
    return proofBoundsNs;
  }

  private void attachSum(InputLink link) {
    link.setSum(handover == null ? null : handover.findSum(link.appliedPartial));
  }

  private InputLink openLink(Partial partial) {
    TableListener listener =
        listeners.computeIfAbsent(
            partial.getPartitionId(), id -> new TableListener(rowTables.getTable(id)));
    InputLink link =
        new InputLink(
            log,
            partial,
            listener.table,
            () -> listener.updateNs,
            selectOwnerAddress(graph, partial),
            inheritedProofWallClockMs);
    attachSum(link);
    if (listener.linksBySlot.isEmpty()) {
      listener.table.addListener(listener);
    }
    listener.linksBySlot.computeIfAbsent(link.slot, slot -> new ArrayList<>()).add(link);
    return link;
  }

  private void closeLink(InputLink link) {
    int partitionId = link.appliedPartial.getPartitionId();
    TableListener listener = Objects.requireNonNull(listeners.get(partitionId));
    listener.linksBySlot.computeIfPresent(
        link.slot,
        (int _, List<InputLink> others) -> others.remove(link) && others.isEmpty() ? null : others);
    if (listener.linksBySlot.isEmpty()) {
      listener.table.removeListener(listener);
      listeners.remove(partitionId);
    }
    link.close();
  }

  /** A view keeps its proof's number, so that its group and those of its parents stay the same. */
  private void replaceProof(int view, @Nullable InputProof former, List<InputLink> viewLinks) {
    if (viewLinks.isEmpty()) {
      proofsByNumber.set(Objects.requireNonNull(proofsByView.remove(view)).getNumber(), null);
      return;
    }
    int number = former == null ? proofsByNumber.indexOf(null) : former.getNumber();
    if (number < 0) {
      number = proofsByNumber.size();
      proofsByNumber.add(null);
    }
    InputProof proof = new InputProof(number, viewLinks);
    if (former != null) {
      proof.continueFrom(former);
    }
    proofsByView.put(view, proof);
    proofsByNumber.set(number, proof);
  }

  /** Returns the partial whose proof expires only if all members of {@code partial} are stale. */
  private static ActorAddress selectOwnerAddress(ActorGraph graph, Partial partial) {
    ViewNode member = graph.getViews().getNode(partial.getFirstMember());
    // A view links only earlier types, so the first view type has no remote inputs.
    boolean expiresTogether =
        partial.getMemberCount() == 1
            || IntStream.range(0, member.typeIndex()).allMatch(graph::isSourceType);
    String type = member.address().type();
    return expiresTogether
        ? partial.getAddress()
        : new PartialAddress(type, type, List.of()).encode();
  }

  /** Keeps the proofs that the inputs had before an edit. Call it before the first sweep. */
  void continueFrom(RemoteInputs former) {
    proofsByView.forEach((view, proof) -> {
      InputProof formerProof =
          former.findInputProof(former.views.findOwnedView(views.getNode(view).address()));
      if (formerProof != null) {
        proof.continueFrom(formerProof);
      }
    });
  }

  /** Returns the proof of the view's direct remote inputs; null if it has none. */
  @Nullable InputProof findInputProof(int view) {
    return proofsByView.get(view);
  }

  Proof getProof(int inputProofNumber) {
    InputProof proof = proofsByNumber.get(inputProofNumber);
    return proof == null ? Proof.NONE : proof.getProof();
  }

  /** Returns the proof of one partial at the last sweep. */
  Proof getPartialProof(Partial partial) {
    return links.get(partial.getIndex()).proof;
  }

  void requestSweep() {
    sweepRequested = !links.isEmpty();
    if (sweepRequested && sweepIndexes.size() < MAX_SWEEPS_IN_FLIGHT && !sweepScheduled) {
      sweepScheduled = true;
      log.runBeforeNextRound(this::runSweep);
    }
  }

  /** Completes the sweeps that are applied. Call it after the views are published. */
  void onProgress() {
    while (!sweepIndexes.isEmpty() && log.isApplied(sweepIndexes.element())) {
      sweepIndexes.remove();
      proofsByView.values().forEach(InputProof::commit);
      if (sweepRequested) {
        requestSweep();
      }
    }
  }

  private void runSweep() {
    sweepScheduled = false;
    if (stopped) {
      return;
    }
    sweepRequested = false;
    if (entryRefused) {
      if (!log.isApplied(sweepIndex)) {
        return;
      }
      links.forEach(InputLink::discardRecords);
    }
    entryRefused = !proposeChanges();
    if (entryRefused) {
      return;
    }
    boolean renewsProofs = false;
    for (InputProof proof : proofsByView.values()) {
      renewsProofs |= proof.capture(log.getNowNs());
    }
    sweepIndexes.add(sweepIndex);
    // Progress that renews nothing would only make linked partitions wake each other for ever.
    if ((renewsProofs || sweepIndexes.size() == MAX_SWEEPS_IN_FLIGHT)
        && log.isApplied(sweepIndex)) {
      progressListener.run();
    }
  }

  /**
   * Returns false if the replica refused an entry, as it does during a leadership transfer. The
   * changes then wait for the next sweep, which the owner requests periodically.
   */
  private boolean proposeChanges() {
    records.reset();
    for (InputLink link : links) {
      link.writeChanges(records, row);
      if (log.isEntryFull(records) && !proposeRecords()) {
        return false;
      }
    }
    return records.getLength() == 0 || proposeRecords();
  }

  private boolean proposeRecords() {
    long index = log.proposeEntry(EntryType.INPUTS, records);
    records.reset();
    sweepIndex = Math.max(sweepIndex, index);
    return index >= 0;
  }

  /** Starts no sweep until {@link #updateLinks}. The links stay open. */
  void stopSweeps() {
    stopped = true;
  }

  void close() {
    stopSweeps();
    links.forEach(this::closeLink);
    if (handover != null) {
      handover.close();
      handover = null;
    }
  }

  /** Follows the table of one other partition, which other consumers share. */
  private final class TableListener implements RowTable.Listener {
    private final RowTable table;
    private final Int2ObjectHashMap<List<InputLink>> linksBySlot = new Int2ObjectHashMap<>();
    private long updateNs;

    TableListener(RowTable table) {
      this.table = table;
    }

    @Override
    public void onSlotChanged(int slot) {
      linksBySlot.getOrDefault(slot, List.of()).forEach(link -> link.changed = true);
    }

    @Override
    public void onUpdate() {
      updateNs = log.getNowNs();
      requestSweep();
    }
  }
}
