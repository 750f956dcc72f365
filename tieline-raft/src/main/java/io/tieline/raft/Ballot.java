package io.tieline.raft;

import java.util.List;

/** A member's answer in an election. */
record Ballot(
    String name,
    long incarnation,
    JoinBarrier.State barrierState,
    boolean granted,
    long round,
    List<String> assignedReplicas)
    implements JoinBarrier.Participant {
  /** Returns the ballot of a member that has not answered. */
  static Ballot createUnanswered(String name) {
    return new Ballot(
        name,
        Configuration.NO_INCARNATION,
        JoinBarrier.State.STARTED,
        false,
        QuorumRound.NONE,
        List.of());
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
