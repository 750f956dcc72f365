package io.tieline.core.partition.state;

import static io.tieline.api.ActorSchema.NULL;
import static io.tieline.core.partition.state.ViewTable.FIRST_FIELD;

import io.tieline.api.Accumulator;
import io.tieline.api.ActorSchema;
import java.util.Objects;

/**
 * A flyweight that adds or retracts contributions in the working row of one view.
 *
 * <p>An extreme is stored with its multiplicity: the number of contributions that equal it. When
 * the last of them is retracted, the value remains as a bound that every contribution lies beyond.
 * A contribution at or past the bound makes it exact again. Otherwise the view's inputs are scanned
 * when the extreme is next read, which a follower hardly ever does.
 */
final class ViewCursor implements Accumulator {
  static final int ADD = 1;
  static final int RETRACT = -1;

  /** Adds to the extremes and leaves the sums unchanged. */
  static final int RESCAN = 0;

  private final ViewTable views;
  private int view;
  private int offset;
  private long sumMask;
  private long extremeMask;
  private long minimumMask;
  private int sign;

  ViewCursor(ViewTable views) {
    this.views = views;
  }

  /** Moves to {@code view} and returns its layout. */
  ViewLayout moveTo(int view) {
    ViewLayout layout = views.getLayout(view);
    this.view = view;
    offset = views.getOffset(view);
    sumMask = layout.sumMask();
    extremeMask = layout.extremeMask();
    minimumMask = layout.minimumMask();
    return layout;
  }

  /** Starts the contribution of one input; {@code sign} is one of this class's constants. */
  ViewCursor startInput(int sign, boolean stale) {
    this.sign = sign;
    if (stale) {
      views.working[offset + ViewTable.STALE_COUNT] += sign;
    }
    return this;
  }

  @Override
  public void add(int field, long value) {
    long bit = 1L << Objects.checkIndex(field, ActorSchema.MAX_FIELD_COUNT);
    if (value == NULL) {
      return;
    }
    if ((sumMask & bit) != 0) {
      views.working[offset + FIRST_FIELD + field] += sign * value;
    } else if ((extremeMask & bit) != 0) {
      addToExtreme(field, bit, value);
    } else {
      throw createFieldException(field);
    }
  }

  private void addToExtreme(int field, long bit, long value) {
    long[] rows = views.working;
    long extreme = rows[offset + FIRST_FIELD + field];
    if (value == extreme) {
      rows[getMultiplicityOffset(bit)] += sign | 1;
    } else if (extreme == NULL || value < extreme == ((minimumMask & bit) != 0)) {
      rows[offset + FIRST_FIELD + field] = value;
      rows[getMultiplicityOffset(bit)] = 1;
    }
  }

  /** Returns whether some extreme is only a bound. */
  boolean needsRescan() {
    for (long mask = extremeMask; mask != 0; mask &= mask - 1) {
      if (views.working[getMultiplicityOffset(Long.lowestOneBit(mask))] == 0
          && views.working[offset + FIRST_FIELD + Long.numberOfTrailingZeros(mask)] != NULL) {
        return true;
      }
    }
    return false;
  }

  void clearExtremes() {
    for (long mask = extremeMask; mask != 0; mask &= mask - 1) {
      views.working[getMultiplicityOffset(Long.lowestOneBit(mask))] = 0;
      views.working[offset + FIRST_FIELD + Long.numberOfTrailingZeros(mask)] = NULL;
    }
  }

  private int getMultiplicityOffset(long bit) {
    return offset - 1 - Long.bitCount(extremeMask & (bit - 1));
  }

  private IllegalArgumentException createFieldException(int field) {
    return new IllegalArgumentException(
        "field "
            + field
            + " of "
            + views.getNode(view).address()
            + " is derived or does not exist");
  }
}
