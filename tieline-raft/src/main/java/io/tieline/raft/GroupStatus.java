package io.tieline.raft;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/**
 * One replica's view of its group.
 *
 * @param leading see {@link Replica#isLeader}
 * @param joined see {@link Replica#hasJoined}
 * @param leaderName empty if unknown
 * @param recoveryNumber see {@link Lineage}
 * @param outdated whether the log lacks the {@link RegisteredHistory}
 * @param conflictingMembers those that run with another history
 * @param waitReason why the replica does not serve, for an operator; empty if it does
 */
public record GroupStatus(
    int groupId,
    boolean leading,
    boolean joined,
    String leaderName,
    long term,
    long recoveryNumber,
    boolean outdated,
    List<String> conflictingMembers,
    List<String> voters,
    List<String> learners,
    long lastEntryTerm,
    long lastIndex,
    long commitIndex,
    long appliedIndex,
    String waitReason) {

  public void write(WireWriter output) {
    output
        .writeVarLong(groupId)
        .writeBoolean(leading)
        .writeBoolean(joined)
        .writeString(leaderName)
        .writeVarLong(term)
        .writeVarLong(recoveryNumber)
        .writeBoolean(outdated)
        .writeList(conflictingMembers, WireWriter::writeString)
        .writeList(voters, WireWriter::writeString)
        .writeList(learners, WireWriter::writeString)
        .writeVarLong(lastEntryTerm)
        .writeVarLong(lastIndex)
        .writeVarLong(commitIndex)
        .writeVarLong(appliedIndex)
        .writeString(waitReason);
  }

  public static GroupStatus read(WireReader input) {
    return new GroupStatus(
        input.readVarInt(),
        input.readBoolean(),
        input.readBoolean(),
        input.readString(),
        input.readVarLong(),
        input.readVarLong(),
        input.readBoolean(),
        input.readList(WireReader::readString),
        input.readList(WireReader::readString),
        input.readList(WireReader::readString),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readString());
  }
}
