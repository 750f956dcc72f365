package io.tieline.engine.partition.state;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.partition.change.PartitionEdit.Move;
import io.tieline.engine.partition.change.SiteLink;
import io.tieline.engine.partition.change.ViewEntry;
import io.tieline.engine.recording.EventRows;
import io.tieline.engine.recording.FormerLinks;
import io.tieline.engine.recording.FormerLinks.DepartedView;
import io.tieline.engine.recording.FormerLinks.MovedSource;
import io.tieline.engine.recording.Recording;
import io.tieline.engine.recording.Transition;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;

/** Connects a graph's actors to its {@link Recording}, also through topology edits. */
public record RecordedActors(ActorGraph graph) implements Recording.Actors {
  private static final byte[] NO_STATE = {};

  /**
   * A source has no transitions while it is frozen, for at most about this long before its export.
   */
  private static final long MAX_FROZEN_MS = 600_000;

  @Override
  public boolean hasActor(Transition transition) {
    SourceTable sources = graph.getSources();
    return transition.concernsView()
        ? graph.getViews().findOwnedView(transition.view()) >= 0
        : transition.argument() < sources.getCount() && !sources.isRemoved(transition.argument());
  }

  @Override
  public boolean isFrozen(Transition transition) {
    return transition.concernsView()
        ? isFrozen(transition.view())
        : isFrozenSource(transition.argument());
  }

  public boolean isFrozenSource(int handle) {
    return graph.getSources().frozenHandles.get(handle);
  }

  public boolean isFrozen(ActorAddress address) {
    int view = graph.getViews().findOwnedView(address);
    return view >= 0 && isFrozen(view);
  }

  /** Returns whether a frozen view is at its destination, where no export can follow. */
  public boolean hasImportedSources(int view) {
    return graph
        .getViews()
        .getNode(view)
        .sources()
        .intStream()
        .anyMatch(graph.getRecording().getFreezes()::isImported);
  }

  /** Returns whether the view has sources and all are frozen, as they are while it moves. */
  public boolean isFrozen(int view) {
    IntArrayList handles = graph.getViews().getNode(view).sources();
    for (int index = 0; index < handles.size(); index++) {
      if (!graph.getSources().isFrozen(handles.getInt(index))) {
        return false;
      }
    }
    return !handles.isEmpty();
  }

  @Override
  public ActorAddress getSourceAddress(int handle) {
    return graph.getSourceAddress(handle);
  }

  @Override
  public int getSourceCount() {
    return graph.getSourceCount();
  }

  @Override
  public long getWallClockMs() {
    return graph.getWallClockMs();
  }

  @Override
  public long getTimeMs() {
    return graph.getTimeMs();
  }

  /**
   * The entries of earlier formats keep no former links, on whichever replica they are replayed.
   */
  private boolean keepsFormerLinks() {
    return graph.getSources().sweep.hasFormat5Rules;
  }

  private static long computeKey(ActorAddress actor) {
    return EventRows.computeKey(actor.toString());
  }

  private MovedSource getParents(ActorAddress source, int handle) {
    return graph
        .getRecording()
        .getFormerLinks()
        .getSource(computeKey(source), computeKey(getViewAddress(handle)));
  }

  byte[] exportState(ActorAddress actor, int handle) {
    return isSource(actor)
        ? graph
            .getRecording()
            .exportSource(
                handle,
                findRecentGapEndMs(handle),
                keepsFormerLinks() ? getParents(actor, handle) : null)
        : graph.getRecording().exportView(actor);
  }

  /**
   * Returns the end of a gap since which the source has not reported, if that may be undecided;
   * otherwise 0.
   */
  private long findRecentGapEndMs(int handle) {
    long endMs = graph.getRecording().getLastGapEndMs(getViewAddress(handle));
    long ageMs = graph.getWallClockMs() - endMs;
    return ageMs < MAX_FROZEN_MS + graph.getSilenceTimeoutMs(handle)
            && ageMs <= graph.getTimeMs() - graph.getSources().getActivityMs(handle)
        ? endMs
        : 0;
  }

  private ActorAddress getViewAddress(int handle) {
    return graph.getViews().getNode(graph.getSources().getView(handle)).address();
  }

  /**
   * Call this before the edit is applied. The conditions of a removed actor end, unless it is an
   * obsolete copy whose conditions have moved on with the actor.
   *
   * @param siteLinks the partition's links to other sites before the edit
   */
  public void recordEdit(PartitionEdit edit, long topologyVersion, List<SiteLink> siteLinks) {
    Recording recording = graph.getRecording();
    Set<ActorAddress> endedActors = new HashSet<>(edit.listRemovedActors());
    if (edit.recovery() != null) {
      edit.recovery().exportedActors().forEach(endedActors::remove);
    }
    if (keepsFormerLinks()) {
      recording.getFormerLinks().removeExpiredLinks(graph.getWallClockMs());
      edit.views().forEach(this::recordRelinkedSources);
      recordRemovedSources(edit, endedActors);
      if (!edit.inPlace() || !edit.keepsLinks()) {
        recordDepartedViews(edit, topologyVersion, siteLinks, endedActors);
      }
    }
    for (Move departure : edit.departures()) {
      ActorAddress actor = departure.address();
      int handle = graph.findHandle(actor);
      if (endedActors.contains(actor) && handle >= 0 && isSource(actor)) {
        recording.endSource(handle, actor, getViewAddress(handle), graph.getWallClockMs());
      } else if (endedActors.contains(actor)) {
        recording.endView(actor, graph.getWallClockMs());
      }
      importState(actor, handle, NO_STATE);
    }
    Map<String, Object> value = new LinkedHashMap<>();
    value.put("topology_version", topologyVersion);
    value.put("arrived_count", (long) edit.arrivals().size());
    value.put("departed_count", (long) edit.departures().size());
    recording.appendEvent(EventRows.TOPOLOGY_CHANGE_TYPE, null, graph.getWallClockMs(), value);
  }

  private void recordRemovedSources(PartitionEdit edit, Set<ActorAddress> removedActors) {
    long[] keys =
        edit.departures().stream()
            .map(Move::address)
            .filter(actor ->
                removedActors.contains(actor) && isSource(actor) && graph.findHandle(actor) >= 0)
            .mapToLong(RecordedActors::computeKey)
            .toArray();
    graph.getRecording().getFormerLinks().addRemoval(keys, computeEditRecordedMs());
  }

  private long computeEditRecordedMs() {
    return graph.getRecording().computeRecordedMs(graph.getWallClockMs());
  }

  private void recordRelinkedSources(ViewEntry entry) {
    for (ActorAddress source : entry.listSources()) {
      int handle = graph.findHandle(source);
      if (handle >= 0 && !getViewAddress(handle).equals(entry.address())) {
        graph
            .getRecording()
            .getFormerLinks()
            .putSource(
                getParents(source, handle)
                    .withParent(computeKey(entry.address()), graph.getWallClockMs()));
        restartFeedLoss(handle);
      }
    }
  }

  /** The former parent of an unreachable source has counted its unknown time until now. */
  private void restartFeedLoss(int handle) {
    if (graph.getSources().isUnreachable(handle)) {
      graph.getRecording().getFeedLosses().setLoss(handle, graph.getWallClockMs(), 0);
    }
  }

  private void recordDepartedViews(
      PartitionEdit edit,
      long topologyVersion,
      List<SiteLink> siteLinks,
      Set<ActorAddress> removedActors) {
    FormerLinks links = graph.getRecording().getFormerLinks();
    ViewTable views = graph.getViews();
    Set<ActorAddress> keptViews =
        edit.views().stream().map(ViewEntry::address).collect(Collectors.toSet());
    int[] droppedViews =
        edit.inPlace()
            ? edit.linkChanges().droppedViews().stream().mapToInt(views::findView).toArray()
            : Arrays.stream(views.getOrder())
                .filter(view -> !keptViews.contains(views.getNode(view).address()))
                .toArray();
    Map<ActorAddress, List<SiteLink>> linksByInput =
        siteLinks.stream()
            .filter(link -> removedActors.contains(link.input()))
            .collect(Collectors.groupingBy(SiteLink::input));
    for (int view : droppedViews) {
      ViewNode node = views.getNode(view);
      ActorAddress address = node.address();
      if (node.isRemote() || removedActors.contains(address)) {
        List<Long> parentKeys =
            Stream.concat(
                    node.parents().stream().map(parent -> views.getNode(parent).address()),
                    linksByInput.getOrDefault(address, List.of()).stream().map(SiteLink::parent))
                .map(RecordedActors::computeKey)
                .toList();
        links.addView(
            new DepartedView(
                computeKey(address),
                topologyVersion,
                !node.isRemote(),
                parentKeys,
                computeEditRecordedMs()));
      }
    }
  }

  /**
   * Call this on the edited graph.
   *
   * @param recovered whether the states may come from an archive, and lack the events until now
   */
  public void importArrivals(Collection<ActorState> states, boolean recovered) {
    for (boolean importsSources : new boolean[] {false, true}) {
      for (ActorState state : states) {
        if ((recovered || state.recorded.length > 0) && isSource(state.address) == importsSources) {
          int handle = graph.findHandle(state.address);
          importState(state.address, handle, state.recorded);
          if (recovered && importsSources && handle >= 0) {
            graph.getRecording().inheritGap(getViewAddress(handle), graph.getWallClockMs());
          }
        }
      }
    }
  }

  private void importState(ActorAddress actor, int handle, byte[] state) {
    if (handle >= 0 && isSource(actor)) {
      boolean changesParent =
          graph
              .getRecording()
              .importSource(handle, actor, getViewAddress(handle), state, graph.getWallClockMs());
      new SourceObservations(graph).updateFeedLoss(handle);
      if (changesParent) {
        restartFeedLoss(handle);
      }
    } else if (handle >= 0) {
      graph.getRecording().importView(actor, state);
    }
  }

  private boolean isSource(ActorAddress actor) {
    return graph.isSourceType(graph.getSettings().findTypeIndex(actor.type()));
  }
}
