package io.tieline.engine.rule;

import static io.tieline.api.ActorSchema.NULL;

import io.tieline.api.Accumulator;
import io.tieline.api.ActorSchema;
import io.tieline.api.Aggregation;
import io.tieline.api.CarriedField;
import io.tieline.api.HeldSums;
import io.tieline.api.Input;
import io.tieline.api.SourceType;
import io.tieline.api.ViewType;
import io.tieline.engine.rule.book.Condition;
import io.tieline.engine.rule.book.FrozenValues;
import io.tieline.protocol.link.RowLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Computes a source's weight, which is how far its value favors a condition: for a sum, its
 * contribution toward the threshold; for an extreme, 1 if its value alone meets the condition. The
 * application's {@link ViewType#addInput} is run on the source alone.
 */
final class SourceWeigher {
  /**
   * Shares weighers among the scans of one event loop, since creating one costs as much as a small
   * scan.
   */
  static final class Cache {
    private static final int MAX_COUNT = 1_024;

    private record Key(Condition condition, List<ViewType> path) {}

    private final Map<Key, SourceWeigher> weighers = new HashMap<>();

    SourceWeigher getWeigher(Condition condition, List<ViewType> path) {
      if (weighers.size() >= MAX_COUNT) {
        weighers.clear();
      }
      return weighers.computeIfAbsent(
          new Key(condition.withoutSumThreshold(), path),
          key -> new SourceWeigher(key.condition, key.path));
    }
  }

  private final Condition condition;
  private final long[] changedRow = new long[RowLayout.MAX_LENGTH];

  /** From the source's view up to the last one that does not inherit the field. */
  private final List<PartialRow> rows = new ArrayList<>();

  private final Aggregation aggregation;
  private final boolean decomposable;

  /** {@code path} has the types from the rule's view down to the source's view. */
  SourceWeigher(Condition condition, List<ViewType> path) {
    this.condition = condition;
    int depth = 0;
    while (depth < path.size() - 1
        && (path.get(depth).getInheritedFieldMask() >>> condition.heldField() & 1) != 0) {
      depth++;
    }
    path.subList(depth, path.size()).reversed().forEach(type -> rows.add(new PartialRow(type)));
    List<Aggregation> aggregations =
        path.stream()
            .limit(depth + 1L)
            .map(type -> type.getAggregations().get(condition.field()))
            .toList();
    aggregation =
        aggregations.isEmpty() || aggregations.getFirst() == Aggregation.DERIVED
            ? Aggregation.SUM
            : aggregations.getFirst();
    decomposable =
        (rows.size() <= 1 || condition.kind() == Condition.Kind.HELD_SUMS)
            && aggregations.stream()
                .limit(readsView() ? depth : depth + 1L)
                .allMatch(aggregation::equals);
  }

  /** Returns how the rule's view combines the contributions: as a sum, minimum or maximum. */
  Aggregation getAggregation() {
    return aggregation;
  }

  /** Returns whether the field is the {@link #getAggregation} of independent contributions. */
  boolean isDecomposable() {
    return decomposable;
  }

  /**
   * Returns whether a contribution is the field of the sources' view, not {@link #computeValue}.
   */
  boolean readsView() {
    return rows.size() == 1
        && (condition.kind() == Condition.Kind.BLOCKED_BY_HELD
            || rows.getFirst().isDerived(condition.field()));
  }

  /** Returns whether a source's former contribution can replace its present one in the field. */
  boolean isAdditive() {
    return rows.isEmpty() || condition.kind() == Condition.Kind.HELD_SUMS;
  }

  /** Returns the contribution of {@code source}, with its present status, to the field. */
  long computeValue(Input source) {
    return aggregateSource(source).get(condition.field());
  }

  /**
   * Returns false for a known zero, and for a source that contributes 0: to the field if that is
   * additive, and otherwise to each field of its view that has held sums.
   */
  boolean hasLoad(SourceType type, long[] row) {
    Input source = new InputRow(type.getSchema(), row, false, false, false);
    if (type.isKnownZero(source)) {
      return false;
    }
    if (isAdditive()) {
      return computeValue(source) != 0;
    }
    Input view = rows.getFirst().aggregateInput(source, false);
    List<HeldSums> sums = rows.getFirst().type.getHeldSums();
    return sums.isEmpty() || sums.stream().anyMatch(sum -> view.get(sum.field()) != 0);
  }

  /** {@code row} is the source's row in {@link RowLayout}. */
  long computeWeight(SourceType type, long[] row, boolean silent) {
    if (condition.kind() == Condition.Kind.BLOCKED_BY_HELD) {
      return 0;
    }
    boolean periodic = type.isHeldWhileSilent();
    // A source that is still live may turn held in either way.
    boolean unreachable = row[RowLayout.HELD_COUNT] == 0 || row[RowLayout.UNREACHABLE_COUNT] != 0;
    Input heldSource = new InputRow(type.getSchema(), row, silent || periodic, true, unreachable);
    if (condition.kind() == Condition.Kind.HELD_SUMS) {
      return Math.abs(computeContribution(heldSource));
    }
    if (rows.size() > 1 || rows.getFirst().isDerived(condition.field())) {
      // The field may be any function of a view's row, so the source can have any weight.
      return FrozenValues.MAX_WEIGHT;
    }
    long liveValue =
        computeContribution(new InputRow(type.getSchema(), row, silent && !periodic, false, false));
    if (condition.kind() == Condition.Kind.LIVE_EXTREME) {
      return condition.isMetBy(liveValue) ? 1 : 0;
    }
    long difference = liveValue - computeContribution(heldSource);
    return Math.max(0, condition.above() ? difference : -difference);
  }

  /** Returns the weight that the source would have if the value of {@code carried} were current. */
  long computeCurrentWeight(SourceType type, long[] row, CarriedField carried) {
    return computeWeight(type, replaceField(row, carried.ageField(), 0), false);
  }

  /** Returns whether the value of {@code carried} can favor the condition. */
  boolean dependsOnField(SourceType type, long[] row, CarriedField carried) {
    if (condition.kind() != Condition.Kind.BLOCKED_BY_HELD) {
      long weight = computeCurrentWeight(type, row, carried);
      return weight == FrozenValues.MAX_WEIGHT
          || weight > computeWeight(type, replaceField(row, carried.field(), NULL), false);
    }
    if (rows.isEmpty()) {
      return carried.field() == condition.field();
    }
    return computeContribution(new InputRow(type.getSchema(), row, false, false, false))
        != computeContribution(
            new InputRow(
                type.getSchema(), replaceField(row, carried.field(), NULL), false, false, false));
  }

  /** Returns false if the condition's field is known not to depend on {@code field}. */
  boolean mayDependOnField(SourceType type, long[] row, int field) {
    if (rows.isEmpty()) {
      // A carried field is the event's own value, whereas another may be computed from any.
      return field == condition.field()
          || type.getCarriedFields().stream()
              .noneMatch(carried -> carried.field() == condition.field());
    }
    return rows.size() > 1
        || rows.getFirst().isDerived(condition.field())
        || computeLiveValue(type, row) != computeLiveValue(type, replaceField(row, field, 0));
  }

  private long computeLiveValue(SourceType type, long[] row) {
    return computeValue(new InputRow(type.getSchema(), row, false, false, false));
  }

  private long[] replaceField(long[] row, int field, long value) {
    System.arraycopy(row, 0, changedRow, 0, changedRow.length);
    changedRow[RowLayout.FIRST_FIELD + field] = value;
    return changedRow;
  }

  /**
   * Returns whether the sources' effect is unknown, but favors the condition by at most {@link
   * #computeViewBound}.
   */
  boolean isBoundedByView() {
    return condition.kind() == Condition.Kind.BLOCKED_BY_HELD
        && rows.size() == 1
        && (condition.above() ? condition.threshold() >= 0 : getMaxViewValue() != Long.MAX_VALUE);
  }

  /** {@code row} is that of the sources' own view. */
  long computeViewBound(long[] row) {
    long value = FrozenValues.clampWeight(condition.getValue(row));
    return Math.max(
        0, condition.above() ? value : FrozenValues.clampWeight(getMaxViewValue()) - value);
  }

  private long getMaxViewValue() {
    return rows.getFirst().type.getMaxValue(condition.field());
  }

  /** Returns whether the field is the sum of {@link #computeViewWeight} over the sources' views. */
  boolean isSumOfViews() {
    return rows.size() <= (condition.kind() == Condition.Kind.HELD_SUMS ? 2 : 1)
        && condition.isOnSum()
        && rows.getLast().aggregations.get(condition.field()) == Aggregation.SUM;
  }

  /** Returns whether the field is the extreme of one contribution per source. */
  boolean isExtremeOfSources() {
    return rows.size() == 1
        && rows.getFirst().aggregations.get(condition.field())
            == (condition.above() ? Aggregation.MAXIMUM : Aggregation.MINIMUM);
  }

  /** Returns the signed live contribution of the source's view, whose row is {@code row}. */
  long computeViewWeight(long[] row) {
    long[] contribution = row;
    if (rows.size() > 1) {
      boolean stale = RowLayout.exceedsUnreachableLimit(row, 0);
      ActorSchema schema = rows.getFirst().type.getSchema();
      rows.getLast().aggregateInput(new InputRow(schema, row, false, false, stale), true);
      contribution = rows.getLast().row;
    }
    long value = condition.getLiveValue(contribution);
    return condition.above() ? value : -value;
  }

  private long computeContribution(Input source) {
    return aggregateSource(source).get(condition.heldField());
  }

  private Input aggregateSource(Input source) {
    Input input = source;
    for (int index = 0; index < rows.size(); index++) {
      input = rows.get(index).aggregateInput(input, index > 0);
    }
    return input;
  }

  /**
   * A row in {@link RowLayout} with an assumed status. One that is held and stale is unreachable.
   */
  private static final class InputRow implements Input {
    private final ActorSchema schema;
    private final long[] row;
    private final boolean silent;
    private final boolean held;
    private final boolean stale;

    InputRow(ActorSchema schema, long[] row, boolean silent, boolean held, boolean stale) {
      this.stale = stale;
      this.schema = schema;
      this.row = row;
      this.silent = silent;
      this.held = held;
    }

    @Override
    public long get(int field) {
      return row[RowLayout.FIRST_FIELD + field];
    }

    @Override
    public ActorSchema getSchema() {
      return schema;
    }

    @Override
    public boolean isSilent() {
      return silent;
    }

    @Override
    public boolean isUnreachable() {
      return held && stale;
    }

    @Override
    public boolean isHeld() {
      return held;
    }

    @Override
    public boolean isStale() {
      return stale;
    }
  }

  /** The row of a view that has one input. */
  private static final class PartialRow implements Accumulator {
    private final ViewType type;
    private final List<Aggregation> aggregations;
    private final long[] emptyFields;
    private final long[] row = new long[RowLayout.MAX_LENGTH];
    private final Input result;

    PartialRow(ViewType type) {
      this.type = type;
      aggregations = type.getAggregations();
      emptyFields =
          aggregations.stream()
              .mapToLong(aggregation ->
                  aggregation == Aggregation.MINIMUM || aggregation == Aggregation.MAXIMUM
                      ? NULL
                      : 0)
              .toArray();
      result = new InputRow(type.getSchema(), row, false, false, false);
    }

    boolean isDerived(int field) {
      return aggregations.get(field) == Aggregation.DERIVED;
    }

    Input aggregateInput(Input input, boolean inputIsView) {
      System.arraycopy(emptyFields, 0, row, RowLayout.FIRST_FIELD, emptyFields.length);
      for (long mask = inputIsView ? type.getInheritedFieldMask() : 0;
          mask != 0;
          mask &= mask - 1) {
        int field = Long.numberOfTrailingZeros(mask);
        row[RowLayout.FIRST_FIELD + field] = input.get(field);
      }
      type.addInput(input, this);
      return result;
    }

    @Override
    public void addToSum(int field, long value) {
      row[RowLayout.FIRST_FIELD + field] += value == NULL ? 0 : value;
    }

    @Override
    public void addToMinimum(int field, long value) {
      if (value != NULL && (result.get(field) == NULL || value < result.get(field))) {
        row[RowLayout.FIRST_FIELD + field] = value;
      }
    }

    @Override
    public void addToMaximum(int field, long value) {
      row[RowLayout.FIRST_FIELD + field] = Math.max(result.get(field), value);
    }
  }
}
