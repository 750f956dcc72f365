package io.tieline.engine.history;

import io.tieline.raft.Replica;
import io.tieline.runtime.Timer;
import io.tieline.store.CatalogEdit;
import io.tieline.store.MergePolicy;
import io.tieline.store.Segment;
import io.tieline.store.SegmentCatalog;
import io.tieline.store.TimeRanges;
import io.tieline.store.file.SegmentFiles;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An owner's long jobs on its segments, one at a time: expiry, merges, and records of losses. */
final class Compactor {
  private static final long INTERVAL_NS = 1_000_000_000;
  private static final int FAN_IN = 8;

  /** After this many seal intervals a standby has copied a segment, and can repeat its merge. */
  private static final int MERGE_DELAY_INTERVALS = 2;

  private static final int MAX_EXPIRING_COUNT = 32;
  private static final long USUAL_SEGMENT_LIMIT_BYTES = 32 << 20;
  private static final long MAX_SEGMENT_LIMIT_BYTES = 1 << 30;

  /**
   * Segments grow beyond the usual limit, so that a partition has about this many full ones at
   * most.
   */
  private static final int TARGET_SEGMENT_COUNT = 1024;

  /**
   * A replica's share of the node's limit holds at least this many segments, as they expire whole.
   */
  private static final int MIN_SEGMENTS_PER_SHARE = 3;

  /** The output of a merge must fit between the expiry threshold and the limit. */
  private static final int MIN_SEGMENTS_PER_NODE = 8;

  /** A merge postpones the expiry of a reading by at most this fraction of the retention period. */
  static final int SPANS_PER_RETENTION = 32;

  private final HistoryService service;
  private final SegmentFiles files;
  private final Replica replica;
  private final Supplier<ReadingHistory> stateSupplier;
  private final IntPredicate hasSource;
  private final EditPublisher publisher;
  private final SegmentRepairer repairer;
  private final VoterReports reports;
  private final ResendFilter resendFilter;
  private final Timer timer;
  private boolean running;

  Compactor(
      HistoryService service,
      Replica replica,
      Supplier<ReadingHistory> stateSupplier,
      IntPredicate hasSource,
      EditPublisher publisher,
      SegmentRepairer repairer,
      VoterReports reports,
      ResendFilter resendFilter) {
    this.service = service;
    this.replica = replica;
    this.stateSupplier = stateSupplier;
    this.hasSource = hasSource;
    this.publisher = publisher;
    this.repairer = repairer;
    this.reports = reports;
    files = service.getFiles();
    this.resendFilter = resendFilter;
    timer = service.loop.createTimer(this::startNextJob);
    timer.scheduleBy(service.loop.getNowNs() + INTERVAL_NS);
  }

  private void startNextJob() {
    if (publisher.isClosed()) {
      return;
    }
    timer.scheduleBy(service.loop.getNowNs() + INTERVAL_NS);
    SegmentCatalog catalog = stateSupplier.get().getCatalog();
    if (!catalog.segments().isEmpty() || !reports.haveVotersReceivedLimits()) {
      reports.pollVoters();
    }
    if (!catalog.segments().isEmpty()) {
      running =
          running
              || restoreFoundSegment(catalog)
              || expireSegments(catalog)
              || mergeSegments(catalog);
    }
  }

  private void finishJob(boolean succeeded) {
    running = false;
    if (succeeded) {
      timer.scheduleBy(service.loop.getNowNs());
    }
  }

  /** Logs that no node has the file. Listings then stop waiting for it. */
  void recordLoss(Segment segment) {
    publisher.publishEdit(
        CatalogEdit.createReplacement(List.of(segment), segment.withLost(true)),
        accepted -> {
          if (accepted) {
            service
                .loop
                .getLog()
                .logWarning(
                    "partition %d: no node has an intact copy of %s with %d rows; it counts as lost until one is found"
                        .formatted(
                            replica.getGroupId(), segment.getFileName(), segment.rowCount()));
          }
        });
  }

  /** From the moment that the owner has the file, look-ups let no further resend be stored. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private boolean restoreFoundSegment(SegmentCatalog catalog) {
    for (Segment segment : catalog.segments()) {
      if (!segment.lost() || !files.hasFile(segment)) {
        continue;
      }
      if (segment.kind() != Segment.Kind.ROWS) {
        publisher.publishEdit(createRestoreEdit(segment, segment), this::finishJob);
        return true;
      }
      if (resendFilter.prepareFilter(segment)) {
        resendFilter
            .publishFilteredSegment(segment, filtered -> createRestoreEdit(segment, filtered))
            .thenAccept(this::finishJob);
        return true;
      }
    }
    return false;
  }

  private static CatalogEdit createRestoreEdit(Segment lost, Segment filtered) {
    return filtered.rowCount() == 0
        ? new CatalogEdit(List.of(lost.id()), List.of(), 0)
        : CatalogEdit.createReplacement(
            List.of(lost),
            filtered.rowCount() == lost.rowCount() ? lost.withLost(false) : filtered);
  }

  private boolean mergeSegments(SegmentCatalog catalog) {
    long totalBytes = catalog.segments().stream().mapToLong(Segment::byteCount).sum();
    int minSegmentCount =
        Math.max(MIN_SEGMENTS_PER_NODE, MIN_SEGMENTS_PER_SHARE * service.getReplicaCount());
    long maxBytes =
        Math.min(
            files.getInventory().getLimitBytes() / minSegmentCount,
            Math.clamp(
                2 * totalBytes / TARGET_SEGMENT_COUNT,
                USUAL_SEGMENT_LIMIT_BYTES,
                MAX_SEGMENT_LIMIT_BYTES));
    MergePolicy policy =
        new MergePolicy(
            service.loop.varyConstant(FAN_IN, 2, 4),
            maxBytes,
            service.getRetentionMs() / SPANS_PER_RETENTION);
    long maxSavedMs =
        replica.getMedianWallClockMs() - MERGE_DELAY_INTERVALS * Sealer.getIntervalMs(service.loop);
    List<Segment> inputs =
        policy.selectInputs(
            catalog, segment -> segment.maxSavedMs() <= maxSavedMs && files.hasFile(segment));
    if (!inputs.isEmpty()) {
      files.mergeSegments(
          inputs,
          merged ->
              publishResult(merged, segment -> CatalogEdit.createReplacement(inputs, segment)));
    }
    return !inputs.isEmpty();
  }

  /** Replaces the segments that are due, and all deleted ranges, by one new segment of ranges. */
  private boolean expireSegments(SegmentCatalog catalog) {
    long retentionCutoffMs = replica.getMajorityWallClockMs() - service.getRetentionMs();
    long cutoffMs = Math.max(retentionCutoffMs, reports.getExpiryCutoffMs(Segment.Kind.ROWS));
    List<Segment> expiring = new ArrayList<>();
    List<Segment> ranges = new ArrayList<>();
    for (Segment segment : catalog.listPrimarySegments()) {
      List<Segment> inputs = segment.kind() == Segment.Kind.ROWS ? expiring : ranges;
      if ((segment.kind() == Segment.Kind.ROWS && segment.maxSavedMs() > cutoffMs)
          || inputs.size() == MAX_EXPIRING_COUNT) {
        continue;
      }
      // A lost segment that may return stays listed, because its expiry would make the loss final.
      if (segment.lost() ? stateSupplier.get().isLossFinal(segment) : files.hasFile(segment)) {
        inputs.add(segment);
      } else {
        repairer.demandSegment(segment);
      }
    }
    // Each import can bring a segment of ranges.
    if (expiring.isEmpty() && ranges.size() < FAN_IN) {
      return false;
    }
    expiring.stream()
        .filter(segment -> segment.maxSavedMs() > retentionCutoffMs)
        .reduce((_, later) -> later)
        .ifPresent(reports::warnOfEarlyExpiry);
    expiring.forEach(segment -> files.getInventory().pinFile(segment.getName()));
    LongPredicate obsoleteSeries = stateSupplier.get().shareObsoleteSeries(hasSource);
    long deletedBeforeMs = Math.max(catalog.expiredBeforeMs(), computeExpiredBeforeMs(expiring));
    files.buildSegment(
        Segment.Origin.createUnnumbered(replica.getGroupId(), Segment.Kind.DELETED_RANGES),
        opener ->
            new DeletedRangeBuilder(
                opener.mergeRows(omitLost(ranges)),
                opener.mergeRows(omitLost(expiring)),
                deletedBeforeMs,
                obsoleteSeries),
        built -> publishResult(built, segment -> createExpiryEdit(expiring, ranges, segment)));
    return true;
  }

  private static List<Segment> omitLost(List<Segment> segments) {
    return segments.stream().filter(segment -> !segment.lost()).toList();
  }

  private CatalogEdit createExpiryEdit(
      List<Segment> expiring, List<Segment> formerRanges, Segment newRanges) {
    List<Segment> removed = Stream.concat(expiring.stream(), formerRanges.stream()).toList();
    List<Segment> added = new ArrayList<>(List.of(newRanges));
    List<Segment> lost = removed.stream().filter(Segment::lost).toList();
    if (!lost.isEmpty()) {
      long expiredBeforeMs = stateSupplier.get().getCatalog().expiredBeforeMs();
      added.add(
          Segment.createUnknownRanges(
              replica.getGroupId(),
              service.loop.getRandom().nextLong(),
              lost.stream()
                  .mapToLong(
                      segment -> segment.hasSavedTimes() ? segment.maxSavedMs() : expiredBeforeMs)
                  .reduce(0, Math::max),
              lost.stream()
                  .map(Segment::timestamps)
                  .reduce(TimeRanges.EMPTY, TimeRanges::withRanges)));
    }
    return new CatalogEdit(
        removed.stream().map(Segment::id).toList(), added, computeExpiredBeforeMs(expiring));
  }

  private static long computeExpiredBeforeMs(List<Segment> expiring) {
    return expiring.isEmpty() ? 0 : expiring.getLast().maxSavedMs() + 1;
  }

  private void publishResult(@Nullable Segment built, Function<Segment, CatalogEdit> editFactory) {
    if (built == null) {
      finishJob(false);
    } else {
      publisher.publishEdit(editFactory.apply(built), this::finishJob);
    }
  }
}
