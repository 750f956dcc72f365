package io.tieline.store;

/**
 * Rows of one series, in the order of their saved times.
 *
 * @param available false if a needed segment is being fetched, or too many reads wait; then there
 *     are no rows
 * @param nextCursor continues after these rows; empty if none follows. It does not name the series
 * @param retainedFromMs see {@link SegmentCatalog#retainedFromMs}
 */
@SuppressWarnings("ArrayRecordComponent")
public record SeriesPage(boolean available, Rows rows, long[] nextCursor, long retainedFromMs) {
  public static SeriesPage createUnavailable() {
    return new SeriesPage(false, new Rows(), new long[0], 0);
  }
}
