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

  /**
   * The index of the number of sources behind the row; 1 for a source. This and the next two counts
   * are sums over a view's inputs, so a source counts once for each path to it.
   */
  public static final int SOURCE_COUNT = 2;

  /** The index of the number of sources whose feed is lost. */
  public static final int UNREACHABLE_COUNT = 3;

  /** The index of the number of held sources, without the known zeros behind confirmed feeds. */
  public static final int HELD_COUNT = 4;

  /** The index of the application's first field. */
  public static final int FIRST_FIELD = 5;

  /** The length of an array that can hold any row. */
  public static final int MAX_LENGTH = FIRST_FIELD + io.tieline.api.ActorSchema.MAX_FIELD_COUNT;

  /** The row is {@code degraded} unless it is stale. */
  public static final long FLAG_DEGRADED = 1;

  /** The topology version of a row whose inputs disagree on the topology. Such a row is stale. */
  public static final long MIXED_TOPOLOGY = -1;

  private static final int MAX_UNREACHABLE_PERCENT = 10;

  private RowLayout() {}

  /**
   * Returns whether lost feeds make the row that starts at {@code offset} of {@code rows} stale.
   */
  public static boolean exceedsUnreachableLimit(long[] rows, int offset) {
    return 100 * rows[offset + UNREACHABLE_COUNT]
        > MAX_UNREACHABLE_PERCENT * rows[offset + SOURCE_COUNT];
  }

  /**
   * Returns whether {@code row} may count a moved actor twice or not at all, or lag an earlier row.
   */
  public static boolean hasMixedTopology(long[] row) {
    return row[TOPOLOGY_VERSION] < 0;
  }
}
