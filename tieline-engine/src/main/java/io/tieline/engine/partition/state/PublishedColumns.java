package io.tieline.engine.partition.state;

import io.tieline.api.ActorSchema;
import io.tieline.protocol.link.RowLayout;
import java.util.Arrays;

/**
 * Copies of single fields of all published rows, by view. A scan for an inherited extreme reads
 * eight views per cache line here, instead of one. A column exists from its first use on.
 */
final class PublishedColumns {
  private final ViewTable views;
  private final long[][] columns = new long[ActorSchema.MAX_FIELD_COUNT][];
  private long fieldMask;

  PublishedColumns(ViewTable views) {
    this.views = views;
  }

  long[] getColumn(int field) {
    if ((fieldMask >>> field & 1) == 0) {
      fieldMask |= 1L << field;
      columns[field] = new long[views.getCount()];
      Arrays.setAll(columns[field], view -> views.getPublishedInput(view).get(field));
    }
    return columns[field];
  }

  /**
   * Follows the publication of {@code row}, which changed at the indexes in {@code changedMask}.
   */
  void updateView(int view, long changedMask, ViewInput row) {
    for (long mask = changedMask >>> RowLayout.FIRST_FIELD & fieldMask;
        mask != 0;
        mask &= mask - 1) {
      int field = Long.numberOfTrailingZeros(mask);
      columns[field][view] = row.get(field);
    }
  }

  /** Call this after a view was added, or its row was set without a publication. */
  void discardColumns() {
    fieldMask = 0;
  }
}
