package io.tieline.raft;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The answers to one replica's vote requests, and whether they form a quorum. */
final class BallotBox {
  private static final long BALLOT_REPORT_NS = 1_000_000_000;

  /** A group has more voters only while one replaces another. */
  private static final int MAX_STABLE_VOTER_COUNT = 5;

  private record Answer(Ballot ballot, LogPosition configuration, long timeNs) {}

  private final RaftGroup group;

  /** The ballots of the current pre-vote or vote. */
  private final Map<String, Ballot> ballots = new HashMap<>();

  private final Set<String> repeatedNames = new HashSet<>();
  private final Map<String, Answer> latestAnswers = new HashMap<>();

  BallotBox(RaftGroup group) {
    this.group = group;
  }

  void clear() {
    ballots.clear();
    repeatedNames.clear();
  }

  void addBallot(Ballot ballot) {
    ballots.put(ballot.name(), ballot);
  }

  boolean hasOwnBallot() {
    return ballots.containsKey(group.context.nodeName);
  }

  /** Returns the members without a recent answer; none if a voter has kept running. */
  List<String> listSilentMembersAfterRestart() {
    List<Ballot> voters = getBallots(group.getVoters());
    if (hasJoinedVoter(voters)) {
      return List.of();
    }
    return (isAssignedToVotersOnly(voters) ? group.getVoters() : group.election.getElectors())
        .stream()
            .filter(name -> !name.equals(group.context.nodeName))
            .filter(name -> findRecentBallot(name) == null && !group.arbiter.hasConflictWith(name))
            .toList();
  }

  private static boolean hasJoinedVoter(List<Ballot> voters) {
    return voters.stream().anyMatch(ballot -> ballot.barrierState() == JoinBarrier.State.JOINED);
  }

  /** Returns true at most once per phase for a member that has refused. */
  boolean tryRepeatRequest(String name) {
    return hasRefused(name) && repeatedNames.add(name);
  }

  /** Keeps {@code ballot} for {@link #findRecentBallot}, whichever phase it answers. */
  void recordAnswer(Ballot ballot, LogPosition configuration) {
    latestAnswers.put(
        ballot.name(), new Answer(ballot, configuration, group.context.clock.getTimeNs()));
  }

  /** Returns what a member answered within the last second, or null. */
  @Nullable Ballot findRecentBallot(String name) {
    Answer answer = latestAnswers.get(name);
    return answer != null && group.context.clock.getTimeNs() - answer.timeNs() < BALLOT_REPORT_NS
        ? answer.ballot()
        : null;
  }

  /**
   * Returns whether a member has recently answered from a later configuration than this replica's.
   */
  boolean hasLaterConfiguration(String name) {
    Answer answer = latestAnswers.get(name);
    return answer != null
        && findRecentBallot(name) != null
        && answer.configuration().isAfter(group.log.getConfiguration().position());
  }

  /** Returns whether this replica, {@code rivalName} and the voters that refused are a majority. */
  boolean canElectRival(String rivalName) {
    List<String> voters = group.getVoters();
    long count = voters.stream().filter(name -> name.equals(rivalName) || hasRefused(name)).count();
    return JoinBarrier.isMajority(count + 1, voters.size());
  }

  boolean hasJoinedMajority() {
    List<String> stayingVoters =
        group.log.getConfiguration().getNames(Configuration.MemberRole.VOTER);
    return JoinBarrier.getMajorityValue(getBallots(stayingVoters), Ballot::getVoteCount) == 1;
  }

  boolean hasExtendedQuorum(long round) {
    Configuration configuration = group.log.getConfiguration();
    // A creation needs every voter, since the group may exist on any one of them.
    List<String> requiredNames =
        group.log.getLastIndex() == 0
            ? configuration.getVoters()
            : JoinBarrier.getRequiredLearners(configuration);
    List<Ballot> voters = getBallots(configuration.getVoters());
    return JoinBarrier.getExtendedQuorumValue(voters, round, Ballot::getVoteCount) == 1
        && getBallots(requiredNames).stream()
            .allMatch(ballot -> ballot.granted() && ballot.round() >= round)
        && excludesForcedRecovery(voters);
  }

  /**
   * Returns how many voters and former voters an election needs if no voter has kept running; or 0.
   */
  int getRestartQuorumSize() {
    int formerCount =
        group.log.getConfiguration().getNames(Configuration.MemberRole.FORMER_VOTER).size();
    return formerCount == 0
            || group.isNewlyRecovered()
            || (group.arbiter.findRegisteredHistory() != null
                && group.getVoters().size() >= MembershipChange.MIN_ORDINARY_VOTER_COUNT)
        ? 0
        : JoinBarrier.getExtendedQuorumSize(
            Math.min(MAX_STABLE_VOTER_COUNT, group.getVoters().size() + formerCount));
  }

  /**
   * While all voters were down, an operator may have recovered the group on its former voters,
   * which did not know that the voters are a quorum without them. A register would show that
   * recovery.
   */
  private boolean excludesForcedRecovery(List<Ballot> voters) {
    return hasJoinedVoter(voters)
        || isAssignedToVotersOnly(voters)
        || getBallots(group.election.getElectors()).stream().filter(Ballot::granted).count()
            >= getRestartQuorumSize();
  }

  /**
   * Returns whether the catalog has taken the former voters out of the group, although the log
   * still lists them. Every voter's map must say so, because one may predate their addition. A map
   * that names any other replica may come from a recovery.
   */
  private boolean isAssignedToVotersOnly(List<Ballot> voters) {
    Set<String> voterNames = Set.copyOf(group.getVoters());
    return voterNames.size() >= MembershipChange.MIN_ORDINARY_VOTER_COUNT
        && voters.stream()
            .allMatch(ballot -> voterNames.equals(Set.copyOf(ballot.assignedReplicas())));
  }

  List<Ballot> getBallots(List<String> names) {
    return names.stream()
        .map(name -> ballots.getOrDefault(name, Ballot.createUnanswered(name)))
        .toList();
  }

  private boolean hasRefused(String name) {
    Ballot ballot = ballots.get(name);
    return ballot != null && !ballot.granted();
  }
}
