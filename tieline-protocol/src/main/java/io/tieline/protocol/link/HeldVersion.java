package io.tieline.protocol.link;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * The version of a row that a reader holds. Versions identify a row only within one history.
 *
 * @param historyId the history of the owner that published the row, or {@link #UNKNOWN_HISTORY}
 * @param moved whether the row may be from another partition than the one that is now linked
 */
public record HeldVersion(long historyId, long version, boolean moved) {
  /** The history id of a subscriber that has not stated one. */
  public static final long UNKNOWN_HISTORY = -1;

  public static final HeldVersion NONE = new HeldVersion(UNKNOWN_HISTORY, Copy.NO_VERSION, false);

  /** The bits of a history id that a successor keeps if it has every event of its predecessor. */
  private static final long LINEAGE_MASK = -1L << Integer.SIZE;

  /** Returns the id of a history that follows {@code historyId} without a possible loss. */
  public static long createLosslessSuccessorId(long historyId, long randomId) {
    return (historyId & LINEAGE_MASK) | (randomId & ~LINEAGE_MASK);
  }

  /** Returns whether a proof from one of the histories also holds for later rows of the other. */
  public static boolean sharesLineage(long historyId, long otherHistoryId) {
    return ((historyId ^ otherHistoryId) & LINEAGE_MASK) == 0;
  }

  public static HeldVersion read(WireReader input) {
    return new HeldVersion(input.readLong(), input.readVarLong(), input.readBoolean());
  }

  public WireWriter write(WireWriter output) {
    return output.writeLong(historyId).writeVarLong(version).writeBoolean(moved);
  }

  /**
   * Returns whether the offered row can neither replace this one nor extend its proof to it.
   * Without a known history, a row of an equal version replaces it.
   */
  boolean conflictsWith(long offeredHistoryId, long offeredVersion) {
    return historyId == UNKNOWN_HISTORY
        ? version > offeredVersion
        : historyId != offeredHistoryId && version >= offeredVersion;
  }

  HeldVersion asMoved() {
    return new HeldVersion(historyId, version, true);
  }
}
