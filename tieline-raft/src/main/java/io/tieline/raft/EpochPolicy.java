package io.tieline.raft;

/** What a node knows about each group's {@link GroupEpoch} from outside the group's log. */
public interface EpochPolicy {
  /** Restricts nothing. */
  EpochPolicy NONE = new EpochPolicy() {};

  /** A replica of an earlier epoch keeps its data, but neither leads, campaigns nor votes. */
  default long getMinEpoch(int groupId) {
    return 0;
  }

  /**
   * Returns whether {@link ReplicationHost#seedGroup} is due, which an empty replica would prevent.
   */
  default boolean isSeedPending(int groupId, long epoch) {
    return false;
  }

  /**
   * Returns whether this process knows that the group does not continue elsewhere. Until then its
   * replica votes and follows, but does not campaign.
   */
  default boolean isEpochConfirmed(int groupId) {
    return true;
  }

  /**
   * Returns whether an election in which no voter has kept running needs an answer from every
   * member, because nothing else would show this process a {@link ForcedRecovery} on one of them.
   */
  default boolean requiresAllMembers(int groupId) {
    return false;
  }
}
