package io.tieline.engine.rule.book;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * What each source contributed to a shed's condition, by the hash of its id. It is part of the
 * rule's replicated state, so it does not depend on the owners or partitions of the sources. The
 * weights in a sum are signed: a source that opposed the shed has a negative one.
 *
 * <p>A source is <em>settled</em> once it has reported after the shed's effect. The baseline then
 * has the weight that it lost meanwhile, its <em>reduction</em>. Until then, each of its falls is
 * the shed's.
 *
 * <p>It is exact for up to {@link #MAX_SOURCE_COUNT} sources. Of more it keeps a priority sample
 * (Duffield, Lund and Thorup): every source whose absolute weight exceeds {@link
 * #getSamplingWeight}, and each other one with a probability proportional to it. Immutable.
 */
public final class ShedBaseline {
  /** Limits the encoding to about 55 KB. */
  static final int MAX_SOURCE_COUNT = 4_096;

  /** The standard deviations by which {@link #computeSamplingMargin} raises an estimate. */
  private static final int DEVIATION_COUNT = 4;

  private static final long UNSETTLED = -1;

  /** What precedes an optional baseline. Ordinals are stored. */
  private enum Encoding {
    ABSENT,
    FORMAT_4,
    FORMAT_5
  }

  /** Whether the shed's effect has been measured. Ordinals are stored. */
  private enum Stage {
    OPEN,
    /** Format 4 ignored falls below 0 and slow sources, so its reductions are lower bounds. */
    MEASURED_IN_FORMAT_4,
    MEASURED
  }

  /** Selects the sample. The result does not depend on the order or grouping of the sources. */
  public static final class Builder {
    private record Source(long hash, long weight, double priority) {}

    /** Each source's hash, and then its weight. */
    private final LongArrayList sources = new LongArrayList();

    /** The highest priority among the omitted sources, rounded up. */
    private long samplingWeight;

    /** The sample has {@link #MAX_SOURCE_COUNT} sources with at least this priority. */
    private double minPriority;

    private long totalWeight;

    private static double computePriority(long hash, long weight) {
      return Math.abs(weight) / (((hash >>> 11) + 1) * 0x1p-53);
    }

    public void addSource(long hash, long weight) {
      totalWeight = addSignedWeights(totalWeight, weight);
      offerSource(hash, weight);
    }

    private void offerSource(long hash, long weight) {
      double priority = computePriority(hash, weight);
      if (priority < minPriority) {
        omitPriority(priority);
        return;
      }
      sources.addLong(hash);
      sources.addLong(weight);
      if (sources.size() >= 4 * MAX_SOURCE_COUNT) {
        selectSample();
      }
    }

    private void omitPriority(double priority) {
      samplingWeight =
          Math.max(samplingWeight, FrozenValues.clampWeight((long) Math.ceil(priority)));
    }

    /** Keeps the {@link #MAX_SOURCE_COUNT} sources with the highest priorities. */
    private void selectSample() {
      List<Source> candidates = new ArrayList<>();
      for (int index = 0; index < sources.size(); index += 2) {
        long hash = sources.getLong(index);
        long weight = sources.getLong(index + 1);
        candidates.add(new Source(hash, weight, computePriority(hash, weight)));
      }
      candidates.sort(
          Comparator.comparingDouble(Source::priority).thenComparingLong(Source::hash).reversed());
      omitPriority(candidates.get(MAX_SOURCE_COUNT).priority);
      minPriority = candidates.get(MAX_SOURCE_COUNT - 1).priority;
      sources.clear();
      for (Source source : candidates.subList(0, MAX_SOURCE_COUNT)) {
        sources.addLong(source.hash);
        sources.addLong(source.weight);
      }
    }

    /** Adds the sources of another partition. */
    void addBaseline(ShedBaseline other) {
      samplingWeight = Math.max(samplingWeight, other.samplingWeight);
      totalWeight = addSignedWeights(totalWeight, other.totalWeight);
      for (int index = 0; index < other.hashes.length; index++) {
        offerSource(other.hashes[index], other.weights[index]);
      }
    }

    /** A source that was added twice keeps its higher weight. */
    public ShedBaseline build() {
      if (sources.size() > 2 * MAX_SOURCE_COUNT) {
        selectSample();
      }
      long[] hashes = new long[sources.size() / 2];
      Arrays.setAll(hashes, index -> sources.getLong(2 * index));
      Arrays.sort(hashes);
      int count = 0;
      for (long hash : hashes) {
        if (count == 0 || hashes[count - 1] != hash) {
          hashes[count++] = hash;
        }
      }
      long[] weights = new long[count];
      Arrays.fill(weights, Long.MIN_VALUE);
      for (int index = 0; index < sources.size(); index += 2) {
        int position = Arrays.binarySearch(hashes, 0, count, sources.getLong(index));
        weights[position] = Math.max(weights[position], sources.getLong(index + 1));
      }
      return new ShedBaseline(Arrays.copyOf(hashes, count), weights, samplingWeight, totalWeight);
    }
  }

  /** In ascending order. */
  private final long[] hashes;

  private final long[] weights;
  private final long samplingWeight;

  /** The weight of all sources, also of those that the sample omits. */
  private final long totalWeight;

  /** By the index in {@link #hashes}. An unsettled source has -1 minus a lower bound. */
  private final long[] reductions;

  private final Stage stage;
  private final boolean mayHaveReductions;

  private ShedBaseline(long[] hashes, long[] weights, long samplingWeight, long totalWeight) {
    this(hashes, weights, samplingWeight, totalWeight, new long[hashes.length], Stage.OPEN, true);
    Arrays.fill(reductions, UNSETTLED);
  }

  private ShedBaseline(
      long[] hashes,
      long[] weights,
      long samplingWeight,
      long totalWeight,
      long[] reductions,
      Stage stage,
      boolean mayHaveReductions) {
    this.hashes = hashes;
    this.weights = weights;
    this.samplingWeight = samplingWeight;
    this.totalWeight = totalWeight;
    this.reductions = reductions;
    this.stage = stage;
    this.mayHaveReductions = mayHaveReductions;
  }

  private ShedBaseline withReductions(long[] newReductions, Stage newStage) {
    boolean hasAny =
        newStage != Stage.MEASURED || Arrays.stream(newReductions).anyMatch(value -> value != 0);
    return new ShedBaseline(
        hashes, weights, samplingWeight, totalWeight, newReductions, newStage, hasAny);
  }

  /** FNV-1a with the finalizer of MurmurHash3. Hashes are stored, so it must never change. */
  public static long hashId(byte[] id, int length) {
    long hash = 0xCBF29CE484222325L;
    for (int index = 0; index < length; index++) {
      hash = (hash ^ (id[index] & 0xFF)) * 0x100000001B3L;
    }
    hash = (hash ^ hash >>> 33) * 0xFF51AFD7ED558CCDL;
    hash = (hash ^ hash >>> 33) * 0xC4CEB9FE1A85EC53L;
    return hash ^ hash >>> 33;
  }

  /** Returns the weight for which each lighter source in the sample stands; 0 if it is exact. */
  long getSamplingWeight() {
    return samplingWeight;
  }

  /** Returns a negative number for a source that is not in the sample. */
  public int findIndex(long hash) {
    return Arrays.binarySearch(hashes, hash);
  }

  long getWeight(int index) {
    return weights[index];
  }

  /** Returns for how many sources the one at {@code index} stands; at least 1. */
  double computeScale(int index) {
    return Math.max(1, (double) samplingWeight / Math.max(1, Math.abs(weights[index])));
  }

  long getTotalWeight() {
    return totalWeight;
  }

  private static long addSignedWeights(long weight, long otherWeight) {
    return FrozenValues.clampWeight(
        FrozenValues.clampWeight(weight) + FrozenValues.clampWeight(otherWeight));
  }

  public boolean isEmpty() {
    return hashes.length == 0;
  }

  /** Returns whether the shed's effect has been measured, on the sources that had reported. */
  public boolean isMeasured() {
    return stage == Stage.MEASURED;
  }

  public boolean isSettled(int index) {
    return reductions[index] >= 0;
  }

  /** Returns whether a source in the sample that is not off may have lost weight to the shed. */
  public boolean mayHaveReductions() {
    return mayHaveReductions;
  }

  /**
   * Returns the weight that the shed took from a source whose present weight is {@code weight}. For
   * one that stands for others, that is only the part above 0, which its weight bounds.
   */
  public long computeReduction(int index, long weight, boolean off) {
    long fall =
        Math.max(0, weights[index] - (computeScale(index) > 1 ? Math.max(0, weight) : weight));
    return isSettled(index)
        ? Math.max(reductions[index], off ? fall : 0)
        : Math.max(UNSETTLED - reductions[index], fall);
  }

  /** Settles each source of {@code settlements} that is not settled, with its weight there. */
  ShedBaseline withSettlements(ShedBaseline settlements) {
    long[] newReductions = reductions.clone();
    for (int position = 0; position < settlements.hashes.length; position++) {
      int index = findIndex(settlements.hashes[position]);
      if (index >= 0 && !isSettled(index)) {
        newReductions[index] = settlements.weights[position];
      }
    }
    return withReductions(newReductions, Stage.MEASURED);
  }

  /** Applies the reductions of a log entry of format 4, of which only the first counts. */
  ShedBaseline withFormerReductions(ShedBaseline former) {
    if (stage != Stage.OPEN) {
      return this;
    }
    long[] newReductions = new long[hashes.length];
    Arrays.setAll(newReductions, index -> UNSETTLED - former.findPositiveWeight(hashes[index]));
    return withReductions(newReductions, Stage.MEASURED_IN_FORMAT_4);
  }

  /** Returns the baseline of a shed that lowers no energized source. */
  public ShedBaseline withoutEffect() {
    return withReductions(new long[hashes.length], Stage.MEASURED);
  }

  /** For a shed that lowers no energized source, the reductions of format 4 are complete. */
  public ShedBaseline acceptFormerReductions() {
    return stage == Stage.MEASURED_IN_FORMAT_4
        ? withReductions(
            Arrays.stream(reductions).map(value -> UNSETTLED - value).toArray(), Stage.MEASURED)
        : this;
  }

  private long findPositiveWeight(long hash) {
    int index = findIndex(hash);
    return index < 0 ? 0 : Math.max(0, weights[index]);
  }

  /** Returns the reduction that the source at {@code index} has whatever its present weight. */
  private long getMinReduction(int index) {
    return isSettled(index) ? reductions[index] : UNSETTLED - reductions[index];
  }

  /** Returns this baseline as the entries of format 4 merge it. */
  ShedBaseline withoutSettlements() {
    return new ShedBaseline(hashes, weights, samplingWeight, totalWeight);
  }

  /**
   * Returns the baseline of this shed and the later {@code other}, without a confirmed restore
   * between. The later weights may lack this shed's reductions, so those are added to them, and
   * stay as lower bounds.
   */
  ShedBaseline mergeWith(ShedBaseline other) {
    Builder builder = new Builder();
    builder.samplingWeight = Math.max(samplingWeight, other.samplingWeight);
    LongStream.concat(Arrays.stream(hashes), Arrays.stream(other.hashes))
        .distinct()
        .forEach(hash -> {
          int index = findIndex(hash);
          int otherIndex = other.findIndex(hash);
          long weight = Math.max(findPositiveWeight(hash), other.findPositiveWeight(hash));
          if (index >= 0 && otherIndex >= 0) {
            long laterWeight =
                Math.min(
                    FrozenValues.MAX_WEIGHT, other.weights[otherIndex] + getMinReduction(index));
            builder.addSource(hash, Math.max(weights[index], laterWeight));
          } else if (weight > 0) {
            builder.addSource(hash, weight);
          }
        });
    builder.totalWeight = other.totalWeight;
    for (int index = 0; index < hashes.length; index++) {
      long reduction = (long) (getMinReduction(index) * computeScale(index));
      builder.totalWeight = addSignedWeights(builder.totalWeight, reduction);
    }
    ShedBaseline merged = builder.build();
    long[] newReductions = new long[merged.hashes.length];
    for (int position = 0; position < newReductions.length; position++) {
      int index = findIndex(merged.hashes[position]);
      long reduction = 0;
      if (index >= 0) {
        // A source that now stands for fewer others still carries their reductions.
        double factor = Math.max(1, computeScale(index) / merged.computeScale(position));
        reduction = FrozenValues.clampWeight((long) Math.ceil(getMinReduction(index) * factor));
      }
      newReductions[position] = other.isMeasured() ? reduction : UNSETTLED - reduction;
    }
    return merged.withReductions(newReductions, other.stage);
  }

  /**
   * Returns by how much the sample may underestimate the weight of {@code sourceCount} sources, of
   * which {@code sampledCount} are in it with less than {@link #getSamplingWeight}.
   */
  long computeSamplingMargin(long sampledCount, long sourceCount) {
    double marginCount = DEVIATION_COUNT * (Math.sqrt((double) sampledCount) + DEVIATION_COUNT);
    return FrozenValues.clampWeight(
        (long) (samplingWeight * Math.min(marginCount, (double) (sourceCount - sampledCount))));
  }

  void write(WireWriter output) {
    output.writeVarLong(hashes.length).writeVarLong(samplingWeight);
    output.writeSignedVarLong(totalWeight).writeVarLong(stage.ordinal());
    // An open baseline has the lower bounds of an earlier shed that was merged into it.
    boolean hasReductions = Arrays.stream(reductions).anyMatch(value -> value != UNSETTLED);
    output.writeBoolean(hasReductions);
    for (int index = 0; index < hashes.length; index++) {
      output.writeLong(hashes[index]).writeSignedVarLong(weights[index]);
      if (hasReductions) {
        output.writeSignedVarLong(reductions[index]);
      }
    }
  }

  static ShedBaseline read(WireReader input) {
    int count = input.readCount();
    ShedBaseline baseline =
        new ShedBaseline(
            new long[count], new long[count], input.readVarLong(), input.readSignedVarLong());
    Stage stage = input.readEnum(Stage.values());
    boolean hasReductions = input.readBoolean();
    for (int index = 0; index < count; index++) {
      baseline.hashes[index] = input.readLong();
      baseline.weights[index] = input.readSignedVarLong();
      baseline.reductions[index] = hasReductions ? input.readSignedVarLong() : UNSETTLED;
    }
    return baseline.withReductions(baseline.reductions, stage);
  }

  /** Format 4 has only the sources with positive weights, and no total. */
  static ShedBaseline readFormat4(WireReader input) {
    long[] hashes = new long[input.readCount()];
    long[] weights = new long[hashes.length];
    for (int index = 0; index < hashes.length; index++) {
      hashes[index] = input.readLong();
      weights[index] = input.readVarLong();
    }
    ShedBaseline baseline = new ShedBaseline(hashes, weights, input.readVarLong(), 0);
    return input.readBoolean() ? baseline.withFormerReductions(readFormat4(input)) : baseline;
  }

  static WireWriter writeOptional(WireWriter output, @Nullable ShedBaseline baseline) {
    output.writeVarLong((baseline == null ? Encoding.ABSENT : Encoding.FORMAT_5).ordinal());
    if (baseline != null) {
      baseline.write(output);
    }
    return output;
  }

  static @Nullable ShedBaseline readOptional(WireReader input) {
    return switch (input.readEnum(Encoding.values())) {
      case ABSENT -> null;
      case FORMAT_4 -> readFormat4(input);
      case FORMAT_5 -> read(input);
    };
  }
}
