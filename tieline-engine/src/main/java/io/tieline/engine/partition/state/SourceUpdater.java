package io.tieline.engine.partition.state;

import static io.tieline.engine.partition.state.SourceTable.STATUS_MASK;

import io.tieline.api.SourceType;
import io.tieline.engine.sequence.SequenceOutcome;
import io.tieline.protocol.ingest.EventColumns;
import io.tieline.protocol.ingest.EventResult;

/**
 * Folds new events into their sources' rows and, unless evaluation is suspended, into their views.
 *
 * <p>The common event is the next in its source's sequence, has the usual delay, and changes no
 * status. Runs of those go through loops that contain no call once the application's code is
 * inlined, so the compiler moves the loads and checks of the cursors out of them. Anything rare
 * must stay outside those loops.
 */
final class SourceUpdater {
  /** The ordinal of {@code EventResult.SAVED}. */
  static final byte SAVED = 0;

  private static final long ALL_BUT_VIEW_MASK = -1L << Integer.SIZE;
  private static final int NO_VIEW = -1;

  private final ActorGraph graph;
  private final SourceTable sources;
  private final SourceClocks clocks;
  private final ViewEvaluator evaluator;
  private final SourceCursor source;
  private final SourceCursor.Healthy healthySource;
  private final EventCursor event = new EventCursor();
  private final int[] stageViews = new int[EventApplier.STAGE_EVENT_COUNT];

  private long[] handles = new long[0];
  private byte[] results = new byte[0];
  private long status;
  private long version;
  private int selectedView = NO_VIEW;
  private boolean dense;
  private boolean backfill;

  /** Whether the batch is an {@link EntryType#EVENTS_V1} entry, which keeps its old outcomes. */
  private boolean legacy;

  SourceUpdater(ActorGraph graph) {
    this.graph = graph;
    sources = graph.getSources();
    clocks = sources.clocks;
    evaluator = graph.evaluator;
    source = new SourceCursor(sources, graph.types);
    healthySource = new SourceCursor.Healthy(sources, graph.types);
  }

  /** {@code status} is what a source gets with a current event of the batch. */
  void startBatch(long status, long version, boolean backfill, boolean legacy) {
    this.backfill = backfill;
    this.legacy = legacy;
    this.status = status;
    this.version = version;
    selectedView = NO_VIEW;
    if (legacy) {
      sources.sequences.startVersion1Batch();
    } else {
      clocks.startBatch(graph.getTimeMs(), graph.getWallClockMs(), backfill);
      sources.sequences.startBatch(graph.getWallClockMs(), backfill);
    }
  }

  /**
   * Applies the events whose result is {@link #SAVED}, in order, or replaces that result. Returns
   * whether all of those were saved.
   */
  boolean applyEvents(EventColumns events, byte[] results) {
    this.results = results;
    handles = events.getHandles();
    event.bindColumns(events);
    int count = events.getCount();
    dense = sources.loadRows(handles, count);
    if (!dense) {
      loadViews(count);
    }
    sources.sequences.loadSources(handles, count);
    SourceType type = graph.types.getSourceType(events.getTypeIndex());
    boolean allSaved = true;
    for (int index = 0; index < count; ) {
      if (results[index] != SAVED) {
        index++;
      } else if (!acceptsEvent(events.getTypeIndex(), handles[index])) {
        allSaved = false;
        results[index] = (byte) getRefusal(handles[index]).ordinal();
        index++;
      } else if ((source.moveTo((int) handles[index]).getMetadata() & STATUS_MASK) == status
          && !backfill
          && !legacy
          && isNextCurrentEvent(source, index)) {
        index = applyCommonEvents(type, index, count);
      } else {
        allSaved &= applyRareEvent(type, index++);
      }
    }
    if (graph.observer.observesSources()) {
      notifyObserver(count);
    }
    return allSaved;
  }

  private void loadViews(int count) {
    if (evaluator.isSuspended()) {
      return;
    }
    int viewCount = 0;
    for (int index = 0, lastView = NO_VIEW; index < count; index++) {
      if (sources.hasHandle(handles[index]) && !sources.isRemoved((int) handles[index])) {
        int view = SourceTable.extractView(sources.getMetadata((int) handles[index]));
        stageViews[viewCount] = view;
        // Without a branch, which would be mispredicted at each change of the view.
        viewCount += ((view - lastView) | (lastView - view)) >>> (Integer.SIZE - 1);
        lastView = view;
      }
    }
    for (int index = 0; index < viewCount; index++) {
      graph.getViews().loadView(stageViews[index]);
    }
  }

  private boolean acceptsEvent(int typeIndex, long handle) {
    return sources.hasHandle(handle)
        && SourceTable.acceptsEvents(sources.getMetadata((int) handle), typeIndex);
  }

  private EventResult getRefusal(long handle) {
    return sources.hasHandle(handle) && sources.isRemoved((int) handle)
        ? EventResult.DEPARTED
        : EventResult.MOVED;
  }

  private boolean isNextCurrentEvent(SourceCursor cursor, int index) {
    event.index = index;
    return clocks.isCommonEvent(cursor, event)
        && sources.sequences.isNextEvent(
            sources.rows,
            cursor.getSequenceOffset(),
            (int) handles[index],
            event.getGeneration(),
            event.getSequence(),
            event.getTimestampMs());
  }

  /** Applies common events from {@code start} on, at least one, and returns the next index. */
  private int applyCommonEvents(SourceType type, int start, int end) {
    if (evaluator.isSuspended()) {
      return applyRun(type, start, end);
    }
    selectView();
    if (dense && !source.isStale()) {
      return applyRunInView(type, start, end);
    }
    // The compiler moves nothing out of a loop that it has seen end after one iteration.
    evaluateCommonEvent(type, source);
    return start + 1;
  }

  private int applyRun(SourceType type, int start, int end) {
    long metadata = source.getMetadata();
    int index = start;
    for (; index < end && moveToCommonEvent(source, index, metadata, ALL_BUT_VIEW_MASK); index++) {
      recordCommonEvent(source);
      applyNewestEvent(type, source);
    }
    return index;
  }

  /** Like {@link #applyRun}; a source of another view also ends the run. */
  private int applyRunInView(SourceType type, int start, int end) {
    long metadata = source.getMetadata();
    int index = start;
    for (; index < end && moveToCommonEvent(healthySource, index, metadata, -1L); index++) {
      evaluateCommonEvent(type, healthySource);
    }
    return index;
  }

  private void evaluateCommonEvent(SourceType type, SourceCursor cursor) {
    recordCommonEvent(cursor);
    evaluator.retractSource(cursor);
    applyNewestEvent(type, cursor);
    evaluator.addSource(cursor);
  }

  /**
   * Returns false if the event is rare, or its source differs from {@code metadata} within the
   * mask.
   */
  private boolean moveToCommonEvent(
      SourceCursor cursor, int index, long metadata, long metadataMask) {
    return results[index] == SAVED
        && sources.hasHandle(handles[index])
        && ((cursor.moveTo((int) handles[index]).getMetadata() ^ metadata) & metadataMask) == 0
        && isNextCurrentEvent(cursor, index);
  }

  private void recordCommonEvent(SourceCursor cursor) {
    clocks.recordCommonEvent(cursor);
    sources.sequences.recordNextEvent(
        sources.rows,
        cursor.getSequenceOffset(),
        (int) handles[event.index],
        event.getTimestampMs());
  }

  private void applyNewestEvent(SourceType type, SourceCursor cursor) {
    cursor.setVersion(version);
    type.applyEvent(event, cursor);
  }

  /** Applies an event of the cursor's source and returns true, or sets the event's result. */
  private boolean applyRareEvent(SourceType type, int index) {
    int handle = (int) handles[index];
    event.index = index;
    long previousTimestampMs = source.getHeadTimestampMs();
    SequenceOutcome outcome =
        sources.sequences.recordEvent(
            sources.rows,
            source.getSequenceOffset(),
            handle,
            event.getGeneration(),
            event.getSequence(),
            event.getTimestampMs());
    if (outcome != SequenceOutcome.NEWEST && outcome != SequenceOutcome.LATE) {
      results[index] = (byte) outcome.getResult().ordinal();
      return false;
    }
    selectView();
    if (!evaluator.isSuspended()) {
      evaluator.retractSource(source);
    }
    if (outcome == SequenceOutcome.LATE) {
      source.setVersion(version);
      type.applyLateEvent(event, source);
    } else {
      long newStatus = recordNewestEvent(handle, previousTimestampMs);
      if ((newStatus & SourceTable.NOT_CURRENT) != 0 && !source.isHeld()) {
        sources.notifyHeldListeners(handle, true);
      }
      applyNewestEvent(type, source);
      if ((source.getMetadata() & STATUS_MASK) != newStatus) {
        graph.statuses.setStatus(handle, newStatus);
      }
    }
    if (!evaluator.isSuspended()) {
      evaluator.addSource(source);
    }
    return true;
  }

  /** Returns the status that a rare newest event gives to the cursor's source. */
  private long recordNewestEvent(int handle, long previousTimestampMs) {
    if (legacy) {
      source.setActivity(graph.getTimeMs(), 0);
      return status;
    }
    long flags = clocks.recordEvent(handle, source, event, previousTimestampMs);
    if ((flags & SourceTable.NOT_CURRENT) == 0) {
      return graph.statuses.selectActiveStatus(handle, status) | flags;
    }
    // The event ends no silence, and takes the source from no feed. A feed that is catching up
    // gets the sources without one, but no feed confirms backfill.
    boolean joinsFeed = !backfill && sources.getFeedId(handle) == FeedTable.NO_FEED;
    return (source.getMetadata() & STATUS_MASK) | flags | (joinsFeed ? status : 0);
  }

  /** Selects the view of the cursor's source, which is about to change. */
  private void selectView() {
    int view = SourceTable.extractView(source.getMetadata());
    if (view == selectedView || evaluator.isSuspended()) {
      return;
    }
    if (dense && selectedView != NO_VIEW) {
      evaluator.repairCachedExtremes();
    }
    selectedView = view;
    evaluator.markDirty(view, version);
    evaluator.selectView(view);
  }

  private void notifyObserver(int count) {
    for (int index = 0; index < count; index++) {
      if (results[index] == SAVED) {
        graph.observer.onSourceChanged((int) handles[index]);
      }
    }
  }
}
