package io.tieline.engine.rule.book;

import static io.tieline.api.ActorSchema.NULL;

import io.tieline.api.Aggregation;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * A rule's field as the partitions of its sources compute it, each from one of its versions. A
 * value that favors the condition counts only if it is live and proven; one that opposes it always
 * counts. No part of it comes from the rule's copy of the view, which has other versions.
 */
public final class ProvenValue {
  /** {@code NULL} if no source has contributed. */
  public long value = NULL;

  /** The same without the sources, or their views, whose values may be a code for "no data". */
  public long unambiguousValue = NULL;

  /** False if the field is no sum or extreme of the partitions' parts; see {@link #oldWeight}. */
  public boolean decomposable = true;

  public long sourceCount;
  public long heldCount;

  /** The live sources whose clock lag exceeds {@link Rule#maxClockLagMs}, accepted or not. */
  public long unprovenCount;

  /** The live sources whose value is or may be old, unless their views are discounted instead. */
  public long oldCount;

  /** By how much old values favor the condition. {@link #value} excludes that. */
  public long oldWeight;

  /** Whether any live source has an old value, whatever its weight. */
  public boolean hasOldValues;

  /** Whether one of those may be a code for "no data". */
  public boolean hasAmbiguousValues;

  /** Whether the condition depends on a carried value. Only the scanning partition states it. */
  public boolean hasCarriedValues;

  /** The known zeros whose sources may be about to report again. {@link #value} includes them. */
  public long unverifiedCount;

  public long unverifiedWeight;

  /**
   * The longest time that a held, unverified or overdue source may need to report; 0 without one.
   */
  public long maxReportMs;

  private Aggregation aggregation = Aggregation.SUM;

  /** {@code ambiguous} is whether {@code part} may rest on a code for "no data". */
  public void addValue(Aggregation partAggregation, long part, boolean ambiguous) {
    addValues(partAggregation, part, ambiguous ? NULL : part);
  }

  private void addValues(Aggregation partAggregation, long part, long unambiguousPart) {
    if (part == NULL) {
      return;
    }
    decomposable &= value == NULL || aggregation == partAggregation;
    aggregation = partAggregation;
    value = combineValues(value, part);
    unambiguousValue = combineValues(unambiguousValue, unambiguousPart);
  }

  private long combineValues(long first, long second) {
    if (first == NULL || second == NULL) {
      return first == NULL ? second : first;
    }
    return switch (aggregation) {
      case MINIMUM -> Math.min(first, second);
      case MAXIMUM -> Math.max(first, second);
      case SUM, DERIVED -> FrozenValues.clampWeight(first) + FrozenValues.clampWeight(second);
    };
  }

  void write(WireWriter output) {
    output.writeVarLong(aggregation.ordinal()).writeSignedVarLong(value);
    output.writeSignedVarLong(unambiguousValue).writeBoolean(decomposable);
    output.writeVarLong(sourceCount).writeVarLong(heldCount).writeVarLong(unprovenCount);
    output
        .writeVarLong(oldCount)
        .writeVarLong(oldWeight)
        .writeBoolean(hasOldValues)
        .writeBoolean(hasAmbiguousValues);
    output.writeVarLong(unverifiedCount).writeVarLong(unverifiedWeight).writeVarLong(maxReportMs);
  }

  /** Adds the result that another partition encoded with {@link #write}. */
  void addReply(WireReader input) {
    addValues(
        input.readEnum(Aggregation.values()), input.readSignedVarLong(), input.readSignedVarLong());
    decomposable &= input.readBoolean();
    sourceCount += input.readVarLong();
    heldCount += input.readVarLong();
    unprovenCount += input.readVarLong();
    oldCount += input.readVarLong();
    oldWeight = FrozenValues.addWeights(oldWeight, input.readVarLong());
    hasOldValues |= input.readBoolean();
    hasAmbiguousValues |= input.readBoolean();
    unverifiedCount += input.readVarLong();
    unverifiedWeight = FrozenValues.addWeights(unverifiedWeight, input.readVarLong());
    maxReportMs = Math.max(maxReportMs, input.readVarLong());
  }
}
