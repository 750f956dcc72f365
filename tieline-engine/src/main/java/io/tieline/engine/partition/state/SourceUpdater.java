package io.tieline.engine.partition.state;

import static io.tieline.engine.partition.state.SourceTable.METADATA;
import static io.tieline.engine.partition.state.SourceTable.NOT_CURRENT;
import static io.tieline.engine.partition.state.SourceTable.STATUS_MASK;

import io.tieline.api.ActorSchema;
import io.tieline.api.SourceType;
import io.tieline.api.ViewType;
import io.tieline.engine.identity.Display;
import io.tieline.engine.identity.Effect;
import io.tieline.engine.identity.EntryReplay;
import io.tieline.engine.identity.Timestamps;
import io.tieline.engine.identity.Verdict;
import io.tieline.engine.partition.feed.FeedTable;
import io.tieline.engine.partition.feed.FeedTable.Feed;
import io.tieline.engine.partition.state.Flyweights.StagedEvent;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.EventStage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Folds the events of a stage into their sources' rows and views, in order.
 *
 * <p>It first loads the rows and views, so that the cache misses overlap. The common event is
 * shown, is current, and changes no status. Runs of those pass through two loops without a call:
 * the engine's, and then the application's in {@link SourceLoops}. One loop for both would run out
 * of registers.
 */
final class SourceUpdater {
  /** Up to this many rows per event, a stream of all rows is faster than loading single ones. */
  private static final int MAX_DENSE_STEP = 5;

  /** This many views are dirty at a time, so that the copies of their rows stay in the cache. */
  private static final int GROUP_VIEW_COUNT = 16;

  private static final int NO_VIEW = -1;
  private static final byte NEW_CODE = Verdict.NEW.getCode();

  private record RejectedEvent(int handle, long timestampMs, Verdict verdict) {}

  /** Those of the stage that is being applied. */
  private final List<RejectedEvent> rejectedEvents = new ArrayList<>();

  private final ActorGraph graph;
  private final SourceTable sources;
  private final ViewTable views;
  private final Display display;
  private final ViewEvaluator evaluator;
  private final SourceCursor source;
  private final TransitionCapture capture;

  @SuppressWarnings("NullAway.Init") // Set by startBatch.
  private ApplyBuffers buffers;

  private int typeIndex;
  private int eventFieldCount;

  /** The offset in the stage of the first required field; negative without one. */
  private int requiredFieldOffset;

  private long status;
  private long version;
  private boolean backfill;

  /** Whether {@link Display#applyOrderedEvent} can apply to the batch. */
  private boolean mayBeOrdered;

  /** Null unless the batch is of an earlier disk format. */
  private @Nullable EntryReplay replay;

  /** The effect of an event that the display has applied, and the row has not. */
  private @Nullable Effect pendingEffect;

  /** The shown timestamp before the last event that the display has applied. */
  private long previousTimestampMs;

  // The event that the display is applying.
  private int displayedHandle;
  private int displayedIndex;

  SourceUpdater(ActorGraph graph) {
    this.graph = graph;
    sources = graph.getSources();
    views = graph.getViews();
    display =
        new Display(sources.identities, graph.getSettings().silentAfterMs(), this::compareRegister);
    evaluator = graph.evaluator;
    source = new SourceCursor(sources, graph.types);
    capture = new TransitionCapture(graph);
  }

  /** {@code status} is what a source gets with a current event of the batch. */
  void startBatch(
      int typeIndex, long status, long version, boolean backfill, @Nullable EntryReplay replay) {
    this.typeIndex = typeIndex;
    this.backfill = backfill;
    this.replay = replay;
    source.hasFormat4Rules = !hasFormat5Rules();
    mayBeOrdered = !backfill && !views.parameters.hasReportIntervals();
    this.status = status;
    this.version = version;
    buffers = ApplyBuffers.getInstance();
    eventFieldCount = graph.types.getEventFieldCount(typeIndex);
    int requiredField = graph.types.getFirstRequiredField(typeIndex);
    requiredFieldOffset =
        requiredField < 0 ? -1 : EventStage.FIELDS + requiredField * EventStage.CAPACITY;
    display.startBatch(
        graph.getTimeMs(),
        graph.getWallClockMs(),
        backfill,
        getType().isHeldWhileSilent(),
        hasFormat5Rules());
  }

  private boolean hasFormat5Rules() {
    return sources.sweep.hasFormat5Rules && replay == null;
  }

  private int compareRegister() {
    return getType()
        .compareRegister(
            new StagedEvent(buffers.stage.values, displayedIndex, eventFieldCount),
            source.moveTo(displayedHandle));
  }

  private SourceType getType() {
    return graph.types.getSourceType(typeIndex);
  }

  /**
   * Applies the decoded events, or refuses them.
   *
   * @param continuesView whether the next stage is likely to start in this one's last view
   */
  void applyStage(boolean continuesView) {
    long[] values = buffers.stage.values;
    int count = buffers.stage.getCount();
    applyVerdicts(values, count);
    loadSources(values, count);
    boolean publishesLeaves = graph.observer != GraphObserver.NONE;
    int runCount = listRuns(values, count, buffers.runViews, buffers.runStarts);
    evaluator.loadViews(buffers.runViews, runCount, publishesLeaves);
    for (int run = 0, start = 0; start < count; run += GROUP_VIEW_COUNT) {
      int endRun = Math.min(runCount, run + GROUP_VIEW_COUNT);
      int end = endRun < runCount ? buffers.runStarts[endRun] : count;
      applyEvents(values, start, end, prepareViews(buffers.runViews, run, endRun));
      if (endRun > 0 && publishesLeaves) {
        int lastView = buffers.runViews[endRun - 1];
        evaluator.publishLeafViews(
            views.getTypeIndex(lastView), continuesView && end == count ? lastView : NO_VIEW);
      }
      start = end;
    }
    if (!publishesLeaves) {
      evaluator.repairSomeExtremes(count);
    }
    rejectedEvents.forEach(this::applyRejection);
    rejectedEvents.clear();
    for (int index = 0; index < count && graph.observer.observesSources(); index++) {
      if (values[index] >= 0) {
        graph.observer.onSourceChanged((int) values[index]);
      }
    }
  }

  /** Refuses the events that their verdicts do not save, or whose handle no source has. */
  private void applyVerdicts(long[] values, int count) {
    for (int index = 0; index < count; index++) {
      byte code = buffers.verdictCodes[buffers.stage.getBatchIndex(index)];
      long handle = values[EventStage.HANDLES + index];
      buffers.stageCodes[index] = code;
      Verdict verdict = Verdict.fromCode(code);
      if (!verdict.isSaved()) {
        if (verdict.hasEffect() && !backfill && sources.findRefusal(handle, typeIndex) == null) {
          rejectedEvents.add(
              new RejectedEvent((int) handle, values[EventStage.TIMESTAMPS + index], verdict));
        }
        buffers.refuseEvent(index, verdict);
      } else if (!sources.hasHandle(handle)) {
        buffers.refuseEvent(index, Verdict.DEPARTED);
      } else if (verdict == Verdict.STORED_ONLY && sources.findRefusal(handle, typeIndex) == null) {
        skipStoredEvent(values, (int) handle, index);
      }
    }
  }

  /** Keeps an event from its source's row, as a rejection does, while the history records it. */
  private void skipStoredEvent(long[] values, int handle, int index) {
    long timestampMs = values[EventStage.TIMESTAMPS + index];
    sources.identities.raiseMarks(
        handle,
        values[EventStage.GENERATIONS + index],
        values[EventStage.SEQUENCES + index],
        timestampMs);
    sources.identities.compactMarks(handle);
    sources.getHistory().recordUnappliedReading(handle);
    buffers.refuseEvent(index, Verdict.STORED_ONLY);
    if (!backfill) {
      buffers.setResult(index, EventResult.SAVED_NOT_SHOWN);
      rejectedEvents.add(new RejectedEvent(handle, timestampMs, Verdict.STORED_ONLY));
    }
  }

  /** A rejected event is a sign that the silence which a known zero announced may have ended. */
  private void applyRejection(RejectedEvent event) {
    int handle = event.handle();
    if (event.verdict() == Verdict.REBOOT_IN_LOST_RANGE) {
      graph.statuses.markReporting(handle, version);
      return;
    }
    if (sources.isNotCurrent(handle) || !getType().isKnownZero(source.moveTo(handle))) {
      return;
    }
    long ageMs = sources.identities.getShownTimestampMs(handle) - event.timestampMs();
    boolean seemsOlder =
        event.verdict() == Verdict.SEQUENCE_CONFLICT
            ? replay == null && getType().allowsRestarts()
            : ageMs > 0
                && ageMs < Timestamps.MAX_RESEND_AGE_MS
                && Timestamps.isFromSetClock(event.timestampMs());
    if (seemsOlder) {
      sources.recordAmbiguousEvent(handle, graph.getTimeMs());
    } else {
      graph.statuses.markNotCurrent(handle, version);
    }
  }

  private void applyEvents(long[] values, int start, int end, boolean hasOneViewType) {
    for (int index = start; index < end; index++) {
      int commonEnd = replay == null ? recordCommonEvents(values, index, end) : index;
      while (index < commonEnd) {
        index = applyCommonEvents(values, index, hasOneViewType ? commonEnd : index + 1);
      }
      if (pendingEffect != null) {
        applyEffect((int) values[index], index, pendingEffect);
        pendingEffect = null;
      } else if (index < end && values[index] >= 0) {
        applyRareEvent((int) values[index], index);
      }
    }
  }

  private void loadSources(long[] handles, int count) {
    long firstHandle = Long.MAX_VALUE;
    long lastHandle = -1;
    for (int index = 0; index < count; index++) {
      // The mask keeps a refused event from being the first.
      firstHandle = Math.min(firstHandle, handles[index] & Long.MAX_VALUE);
      lastHandle = Math.max(lastHandle, handles[index]);
    }
    if (lastHandle >= 0 && lastHandle - firstHandle < MAX_DENSE_STEP * count) {
      sources.loadRange((int) firstHandle, (int) lastHandle + 1);
    } else {
      sources.loadRows(handles, count);
    }
    sources.loader.loadedSum = sources.identities.loadRecords(handles, count);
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
   * Updates the engine's state for the common events from {@code start} on, and returns the index
   * of the first other event. That one may have a {@link #pendingEffect}.
   */
  private int recordCommonEvents(long[] values, int start, int end) {
    for (int index = start; (index = recordOrderedEvents(values, index, end)) < end; index++) {
      int handle = (int) values[EventStage.HANDLES + index];
      if (handle < 0 || !hasBatchStatus(handle)) {
        return index;
      }
      Effect effect = updateDisplay(values, handle, index);
      if (effect != Effect.CURRENT || display.isOvertaken()) {
        pendingEffect = effect;
        return index;
      }
      sources.setVersion(handle, version);
    }
    return end;
  }

  /** The part of {@link #recordCommonEvents} that needs no call. */
  private int recordOrderedEvents(long[] values, int start, int end) {
    long[] rows = sources.rows;
    int stride = sources.stride;
    byte[] codes = buffers.stageCodes;
    long expectedStatus = status >>> SourceTable.TYPE_SHIFT | typeIndex;
    // An event with an absent required field may be partial. No handle is absent.
    int requiredOffset = requiredFieldOffset < 0 ? EventStage.HANDLES : requiredFieldOffset;
    int index = start;
    for (; index < end && mayBeOrdered; index++) {
      int handle = (int) values[EventStage.HANDLES + index];
      if (handle < 0
          || codes[index] != NEW_CODE
          || values[requiredOffset + index] == ActorSchema.NULL
          || rows[handle * stride + METADATA] >>> SourceTable.TYPE_SHIFT != expectedStatus
          || !display.applyOrderedEvent(
              handle,
              values[EventStage.GENERATIONS + index],
              values[EventStage.SEQUENCES + index],
              values[EventStage.TIMESTAMPS + index],
              values[EventStage.MEASURED_TIMES + index])) {
        break;
      }
      rows[handle * stride + SourceTable.VERSION] = version;
    }
    return index;
  }

  /** Returns whether a source has the batch's type, and a current event would keep its status. */
  private boolean hasBatchStatus(int handle) {
    return sources.getMetadata(handle) >>> SourceTable.TYPE_SHIFT
        == (status >>> SourceTable.TYPE_SHIFT | typeIndex);
  }

  private Effect updateDisplay(long[] values, int handle, int index) {
    previousTimestampMs = sources.identities.getShownTimestampMs(handle);
    displayedHandle = handle;
    displayedIndex = index;
    display.setExtendedTimeoutMs(graph.getExtendedTimeoutMs(handle));
    display.setPartial(
        requiredFieldOffset >= 0
            && values[requiredFieldOffset + index] == ActorSchema.NULL
            && getType().isPartial(new StagedEvent(values, index, eventFieldCount)));
    return display.applyEvent(
        handle,
        values[EventStage.GENERATIONS + index],
        values[EventStage.SEQUENCES + index],
        values[EventStage.TIMESTAMPS + index],
        values[EventStage.MEASURED_TIMES + index],
        Verdict.fromCode(buffers.stageCodes[index]));
  }

  /** Applies recorded events whose views have one type, and returns the index of the next. */
  private int applyCommonEvents(long[] values, int start, int end) {
    int viewTypeIndex = views.getTypeIndex(sources.getView((int) values[start]));
    SourceType sourceType = graph.types.getSourceType(typeIndex);
    if ((status & SourceTable.NOT_LIVE_MASK) != 0 || source.hasFormat4Rules) {
      // A backlog loses feeds, and must not grow because their events cost much more.
      for (int index = start; index < end; index++) {
        evaluator.retractSource((int) values[index], version);
        sourceType.applyEvent(
            new StagedEvent(values, index, eventFieldCount), source.moveTo((int) values[index]));
        evaluator.addSource((int) values[index]);
        captureEvent(index, true, false, false);
      }
      return end;
    }
    ViewType viewType = graph.types.getLayout(viewTypeIndex).type();
    int stopIndex =
        graph
            .types
            .getLoops(graph, typeIndex, viewTypeIndex)
            .applyEvents(
                graph,
                sourceType,
                viewType,
                capture.getAnyTest(viewTypeIndex),
                values,
                start,
                end,
                version);
    if (stopIndex == end) {
      return end;
    }
    captureEvent(stopIndex, true, false, false);
    return stopIndex + 1;
  }

  private void captureEvent(
      int index, boolean shown, boolean refutesSilence, boolean followsKnownZero) {
    if (hasFormat5Rules()) {
      capture.captureEvent(
          buffers.stage.values, index, shown, backfill, refutesSilence, followsKnownZero);
    }
  }

  private void applyRareEvent(int handle, int index) {
    Verdict refusal = sources.findRefusal(handle, typeIndex);
    if (refusal != null) {
      buffers.refuseEvent(index, refusal);
    } else if (replay == null) {
      if (hasFormat5Rules()) {
        capture.captureSilence(handle);
      }
      applyEffect(handle, index, updateDisplay(buffers.stage.values, handle, index));
    } else {
      replayEvent(replay, handle, index);
    }
  }

  private void replayEvent(EntryReplay entry, int handle, int index) {
    StagedEvent event = new StagedEvent(buffers.stage.values, index, eventFieldCount);
    previousTimestampMs = sources.identities.getShownTimestampMs(handle);
    Verdict verdict =
        entry.replayEvent(
            handle, event, event.hasSequence(), source.moveTo(handle), hasBatchStatus(handle));
    if (verdict.isSaved()) {
      applyEffect(handle, index, entry.getEffect());
    } else {
      buffers.refuseEvent(index, verdict);
      if (verdict.isRejection() && !backfill) {
        applyRejection(new RejectedEvent(handle, event.getTimestampMs(), verdict));
      }
    }
  }

  private void applyEffect(int handle, int index, Effect effect) {
    StagedEvent event = new StagedEvent(buffers.stage.values, index, eventFieldCount);
    evaluator.retractSource(handle, version);
    source.moveTo(handle);
    boolean overtaken = display.isOvertaken() && effect.isShown();
    boolean wasReporting = sources.isReporting(handle);
    boolean wasKnownZero = effect == Effect.HELD && getType().isKnownZero(source);
    boolean wasStopped =
        wasKnownZero
            && !(wasReporting && (sources.isNotCurrent(handle) || sources.isSilent(handle)));
    // The partial event has ended a known zero that it overtook.
    long newStatus =
        selectStatus(handle, effect)
            | (overtaken && source.isKnownZeroAfter(event) ? NOT_CURRENT : 0);
    if ((newStatus & ~source.getMetadata() & NOT_CURRENT) != 0 && !source.isHeld()) {
      sources.notifyHeldListeners(handle, true);
    }
    if (overtaken) {
      getType().applyOvertakenEvent(event, source);
    }
    boolean knownZero = !overtaken && applyToRow(handle, index, event, effect.isShown());
    if (!effect.isShown() && !backfill) {
      buffers.setResult(index, EventResult.SAVED_NOT_SHOWN);
    }
    if (effect != Effect.CURRENT) {
      newStatus &= effect.isShown() ? ~SourceTable.STOPPED : -1;
      if (knownZero) {
        newStatus = updateKnownZero(handle, event, effect, newStatus, wasStopped);
      } else if (effect == Effect.HELD
          && hasFormat5Rules()
          && SourceTable.extractFeedId(status) == FeedTable.NO_FEED) {
        sources.identities.markHeldWithoutFeed(handle);
      }
      long ageMs = getReportAgeMs(handle, event, effect, knownZero);
      if (ageMs == 0 || ageMs < graph.getSilenceTimeoutMs(handle)) {
        sources.identities.recordReport(handle, graph.getTimeMs() - ageMs);
        newStatus &= ~SourceTable.STOPPED;
        newStatus |= (newStatus & SourceTable.SILENT) != 0 ? SourceTable.REPORTING : 0;
      }
    }
    if ((source.getMetadata() & STATUS_MASK) != newStatus) {
      graph.statuses.setStatus(handle, newStatus);
    }
    sources.setVersion(handle, version);
    evaluator.addSource(handle);
    captureEvent(
        index,
        effect.isShown(),
        effect == Effect.HELD
            && !wasReporting
            && !wasKnownZero
            && followsWithoutPause(handle, event),
        wasKnownZero);
  }

  /** Returns whether the source is a known zero afterward. {@link #source} must be at it. */
  private boolean applyToRow(int handle, int index, StagedEvent event, boolean shown) {
    if (!source.hasFormat4Rules) {
      return graph
          .types
          .getLoops(graph, typeIndex, views.getTypeIndex(sources.getView(handle)))
          .applyEvent(sources.rows, getType(), handle, event.values(), index, shown);
    }
    if (shown) {
      getType().applyEvent(event, source);
    } else {
      getType().applyLateEvent(event, source);
    }
    return getType().isKnownZero(source);
  }

  private boolean followsWithoutPause(int handle, StagedEvent event) {
    long stepMs = event.getTimestampMs() - previousTimestampMs;
    return stepMs >= 0 && stepMs < graph.getSilenceTimeoutMs(handle);
  }

  /**
   * Returns how long ago an event that is not current shows its source to have reported; {@link
   * Long#MAX_VALUE} if it does not.
   */
  private long getReportAgeMs(int handle, StagedEvent event, Effect effect, boolean knownZero) {
    if (backfill) {
      return hasFormat5Rules() && effect.isShown() && !knownZero
          ? display.estimateAgeMs(event.values()[EventStage.MEASURED_TIMES + event.index()])
          : Long.MAX_VALUE;
    }
    // The run is also tracked before a known zero, which may arrive late.
    boolean follows = (knownZero || hasFormat5Rules()) && followsShownEvent(handle, event, effect);
    return follows || !knownZero ? 0 : Long.MAX_VALUE;
  }

  /** Returns whether an event that is not shown means that its source has reported since. */
  private boolean followsShownEvent(int handle, StagedEvent event, Effect effect) {
    if (effect.isShown() || effect == Effect.LATE) {
      return false;
    }
    long ageMs = previousTimestampMs - event.getTimestampMs();
    long durationMs =
        hasFormat5Rules() ? graph.getSilenceTimeoutMs(handle) : graph.getSettings().silentAfterMs();
    boolean precedesResends = ageMs >= Timestamps.MAX_RESEND_AGE_MS;
    if (ageMs < 0 || (precedesResends && !hasFormat5Rules())) {
      return true;
    }
    return sources.identities.extendEarlierRun(
            handle, event.getTimestampMs(), graph.getTimeMs(), durationMs, hasFormat5Rules())
        || precedesResends;
  }

  /** Returns the status that an event with {@code effect} gives to the cursor's source. */
  private long selectStatus(int handle, Effect effect) {
    long oldStatus = source.getMetadata() & STATUS_MASK;
    if (effect == Effect.CURRENT) {
      return graph.statuses.selectActiveStatus(handle, status);
    }
    if (effect == Effect.PARTIAL && hasFormat5Rules() && !backfill) {
      oldStatus = selectFeedOfPartialEvent(handle, oldStatus);
    }
    // A partial event after a known zero shows that the zero has ended.
    if (effect == Effect.LATE
        || effect == Effect.AMBIGUOUS
        || (effect == Effect.PARTIAL && !getType().isKnownZero(source))) {
      return oldStatus;
    }
    // The event ends no silence, and takes the source from no feed. A feed that is catching up
    // gets the sources without one, but no feed confirms backfill.
    boolean joinsFeed = !backfill && sources.getFeedId(handle) == FeedTable.NO_FEED;
    return oldStatus | NOT_CURRENT | (joinsFeed ? status : 0);
  }

  /**
   * A partial event joins its feed like any other. It takes a source from a feed that has written a
   * live value only as an adopter does, since it cannot confirm that value, and takes no value from
   * a writer without a feed that is current, or has arrived within the silence timeout.
   */
  private long selectFeedOfPartialEvent(int handle, long oldStatus) {
    Feed writer = graph.getFeeds().findFeed(SourceTable.extractFeedId(status));
    Feed feed = graph.getFeeds().findFeed(sources.getFeedId(handle));
    long joinedStatus =
        (oldStatus & ~(SourceTable.FEED_MASK | SourceTable.FEED_LOST))
            | graph.statuses.selectActiveStatus(handle, status);
    if (sources.getActivityMs(handle) == 0 || (feed == null && sources.isNotCurrent(handle))) {
      long timeoutStartMs = graph.getWallClockMs() - graph.getSilenceTimeoutMs(handle);
      return feed == null && sources.identities.isHeldWithoutFeedSince(handle, timeoutStartMs)
          ? oldStatus
          : joinedStatus;
    }
    return writer != null
            && feed != null
            && feed.isLost()
            && !feed.isTransitFeed()
            && writer.isOtherInstanceOf(feed)
        ? joinedStatus | NOT_CURRENT
        : oldStatus;
  }

  /**
   * Returns the status of a source that shows a known zero after an event that is not current.
   *
   * @param wasStopped whether an undisputed known zero preceded the event, which only repeats it
   */
  private long updateKnownZero(
      int handle, StagedEvent event, Effect effect, long newStatus, boolean wasStopped) {
    if (!backfill || effect != Effect.LATE) {
      sources.recordAmbiguousEvent(handle, graph.getTimeMs());
    }
    if (!effect.isShown() || event.getTimestampMs() < getNewestTimestampMs(handle, event)) {
      return newStatus;
    }
    long confirmedStatus = confirmKnownZero(handle, newStatus);
    if (!hasFormat5Rules()) {
      return confirmedStatus;
    }
    // The known zero supersedes the delayed events that were shown before it, but not those of a
    // clock that has stepped back.
    if (!backfill
        && !sources.identities.hasEarlierRunSince(
            handle, graph.getTimeMs() - graph.getSilenceTimeoutMs(handle))) {
      confirmedStatus &= ~SourceTable.REPORTING;
    }
    boolean isSlow = graph.getExtendedTimeoutMs(handle) > 0;
    if ((confirmedStatus & NOT_CURRENT) != 0) {
      return confirmedStatus | (isSlow || wasStopped ? SourceTable.STOPPED : 0);
    } else if ((confirmedStatus & SourceTable.SILENT) == 0) {
      // An earlier report must not make the source reporting once it becomes silent.
      sources.identities.clearReport(handle);
    }
    return isSlow || backfill ? confirmedStatus & ~SourceTable.REPORTING : confirmedStatus;
  }

  /**
   * Returns the timestamp that a known zero must reach to be the newest event. A held event may
   * itself have been late, so the highest timestamp counts then, unless that is in the future or
   * precedes a step back of the clock, which a reset or {@code measured_ms} shows.
   */
  private long getNewestTimestampMs(int handle, StagedEvent event) {
    if (!hasFormat5Rules() || !sources.isNotCurrent(handle)) {
      return previousTimestampMs;
    }
    long highestMs = sources.getKeyBounds(handle).timestampMs();
    long measuredMs = event.values()[EventStage.MEASURED_TIMES + event.index()];
    boolean followsClockStep =
        Timestamps.mayCountFromBoot(event.getTimestampMs())
            || highestMs - event.getTimestampMs() >= Timestamps.MAX_RESEND_AGE_MS
            || (measuredMs != ActorSchema.NULL
                && measuredMs >= highestMs
                && !Timestamps.isInFuture(measuredMs, graph.getWallClockMs()));
    return !followsClockStep && highestMs <= graph.getWallClockMs() + Timestamps.MAX_SKEW_MS
        ? Math.max(highestMs, previousTimestampMs)
        : previousTimestampMs;
  }

  private long confirmKnownZero(int handle, long newStatus) {
    // If the source's own feed delivers the announcement of its silence with a delay, no current
    // event can follow, and the feed's proof shows that none has.
    Feed writer = graph.getFeeds().findFeed(SourceTable.extractFeedId(status));
    Feed feed = graph.getFeeds().findFeed(sources.getFeedId(handle));
    if (writer == null || feed == null) {
      return newStatus;
    }
    if (replay == null && !feed.isTransitFeed() && writer.isOtherInstanceOf(feed)) {
      // The announcement has waited for a restart of the feed's process.
      return (newStatus & ~(NOT_CURRENT | SourceTable.FEED_MASK | SourceTable.FEED_LOST)) | status;
    }
    return writer == feed ? newStatus & ~NOT_CURRENT : newStatus;
  }
}
