package io.tieline.raft;

import io.tieline.raft.Configuration.Member;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * The quorum rule of elections, commits and proofs.
 *
 * <p>A replica that starts cannot tell an intact disk from an old one, so it may have forgotten
 * votes and acknowledged entries. Each start draws a random incarnation. Once the replica holds a
 * committed configuration that names it, it has <em>joined</em>: that entry was created after the
 * start and committed without trusting the replica, so the log before it has everything that the
 * replica promised earlier. A decision needs one of:
 *
 * <ul>
 *   <li>a majority of the voters, counting only those that have joined;
 *   <li>an <em>extended quorum</em>: one voter more than a majority, with a majority that is not
 *       empty. It shares two voters with each earlier quorum, and one of them remembers the
 *       decision. Of fewer than three voters it needs all, and one that is not empty.
 * </ul>
 *
 * <p>An extended quorum follows the <em>round rule</em>: it counts only responses of the current
 * {@link QuorumRound}. Otherwise a paused requester could combine the responses of two voters that
 * forgot the same decision at different times.
 */
final class JoinBarrier {
  /** The result of {@link #getAgreedValue} when no quorum exists. */
  static final long NO_VALUE = Long.MIN_VALUE;

  /** How far an incarnation is trusted. */
  enum State {
    /** Started without a configuration: a new member, or one that lost its disk. */
    EMPTY,
    /** Started from a disk of unknown age, or from {@link ReplicationHost#createGroup}. */
    STARTED,
    JOINED
  }

  interface Participant {
    State getBarrierState();

    /** Returns the number of the latest {@link QuorumRound} in which the member responded. */
    long getRound();
  }

  private JoinBarrier() {}

  /**
   * Returns the highest value that a quorum has reached: a majority of {@code stayingVoters}, or an
   * extended quorum of {@code voters}, which also holds a leaving voter, in {@code round}.
   */
  static <T extends Participant> long getAgreedValue(
      List<T> stayingVoters, List<T> voters, long round, ToLongFunction<T> getValue) {
    return Math.max(
        getMajorityValue(stayingVoters, getValue), getExtendedQuorumValue(voters, round, getValue));
  }

  static <T extends Participant> long getMajorityValue(List<T> voters, ToLongFunction<T> getValue) {
    long majorityValue = NO_VALUE;
    for (int index = 0; index < voters.size(); index++) {
      long value = getValue.applyAsLong(voters.get(index));
      if (value > majorityValue
          && isMajority(countJoined(voters, getValue, value), voters.size())) {
        majorityValue = value;
      }
    }
    return majorityValue;
  }

  static <T extends Participant> long getExtendedQuorumValue(
      List<T> voters, long round, ToLongFunction<T> getValue) {
    long quorumValue = NO_VALUE;
    for (int index = 0; index < voters.size(); index++) {
      long value = getValue.applyAsLong(voters.get(index));
      if (value > quorumValue && hasExtendedQuorum(voters, round, getValue, value)) {
        quorumValue = value;
      }
    }
    return quorumValue;
  }

  static int getExtendedQuorumSize(int voterCount) {
    return Math.min(voterCount, voterCount / 2 + 2);
  }

  /** Returns how many voters of an extended quorum must not be empty. */
  static int getRequiredNonEmptyCount(int voterCount) {
    return voterCount < 3 ? 1 : voterCount / 2 + 1;
  }

  static boolean isMajority(long count, int voterCount) {
    return 2 * count > voterCount;
  }

  /**
   * Returns the learners that an election by an extended quorum needs as well. With fewer than
   * three voters, a learner and a single voter can commit the learner's promotion, and that voter
   * may forget it.
   */
  static List<String> getRequiredLearners(Configuration configuration) {
    if (configuration.getVoters().size() >= 3) {
      return List.of();
    }
    return configuration.members().stream()
        .filter(member -> !member.isVoter() && member.incarnation() != Configuration.NO_INCARNATION)
        .map(Member::name)
        .toList();
  }

  private static <T extends Participant> boolean hasExtendedQuorum(
      List<T> voters, long round, ToLongFunction<T> getValue, long minimumValue) {
    int count = 0;
    int nonEmptyCount = 0;
    for (int index = 0; index < voters.size(); index++) {
      T voter = voters.get(index);
      if (voter.getRound() >= round && getValue.applyAsLong(voter) >= minimumValue) {
        count++;
        nonEmptyCount += voter.getBarrierState() == State.EMPTY ? 0 : 1;
      }
    }
    return count >= getExtendedQuorumSize(voters.size())
        && nonEmptyCount >= getRequiredNonEmptyCount(voters.size());
  }

  private static <T extends Participant> int countJoined(
      List<T> voters, ToLongFunction<T> getValue, long minimumValue) {
    int count = 0;
    for (int index = 0; index < voters.size(); index++) {
      T voter = voters.get(index);
      if (voter.getBarrierState() == State.JOINED && getValue.applyAsLong(voter) >= minimumValue) {
        count++;
      }
    }
    return count;
  }
}
