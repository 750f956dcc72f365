package io.tieline.engine.history;

import io.tieline.store.RowSelector;
import io.tieline.store.RowSource;
import io.tieline.store.Rows;
import io.tieline.store.Segment;
import io.tieline.store.SegmentCatalog;
import io.tieline.store.SegmentReader;
import io.tieline.store.file.SegmentOpener;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Gives a {@link ReadingLookup} the rows of a catalog that can matter to it, in steps of bounded
 * work outside the loop.
 *
 * <p>The first pass visits the segments that have a probe's own timestamp, which settles
 * duplicates. The second visits those with near timestamps, the recent ones for used keys, and the
 * deleted ranges. Both skip a segment whose keys in the {@link KeyCache} match no probe. The third
 * bounds each {@link SeriesGap}.
 */
final class SegmentSearch {
  /**
   * Used keys are sought in this many of the newest segments, which is at least an hour at the
   * usual load.
   */
  static final int RECENT_SEGMENT_COUNT = 24;

  /**
   * Fewer segments suffice once they have this many readings of the series: an hour's, at ten per
   * second. The newest segments of a small partition can span days.
   */
  private static final int RECENT_ROW_COUNT = 36_000;

  /** The work of reading one series from one segment, in rows. */
  private static final int SERIES_COST = 64;

  /** Finding the bounds of this many sequences costs as much as reading one row. */
  private static final int SKIPPED_ROWS_PER_COST = 8;

  /** A series gets a cache entry after this much work for a reading that is not stored. */
  private static final int MIN_CACHED_COST = 2 * SERIES_COST;

  private enum Pass {
    OWN_TIMESTAMPS,
    NEAR_TIMESTAMPS,
    GAPS
  }

  /** Gives the look-up the keys of a series, and selects the rows whose values can matter. */
  private record KeySelector(ReadingLookup lookup, ReadingLookup.SeriesProbes group)
      implements RowSelector {
    @Override
    public boolean selectRow(long timestampMs, long sequence) {
      group.searchCost++;
      group.readRowCount++;
      return lookup.addStoredKey(group, timestampMs, sequence);
    }

    @Override
    public boolean usesSequenceBounds() {
      return !group.hasTimestampKeys;
    }

    @Override
    public boolean skipRows(int rowCount, long minSequence, long maxSequence) {
      group.searchCost += rowCount / SKIPPED_ROWS_PER_COST;
      boolean skipped = lookup.addStoredSequences(group, minSequence, maxSequence);
      group.readRowCount += skipped ? rowCount : 0;
      return skipped;
    }
  }

  private final ReadingLookup lookup;
  private final List<Segment> segments;
  private final long minSavedMs;
  private final Rows rows = new Rows();
  private final KeyCache.View cache;

  /** The series for which this pass can still find anything. */
  private List<ReadingLookup.SeriesProbes> groups = List.of();

  private Pass pass = Pass.OWN_TIMESTAMPS;
  private int segmentIndex;
  private int seriesIndex;
  private int newerSegmentCount;

  SegmentSearch(ReadingLookup lookup, SegmentCatalog catalog, KeyCache.View cache) {
    this.cache = cache;
    this.lookup = lookup;
    segments = catalog.listPrimarySegments();
    segmentIndex = segments.size() - 1;
    long earliestMs = Long.MAX_VALUE;
    for (Segment segment : segments) {
      if (segment.kind() == Segment.Kind.ROWS) {
        earliestMs = Math.min(earliestMs, segment.minSavedMs());
      }
    }
    minSavedMs = earliestMs;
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
          cache.removeIdleEntries();
        }
        groups.removeIf(group -> !needsSegmentOrOlder(group, segment));
      }
      if (groups.isEmpty()) {
        segmentIndex = 0;
      } else if (segment.lost()) {
        addUnreadableSegment(segment);
        continue;
      }
      SegmentReader reader = null;
      for (; seriesIndex < groups.size(); seriesIndex++) {
        if (cost++ >= maxCost) {
          return;
        }
        ReadingLookup.SeriesProbes group = groups.get(seriesIndex);
        if (pass == Pass.GAPS
            ? needsSegmentForGap(group, segment)
            : needsSegment(group, segment) && !isSettledByCache(group, segment)) {
          reader = reader == null ? opener.openSegment(segment) : reader;
          long formerCost = group.searchCost;
          readSeries(reader, segment, group);
          cost += (int) (group.searchCost - formerCost);
          limitRecentSegments(group);
        }
      }
    }
    for (ReadingLookup.SeriesProbes group : lookup.listSeries()) {
      if (group.openCount > 0
          && group.searchCost >= MIN_CACHED_COST
          && (group.gap == null || group.gap.isEmpty())) {
        cache.admitSeries(group.series, lookup.listKeyKinds(group));
      }
    }
  }

  private void limitRecentSegments(ReadingLookup.SeriesProbes group) {
    if (pass != Pass.NEAR_TIMESTAMPS) {
      group.readRowCount = 0;
    } else if (group.readRowCount >= RECENT_ROW_COUNT) {
      group.recentSegmentCount = Math.min(group.recentSegmentCount, newerSegmentCount + 1);
    }
  }

  private boolean isSettledByCache(ReadingLookup.SeriesProbes group, Segment segment) {
    if (group.cachedKeys == null) {
      group.cachedKeys = cache.findKeys(group.series);
    }
    SeriesKeys keys = group.cachedKeys;
    if (keys == null || !keys.coversSegment(segment)) {
      return false;
    }
    // Another search can add segments between the steps of this one.
    if (group.checkedSegmentCount != keys.getSegmentCount()) {
      group.checkedSegmentCount = keys.getSegmentCount();
      group.mayMatchCachedKeys =
          (group.hasTimestampKeys && !keys.getKinds().contains(SeriesKeys.Kind.TIMESTAMP))
              || lookup.addCachedKeys(group, keys);
    }
    return !group.mayMatchCachedKeys;
  }

  private boolean needsSegmentForGap(ReadingLookup.SeriesProbes group, Segment segment) {
    SeriesGap gap = Objects.requireNonNull(group.gap);
    if (segment.kind() == Segment.Kind.DELETED_RANGES) {
      // The second pass has read it if it has a probe's timestamp.
      return lookup.mayBoundGap(group.series, gap, segment)
          && !lookup.overlapsSegment(group, segment, false);
    }
    return (seeksKeys(group) || lookup.mayBoundGap(group.series, gap, segment))
        && gap.tryStartSegment()
        // Without the cache, the earlier passes have given the gap every key that they read.
        && (group.cachedKeys != null
            || !(lookup.overlapsSegment(group, segment, false) || isNear(group, segment)));
  }

  private void addUnreadableSegment(Segment segment) {
    if (pass != Pass.GAPS) {
      lookup.addUnreadableSegment(segment);
    }
    for (ReadingLookup.SeriesProbes group : groups) {
      if (group.gap != null && lookup.mayBoundGap(group.series, group.gap, segment)) {
        group.gap.discardKeys();
      }
    }
  }

  private boolean needsSegmentOrOlder(ReadingLookup.SeriesProbes group, Segment segment) {
    return group.openCount > 0
        && (pass != Pass.GAPS || (group.gap != null && !group.gap.isEmpty()))
        && (segment.kind() != Segment.Kind.ROWS
            || seeksKeys(group)
            || lookup.mayBeSavedWithin(group, minSavedMs, segment.maxSavedMs()));
  }

  private boolean seeksKeys(ReadingLookup.SeriesProbes group) {
    return pass != Pass.OWN_TIMESTAMPS
        && group.hasSequences
        && (lookup.searchesAllKeys(group) || newerSegmentCount < group.recentSegmentCount);
  }

  private boolean needsSegment(ReadingLookup.SeriesProbes group, Segment segment) {
    boolean hasTimestamp = lookup.overlapsSegment(group, segment, false);
    boolean secondPass = pass == Pass.NEAR_TIMESTAMPS;
    if (segment.kind() == Segment.Kind.DELETED_RANGES) {
      return secondPass && hasTimestamp;
    }
    if (!secondPass || hasTimestamp) {
      return !secondPass && hasTimestamp;
    }
    return isNear(group, segment);
  }

  private boolean isNear(ReadingLookup.SeriesProbes group, Segment segment) {
    return group.hasSequences
        ? seeksKeys(group) || lookup.overlapsSegment(group, segment, true)
        : lookup.mayHaveNextTimestamp(group, segment);
  }

  private void readSeries(SegmentReader reader, Segment segment, ReadingLookup.SeriesProbes group) {
    group.searchCost += SERIES_COST;
    group.checkedSegmentCount = 0;
    if (segment.kind() == Segment.Kind.DELETED_RANGES) {
      for (RowSource source = reader.openSeries(group.series); source.readRows(rows.clear()); ) {
        lookup.addDeletedRanges(group, rows);
      }
    } else if (pass == Pass.GAPS
        || group.cachedKeys == null
        || !readIntoCache(reader, segment, group)) {
      RowSource source = reader.openSeries(group.series, new KeySelector(lookup, group));
      while (group.openCount > 0 && source.readRows(rows.clear())) {
        lookup.addStoredRows(group, rows);
      }
    }
  }

  private boolean readIntoCache(
      SegmentReader reader, Segment segment, ReadingLookup.SeriesProbes group) {
    RowSource source = reader.openSeries(group.series);
    return cache.addSegment(
        group.series,
        segment,
        output -> {
          boolean hasRows = source.readRows(output);
          group.searchCost += output.getCount();
          group.readRowCount += output.getCount();
          lookup.addStoredRows(group, output);
          return hasRows;
        },
        rows);
  }

  /** Records that the present segment is unavailable, and returns it. */
  Segment skipUnreadableSegment() {
    Segment segment = segments.get(segmentIndex);
    addUnreadableSegment(segment);
    moveToNextSegment();
    return segment;
  }

  private void moveToNextSegment() {
    newerSegmentCount += segments.get(segmentIndex).kind() == Segment.Kind.ROWS ? 1 : 0;
    seriesIndex = 0;
    if (--segmentIndex < 0 && pass != Pass.GAPS) {
      pass = pass == Pass.OWN_TIMESTAMPS ? Pass.NEAR_TIMESTAMPS : Pass.GAPS;
      segmentIndex = segments.size() - 1;
      newerSegmentCount = 0;
    }
  }
}
