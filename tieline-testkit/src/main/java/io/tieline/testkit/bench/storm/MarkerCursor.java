package io.tieline.testkit.bench.storm;

import java.util.List;
import java.util.Objects;

/**
 * One subscriber's progress through the markers that are due in the window. A region's {@code
 * min_voltage_mv} is that of the live marker meter which is furthest behind, so the view has every
 * marker before that meter's next one. A marker meter leaves the minimum with its last gasp. Its
 * first reading after the restoration cannot be missed in a minimum, so it is no marker here.
 */
final class MarkerCursor {
  /** Receives each marker once. */
  interface Listener {
    void onMarker(int meter, long dueMs);
  }

  private final MeterModel model;
  private final List<Integer> meters;
  private long nextIndex;
  private long nextDueMs;

  MarkerCursor(MeterModel model, String regionId) {
    this.model = model;
    meters = Objects.requireNonNull(model.plan.markersByRegion.get(regionId));
    skipAbsentMarkers();
  }

  /** Passes the markers, due by {@code nowMs}, that a view with {@code minVoltageMv} adds. */
  void advance(long minVoltageMv, long nowMs, Listener listener) {
    if (minVoltageMv > 0 && minVoltageMv < MeterModel.MIN_ORDINARY_VOLTAGE_MV) {
      advanceToIndex(
          minVoltageMv - 1 + (model.clock.firstCycle() + 1L) * meters.size(), nowMs, listener);
    }
  }

  /** Passes the markers that no view has included. */
  void skipRemainingMarkers(Listener listener) {
    advanceToIndex(Long.MAX_VALUE, Long.MAX_VALUE, listener);
  }

  private void advanceToIndex(long endIndex, long nowMs, Listener listener) {
    while (nextIndex < endIndex && !isFinished() && getNextDueMs() <= nowMs) {
      listener.onMarker(getNextMeter(), getNextDueMs());
      nextIndex++;
      skipAbsentMarkers();
    }
  }

  private void skipAbsentMarkers() {
    while (model.isDark(getNextMeter(), getNextCycle() - 1)) {
      nextIndex++;
    }
    nextDueMs = model.getTimeMs(getNextMeter(), getNextCycle());
  }

  boolean isFinished() {
    return getNextDueMs() >= model.plan.schedule.windowMs();
  }

  long getNextDueMs() {
    return nextDueMs;
  }

  private int getNextMeter() {
    return meters.get((int) (nextIndex % meters.size()));
  }

  private int getNextCycle() {
    return (int) (nextIndex / meters.size());
  }
}
