package io.tieline.engine.recorder;

import io.tieline.api.ActorAddress;
import io.tieline.engine.identity.Timestamps;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.recording.SourcePeriods;
import io.tieline.engine.recording.Transition;
import io.tieline.engine.recording.Transition.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The transitions of one entry, and the recorded state as it will be after them. It dates no start
 * or end before the previous one of its actor and condition.
 */
final class TransitionBatch {
  record ViewCondition(ActorAddress view, String name) {}

  private record State(boolean contained, boolean unknown, long changeMs) {}

  /** The sources' states in one condition. */
  final class SourceStates {
    private final String name;
    private final SourcePeriods recorded;
    private final Int2ObjectHashMap<State> changed = new Int2ObjectHashMap<>();

    private SourceStates(String name) {
      this.name = name;
      recorded = graph.getRecording().getSourcePeriods(name);
    }

    boolean containsSource(int handle) {
      State state = changed.isEmpty() ? null : changed.get(handle);
      return state == null ? recorded.containsSource(handle) : state.contained();
    }

    private State getState(int handle) {
      State state = changed.get(handle);
      boolean contained = recorded.containsSource(handle);
      return state != null
          ? state
          : new State(
              contained, contained && recorded.isUnknown(handle), recorded.getChangeMs(handle));
    }

    /** Starts or ends the source's period, and returns the time of that. */
    long addChange(int handle, long unixMs) {
      State state = getState(handle);
      long changeMs = computeChangeMs(state, unixMs);
      changed.put(handle, new State(!state.contained(), false, changeMs));
      addSourceTransition(state.contained() ? Kind.END : Kind.START, handle, changeMs);
      return changeMs;
    }

    /**
     * Does nothing unless the source is in the condition, and this changes whether that is known.
     */
    void setUnknown(int handle, boolean unknown, long unixMs) {
      State state = getState(handle);
      if (state.contained() && state.unknown() != unknown) {
        changed.put(handle, new State(true, unknown, state.changeMs()));
        addSourceTransition(unknown ? Kind.UNKNOWN : Kind.KNOWN, handle, unixMs);
      }
    }

    private void addSourceTransition(Kind kind, int handle, long unixMs) {
      ActorAddress view = graph.getViews().getNode(graph.getSources().getView(handle)).address();
      transitions.add(new Transition(kind, name, view, handle, unixMs, Map.of()));
    }
  }

  final List<Transition> transitions = new ArrayList<>();

  private final ActorGraph graph;
  private final Map<String, SourceStates> sourceStates = new HashMap<>();
  private final Map<ViewCondition, State> viewStates = new HashMap<>();

  TransitionBatch(ActorGraph graph) {
    this.graph = graph;
  }

  SourceStates getSourceStates(String name) {
    return sourceStates.computeIfAbsent(name, SourceStates::new);
  }

  boolean containsView(ViewCondition key) {
    return getViewState(key).contained();
  }

  /** Returns the time of the view's last start or end; 0 without one. */
  long getViewChangeMs(ViewCondition key) {
    return getViewState(key).changeMs();
  }

  private State getViewState(ViewCondition key) {
    State state = viewStates.get(key);
    if (state != null) {
      return state;
    }
    var periods = graph.getRecording().getViewPeriods(key.view());
    return new State(periods.isInCondition(key.name()), false, periods.getChangeMs(key.name()));
  }

  /** Starts or ends the view's period. */
  void addViewChange(ViewCondition key, long unixMs, Map<String, Object> value) {
    State state = getViewState(key);
    long changeMs = computeChangeMs(state, unixMs);
    viewStates.put(key, new State(!state.contained(), false, changeMs));
    transitions.add(
        new Transition(
            state.contained() ? Kind.END : Kind.START,
            key.name(),
            key.view(),
            Transition.NO_SOURCE,
            changeMs,
            value));
  }

  /** A change far in the future had a wrong clock, which must not date all later ones. */
  private long computeChangeMs(State state, long unixMs) {
    return state.changeMs() > graph.getWallClockMs() + Timestamps.MAX_SKEW_MS
        ? unixMs
        : Math.max(unixMs, state.changeMs());
  }
}
