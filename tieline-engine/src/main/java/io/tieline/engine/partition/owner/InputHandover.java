package io.tieline.engine.partition.owner;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.MovingInputs;
import io.tieline.engine.partition.state.MovingInputs.Part;
import io.tieline.engine.partition.state.MovingInputs.Sum;
import io.tieline.engine.partition.state.Partial;
import io.tieline.protocol.link.HeldVersion;
import io.tieline.protocol.link.PartialLayout;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.RowTable;
import io.tieline.protocol.link.RowTables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a view updating while its inputs change their partitions, in any order of the activations.
 *
 * <p>Once an edit is prepared, the owner links the {@linkplain MovingInputs parts} of the partials
 * that it replaces, and keeps each part's last row and proof. While a partition does not serve the
 * partial that this one expects, because only one of them has activated, the owner logs the sum of
 * the parts instead. Each member is in one part, so it counts once. The sum has the oldest proof of
 * its parts, so no proof is extended: that of the moving members stops at their origin's
 * activation, until the destination's row arrives.
 *
 * <p>A logged sum is an ordinary row of its partial, and nothing else is logged. A new owner that
 * finds a part gone therefore waits for the partials themselves, with the view withheld.
 */
final class InputHandover {
  private record Key(int parent, int partitionId, ActorAddress address) {}

  private final ActorGraph graph;
  private final Map<Key, List<PartCopy>> partsBySum = new HashMap<>();
  private final List<Runnable> closers = new ArrayList<>();

  InputHandover(ActorGraph graph, PartitionEdit edit, RowTables rowTables) {
    this.graph = graph;
    Map<Part, PartCopy> copies = new HashMap<>();
    for (Sum sum : MovingInputs.listSums(graph, edit)) {
      // A partial from after the edit then needs no round trip.
      acquireSlot(rowTables.getTable(sum.partitionId()), sum.address());
      partsBySum.put(
          new Key(sum.parent(), sum.partitionId(), sum.address()),
          sum.parts().stream()
              .map(part ->
                  copies.computeIfAbsent(
                      part, _ -> new PartCopy(part, rowTables.getTable(part.originId()))))
              .toList());
    }
  }

  private int acquireSlot(RowTable table, ActorAddress address) {
    int slot = table.acquire(address);
    closers.add(() -> table.release(slot));
    return slot;
  }

  /** Returns the views that keep their inputs, and whose partials change. */
  Set<Integer> listParents() {
    return partsBySum.keySet().stream().map(Key::parent).collect(Collectors.toSet());
  }

  /** Returns what can stand in for {@code partial}; null if the edit does not concern it. */
  @Nullable PartSum findSum(Partial partial) {
    List<PartCopy> parts =
        partsBySum.get(
            new Key(partial.getParent(), partial.getPartitionId(), partial.getAddress()));
    return parts == null ? null : new PartSum(partial, parts);
  }

  void close() {
    closers.forEach(Runnable::run);
  }

  /** The parts of one partial. */
  final class PartSum {
    /** What the parent expects of the partial. */
    final long digest;

    private final Partial partial;
    private final List<PartCopy> parts;

    /** The members that stay in the partial's partition, if there are any. */
    private final @Nullable PartCopy base;

    private PartSum(Partial partial, List<PartCopy> parts) {
      this.partial = partial;
      this.parts = parts;
      digest = graph.getPartials().computeExpectedDigest(partial);
      base =
          parts.stream()
              .filter(copy -> copy.part.originId() == copy.part.destinationId())
              .findFirst()
              .orElse(null);
    }

    boolean hasArrivals() {
      return parts.stream().anyMatch(copy -> copy.part.originId() != partial.getPartitionId());
    }

    /** Copies the parts' present rows, and returns the proof of their sum. */
    Proof captureParts() {
      parts.forEach(PartCopy::onUpdate);
      return parts.stream().map(copy -> copy.proof).reduce(Proof::combineWith).orElseThrow();
    }

    /** Returns the version of the staying members, which is comparable with the partial's. */
    long getVersion() {
      return base == null ? 0 : base.version;
    }

    /** Returns the highest logged version of a row that had the staying members. */
    long getLoggedVersion() {
      Partial former = base == null ? null : base.part.formerPartial();
      return former == null ? 0 : former.getVersion();
    }

    /** Returns whether the staying members include all that was acknowledged before the time. */
    boolean isBaseProven(long timeNs) {
      return base == null || base.proof.timeNs() > timeNs;
    }

    /** Writes the sum of the captured rows, and returns its length. Each part must have a proof. */
    int readRow(long[] destination) {
      int length = graph.getPartials().getRowLength(partial.getParent());
      System.arraycopy(parts.getFirst().row, 0, destination, 0, length);
      for (PartCopy copy : parts.subList(1, parts.size())) {
        graph.getPartials().addRow(partial, copy.row, destination);
      }
      destination[PartialLayout.TOPOLOGY_DIGEST] = digest;
      return length;
    }
  }

  /** The last row that a part had at its origin, and that row's proof. */
  private final class PartCopy implements RowTable.Listener {
    private final Part part;
    private final RowTable table;
    private final int slot;
    private final long historyId;
    private long[] row = new long[PartialLayout.MAX_LENGTH];
    private long[] scratchRow = new long[PartialLayout.MAX_LENGTH];
    private long version;
    private Proof proof = Proof.NONE;

    PartCopy(Part part, RowTable table) {
      this.part = part;
      this.table = table;
      Partial former = part.formerPartial();
      historyId = former == null ? graph.getHistory().getId() : former.getHistoryId();
      slot = acquireSlot(table, part.address());
      table.addListener(this);
      closers.add(() -> table.removeListener(this));
    }

    @Override
    public void onSlotChanged(int changedSlot) {}

    /** A row of another lineage may lack events that the view's earlier proofs vouch for. */
    @Override
    public void onUpdate() {
      if (table.getState(slot) == RowTable.State.PRESENT
          && HeldVersion.sharesLineage(table.getRowHistoryId(slot), historyId)
          && table.readRow(slot, scratchRow) == part.rowLength()
          && scratchRow[PartialLayout.TOPOLOGY_DIGEST] == part.digest()) {
        long[] formerRow = row;
        row = scratchRow;
        scratchRow = formerRow;
        version = table.getVersion(slot);
        proof = table.getProof(table.getProofGroup(slot)).retainTimes(proof);
      }
    }
  }
}
