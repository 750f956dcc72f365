package io.tieline.store;

/** Chooses the rows that a search decodes completely. It sees each row at most once. */
@FunctionalInterface
public interface RowSelector {
  RowSelector ALL = (timestampMs, sequence) -> true;

  /** The arguments are the row's {@link Rows#TIMESTAMP} and {@link Rows#SEQUENCE}. */
  boolean selectRow(long timestampMs, long sequence);

  /** Returns whether a reader should try {@link #skipRows}. */
  default boolean usesSequenceBounds() {
    return false;
  }

  /**
   * Returns true to skip successive rows that all have a sequence, without {@link #selectRow}. The
   * bounds are sequences of those rows.
   */
  default boolean skipRows(int rowCount, long minSequence, long maxSequence) {
    return false;
  }
}
