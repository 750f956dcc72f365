package io.tieline.raft;

import java.util.ArrayList;
import java.util.List;

/** Tells an operator why a replica does not serve. */
final class WaitReasons {
  private static final long REPORTED_STALL_NS = 2_000_000_000L;

  private WaitReasons() {}

  /** Returns the reason, or an empty string if the replica leads or follows normally. */
  static String describeWait(RaftGroup group) {
    long syncDelayNs = group.context.store.getSyncDelayNs();
    if (syncDelayNs > REPORTED_STALL_NS) {
      return "this node's disk is stalled: a write has waited for "
          + syncDelayNs / 1_000_000_000
          + " s";
    }
    Leader leader = group.findLeader();
    if (leader != null) {
      return describeLeader(leader);
    }
    if (group.context.network.isSuspended()) {
      return "takes no part in the group, because the cluster knows this node at another address";
    }
    String leaderName = group.getLeaderName();
    if (leaderName.isEmpty()) {
      return "no leader: " + describeElection(group);
    }
    if (group.follower.isReceivingSnapshot()) {
      return "receives a snapshot from " + leaderName;
    }
    return group.hasJoined() ? "" : "catches up with " + leaderName + " after a start";
  }

  private static String describeLeader(Leader leader) {
    if (!leader.isServing()) {
      return "elected, and waits for a quorum to store its first entry";
    }
    long stallNs = leader.getCommitStallNs();
    return stallNs <= REPORTED_STALL_NS
        ? ""
        : "has committed nothing for "
            + stallNs / 1_000_000_000
            + " s, because "
            + leader.listVotersWithoutNextEntry()
            + " have not stored the next entry";
  }

  private static String describeConflict(RaftGroup group) {
    String choice = "'tieline cluster force-recover --from-node " + group.context.nodeName + "'";
    List<String> conflictingNames = group.arbiter.listConflictingMembers();
    if (group.arbiter.lacksRegisteredHistory()) {
      return "this replica lacks the history that the standby has registered for "
          + group.arbiter.listRequiredVoters()
          + "; start or reconnect those nodes, or continue without their writes by "
          + choice;
    }
    return conflictingNames.isEmpty()
        ? ""
        : "since a rollback or forced recovery, "
            + conflictingNames
            + " have another history than this replica; choose this one by "
            + choice
            + ", or name one of them instead. The other history is kept for 'tieline cluster salvage'. If they have a leader, stop them first, or move this node's data directory aside for 'salvage --data-directory'";
  }

  private static String describeElection(RaftGroup group) {
    Configuration configuration = group.log.getConfiguration();
    String nodeName = group.context.nodeName;
    if (configuration.isEmpty()) {
      return "this replica is empty, and waits for the other members to elect one";
    }
    if (!group.context.epochPolicy.isEpochConfirmed(group.getGroupId())) {
      return "the site is unconfirmed";
    }
    String conflict = describeConflict(group);
    if (!conflict.isEmpty()) {
      return conflict;
    }
    List<String> voters = configuration.getVoters();
    if (!voters.contains(nodeName)) {
      return "this replica is not a voter, and waits for " + voters + " to elect one";
    }
    if (group.context.isDiskStalled()) {
      return "this node's disk is stalled";
    }
    if (group.log.getLastIndex() == 0) {
      return "the group is being created, which needs all of " + voters;
    }
    List<String> silentNames = new ArrayList<>();
    List<String> restartedNames = new ArrayList<>();
    List<String> emptyNames = new ArrayList<>();
    for (String name : group.election.getElectors()) {
      Ballot ballot =
          name.equals(nodeName)
              ? group.election.createOwnBallot()
              : group.election.ballots.findRecentBallot(name);
      if (ballot == null) {
        silentNames.add(name);
      } else if (ballot.barrierState() != JoinBarrier.State.JOINED) {
        restartedNames.add(name);
        if (ballot.barrierState() == JoinBarrier.State.EMPTY) {
          emptyNames.add(name);
        }
      }
    }
    if (voters.size() - emptyNames.size() < JoinBarrier.getRequiredNonEmptyCount(voters.size())) {
      return emptyNames
          + " lost their data or have another history, so acknowledged writes may be missing; restore their disks or run"
          + " 'tieline cluster force-recover'";
    }
    if (JoinBarrier.isMajority(
            voters.size() - silentNames.size() - restartedNames.size(), voters.size())
        || silentNames.isEmpty()) {
      return "an election is in progress";
    }
    List<String> newerNames =
        voters.stream().filter(group.election.ballots::hasLaterConfiguration).toList();
    if (!newerNames.isEmpty()) {
      return newerNames + " know a later set of voters, and say what an election needs";
    }
    List<String> electors = group.election.getElectors();
    int restartQuorumSize = group.election.ballots.getRestartQuorumSize();
    if (restartedNames.containsAll(voters)
        && electors.size() - silentNames.size() < restartQuorumSize) {
      return "no response from "
          + silentNames
          + "; all voters restarted, so an election needs "
          + restartQuorumSize
          + " of "
          + electors
          + " or 'tieline cluster force-recover'";
    }
    int quorumSize = JoinBarrier.getExtendedQuorumSize(voters.size());
    List<String> awaitedNames = group.election.listAwaitedMembers();
    if (!awaitedNames.isEmpty()
        && voters.stream().filter(name -> !silentNames.contains(name)).count() >= quorumSize) {
      return "no response from "
          + awaitedNames
          + "; all voters restarted, and no standby excludes a forced recovery on those nodes. Start them, or run 'tieline cluster confirm-site'";
    }
    return "no response from "
        + silentNames
        + (restartedNames.isEmpty()
            ? ", and an election needs a majority of " + voters
            : "; "
                + restartedNames
                + " restarted, and count only in an election by "
                + (quorumSize == voters.size()
                    ? (electors.equals(voters) ? "all members" : "all of " + voters)
                    : quorumSize + " voters"));
  }
}
