package io.tieline.engine.rule.book;

import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@code WeightRecorder} has recorded, in buckets of increasing age. */
public final class WeightHistory {
  /** The silence timeout divided by this is the resolution of a history. */
  private static final int BUCKET_COUNT = 120;

  /**
   * Lower bounds on the live weight and on the part that later events have confirmed, and an upper
   * bound on the weight that turned held later.
   */
  record Bounds(long liveWeight, long frozenWeight, long confirmedWeight) {}

  private final long[] liveWeights;
  private final long[] frozenWeights;
  private final long[] confirmedWeights;

  public WeightHistory(int bucketCount) {
    liveWeights = new long[bucketCount];
    frozenWeights = new long[bucketCount];
    Arrays.fill(liveWeights, FrozenValues.MAX_WEIGHT);
    confirmedWeights = liveWeights.clone();
  }

  /** Both bucket indexes are inclusive. */
  public void addWeights(
      long firstBucket, long lastBucket, long liveWeight, long frozenWeight, long confirmedWeight) {
    long endBucket = Math.min(liveWeights.length, lastBucket + 1);
    for (int bucket = (int) firstBucket; bucket < endBucket; bucket++) {
      liveWeights[bucket] = Math.min(liveWeights[bucket], liveWeight);
      frozenWeights[bucket] = Math.max(frozenWeights[bucket], frozenWeight);
      confirmedWeights[bucket] = Math.min(confirmedWeights[bucket], confirmedWeight);
    }
  }

  /** Returns the bounds of the histories' sum in a range of buckets; null if one lacks a bucket. */
  static @Nullable Bounds findBounds(
      List<WeightHistory> histories, long firstBucket, long lastBucket) {
    long liveWeight = 0;
    long frozenWeight = 0;
    long confirmedWeight = 0;
    for (WeightHistory history : histories) {
      if (firstBucket < 0 || lastBucket >= history.liveWeights.length) {
        return null;
      }
      long lowest = FrozenValues.MAX_WEIGHT;
      long lowestConfirmed = FrozenValues.MAX_WEIGHT;
      long highest = 0;
      for (int bucket = (int) firstBucket; bucket <= lastBucket; bucket++) {
        lowest = Math.min(lowest, history.liveWeights[bucket]);
        lowestConfirmed = Math.min(lowestConfirmed, history.confirmedWeights[bucket]);
        highest = Math.max(highest, history.frozenWeights[bucket]);
      }
      liveWeight = addLowerBounds(liveWeight, lowest);
      confirmedWeight = addLowerBounds(confirmedWeight, lowestConfirmed);
      frozenWeight = FrozenValues.addWeights(frozenWeight, highest);
    }
    return histories.isEmpty() ? null : new Bounds(liveWeight, frozenWeight, confirmedWeight);
  }

  private static long addLowerBounds(long first, long second) {
    boolean saturated = Math.min(first, second) == -FrozenValues.MAX_WEIGHT;
    return saturated ? -FrozenValues.MAX_WEIGHT : FrozenValues.clampWeight(first + second);
  }

  void write(WireWriter output) {
    output.writeVarLong(liveWeights.length);
    for (int bucket = 0; bucket < liveWeights.length; bucket++) {
      output.writeSignedVarLong(liveWeights[bucket]).writeVarLong(frozenWeights[bucket]);
      output.writeSignedVarLong(confirmedWeights[bucket]);
    }
  }

  static WeightHistory read(WireReader input) {
    WeightHistory history = new WeightHistory(input.readCount());
    for (int bucket = 0; bucket < history.liveWeights.length; bucket++) {
      history.addWeights(
          bucket,
          bucket,
          input.readSignedVarLong(),
          input.readVarLong(),
          input.readSignedVarLong());
    }
    return history;
  }

  public static long getBucketMs(ClusterSettings settings) {
    return Math.ceilDiv(settings.silentAfterMs(), BUCKET_COUNT);
  }
}
