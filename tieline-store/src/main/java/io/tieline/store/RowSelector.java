package io.tieline.store;

/** Chooses the rows that a search decodes completely. It sees each row of a series once. */
@FunctionalInterface
public interface RowSelector {
  RowSelector ALL = (timestampMs, sequence) -> true;

  /** The arguments are the row's {@link Rows#TIMESTAMP} and {@link Rows#SEQUENCE}. */
  boolean selectRow(long timestampMs, long sequence);
}
