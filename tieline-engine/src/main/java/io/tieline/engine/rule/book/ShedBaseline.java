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
 * rule's replicated state, so it does not depend on the owners or partitions of the sources.
 *
 * <p>Once the shed has had its effect, the baseline is <em>settled</em>: it also has the weight
 * that each source lost meanwhile, its <em>reduction</em>. Until then, every fall is the shed's.
 *
 * <p>It is exact for up to {@link #MAX_SOURCE_COUNT} sources. Of more it keeps a priority sample
 * (Duffield, Lund and Thorup): every source whose weight exceeds {@link #getSamplingWeight}, and
 * each other one with a probability proportional to its weight. Immutable.
 */
public final class ShedBaseline {
  /** Limits the encoding to about 45 KB. */
  static final int MAX_SOURCE_COUNT = 4_096;

  /** The standard deviations by which {@link #computeSamplingMargin} raises an estimate. */
  private static final int DEVIATION_COUNT = 4;

  /** Selects the sample. The result does not depend on the order or grouping of the sources. */
  public static final class Builder {
    private record Source(long hash, long weight, double priority) {}

    /** Each source's hash, and then its weight. */
    private final LongArrayList sources = new LongArrayList();

    /** The highest priority among the omitted sources, rounded up. */
    private long samplingWeight;

    /** The sample has {@link #MAX_SOURCE_COUNT} sources with at least this priority. */
    private double minPriority;

    private static double computePriority(long hash, long weight) {
      return weight / (((hash >>> 11) + 1) * 0x1p-53);
    }

    public void addSource(long hash, long weight) {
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
      for (int index = 0; index < other.hashes.length; index++) {
        addSource(other.hashes[index], other.weights[index]);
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
      for (int index = 0; index < sources.size(); index += 2) {
        int position = Arrays.binarySearch(hashes, 0, count, sources.getLong(index));
        weights[position] = Math.max(weights[position], sources.getLong(index + 1));
      }
      return new ShedBaseline(Arrays.copyOf(hashes, count), weights, samplingWeight, null);
    }
  }

  /** In ascending order. */
  private final long[] hashes;

  private final long[] weights;
  private final long samplingWeight;

  /** Those of the sampled sources; null until the baseline is settled. */
  private final @Nullable ShedBaseline reductions;

  private ShedBaseline(
      long[] hashes, long[] weights, long samplingWeight, @Nullable ShedBaseline reductions) {
    this.reductions = reductions;
    this.hashes = hashes;
    this.weights = weights;
    this.samplingWeight = samplingWeight;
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

  /** Returns 0 for a source that did not contribute, or is not in the sample. */
  long findWeight(long hash) {
    int index = Arrays.binarySearch(hashes, hash);
    return index < 0 ? 0 : weights[index];
  }

  public boolean isSettled() {
    return reductions != null;
  }

  /** Returns whether a source that is not off may have lost weight to the shed. */
  public boolean mayHaveReductions() {
    return reductions == null || reductions.hashes.length > 0;
  }

  /** Returns the weight that the shed took from a source whose present weight is {@code weight}. */
  public long findReduction(long hash, long weight, boolean off) {
    long fall = Math.max(0, findWeight(hash) - weight);
    return reductions == null ? fall : Math.max(reductions.findWeight(hash), off ? fall : 0);
  }

  public ShedBaseline withReductions(@Nullable ShedBaseline newReductions) {
    return new ShedBaseline(hashes, weights, samplingWeight, newReductions);
  }

  /** Returns the baseline of this shed and the later {@code other}, without a restore between. */
  ShedBaseline mergeWith(ShedBaseline other) {
    Builder builder = new Builder();
    builder.samplingWeight = Math.max(samplingWeight, other.samplingWeight);
    LongStream.concat(Arrays.stream(hashes), Arrays.stream(other.hashes))
        .distinct()
        .forEach(
            hash -> builder.addSource(hash, Math.max(findWeight(hash), other.findWeight(hash))));
    return builder.build().withReductions(other.reductions);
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
    output.writeVarLong(hashes.length);
    for (int index = 0; index < hashes.length; index++) {
      output.writeLong(hashes[index]).writeVarLong(weights[index]);
    }
    writeOptional(output.writeVarLong(samplingWeight), reductions);
  }

  static ShedBaseline read(WireReader input) {
    long[] hashes = new long[input.readCount()];
    long[] weights = new long[hashes.length];
    for (int index = 0; index < hashes.length; index++) {
      hashes[index] = input.readLong();
      weights[index] = input.readVarLong();
    }
    return new ShedBaseline(hashes, weights, input.readVarLong(), readOptional(input));
  }

  static WireWriter writeOptional(WireWriter output, @Nullable ShedBaseline baseline) {
    output.writeBoolean(baseline != null);
    if (baseline != null) {
      baseline.write(output);
    }
    return output;
  }

  static @Nullable ShedBaseline readOptional(WireReader input) {
    return input.readBoolean() ? read(input) : null;
  }
}
