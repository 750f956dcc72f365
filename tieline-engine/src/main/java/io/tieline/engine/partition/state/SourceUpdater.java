package io.tieline.engine.partition.state;

import static io.tieline.engine.partition.state.SourceTable.METADATA;
import static io.tieline.engine.partition.state.SourceTable.STATUS_MASK;

import io.tieline.api.ActorSchema;
import io.tieline.api.SourceType;
import io.tieline.api.ViewType;
import io.tieline.engine.partition.state.Flyweights.StagedEvent;
import io.tieline.engine.sequence.SequenceOutcome;
import io.tieline.engine.sequence.SequenceTracker;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.EventStage;
import java.util.ArrayList;
import java.util.List;

/**
 * Folds the events of a stage into their sources' rows and views, in order.
 *
 * <p>It first loads the rows and views, so that the cache misses overlap. The common event is the
 * next in its source's sequence, has the usual delay, and changes no status. Runs of those pass
 * through two loops without a call: the engine's, and then the application's in {@link
 * SourceLoops}. One loop for both would run out of registers.
 */
final class SourceUpdater {
  /** Up to this many rows per event, a stream of all rows is faster than loading single ones. */
  private static final int MAX_DENSE_STEP = 5;

  /** This many views are dirty at a time, so that the copies of their rows stay in the cache. */
  private static final int GROUP_VIEW_COUNT = 16;

  /** An event that precedes the shown one by more is taken for one of a clock that was reset. */
  private static final long MAX_RESEND_AGE_MS = 30 * 86_400_000L;

  private static final int NO_VIEW = -1;

  private record InvalidEvent(int handle, long timestampMs) {}

  /** Those of the stage that is about to be applied. */
  private final List<InvalidEvent> invalidEvents = new ArrayList<>();

  private final ActorGraph graph;
  private final SourceTable sources;
  private final ViewTable views;
  private final SourceClocks clocks;
  private final ViewEvaluator evaluator;
  private final SourceCursor source;

  @SuppressWarnings("NullAway.Init") // Set by startBatch.
  private ApplyBuffers buffers;

  private int typeIndex;
  private int eventFieldCount;
  private long status;
  private long version;
  private boolean backfill;

  /** That of the batch's log entry. An entry of an earlier version keeps its old outcomes. */
  private int formatVersion;

  SourceUpdater(ActorGraph graph) {
    this.graph = graph;
    sources = graph.getSources();
    views = graph.getViews();
    clocks = sources.clocks;
    evaluator = graph.evaluator;
    source = new SourceCursor(sources, graph.types);
  }

  /** {@code status} is what a source gets with a current event of the batch. */
  void startBatch(int typeIndex, long status, long version, boolean backfill, int formatVersion) {
    this.typeIndex = typeIndex;
    this.backfill = backfill;
    this.formatVersion = formatVersion;
    this.status = status;
    this.version = version;
    buffers = ApplyBuffers.getInstance();
    eventFieldCount = graph.types.getEventFieldCount(typeIndex);
    sources.sequences.startBatch(graph.getWallClockMs(), backfill, formatVersion);
    if (formatVersion > 1) {
      clocks.startBatch(graph.getTimeMs(), graph.getWallClockMs(), backfill, formatVersion);
    }
  }

  /**
   * Applies the decoded events that have no result yet, or refuses them.
   *
   * @param continuesView whether the next stage is likely to start in this one's last view
   */
  void applyStage(boolean continuesView) {
    long[] values = buffers.stage.values;
    int count = buffers.stage.getCount();
    loadSources(values, count);
    int runCount = listRuns(values, count, buffers.runViews, buffers.runStarts);
    evaluator.loadViews(buffers.runViews, runCount);
    for (int run = 0, start = 0; start < count; run += GROUP_VIEW_COUNT) {
      int endRun = Math.min(runCount, run + GROUP_VIEW_COUNT);
      int end = endRun < runCount ? buffers.runStarts[endRun] : count;
      applyEvents(values, start, end, prepareViews(buffers.runViews, run, endRun));
      if (endRun > 0) {
        int lastView = buffers.runViews[endRun - 1];
        evaluator.publishLeafViews(
            views.getTypeIndex(lastView), continuesView && end == count ? lastView : NO_VIEW);
      }
      start = end;
    }
    for (InvalidEvent event : invalidEvents) {
      if (!backfill) {
        updateKnownZero(event.handle(), !precedesHead(event.handle(), event.timestampMs()));
      }
    }
    invalidEvents.clear();
    for (int index = 0; index < count && graph.observer.observesSources(); index++) {
      if (values[index] >= 0) {
        graph.observer.onSourceChanged((int) values[index]);
      }
    }
  }

  /** Call this before {@link #applyStage}. */
  void refuseInvalidEvent(int index, int resultOrdinal) {
    long[] values = buffers.stage.values;
    if (sources.hasHandle(values[EventStage.HANDLES + index])) {
      invalidEvents.add(
          new InvalidEvent(
              (int) values[EventStage.HANDLES + index], values[EventStage.TIMESTAMPS + index]));
    }
    buffers.refuseEvent(index, resultOrdinal);
  }

  /** Returns false if {@code timestampMs} may be that of a clock which has restarted. */
  private boolean precedesHead(int handle, long timestampMs) {
    long ageMs = source.moveTo(handle).getHeadTimestampMs() - timestampMs;
    return ageMs > 0 && ageMs < MAX_RESEND_AGE_MS && SequenceTracker.isUnixTime(timestampMs);
  }

  /** Returns whether the event that the tracker has just rejected can be newer than the head. */
  private boolean mayFollowHead(int handle, StagedEvent event, SequenceOutcome outcome) {
    if (sources.sequences.isInCurrentSeries()) {
      return true;
    }
    if (outcome == SequenceOutcome.EXPIRED) {
      long ageMs = source.getHeadTimestampMs() - event.getTimestampMs();
      return ageMs < 0 || ageMs >= MAX_RESEND_AGE_MS || (ageMs == 0 && !event.hasSequence());
    }
    // A counter that contradicts itself may have been reset together with its clock.
    return event.hasSequence() || !precedesHead(handle, event.getTimestampMs());
  }

  /**
   * Records a sign that the silence which a known zero announced may have ended. Without {@code
   * followsHead} the source is not held, because the event can as well be an old one.
   */
  private void updateKnownZero(int handle, boolean followsHead) {
    if (formatVersion > 2
        && SourceTable.acceptsEvents(source.moveTo(handle).getMetadata(), typeIndex)
        && !sources.isNotCurrent(handle)
        && graph.types.getSourceType(typeIndex).isKnownZero(source)) {
      if (followsHead) {
        graph.statuses.markNotCurrent(handle, version);
      } else {
        clocks.recordAmbiguousEvent(handle, source, graph.getTimeMs());
      }
    }
  }

  private void applyEvents(long[] values, int start, int end, boolean hasOneViewType) {
    for (int index = start; index < end; index++) {
      int commonEnd =
          backfill || formatVersion == 1 ? index : recordCommonEvents(values, index, end);
      while (index < commonEnd) {
        index = applyCommonEvents(values, index, hasOneViewType ? commonEnd : index + 1);
      }
      if (index < end && values[index] >= 0) {
        applyRareEvent((int) values[index], index);
      }
    }
  }

  /** Also refuses the events whose handle no source has. */
  private void loadSources(long[] handles, int count) {
    long firstHandle = Long.MAX_VALUE;
    long lastHandle = Long.MIN_VALUE;
    for (int index = 0; index < count; index++) {
      firstHandle = Math.min(firstHandle, handles[index]);
      lastHandle = Math.max(lastHandle, handles[index]);
    }
    boolean valid = sources.hasHandle(firstHandle) && sources.hasHandle(lastHandle);
    for (int index = 0; !valid && index < count; index++) {
      if (!sources.hasHandle(handles[index])
          && buffers.results[buffers.stage.getBatchIndex(index)] == EventApplier.SAVED) {
        buffers.refuseEvent(index, EventResult.DEPARTED.ordinal());
      }
    }
    if (valid && lastHandle - firstHandle < MAX_DENSE_STEP * count) {
      sources.loadRange((int) firstHandle, (int) lastHandle + 1);
    } else {
      sources.loadRows(handles, count);
    }
    sources.sequences.loadSources(handles, count);
    clocks.loadRecords(handles, count);
  }

  /** Lists the runs of events that have one view, and returns their number. */
  private int listRuns(long[] handles, int count, int[] runViews, int[] runStarts) {
    long[] rows = sources.rows;
    int runCount = 0;
    for (int index = 0, lastView = NO_VIEW; index < count; index++) {
      int offset = (int) handles[index] * sources.stride;
      if (offset >= 0 && (rows[offset + METADATA] & SourceTable.FROZEN) == 0) {
        int view = SourceTable.extractView(rows[offset + METADATA]);
        runViews[runCount] = view;
        runStarts[runCount] = index;
        // Without a branch, which would be mispredicted at each change of the view.
        runCount += ((view - lastView) | (lastView - view)) >>> (Integer.SIZE - 1);
        lastView = view;
      }
    }
    return runCount;
  }

  /** Makes the views dirty, without a new version. Returns whether all have the same type. */
  private boolean prepareViews(int[] runViews, int startRun, int endRun) {
    boolean hasOneType = true;
    for (int run = startRun; run < endRun; run++) {
      evaluator.markDirty(runViews[run], 0);
      hasOneType &= views.getTypeIndex(runViews[run]) == views.getTypeIndex(runViews[startRun]);
    }
    return hasOneType;
  }

  /**
   * Updates the engine's part of the rows for the common events from {@code start} on, and returns
   * the index of the first other event.
   */
  private int recordCommonEvents(long[] values, int start, int end) {
    long[] rows = sources.rows;
    SequenceTracker tracker = sources.sequences;
    int commonStatus = (int) (status >>> SourceTable.TYPE_SHIFT) | typeIndex;
    long timeMs = graph.getTimeMs();
    int index = start;
    for (; index < end; index++) {
      int handle = (int) values[EventStage.HANDLES + index];
      long generation = values[EventStage.GENERATIONS + index];
      long timestampMs = values[EventStage.TIMESTAMPS + index];
      long sequence = values[EventStage.SEQUENCES + index];
      if (sequence == ActorSchema.NULL) {
        if (SourceClocks.isTooOld(timestampMs, graph.getWallClockMs())) {
          break;
        }
        sequence = timestampMs;
      }
      if (handle < 0) {
        break;
      }
      int offset = handle * sources.stride;
      int stateOffset = offset + SourceTable.SEQUENCE_STATE;
      int sourceStatus = (int) (rows[offset + METADATA] >>> SourceTable.TYPE_SHIFT);
      long stepMs = timestampMs - SequenceTracker.getHeadTimestampMs(rows, stateOffset);
      long activity = rows[offset + SourceTable.ACTIVITY];
      long lagMs = SourceClocks.computeLagMs(activity, timeMs, stepMs);
      if (sourceStatus != commonStatus
          || !SourceClocks.isCommonLag(activity, lagMs)
          || !tracker.isNextEvent(rows, stateOffset, handle, generation, sequence, timestampMs)) {
        break;
      }
      rows[offset + SourceTable.VERSION] = version;
      rows[offset + SourceTable.ACTIVITY] = SourceClocks.computeActivity(activity, timeMs, lagMs);
      long valueHash = new StagedEvent(values, index, eventFieldCount).hashValues();
      tracker.recordNextEvent(rows, stateOffset, handle, sequence, timestampMs, valueHash);
    }
    return index;
  }

  /** Applies recorded events whose views have one type, and returns {@code end}. */
  private int applyCommonEvents(long[] values, int start, int end) {
    int viewTypeIndex = views.getTypeIndex(sources.getView((int) values[start]));
    SourceType sourceType = graph.types.getSourceType(typeIndex);
    if ((status & SourceTable.NOT_LIVE_MASK) != 0) {
      // A backlog loses feeds, and must not grow because their events cost much more.
      for (int index = start; index < end; index++) {
        evaluator.retractSource(source.moveTo((int) values[index]), version);
        sourceType.applyEvent(new StagedEvent(values, index, eventFieldCount), source);
        evaluator.addSource(source);
      }
      return end;
    }
    ViewType viewType = graph.types.getLayout(viewTypeIndex).type();
    graph
        .types
        .getLoops(graph, typeIndex, viewTypeIndex)
        .applyEvents(graph, sourceType, viewType, values, start, end, version);
    return end;
  }

  private void applyRareEvent(int handle, int index) {
    if (!SourceTable.acceptsEvents(source.moveTo(handle).getMetadata(), typeIndex)) {
      EventResult refusal =
          sources.isRemoved(handle) || sources.getTypeIndex(handle) != typeIndex
              ? EventResult.DEPARTED
              : EventResult.MOVED;
      buffers.refuseEvent(index, refusal.ordinal());
      return;
    }
    StagedEvent event = new StagedEvent(buffers.stage.values, index, eventFieldCount);
    long previousTimestampMs = source.getHeadTimestampMs();
    SourceType type = graph.types.getSourceType(typeIndex);
    SequenceOutcome outcome =
        sources.sequences.recordEvent(
            sources.rows,
            source.getSequenceOffset(),
            handle,
            event.getGeneration(),
            event.getSequence(),
            event.getTimestampMs(),
            new StagedEvidence(
                event,
                type,
                source,
                clocks.estimateClockMs(handle, source),
                clocks.isSetBack(handle)));
    if (outcome != SequenceOutcome.NEWEST && outcome != SequenceOutcome.LATE) {
      buffers.refuseEvent(index, outcome.getResult().ordinal());
      if (!outcome.getResult().isAcknowledged() && !backfill) {
        updateKnownZero(handle, mayFollowHead(handle, event, outcome));
      }
      return;
    }
    evaluator.retractSource(source, version);
    boolean ambiguous;
    if (outcome == SequenceOutcome.LATE) {
      ambiguous = !backfill || source.getHeadTimestampMs() != previousTimestampMs;
      type.applyLateEvent(event, source);
      if (formatVersion > 2 && source.getHeadTimestampMs() != previousTimestampMs) {
        // Backfill became the head without being shown, so the row no longer implies the clock.
        long flags =
            clocks.recordEvent(handle, source, event.getTimestampMs(), true, previousTimestampMs);
        sources.rows[handle * sources.stride + METADATA] |= flags & SourceTable.HAS_CLOCK_RECORD;
      }
    } else {
      long newStatus = recordNewestEvent(handle, event, previousTimestampMs);
      if ((newStatus & SourceTable.NOT_CURRENT) != 0 && !source.isHeld()) {
        sources.notifyHeldListeners(handle, true);
      }
      ambiguous = (newStatus & SourceTable.NOT_CURRENT) != 0;
      type.applyEvent(event, source);
      if (isDelayedKnownZero(type, newStatus) && event.getTimestampMs() >= previousTimestampMs) {
        // The event can arrive before the silence timeout has passed, so it sets no SILENT.
        newStatus &= ~SourceTable.NOT_CURRENT;
      }
      if ((source.getMetadata() & STATUS_MASK) != newStatus) {
        graph.statuses.setStatus(handle, newStatus);
      }
    }
    source.setVersion(version);
    evaluator.addSource(source);
    if (ambiguous) {
      // Backfill that became the head without being shown has a higher sequence than the row.
      updateKnownZero(handle, backfill && outcome == SequenceOutcome.LATE);
    }
  }

  /**
   * Returns whether the source's own feed has delivered, with a delay, the announcement of its
   * silence. No current event can follow that, and the feed's proof shows that none has.
   */
  private boolean isDelayedKnownZero(SourceType type, long newStatus) {
    int feedId = SourceTable.extractFeedId(status);
    return formatVersion > 2
        && (newStatus & SourceTable.NOT_CURRENT) != 0
        && feedId != FeedTable.NO_FEED
        && feedId == SourceTable.extractFeedId(source.getMetadata())
        && type.isKnownZero(source);
  }

  /** Returns the status that a rare newest event gives to the cursor's source. */
  private long recordNewestEvent(int handle, StagedEvent event, long previousTimestampMs) {
    if (formatVersion == 1) {
      source.setActivity(graph.getTimeMs(), 0);
      return status;
    }
    long flags =
        clocks.recordEvent(
            handle, source, event.getTimestampMs(), event.hasSequence(), previousTimestampMs);
    if ((flags & SourceTable.NOT_CURRENT) == 0) {
      return graph.statuses.selectActiveStatus(handle, status) | flags;
    }
    // The event ends no silence, and takes the source from no feed. A feed that is catching up
    // gets the sources without one, but no feed confirms backfill.
    boolean joinsFeed = !backfill && sources.getFeedId(handle) == FeedTable.NO_FEED;
    return (source.getMetadata() & STATUS_MASK) | flags | (joinsFeed ? status : 0);
  }
}
