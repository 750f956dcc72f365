package io.tieline.engine.rule.book;

import static io.tieline.api.ActorSchema.NULL;

import io.tieline.api.Aggregation;
import io.tieline.engine.rule.book.RuleStatus.Reason;

/**
 * A complete scan of a rule's view, and what it shows about the condition of its request.
 *
 * @param shedPartially see {@link RuleState#mayHaveShedPartially}
 * @param value {@link ProvenValue#value}, or its substitute for a field that is not decomposable
 * @param startMs when the scan started, in owner time
 * @param endMs when its last reply arrived
 */
public record ScanResult(
    Rule rule,
    boolean shedPartially,
    ScanRequest request,
    ScanReply reply,
    long value,
    long startMs,
    long endMs) {
  /** Returns the value that decides: for a restore, with the load that was lost since the shed. */
  public long computeDecisiveValue() {
    long missingWeight = computeMissingWeight();
    return missingWeight == FrozenValues.MAX_WEIGHT ? NULL : removeWeight(value, missingWeight);
  }

  /** Returns the weight that {@link #value} can lose; 0 if it does not meet the condition. */
  public long computeMargin() {
    return request.condition().isMetBy(value) ? request.condition().computeWeightMargin(value) : 0;
  }

  /** Returns whether the sources, as the partitions found them, justify the request's action. */
  public boolean justifiesAction() {
    ProvenValue proven = reply.proven();
    long decisiveValue = computeDecisiveValue();
    return request.condition().isMetBy(decisiveValue)
        && request.condition().computeWeightMargin(decisiveValue) >= proven.unverifiedWeight
        && computeCountMargin() >= proven.unverifiedCount;
  }

  /**
   * Returns what prevents the action, unless the view's row shows that too.
   *
   * @param selected whether the row passes the action's threshold; otherwise only counts can block
   */
  public Reason findBlockReason(boolean selected) {
    ProvenValue proven = reply.proven();
    Condition condition = request.condition();
    boolean hasValue = selected && request.scope() != ScanRequest.Scope.COUNTS;
    if ((proven.oldCount > 0 && computeCountMargin() < 0)
        || (hasValue && proven.oldWeight > 0 && !condition.isMetBy(value))) {
      if (proven.unprovenCount > 0 && !rule.acceptUnproven()) {
        return Reason.CLOCK_LAG;
      }
      return proven.hasAmbiguousValues ? Reason.NO_DATA_CODE : Reason.DEPENDS_ON_OLD;
    }
    return hasValue && computeMissingWeight() > 0 && !condition.isMetBy(computeDecisiveValue())
        ? Reason.DEPENDS_ON_SHED
        : Reason.NONE;
  }

  /**
   * Returns, for a scan of the restore condition, whether the sources cannot show that the shed is
   * no longer needed. That is never so while those that are not off meet {@code shedCondition}.
   */
  public boolean awaitsRestore(Condition shedCondition) {
    Condition condition = request.condition();
    ShedLoad load = reply.shedLoad();
    if (condition.isMetBy(computeDecisiveValue()) && computeCountMargin() >= 0) {
      return false;
    }
    if (load.offCount > 0 && load.offCount == reply.proven().sourceCount) {
      return true;
    }
    // A possible code for "no data" opposes the restore, but does not show that the shed is needed.
    ProvenValue proven = reply.proven();
    long shownValue = proven.decomposable ? proven.unambiguousValue : value;
    if (shownValue == NULL && value != NULL) {
      return true;
    }
    long remainingValue = removeWeight(shownValue, -load.presentWeight);
    if (shedCondition.isMetBy(remainingValue)) {
      return false;
    }
    long offWeight = FrozenValues.addWeights(load.presentWeight, computeMissingWeight());
    boolean offLoadAloneFails =
        offWeight < FrozenValues.MAX_WEIGHT
            && condition.isMetBy(0)
            && !condition.isMetBy(removeWeight(0, offWeight));
    return computeCountMargin() < 0 || condition.isMetBy(remainingValue) || offLoadAloneFails;
  }

  private long computeMissingWeight() {
    ShedBaseline baseline = request.baseline();
    if (request.action() == Action.RESTORE
        && shedPartially
        && (baseline == null || (!isAdditive() && !baseline.isMeasured()))) {
      return FrozenValues.MAX_WEIGHT;
    }
    return reply
        .shedLoad()
        .computeMissingWeight(baseline, isAdditive(), shedPartially, reply.proven().sourceCount);
  }

  /**
   * Returns whether this scan of the restore condition measures the shed's effect. On a field that
   * is not additive, it can only show that the shed has not ended {@code shedCondition}.
   */
  public boolean measuresShedEffect(Condition shedCondition) {
    return computeCountMargin() >= 0
        && (isAdditive()
            || (shedCondition.isMetBy(value)
                && !reply.proven().hasOldValues
                && reply.shedLoad().unreportedCount == 0));
  }

  /**
   * Returns whether this scan of the restore condition shows that the shed has yet to lower a sum:
   * that still meets {@code shedCondition}, and has fallen by less than the distance between the
   * thresholds. A late receiver and a later fall of the demand then give the same readings.
   */
  public boolean lacksShedEffect(Condition shedCondition) {
    ShedBaseline baseline = request.baseline();
    return baseline != null
        && !baseline.isMeasured()
        && isAdditive()
        && shedCondition.isMetBy(value)
        && (double) baseline.getTotalWeight() - shedCondition.computeSignedWeight(value)
            < Math.abs((double) shedCondition.threshold() - request.condition().threshold());
  }

  private boolean isAdditive() {
    return request.condition().kind() == Condition.Kind.HELD_SUMS;
  }

  private long computeCountMargin() {
    ProvenValue proven = reply.proven();
    return request
        .condition()
        .computeCountMargin(
            proven.sourceCount, proven.heldCount + proven.oldCount, rule.maxHeldPercent());
  }

  private long removeWeight(long sum, long weight) {
    return request.condition().removeWeight(Aggregation.SUM, sum, weight);
  }
}
