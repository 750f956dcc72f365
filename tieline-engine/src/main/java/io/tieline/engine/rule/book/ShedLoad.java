package io.tieline.engine.rule.book;

import static io.tieline.engine.rule.book.FrozenValues.MAX_WEIGHT;
import static io.tieline.engine.rule.book.FrozenValues.addWeights;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The load that a shed may have removed. Each source opposes the restore with its present value and
 * its {@linkplain ShedBaseline#findReduction reduction}. One that is silent or without load is
 * <em>off</em>.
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

  /**
   * One source, as a scan for a restore finds it.
   *
   * @param weight how far its present value opposes the restore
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
    long reduction = baseline.findReduction(source.hash, source.weight, source.off);
    if (reduction > 0) {
      double scale =
          Math.max(1, (double) baseline.getSamplingWeight() / baseline.findWeight(source.hash));
      missingWeight =
          addWeights(missingWeight, additive ? (long) Math.ceil(reduction * scale) : MAX_WEIGHT);
      sampledCount += scale > 1 ? 1 : 0;
    }
  }

  /**
   * Returns an upper bound on the weight that the shed has taken from {@code sourceCount} sources.
   */
  long computeMissingWeight(@Nullable ShedBaseline baseline, boolean additive, long sourceCount) {
    if (baseline == null || !additive) {
      return missingWeight;
    }
    long affectedCount = baseline.mayHaveReductions() ? sourceCount : offCount;
    return addWeights(missingWeight, baseline.computeSamplingMargin(sampledCount, affectedCount));
  }

  void write(WireWriter output) {
    output.writeVarLong(offCount).writeVarLong(presentWeight);
    output.writeVarLong(missingWeight).writeVarLong(sampledCount);
  }

  /** Adds the result that another partition encoded with {@link #write}. */
  void addReply(WireReader input) {
    offCount += input.readVarLong();
    presentWeight = addWeights(presentWeight, input.readVarLong());
    missingWeight = addWeights(missingWeight, input.readVarLong());
    sampledCount += input.readVarLong();
  }
}
