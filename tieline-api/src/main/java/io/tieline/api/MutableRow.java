package io.tieline.api;

/** A row that an actor type may change. */
public interface MutableRow extends Row {
  void set(int field, long value);
}
