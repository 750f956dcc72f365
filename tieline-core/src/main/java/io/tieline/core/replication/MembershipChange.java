package io.tieline.core.replication;

import io.tieline.core.replication.Configuration.Member;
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
 * all are promoted before any voter is removed. The leader never removes itself; it transfers
 * leadership, and its successor does.
 */
final class MembershipChange {
  private final RaftGroup group;
  private final Leader leader;
  private @Nullable List<String> targetVoters;

  MembershipChange(RaftGroup group, Leader leader) {
    this.group = group;
    this.leader = leader;
  }

  static List<Member> withIncarnation(List<Member> members, String name, long incarnation) {
    return members.stream()
        .map(member ->
            member.name().equals(name) ? new Member(name, member.voter(), incarnation) : member)
        .toList();
  }

  void setTargetVoters(List<String> voters) {
    targetVoters = voters;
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
    List<String> target = targetVoters;
    Configuration current = group.log.getConfiguration();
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
    } else if (!target.contains(group.context.nodeName) && current.getLearners().isEmpty()) {
      leader.transfer.startToBestOf(target);
    }
  }

  /** Returns the current voters, and the other targets as learners, in the order of the target. */
  private static List<Member> getMembersWithLearners(Configuration current, List<String> target) {
    List<Member> members = new ArrayList<>(current.members());
    members.removeIf(member -> !member.voter() && !target.contains(member.name()));
    for (String name : target) {
      if (!current.hasMember(name)) {
        members.add(new Member(name, false, Configuration.NO_INCARNATION));
      }
    }
    members.sort(
        Comparator.comparingInt(member ->
            target.contains(member.name()) ? target.indexOf(member.name()) : target.size()));
    return List.copyOf(members);
  }

  private List<Member> changeOneVoter(Configuration current, List<String> target) {
    boolean hasLearners = !current.getLearners().isEmpty();
    for (Replicator candidate : leader.getReplicators()) {
      List<Member> members = new ArrayList<>(current.members());
      if (!candidate.voter && candidate.isCaughtUp()) {
        members.replaceAll(member ->
            member.name().equals(candidate.name)
                ? new Member(member.name(), true, member.incarnation())
                : member);
      } else if (!hasLearners && !target.contains(candidate.name)) {
        members.removeIf(member -> member.name().equals(candidate.name));
      } else {
        continue;
      }
      if (hasWorkingMajority(members)) {
        return List.copyOf(members);
      }
    }
    return current.members();
  }

  /** Returns whether a configuration of {@code members} could commit now. */
  private boolean hasWorkingMajority(List<Member> members) {
    List<String> voters = new Configuration(LogPosition.START, members).getVoters();
    long followerCount =
        leader.getReplicators().stream()
            .filter(member -> voters.contains(member.name) && member.isCaughtUp())
            .count();
    return JoinBarrier.isMajority(followerCount + 1, voters.size());
  }
}
