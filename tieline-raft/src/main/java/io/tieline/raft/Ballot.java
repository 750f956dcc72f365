package io.tieline.raft;

/** A member's answer in an election. */
record Ballot(
    String name, long incarnation, JoinBarrier.State barrierState, boolean granted, long round)
    implements JoinBarrier.Participant {
  /** Returns the ballot of a member that has not answered. */
  static Ballot createUnanswered(String name) {
    return new Ballot(
        name, Configuration.NO_INCARNATION, JoinBarrier.State.STARTED, false, QuorumRound.NONE);
  }

  long getVoteCount() {
    return granted ? 1 : 0;
  }

  @Override
  public long getRound() {
    return round;
  }

  @Override
  public JoinBarrier.State getBarrierState() {
    return barrierState;
  }
}
