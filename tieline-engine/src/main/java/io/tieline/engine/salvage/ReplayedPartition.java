package io.tieline.engine.salvage;

import io.tieline.api.ActorAddress;
import io.tieline.api.Application;
import io.tieline.engine.history.ReadingHistory;
import io.tieline.engine.partition.entry.EntryType;
import io.tieline.engine.partition.replica.ApplicationArchive;
import io.tieline.engine.partition.replica.HistoryEntries;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.engine.partition.replica.VersionedState;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.FailureGuard;
import io.tieline.raft.Discontinuity;
import io.tieline.raft.StoredLogVisitor;
import io.tieline.runtime.EventLog;
import io.tieline.runtime.wire.WireReader;
import io.tieline.store.CatalogEdit;
import io.tieline.store.RowBatch;
import io.tieline.store.Segment;
import io.tieline.store.SegmentCatalog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state at the end of a partition's {@link StoredLog}.
 *
 * <p>A replica can list a segment before it has the file. For such a segment the replay keeps what
 * it was made from: the sealed batches, or the merged segments.
 */
final class ReplayedPartition implements StoredLogVisitor {
  /** A listed segment. The two lists are empty if its file exists. */
  record Part(Segment segment, List<Part> mergedParts, List<RowBatch> sealedBatches) {}

  private final Predicate<Segment> fileCheck;
  private final PartitionState state;
  private final FailureGuard guard;
  private final VersionedState versioned;
  private final List<RowBatch> legacyBatches = new ArrayList<>();
  private final Map<Long, Part> partsWithoutFile = new HashMap<>();

  /** {@code fileCheck} returns whether a segment's file exists. */
  ReplayedPartition(Application application, Predicate<Segment> fileCheck, EventLog log) {
    this.fileCheck = fileCheck;
    state = new PartitionState(application);
    guard =
        new FailureGuard(failure -> log.logWarning("the replay of the log failed with " + failure));
    versioned =
        new VersionedState(
            state,
            guard,
            application.getVersion(),
            ApplicationArchive.EMPTY,
            (version, failure) -> {});
  }

  /** Returns null if the log defines no actors. */
  @Nullable ActorGraph getGraph() {
    return state.getGraph();
  }

  /** Returns the actors that the reconciliation after the log's end deletes with their readings. */
  Set<ActorAddress> listDiscardedActors() {
    return state.getChange().listDiscardedActors();
  }

  ReadingHistory getHistory() {
    ActorGraph graph = state.getGraph();
    return graph == null ? new ReadingHistory() : graph.getSources().getHistory();
  }

  /** Returns the segments that hold readings, oldest first. */
  List<Part> listParts() {
    return getHistory().getCatalog().segments().stream()
        .filter(segment -> segment.kind() == Segment.Kind.ROWS)
        .map(this::getPart)
        .toList();
  }

  /** Returns the saved readings that are in no segment. */
  List<RowBatch> listBatches() {
    return Stream.concat(legacyBatches.stream(), getHistory().listUnsealedBatches().stream())
        .toList();
  }

  private Part getPart(Segment segment) {
    return partsWithoutFile.getOrDefault(segment.id(), new Part(segment, List.of(), List.of()));
  }

  @Override
  public void restoreSnapshot(long index, WireReader input) {
    versioned.restoreSnapshot(index, input);
  }

  @Override
  public void applyDiscontinuity(long index, Discontinuity discontinuity) {
    versioned.changeState(
        index,
        (target, graph) ->
            new HistoryEntries(graph, target.getChange())
                .applyDiscontinuity(index, discontinuity, target.getRules()));
  }

  @Override
  public void apply(long index, WireReader command) {
    EntryType type = EntryType.read(command);
    WireReader body = command.createDuplicate();
    if (type == EntryType.HISTORY_EDIT) {
      retainInputs(CatalogEdit.read(body));
    }
    versioned.applyEntry(type, index, command);
    ActorGraph graph = state.getGraph();
    ByteBuffer legacyBatch = LegacyEventEntries.findBatch(type, body);
    if (graph != null && legacyBatch != null && !guard.hasFailed()) {
      RowBatch batch =
          getHistory()
              .createBatch(
                  legacyBatch, graph.getWallClockMs(), graph.getEventApplier().getResults());
      if (batch != null) {
        legacyBatches.add(batch);
      }
    }
  }

  private void retainInputs(CatalogEdit edit) {
    SegmentCatalog catalog = getHistory().getCatalog();
    SegmentCatalog edited = catalog.applyEdit(edit);
    if (edited == null) {
      return;
    }
    List<Part> removedParts =
        catalog.segments().stream()
            .filter(segment -> edit.removedIds().contains(segment.id()))
            .map(this::getPart)
            .toList();
    edit.removedIds().forEach(partsWithoutFile::remove);
    int sealedCount = (int) (edited.lastSealedBatch() - catalog.lastSealedBatch());
    for (Segment added : edit.addedSegments()) {
      if (added.kind() == Segment.Kind.ROWS && !fileCheck.test(added)) {
        List<RowBatch> batches =
            List.copyOf(getHistory().listUnsealedBatches().subList(0, sealedCount));
        partsWithoutFile.put(added.id(), new Part(added, removedParts, batches));
      }
    }
  }
}
