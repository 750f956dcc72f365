package io.tieline.protocol.link;

/**
 * The engine's fields, which precede the application's fields in every published row. All are fixed
 * for a version.
 */
public final class RowLayout {
  /** The index of the flag bits. */
  public static final int FLAGS = 0;

  /**
   * The index of the topology version that the row reflects. A negative one makes the row stale. It
   * is {@link #MIXED_TOPOLOGY}, or the negated version of a view that has just moved and may be
   * behind its former owner; the view's parents can use such a row.
   */
  public static final int TOPOLOGY_VERSION = 1;

  /** The index of the application's first field. */
  public static final int FIRST_FIELD = 2;

  /** The length of an array that can hold any row. */
  public static final int MAX_LENGTH = FIRST_FIELD + io.tieline.api.ActorSchema.MAX_FIELD_COUNT;

  /** The row is {@code degraded} unless it is stale. */
  public static final long FLAG_DEGRADED = 1;

  /** The topology version of a row whose inputs disagree on the topology. Such a row is stale. */
  public static final long MIXED_TOPOLOGY = -1;

  private RowLayout() {}

  /**
   * Returns whether {@code row} may count a moved actor twice or not at all, or lag an earlier row.
   */
  public static boolean hasMixedTopology(long[] row) {
    return row[TOPOLOGY_VERSION] < 0;
  }
}
