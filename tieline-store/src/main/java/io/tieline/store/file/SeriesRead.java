package io.tieline.store.file;

import io.tieline.store.BatchIndex;
import io.tieline.store.RowBatch;
import io.tieline.store.RowSelector;
import io.tieline.store.RowSorter;
import io.tieline.store.RowSource;
import io.tieline.store.Rows;
import io.tieline.store.Segment;
import io.tieline.store.SegmentCatalog;
import io.tieline.store.SeriesPage;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * One paged read of a series by saved time. It visits the segments in the order of their first
 * rows, one per disk job, until no further one can hold a row of the page.
 */
public final class SeriesRead {
  /**
   * What to read. Both times are included.
   *
   * @param cursor empty, or a {@link SeriesPage#nextCursor}: the columns of the last row that was
   *     returned
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Request(long series, long fromMs, long toMs, long[] cursor, int limit) {}

  private final SegmentFiles files;
  private final SegmentCatalog catalog;
  private final Request request;
  private final Consumer<Segment> missingSegmentListener;
  private final Consumer<SeriesPage> callback;
  private final Rows cursorRow = new Rows();
  private final ArrayDeque<Segment> remainingSegments = new ArrayDeque<>();

  /** The lowest matches so far, sorted. One more than the limit shows that another page follows. */
  private Rows matches = new Rows();

  public SeriesRead(
      SegmentFiles files,
      SegmentCatalog catalog,
      Request request,
      Consumer<Segment> missingSegmentListener,
      Consumer<SeriesPage> callback) {
    if (request.limit() < 1) {
      throw new IllegalArgumentException("limit must be at least 1, got " + request.limit());
    }
    this.files = files;
    this.catalog = catalog;
    this.request = request;
    this.missingSegmentListener = missingSegmentListener;
    this.callback = callback;
    cursorRow.addRow(request.series(), request.cursor());
  }

  /** {@code unsealedBatches} are those that follow the catalog. The callback runs later. */
  public void start(List<? extends RowBatch> unsealedBatches, BatchIndex batchIndex) {
    files.runSearch(
        opener -> {
          long fromMs = Math.max(request.fromMs(), cursorRow.get(0, Rows.SAVED));
          catalog.segments().stream()
              .filter(segment ->
                  segment.kind() == Segment.Kind.ROWS
                      && !segment.lost()
                      && segment.maxSavedMs() >= fromMs
                      && segment.minSavedMs() <= request.toMs())
              .sorted(Comparator.comparingLong(Segment::minSavedMs))
              .forEach(remainingSegments::add);
          Rows rows = new Rows();
          batchIndex.updateBatches(unsealedBatches);
          batchIndex.readSeries(request.series(), RowSelector.ALL, rows);
          addMatches(rows);
        },
        this::readNextSegment);
  }

  private void readNextSegment(boolean succeeded) {
    Segment segment = remainingSegments.poll();
    boolean hasNextPage = matches.getCount() > request.limit();
    if (!succeeded) {
      callback.accept(SeriesPage.createUnavailable());
    } else if (segment == null
        || (hasNextPage && segment.minSavedMs() > matches.get(request.limit() - 1, Rows.SAVED))) {
      long[] nextCursor = hasNextPage ? matches.copyColumns(request.limit() - 1) : new long[0];
      callback.accept(
          new SeriesPage(
              true, matches.truncate(request.limit()), nextCursor, catalog.retainedFromMs()));
    } else if (!files.hasFile(segment)) {
      missingSegmentListener.accept(segment);
      callback.accept(SeriesPage.createUnavailable());
    } else {
      files.runSearch(
          opener -> {
            RowSource source = opener.openSegment(segment).openSeries(request.series());
            Rows rows = new Rows();
            for (int count = 0; count <= request.limit() && source.readRows(rows.clear()); ) {
              count += addMatches(rows);
            }
          },
          this::readNextSegment);
    }
  }

  /** Returns how many of {@code rows} match the request. */
  private int addMatches(Rows rows) {
    int previousCount = matches.getCount();
    for (int row = 0; row < rows.getCount(); row++) {
      long savedMs = rows.get(row, Rows.SAVED);
      if (savedMs >= request.fromMs()
          && savedMs <= request.toMs()
          && rows.compareRow(row, cursorRow, 0) > 0) {
        matches.addRows(rows, row, row + 1);
      }
    }
    int addedCount = matches.getCount() - previousCount;
    if (addedCount > 0) {
      keepLowestMatches();
    }
    return addedCount;
  }

  /** Also drops equal rows, which two imports of one series can hold. */
  private void keepLowestMatches() {
    RowSource sorter = new RowSorter(matches);
    matches = new Rows();
    for (Rows sorted = new Rows(); sorter.readRows(sorted.clear()); ) {
      for (int row = 0; row < sorted.getCount() && matches.getCount() <= request.limit(); row++) {
        if (matches.getCount() == 0
            || sorted.compareRow(row, matches, matches.getCount() - 1) != 0) {
          matches.addRows(sorted, row, row + 1);
        }
      }
    }
  }
}
