package io.tieline.engine.rule.book;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The part of a {@link ScanReply} that confirms a hold: the intervals in which sources counted as
 * live although nothing has confirmed their values since. Sources with the same interval are
 * summed.
 */
public final class FrozenValues {
  /** Exceeds every margin. Sums of weights saturate here. */
  public static final long MAX_WEIGHT = Long.MAX_VALUE / 2;

  /** The {@code heldAgeMs} of sources that are live. */
  public static final int LIVE = -1;

  /**
   * Sources that were last confirmed {@code frozenAgeMs} ago, and held from {@code heldAgeMs} ago.
   */
  public static final class Interval {
    public final int frozenAgeMs;
    final int heldAgeMs;
    long weight;
    long sourceCount;

    /** The held ones that are silent. Any other may have only just joined its lost feed. */
    public long silentCount;

    /** The part whose feed was also lost before, until at most {@code restoredAgeMs} ago. */
    long restoredWeight;

    long restoredCount;
    int restoredAgeMs;

    Interval(int frozenAgeMs, int heldAgeMs) {
      this.frozenAgeMs = frozenAgeMs;
      this.heldAgeMs = heldAgeMs;
    }

    public void addRestoredSources(int ageMs, long addedWeight, long addedCount) {
      restoredAgeMs = Math.max(restoredAgeMs, ageMs);
      restoredWeight = addWeights(restoredWeight, addedWeight);
      restoredCount += addedCount;
    }
  }

  /**
   * The highest age of the last confirmation among the sources whose value was then replaced by an
   * event that was not current, so that their weight is unknown; -1 without such sources.
   */
  public int replacedAgeMs = -1;

  /** The time since a partition may last have lost, or dated differently, values that counted. */
  public long outageAgeMs = Long.MAX_VALUE / 2;

  /** The time since the newest of the scanned owners started. */
  public long ownerAgeMs = Long.MAX_VALUE / 2;

  /** The weight of the live values that have recently become too old without a new event. */
  long outdatedWeight;

  /** The time since the last of them did. */
  long outdatedAgeMs = Long.MAX_VALUE / 2;

  /** The silence timeout of the partition that scanned first. */
  public long silentAfterMs;

  /** One for each part of the sources; empty for an unknown one. */
  public final List<WeightHistory> histories = new ArrayList<>();

  private final Long2ObjectHashMap<Interval> intervals = new Long2ObjectHashMap<>();

  public static long clampWeight(long weight) {
    return Math.clamp(weight, -MAX_WEIGHT, MAX_WEIGHT);
  }

  public static long addWeights(long first, long second) {
    return Math.min(MAX_WEIGHT, first + Math.min(MAX_WEIGHT, second));
  }

  public Interval addSources(int frozenAgeMs, int heldAgeMs, long weight, long sourceCount) {
    long key = ((long) frozenAgeMs << Integer.SIZE) + heldAgeMs;
    Interval interval = intervals.get(key);
    if (interval == null) {
      interval = new Interval(frozenAgeMs, heldAgeMs);
      intervals.put(key, interval);
    }
    interval.weight = addWeights(interval.weight, weight);
    interval.sourceCount += sourceCount;
    return interval;
  }

  public void addOutdatedSources(long ageMs, long weight) {
    outdatedAgeMs = Math.min(outdatedAgeMs, ageMs);
    outdatedWeight = addWeights(outdatedWeight, weight);
  }

  Collection<Interval> getIntervals() {
    return intervals.values();
  }

  public long countSilentHeldLongerThan(long ageMs) {
    return getIntervals().stream()
        .filter(interval -> interval.heldAgeMs > ageMs)
        .mapToLong(interval -> interval.silentCount)
        .sum();
  }

  public long sumLiveWeights() {
    long weight = 0;
    for (Interval interval : getIntervals()) {
      weight = addWeights(weight, interval.heldAgeMs == LIVE ? interval.weight : 0);
    }
    return weight;
  }

  WireWriter write(WireWriter output) {
    return output
        .writeSignedVarLong(replacedAgeMs)
        .writeVarLong(outageAgeMs)
        .writeVarLong(ownerAgeMs)
        .writeVarLong(outdatedAgeMs)
        .writeVarLong(outdatedWeight)
        .writeVarLong(silentAfterMs)
        .writeList(histories, (writer, history) -> history.write(writer))
        .writeList(
            getIntervals(),
            (writer, interval) ->
                writer
                    .writeVarLong(interval.frozenAgeMs)
                    .writeSignedVarLong(interval.heldAgeMs)
                    .writeVarLong(interval.weight)
                    .writeVarLong(interval.sourceCount)
                    .writeVarLong(interval.restoredAgeMs)
                    .writeVarLong(interval.restoredWeight)
                    .writeVarLong(interval.restoredCount)
                    .writeVarLong(interval.silentCount));
  }

  /** Adds the result that another partition encoded with {@link #write}. */
  FrozenValues addReply(WireReader input) {
    replacedAgeMs = Math.max(replacedAgeMs, (int) input.readSignedVarLong());
    outageAgeMs = Math.min(outageAgeMs, input.readVarLong());
    ownerAgeMs = Math.min(ownerAgeMs, input.readVarLong());
    addOutdatedSources(input.readVarLong(), input.readVarLong());
    if (input.readVarLong() != silentAfterMs) {
      // One partition is about to change its timeout, and with it the times of its held sources.
      outageAgeMs = 0;
    }
    histories.addAll(input.readList(WeightHistory::read));
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      Interval interval =
          addSources(
              input.readVarInt(),
              (int) input.readSignedVarLong(),
              input.readVarLong(),
              input.readVarLong());
      interval.addRestoredSources(input.readVarInt(), input.readVarLong(), input.readVarLong());
      interval.silentCount += input.readVarLong();
    }
    return this;
  }
}
