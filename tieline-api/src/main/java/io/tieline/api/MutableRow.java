package io.tieline.api;

/** A row that an actor type may change. */
public interface MutableRow extends Row {
  void set(int field, long value);

  /**
   * Returns whether the event comes from a log entry of disk format 4 or earlier, which must keep
   * its former effect on a {@link CarriedField}.
   */
  default boolean hasFormat4Rules() {
    return false;
  }
}
