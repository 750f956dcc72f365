package io.tieline.engine.partition.state;

import static io.tieline.engine.partition.state.SourceTable.STATUS_MASK;

import io.tieline.api.SourceType;
import io.tieline.engine.sequence.SequenceOutcome;
import io.tieline.protocol.ingest.EventColumns;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.api.ViewType;

/**
 * Folds new events into their sources' rows and views, in the order of their arrival.
 *
 * <p>Each stage first loads its rows and views, so that the cache misses overlap. {@link
 * SourceLoops} then applies the runs of common events, and this class each event between them.
 */
final class SourceUpdater {
  /** The ordinal of {@code EventResult.SAVED}. */
  static final byte SAVED = 0;

  private static final byte MOVED = (byte) EventResult.MOVED.ordinal();
  private static final byte DEPARTED = (byte) EventResult.DEPARTED.ordinal();

  /** Replaces the handle of an event that already has its result. */
  private static final long NO_HANDLE = -1;

  private final ActorGraph graph;
  private final SourceTable sources;
  private final SourceClocks clocks;
  private final ViewEvaluator evaluator;
  private final SourceCursor source;
  private final ViewTable views;
  private final EventCursor event = new EventCursor();
  private final long[] stageMetadata = new long[EventApplier.STAGE_EVENT_COUNT];
  private final int[] stageViews = new int[EventApplier.STAGE_EVENT_COUNT];

  private long[] handles = new long[0];
  private byte[] results = new byte[0];
  private long status;
  private long version;
  private boolean backfill;

  /** Whether the batch is an {@link EntryType#EVENTS_V1} entry, which keeps its old outcomes. */
  private boolean legacy;

  SourceUpdater(ActorGraph graph) {
    this.graph = graph;
    sources = graph.getSources();
    clocks = sources.clocks;
    evaluator = graph.evaluator;
    source = new SourceCursor(sources, graph.types);
    views = graph.getViews();
  }

  /** {@code status} is what a source gets with a current event of the batch. */
  void startBatch(long status, long version, boolean backfill, boolean legacy) {
    this.backfill = backfill;
    this.legacy = legacy;
    this.status = status;
    this.version = version;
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
   *
   * @param allValid whether every result is {@link #SAVED}
   */
  boolean applyEvents(EventColumns events, byte[] results, boolean allValid) {
    this.results = results;
    handles = events.getHandles();
    event.bindColumns(events);
    int count = events.getCount();
    boolean allSaved = (allValid && hasValidHandles(count)) || replaceInvalidHandles(count);
    if (graph.getSourceCount() > 0) {
      sources.loadRows(handles, count, stageMetadata);
      sources.sequences.loadSources(handles, count);
      markViewsDirty(listCleanViews(count));
    }
    int typeIndex = events.getTypeIndex();
    SourceType type = graph.types.getSourceType(typeIndex);
    long commonMetadata = status | (long) typeIndex << SourceTable.TYPE_SHIFT;
    boolean hasCommonEvents = !backfill && !legacy && (status & SourceTable.NOT_LIVE_MASK) == 0;
    // The view type whose loop has stopped at the event.
    int stoppedTypeIndex = -1;
    for (int index = 0; index < count; ) {
      int handle = (int) handles[index];
      if (handle != NO_HANDLE && SourceTable.acceptsEvents(stageMetadata[index], typeIndex)) {
        int viewTypeIndex = views.getTypeIndex(SourceTable.extractView(stageMetadata[index]));
        if (hasCommonEvents && viewTypeIndex != stoppedTypeIndex) {
          stoppedTypeIndex = viewTypeIndex;
          ViewType viewType = graph.types.getLayout(viewTypeIndex).type();
          SourceLoops loops = graph.types.getLoops(graph, typeIndex, viewTypeIndex);
          index = loops.applyEvents(graph, type, viewType, events, index, commonMetadata, version);
          continue;
        }
        allSaved &= applyRareEvent(type, index);
      } else if (handle != NO_HANDLE) {
        allSaved = false;
        results[index] = sources.isRemoved(handle) ? DEPARTED : MOVED;
      }
      stoppedTypeIndex = -1;
      index++;
    }
    if (graph.observer.observesSources()) {
      notifyObserver(count);
    }
    return allSaved;
  }

  private boolean hasValidHandles(int count) {
    long lastHandle = sources.getCount() - 1;
    long signs = 0;
    for (int index = 0; index < count; index++) {
      signs |= handles[index] | (lastHandle - handles[index]);
    }
    return signs >= 0;
  }

  /** Returns false if it had to refuse an event for its handle. */
  private boolean replaceInvalidHandles(int count) {
    boolean allKnown = true;
    for (int index = 0; index < count; index++) {
      if (results[index] == SAVED && !sources.hasHandle(handles[index])) {
        results[index] = MOVED;
        allKnown = false;
      }
      handles[index] = results[index] == SAVED ? handles[index] : NO_HANDLE;
    }
    return allKnown;
  }

  /** Fills {@link #stageViews}, and returns their number. A removed source has the view 0. */
  private int listCleanViews(int count) {
    int viewCount = 0;
    for (int index = 0; index < count; index++) {
      int view = SourceTable.extractView(stageMetadata[index]);
      stageViews[viewCount] = view;
      viewCount += views.countIfClean(view);
    }
    return viewCount;
  }

  /** Their versions change only with an event that is saved. */
  private void markViewsDirty(int viewCount) {
    for (int index = 0; index < viewCount; index++) {
      views.loadView(stageViews[index]);
    }
    for (int index = 0; index < viewCount; index++) {
      evaluator.markDirty(stageViews[index], 0);
    }
  }

  /** Applies any event and returns true, or sets the event's result. */
  private boolean applyRareEvent(SourceType type, int index) {
    int handle = (int) handles[index];
    event.index = index;
    long previousTimestampMs = source.moveTo(handle).getHeadTimestampMs();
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
    evaluator.markDirty(sources.getView(handle), version);
    evaluator.selectView(sources.getView(handle));
    evaluator.retractSource(source);
    if (outcome == SequenceOutcome.LATE) {
      type.applyLateEvent(event, source);
    } else {
      long newStatus = recordNewestEvent(handle, previousTimestampMs);
      if ((newStatus & SourceTable.NOT_CURRENT) != 0 && !source.isHeld()) {
        sources.notifyHeldListeners(handle, true);
      }
      type.applyEvent(event, source);
      if ((source.getMetadata() & STATUS_MASK) != newStatus) {
        graph.statuses.setStatus(handle, newStatus);
      }
    }
    source.setVersion(version);
    evaluator.addSource(source);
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

  private void notifyObserver(int count) {
    for (int index = 0; index < count; index++) {
      if (results[index] == SAVED) {
        graph.observer.onSourceChanged((int) handles[index]);
      }
    }
  }
}
