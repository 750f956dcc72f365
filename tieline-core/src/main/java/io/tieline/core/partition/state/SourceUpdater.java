package io.tieline.core.partition.state;

import static io.tieline.core.partition.state.SourceTable.STATUS_MASK;

import io.tieline.api.SourceType;
import io.tieline.protocol.ingest.EventColumns;

/**
 * Folds new events into their sources' rows and, unless evaluation is suspended, into their views.
 *
 * <p>The common event is a source's newest, and changes no status. Runs of those go through loops
 * that contain no call once the application's code is inlined, so the compiler moves the loads and
 * checks of the cursors out of them. Anything rare must stay outside those loops.
 */
final class SourceUpdater {
  /** The ordinal of {@code EventResult.SAVED}. */
  static final byte SAVED = 0;

  /** Marks an event that is new but not its source's newest; becomes {@link #SAVED}. */
  static final byte LATE = -1;

  private final ActorGraph graph;
  private final SourceTable sources;
  private final ViewEvaluator evaluator;
  private final SourceCursor source;
  private final EventCursor event = new EventCursor();
  private final int[] stageViews = new int[EventApplier.STAGE_EVENT_COUNT];

  SourceUpdater(ActorGraph graph) {
    this.graph = graph;
    sources = graph.getSources();
    evaluator = graph.evaluator;
    source = new SourceCursor(sources, graph.types);
  }

  /** Applies the events whose result is {@link #SAVED} or {@link #LATE}, in order. */
  void applyEvents(EventColumns events, byte[] results, long status, long version) {
    SourceType type = graph.types.getSourceType(events.getTypeIndex());
    long[] handles = events.getHandles();
    int count = events.getCount();
    boolean evaluates = !evaluator.isSuspended();
    event.bindColumns(events);
    if (evaluates) {
      markViewsDirty(handles, results, count, version);
    }
    for (int index = 0; index < count; ) {
      int handle = (int) handles[index];
      if (results[index] > SAVED) {
        index++;
        continue;
      }
      if (evaluates) {
        evaluator.selectView(SourceTable.extractView(sources.getMetadata(handle)));
      }
      if (results[index] == LATE) {
        applyLateEvent(type, index, handle, version);
        results[index++] = SAVED;
        continue;
      }
      if ((sources.getMetadata(handle) & STATUS_MASK) != status) {
        changeStatus(handle, status);
      }
      index =
          evaluates
              ? applyRunWithViews(type, handles, results, index, count, status, version)
              : applyRun(type, handles, results, index, count, status, version);
    }
    if (graph.observer.observesSources()) {
      notifyObserver(handles, results, count);
    }
  }

  private void markViewsDirty(long[] handles, byte[] results, int count, long version) {
    int[] views = stageViews;
    int viewCount = 0;
    for (int index = 0, lastView = -1; index < count; index++) {
      if (results[index] <= SAVED) {
        int view = SourceTable.extractView(sources.getMetadata((int) handles[index]));
        views[viewCount] = view;
        // Without a branch, which would be mispredicted at each change of the view.
        viewCount += ((view - lastView) | (lastView - view)) >>> (Integer.SIZE - 1);
        lastView = view;
      }
    }
    for (int index = 0; index < viewCount; index++) {
      graph.getViews().loadView(views[index]);
    }
    for (int index = 0; index < viewCount; index++) {
      evaluator.markDirty(views[index], version);
    }
  }

  /** Applies common events from {@code start} on, and returns the index of the first other one. */
  private int applyRun(
      SourceType type,
      long[] handles,
      byte[] results,
      int start,
      int end,
      long status,
      long version) {
    int index = start;
    for (; index < end && results[index] == SAVED; index++) {
      if ((source.moveTo((int) handles[index]).getMetadata() & STATUS_MASK) != status) {
        break;
      }
      applyNewestEvent(type, index, version);
    }
    return index;
  }

  /** Like {@link #applyRun}; a view of another type than the selected one also ends the run. */
  private int applyRunWithViews(
      SourceType type,
      long[] handles,
      byte[] results,
      int start,
      int end,
      long status,
      long version) {
    int index = start;
    for (; index < end && results[index] == SAVED; index++) {
      long metadata = source.moveTo((int) handles[index]).getMetadata();
      if ((metadata & STATUS_MASK) != status
          || !evaluator.selectViewOfSameType(SourceTable.extractView(metadata))) {
        break;
      }
      evaluator.retractSource(source);
      applyNewestEvent(type, index, version);
      evaluator.addSource(source);
      evaluator.deriveFields();
    }
    return index;
  }

  private void applyNewestEvent(SourceType type, int index, long version) {
    source.setActivityMs(graph.getTimeMs());
    source.setVersion(version);
    event.index = index;
    type.applyEvent(event, source);
  }

  private void applyLateEvent(SourceType type, int index, int handle, long version) {
    evaluator.retractSource(source.moveTo(handle));
    source.setVersion(version);
    event.index = index;
    type.applyLateEvent(event, source);
    evaluator.addSource(source);
    evaluator.deriveFields();
  }

  /** The event follows at once, so no field is derived from the state in between. */
  private void changeStatus(int handle, long status) {
    source.moveTo(handle).setActivityMs(graph.getTimeMs());
    evaluator.retractSource(source);
    graph.statuses.setStatus(handle, status);
    evaluator.addSource(source);
  }

  private void notifyObserver(long[] handles, byte[] results, int count) {
    for (int index = 0; index < count; index++) {
      if (results[index] == SAVED) {
        graph.observer.onSourceChanged((int) handles[index]);
      }
    }
  }
}
