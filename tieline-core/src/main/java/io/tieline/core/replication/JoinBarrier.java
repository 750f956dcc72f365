package io.tieline.core.replication;

import io.tieline.core.replication.Configuration.Member;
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
 *   <li>all voters. One of those that made an earlier decision then still remembers it. That fails
 *       if a majority lost its disks, so a majority of empty replicas decides nothing.
 * </ul>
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
  }

  private JoinBarrier() {}

  /**
   * Returns the highest value that a quorum has reached: a majority of {@code stayingVoters}, or
   * all of {@code voters}, which also holds a leaving voter.
   */
  static <T extends Participant> long getAgreedValue(
      List<T> stayingVoters, List<T> voters, ToLongFunction<T> getValue) {
    return Math.max(getMajorityValue(stayingVoters, getValue), getUnanimousValue(voters, getValue));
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

  static <T extends Participant> long getUnanimousValue(
      List<T> voters, ToLongFunction<T> getValue) {
    long unanimousValue = Long.MAX_VALUE;
    int emptyCount = 0;
    for (int index = 0; index < voters.size(); index++) {
      T voter = voters.get(index);
      unanimousValue = Math.min(unanimousValue, getValue.applyAsLong(voter));
      emptyCount += voter.getBarrierState() == State.EMPTY ? 1 : 0;
    }
    return isMajority(emptyCount, voters.size()) ? NO_VALUE : unanimousValue;
  }

  static boolean isMajority(long count, int voterCount) {
    return 2 * count > voterCount;
  }

  /**
   * Returns the learners that a unanimous election needs as well. With fewer than three voters, a
   * learner and a single voter can commit the learner's promotion, and that voter may forget it.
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
