package io.tieline.engine.recorder;

import io.tieline.api.Condition;
import io.tieline.api.Input;
import io.tieline.engine.partition.feed.FeedTable;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.RecordedActors;
import io.tieline.engine.partition.state.SourceObservations;
import io.tieline.engine.partition.state.SourceTable;
import io.tieline.engine.partition.state.ViewNode;
import io.tieline.engine.partition.state.ViewTable;
import io.tieline.engine.recorder.TransitionBatch.SourceStates;
import io.tieline.engine.recorder.TransitionBatch.ViewCondition;
import io.tieline.engine.recording.Recording;
import io.tieline.engine.recording.SourcePeriods;
import io.tieline.engine.recording.Transition;
import io.tieline.engine.recording.Transition.Kind;
import io.tieline.protocol.link.RowLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.function.Predicate;
import org.agrona.collections.IntArrayList;

/**
 * Finds the differences between the marked views, with their sources, and the recorded state. Those
 * are what no capture has: silence, lost feeds, and the changes during a move or an overflow.
 */
final class ConditionScanner {
  /** One call of {@link #scanViews} starts no further view after it has read this many actors. */
  private static final int MAX_SCANNED_COUNT = 4_096;

  private static final int MAX_TRANSITION_COUNT = 512;

  /** Further {@link #activeViews} wait for the turn of their range. */
  private static final int MAX_VERIFIED_COUNT = 256;

  private final ActorGraph graph;
  private final SourceTable sources;
  private final ViewTable views;
  private final Recording recording;
  private final ViewConditions conditions;
  private final SourceObservations observations;
  private final BitSet markedViews = new BitSet();

  /** The views whose last scan left a source undecided. */
  private final BitSet deferredViews = new BitSet();

  /** The views that had a source in a condition at their last scan. */
  private final BitSet watchedViews = new BitSet();

  /** Those in which such a source was reporting, so that it may soon leave the condition. */
  private final BitSet activeViews = new BitSet();

  /** By view: the version with which {@link #verifyView} last saw it. */
  private long[] verifiedVersions;

  private final long[] row = new long[RowLayout.MAX_LENGTH];
  private int nextView;

  ConditionScanner(ActorGraph graph, ViewConditions conditions) {
    this.graph = graph;
    this.conditions = conditions;
    observations = new SourceObservations(graph);
    sources = graph.getSources();
    views = graph.getViews();
    recording = graph.getRecording();
    verifiedVersions = new long[views.getCount()];
    markedViews.set(0, views.getCount());
  }

  void markView(int view) {
    markedViews.set(view);
  }

  /** Forgets the last scan of an index whose view an edit has added, dropped or relinked. */
  void onViewRelinked(int view) {
    if (view >= verifiedVersions.length) {
      verifiedVersions = Arrays.copyOf(verifiedVersions, views.getCount());
    }
    watchedViews.clear(view);
    activeViews.clear(view);
    markView(view);
  }

  boolean hasMarkedViews() {
    return !markedViews.isEmpty();
  }

  /**
   * Marks the views that need a scan although no trigger has changed: the deferred ones in a range,
   * and those in which one source may have left a condition just as another entered it.
   */
  void verifyViews(int firstView, int endView) {
    for (int view = firstView; view < endView; view++) {
      if (deferredViews.get(view)) {
        markedViews.set(view);
      } else if (watchedViews.get(view)) {
        verifyView(view);
      }
    }
    int view = -1;
    for (int count = 0;
        count < MAX_VERIFIED_COUNT && (view = activeViews.nextSetBit(view + 1)) >= 0;
        count++) {
      verifyView(view);
    }
  }

  private void verifyView(int view) {
    long version = views.getPublishedVersion(view);
    if (verifiedVersions[view] == version) {
      return;
    }
    verifiedVersions[view] = version;
    try {
      if (hasEndedSource(view)) {
        markedViews.set(view);
      }
    } catch (Throwable thrown) {
      conditions.logFailure(view, thrown);
    }
  }

  private boolean hasEndedSource(int view) {
    ViewNode node = views.getNode(view);
    for (Condition condition : conditions.listConditions(view)) {
      Predicate<Input> test = condition.sourceTest();
      SourcePeriods periods = recording.getSourcePeriods(condition.name());
      for (int index = 0; test != null && index < node.sources().size(); index++) {
        int handle = node.sources().getInt(index);
        if (periods.containsSource(handle)
            && !periods.isUnknown(handle)
            && !test.test(graph.readSource(handle))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Scans some of the marked views, in turn. {@code batch} must have all queued captures. */
  void scanViews(TransitionBatch batch) {
    ViewScan scan = new ViewScan(batch);
    int remaining = MAX_SCANNED_COUNT;
    while (hasMarkedViews() && remaining > 0 && !scan.isFull()) {
      int view = markedViews.nextSetBit(nextView);
      view = view < 0 ? markedViews.nextSetBit(0) : view;
      nextView = view + 1;
      markedViews.clear(view);
      deferredViews.clear(view);
      remaining -= 1 + views.getNode(view).sources().size();
      try {
        scan.scanView(view);
      } catch (Throwable thrown) {
        conditions.logFailure(view, thrown);
      }
    }
  }

  /** Adds the transitions of one view at a time to a batch. */
  private final class ViewScan {
    private final TransitionBatch batch;
    private final int maxTransitionCount;
    private int view;
    private int matchingCount;

    /** The time of the latest start or end among the sources; 0 without one. */
    private long sourceChangeMs;

    ViewScan(TransitionBatch batch) {
      this.batch = batch;
      maxTransitionCount = batch.transitions.size() + MAX_TRANSITION_COUNT;
    }

    boolean isFull() {
      return batch.transitions.size() >= maxTransitionCount;
    }

    void scanView(int newView) {
      view = newView;
      ViewNode node = views.getNode(view);
      if (node.isRemote()) {
        return;
      }
      RecordedActors actors = new RecordedActors(graph);
      views.readPublishedRow(view, row);
      boolean frozen = actors.isFrozen(view);
      if (!frozen || actors.hasImportedSources(view)) {
        scanFeeds(node);
      }
      if (frozen) {
        deferredViews.set(view);
        return;
      }
      watchedViews.clear(view);
      activeViews.clear(view);
      for (Condition condition : conditions.listConditions(view)) {
        matchingCount = 0;
        sourceChangeMs = 0;
        if (condition.sourceTest() != null) {
          scanSources(node, batch.getSourceStates(condition.name()), condition.sourceTest());
        }
        if (isFull()) {
          markedViews.set(view);
          return;
        }
        if (condition.viewTest() != null) {
          testView(
              new ViewCondition(node.address(), condition.name()), condition, condition.viewTest());
        }
      }
    }

    private void testView(
        ViewCondition key, Condition condition, Predicate<Condition.ViewRow> test) {
      TestedView tested = new TestedView(graph, view, row, matchingCount);
      if (test.test(tested) == batch.containsView(key)) {
        return;
      }
      if (condition.sourceTest() == null && tested.isUnobserved()) {
        deferredViews.set(view);
        return;
      }
      batch.addViewChange(
          key,
          sourceChangeMs == 0 ? graph.getWallClockMs() : sourceChangeMs,
          tested.createValue(condition));
    }

    private void scanFeeds(ViewNode node) {
      int recordedCount = recording.getViewPeriods(node.address()).getUnreachableCount();
      if (node.inputs().isEmpty() && row[RowLayout.UNREACHABLE_COUNT] == recordedCount) {
        return;
      }
      int count = 0;
      long newestLossMs = 0;
      String name = "";
      int sourceCount = row[RowLayout.UNREACHABLE_COUNT] == 0 ? 0 : node.sources().size();
      for (int index = 0; index < sourceCount; index++) {
        int handle = node.sources().getInt(index);
        FeedTable.Feed feed =
            sources.isUnreachable(handle)
                ? graph.getFeeds().findFeed(sources.getFeedId(handle))
                : null;
        if (feed != null) {
          count++;
          if (observations.getLossMs(handle) > newestLossMs) {
            newestLossMs = observations.getLossMs(handle);
            name = feed.getWriterName();
          }
        }
      }
      if (count != recordedCount) {
        long unixMs = count > recordedCount ? newestLossMs : graph.getWallClockMs();
        Map<String, Object> value = new TestedView(graph, view, row, 0).createValue();
        batch.transitions.add(
            new Transition(Kind.UNREACHABLE_COUNT, name, node.address(), count, unixMs, value));
      }
    }

    private void scanSources(ViewNode node, SourceStates states, Predicate<Input> test) {
      IntArrayList handles = node.sources();
      for (int index = 0; index < handles.size() && !isFull(); index++) {
        int handle = handles.getInt(index);
        if (scanSource(test, states, handle)) {
          matchingCount++;
          watchedViews.set(view);
          if (sources.isReporting(handle)) {
            activeViews.set(view);
          }
        }
      }
    }

    /** Returns whether the source is in the condition once its transition is applied. */
    private boolean scanSource(Predicate<Input> test, SourceStates states, int handle) {
      boolean recorded = states.containsSource(handle);
      if (sources.isFrozen(handle)) {
        deferredViews.set(view);
        return recorded;
      }
      if (recorded) {
        SourceCaptureReader.updateUnknown(observations, states, handle, graph.getWallClockMs());
      }
      if (sources.isUnreachable(handle) || test.test(graph.readSource(handle)) == recorded) {
        return recorded;
      }
      if (recorded && !sources.isNotCurrent(handle) && test.test(observations.readAsLive(handle))) {
        // Its newest event has started the condition, so only another event can end it.
        return true;
      }
      if (!recorded && !sources.isReporting(handle)) {
        if (sources.getReportMs(handle) == 0) {
          // It has only backfill, so its silence has no start.
          return false;
        }
        if (observations.isSilenceUndecided(handle)
            && !test.test(observations.readAsLive(handle))) {
          deferredViews.set(view);
          return false;
        }
      }
      long unixMs =
          Math.max(observations.getObservedSinceMs(handle), observations.getLastEventMs(handle));
      sourceChangeMs = Math.max(sourceChangeMs, states.addChange(handle, unixMs));
      return !recorded;
    }
  }
}
