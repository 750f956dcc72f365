package io.tieline.engine.partition.state;

import io.tieline.api.ActorSchema;
import io.tieline.api.Input;
import io.tieline.protocol.link.RowLayout;
import java.util.Objects;

/** A flyweight that shows the working or published row of one view to the application. */
final class ViewInput implements Input {
  private final ViewTable views;
  private final int fieldCapacity;
  private long[] rows = new long[0];
  private int view;
  private int offset;

  ViewInput(ViewTable views) {
    this.views = views;
    fieldCapacity = views.stride - views.getOffset(0) - ViewTable.FIRST_FIELD;
  }

  ViewInput moveToWorkingRow(int view) {
    rows = views.working;
    offset = views.getOffset(view);
    this.view = view;
    return this;
  }

  ViewInput moveToPublishedRow(int view) {
    rows = views.getPublishedRows(view);
    offset = views.getPublishedOffset(view);
    this.view = view;
    return this;
  }

  @Override
  public long get(int field) {
    return rows[offset + ViewTable.FIRST_FIELD + Objects.checkIndex(field, fieldCapacity)];
  }

  @Override
  public ActorSchema getSchema() {
    return views.getLayout(view).type().getSchema();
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

  @Override
  public boolean isStale() {
    return isCutOff() || RowLayout.exceedsUnreachableLimit(rows, offset + ViewTable.ROW);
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
