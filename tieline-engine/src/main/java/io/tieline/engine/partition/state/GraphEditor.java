package io.tieline.engine.partition.state;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.partition.change.ViewEntry;
import io.tieline.protocol.link.RowLayout;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link PartitionEdit} that changes views or links. The result is a new graph with a new
 * {@link ViewTable} over the same sources, so view indexes change and handles do not.
 */
final class GraphEditor {
  private final ActorGraph graph;
  private final PartitionEdit edit;
  private final ViewTable views;

  /** The new index of each owned view that remains; otherwise -1. */
  private final int[] viewIndexes;

  /**
   * Builds the new views, and changes nothing in {@code graph}.
   *
   * @throws IllegalArgumentException if the edit does not fit the graph
   */
  GraphEditor(ActorGraph graph, PartitionEdit edit) {
    this.graph = graph;
    this.edit = edit;
    views = new ViewTable(graph.types);
    views.ensureCapacity(edit.views().size());
    WireWriter definition = new WireWriter();
    for (ViewEntry entry : edit.views()) {
      ViewTable.writeDefinition(
          definition.reset(),
          getTypeIndex(entry.address().type()),
          entry.address().id(),
          entry.remotePartitionId(),
          entry.parameters(),
          entry.inputs());
      int view = views.addView(new WireReader(definition.getArray(), 0, definition.getLength()));
      views.topologyVersions[view] = entry.topologyVersion();
    }
    viewIndexes = new int[graph.getViews().getCount()];
    Arrays.setAll(
        viewIndexes, view -> views.findOwnedView(graph.getViews().getNode(view).address()));
  }

  /** Throws {@link IllegalArgumentException} unless the edit accounts for every actor once. */
  void validateEdit() {
    Set<ActorAddress> named = SourceEditor.validateActors(graph, edit);
    for (int view = 0; view < viewIndexes.length; view++) {
      ViewNode node = graph.getViews().getNode(view);
      if (viewIndexes[view] < 0 && !node.isRemote()) {
        SourceEditor.requireCondition(named.contains(node.address()), node.address(), "is missing");
        node.sources()
            .forEachInt(handle -> {
              ActorAddress source = graph.getSourceAddress(handle);
              SourceEditor.requireCondition(named.contains(source), source, "would have no view");
            });
      }
    }
  }

  /** Applies the validated edit at the log index {@code index}. The old graph becomes invalid. */
  ActorGraph applyEdit(Map<ActorAddress, ActorState> imports, long index) {
    // A view that leaves becomes a remote input, whose row is the base of later differences.
    // It must be the same on every replica, however recently each has published.
    graph.publishViews();
    ActorGraph edited = graph.createSuccessor(views, index);
    long version = edited.getVersion(index);
    editSources(edited, imports, version);
    edited.indexSources();
    edited.getFeeds().rejoinAllFeeds();
    for (int view = 0; view < views.getCount(); view++) {
      if (views.getNode(view).isRemote()) {
        copyRemoteInput(view);
      }
    }
    BitSet relinkedViews = edited.getPartials().continueFrom(graph.getPartials());
    Set<ActorAddress> unprovenViews = new HashSet<>(edit.unprovenViews());
    Set<ActorAddress> replacedActors = edit.listReplacedActors();
    for (int view = 0; view < views.getCount(); view++) {
      ViewNode node = views.getNode(view);
      if (!node.isRemote()) {
        copyDerivedFields(
            view, imports.get(node.address()), replacedActors.contains(node.address()));
        views.silenceDeadlinesMs[view] = 0;
        // The inputs of a view that arrives may be older here than its readers have seen.
        boolean arrivesWithInputs = imports.containsKey(node.address()) && !node.inputs().isEmpty();
        int oldView = graph.getViews().findOwnedView(node.address());
        views.arrivingViews.set(
            view,
            arrivesWithInputs || (oldView >= 0 && graph.getViews().arrivingViews.get(oldView)));
        views.unprovenViews.set(
            view,
            arrivesWithInputs
                || unprovenViews.contains(node.address())
                || relinkedViews.get(view)
                || hasUnprovenInput(node));
      }
      edited.evaluator.initializeView(view, version);
    }
    TopologyAgreement.updateViews(edited, version);
    edited.statuses.markSilentSources(edited.getTimeMs(), version);
    edited.publishViews();
    return edited;
  }

  private void editSources(ActorGraph edited, Map<ActorAddress, ActorState> imports, long version) {
    SourceTable sources = graph.getSources();
    ToLongFunction<ActorAddress> stamps = sources.getAdditions().createStamps(edit);
    for (ActorAddress actor : SourceEditor.listDroppedActors(graph, edit, imports.keySet())) {
      if (graph.getViews().findOwnedView(actor) < 0) {
        SourceEditor.removeSource(edited, graph.findHandle(actor));
      }
    }
    for (int handle = 0; handle < sources.getCount(); handle++) {
      // A source without a view is removed, or gets one below.
      sources.setView(
          handle,
          sources.isRemoved(handle)
              ? 0
              : Math.max(0, viewIndexes[SourceTable.extractView(sources.getMetadata(handle))]));
    }

    for (int view = 0; view < views.getCount(); view++) {
      for (ActorAddress address : edit.views().get(view).listSources()) {
        int handle = graph.findHandle(address);
        if (handle >= 0) {
          sources.setView(handle, view);
        } else {
          SourceEditor.addSource(
              edited, address, view, imports.get(address), version, stamps.applyAsLong(address));
        }
      }
    }
  }

  /** An input whose partition changed holds its last row, which agrees with no topology. */
  private void copyRemoteInput(int view) {
    ViewTable oldViews = graph.getViews();
    ViewNode node = views.getNode(view);
    int oldView = oldViews.findView(node.address());
    if (oldView >= 0) {
      System.arraycopy(
          oldViews.working,
          oldViews.getOffset(oldView) + ViewTable.STALE_COUNT,
          views.working,
          views.getOffset(view) + ViewTable.STALE_COUNT,
          ViewTable.ROW - ViewTable.STALE_COUNT + views.getRowLength(view));
    }
    if (oldView < 0 || oldViews.getNode(oldView).remotePartitionId() != node.remotePartitionId()) {
      views.setRowTopologyVersion(view, RowLayout.MIXED_TOPOLOGY);
    }
  }

  /** Returns whether the view links something that its earlier proofs here did not cover. */
  private boolean hasUnprovenInput(ViewNode node) {
    ViewTable oldViews = graph.getViews();
    int oldView = oldViews.findOwnedView(node.address());
    return oldView >= 0
        && (oldViews.unprovenViews.get(oldView)
            || !listLinks(oldViews, oldViews.getNode(oldView)).containsAll(listLinks(views, node)));
  }

  /** Returns the address and the partition of each input. */
  private static Set<Map.Entry<ActorAddress, Integer>> listLinks(ViewTable table, ViewNode node) {
    return node.inputs().stream()
        .map(table::getNode)
        .map(input -> Map.entry(input.address(), input.remotePartitionId()))
        .collect(Collectors.toSet());
  }

  private void copyDerivedFields(int view, @Nullable ActorState imported, boolean replaced) {
    int oldView = graph.getViews().findOwnedView(views.getNode(view).address());
    long[] fields =
        oldView >= 0 && !replaced
            ? graph.getViews().copyFields(oldView)
            : imported == null ? null : imported.values;
    for (long mask = views.getLayout(view).derivedMask();
        fields != null && mask != 0;
        mask &= mask - 1) {
      int field = Long.numberOfTrailingZeros(mask);
      if (field < fields.length) {
        views.working[views.getOffset(view) + ViewTable.FIRST_FIELD + field] = fields[field];
      }
    }
  }

  private int getTypeIndex(String typeName) {
    return DefinitionCodec.getTypeIndex(graph.getSettings(), typeName);
  }
}
