package io.tieline.engine.recorder;

import io.tieline.api.ActorAddress;
import io.tieline.api.Condition;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.RecordedActors;
import io.tieline.engine.recorder.TransitionBatch.ViewCondition;
import io.tieline.protocol.link.RowLayout;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The starts and ends of the conditions that test only a view's row, from the publication of that
 * row until they are logged. Only an owner publishes each row, so a failover loses this queue.
 */
final class ViewCaptures {
  private static final int MAX_COUNT = 1 << 17;

  private record Capture(
      ViewCondition key, boolean starts, long unixMs, Map<String, Object> value) {}

  private final ArrayDeque<Capture> captures = new ArrayDeque<>();
  private final Map<ViewCondition, Capture> lastCaptures = new HashMap<>();
  private final long[] row = new long[RowLayout.MAX_LENGTH];

  /** The number of the oldest captures that are in the entry in flight. */
  private int proposedCount;

  /** Call this when a trigger field of the view's published row has changed. */
  void captureView(ActorGraph graph, ViewConditions conditions, int view) {
    if (graph.getViews().getNode(view).isRemote() || new RecordedActors(graph).isFrozen(view)) {
      return;
    }
    try {
      for (Condition condition : conditions.listConditions(view)) {
        if (condition.sourceTest() == null && condition.viewTest() != null) {
          captureCondition(graph, view, condition, condition.viewTest());
        }
      }
    } catch (Throwable thrown) {
      conditions.logFailure(view, thrown);
    }
  }

  private void captureCondition(
      ActorGraph graph, int view, Condition condition, Predicate<Condition.ViewRow> test) {
    ActorAddress address = graph.getViews().getNode(view).address();
    ViewCondition key = new ViewCondition(address, condition.name());
    Capture last = lastCaptures.get(key);
    boolean contained =
        last != null
            ? last.starts()
            : graph.getRecording().getViewPeriods(address).isInCondition(key.name());
    graph.getViews().readPublishedRow(view, row);
    TestedView tested = new TestedView(graph, view, row, 0);
    if (test.test(tested) == contained || tested.isUnobserved()) {
      return;
    }
    if (captures.size() >= MAX_COUNT) {
      graph
          .getRecording()
          .getCaptures()
          .recordOverflow(graph.getNewestVersion() + 1, graph.getWallClockMs());
    }
    if (graph.getRecording().getCaptures().getOverflowMs() == 0) {
      captures.add(
          new Capture(key, !contained, graph.getWallClockMs(), tested.createValue(condition)));
      lastCaptures.put(key, captures.getLast());
    }
  }

  /** Adds the transitions of up to {@code maxCount} captures, and returns whether those are all. */
  boolean addTransitions(ActorGraph graph, TransitionBatch batch, int maxCount) {
    proposedCount = Math.min(maxCount, captures.size());
    captures.stream()
        .limit(proposedCount)
        .forEach(capture -> {
          if (graph.getViews().findOwnedView(capture.key().view()) >= 0
              && batch.containsView(capture.key()) != capture.starts()) {
            batch.addViewChange(capture.key(), capture.unixMs(), capture.value());
          }
        });
    return proposedCount == captures.size();
  }

  /** Call this once the transitions of {@link #addTransitions} are applied. */
  @SuppressWarnings("ReferenceEquality")
  void removeLoggedCaptures() {
    for (; proposedCount > 0; proposedCount--) {
      Capture capture = captures.remove();
      if (lastCaptures.get(capture.key()) == capture) {
        lastCaptures.remove(capture.key());
      }
    }
  }

  boolean hasCapture(Predicate<ActorAddress> viewFilter) {
    return captures.stream().anyMatch(capture -> viewFilter.test(capture.key().view()));
  }

  boolean isEmpty() {
    return captures.isEmpty();
  }
}
