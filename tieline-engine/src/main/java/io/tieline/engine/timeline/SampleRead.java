package io.tieline.engine.timeline;

import io.tieline.engine.recording.EventRows;
import io.tieline.engine.recording.RecordStream;
import io.tieline.engine.recording.SampleRows;
import io.tieline.engine.timeline.SampleSeries.Summary;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.RowSource;
import io.tieline.store.Rows;
import io.tieline.store.Segment;
import io.tieline.store.file.SegmentOpener;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads one partition's samples of a view, outside the loop, with one step for each segment. */
final class SampleRead {
  static final OwnerCalls.Method METHOD =
      new OwnerCalls.Method(
          "partition.samples",
          false,
          (recording, _, request) -> new SampleRead(recording, request).start());

  /** The steps that run without a wait for the loop, which may be busy. */
  private static final int JOB_STEP_COUNT = 16;

  private static final ViewStatus[] STATUSES = ViewStatus.values();

  private final OwnedRecording recording;
  private final SampleRequest request;
  private final long series;
  private final SampleSeries samples;
  private final List<RecordStream.Batch> batches;
  private final ArrayDeque<Segment> segments = new ArrayDeque<>();
  private final Rows rows = new Rows();
  private final WireWriter reply = new WireWriter();
  private final CompletableFuture<WireWriter> result = new CompletableFuture<>();
  private final long deadlineNs;
  private int stepCount;

  private SampleRead(OwnedRecording recording, WireReader input) {
    this.recording = recording;
    deadlineNs = recording.loop().getNowNs() + OwnerCalls.TIMEOUT_NS;
    request = SampleRequest.read(input);
    series = EventRows.computeKey(request.view().toString());
    samples = new SampleSeries(SampleRequest.roundStepMs(request.stepMs(), SampleRows.INTERVAL_MS));
    RecordStream stream = recording.graph().getRecording().getSamples();
    samples.retainedFromUnixMs = stream.computeRetainedFromMs(recording.getCatalog());
    batches = stream.listBatches();
    samples.ownerUnixMs = recording.graph().getWallClockMs();
    long maxStepMs = SampleRequest.roundStepMs(request.stepMs(), SampleRows.LEAF_INTERVAL_MS);
    for (Segment segment : recording.getCatalog().listSegments(Segment.Kind.SAMPLES)) {
      if (!segment.lost()
          && segment.maxSavedMs() + maxStepMs > request.fromUnixMs()
          && segment.minSavedMs() - maxStepMs <= request.toUnixMs()) {
        segments.add(segment);
      }
    }
  }

  private CompletableFuture<WireWriter> start() {
    if (prepareSegments()) {
      recording.queue().runFirstJob(this::runStep, this::finishJob);
    }
    return result;
  }

  /** Returns false, and fails the read, unless this node has the files of all unread segments. */
  private boolean prepareSegments() {
    boolean available = true;
    for (Segment segment : segments) {
      available &= recording.history().prepareSegment(segment);
    }
    if (!available) {
      result.completeExceptionally(new AdminException("a segment of samples is being fetched"));
    }
    return available;
  }

  private void finishJob(boolean succeeded) {
    if (reply.getLength() > 0) {
      result.complete(reply);
    } else if (succeeded && recording.loop().getNowNs() < deadlineNs) {
      recording.queue().runLaterJob(this::runStep, deadlineNs, this::finishJob);
    } else if (prepareSegments()) {
      result.completeExceptionally(new AdminException("the read of samples has timed out"));
    }
  }

  /** Returns whether the job has ended. */
  private boolean runStep(SegmentOpener opener) {
    if (segments.isEmpty()) {
      readBatches();
      return true;
    }
    for (RowSource source = opener.openSegment(segments.element()).openSeries(series);
        source.readRows(rows.clear()); ) {
      addRows();
    }
    segments.remove();
    return ++stepCount % JOB_STEP_COUNT == 0;
  }

  private void readBatches() {
    for (RecordStream.Batch batch : batches) {
      batch.readRows(rows.clear());
      addRows();
    }
    samples.write(reply);
  }

  private void addRows() {
    int field = request.field();
    for (int row = 0; row < rows.getCount(); row++) {
      long startMs = rows.get(row, SampleRows.START);
      long durationMs = rows.get(row, SampleRows.END) - startMs;
      if (rows.getSeries(row) == series && request.selectsInterval(startMs, durationMs)) {
        ViewStatus status = STATUSES[(int) rows.get(row, SampleRows.STATUS)];
        long mean = rows.get(row, SampleRows.getMeanColumn(field));
        samples.addInterval(
            startMs,
            mean == Rows.ABSENT
                ? Summary.createEmpty(durationMs, status)
                : new Summary(
                    durationMs,
                    status,
                    durationMs,
                    SampleRows.getMinimum(rows, row, field),
                    (double) mean,
                    SampleRows.getMaximum(rows, row, field)));
      }
    }
  }
}
