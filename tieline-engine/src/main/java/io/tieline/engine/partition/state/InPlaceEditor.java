package io.tieline.engine.partition.state;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.partition.change.PartitionEdit.Move;
import io.tieline.engine.partition.change.ViewEntry;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.agrona.collections.IntArrayList;

/**
 * Applies a {@link PartitionEdit} that lists only what changes. View indexes stay valid, so the
 * owner keeps serving, and only the views whose sources, inputs or parameters change are
 * recomputed.
 */
public final class InPlaceEditor {
  private final ActorGraph graph;
  private final PartitionEdit edit;
  private final SourceTable sources;
  private final ViewTable views;
  private final BitSet changedViews = new BitSet();

  public InPlaceEditor(ActorGraph graph, PartitionEdit edit) {
    this.graph = graph;
    this.edit = edit;
    sources = graph.getSources();
    views = graph.getViews();
  }

  /** Throws {@link IllegalArgumentException} unless the edit fits the graph. */
  void validateEdit() {
    Set<ActorAddress> namedActors = SourceEditor.validateActors(graph, edit);
    if (!edit.keepsLinks()) {
      new ViewRelinker(graph, edit).validateEdit(namedActors);
      return;
    }
    for (ViewEntry entry : edit.views()) {
      int view = views.findView(entry.address());
      SourceEditor.requireCondition(
          view >= 0
              && views.getNode(view).remotePartitionId() == entry.remotePartitionId()
              && ViewTable.isWithinParameterLimit(entry.parameters()),
          entry.address(),
          "cannot change in place");
    }
    for (Move departure : edit.departures()) {
      SourceEditor.requireCondition(
          views.findView(departure.address()) < 0, departure.address(), "is not a source");
    }
  }

  /** Applies the validated edit at the log index {@code index}. */
  public void applyEdit(Map<ActorAddress, ActorState> imports, long index) {
    graph.appliedIndex = index;
    graph.publishViews();
    long version = graph.getVersion(index);
    ViewRelinker relinker = new ViewRelinker(graph, edit);
    relinker.removeLinks();
    relinker.addViews(imports);
    edit.views().forEach(this::editView);
    editSources(imports, version);
    if (!edit.keepsLinks()) {
      changedViews.or(relinker.relinkViews(imports, version));
    }
    edit.unprovenViews().stream()
        .mapToInt(views::findOwnedView)
        .filter(view -> view >= 0)
        .forEach(views.unprovenViews::set);
    changedViews.stream()
        .filter(view -> !views.getNode(view).isRemote())
        .forEach(view -> recomputeView(view, version));
    TopologyAgreement.updateViews(graph, version);
    graph.statuses.markSilentSources(graph.getTimeMs(), version);
    graph.publishViews();
  }

  private void editView(ViewEntry entry) {
    int view = views.findView(entry.address());
    views.topologyVersions[view] = entry.topologyVersion();
    if (!entry.parameters().equals(ViewEntry.trimParameters(views.listParameters(view)))) {
      views.setParameters(view, entry.parameters());
      changedViews.set(view, !entry.isRemote());
    }
  }

  /** Removes, adds and relinks sources. Returns the owned views whose rows are now outdated. */
  BitSet editSources(Map<ActorAddress, ActorState> imports, long version) {
    for (ActorAddress actor : SourceEditor.listDroppedActors(graph, edit, imports.keySet())) {
      if (graph.isSource(actor)) {
        int handle = graph.findHandle(actor);
        changedViews.set(sources.getView(handle));
        SourceEditor.removeSource(graph, handle);
        graph.observer.onSourceAddedOrRemoved(actor);
      }
    }
    ToLongFunction<ActorAddress> stamps = sources.getAdditions().createStamps(edit);
    for (ViewEntry entry : edit.views()) {
      if (!entry.sourceIds().isEmpty()) {
        linkSources(entry, imports, stamps, version);
      }
    }
    changedViews.stream().filter(view -> view < views.getCount()).forEach(this::sortSources);
    return changedViews;
  }

  private void linkSources(
      ViewEntry entry,
      Map<ActorAddress, ActorState> imports,
      ToLongFunction<ActorAddress> stamps,
      long version) {
    int view = views.findView(entry.address());
    for (ActorAddress address : entry.listSources()) {
      int handle = graph.findHandle(address);
      if (handle >= 0) {
        changedViews.set(sources.getView(handle));
        sources.setView(handle, view);
        graph.getFeeds().rejoinFeed(sources.getFeedId(handle));
      } else {
        handle =
            SourceEditor.addSource(
                graph, address, view, imports.get(address), version, stamps.applyAsLong(address));
        graph.observer.onSourceAddedOrRemoved(address);
      }
      views.getNode(view).sources().addInt(handle);
      changedViews.set(view);
    }
  }

  /** A replica that restores a snapshot lists the sources in ascending order too. */
  private void sortSources(int view) {
    IntArrayList handles = views.getNode(view).sources();
    int[] candidates = handles.toIntArray();
    handles.clear();
    views.feedCache.invalidateView(view);
    Arrays.sort(candidates);
    for (int index = 0; index < candidates.length; index++) {
      int handle = candidates[index];
      if ((index == 0 || handle != candidates[index - 1])
          && !sources.isRemoved(handle)
          && sources.getView(handle) == view) {
        handles.addInt(handle);
      }
    }
  }

  private void recomputeView(int view, long version) {
    views.silenceDeadlinesMs[view] = 0;
    graph.evaluator.recomputeView(view, version);
    graph.observer.onViewEdited(view);
  }
}
