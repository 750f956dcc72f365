package io.tieline.engine.history;

import io.tieline.engine.history.HistoryReference.Part;
import io.tieline.protocol.admin.AdminException;
import io.tieline.store.BatchIndex;
import io.tieline.store.RowBatch;
import io.tieline.store.RowMerger;
import io.tieline.store.RowPacker;
import io.tieline.store.RowSorter;
import io.tieline.store.RowSource;
import io.tieline.store.Rows;
import io.tieline.store.Segment;
import io.tieline.store.TimeRanges;
import io.tieline.store.file.SegmentOpener;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Adds the recent readings of frozen sources to their {@link HistoryReference}s, on the origin's
 * owner. The destination commits them in one entry with the states, so no state counts a reading
 * that a takeover of the origin would lose. If those readings exceed the {@link ExportBudget}, the
 * export fails until the standby has them.
 */
final class RecentReadingExport {
  /** The period beyond the standby's lag, which covers a takeover from a recent backup. */
  private static final int MAX_MARGIN_MS = 30_000;

  /**
   * Limits the product of a partition's departing sources and their period beyond the standby's
   * lag.
   */
  private static final long MAX_MARGIN_SOURCE_MS = 20_000_000;

  /** A longer lag of the standby is not read ahead, since the budget may end the export early. */
  private static final long MAX_PREFETCHED_LAG_MS = 60_000;

  /**
   * The standby may itself wait for the end of the change, if another partition of the site has
   * been recovered. This bound ends that cycle.
   */
  private static final long MAX_WAIT_MS = 60_000;

  /** The clocks of the node and of the log may differ by this much without a cache miss. */
  private static final long CLOCK_TOLERANCE_MS = 1_000;

  /** With the limit on one source, this keeps the result within a log entry. */
  private static final int MAX_RESULT_BYTES = 512 << 10;

  private static final int MAX_SOURCE_ROW_COUNT = 1 << 17;

  /** A job ends after the source with which it has read this many rows, well within a call. */
  private static final int MAX_JOB_ROW_COUNT = 750_000;

  /** Finding a series in a segment counts as reading this many rows. */
  private static final int SEEK_ROW_COUNT = 16;

  /** Limits the partitions from which a source that keeps moving imports the same readings. */
  private static final int MAX_REPEATED_PART_COUNT = 3;

  /**
   * Divides the readings of one source between {@code parts} and the rows that are included: those
   * of {@code segments} and of the unsealed batches that were saved after {@code afterMs}.
   */
  private record Selection(List<Part> parts, List<Segment> segments, long afterMs) {}

  /** {@code required} includes what the standby may lack, and {@code preferred} also the margin. */
  private record Source(HistoryReference complete, Selection preferred, Selection required) {}

  private final HistoryService service;
  private final PartitionHistory history;
  private final ReadingHistory state;
  private final DepartingReadings departing;
  private final List<Segment> segments;
  private final boolean standbyHasFreeze;
  private final boolean waitsForStandby;
  private final long requiredAfterMs;
  private final long preferredAfterMs;
  private final int maxJobRowCount;

  RecentReadingExport(
      HistoryService service,
      PartitionHistory history,
      ExportTiming timing,
      DepartingReadings departing) {
    this.departing = departing;
    this.service = service;
    this.history = history;
    state = history.getState();
    maxJobRowCount = service.loop.varyConstant(MAX_JOB_ROW_COUNT, 1_000, 10_000);
    segments = state.getCatalog().listPrimarySegments();
    long wallClockMs = service.loop.getWallClockMs();
    long freezeTimeMs = timing.frozen() ? state.freezeIds.getLastTimeMs() : wallClockMs;
    long frozenMs =
        timing.frozen()
            ? departing.measureFreezeAgeMs(state.freezeIds.getLastId(), service.loop.getNowNs())
            : 0;
    // A standby that has the freeze has every reading, whatever the wall clocks say.
    standbyHasFreeze = timing.standbyLagMs() <= frozenMs;
    waitsForStandby = timing.mayWait() && !standbyHasFreeze && frozenMs < MAX_WAIT_MS;
    requiredAfterMs = Math.min(freezeTimeMs + frozenMs, wallClockMs) - timing.standbyLagMs();
    preferredAfterMs =
        Math.max(0, Math.min(freezeTimeMs, wallClockMs) - timing.standbyLagMs())
            - computeMarginMs(departing.getSourceCount());
  }

  private static long computeMarginMs(int sourceCount) {
    return Math.min(MAX_MARGIN_MS, MAX_MARGIN_SOURCE_MS / Math.max(1, sourceCount));
  }

  /** Returns the saved time after which a later export will probably include readings. */
  static long estimateStartMs(HistoryService service, long standbyLagMs, int sourceCount) {
    return service.loop.getWallClockMs()
        - Math.min(standbyLagMs, MAX_PREFETCHED_LAG_MS)
        - computeMarginMs(sourceCount)
        - CLOCK_TOLERANCE_MS;
  }

  /** Implements {@link PartitionHistory#includeRecentReadings}. */
  CompletableFuture<List<HistoryReference>> readReadings(List<HistoryReference> references) {
    long readableAfterMs = 0;
    for (Segment segment : segments) {
      if (segment.kind() == Segment.Kind.ROWS && !isReadable(segment)) {
        if (!segment.lost()
            && segment.maxSavedMs() > requiredAfterMs
            && (waitsForStandby || segment.maxSavedMs() > service.getRecentFromMs())) {
          history.repairer.demandSegment(segment);
          return CompletableFuture.failedFuture(
              new AdminException("the owner is fetching " + segment.getFileName()));
        }
        readableAfterMs = Math.max(readableAfterMs, segment.maxSavedMs());
      }
    }
    long[] unboundedSeries =
        references.stream()
            .filter(HistoryReference::mayMatchCurrentReadings)
            .mapToLong(complete -> complete.parts.getLast().series())
            .toArray();
    Selector preferred = new Selector(preferredAfterMs, readableAfterMs, unboundedSeries);
    Selector required = new Selector(requiredAfterMs, readableAfterMs, unboundedSeries);
    // No selection can name the former partitions of a dropped arrival, so the standby must copy
    // it.
    if (waitsForStandby && state.seals.hasDroppedArrivalAfter(required.afterMs)) {
      return CompletableFuture.failedFuture(
          new AdminException("the standby lacks readings that earlier moves have imported"));
    }
    List<Source> sources =
        references.stream()
            .map(complete ->
                new Source(complete, preferred.selectRows(complete), required.selectRows(complete)))
            .toList();
    List<RowBatch> batches = state.listUnsealedBatches();
    List<HistoryReference> results = new ArrayList<>();
    CompletableFuture<List<HistoryReference>> future = new CompletableFuture<>();
    service
        .getFiles()
        .runExport(
            opener -> {
              new Packer(departing.indexBatches(batches), opener).packSources(sources, results);
            },
            succeeded -> {
              if (succeeded && !results.isEmpty()) {
                reportOmissions(results);
                future.complete(results);
              } else {
                future.completeExceptionally(
                    new AdminException(
                        succeeded
                            ? "the readings that the standby lacks exceed the budget of the move"
                            : "a recent segment is corrupt"));
              }
            });
    return future;
  }

  private void reportOmissions(List<HistoryReference> results) {
    List<HistoryReference> omissions =
        results.stream()
            .filter(result -> result.includedAfterMs == HistoryReference.NONE_INCLUDED_MS)
            .toList();
    if (!standbyHasFreeze && !omissions.isEmpty() && departing.markOmission()) {
      service
          .loop
          .getLog()
          .logWarning(
              "sources leave partition "
                  + omissions.getFirst().parts.getLast().range().partitionId()
                  + " without readings that its standby may lack; a takeover before their import"
                  + " would lose those until they are replayed");
    }
  }

  private boolean isReadable(Segment segment) {
    return !segment.lost() && service.getFiles().hasFile(segment);
  }

  /** Selects the rows that move with the states if a takeover keeps those up to a saved time. */
  private final class Selector {
    private final long afterMs;
    private final SealLog.Seal seal;
    private final long sealId;
    private final boolean hasOlderSegments;
    private final List<Segment> laterSegments;

    /** For the sources that {@link HistoryReference#mayMatchCurrentReadings}. */
    private final @Nullable TimeRanges olderTimestamps;

    /** The readable segments of the last sealed batches, without a gap, newest first. */
    private final List<Segment> lastSealedSegments = new ArrayList<>();

    /** The first batch of those. */
    private long readableBatch = state.getCatalog().lastSealedBatch() + 1;

    Selector(long timeMs, long readableAfterMs, long[] unboundedSeries) {
      long unsealedFromMs = state.findUnsealedFromMs();
      afterMs = Math.max(readableAfterMs, Math.min(timeMs, unsealedFromMs - 1));
      seal = state.seals.findCoveringSeal(afterMs);
      sealId = afterMs < unsealedFromMs ? seal.id() : SealLog.UNKNOWN_ID;
      hasOlderSegments =
          state.getCatalog().retainedFromMs() > 0
              || segments.stream()
                  .anyMatch(segment ->
                      segment.kind() != Segment.Kind.ROWS || segment.minSavedMs() <= afterMs);
      olderTimestamps =
          unboundedSeries.length == 0
              ? null
              : state.findTimestamps(unboundedSeries, RemoteRange.NO_TIME, afterMs);
      List<Segment> rowSegments = state.getCatalog().listSegments(Segment.Kind.ROWS);
      laterSegments =
          rowSegments.stream().filter(segment -> segment.maxSavedMs() > afterMs).toList();
      for (Segment segment : rowSegments.reversed()) {
        if (segment.firstBatch() > 0
            && segment.lastBatch() == readableBatch - 1
            && isReadable(segment)) {
          lastSealedSegments.add(segment);
          readableBatch = segment.firstBatch();
        }
      }
    }

    Selection selectRows(HistoryReference complete) {
      Part own = complete.parts.getLast();
      List<Part> pendingParts = complete.parts.subList(0, complete.parts.size() - 1);
      SealLog.Arrival arrival = state.seals.findLaterArrival(own.series(), seal);
      if (arrival == null) {
        return hasOlderSegments
            ? selectLaterRows(pendingParts, complete, sealId)
            : new Selection(pendingParts, laterSegments, afterMs);
      }
      // The standby may lack the import, so the former partitions remain the source of its rows.
      List<Part> formerParts = arrival.reference().parts;
      long firstBatch = arrival.firstBatch();
      if (firstBatch > seal.lastBatch() && firstBatch >= readableBatch) {
        // Batch numbers tell this partition's rows from the imported ones. Saved times cannot,
        // since they come from the clocks of several sites.
        return new Selection(
            formerParts,
            lastSealedSegments.stream()
                .takeWhile(segment -> segment.lastBatch() >= firstBatch)
                .toList(),
            RemoteRange.NO_TIME);
      }
      return firstBatch != SealLog.UNKNOWN_BATCH
              && firstBatch <= seal.lastBatch()
              && formerParts.size() <= MAX_REPEATED_PART_COUNT
          ? selectLaterRows(formerParts, complete, sealId)
          : selectLaterRows(pendingParts, complete, SealLog.UNKNOWN_ID);
    }

    private Selection selectLaterRows(
        List<Part> otherParts, HistoryReference complete, long ownSealId) {
      Part own = complete.parts.getLast();
      List<Part> parts = new ArrayList<>(otherParts);
      long throughMs = Math.min(afterMs, own.range().throughMs());
      RemoteRange range = own.range().withEnd(throughMs, ownSealId);
      if (complete.mayMatchCurrentReadings() && olderTimestamps != null) {
        range = range.withRemainder(throughMs, olderTimestamps);
      }
      parts.add(new Part(range, own.series(), own.bounds()));
      return new Selection(parts, laterSegments, afterMs);
    }
  }

  /** Reads and encodes the selected rows, in a disk job. */
  private final class Packer {
    private final RowPacker rowPacker = new RowPacker();
    private final BatchIndex index;
    private final SegmentOpener opener;
    private long readRowCount;

    Packer(BatchIndex index, SegmentOpener opener) {
      this.index = index;
      this.opener = opener;
    }

    /** Ends before a source that must wait for the standby. */
    void packSources(List<Source> sources, List<HistoryReference> results) {
      int byteCount = 0;
      for (Source source : sources) {
        boolean isFull = byteCount >= MAX_RESULT_BYTES || readRowCount >= maxJobRowCount;
        HistoryReference result = isFull ? null : packSource(source);
        if (result == null) {
          return;
        }
        results.add(result);
        byteCount += result.readings.getByteCount();
      }
    }

    private @Nullable HistoryReference packSource(Source source) {
      ExportBudget budget = departing.getBudget();
      long series = source.complete().parts.getLast().series();
      HistoryReference result = packRows(source, source.preferred(), budget.getShareBytes());
      long startRowCount = readRowCount;
      if (result == null) {
        int maxBytes =
            waitsForStandby || budget.mayDiscardRows()
                ? budget.getAvailableBytes(series)
                : budget.getShareBytes();
        result = packRows(source, source.required(), maxBytes);
      }
      if (result == null) {
        if (waitsForStandby) {
          return null;
        }
        budget.addDiscardedRows(readRowCount - startRowCount);
        return source.complete();
      }
      budget.reserveBytes(series, result.readings.getByteCount());
      return result;
    }

    /** Returns null if the rows exceed {@code maxBytes}, where each counts as at least a byte. */
    private @Nullable HistoryReference packRows(Source source, Selection selection, int maxBytes) {
      long series = source.complete().parts.getLast().series();
      Rows rows = readRows(series, selection, Math.min(maxBytes, MAX_SOURCE_ROW_COUNT));
      MovedBatch readings = rows == null ? null : MovedBatch.create(rowPacker, rows);
      return readings == null || readings.getByteCount() > maxBytes
          ? null
          : source
              .complete()
              .withReadings(selection.parts(), Math.max(0, selection.afterMs()), readings);
    }

    /**
     * Returns the distinct rows; null if more than {@code maxCount} are stored. Reads one segment
     * at a time, so that {@code maxCount} also limits how many it opens.
     */
    private @Nullable Rows readRows(long series, Selection selection, int maxCount) {
      Rows stored = new Rows();
      index.readSeries(series, (_, _) -> true, stored);
      List<RowSource> inputs = new ArrayList<>();
      Rows selected = new Rows();
      if (!addInput(new RowSorter(stored), selection.afterMs(), maxCount, selected, inputs)) {
        return null;
      }
      for (Segment segment : selection.segments().reversed()) {
        readRowCount += SEEK_ROW_COUNT;
        RowSource source = departing.openSeries(segment, series, selection.afterMs(), opener);
        if (!addInput(source, selection.afterMs(), maxCount, selected, inputs)) {
          return null;
        }
      }
      RowSource merged = new RowMerger(inputs);
      Rows rows = new Rows();
      for (Rows chunk = new Rows(); merged.readRows(chunk.clear()); ) {
        for (int row = 0; row < chunk.getCount(); row++) {
          if (rows.getCount() == 0 || rows.compareRow(rows.getCount() - 1, chunk, row) != 0) {
            rows.addRows(chunk, row, row + 1);
          }
        }
      }
      return rows;
    }

    /**
     * Appends the rows of {@code source} that were saved after {@code afterMs} to {@code selected},
     * and a source of them to {@code inputs}. Returns false once {@code selected} exceeds {@code
     * maxCount}.
     */
    private boolean addInput(
        RowSource source, long afterMs, int maxCount, Rows selected, List<RowSource> inputs) {
      int start = selected.getCount();
      for (Rows chunk = new Rows(); source.readRows(chunk.clear()); ) {
        readRowCount += chunk.getCount();
        for (int row = 0; row < chunk.getCount(); row++) {
          if (chunk.get(row, Rows.SAVED) > afterMs) {
            selected.addRows(chunk, row, row + 1);
          }
        }
        if (selected.getCount() > maxCount) {
          return false;
        }
      }
      int end = selected.getCount();
      inputs.add(
          new RowSource() {
            private int next = start;

            @Override
            public boolean readRows(Rows output) {
              int first = next;
              next = end;
              output.addRows(selected, first, end);
              return first < end;
            }
          });
      return true;
    }
  }
}
