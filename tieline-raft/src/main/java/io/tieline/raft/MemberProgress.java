package io.tieline.raft;

/** What a leader knows about one incarnation of a member, which may be the leader itself. */
class MemberProgress implements JoinBarrier.Participant {
  final String name;
  boolean voter;
  long incarnation = Configuration.NO_INCARNATION;
  JoinBarrier.State barrierState = JoinBarrier.State.STARTED;

  /** The member's log is durable and equal to the leader's up to this index. */
  long matchIndex;

  /** The send time, on the loop's clock, of the latest message that the member answered. */
  long confirmedNs = JoinBarrier.NO_VALUE;

  long round = QuorumRound.NONE;

  /** When the member last answered, on the {@link TimeoutClock}. */
  long lastResponseNs;

  MemberProgress(String name, long nowNs) {
    this.name = name;
    lastResponseNs = nowNs;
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
