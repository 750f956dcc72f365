package io.tieline.raft;

import io.tieline.raft.Configuration.Member;
import io.tieline.raft.Configuration.MemberRole;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The configuration entries of a leader: they name new incarnations, and move the voters toward a
 * target.
 *
 * <p>An entry adds or removes at most one voter, and only after the previous configuration is
 * committed in this term, so consecutive majorities overlap. New members catch up as learners, and
 * all are promoted before any voter is removed, except a silent one of more than three. The leader
 * never removes itself; it transfers leadership, and its successor does.
 *
 * <p>Going from three voters to two takes an extra entry, which marks the third as leaving. Without
 * it, a stale leader and a voter with an old disk would be unanimous in the uncommitted
 * configuration of two, while that voter and the third had committed other entries.
 */
final class MembershipChange {
  /** With fewer voters, an election may need the learners; see {@link JoinBarrier}. */
  static final int MIN_ORDINARY_VOTER_COUNT = 3;

  private final RaftGroup group;
  private final Leader leader;
  private @Nullable List<String> targetVoters;

  /** The members that stay without a vote. */
  private List<String> targetLearners = List.of();

  MembershipChange(RaftGroup group, Leader leader) {
    this.group = group;
    this.leader = leader;
  }

  static List<Member> withIncarnation(List<Member> members, String name, long incarnation) {
    return members.stream()
        .map(member ->
            member.name().equals(name) ? new Member(name, member.role(), incarnation) : member)
        .toList();
  }

  void setTarget(List<String> voters, List<String> learners) {
    targetVoters = voters;
    targetLearners = voters.size() < MIN_ORDINARY_VOTER_COUNT ? List.of() : learners;
  }

  /** Appends the entry that lets a member pass the join barrier, unless the log has it. */
  void nameIncarnation(Replicator member) {
    Configuration current = group.log.getConfiguration();
    if (!current.namesIncarnation(member.name, member.incarnation)) {
      leader.appendConfiguration(
          withIncarnation(current.members(), member.name, member.incarnation));
    }
  }

  /** Takes the next step toward the target voters, if one is possible now. */
  void advance() {
    Configuration current = group.log.getConfiguration();
    if (targetVoters == null && !current.getNames(MemberRole.LEAVING_VOTER).isEmpty()) {
      // An earlier leader left the removal unfinished, and nobody has requested it again.
      targetVoters = current.getVoters();
    }
    List<String> target = targetVoters;
    if (target == null
        || current.position().index() > group.log.getCommitIndex()
        || leader.transfer.isActive()) {
      return;
    }
    List<Member> members = getMembersWithLearners(current, target);
    if (members.equals(current.members())) {
      members = changeOneVoter(current, target);
    }
    if (!members.equals(current.members())) {
      leader.appendConfiguration(members);
      Configuration next = group.log.getConfiguration();
      group.logInfo("voters are now " + next.getVoters() + ", learners " + next.getLearners());
    } else if (current.getVoters().equals(target)) {
      targetVoters = null;
    } else if (!target.contains(group.context.nodeName)
        && current.getVoters().containsAll(target)) {
      leader.transfer.startToBestOf(target);
    }
  }

  /** Returns the current voters, and the other targets as learners, in the order of the target. */
  private List<Member> getMembersWithLearners(Configuration current, List<String> target) {
    List<Member> members = new ArrayList<>(current.members());
    members.removeIf(member ->
        !member.isVoter()
            && !target.contains(member.name())
            && !targetLearners.contains(member.name()));
    for (String name : target) {
      if (!current.hasMember(name)) {
        members.add(new Member(name, MemberRole.LEARNER, Configuration.NO_INCARNATION));
      }
    }
    members.sort(
        Comparator.comparingInt(member ->
            target.contains(member.name()) ? target.indexOf(member.name()) : target.size()));
    return List.copyOf(members);
  }

  private List<Member> changeOneVoter(Configuration current, List<String> target) {
    List<String> leavingNames = current.getNames(MemberRole.LEAVING_VOTER);
    if (!leavingNames.isEmpty()) {
      String name = leavingNames.getFirst();
      boolean stays = target.contains(name) || name.equals(group.context.nodeName);
      return withRole(current, name, stays ? MemberRole.VOTER : null);
    }
    boolean allPromoted = current.getVoters().containsAll(target);
    int voterCount = current.getVoters().size();
    for (Replicator candidate : leader.getReplicators()) {
      List<Member> members;
      boolean targeted = target.contains(candidate.name);
      // A former member that restarts without the entry that added it again deletes its log.
      if (targeted
          && !candidate.voter
          && candidate.isCaughtUp()
          && candidate.matchIndex >= current.position().index()) {
        members = withRole(current, candidate.name, MemberRole.VOTER);
      } else if (!targeted
          && candidate.voter
          && ((allPromoted && (!candidate.isResponsive() || haveAllDataFiles(target)))
              || (voterCount > MIN_ORDINARY_VOTER_COUNT && !candidate.isResponsive()))) {
        members =
            withRole(current, candidate.name, findRoleAfterVoting(candidate.name, voterCount));
      } else {
        continue;
      }
      if (hasWorkingMajority(members)) {
        return members;
      }
    }
    return current.members();
  }

  /**
   * Returns whether each of {@code voters} has copied the state machine's files. A silent one
   * counts unless it fell silent during its copy, so that a dead voter blocks no other change.
   */
  private boolean haveAllDataFiles(List<String> voters) {
    List<String> silentNames =
        leader.getReplicators().stream()
            .filter(member -> !member.isResponsive())
            .map(member -> member.name)
            .toList();
    return voters.stream()
        .allMatch(name ->
            silentNames.contains(name)
                ? !group.applier.getStateMachine().isCopyingDataFiles(name)
                : group.applier.getStateMachine().hasAllDataFiles(name));
  }

  /** Returns the next role of a voter that is not a target; null removes it. */
  private @Nullable MemberRole findRoleAfterVoting(String name, int voterCount) {
    if (voterCount == MIN_ORDINARY_VOTER_COUNT) {
      return MemberRole.LEAVING_VOTER;
    }
    return targetLearners.contains(name) ? MemberRole.FORMER_VOTER : null;
  }

  /** Returns the members with the role of {@code name} changed; a null role removes it. */
  private static List<Member> withRole(
      Configuration current, String name, @Nullable MemberRole role) {
    List<Member> members = new ArrayList<>();
    for (Member member : current.members()) {
      if (!member.name().equals(name)) {
        members.add(member);
      } else if (role != null) {
        members.add(new Member(name, role, member.incarnation()));
      }
    }
    return List.copyOf(members);
  }

  /** Returns whether a configuration of {@code members} could commit now. */
  private boolean hasWorkingMajority(List<Member> members) {
    List<String> voters = new Configuration(LogPosition.START, members).getNames(MemberRole.VOTER);
    long followerCount =
        leader.getReplicators().stream()
            .filter(member -> voters.contains(member.name) && member.isCaughtUp())
            .count();
    return JoinBarrier.isMajority(followerCount + 1, voters.size());
  }
}
