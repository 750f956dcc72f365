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
    long scanEndMs)
    implements Hold.WeightCorrector {
  @Override
  public long correctWeight(Hold.Sample sample, long fromMs, long heldWeight) {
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
