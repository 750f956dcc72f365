package io.tieline.engine.history;

import io.tieline.store.BatchIndex;
import io.tieline.store.RowBatch;
import io.tieline.store.RowSource;
import io.tieline.store.Rows;
import io.tieline.store.Segment;
import io.tieline.store.file.SegmentOpener;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Caches the recent sealed readings of all sources that one change takes from a partition. Each
 * segment is read once, and most before the sources are frozen. Only the jobs of {@code
 * SegmentFiles.runExport} read rows.
 */
public final class DepartingReadings {
  /** Further segments are read for each source. */
  private static final int MAX_ROW_COUNT = 1 << 20;

  /** The rows of {@code series[i]} start at {@code starts[i]}. Both are empty beyond the limit. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Extract(Rows rows, int[] starts) {}

  private final long[] series;
  private final long afterMs;
  private final Map<Long, Extract> extractsBySegmentId = new HashMap<>();
  private final BatchIndex batchIndex = new BatchIndex();
  private final ExportBudget budget;
  private int freeRowCount;

  // Only the loop uses these.
  private long lastFreezeId = -1;
  private long freezeSeenNs;
  private boolean hasOmission;
  private @Nullable CompletableFuture<Boolean> prefetch;

  /** Holds the readings of the ascending {@code series} that were saved after {@code afterMs}. */
  DepartingReadings(HistoryService service, long[] series, long afterMs, int originCount) {
    this.series = series;
    this.afterMs = afterMs;
    budget = new ExportBudget(service.loop, originCount, series.length);
    freeRowCount = service.loop.varyConstant(MAX_ROW_COUNT, 16, 256);
  }

  /**
   * Runs {@code starter} once. A request that is repeated after its timeout waits for the same
   * prefetch, because a new one would time out too.
   */
  CompletableFuture<Boolean> joinPrefetch(Supplier<CompletableFuture<Boolean>> starter) {
    if (prefetch == null) {
      prefetch = starter.get();
    }
    return prefetch;
  }

  int getSourceCount() {
    return series.length;
  }

  ExportBudget getBudget() {
    return budget;
  }

  /** Returns the time since the first call with {@code freezeId}, which the freeze precedes. */
  long measureFreezeAgeMs(long freezeId, long nowNs) {
    if (freezeId != lastFreezeId) {
      lastFreezeId = freezeId;
      freezeSeenNs = nowNs;
    }
    return (nowNs - freezeSeenNs) / 1_000_000;
  }

  /** Records that readings have exceeded the budget, and returns whether they are the first. */
  boolean markOmission() {
    boolean isFirst = !hasOmission;
    hasOmission = true;
    return isFirst;
  }

  boolean isRecent(Segment segment) {
    return segment.kind() == Segment.Kind.ROWS && segment.maxSavedMs() > afterMs;
  }

  /** Returns an index of the unsealed {@code batches}, of which only the new ones are read. */
  BatchIndex indexBatches(List<RowBatch> batches) {
    batchIndex.updateBatches(batches);
    return batchIndex;
  }

  void loadSegment(Segment segment, SegmentOpener opener) {
    getExtract(segment, opener);
  }

  /** Returns at least the rows of {@code oneSeries} that were saved after {@code fromMs}. */
  RowSource openSeries(Segment segment, long oneSeries, long fromMs, SegmentOpener opener) {
    int index = Arrays.binarySearch(series, oneSeries);
    Extract extract = index < 0 || fromMs < afterMs ? null : getExtract(segment, opener);
    if (extract == null || extract.starts().length == 0) {
      return opener.openSegment(segment).openSeries(oneSeries);
    }
    return new RowSource() {
      private int start = extract.starts()[index];

      @Override
      public boolean readRows(Rows output) {
        int first = start;
        start = extract.starts()[index + 1];
        output.addRows(extract.rows(), first, start);
        return first < start;
      }
    };
  }

  private Extract getExtract(Segment segment, SegmentOpener opener) {
    return extractsBySegmentId.computeIfAbsent(segment.id(), _ -> readExtract(segment, opener));
  }

  private Extract readExtract(Segment segment, SegmentOpener opener) {
    var reader = opener.openSegment(segment);
    Rows rows = new Rows();
    Rows chunk = new Rows();
    int[] starts = new int[series.length + 1];
    for (int index = 0; index < series.length; index++) {
      for (RowSource source = reader.openSeries(series[index]); source.readRows(chunk.clear()); ) {
        for (int row = 0; row < chunk.getCount(); row++) {
          if (chunk.get(row, Rows.SAVED) > afterMs) {
            rows.addRows(chunk, row, row + 1);
          }
        }
        if (rows.getCount() > freeRowCount) {
          return new Extract(new Rows(), new int[0]);
        }
      }
      starts[index + 1] = rows.getCount();
    }
    freeRowCount -= rows.getCount();
    return new Extract(rows, starts);
  }
}
