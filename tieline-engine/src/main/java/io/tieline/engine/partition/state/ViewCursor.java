package io.tieline.engine.partition.state;

import static io.tieline.api.ActorSchema.NULL;
import static io.tieline.engine.partition.state.ViewTable.FIRST_FIELD;

import io.tieline.api.Accumulator;
import io.tieline.api.Row;
import io.tieline.api.ViewType;
import io.tieline.protocol.link.RowLayout;
import java.util.Arrays;

/** A flyweight that adds or retracts contributions in the working row of one view. */
final class ViewCursor implements Accumulator {
  static final int ADD = 1;
  static final int RETRACT = -1;

  private static final long COUNT_MASK =
      (1L << RowLayout.FIRST_FIELD) - (1L << RowLayout.SOURCE_COUNT);

  private final ViewTable views;

  @SuppressWarnings("NullAway.Init") // Set by the first moveTo.
  private ViewLayout layout;

  private long typeIndex = -1;
  private int view;
  private int offset;
  private long extremeMask;
  private long sign;

  ViewCursor(ViewTable views) {
    this.views = views;
  }

  /** Moves to {@code view} and returns its layout. */
  ViewLayout moveTo(int view) {
    this.view = view;
    offset = views.getOffset(view);
    if (views.working[offset + ViewTable.TYPE_INDEX] != typeIndex) {
      typeIndex = views.working[offset + ViewTable.TYPE_INDEX];
      layout = views.getLayout(view);
      extremeMask = layout.extremeMask();
    }
    return layout;
  }

  int getView() {
    return view;
  }

  ViewType getType() {
    return layout.type();
  }

  ViewLayout getLayout() {
    return layout;
  }

  /**
   * Starts the contribution of a source; {@code sign} is one of this class's constants. It leaves
   * out {@link RowLayout#SOURCE_COUNT}, which no event changes.
   */
  ViewCursor startSource(int sign, SourceCursor source) {
    this.sign = sign;
    if (source.isHeld()) {
      addToCount(RowLayout.UNREACHABLE_COUNT, source.isUnreachable() ? sign : 0);
      addToCount(RowLayout.HELD_COUNT, source.isKnownZero() ? 0 : sign);
    }
    return this;
  }

  /** Starts the contribution of a linked view, apart from its counts and inherited fields. */
  ViewCursor startView(int sign, ViewInput input) {
    this.sign = sign;
    if (input.isCutOff()) {
      views.working[offset + ViewTable.STALE_COUNT] += sign;
    }
    return this;
  }

  /** Adds or retracts the contribution of a partial. */
  void addPartial(int sign, Partial partial) {
    this.sign = sign;
    views.working[offset + ViewTable.STALE_COUNT] +=
        partial.status == Partial.Status.FRESH ? 0 : sign;
    for (int index = RowLayout.SOURCE_COUNT; index < RowLayout.FIRST_FIELD; index++) {
      addToCount(index, sign * partial.row[index]);
    }
    for (long mask = layout.sumMask() & partial.getFieldMask(); mask != 0; mask &= mask - 1) {
      int field = Long.numberOfTrailingZeros(mask);
      views.working[offset + FIRST_FIELD + field] += sign * partial.getContribution(field);
    }
    addExtremes(partial);
  }

  void addExtremes(Partial partial) {
    for (long mask = extremeMask & partial.getFieldMask(); mask != 0; mask &= mask - 1) {
      int field = Long.numberOfTrailingZeros(mask);
      addToInheritedExtreme(field, partial.getContribution(field));
    }
  }

  /** Adds the engine's counts of a linked view. */
  void addCounts(ViewInput input) {
    for (int index = RowLayout.SOURCE_COUNT; index < RowLayout.FIRST_FIELD; index++) {
      addToCount(index, input.getRowValue(index));
    }
  }

  /**
   * Replaces the engine's counts of a linked view that are in {@code changedMask}. Its old row in
   * {@link RowLayout} starts at {@code oldOffset} of {@code oldRows}.
   */
  void replaceCounts(long changedMask, long[] oldRows, int oldOffset, ViewInput input) {
    for (long mask = changedMask & COUNT_MASK; mask != 0; mask &= mask - 1) {
      int index = Long.numberOfTrailingZeros(mask);
      addToCount(index, input.getRowValue(index) - oldRows[oldOffset + index]);
    }
  }

  /** Adds to the engine's count at {@code index} in {@link RowLayout}. */
  void addToCount(int index, long value) {
    views.working[offset + ViewTable.ROW + index] += value;
  }

  @Override
  public void addToSum(int field, long value) {
    getAccumulator().addToSum(field, value);
  }

  @Override
  public void addToMinimum(int field, long value) {
    getAccumulator().addToMinimum(field, value);
  }

  @Override
  public void addToMaximum(int field, long value) {
    getAccumulator().addToMaximum(field, value);
  }

  private ViewAccumulator getAccumulator() {
    return new ViewAccumulator(views.working, offset, sign, layout.masks());
  }

  /** Adds the inherited fields of a linked view, among those in {@code fieldMask}. */
  void addInheritedFields(Row input, long fieldMask) {
    sign = ADD;
    for (long mask = fieldMask & layout.inheritedMask(); mask != 0; mask &= mask - 1) {
      int field = Long.numberOfTrailingZeros(mask);
      if ((extremeMask >>> field & 1) == 0) {
        views.working[offset + FIRST_FIELD + field] += replaceNull(input.get(field));
      } else {
        addToInheritedExtreme(field, input.get(field));
      }
    }
  }

  /**
   * Replaces the contribution of a linked view to the inherited fields in {@code changedFields}.
   * Its old fields start at {@code oldOffset} of {@code oldRows}.
   */
  void replaceInheritedFields(long changedFields, long[] oldRows, int oldOffset, Row input) {
    long fieldMask = changedFields & layout.inheritedMask();
    for (long mask = fieldMask & ~extremeMask; mask != 0; mask &= mask - 1) {
      int field = Long.numberOfTrailingZeros(mask);
      views.working[offset + FIRST_FIELD + field] +=
          replaceNull(input.get(field)) - replaceNull(oldRows[oldOffset + field]);
    }
    for (long mask = fieldMask & extremeMask; mask != 0; mask &= mask - 1) {
      int field = Long.numberOfTrailingZeros(mask);
      sign = RETRACT;
      addToInheritedExtreme(field, oldRows[oldOffset + field]);
      sign = ADD;
      addToInheritedExtreme(field, input.get(field));
    }
  }

  private static long replaceNull(long value) {
    return value == NULL ? 0 : value;
  }

  private void addToInheritedExtreme(int field, long value) {
    long extreme = views.working[offset + FIRST_FIELD + field];
    if ((layout.minimumMask() >>> field & 1) != 0 ? value - 1 <= extreme - 1 : value >= extreme) {
      getAccumulator().updateExtreme(field, value);
    }
  }

  /** Returns whether some extreme is only a bound. */
  boolean needsRescan() {
    for (long mask = extremeMask; mask != 0; mask &= mask - 1) {
      if (views.working[getMultiplicityOffset(Long.numberOfTrailingZeros(mask))] == 0
          && views.working[offset + FIRST_FIELD + Long.numberOfTrailingZeros(mask)] != NULL) {
        return true;
      }
    }
    return false;
  }

  void clearSums() {
    views.working[offset + ViewTable.STALE_COUNT] = 0;
    Arrays.fill(
        views.working, offset + ViewTable.ROW + RowLayout.SOURCE_COUNT, offset + FIRST_FIELD, 0);
    for (long mask = layout.sumMask(); mask != 0; mask &= mask - 1) {
      views.working[offset + FIRST_FIELD + Long.numberOfTrailingZeros(mask)] = 0;
    }
  }

  /** Clears the extremes, so that every input can be added to them. */
  void clearExtremes() {
    sign = ADD;
    for (long mask = extremeMask; mask != 0; mask &= mask - 1) {
      views.working[getMultiplicityOffset(Long.numberOfTrailingZeros(mask))] = 0;
      views.working[offset + FIRST_FIELD + Long.numberOfTrailingZeros(mask)] = NULL;
    }
  }

  private int getMultiplicityOffset(int field) {
    return offset + layout.masks().getMultiplicityOffset(field);
  }
}
