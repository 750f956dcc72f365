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
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link PartitionEdit} that lists all views and links: that of a reconciliation, or one
 * that an earlier release has logged. The result is a new graph with a new {@link ViewTable} over
 * the same sources, so view indexes change and handles do not. A view that links only sources, and
 * keeps them, keeps its row, so those sources are not read.
 */
public final class GraphEditor {
  private final ActorGraph graph;
  private final PartitionEdit edit;
  private final ViewTable views;
  private final PartialTable partials;

  /** The new index of each owned view that remains; otherwise -1. */
  private final int[] viewIndexes;

  /** The former index of each view or remote input; -1 for a new one. */
  private final int[] oldIndexes;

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
    Arrays.fill(viewIndexes, -1);
    oldIndexes = new int[views.getCount()];
    for (int view = 0; view < oldIndexes.length; view++) {
      ViewNode node = views.getNode(view);
      oldIndexes[view] = graph.getViews().findView(node.address());
      if (oldIndexes[view] >= 0 && !node.isRemote()) {
        viewIndexes[oldIndexes[view]] = view;
        views.shareSources(graph.getViews(), oldIndexes[view], view);
      }
    }
    views.getLinks();
    views.relinkVersion = graph.getViews().relinkVersion;
    partials = new PartialTable(views);
    partials.indexLinks();
    Set<ActorAddress> unprovenViews = new HashSet<>(edit.unprovenViews());
    for (int view = 0; view < oldIndexes.length; view++) {
      ViewNode node = views.getNode(view);
      views.unprovenViews.set(
          view,
          !node.isRemote()
              && (unprovenViews.contains(node.address())
                  || hasNewInput(findOldOwnedView(view), node)));
    }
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
  public ActorGraph applyEdit(Map<ActorAddress, ActorState> imports, long index) {
    // A view that leaves becomes a remote input, whose row is the base of later differences.
    // It must be the same on every replica, however recently each has published.
    graph.publishViews();
    ActorGraph edited = graph.createSuccessor(views, partials, index);
    long version = edited.getVersion(index);
    graph.getSources().renumberViews(viewIndexes);
    views.feedCache.continueFrom(graph.getViews().feedCache, viewIndexes);
    BitSet changedViews = new InPlaceEditor(edited, edit).editSources(imports, version);
    edited.evaluator.onTopologyChanged();
    edited.getFeeds().rejoinAllFeeds();
    for (int view = 0; view < views.getCount(); view++) {
      if (views.getNode(view).isRemote()) {
        copyRemoteInput(view);
      }
    }
    BitSet relinkedViews = edited.getPartials().continueFrom(graph.getPartials());
    Set<ActorAddress> replacedActors = edit.listReplacedActors();
    ViewTable oldViews = graph.getViews();
    for (int view = 0; view < views.getCount(); view++) {
      ViewNode node = views.getNode(view);
      if (node.isRemote()) {
        continue;
      }
      ActorState imported = imports.get(node.address());
      boolean replaced = replacedActors.contains(node.address());
      int oldView = findOldOwnedView(view);
      if (!changedViews.get(view) && !replaced && isSameLeaf(oldView, view)) {
        views.copyView(oldViews, oldView, view);
        edited.evaluator.markDirty(view, version);
      } else {
        copyDerivedFields(view, imported, replaced);
        views.silenceDeadlinesMs[view] = 0;
        edited.evaluator.initializeView(view, version);
      }
      // The inputs of a view that arrives may be older here than its readers have seen.
      boolean arrivesWithInputs = imported != null && !node.inputs().isEmpty();
      views.arrivingViews.set(
          view, arrivesWithInputs || (oldView >= 0 && oldViews.arrivingViews.get(oldView)));
      views.unprovenViews.set(
          view,
          arrivesWithInputs
              || views.unprovenViews.get(view)
              || relinkedViews.get(view)
              || (oldView >= 0 && oldViews.unprovenViews.get(oldView)));
    }
    TopologyAgreement.updateViews(edited, version);
    edited.statuses.markSilentSources(edited.getTimeMs(), version);
    edited.publishViews();
    return edited;
  }

  /** Returns the former index of a view, or -1 unless the partition owned it. */
  private int findOldOwnedView(int view) {
    int oldView = oldIndexes[view];
    return oldView < 0 || graph.getViews().getNode(oldView).isRemote() ? -1 : oldView;
  }

  private boolean isSameLeaf(int oldView, int view) {
    ViewTable oldViews = graph.getViews();
    return oldView >= 0
        && oldViews.getNode(oldView).inputs().isEmpty()
        && views.getNode(view).inputs().isEmpty()
        && views.hasSameParameters(oldViews, oldView, view);
  }

  /** An input whose partition changed holds its last row, which agrees with no topology. */
  private void copyRemoteInput(int view) {
    ViewTable oldViews = graph.getViews();
    ViewNode node = views.getNode(view);
    int oldView = oldIndexes[view];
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
  private boolean hasNewInput(int oldView, ViewNode node) {
    if (oldView < 0) {
      return false;
    }
    ViewTable oldViews = graph.getViews();
    for (int index = 0; index < node.inputs().size(); index++) {
      int input = node.inputs().getInt(index);
      ViewNode oldInput = oldIndexes[input] < 0 ? null : oldViews.getNode(oldIndexes[input]);
      if (oldInput == null
          || oldInput.remotePartitionId() != views.getNode(input).remotePartitionId()
          || !oldInput.parents().containsInt(oldView)) {
        return true;
      }
    }
    return false;
  }

  private void copyDerivedFields(int view, @Nullable ActorState imported, boolean replaced) {
    int oldView = findOldOwnedView(view);
    long[] fields =
        oldView >= 0 && !replaced
            ? graph.getViews().copyFields(oldView)
            : imported == null ? null : imported.values;
    if (fields != null) {
      views.setDerivedFields(view, fields);
    }
  }

  private int getTypeIndex(String typeName) {
    return DefinitionCodec.getTypeIndex(graph.getSettings(), typeName);
  }
}
