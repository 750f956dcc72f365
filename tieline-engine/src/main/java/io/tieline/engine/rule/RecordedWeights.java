package io.tieline.engine.rule;

import io.tieline.protocol.cluster.ClusterSettings;
import java.util.List;

/**
 * Applies the histories of one scan to a hold's samples. Each history was read at an unknown time
 * between {@code scanStartMs} and {@code scanEndMs}.
 */
record RecordedWeights(
    Condition condition,
    ClusterSettings settings,
    List<WeightHistory> histories,
    long scanStartMs,
    long scanEndMs)
    implements Hold.WeightCorrector {
  @Override
  public long correctWeight(Hold.Sample sample, long fromMs, long heldWeight) {
    // The sample stands for each state of the sources that the copy may have shown in it.
    long oldestMs =
        Math.min(sample.endMs, Math.max(fromMs, sample.startMs - settings.staleAfterMs()));
    long bucketMs = WeightRecorder.getBucketMs(settings);
    WeightHistory.Bounds bounds =
        WeightHistory.findBounds(
            histories,
            Math.floorDiv(scanStartMs - sample.endMs, bucketMs),
            (scanEndMs - oldestMs) / bucketMs);
    if (bounds == null) {
      return heldWeight;
    }
    return Math.min(
        Math.max(heldWeight, bounds.frozenWeight()),
        sample.weightMargin - condition.computeRecordedMargin(bounds.liveWeight()));
  }
}
