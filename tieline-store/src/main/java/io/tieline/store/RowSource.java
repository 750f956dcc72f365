package io.tieline.store;

/** Delivers rows in the order of {@link Rows#compareRow}, a bounded number at a time. */
@FunctionalInterface
public interface RowSource {
  /** Appends at least one row to {@code output}, or returns false at the end. */
  boolean readRows(Rows output);
}
