package io.tieline.engine.history;

import io.tieline.store.Rows;

/** The columns of a stored reading in {@link Rows}. */
public final class ReadingColumns {
  public static final int SAVED = Rows.SAVED;
  public static final int TIMESTAMP = Rows.TIMESTAMP;
  public static final int GENERATION = 2;
  public static final int SEQUENCE = Rows.SEQUENCE;
  public static final int MEASURED = 4;
  public static final int FIRST_FIELD = 5;

  private ReadingColumns() {}
}
