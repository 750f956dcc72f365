package io.tieline.raft;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A group's members and their incarnations. A configuration takes effect when it is appended.
 *
 * @param position the entry that holds it; {@link LogPosition#START} for the initial voters
 */
record Configuration(LogPosition position, List<Member> members, Lineage lineage) {
  /** The configuration of a replica that has not yet received one. */
  static final Configuration NONE = new Configuration(LogPosition.START, List.of());

  /** The incarnation of a member that no leader has heard from. */
  static final long NO_INCARNATION = 0;

  enum MemberRole {
    LEARNER,
    VOTER,
    /** A voter that counts toward extended quorums only; see {@link MembershipChange}. */
    LEAVING_VOTER,
    /** A learner whose own log may still name it as a voter; see {@link BallotBox}. */
    FORMER_VOTER
  }

  /** By stored code. Earlier formats used code 0 for learners and for demoted voters. */
  private static final List<MemberRole> ROLES_BY_CODE =
      List.of(
          MemberRole.LEARNER,
          MemberRole.VOTER,
          MemberRole.LEAVING_VOTER,
          MemberRole.FORMER_VOTER,
          MemberRole.LEARNER);

  /** The stored member count has this added once if forks follow, and twice if a lineage does. */
  private static final int COUNT_LIMIT = 1 << 13;

  record Member(String name, MemberRole role, long incarnation) {
    boolean isVoter() {
      return role == MemberRole.VOTER || role == MemberRole.LEAVING_VOTER;
    }
  }

  Configuration(LogPosition position, List<Member> members) {
    this(position, members, Lineage.NONE);
  }

  static Configuration ofVoters(LogPosition position, List<String> voters) {
    return new Configuration(
        position,
        voters.stream().map(name -> new Member(name, MemberRole.VOTER, NO_INCARNATION)).toList());
  }

  /** Returns a copy of {@code voters}, which must be non-empty and distinct. */
  static List<String> requireValidVoters(List<String> voters) {
    if (voters.isEmpty() || voters.stream().distinct().count() != voters.size()) {
      throw new IllegalArgumentException("voters must be non-empty and distinct, got " + voters);
    }
    return List.copyOf(voters);
  }

  boolean isEmpty() {
    return members.isEmpty();
  }

  @Nullable Member findMember(String name) {
    for (Member member : members) {
      if (member.name().equals(name)) {
        return member;
      }
    }
    return null;
  }

  /** Returns -1 unless {@code name} is a member. */
  int findMemberIndex(String name) {
    for (int index = 0; index < members.size(); index++) {
      if (members.get(index).name().equals(name)) {
        return index;
      }
    }
    return -1;
  }

  boolean hasMember(String name) {
    return findMember(name) != null;
  }

  boolean hasVoter(String name) {
    Member member = findMember(name);
    return member != null && member.isVoter();
  }

  long getIncarnation(String name) {
    Member member = findMember(name);
    return member == null ? NO_INCARNATION : member.incarnation();
  }

  boolean namesIncarnation(String name, long incarnation) {
    Member member = findMember(name);
    return member != null && member.incarnation() == incarnation;
  }

  /** See {@link Replica#findMajorityValue}. */
  long findMajorityValue(ToLongFunction<String> valueByMember) {
    long[] values = members.stream().map(Member::name).mapToLong(valueByMember).sorted().toArray();
    int requiredCount = Math.min(members.size() / 2 + 1, getVoters().size());
    return requiredCount == 0 ? Long.MIN_VALUE : values[values.length - requiredCount];
  }

  List<String> getVoters() {
    return members.stream().filter(Member::isVoter).map(Member::name).toList();
  }

  List<String> getNames(MemberRole role) {
    return members.stream().filter(member -> member.role() == role).map(Member::name).toList();
  }

  List<String> getLearners() {
    return members.stream().filter(member -> !member.isVoter()).map(Member::name).toList();
  }

  void write(WireWriter output) {
    position.write(output);
    output.writeVarLong(2L * COUNT_LIMIT + members.size());
    for (Member member : members) {
      output
          .writeString(member.name())
          .writeByte(ROLES_BY_CODE.lastIndexOf(member.role()))
          .writeLong(member.incarnation());
    }
    lineage.write(output);
  }

  static Configuration read(WireReader input) {
    LogPosition position = LogPosition.read(input);
    int flaggedCount = input.readIndex(3 * COUNT_LIMIT);
    List<Member> members =
        IntStream.range(0, flaggedCount % COUNT_LIMIT).mapToObj(_ -> readMember(input)).toList();
    return new Configuration(
        position,
        members,
        switch (flaggedCount / COUNT_LIMIT) {
          case 0 -> Lineage.NONE;
          case 1 -> new Lineage(0, 0, 0, Lineage.readForks(input));
          default -> Lineage.read(input);
        });
  }

  private static Member readMember(WireReader input) {
    String name = input.readString();
    int code = input.readIndex(ROLES_BY_CODE.size());
    long incarnation = input.readLong();
    boolean mayHaveVoted = code == 0 && incarnation != NO_INCARNATION;
    return new Member(
        name, mayHaveVoted ? MemberRole.FORMER_VOTER : ROLES_BY_CODE.get(code), incarnation);
  }
}
