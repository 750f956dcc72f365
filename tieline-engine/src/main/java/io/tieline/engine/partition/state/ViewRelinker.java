package io.tieline.engine.partition.state;

import static io.tieline.engine.partition.state.SourceEditor.requireCondition;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.LinkChanges;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.partition.change.PartitionEdit.Move;
import io.tieline.engine.partition.change.SiteLink;
import io.tieline.engine.partition.change.ViewEntry;
import io.tieline.protocol.link.RowLayout;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Adds, drops and relinks the views that an edit in place names. Every other view keeps its index,
 * its row and its partials.
 *
 * <p>An edit frees indexes only after it has taken all that it needs. The owner therefore sees an
 * index free before another view has it.
 */
final class ViewRelinker {
  private final ActorGraph graph;
  private final ViewTable views;
  private final PartitionEdit edit;
  private final LinkChanges changes;

  /** The views that the partition did not own before. */
  private final BitSet gainedViews = new BitSet();

  /** The views that were added or dropped, or whose inputs have changed. */
  private final BitSet relinkedViews = new BitSet();

  private final Set<PartialTable.Group> changedGroups = new TreeSet<>();

  ViewRelinker(ActorGraph graph, PartitionEdit edit) {
    this.graph = graph;
    this.edit = edit;
    views = graph.getViews();
    changes = edit.linkChanges();
  }

  /**
   * Throws {@link IllegalArgumentException} unless the edit fits the graph.
   *
   * @param namedActors the result of {@link SourceEditor#validateActors}
   */
  void validateEdit(Set<ActorAddress> namedActors) {
    Set<ActorAddress> departingActors = edit.listDepartingActors();
    Map<ActorAddress, ViewEntry> entries = new HashMap<>();
    for (ViewEntry entry : edit.views()) {
      ActorAddress address = entry.address();
      requireCondition(entries.put(address, entry) == null, address, "is listed twice");
      requireCondition(
          !graph.isSourceType(getTypeIndex(address))
              && entry.remotePartitionId() != ViewNode.FREE
              && ViewTable.isWithinParameterLimit(entry.parameters()),
          address,
          "is not a valid view");
      requireCondition(
          !entry.isRemote()
              || views.findOwnedView(address) < 0
              || departingActors.contains(address),
          address,
          "does not depart");
    }
    Set<ActorAddress> droppedViews = validateDroppedViews(entries.keySet(), departingActors);
    for (Move departure : edit.departures()) {
      ActorAddress address = departure.address();
      int view = views.findOwnedView(address);
      if (view >= 0) {
        requireCondition(
            droppedViews.contains(address) || entries.containsKey(address), address, "is kept");
        for (int handle : views.getNode(view).sources()) {
          ActorAddress source = graph.getSourceAddress(handle);
          requireCondition(namedActors.contains(source), source, "would have no view");
        }
      }
    }
    for (SiteLink link : changes.addedLinks()) {
      ViewEntry parent = entries.get(link.parent());
      requireCondition(
          (parent == null ? views.findOwnedView(link.parent()) >= 0 : !parent.isRemote())
              && (entries.containsKey(link.input()) || views.findView(link.input()) >= 0)
              && !droppedViews.contains(link.parent())
              && !droppedViews.contains(link.input())
              && getTypeIndex(link.input()) < getTypeIndex(link.parent()),
          link.parent(),
          "cannot link " + link.input());
    }
  }

  private Set<ActorAddress> validateDroppedViews(
      Set<ActorAddress> listedViews, Set<ActorAddress> departingActors) {
    Set<SiteLink> removedLinks = new HashSet<>(changes.removedLinks());
    Set<ActorAddress> droppedViews = new HashSet<>();
    for (ActorAddress address : changes.droppedViews()) {
      int view = views.findView(address);
      requireCondition(
          view >= 0
              && droppedViews.add(address)
              && !listedViews.contains(address)
              && (views.getNode(view).isRemote() || departingActors.contains(address)),
          address,
          "cannot be dropped");
      for (int parent : views.getNode(view).parents()) {
        requireCondition(
            removedLinks.contains(new SiteLink(address, views.getNode(parent).address())),
            address,
            "is still linked");
      }
    }
    return droppedViews;
  }

  /** Removes the links that end, which include all inputs of the departing views. */
  void removeLinks() {
    for (SiteLink link : changes.removedLinks()) {
      int input = views.findView(link.input());
      int parent = views.findView(link.parent());
      if (input >= 0 && views.getNode(input).parents().containsInt(parent)) {
        removeLink(parent, input);
      }
    }
    edit.departures().forEach(departure -> removeInputs(views.findOwnedView(departure.address())));
  }

  /** Adds the new entries, and those that arrive, so that they can take sources. */
  void addViews(Map<ActorAddress, ActorState> imports) {
    for (ViewEntry entry : edit.views()) {
      int view = views.findView(entry.address());
      if (view >= 0 && (entry.isRemote() || !views.getNode(view).isRemote())) {
        continue;
      }
      if (view < 0) {
        view =
            views.insertView(
                new ViewNode(
                    entry.address(), getTypeIndex(entry.address()), entry.remotePartitionId()));
      } else {
        changePartition(view, ViewNode.LOCAL);
        views.resetRow(view);
      }
      relinkedViews.set(view);
      if (entry.isRemote()) {
        views.setRowTopologyVersion(view, RowLayout.MIXED_TOPOLOGY);
      } else {
        gainedViews.set(view);
        ActorState imported = imports.get(entry.address());
        if (imported != null) {
          views.setDerivedFields(view, imported.values);
        }
      }
      graph.observer.onViewAdded(view);
    }
  }

  /**
   * Adds the links and replaces the partials, once the departing views have no sources.
   *
   * @return the views whose rows are outdated, including some that the partition no longer owns
   */
  BitSet relinkViews(Map<ActorAddress, ActorState> imports, long version) {

    for (ViewEntry entry : edit.views()) {
      int view = views.findView(entry.address());
      if (views.getNode(view).remotePartitionId() != entry.remotePartitionId()) {
        changePartition(view, entry.remotePartitionId());
        views.retainRowAsRemote(view);
      }
    }
    changes.addedLinks().forEach(this::addLink);
    changes.addedSiteLinks().forEach(link -> rejoinFeeds(views.findOwnedView(link.input())));
    BitSet unprovenViews = graph.getPartials().relinkGroups(changedGroups);
    for (ActorAddress address : changes.droppedViews()) {
      int view = views.findView(address);
      views.freeView(view);
      relinkedViews.set(view);
    }
    views.unprovenViews.or(unprovenViews);
    gainedViews.stream().forEach(view -> markArrival(view, imports));
    views.completeRelinking(relinkedViews, version);
    graph.evaluator.onTopologyChanged();
    graph.observer.onViewsRelinked();
    return relinkedViews;
  }

  /** The inputs of a view that arrives may be older here than its readers have seen. */
  private void markArrival(int view, Map<ActorAddress, ActorState> imports) {
    ViewNode node = views.getNode(view);
    if (imports.containsKey(node.address()) && !node.inputs().isEmpty()) {
      views.arrivingViews.set(view);
      views.unprovenViews.set(view);
    }
  }

  private void removeInputs(int view) {
    if (view >= 0) {
      for (int input : views.getNode(view).inputs().toIntArray()) {
        removeLink(view, input);
      }
    }
  }

  private void removeLink(int parent, int input) {
    markLinkChanged(parent, input);
    views.unlinkInput(parent, input);
  }

  private void addLink(SiteLink link) {
    int input = views.findView(link.input());
    int parent = views.findView(link.parent());
    if (!views.getNode(input).parents().containsInt(parent)) {
      views.linkInput(parent, input);
      markLinkAdded(parent, input);
      rejoinFeeds(input);
    }
  }

  /** For each parent, an input that changes its partition is one link removed and one added. */
  private void changePartition(int view, int partitionId) {
    views.getNode(view).parents().forEachInt(parent -> markLinkChanged(parent, view));
    views.setPartition(view, partitionId);
    views.getNode(view).parents().forEachInt(parent -> markLinkAdded(parent, view));
    relinkedViews.set(view);
  }

  /** The earlier proofs of {@code parent} do not cover {@code input}. */
  private void markLinkAdded(int parent, int input) {
    markLinkChanged(parent, input);
    if (!gainedViews.get(parent)) {
      views.unprovenViews.set(parent);
    }
  }

  private void markLinkChanged(int parent, int input) {
    relinkedViews.set(parent);
    if (views.getNode(input).isRemote()) {
      changedGroups.add(PartialTable.Group.create(parent, views.getNode(input)));
    }
  }

  /** A new parent of {@code view} begins to depend on the feeds of the sources below it. */
  private void rejoinFeeds(int view) {
    if (view >= 0) {
      for (int feedId : views.getFeedIds(view, graph.getSources())) {
        graph.getFeeds().rejoinFeed(feedId);
      }
      views.getNode(view).localInputs().forEachInt(this::rejoinFeeds);
    }
  }

  private int getTypeIndex(ActorAddress address) {
    return DefinitionCodec.getTypeIndex(graph.getSettings(), address.type());
  }
}
