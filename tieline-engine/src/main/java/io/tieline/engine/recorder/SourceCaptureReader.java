package io.tieline.engine.recorder;

import io.tieline.api.ActorAddress;
import io.tieline.api.Condition;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.SourceObservations;
import io.tieline.engine.recorder.TransitionBatch.SourceStates;
import io.tieline.engine.recorder.TransitionBatch.ViewCondition;
import io.tieline.engine.recording.CaptureQueue.Capture;
import io.tieline.engine.recording.CaptureQueue.Run;
import io.tieline.engine.recording.FeedLosses;
import io.tieline.engine.recording.Recording;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.agrona.collections.IntArrayList;

/**
 * Turns the captures of one entry into the transitions of their sources, and of those sources'
 * views.
 */
final class SourceCaptureReader {
  /** A source's start or end. {@code index} is its order of capture. */
  private record Change(int index, long unixMs, Run run) {}

  /** A time in which a source could not be observed. */
  private record Interval(long startMs, long endMs) {}

  private static final long NO_END = Long.MAX_VALUE;

  private final ActorGraph graph;
  private final ViewConditions conditions;
  private final TransitionBatch batch;
  private final SourceObservations observations;
  private final Map<ViewCondition, List<Change>> changesByView = new LinkedHashMap<>();

  SourceCaptureReader(ActorGraph graph, ViewConditions conditions, TransitionBatch batch) {
    this.graph = graph;
    this.conditions = conditions;
    this.batch = batch;
    observations = new SourceObservations(graph);
  }

  /** {@code viewListener} gets each view that has a source with a transition. */
  void addTransitions(List<Capture> captures, IntConsumer viewListener) {
    captures.forEach(this::addSourceTransitions);
    changesByView.forEach((key, changes) -> {
      int view = graph.getViews().findOwnedView(key.view());
      viewListener.accept(view);
      try {
        for (Condition condition : conditions.listConditions(view)) {
          if (condition.name().equals(key.name()) && condition.viewTest() != null) {
            addViewTransitions(view, key, condition, condition.viewTest(), changes);
          }
        }
      } catch (Throwable thrown) {
        conditions.logFailure(view, thrown);
      }
    });
  }

  private void addSourceTransitions(Capture capture) {
    int handle = capture.handle();
    Run run = capture.run();
    SourceStates states = batch.getSourceStates(run.condition());
    if (graph.getSources().isRemoved(handle)
        || graph.getRecording().getCaptures().isCanceled(capture)
        || states.containsSource(handle) == run.starts()) {
      return;
    }
    ActorAddress view = graph.getViews().getNode(graph.getSources().getView(handle)).address();
    if (!run.starts()) {
      updateUnknown(observations, states, handle, capture.unixMs());
    }
    long unixMs = states.addChange(handle, capture.unixMs());
    if (run.starts()) {
      addUnknownIntervals(states, handle, view, unixMs);
    }
    if (view.equals(run.view())) {
      List<Change> changes =
          changesByView.computeIfAbsent(
              new ViewCondition(view, run.condition()), _ -> new ArrayList<>());
      changes.add(new Change(changes.size(), unixMs, run));
    }
  }

  /** Follows the loss and the return of a source's feed, up to {@code unixMs}. */
  static void updateUnknown(
      SourceObservations observations, SourceStates states, int handle, long unixMs) {
    if (observations.graph().getSources().isUnreachable(handle)) {
      states.setUnknown(handle, true, Math.min(observations.getUnknownStartMs(handle), unixMs));
    } else {
      long returnMs = observations.graph().getRecording().getFeedLosses().getEndMs(handle);
      states.setUnknown(handle, false, returnMs == 0 ? unixMs : Math.min(returnMs, unixMs));
    }
  }

  /**
   * The report counts the last gap and loss as unknown, so a period that is dated before their ends
   * must too.
   */
  private void addUnknownIntervals(
      SourceStates states, int handle, ActorAddress view, long startMs) {
    Recording recording = graph.getRecording();
    FeedLosses losses = recording.getFeedLosses();
    Interval gap = new Interval(recording.getLastGapStartMs(view), recording.getLastGapEndMs(view));
    Interval loss =
        graph.getSources().isUnreachable(handle)
            ? new Interval(observations.getLossMs(handle), NO_END)
            : new Interval(losses.getStartMs(handle), losses.getEndMs(handle));
    long coveredMs = startMs;
    for (Interval interval :
        gap.startMs() <= loss.startMs() ? List.of(gap, loss) : List.of(loss, gap)) {
      if (interval.endMs() > coveredMs) {
        states.setUnknown(handle, true, Math.max(coveredMs, interval.startMs()));
        coveredMs = interval.endMs();
        if (coveredMs != NO_END) {
          states.setUnknown(handle, false, coveredMs);
        }
      }
    }
  }

  /**
   * Tests the view after each series of starts, or of ends, in the order of their times. A request
   * may list each source's whole outage before the next source's.
   */
  private void addViewTransitions(
      int view,
      ViewCondition key,
      Condition condition,
      Predicate<Condition.ViewRow> test,
      List<Change> changes) {
    int matchingCount = countMatchingSources(view, key.name());
    for (Change change : changes) {
      matchingCount -= change.run().starts() ? 1 : -1;
    }
    changes.sort(Comparator.comparingLong(Change::unixMs));
    // A period that ends by then is within one that is logged already.
    long loggedMs = batch.containsView(key) ? 0 : batch.getViewChangeMs(key);
    Change newest = changes.getFirst();
    for (int index = 0; index < changes.size(); index++) {
      Change change = changes.get(index);
      boolean starts = change.run().starts();
      matchingCount += starts ? 1 : -1;
      newest = newest.run().starts() != starts || change.index() > newest.index() ? change : newest;
      Change next = index + 1 < changes.size() ? changes.get(index + 1) : null;
      if (next != null && (next.run().starts() == starts || next.unixMs() <= loggedMs)) {
        continue;
      }
      TestedView tested = new TestedView(graph, view, newest.run().row(), matchingCount);
      if (test.test(tested) != batch.containsView(key)) {
        batch.addViewChange(key, change.unixMs(), tested.createValue(condition));
      }
    }
  }

  private int countMatchingSources(int view, String name) {
    SourceStates states = batch.getSourceStates(name);
    IntArrayList handles = graph.getViews().getNode(view).sources();
    int count = 0;
    for (int index = 0; index < handles.size(); index++) {
      count += states.containsSource(handles.getInt(index)) ? 1 : 0;
    }
    return count;
  }
}
