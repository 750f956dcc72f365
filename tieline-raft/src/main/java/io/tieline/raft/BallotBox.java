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

  private record Answer(Ballot ballot, long timeNs) {}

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

  /** Returns true at most once per phase for a member that has refused. */
  boolean tryRepeatRequest(String name) {
    return hasRefused(name) && repeatedNames.add(name);
  }

  /** Keeps {@code ballot} for {@link #findRecentBallot}, whichever phase it answers. */
  void recordAnswer(Ballot ballot) {
    latestAnswers.put(ballot.name(), new Answer(ballot, group.context.clock.getTimeNs()));
  }

  /** Returns what a member answered within the last second, or null. */
  @Nullable Ballot findRecentBallot(String name) {
    Answer answer = latestAnswers.get(name);
    return answer != null && group.context.clock.getTimeNs() - answer.timeNs() < BALLOT_REPORT_NS
        ? answer.ballot()
        : null;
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
            .allMatch(ballot -> ballot.granted() && ballot.round() >= round);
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
