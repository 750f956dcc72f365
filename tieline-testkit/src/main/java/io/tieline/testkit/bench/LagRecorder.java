package io.tieline.testkit.bench;

import io.tieline.devtools.load.MarkerPlan;
import io.tieline.devtools.load.Schedule;
import io.tieline.protocol.cluster.ClusterSettings;
import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.Histogram;

/**
 * Records the lag of one region's markers at the subscribers of one site. A marker is seen when a
 * view includes it and every marker before it, so each sample is an upper bound. Thread-safe.
 */
public final class LagRecorder {
  /** The recorded value of a marker that was never seen. */
  static final long NEVER_SEEN_US = 1L << 40;

  private static final long SILENCE_RISK_NS =
      ClusterSettings.DEFAULT_SILENT_AFTER_MS * 1_000_000 / 2;

  /** One subscriber's progress through the markers. */
  public final class Cursor {
    private long seenCount;
    private long silentMeterCount = Long.MAX_VALUE;

    /** Takes the fields of a view that the subscriber received at {@code nowNs}. */
    public void recordView(long minVoltageMv, long newSilentMeterCount, long nowNs) {
      long includedCount = MarkerPlan.countIncludedMarkers(minVoltageMv);
      synchronized (LagRecorder.this) {
        // A marker meter that has fallen silent leaves the minimum, which would look like progress.
        boolean mayHideMarker =
            newSilentMeterCount > silentMeterCount
                && nowNs - schedule.getDueTimeNs(seenCount) > SILENCE_RISK_NS;
        if (includedCount <= seenCount
            || includedCount > schedule.countDueEvents(nowNs)
            || mayHideMarker) {
          return;
        }
        for (long index = Math.max(seenCount, firstIndex);
            index < Math.min(includedCount, endIndex);
            index++) {
          lagsUs.recordValue(Math.max(0, nowNs - schedule.getDueTimeNs(index)) / 1_000);
        }
        seenCount = includedCount;
        silentMeterCount = newSilentMeterCount;
      }
    }

    /**
     * Returns for how long the oldest marker that a view lacks has been due; 0 if it shows none.
     */
    long getLagNs(long minVoltageMv, long nowNs) {
      long includedCount = MarkerPlan.countIncludedMarkers(minVoltageMv);
      return includedCount == 0 ? 0 : Math.max(0, nowNs - schedule.getDueTimeNs(includedCount));
    }
  }

  private final Schedule schedule;
  private final List<Cursor> cursors = new ArrayList<>();
  private Histogram lagsUs = new Histogram(3);
  private long firstIndex;
  private long endIndex;

  LagRecorder(Schedule schedule) {
    this.schedule = schedule;
  }

  public synchronized Cursor addCursor() {
    cursors.add(new Cursor());
    return cursors.getLast();
  }

  /** Starts recording the markers that are due after {@code startNs}. */
  synchronized void openWindow(long startNs) {
    lagsUs = new Histogram(3);
    firstIndex = schedule.countDueEvents(startNs);
    endIndex = Long.MAX_VALUE;
  }

  /** Excludes the markers that are due after {@code endNs}. */
  synchronized void closeWindow(long endNs) {
    endIndex = schedule.countDueEvents(endNs);
  }

  /** Returns whether every subscriber has seen the markers that were due by {@code timeNs}. */
  synchronized boolean hasSeenMarkers(long timeNs) {
    long dueCount = schedule.countDueEvents(timeNs);
    return cursors.stream().allMatch(cursor -> cursor.seenCount >= dueCount);
  }

  /** Returns the lags of the closed window in microseconds, with unseen markers as infinite. */
  synchronized Histogram takeLags() {
    for (Cursor cursor : cursors) {
      long unseenCount = endIndex - Math.max(cursor.seenCount, firstIndex);
      if (unseenCount > 0) {
        lagsUs.recordValueWithCount(NEVER_SEEN_US, unseenCount);
      }
    }
    endIndex = 0;
    return lagsUs;
  }
}
