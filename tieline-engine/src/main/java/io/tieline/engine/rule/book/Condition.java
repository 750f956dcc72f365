package io.tieline.engine.rule.book;

import io.tieline.api.ActorSchema;
import io.tieline.api.ActorType;
import io.tieline.api.Aggregation;
import io.tieline.api.HeldSums;
import io.tieline.api.PercentField;
import io.tieline.api.ViewType;
import io.tieline.protocol.link.RowLayout;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The comparison behind one action of a rule.
 *
 * @param field the index of the compared field in the view's schema
 * @param heldField for {@link Kind#HELD_SUMS}, the index of the held sum that favors the condition;
 *     otherwise {@code field}
 * @param above whether the value must be above {@code threshold}, or else below it
 * @param maxClockLagMs see {@link Rule}
 * @param acceptsUnproven see {@link Rule#acceptUnproven}
 */
public record Condition(
    Kind kind,
    int field,
    int heldField,
    boolean above,
    long threshold,
    long maxClockLagMs,
    boolean acceptsUnproven) {
  /** How held sources affect the field. Ordinals are sent on the wire. */
  public enum Kind {
    /** The row states their positive and negative parts. */
    HELD_SUMS,
    /** They are excluded from a minimum or maximum. */
    LIVE_EXTREME,
    /** They are excluded from a sum or a derived field. */
    LIVE,
    /** Their effect is unknown, so one held source blocks the rule. */
    BLOCKED_BY_HELD
  }

  public static Condition create(RuleState state, Action action, ActorType type) {
    Rule rule = state.rule;
    PercentField percent = findPercentField(type, rule.field());
    int field = percent == null ? type.getSchema().fields().indexOf(rule.field()) : percent.field();
    boolean above = rule.shedsAbove() == (action == Action.SHED);
    long threshold = action == Action.SHED ? rule.threshold() : rule.restoreThreshold();
    if (percent != null) {
      // An integer passes the rounded threshold exactly if it passes the exact one.
      double exact = (double) threshold * state.percentBase / 100;
      threshold = (long) (above ? Math.floor(exact) : Math.ceil(exact));
    }
    Kind kind = Kind.BLOCKED_BY_HELD;
    if (type instanceof ViewType viewType) {
      for (HeldSums sums : viewType.getHeldSums()) {
        if (sums.field() == field) {
          int heldField = above ? sums.positiveField() : sums.negativeField();
          return new Condition(
              Kind.HELD_SUMS,
              field,
              heldField,
              above,
              threshold,
              rule.maxClockLagMs(),
              rule.acceptUnproven());
        }
      }
      if ((viewType.getLiveFieldMask() >>> field & 1) != 0) {
        Aggregation aggregation = viewType.getAggregations().get(field);
        boolean extreme = aggregation == Aggregation.MINIMUM || aggregation == Aggregation.MAXIMUM;
        kind = extreme ? Kind.LIVE_EXTREME : Kind.LIVE;
      }
    }
    return new Condition(
        kind, field, field, above, threshold, rule.maxClockLagMs(), rule.acceptUnproven());
  }

  public static @Nullable PercentField findPercentField(ActorType type, String name) {
    if (type instanceof ViewType viewType) {
      for (PercentField percent : viewType.getPercentFields()) {
        if (percent.name().equals(name)) {
          return percent;
        }
      }
    }
    return null;
  }

  public boolean isOnSum() {
    return kind == Kind.HELD_SUMS || kind == Kind.LIVE;
  }

  /** Returns a condition with the same weights. Only those of an extreme need the threshold. */
  public Condition withoutSumThreshold() {
    return new Condition(
        kind, field, heldField, above, isOnSum() ? 0 : threshold, maxClockLagMs, acceptsUnproven);
  }

  public boolean isMetBy(long value) {
    return value != ActorSchema.NULL && (above ? value > threshold : value < threshold);
  }

  /** Returns the field of a row in {@link RowLayout}. */
  public long getValue(long[] row) {
    return row[RowLayout.FIRST_FIELD + field];
  }

  /** Returns the field without the held contributions that favor the condition. */
  public long getLiveValue(long[] row) {
    return getValue(row) - (kind == Kind.HELD_SUMS ? row[RowLayout.FIRST_FIELD + heldField] : 0);
  }

  /**
   * Returns the {@linkplain SourceWeigher weight} that {@code value}, which meets the condition,
   * can lose and still meet it. An extreme does not show how many sources meet the condition, so
   * its margin is 0 until a scan has counted them.
   */
  public long computeWeightMargin(long value) {
    long distance = above ? value - threshold : threshold - value;
    if (kind == Kind.LIVE_EXTREME) {
      return 0;
    }
    // A negative distance has overflowed.
    return (distance < 0 ? FrozenValues.MAX_WEIGHT : Math.min(distance, FrozenValues.MAX_WEIGHT))
        - 1;
  }

  /** Returns the margin of a total weight from {@code WeightRecorder}s; -1 if it has none. */
  long computeRecordedMargin(long weight) {
    long limit = kind == Kind.LIVE_EXTREME ? 0 : FrozenValues.clampWeight(threshold);
    return Math.clamp(weight - (above ? limit : -limit), 0, FrozenValues.MAX_WEIGHT) - 1;
  }

  /** Returns how many more sources of {@code row} may be held; negative if too many are. */
  public long computeCountMargin(long[] row, int maxHeldPercent) {
    return computeCountMargin(
        row[RowLayout.SOURCE_COUNT], row[RowLayout.HELD_COUNT], maxHeldPercent);
  }

  long computeCountMargin(long sourceCount, long heldCount, int maxHeldPercent) {
    return (kind == Kind.BLOCKED_BY_HELD ? 0 : sourceCount * maxHeldPercent / 100) - heldCount;
  }

  /**
   * Returns how far {@code value}, as a part of a sum, favors the condition; negative if it opposes
   * it.
   */
  public long computeSignedWeight(long value) {
    return value == ActorSchema.NULL ? 0 : FrozenValues.clampWeight(above ? value : -value);
  }

  /**
   * Returns {@code value} without a favoring {@code weight}. As a part of an extreme, it then
   * counts only if it opposes the condition.
   */
  public long removeWeight(Aggregation aggregation, long value, long weight) {
    if (value == ActorSchema.NULL || weight == 0) {
      return value;
    }
    if (aggregation == Aggregation.SUM) {
      return FrozenValues.clampWeight(value) - (above ? weight : -weight);
    }
    return isMetBy(value) ? ActorSchema.NULL : value;
  }

  WireWriter write(WireWriter output) {
    output.writeVarLong(kind.ordinal()).writeVarLong(field).writeVarLong(heldField);
    return output
        .writeBoolean(above)
        .writeSignedVarLong(threshold)
        .writeVarLong(maxClockLagMs)
        .writeBoolean(acceptsUnproven);
  }

  static Condition read(WireReader input) {
    return new Condition(
        input.readEnum(Kind.values()),
        input.readIndex(ActorSchema.MAX_FIELD_COUNT),
        input.readIndex(ActorSchema.MAX_FIELD_COUNT),
        input.readBoolean(),
        input.readSignedVarLong(),
        input.readVarLong(),
        input.readBoolean());
  }
}
