package io.tieline.raft;

/**
 * The upper bits of a term. A group that starts again from a checkpoint, on any nodes, gets a later
 * epoch. Replicas of different epochs ignore each other, except that a leader or candidate replaces
 * an earlier one.
 */
public final class GroupEpoch {
  private static final int TERM_BITS = 40;

  private GroupEpoch() {}

  public static long getEpoch(long term) {
    return term >>> TERM_BITS;
  }

  static long getFirstTerm(long epoch) {
    return epoch << TERM_BITS;
  }
}
