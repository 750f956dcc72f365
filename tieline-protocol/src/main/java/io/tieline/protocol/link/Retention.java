package io.tieline.protocol.link;

import io.tieline.runtime.wire.MalformedDataException;

/**
 * Which times of an earlier proof still hold for a later row. A reader keeps those while the row's
 * own proof is older or missing, as after a failover. Ordinals are stored, and ascend in
 * strictness.
 */
public enum Retention {
  BOTH_TIMES,
  /** A source has joined a feed that has not confirmed since, and may be further behind. */
  OWNER_TIME,
  /** An input has lost events, and has had no proof since. */
  NONE;

  private static final Retention[] VALUES = values();

  /** Returns the constant with a stored {@code ordinal}. */
  public static Retention fromOrdinal(int ordinal) {
    if (ordinal < 0 || ordinal >= VALUES.length) {
      throw new MalformedDataException("proof retention " + ordinal + " is undefined");
    }
    return VALUES[ordinal];
  }

  /** Returns the stricter of the two. */
  public Retention combineWith(Retention other) {
    return other.ordinal() > ordinal() ? other : this;
  }
}
