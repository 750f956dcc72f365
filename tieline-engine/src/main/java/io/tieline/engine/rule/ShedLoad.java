package io.tieline.engine.rule;

import static io.tieline.engine.rule.FrozenValues.MAX_WEIGHT;
import static io.tieline.engine.rule.FrozenValues.addWeights;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The load that a shed may have disconnected: the sources that are <em>off</em>, which means silent
 * or without load. Each opposes the restore with at least its weight in the {@link ShedBaseline}.
 */
final class ShedLoad {
  long offCount;

  /** How far their present values oppose the restore. A {@link ProvenValue} includes that. */
  long presentWeight;

  /** How much further their values at the shed oppose it, estimated from the baseline. */
  private long missingWeight;

  /** Those that stand for other sources in a sampled baseline. */
  private long sampledCount;

  /**
   * Adds a source that is off. {@code baseline} is null if it is unknown.
   *
   * @param weight how far its present value opposes the restore
   * @param additive whether weights are contributions to a sum; otherwise each can be decisive
   */
  void addSource(
      @Nullable ShedBaseline baseline, long hash, long weight, boolean hasLoad, boolean additive) {
    offCount++;
    presentWeight = addWeights(presentWeight, weight);
    if (baseline == null) {
      missingWeight = hasLoad ? missingWeight : MAX_WEIGHT;
      return;
    }
    long formerWeight = baseline.findWeight(hash);
    if (formerWeight > weight) {
      double scale = Math.max(1, (double) baseline.getSamplingWeight() / formerWeight);
      missingWeight =
          addWeights(
              missingWeight,
              additive ? (long) Math.ceil((formerWeight - weight) * scale) : MAX_WEIGHT);
      sampledCount += scale > 1 ? 1 : 0;
    }
  }

  /** Returns an upper bound on the weight that the sources have lost since the shed. */
  long computeMissingWeight(@Nullable ShedBaseline baseline, boolean additive) {
    return baseline == null || !additive
        ? missingWeight
        : addWeights(missingWeight, baseline.computeSamplingMargin(sampledCount, offCount));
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
