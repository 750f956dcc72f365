package io.tieline.engine.partition.state;

import io.tieline.api.ActorSchema;
import io.tieline.api.Input;
import io.tieline.protocol.link.RowLayout;
import java.util.Objects;

/** Shows the working or published row of one view to the application. */
@SuppressWarnings("ArrayRecordComponent")
record ViewInput(long[] rows, int offset, int fieldCapacity, ViewLayout layout, boolean isStale)
    implements Input {
  /** Returns the row as a parent sees it behind a cut link. */
  ViewInput asStale() {
    return new ViewInput(rows, offset, fieldCapacity, layout, true);
  }

  @Override
  public long get(int field) {
    return rows[offset + ViewTable.FIRST_FIELD + Objects.checkIndex(field, fieldCapacity)];
  }

  @Override
  public ActorSchema getSchema() {
    return layout.type().getSchema();
  }

  @Override
  public boolean isSilent() {
    return false;
  }

  @Override
  public boolean isUnreachable() {
    return false;
  }

  @Override
  public boolean isHeld() {
    return false;
  }

  /** Returns whether the log says that a link between owners behind the row is cut. */
  boolean isCutOff() {
    return rows[offset + ViewTable.STALE_COUNT] != 0;
  }

  long getVersion() {
    return rows[offset + ViewTable.VERSION];
  }

  /** Returns the value at {@code index} in {@link RowLayout}. */
  long getRowValue(int index) {
    return rows[offset + ViewTable.ROW + index];
  }
}
