package io.tieline.engine.rule.book;

import static io.tieline.engine.rule.book.FrozenValues.MAX_WEIGHT;
import static io.tieline.engine.rule.book.FrozenValues.addWeights;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The load that a shed may have removed. Each source opposes the restore with its present value and
 * its {@linkplain ShedBaseline#computeReduction reduction}. One that is silent or without load is
 * <em>off</em>.
 *
 * <p>No sample bounds a fall below 0, because a source without any weight can have one. So for the
 * sources that the baseline does not have exactly, the whole negative weight counts as the shed's,
 * less a lower bound on the part that they had before.
 */
public final class ShedLoad {
  long offCount;

  /**
   * How far the values of those that are off oppose the restore. A {@link ProvenValue} includes
   * that.
   */
  long presentWeight;

  /** The sum of the reductions, estimated from the baseline. */
  private long missingWeight;

  /** Those that stand for other sources in a sampled baseline. */
  private long sampledCount;

  /** The negative weight of the sources that the baseline does not have exactly, as a magnitude. */
  private long negativeWeight;

  /** The estimate of its part from before the shed, and the sampled sources that it rests on. */
  private long formerNegativeWeight;

  private long formerNegativeCount;

  /** The live sources that have not reported since the end of the shed's effect. */
  public long unreportedCount;

  /**
   * One source, as a scan for a restore finds it.
   *
   * @param weight how far it opposes the restore in the {@link ProvenValue}; signed in a sum
   */
  public record Source(long hash, long weight, boolean off, boolean hasLoad, boolean knownZero) {}

  /**
   * Adds a source. {@code baseline} is null if it is unknown.
   *
   * @param additive whether weights are contributions to a sum; otherwise each can be decisive
   */
  public void addSource(@Nullable ShedBaseline baseline, Source source, boolean additive) {
    if (source.off) {
      offCount++;
      presentWeight = addWeights(presentWeight, source.weight);
    }
    if (baseline == null) {
      missingWeight = source.hasLoad ? missingWeight : MAX_WEIGHT;
      return;
    }
    int index = baseline.findIndex(source.hash);
    double scale = index < 0 ? Double.POSITIVE_INFINITY : baseline.computeScale(index);
    long reduction = index < 0 ? 0 : baseline.computeReduction(index, source.weight, source.off);
    if (reduction > 0) {
      missingWeight =
          addWeights(missingWeight, additive ? (long) Math.ceil(reduction * scale) : MAX_WEIGHT);
      sampledCount += scale > 1 ? 1 : 0;
    }
    if (source.weight < 0 && scale > 1) {
      negativeWeight = addWeights(negativeWeight, -source.weight);
      long formerWeight = index < 0 ? 0 : -Math.max(source.weight, baseline.getWeight(index));
      if (formerWeight > 0) {
        formerNegativeWeight = addWeights(formerNegativeWeight, (long) (formerWeight * scale));
        formerNegativeCount++;
      }
    }
  }

  /**
   * Returns an upper bound on the weight that the shed has taken from {@code sourceCount} sources.
   *
   * @param shedPartially see {@link RuleState#mayHaveShedPartially}
   */
  long computeMissingWeight(
      @Nullable ShedBaseline baseline, boolean additive, boolean shedPartially, long sourceCount) {
    if (baseline == null || !additive) {
      return missingWeight;
    }
    long affectedCount = baseline.mayHaveReductions() ? sourceCount : offCount;
    long weight =
        addWeights(missingWeight, baseline.computeSamplingMargin(sampledCount, affectedCount));
    long formerWeight =
        formerNegativeWeight - baseline.computeSamplingMargin(formerNegativeCount, Long.MAX_VALUE);
    return shedPartially
        ? addWeights(weight, negativeWeight - Math.clamp(formerWeight, 0, negativeWeight))
        : weight;
  }

  void write(WireWriter output) {
    output.writeVarLong(offCount).writeVarLong(presentWeight);
    output.writeVarLong(missingWeight).writeVarLong(sampledCount).writeVarLong(unreportedCount);
    output.writeVarLong(negativeWeight).writeVarLong(formerNegativeWeight);
    output.writeVarLong(formerNegativeCount);
  }

  /** Adds the result that another partition encoded with {@link #write}. */
  void addReply(WireReader input) {
    offCount += input.readVarLong();
    presentWeight = addWeights(presentWeight, input.readVarLong());
    missingWeight = addWeights(missingWeight, input.readVarLong());
    sampledCount += input.readVarLong();
    unreportedCount += input.readVarLong();
    negativeWeight = addWeights(negativeWeight, input.readVarLong());
    formerNegativeWeight = addWeights(formerNegativeWeight, input.readVarLong());
    formerNegativeCount += input.readVarLong();
  }
}
