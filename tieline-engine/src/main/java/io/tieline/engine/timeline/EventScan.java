package io.tieline.engine.timeline;

import io.tieline.engine.recording.EventRows;
import io.tieline.engine.recording.RecordStream;
import io.tieline.protocol.admin.AdminException;
import io.tieline.store.RowSource;
import io.tieline.store.Rows;
import io.tieline.store.Segment;
import io.tieline.store.file.SegmentOpener;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Visits one partition's events by number, in either direction, in short jobs outside the loop. */
final class EventScan {
  /** About a millisecond, after which the node's look-ups have their turn. */
  private static final int JOB_ROW_COUNT = 4_096;

  /** Runs outside the loop. */
  @FunctionalInterface
  interface Visitor {
    /** Returns false to end the scan before this event. */
    boolean visitEvent(Rows rows, int row);
  }

  private final OwnedRecording recording;
  private final List<Segment> segments;
  private final List<RecordStream.Batch> batches;
  private final long lastNumber;
  private final int step;
  private final long fromMs;
  private final Visitor visitor;
  private final Rows rows = new Rows();
  private final CompletableFuture<EventScan> result = new CompletableFuture<>();
  private long nextNumber;
  private long deadlineNs;
  private boolean stopped;
  private boolean skippedExpiredEvents;
  private boolean skippedLostEvents;

  /**
   * @param step 1 or -1
   * @param fromMs the scan may skip the events that were recorded earlier
   */
  EventScan(OwnedRecording recording, long firstNumber, int step, long fromMs, Visitor visitor) {
    this.recording = recording;
    this.step = step;
    this.fromMs = fromMs;
    this.visitor = visitor;
    RecordStream stream = recording.graph().getRecording().getEvents();
    segments = recording.getCatalog().listSegments(Segment.Kind.EVENTS);
    batches = stream.listBatches();
    lastNumber = stream.getLastNumber();
    nextNumber = firstNumber;
  }

  /** Returns the number of the last event that was visited or skipped. */
  long getPosition() {
    return nextNumber - step;
  }

  boolean hasMore() {
    return nextNumber >= 1 && nextNumber <= lastNumber;
  }

  /** Returns whether it has skipped events that precede the oldest retained one. */
  boolean hasSkippedExpiredEvents() {
    return skippedExpiredEvents;
  }

  boolean hasSkippedLostEvents() {
    return skippedLostEvents;
  }

  /** The scan ends with the first job that finishes after {@code endNs}. */
  CompletableFuture<EventScan> start(long endNs) {
    deadlineNs = endNs;
    startNextJob(true);
    return result;
  }

  private void startNextJob(boolean succeeded) {
    if (!succeeded) {
      result.completeExceptionally(new AdminException("a segment of events is being fetched"));
      return;
    }
    while (hasMore() && !stopped) {
      if (!batches.isEmpty() && nextNumber >= batches.getFirst().firstNumber()) {
        runJob(opener -> readBatches());
        return;
      }
      Segment segment =
          segments.stream().filter(each -> each.lastBatch() >= nextNumber).findFirst().orElse(null);
      if (segment == null || segment.firstBatch() > nextNumber) {
        skippedExpiredEvents = true;
        long unsealedNumber = batches.isEmpty() ? lastNumber + 1 : batches.getFirst().firstNumber();
        nextNumber = step < 0 ? 0 : segment == null ? unsealedNumber : segment.firstBatch();
      } else if (segment.maxSavedMs() < fromMs) {
        nextNumber = step < 0 ? 0 : segment.lastBatch() + 1;
      } else if (segment.lost()) {
        skippedLostEvents = true;
        nextNumber = step < 0 ? segment.firstBatch() - 1 : segment.lastBatch() + 1;
      } else if (recording.history().prepareSegment(segment)) {
        runJob(opener -> readSegment(opener, segment));
        return;
      } else {
        startNextJob(false);
        return;
      }
    }
    result.complete(this);
  }

  private void runJob(Consumer<SegmentOpener> job) {
    recording
        .queue()
        .runSearch(
            job,
            succeeded -> {
              stopped |= recording.loop().getNowNs() >= deadlineNs;
              startNextJob(succeeded);
            });
  }

  private void readBatches() {
    long firstNumber = nextNumber;
    for (RecordStream.Batch batch : step > 0 ? batches : batches.reversed()) {
      if (stopped || Math.abs(nextNumber - firstNumber) >= JOB_ROW_COUNT) {
        return;
      }
      if (nextNumber >= batch.firstNumber() && nextNumber <= batch.getLastNumber()) {
        if (batch.savedMs() < fromMs) {
          nextNumber = step < 0 ? 0 : batch.getLastNumber() + 1;
        } else {
          batch.readRows(rows.clear());
          visitRows();
        }
      }
    }
  }

  private void readSegment(SegmentOpener opener, Segment segment) {
    var reader = opener.openSegment(segment);
    for (int remaining = JOB_ROW_COUNT >> EventRows.SERIES_SHIFT;
        remaining > 0
            && !stopped
            && nextNumber >= segment.firstBatch()
            && nextNumber <= segment.lastBatch();
        remaining--) {
      RowSource source = reader.openSeries(nextNumber >> EventRows.SERIES_SHIFT);
      rows.clear();
      while (source.readRows(rows)) {
        assert rows.getCount() <= 1 << EventRows.SERIES_SHIFT;
      }
      visitRows();
    }
  }

  /** {@link #rows} has consecutive numbers, among them {@link #nextNumber}. */
  private void visitRows() {
    for (int row = (int) (nextNumber - rows.get(0, EventRows.NUMBER));
        row >= 0 && row < rows.getCount();
        row += step) {
      assert rows.get(row, EventRows.NUMBER) == nextNumber;
      if (!visitor.visitEvent(rows, row)) {
        stopped = true;
        return;
      }
      nextNumber += step;
    }
  }
}
