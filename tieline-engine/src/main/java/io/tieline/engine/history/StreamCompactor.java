package io.tieline.engine.history;

import io.tieline.engine.recording.RecordStream;
import io.tieline.engine.recording.Recording;
import io.tieline.raft.Replica;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.store.CatalogEdit;
import io.tieline.store.MergePolicy;
import io.tieline.store.Segment;
import io.tieline.store.SegmentCatalog;
import io.tieline.store.file.SegmentFiles;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An owner's jobs on the segments of events and samples, one at a time: seals, expiry and merges.
 */
final class StreamCompactor {
  private static final long INTERVAL_NS = 1_000_000_000;
  private static final long EVENT_RETENTION_MS = TimeUnit.DAYS.toMillis(400);
  private static final long SAMPLE_RETENTION_MS = TimeUnit.DAYS.toMillis(35);

  /** A merge of events fills at most an eighth of this fraction of the replica's share. */
  private static final int EVENT_SHARE_DIVISOR = 4;

  private static final int SAMPLE_SHARE_DIVISOR = 8;

  /** Bounds the unsealed rows, which each checkpoint repeats. */
  private static final int MAX_UNSEALED_BYTES = 256 << 10;

  private static final int MAX_UNSEALED_AGE_MS = 600_000;
  private static final int MAX_SEAL_BYTES = 2 << 20;
  private static final long MAX_SEGMENT_BYTES = 32 << 20;
  private static final int FAN_IN = 8;

  private final HistoryService service;
  private final EventLoop loop;
  private final SegmentFiles files;
  private final Replica replica;
  private final PartitionHistory history;
  private final EditPublisher publisher;
  private final VoterReports reports;
  private final Timer timer;
  private boolean running;

  StreamCompactor(
      HistoryService service,
      Replica replica,
      PartitionHistory history,
      EditPublisher publisher,
      VoterReports reports) {
    this.service = service;
    this.replica = replica;
    this.history = history;
    this.publisher = publisher;
    this.reports = reports;
    loop = service.loop;
    files = service.getFiles();
    timer = loop.createTimer(this::startNextJob);
    timer.scheduleBy(loop.getNowNs() + INTERVAL_NS);
  }

  private void startNextJob() {
    if (publisher.isClosed()) {
      return;
    }
    timer.scheduleBy((loop.getNowNs() / INTERVAL_NS + 1) * INTERVAL_NS);
    Recording recording = history.host.findRecording();
    if (recording != null && !running) {
      running =
          sealRows(recording.getEvents())
              || sealRows(recording.getSamples())
              || compactSegments(Segment.Kind.EVENTS, EVENT_RETENTION_MS, EVENT_SHARE_DIVISOR)
              || compactSegments(Segment.Kind.SAMPLES, SAMPLE_RETENTION_MS, SAMPLE_SHARE_DIVISOR);
    }
  }

  private boolean sealRows(RecordStream stream) {
    List<RecordStream.Batch> batches = stream.listBatches();
    if (batches.isEmpty()
        || (stream.getUnsealedBytes() < loop.varyConstant(MAX_UNSEALED_BYTES, 100, 10_000)
            && replica.getMedianWallClockMs() - batches.getFirst().savedMs()
                < MAX_UNSEALED_AGE_MS)) {
      return false;
    }
    int count = 0;
    for (int remainingBytes = MAX_SEAL_BYTES;
        remainingBytes > 0 && count < batches.size();
        count++) {
      remainingBytes -= batches.get(count).bytes().length;
    }
    List<RecordStream.Batch> sealed = batches.subList(0, count);
    files.buildSegment(
        new Segment.Origin(
            replica.getGroupId(),
            stream.getKind(),
            0,
            sealed.getFirst().firstNumber(),
            sealed.getLast().getLastNumber()),
        _ -> RecordStream.openSegmentRows(sealed),
        built -> publishReplacement(List.of(), built));
    return true;
  }

  private boolean compactSegments(Segment.Kind kind, long retentionMs, int shareDivisor) {
    SegmentCatalog catalog = history.getState().getCatalog();
    List<Long> expiringIds = listExpiringIds(catalog.listSegments(kind), retentionMs);
    if (!expiringIds.isEmpty()) {
      publisher.publishEdit(new CatalogEdit(expiringIds, List.of(), 0), this::finishJob);
      return true;
    }
    long shareBytes =
        files.getInventory().getLimitBytes() / service.getReplicaCount() / shareDivisor;
    MergePolicy policy =
        new MergePolicy(
            loop.varyConstant(FAN_IN, 2, 4),
            Math.min(MAX_SEGMENT_BYTES, shareBytes / FAN_IN),
            retentionMs / Compactor.SPANS_PER_RETENTION);
    List<Segment> inputs = policy.selectInputs(catalog, kind, files::hasFile);
    if (!inputs.isEmpty()) {
      files.mergeSegments(inputs, merged -> publishReplacement(inputs, merged));
    }
    return !inputs.isEmpty();
  }

  /** Returns a prefix of {@code segments}, so that the remaining rows have no gap. */
  private List<Long> listExpiringIds(List<Segment> segments, long retentionMs) {
    long cutoffMs = replica.getMajorityWallClockMs() - retentionMs;
    List<Long> ids = new ArrayList<>();
    for (Segment segment : segments) {
      if (segment.maxSavedMs() > cutoffMs
          && (segment.maxSavedMs() > reports.getExpiryCutoffMs(segment.kind())
              || segment.equals(segments.getLast()))) {
        break;
      }
      if (segment.maxSavedMs() > cutoffMs) {
        reports.warnOfEarlyExpiry(segment);
      }
      ids.add(segment.id());
    }
    return ids;
  }

  private void publishReplacement(List<Segment> inputs, @Nullable Segment built) {
    if (built == null) {
      finishJob(false);
    } else {
      publisher.publishEdit(CatalogEdit.createReplacement(inputs, built), this::finishJob);
    }
  }

  private void finishJob(boolean succeeded) {
    running = false;
    if (succeeded) {
      timer.scheduleBy(loop.getNowNs());
    }
  }
}
