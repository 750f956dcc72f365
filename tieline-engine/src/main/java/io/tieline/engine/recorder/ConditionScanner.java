package io.tieline.engine.recorder;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.api.Condition;
import io.tieline.api.Input;
import io.tieline.api.ViewType;
import io.tieline.engine.partition.feed.FeedTable;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.RecordedActors;
import io.tieline.engine.partition.state.SourceTable;
import io.tieline.engine.partition.state.ViewNode;
import io.tieline.engine.partition.state.ViewTable;
import io.tieline.engine.recording.Recording;
import io.tieline.engine.recording.SourcePeriods;
import io.tieline.engine.recording.Transition;
import io.tieline.engine.recording.Transition.Kind;
import io.tieline.engine.recording.ViewPeriods;
import io.tieline.protocol.link.RowLayout;
import io.tieline.runtime.EventLog;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Finds the differences between the marked views, with their sources, and the recorded state. */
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
  private final EventLog log;
  private final List<List<Condition>> conditionsByType = new ArrayList<>();
  private final BitSet markedViews = new BitSet();

  /** The views whose last scan left a source undecided. */
  private final BitSet deferredViews = new BitSet();

  /** The views that had a source in a condition at their last scan. */
  private final BitSet watchedViews = new BitSet();

  /** Those in which such a source was reporting, so that it may soon leave the condition. */
  private final BitSet activeViews = new BitSet();

  /** By view: the version with which {@link #verifyView} last saw it. */
  private final long[] verifiedVersions;

  private final ScannedView scanned = new ScannedView();
  private final List<Transition> transitions = new ArrayList<>();
  private long triggerMask;
  private int nextView;
  private boolean backlog;
  private boolean failureLogged;

  ConditionScanner(ActorGraph graph, EventLog log) {
    this.graph = graph;
    this.log = log;
    sources = graph.getSources();
    views = graph.getViews();
    recording = graph.getRecording();
    for (int typeIndex = 0; typeIndex < graph.getSettings().schemas().size(); typeIndex++) {
      conditionsByType.add(
          graph.getType(typeIndex) instanceof ViewType type ? type.getConditions() : List.of());
      for (Condition condition : conditionsByType.getLast()) {
        condition
            .triggerFields()
            .forEach(field -> triggerMask |= 1L << (RowLayout.FIRST_FIELD + field));
      }
    }
    verifiedVersions = new long[views.getCount()];
    markedViews.set(0, views.getCount());
  }

  /** Returns the indexes in {@link RowLayout} whose changes must mark a view. */
  long getTriggerMask() {
    return triggerMask;
  }

  void markView(int view) {
    markedViews.set(view);
  }

  boolean hasMarkedViews() {
    return !markedViews.isEmpty();
  }

  /** Returns whether the last scan stopped at one of its limits. */
  boolean hasBacklog() {
    return backlog;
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
      logFailure(view, thrown);
    }
  }

  private boolean hasEndedSource(int view) {
    ViewNode node = views.getNode(view);
    for (Condition condition : conditionsByType.get(node.typeIndex())) {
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

  /** Scans some of the marked views, in turn. The result is valid until the next call. */
  List<Transition> scanViews() {
    transitions.clear();
    int remaining = MAX_SCANNED_COUNT;
    while (hasMarkedViews() && remaining > 0 && !isFull()) {
      int view = markedViews.nextSetBit(nextView);
      view = view < 0 ? markedViews.nextSetBit(0) : view;
      nextView = view + 1;
      markedViews.clear(view);
      deferredViews.clear(view);
      remaining -= 1 + views.getNode(view).sources().size();
      try {
        scanned.scanView(view);
      } catch (Throwable thrown) {
        logFailure(view, thrown);
      }
    }
    backlog = hasMarkedViews();
    return transitions;
  }

  private boolean isFull() {
    return transitions.size() >= MAX_TRANSITION_COUNT;
  }

  /** A test changes no state, so its exception costs only the view's events. */
  private void logFailure(int view, Throwable thrown) {
    if (!failureLogged) {
      failureLogged = true;
      log.logWarning(
          "a condition of "
              + views.getNode(view).address()
              + " threw "
              + thrown
              + "; its events are not logged");
    }
  }

  /** The scan of one view, and the flyweight that shows it to the application. */
  private final class ScannedView implements Condition.ViewRow {
    private final long[] row = new long[RowLayout.MAX_LENGTH];
    private int view;
    private int matchingCount;

    /** The time of the latest start or end among the sources; 0 without one. */
    private long sourceChangeMs;

    /** Since when the partition and the view's feeds could deliver each event. */
    private long observedSinceMs;

    void scanView(int newView) {
      view = newView;
      ViewNode node = views.getNode(view);
      if (node.isRemote()) {
        return;
      }
      if (new RecordedActors(graph).isFrozen(view)) {
        deferredViews.set(view);
        return;
      }
      views.readPublishedRow(view, row);
      ViewPeriods periods = recording.getViewPeriods(node.address());
      observedSinceMs =
          Math.max(recording.getLastGapEndMs(node.address()), scanFeeds(node, periods));
      watchedViews.clear(view);
      activeViews.clear(view);
      for (Condition condition : conditionsByType.get(node.typeIndex())) {
        matchingCount = 0;
        sourceChangeMs = 0;
        if (condition.sourceTest() != null) {
          scanSources(node, condition.name(), condition.sourceTest());
        }
        if (isFull()) {
          markedViews.set(view);
          return;
        }
        Predicate<Condition.ViewRow> test = condition.viewTest();
        if (test != null && test.test(this) != periods.isInCondition(condition.name())) {
          addViewTransition(
              node, condition, periods.isInCondition(condition.name()) ? Kind.END : Kind.START);
        }
      }
    }

    /** Returns when the number of unreachable sources last changed. */
    private long scanFeeds(ViewNode node, ViewPeriods periods) {
      if (node.inputs().isEmpty()
          && row[RowLayout.UNREACHABLE_COUNT] == periods.getUnreachableCount()) {
        return periods.getCountChangeMs();
      }
      int count = 0;
      FeedTable.Feed newestFeed = null;
      int sourceCount = row[RowLayout.UNREACHABLE_COUNT] == 0 ? 0 : node.sources().size();
      for (int index = 0; index < sourceCount; index++) {
        FeedTable.Feed feed = findLostFeed(node.sources().getInt(index));
        if (feed != null) {
          count++;
          if (newestFeed == null || feed.getProofWallClockMs() > newestFeed.getProofWallClockMs()) {
            newestFeed = feed;
          }
        }
      }
      if (count == periods.getUnreachableCount()) {
        return periods.getCountChangeMs();
      }
      long unixMs =
          newestFeed != null && count > periods.getUnreachableCount()
              ? getLossMs(newestFeed)
              : graph.getWallClockMs();
      String name = newestFeed == null ? "" : newestFeed.getWriterName();
      transitions.add(
          new Transition(
              Kind.UNREACHABLE_COUNT, name, node.address(), count, unixMs, createValue(node)));
      return Math.max(unixMs, periods.getCountChangeMs());
    }

    private FeedTable.@Nullable Feed findLostFeed(int handle) {
      return sources.isUnreachable(handle)
          ? graph.getFeeds().findFeed(sources.getFeedId(handle))
          : null;
    }

    private long getLossMs(FeedTable.Feed feed) {
      long proofMs = feed.getProofWallClockMs();
      return proofMs == 0 ? graph.getWallClockMs() : Math.min(proofMs, graph.getWallClockMs());
    }

    private void scanSources(ViewNode node, String name, Predicate<Input> test) {
      SourcePeriods periods = recording.getSourcePeriods(name);
      IntArrayList handles = node.sources();
      for (int index = 0; index < handles.size() && !isFull(); index++) {
        int handle = handles.getInt(index);
        if (scanSource(node.address(), name, test, periods, handle)) {
          matchingCount++;
          watchedViews.set(view);
          if (sources.isReporting(handle)) {
            activeViews.set(view);
          }
        }
      }
    }

    /** Returns whether the source is in the condition once its transition is applied. */
    private boolean scanSource(
        ActorAddress address,
        String name,
        Predicate<Input> test,
        SourcePeriods periods,
        int handle) {
      boolean recorded = periods.containsSource(handle);
      if (sources.isFrozen(handle)) {
        deferredViews.set(view);
        return recorded;
      }
      FeedTable.Feed lostFeed = findLostFeed(handle);
      if (lostFeed != null) {
        if (recorded && !periods.isUnknown(handle)) {
          long lossMs = Math.max(getLossMs(lostFeed), observedSinceMs);
          transitions.add(new Transition(Kind.UNKNOWN, name, address, handle, lossMs, Map.of()));
        }
        return recorded;
      }
      if (recorded && periods.isUnknown(handle)) {
        transitions.add(
            new Transition(Kind.KNOWN, name, address, handle, graph.getWallClockMs(), Map.of()));
      }
      Input source = graph.readSource(handle);
      if (test.test(source) == recorded) {
        return recorded;
      }
      if (!recorded && !source.isReporting() && sources.getReportMs(handle) == 0) {
        // It has only backfill, so its silence has no start.
        return false;
      }
      if (!recorded
          && !source.isReporting()
          && graph.getWallClockMs() < observedSinceMs + graph.getSilenceTimeoutMs(handle)) {
        // Its silence may be that of its feed or of this partition.
        deferredViews.set(view);
        return false;
      }
      long unixMs = Math.max(observedSinceMs, getLastEventMs(handle));
      sourceChangeMs = Math.max(sourceChangeMs, unixMs);
      transitions.add(
          new Transition(
              recorded ? Kind.END : Kind.START, name, address, handle, unixMs, Map.of()));
      return !recorded;
    }

    private long getLastEventMs(int handle) {
      long timeMs = Math.max(sources.getActivityMs(handle), sources.getReportMs(handle));
      return graph.getWallClockMs() - (timeMs == 0 ? 0 : Math.max(0, graph.getTimeMs() - timeMs));
    }

    /** Names the view's nearest parent in this partition, by which a reader can group events. */
    private Map<String, Object> createValue(ViewNode node) {
      Map<String, Object> value = new LinkedHashMap<>();
      node.parents().stream()
          .map(views::getNode)
          .min(Comparator.comparingInt(ViewNode::typeIndex))
          .ifPresent(parent -> value.put("parent_view", parent.address().toString()));
      return value;
    }

    private void addViewTransition(ViewNode node, Condition condition, Kind kind) {
      Map<String, Object> value = createValue(node);
      if (condition.sourceTest() != null) {
        value.put("matching_source_count", (long) matchingCount);
      }
      List<String> fieldNames = graph.getType(node.typeIndex()).getSchema().fields();
      for (int field : condition.reportedFields()) {
        if (get(field) != ActorSchema.NULL) {
          value.put(fieldNames.get(field), get(field));
        }
      }
      long unixMs = sourceChangeMs == 0 ? graph.getWallClockMs() : sourceChangeMs;
      transitions.add(
          new Transition(
              kind, condition.name(), node.address(), Transition.NO_SOURCE, unixMs, value));
    }

    @Override
    public long get(int field) {
      return row[RowLayout.FIRST_FIELD + field];
    }

    @Override
    public long getParameter(int index) {
      return views.getParameter(view, index);
    }

    @Override
    public int getMatchingSourceCount() {
      return matchingCount;
    }
  }
}
