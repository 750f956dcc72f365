package io.tieline.engine.timeline;

import io.tieline.engine.recording.EventIndex;
import io.tieline.engine.recording.EventRows;
import io.tieline.engine.recording.RecordStream;
import io.tieline.runtime.Timer;
import io.tieline.store.RowSource;
import io.tieline.store.Rows;
import io.tieline.store.Segment;
import io.tieline.store.SegmentReader;
import io.tieline.store.file.SegmentOpener;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Visits one partition's events by number, in either direction, in short steps outside the loop. It
 * ends at a deadline, and its caller continues with a new scan of the segments that are then
 * listed.
 */
final class EventScan {
  /** About a millisecond, after which the node's look-ups have their turn. */
  private static final int STEP_ROW_COUNT = 4_096;

  /**
   * The events from {@code firstNumber} on, up to {@code lastNumber} or down to 1.
   *
   * @param step 1 or -1
   * @param fromMs with {@code toMs}: the scan may skip an event if neither its time nor the period
   *     that it ends overlaps this range
   */
  record Selection(long firstNumber, long lastNumber, int step, long fromMs, long toMs) {}

  /** Runs outside the loop. */
  interface Visitor {
    /** Returns false to end the scan before this event. */
    boolean visitEvent(Rows rows, int row);

    /** Returns the columns that it needs, as in {@link SegmentReader#openSeries(long, long)}. */
    long getColumnMask();
  }

  /** {@code excluded} is a result of {@link EventIndex#findExcludedEvents}. */
  private record OpenSegment(Segment segment, SegmentReader reader, BitSet excluded) {}

  private final OwnedRecording recording;
  private final List<Segment> segments;
  private final List<RecordStream.Batch> batches;
  private final Selection selection;
  private final int step;
  private final Visitor visitor;
  private final Rows rows = new Rows();
  private final CompletableFuture<EventScan> result = new CompletableFuture<>();
  private final Timer deadlineTimer;
  private @Nullable OpenSegment open;
  private long nextNumber;
  private long deadlineNs;
  private int jobStepCount;
  private int stepCount;
  private volatile boolean expired;
  private boolean stopped;
  private boolean blocked;
  private boolean skippedExpiredEvents;
  private boolean skippedLostEvents;

  EventScan(OwnedRecording recording, Selection selection, Visitor visitor) {
    this.recording = recording;
    this.selection = selection;
    this.visitor = visitor;
    step = selection.step();
    deadlineTimer = recording.loop().createTimer(() -> expired = true);
    segments = recording.getCatalog().listSegments(Segment.Kind.EVENTS);
    batches = recording.graph().getRecording().getEvents().listBatches();
    nextNumber = selection.firstNumber();
  }

  /** Returns the number of the last event that was visited or skipped. */
  long getPosition() {
    return nextNumber - step;
  }

  boolean hasMore() {
    return nextNumber >= 1 && nextNumber <= selection.lastNumber();
  }

  /** Returns whether it has ended at a segment that this node has to fetch first. */
  boolean isBlocked() {
    return blocked;
  }

  /** Returns whether it has skipped events that precede the oldest retained one. */
  boolean hasSkippedExpiredEvents() {
    return skippedExpiredEvents;
  }

  boolean hasSkippedLostEvents() {
    return skippedLostEvents;
  }

  /** Runs one step, and then jobs of up to {@code maxStepCount} steps until {@code endNs}. */
  CompletableFuture<EventScan> start(long endNs, int maxStepCount) {
    deadlineNs = endNs;
    jobStepCount = maxStepCount;
    if (hasMore()) {
      recording.queue().runFirstJob(this::runStep, this::finishJob);
    } else {
      result.complete(this);
    }
    return result;
  }

  private void finishJob(boolean succeeded) {
    if (!succeeded) {
      Segment segment = segments.get(findSegmentIndex());
      recording.history().prepareSegment(segment);
      blocked = recording.history().getCommittedCatalog().containsFile(segment.getName());
    }
    if (succeeded && hasMore() && !stopped && recording.loop().getNowNs() < deadlineNs) {
      deadlineTimer.scheduleBy(deadlineNs);
      recording.queue().runLaterJob(this::runStep, deadlineNs, this::finishJob);
    } else {
      deadlineTimer.cancel();
      result.complete(this);
    }
  }

  /** Returns whether the job has ended. */
  private boolean runStep(SegmentOpener opener) {
    for (int cost = 0; cost < STEP_ROW_COUNT && hasMore() && !stopped; ) {
      cost += advanceScan(opener);
    }
    return !hasMore() || stopped || expired || stepCount++ % jobStepCount == 0;
  }

  /**
   * Returns the index of the first segment that ends at or after the next event, or their count.
   */
  private int findSegmentIndex() {
    int index = 0;
    for (int limit = segments.size(); index < limit; ) {
      int middle = (index + limit) >>> 1;
      if (segments.get(middle).lastBatch() < nextNumber) {
        index = middle + 1;
      } else {
        limit = middle;
      }
    }
    return index;
  }

  /** Skips or visits some events, or opens a segment, and returns the cost in rows. */
  private int advanceScan(SegmentOpener opener) {
    long unsealedNumber =
        batches.isEmpty() ? selection.lastNumber() + 1 : batches.getFirst().firstNumber();
    if (nextNumber >= unsealedNumber) {
      return readBatches();
    }
    int index = findSegmentIndex();
    Segment segment = index == segments.size() ? null : segments.get(index);
    if (segment == null || segment.firstBatch() > nextNumber) {
      skippedExpiredEvents = true;
      nextNumber = step < 0 ? 0 : segment == null ? unsealedNumber : segment.firstBatch();
    } else if (segment.maxSavedMs() < selection.fromMs()) {
      nextNumber = step < 0 ? 0 : segment.lastBatch() + 1;
    } else if (segment.lost()) {
      skippedLostEvents = true;
      nextNumber = step < 0 ? segment.firstBatch() - 1 : segment.lastBatch() + 1;
    } else if (open != null && open.segment().id() == segment.id()) {
      return readSeries(open);
    } else {
      SegmentReader reader = opener.openSegment(segment);
      open =
          new OpenSegment(
              segment,
              reader,
              EventIndex.findExcludedEvents(reader, segment, selection.fromMs(), selection.toMs()));
      return (int) Math.min(segment.rowCount(), 1 << EventRows.SERIES_SHIFT);
    }
    return 0;
  }

  private int readBatches() {
    int cost = 0;
    for (RecordStream.Batch batch : step > 0 ? batches : batches.reversed()) {
      if (stopped || !hasMore() || cost >= STEP_ROW_COUNT) {
        break;
      }
      if (nextNumber >= batch.firstNumber() && nextNumber <= batch.getLastNumber()) {
        if (batch.savedMs() < selection.fromMs()) {
          nextNumber = step < 0 ? 0 : batch.getLastNumber() + 1;
        } else {
          batch.readRows(rows.clear());
          cost += visitRows();
        }
      }
    }
    return cost;
  }

  private int readSeries(OpenSegment source) {
    long firstNumber = source.segment().firstBatch();
    int offset = (int) (nextNumber - firstNumber);
    if (source.excluded().get(offset)) {
      nextNumber =
          firstNumber
              + (step < 0
                  ? source.excluded().previousClearBit(offset)
                  : source.excluded().nextClearBit(offset));
      return 0;
    }
    RowSource series =
        source
            .reader()
            .openSeries(
                nextNumber >> EventRows.SERIES_SHIFT,
                visitor.getColumnMask() | 1L << EventRows.NUMBER);
    rows.clear();
    while (series.readRows(rows)) {
      assert rows.getCount() <= 1 << EventRows.SERIES_SHIFT;
    }
    return visitRows();
  }

  /** {@link #rows} has consecutive numbers, among them {@link #nextNumber}. Returns their count. */
  private int visitRows() {
    for (int row = (int) (nextNumber - rows.get(0, EventRows.NUMBER));
        row >= 0 && row < rows.getCount() && hasMore();
        row += step) {
      assert rows.get(row, EventRows.NUMBER) == nextNumber;
      if (!visitor.visitEvent(rows, row)) {
        stopped = true;
        break;
      }
      nextNumber += step;
    }
    return rows.getCount();
  }
}
