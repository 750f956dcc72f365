package io.tieline.engine.partition.state;

import static io.tieline.api.ActorSchema.NULL;
import static io.tieline.engine.partition.state.ViewAccumulator.ADD;
import static io.tieline.engine.partition.state.ViewAccumulator.RETRACT;
import static io.tieline.engine.partition.state.ViewTable.FIRST_FIELD;

import io.tieline.api.Row;
import io.tieline.protocol.link.RowLayout;
import java.util.Arrays;

/**
 * Adds contributions to the working row of one view, or retracts them. It is immutable, because
 * storing a reference in a long-lived cursor costs a memory fence in the collector's write barrier.
 */
@SuppressWarnings("ArrayRecordComponent")
record WorkingRow(long[] rows, int offset, ViewLayout layout) {
  private static final long COUNT_MASK =
      (1L << RowLayout.FIRST_FIELD) - (1L << RowLayout.SOURCE_COUNT);

  void addView(ViewInput input) {
    rows[offset + ViewTable.STALE_COUNT] += input.isCutOff() ? 1 : 0;
    for (int index = RowLayout.SOURCE_COUNT; index < RowLayout.FIRST_FIELD; index++) {
      addToCount(index, input.getRowValue(index));
    }
    addInheritedFields(input);
    layout.type().addInput(input, getAccumulator(ADD));
  }

  /** Replaces a linked view, whose rows differ at the indexes in {@code changedMask}. */
  void replaceView(long changedMask, ViewInput oldInput, ViewInput input) {
    if (input.isCutOff() != oldInput.isCutOff()) {
      rows[offset + ViewTable.STALE_COUNT] += input.isCutOff() ? ADD : RETRACT;
    }
    for (long mask = changedMask & COUNT_MASK; mask != 0; mask &= mask - 1) {
      int index = Long.numberOfTrailingZeros(mask);
      addToCount(index, input.getRowValue(index) - oldInput.getRowValue(index));
    }
    long fieldMask = changedMask >>> RowLayout.FIRST_FIELD & layout.inheritedMask();
    for (long mask = fieldMask & layout.sumMask(); mask != 0; mask &= mask - 1) {
      int index = RowLayout.FIRST_FIELD + Long.numberOfTrailingZeros(mask);
      rows[offset + ViewTable.ROW + index] +=
          replaceNull(input.getRowValue(index)) - replaceNull(oldInput.getRowValue(index));
    }
    for (long mask = fieldMask & layout.extremeMask(); mask != 0; mask &= mask - 1) {
      int field = Long.numberOfTrailingZeros(mask);
      addToInheritedExtreme(RETRACT, field, oldInput.get(field));
      addToInheritedExtreme(ADD, field, input.get(field));
    }
    layout.type().addInput(oldInput, getAccumulator(RETRACT));
    layout.type().addInput(input, getAccumulator(ADD));
  }

  /** Adds or retracts the contribution of a partial. */
  void addPartial(int sign, Partial partial) {
    rows[offset + ViewTable.STALE_COUNT] += partial.status == Partial.Status.FRESH ? 0 : sign;
    for (int index = RowLayout.SOURCE_COUNT; index < RowLayout.FIRST_FIELD; index++) {
      addToCount(index, sign * partial.row[index]);
    }
    for (long mask = layout.sumMask() & partial.getFieldMask(); mask != 0; mask &= mask - 1) {
      int field = Long.numberOfTrailingZeros(mask);
      rows[offset + FIRST_FIELD + field] += sign * partial.getContribution(field);
    }
    addExtremes(sign, partial);
  }

  void addExtremes(int sign, Partial partial) {
    for (long mask = layout.extremeMask() & partial.getFieldMask(); mask != 0; mask &= mask - 1) {
      int field = Long.numberOfTrailingZeros(mask);
      addToInheritedExtreme(sign, field, partial.getContribution(field));
    }
  }

  /** Adds to the engine's count at {@code index} in {@link RowLayout}. */
  void addToCount(int index, long value) {
    rows[offset + ViewTable.ROW + index] += value;
  }

  private ViewAccumulator getAccumulator(int sign) {
    return new ViewAccumulator(rows, offset, sign, layout.masks());
  }

  private void addInheritedFields(Row input) {
    for (long mask = layout.inheritedMask(); mask != 0; mask &= mask - 1) {
      int field = Long.numberOfTrailingZeros(mask);
      if ((layout.extremeMask() >>> field & 1) == 0) {
        rows[offset + FIRST_FIELD + field] += replaceNull(input.get(field));
      } else {
        addToInheritedExtreme(ADD, field, input.get(field));
      }
    }
  }

  private static long replaceNull(long value) {
    return value == NULL ? 0 : value;
  }

  void addToInheritedExtreme(int sign, int field, long value) {
    long extreme = rows[offset + FIRST_FIELD + field];
    if ((layout.minimumMask() >>> field & 1) != 0 ? value - 1 <= extreme - 1 : value >= extreme) {
      getAccumulator(sign).updateExtreme(field, value);
    }
  }

  /** Returns whether some extreme is only a bound. */
  boolean needsRescan() {
    for (long mask = layout.extremeMask(); mask != 0; mask &= mask - 1) {
      if (rows[getMultiplicityOffset(Long.numberOfTrailingZeros(mask))] == 0
          && rows[offset + FIRST_FIELD + Long.numberOfTrailingZeros(mask)] != NULL) {
        return true;
      }
    }
    return false;
  }

  void clearSums() {
    rows[offset + ViewTable.STALE_COUNT] = 0;
    Arrays.fill(rows, offset + ViewTable.ROW + RowLayout.SOURCE_COUNT, offset + FIRST_FIELD, 0);
    for (long mask = layout.sumMask(); mask != 0; mask &= mask - 1) {
      rows[offset + FIRST_FIELD + Long.numberOfTrailingZeros(mask)] = 0;
    }
  }

  /** Clears the extremes, so that every input can be added to them. */
  void clearExtremes() {
    for (long mask = layout.extremeMask(); mask != 0; mask &= mask - 1) {
      rows[getMultiplicityOffset(Long.numberOfTrailingZeros(mask))] = 0;
      rows[offset + FIRST_FIELD + Long.numberOfTrailingZeros(mask)] = NULL;
    }
  }

  private int getMultiplicityOffset(int field) {
    return offset + layout.masks().getMultiplicityOffset(field);
  }
}
