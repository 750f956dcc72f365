package io.tieline.core.partition.state;

import io.tieline.api.ActorSchema;
import io.tieline.api.Input;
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

  /** Moves to the row of {@code view} in {@code rows}, which is one of the table's two arrays. */
  ViewInput moveTo(long[] rows, int view) {
    this.rows = rows;
    this.view = view;
    offset = views.getOffset(view);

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
  public boolean isStale() {
    return rows[offset + ViewTable.STALE_COUNT] != 0;
  }
}
