package io.tieline.engine.history;

import io.tieline.store.RowSource;
import io.tieline.store.Rows;
import io.tieline.store.Segment;
import io.tieline.store.SegmentCatalog;
import io.tieline.store.SegmentReader;
import io.tieline.store.file.SegmentOpener;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives a {@link ReadingLookup} the rows of a catalog that can matter to it, in steps of bounded
 * work outside the loop.
 *
 * <p>The first pass visits the segments that have a probe's own timestamp, which settles
 * duplicates. The second visits those with near timestamps, the recent ones for used keys, and the
 * deleted ranges.
 */
final class SegmentSearch {
  /**
   * Used keys are sought in this many of the newest segments, which is at least an hour at the
   * usual load.
   */
  private static final int RECENT_SEGMENT_COUNT = 24;

  /** The work of reading one series from one segment, in rows. */
  private static final int SERIES_COST = 64;

  private final ReadingLookup lookup;
  private final List<Segment> segments;
  private final Rows rows = new Rows();
  private final Rows timestamps = new Rows();

  /** The series for which this pass can still find anything. */
  private List<ReadingLookup.SeriesProbes> groups = List.of();

  private boolean secondPass;
  private int segmentIndex;
  private int seriesIndex;
  private int newerSegmentCount;

  SegmentSearch(ReadingLookup lookup, SegmentCatalog catalog) {
    this.lookup = lookup;
    segments = catalog.segments();
    segmentIndex = segments.size() - 1;
  }

  boolean isComplete() {
    return segmentIndex < 0;
  }

  /**
   * Works for about {@code maxCost} rows. After an exception, call {@link #skipUnreadableSegment}.
   */
  void runStep(SegmentOpener opener, int maxCost) {
    for (int cost = 0; !isComplete(); moveToNextSegment()) {
      Segment segment = segments.get(segmentIndex);
      if (seriesIndex == 0) {
        if (segmentIndex == segments.size() - 1) {
          groups = new ArrayList<>(lookup.listSeries());
        }
        groups.removeIf(group -> !needsSegmentOrOlder(group, segment));
      }
      if (groups.isEmpty()) {
        segmentIndex = 0;
      } else if (segment.lost()) {
        lookup.addUnreadableSegment(segment);
        continue;
      }
      SegmentReader reader = null;
      for (; seriesIndex < groups.size(); seriesIndex++) {
        if (cost++ >= maxCost) {
          return;
        }
        ReadingLookup.SeriesProbes group = groups.get(seriesIndex);
        if (needsSegment(group, segment)) {
          reader = reader == null ? opener.openSegment(segment) : reader;
          cost += SERIES_COST + readSeries(reader, segment.kind(), group);
        }
      }
    }
  }

  private boolean needsSegmentOrOlder(ReadingLookup.SeriesProbes group, Segment segment) {
    return group.openCount > 0
        && (segment.kind() != Segment.Kind.ROWS
            || seeksKeys(group)
            || lookup.mayBeSavedBy(group, segment.maxSavedMs()));
  }

  private boolean seeksKeys(ReadingLookup.SeriesProbes group) {
    return secondPass
        && group.hasSequences
        && (lookup.searchesAllKeys()
            || (newerSegmentCount < RECENT_SEGMENT_COUNT && lookup.mayReuseKeys(group)));
  }

  private boolean needsSegment(ReadingLookup.SeriesProbes group, Segment segment) {
    boolean hasTimestamp = lookup.overlapsSegment(group, segment, false);
    if (segment.kind() == Segment.Kind.DELETED_RANGES) {
      return secondPass && hasTimestamp;
    }
    if (!secondPass || hasTimestamp) {
      return !secondPass && hasTimestamp;
    }
    return group.hasSequences
        ? seeksKeys(group) || lookup.overlapsSegment(group, segment, true)
        : lookup.mayHaveNextTimestamp(group, segment);
  }

  /** Returns the number of rows. */
  private int readSeries(
      SegmentReader reader, Segment.Kind kind, ReadingLookup.SeriesProbes group) {
    int rowCount = 0;
    if (kind == Segment.Kind.ROWS && !group.hasSequences) {
      boolean hasKey = false;
      RowSource source = reader.openTimestamps(group.series);
      for (; !hasKey && source.readRows(timestamps.clear()); rowCount += timestamps.getCount()) {
        for (int row = 0; !hasKey && row < timestamps.getCount(); row++) {
          hasKey = lookup.addStoredTimestamp(group, timestamps.get(row, Rows.TIMESTAMP));
        }
      }
      if (!hasKey) {
        return rowCount;
      }
    }
    RowSource source = reader.openSeries(group.series);
    while (group.openCount > 0 && source.readRows(rows.clear())) {
      rowCount += rows.getCount();
      if (kind == Segment.Kind.ROWS) {
        lookup.addStoredRows(group, rows);
      } else {
        lookup.addDeletedRanges(group, rows);
      }
    }
    return rowCount;
  }

  /** Records that the present segment is unavailable, and returns it. */
  Segment skipUnreadableSegment() {
    Segment segment = segments.get(segmentIndex);
    lookup.addUnreadableSegment(segment);
    moveToNextSegment();
    return segment;
  }

  private void moveToNextSegment() {
    newerSegmentCount += segments.get(segmentIndex).kind() == Segment.Kind.ROWS ? 1 : 0;
    seriesIndex = 0;
    if (--segmentIndex < 0 && !secondPass) {
      secondPass = true;
      segmentIndex = segments.size() - 1;
      newerSegmentCount = 0;
    }
  }
}
