package io.tieline.protocol.link;

import io.tieline.api.ActorSchema;

/**
 * The row of a partial aggregate. It has the sums of the counts of {@link RowLayout}, and two
 * values for each field of the parent, so that appended fields move none: the members'
 * contribution, and its difference if all members are stale.
 */
public final class PartialLayout {
  /** The index of the number of stale members, plus that of the degraded ones times 2^32. */
  public static final int STATUS_COUNTS = RowLayout.FLAGS;

  /**
   * The index of a digest of the members' topology versions; {@link RowLayout#MIXED_TOPOLOGY} if a
   * member is missing or has mixed inputs.
   */
  public static final int TOPOLOGY_DIGEST = RowLayout.TOPOLOGY_VERSION;

  /** The length of an array that can hold any partial or other row. */
  public static final int MAX_LENGTH = getFieldIndex(ActorSchema.MAX_FIELD_COUNT);

  private PartialLayout() {}

  /** Returns the index of the contribution to {@code field}. The difference follows it. */
  public static int getFieldIndex(int field) {
    return RowLayout.FIRST_FIELD + 2 * field;
  }
}
