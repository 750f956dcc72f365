package io.tieline.engine.history;

import io.tieline.protocol.admin.AdminException;
import io.tieline.store.BatchIndex;
import io.tieline.store.RowBatch;
import io.tieline.store.RowMerger;
import io.tieline.store.RowPacker;
import io.tieline.store.RowSorter;
import io.tieline.store.RowSource;
import io.tieline.store.Rows;
import io.tieline.store.Segment;
import io.tieline.store.file.SegmentOpener;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Adds the recent readings of frozen sources to their {@link HistoryReference}s, on the origin's
 * owner. The destination commits them in one entry with the states, so no state counts a reading
 * that a takeover of the origin would lose.
 */
final class RecentReadingExport {
  /** The period beyond the standby's lag, which covers a takeover from a recent backup. */
  private static final int MAX_MARGIN_MS = 30_000;

  /**
   * Limits the product of a partition's departing sources and their period beyond the standby's
   * lag.
   */
  private static final long MAX_MARGIN_SOURCE_MS = 20_000_000;

  /** The same for the lag, since the destination holds the readings in memory. */
  private static final int MAX_LAG_SOURCE_S = 4_000_000;

  /** The clocks of the node and of the log may differ by this much without a cache miss. */
  private static final long CLOCK_TOLERANCE_MS = 1_000;

  /** With the limit on one source, this keeps the result within a log entry. */
  private static final int MAX_RESULT_BYTES = 512 << 10;

  private static final int MAX_SOURCE_BYTES = 512 << 10;
  private static final int MAX_SOURCE_ROW_COUNT = 1 << 17;

  /**
   * One source.
   *
   * @param part its readings in this partition
   * @param older says where those up to its {@code includedAfterMs} are
   */
  private record Source(
      HistoryReference complete, HistoryReference.Part part, HistoryReference older) {}

  private final HistoryService service;
  private final PartitionHistory history;
  private final ReadingHistory state;
  private final DepartingReadings departing;
  private final long requiredAfterMs;
  private final long periodMs;
  private final List<Source> sources = new ArrayList<>();
  private final List<Segment> segments;
  private final long nowMs;

  RecentReadingExport(
      HistoryService service,
      PartitionHistory history,
      long standbyLagMs,
      DepartingReadings departing) {
    this.departing = departing;
    this.service = service;
    this.history = history;
    state = history.getState();
    segments = state.getCatalog().listPrimarySegments();
    nowMs = Math.min(state.freezeIds.getLastTimeMs(), service.loop.getWallClockMs());
    requiredAfterMs = nowMs - limitLagMs(service, standbyLagMs, departing.getSourceCount());
    periodMs = computePeriodMs(service, standbyLagMs, departing.getSourceCount());
  }

  private static long limitLagMs(HistoryService service, long standbyLagMs, int sourceCount) {
    long maxSourceS = service.loop.varyConstant(MAX_LAG_SOURCE_S, 100_000, MAX_LAG_SOURCE_S);
    return Math.min(standbyLagMs, 1_000 * maxSourceS / Math.max(1, sourceCount));
  }

  private static long computePeriodMs(HistoryService service, long standbyLagMs, int sourceCount) {
    return limitLagMs(service, standbyLagMs, sourceCount)
        + Math.min(MAX_MARGIN_MS, MAX_MARGIN_SOURCE_MS / Math.max(1, sourceCount));
  }

  /** Returns the saved time after which a later export will probably include readings. */
  static long estimateStartMs(HistoryService service, long standbyLagMs, int sourceCount) {
    return service.loop.getWallClockMs()
        - computePeriodMs(service, standbyLagMs, sourceCount)
        - CLOCK_TOLERANCE_MS;
  }

  /** Implements {@link PartitionHistory#includeRecentReadings}. */
  CompletableFuture<List<HistoryReference>> readReadings(
      List<HistoryReference> references, BatchIndex index) {
    long readableAfterMs = RemoteRange.NO_TIME;
    for (Segment segment : segments) {
      if (segment.kind() == Segment.Kind.ROWS
          && (segment.lost() || !service.getFiles().hasFile(segment))) {
        if (!segment.lost() && segment.maxSavedMs() > requiredAfterMs) {
          history.repairer.demandSegment(segment);
          return CompletableFuture.failedFuture(
              new AdminException("the owner is fetching " + segment.getFileName()));
        }
        readableAfterMs = Math.max(readableAfterMs, segment.maxSavedMs());
      }
    }
    selectRanges(references, readableAfterMs);
    List<RowBatch> batches = state.listUnsealedBatches();
    List<HistoryReference> results = new ArrayList<>();
    CompletableFuture<List<HistoryReference>> future = new CompletableFuture<>();
    service
        .getFiles()
        .runSearch(
            opener -> {
              index.updateBatches(batches);
              RowPacker packer = new RowPacker();
              for (int bytes = 0; results.size() < sources.size() && bytes < MAX_RESULT_BYTES; ) {
                Source source = sources.get(results.size());
                results.add(packRows(source, readRows(source, index, opener), packer));
                bytes += results.getLast().readings.getByteCount();
              }
            },
            succeeded -> {
              if (succeeded) {
                future.complete(results);
              } else {
                future.completeExceptionally(new AdminException("a recent segment is corrupt"));
              }
            });
    return future;
  }

  private void selectRanges(List<HistoryReference> references, long readableAfterMs) {
    long unsealedFromMs = state.findUnsealedFromMs();
    long afterMs =
        Math.max(Math.max(0, readableAfterMs), Math.min(nowMs - periodMs, unsealedFromMs - 1));
    SealLog.Seal seal = state.seals.findCoveringSeal(afterMs);
    boolean hasOlderSegments =
        state.getCatalog().retainedFromMs() > 0
            || segments.stream()
                .anyMatch(segment ->
                    segment.kind() != Segment.Kind.ROWS || segment.minSavedMs() <= afterMs);
    for (HistoryReference complete : references) {
      HistoryReference.Part part = complete.parts.getLast();
      HistoryReference arrival = state.seals.findLaterArrival(part.series(), seal);
      HistoryReference older;
      if (arrival != null
          && arrival.includedAfterMs != HistoryReference.NONE_INCLUDED_MS
          && arrival.includedAfterMs >= Math.max(readableAfterMs, afterMs - periodMs)
          && arrival.includedAfterMs >= state.getCatalog().retainedFromMs() - 1) {
        // The standby may lack the import, so the former partitions remain the older readings'
        // source.
        older = arrival.withIncludedAfter(Math.min(arrival.includedAfterMs, afterMs));
      } else if (arrival == null && !hasOlderSegments) {
        older = complete.withoutLastPart(afterMs);
      } else {
        boolean covered = arrival == null && afterMs < unsealedFromMs;
        older = complete.withLastPartThrough(afterMs, covered ? seal.id() : SealLog.UNKNOWN_ID);
      }
      sources.add(new Source(complete, part, older));
    }
  }

  /** Returns the source's distinct recent rows; only the last ones if they exceed the limit. */
  private Rows readRows(Source source, BatchIndex index, SegmentOpener opener) {
    long series = source.part().series();
    long afterMs = source.older().includedAfterMs;
    Rows unsealed = new Rows();
    index.readSeries(series, (_, _) -> true, unsealed);
    List<RowSource> inputs = new ArrayList<>(List.of(new RowSorter(unsealed)));
    for (Segment segment : segments) {
      if (segment.kind() == Segment.Kind.ROWS && segment.maxSavedMs() > afterMs) {
        inputs.add(departing.openSeries(segment, series, afterMs, opener));
      }
    }
    RowSource merged = new RowMerger(inputs);
    Rows rows = new Rows();
    for (Rows chunk = new Rows(); merged.readRows(chunk.clear()); ) {
      for (int row = 0; row < chunk.getCount(); row++) {
        if (chunk.get(row, Rows.SAVED) > afterMs
            && (rows.getCount() == 0 || rows.compareRow(rows.getCount() - 1, chunk, row) != 0)) {
          rows.addRows(chunk, row, row + 1);
        }
      }
      if (rows.getCount() > 2 * MAX_SOURCE_ROW_COUNT) {
        Rows lastRows = new Rows();
        lastRows.addRows(rows, rows.getCount() - MAX_SOURCE_ROW_COUNT - 1, rows.getCount());
        rows = lastRows;
      }
    }
    return rows;
  }

  /** Leaves the oldest rows to the import if the source exceeds a limit. */
  private HistoryReference packRows(Source source, Rows rows, RowPacker packer) {
    int start = Math.max(0, rows.getCount() - MAX_SOURCE_ROW_COUNT);
    MovedBatch readings = MovedBatch.create(packer, rows, start);
    while (readings.getByteCount() > MAX_SOURCE_BYTES) {
      start = Math.ceilDiv(start + rows.getCount(), 2);
      readings = MovedBatch.create(packer, rows, start);
    }
    HistoryReference older =
        start == 0
            ? source.older()
            : source
                .complete()
                .withLastPartThrough(rows.get(start - 1, Rows.SAVED), SealLog.UNKNOWN_ID);
    // A further move judges by this time whether it can include the same readings again.
    long includedAfterMs =
        Math.max(
            older.includedAfterMs,
            start < rows.getCount() ? rows.get(start, Rows.SAVED) - 1 : nowMs);
    return new HistoryReference(
        older.parts, source.complete().hasFastClock, includedAfterMs, readings);
  }
}
