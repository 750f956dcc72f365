package io.tieline.engine.rule;

import io.tieline.engine.rule.book.FrozenValues;
import org.jspecify.annotations.Nullable;

/**
 * The time of the first of some changes of the held sources, the held count before it (-1 if
 * unknown, or if the topology has changed), and the margin lost with them.
 */
record HeldChange(long timeMs, long formerHeldCount, long lostWeight) {
  HeldChange mergeWith(@Nullable HeldChange other) {
    return other == null
        ? this
        : new HeldChange(
            Math.min(timeMs, other.timeMs),
            Math.min(formerHeldCount, other.formerHeldCount) < 0
                ? -1
                : (timeMs < other.timeMs ? this : other).formerHeldCount,
            FrozenValues.addWeights(lostWeight, other.lostWeight));
  }
}
