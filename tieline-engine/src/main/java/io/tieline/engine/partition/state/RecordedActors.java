package io.tieline.engine.partition.state;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.partition.change.PartitionEdit.Move;
import io.tieline.engine.recording.EventRows;
import io.tieline.engine.recording.Recording;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.collections.IntArrayList;

/** Connects a graph's actors to its {@link Recording}, also through topology edits. */
public record RecordedActors(ActorGraph graph) implements Recording.Actors {
  private static final byte[] NO_STATE = {};

  /**
   * A source has no transitions while it is frozen, for at most about this long before its export.
   */
  private static final long MAX_FROZEN_MS = 600_000;

  @Override
  public boolean acceptsSource(int handle) {
    return handle < graph.getSources().getCount() && !graph.getSources().isFrozen(handle);
  }

  @Override
  public boolean acceptsView(ActorAddress address) {
    int view = graph.getViews().findOwnedView(address);
    return view >= 0 && !isFrozen(view);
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

  byte[] exportState(ActorAddress actor, int handle) {
    return isSource(actor)
        ? graph.getRecording().exportSource(handle, findRecentGapEndMs(handle))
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

  /** Call this before the edit is applied. The conditions of a removed actor end. */
  public void recordEdit(PartitionEdit edit, long topologyVersion) {
    Recording recording = graph.getRecording();
    for (Move departure : edit.departures()) {
      ActorAddress actor = departure.address();
      int handle = graph.findHandle(actor);
      if (departure.peerId() == Move.REMOVED && handle >= 0 && isSource(actor)) {
        recording.endSource(handle, actor, getViewAddress(handle), graph.getWallClockMs());
      } else if (departure.peerId() == Move.REMOVED) {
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
      graph.getRecording().importSource(handle, getViewAddress(handle), state);
    } else if (handle >= 0) {
      graph.getRecording().importView(actor, state);
    }
  }

  private boolean isSource(ActorAddress actor) {
    return graph.isSourceType(graph.getSettings().findTypeIndex(actor.type()));
  }
}
