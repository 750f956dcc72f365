package io.tieline.engine.rule.book;

import io.tieline.protocol.cluster.ClusterSettings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies the histories of one scan to a hold's samples. Each history was read at an unknown time
 * between {@code scanStartMs} and {@code scanEndMs}.
 */
public record RecordedWeights(
    Condition condition,
    ClusterSettings settings,
    List<WeightHistory> histories,
    long scanStartMs,
    long scanEndMs) {
  /**
   * Corrects {@code heldWeight}, which was inferred from the copy. Times before {@code fromMs} do
   * not count.
   */
  long correctWeight(Hold.Sample sample, long fromMs, long heldWeight) {
    WeightHistory.Bounds bounds = findBounds(sample, fromMs);
    if (bounds == null) {
      return heldWeight;
    }
    return Math.min(
        Math.max(heldWeight, bounds.frozenWeight()),
        sample.weightMargin - condition.computeRecordedMargin(bounds.liveWeight()));
  }

  /**
   * Returns whether values that later events have confirmed met the condition throughout {@code
   * sample}.
   */
  boolean isConfirmed(Hold.Sample sample, long fromMs) {
    WeightHistory.Bounds bounds = findBounds(sample, fromMs);
    return bounds != null && condition.computeRecordedMargin(bounds.confirmedWeight()) >= 0;
  }

  /**
   * Returns the weight of the held sources that froze during or before {@code sample}, but whose
   * last events the copy may have got only after it.
   */
  long sumLaterWeights(Hold.Sample sample, FrozenValues values) {
    long provenMs = Math.max(sample.provenMs, sample.endMs - settings.staleAfterMs());
    long weight = 0;
    for (FrozenValues.Interval interval : values.getIntervals()) {
      if (interval.heldAgeMs != FrozenValues.LIVE
          && scanStartMs - interval.frozenAgeMs < sample.endMs
          && provenMs < scanEndMs - interval.frozenAgeMs + WeightHistory.getBucketMs(settings)) {
        weight = FrozenValues.addWeights(weight, interval.weight);
      }
    }
    return weight;
  }

  private WeightHistory.@Nullable Bounds findBounds(Hold.Sample sample, long fromMs) {
    // The sample stands for each state of the sources that the copy may have shown in it.
    long oldestMs =
        Math.min(sample.endMs, Math.max(fromMs, sample.startMs - settings.staleAfterMs()));
    long bucketMs = WeightHistory.getBucketMs(settings);
    return WeightHistory.findBounds(
        histories,
        Math.floorDiv(scanStartMs - sample.endMs, bucketMs),
        (scanEndMs - oldestMs) / bucketMs);
  }
}
