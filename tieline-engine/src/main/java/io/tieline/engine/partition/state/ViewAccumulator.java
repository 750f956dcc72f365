package io.tieline.engine.partition.state;

import static io.tieline.api.ActorSchema.NULL;
import static io.tieline.engine.partition.state.ViewTable.FIRST_FIELD;

import io.tieline.api.Accumulator;
import io.tieline.api.ActorSchema;
import java.util.Objects;

/**
 * Adds contributions to the view's row at {@code offset} of {@code rows}, or retracts them if
 * {@code sign} is -1. Create one for each call of the application; the compiler removes the
 * allocation.
 *
 * <p>An extreme is stored with its multiplicity: the number of contributions that equal it. When
 * the last of them is retracted, the value remains as a bound that every contribution lies beyond.
 * A contribution at or past the bound makes it exact again. Otherwise the view's inputs are scanned
 * when the extreme is next read.
 */
@SuppressWarnings("ArrayRecordComponent")
record ViewAccumulator(long[] rows, int offset, long sign, Masks masks) implements Accumulator {
  static final int ADD = 1;
  static final int RETRACT = -1;

  /**
   * The first three masks have the fields that {@code addInput} may add to. The compiler treats the
   * fields of a constant record as constants.
   */
  record Masks(
      long sumMask,
      long minimumMask,
      long maximumMask,
      long extremeMask,
      long derivedMask,
      long fieldMask,
      String typeName) {
    /** Returns the offset of {@code field} in a row, if it is one of {@code allowedMask}. */
    int getFieldOffset(int field, long allowedMask) {
      if ((allowedMask & 1L << Objects.checkIndex(field, ActorSchema.MAX_FIELD_COUNT)) == 0) {
        throw createFieldException(field);
      }
      return FIRST_FIELD + field;
    }

    /** Returns the offset in a row, which is negative, of the multiplicity of an extreme. */
    int getMultiplicityOffset(int field) {
      return -1 - Long.bitCount(extremeMask & ((1L << field) - 1));
    }

    private IllegalArgumentException createFieldException(int field) {
      return new IllegalArgumentException(
          "field %d of %s has another aggregation, is inherited or does not exist"
              .formatted(field, typeName));
    }
  }

  @Override
  public void addToSum(int field, long value) {
    rows[offset + masks.getFieldOffset(field, masks.sumMask)] += value == NULL ? 0 : sign * value;
  }

  @Override
  public void addToMinimum(int field, long value) {
    // NULL - 1 wraps to the highest value, so any value is at or below an absent minimum.
    if (value - 1 <= rows[offset + masks.getFieldOffset(field, masks.minimumMask)] - 1) {
      updateExtreme(field, value);
    }
  }

  @Override
  public void addToMaximum(int field, long value) {
    if (value >= rows[offset + masks.getFieldOffset(field, masks.maximumMask)]) {
      updateExtreme(field, value);
    }
  }

  /** Records a value that is at or beyond the extreme. A retracted value is never beyond it. */
  void updateExtreme(int field, long value) {
    int multiplicityOffset = offset + masks.getMultiplicityOffset(field);
    if (value != rows[offset + FIRST_FIELD + field]) {
      rows[offset + FIRST_FIELD + field] = value;
      rows[multiplicityOffset] = 1;
    } else if (value != NULL) {
      rows[multiplicityOffset] += sign;
    }
  }
}
