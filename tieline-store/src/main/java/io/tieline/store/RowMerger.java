package io.tieline.store;

import java.util.ArrayList;
import java.util.List;

/** Merges sorted sources into one. It holds one chunk of each. */
public final class RowMerger implements RowSource {
  private static final class Cursor {
    final RowSource source;
    final Rows rows = new Rows();
    int row;

    Cursor(RowSource source) {
      this.source = source;
    }

    boolean readChunk() {
      row = 0;
      return source.readRows(rows.clear());
    }

    boolean precedes(Cursor other) {
      return rows.compareRow(row, other.rows, other.row) < 0;
    }
  }

  /** In the order of their next rows. */
  private final List<Cursor> cursors = new ArrayList<>();

  public RowMerger(List<RowSource> sources) {
    for (RowSource source : sources) {
      Cursor cursor = new Cursor(source);
      if (cursor.readChunk()) {
        insertCursor(cursor);
      }
    }
  }

  /** Successive segments take turns series by series, so a cursor usually belongs at the end. */
  private void insertCursor(Cursor cursor) {
    int index = cursors.size();
    while (index > 0 && cursor.precedes(cursors.get(index - 1))) {
      index--;
    }
    cursors.add(index, cursor);
  }

  @Override
  public boolean readRows(Rows output) {
    int startCount = output.getCount();
    while (!cursors.isEmpty() && output.getCount() - startCount < PageFormat.MAX_ROW_COUNT) {
      Cursor cursor = cursors.removeFirst();
      int start = cursor.row;
      cursor.row =
          cursors.isEmpty()
              ? cursor.rows.getCount()
              : cursor.rows.skipRowsBefore(
                  start + 1, cursors.getFirst().rows, cursors.getFirst().row);
      output.addRows(cursor.rows, start, cursor.row);
      if (cursor.row < cursor.rows.getCount() || cursor.readChunk()) {
        insertCursor(cursor);
      }
    }
    return output.getCount() > startCount;
  }
}
