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
 * @param recoveryId orders the creations and forced recoveries of one epoch
 * @param waitReason why the replica does not serve, for an operator; empty if it does
 */
public record GroupStatus(
    int groupId,
    boolean leading,
    boolean joined,
    String leaderName,
    long term,
    long recoveryId,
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
        .writeVarLong(recoveryId)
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
        input.readList(WireReader::readString),
        input.readList(WireReader::readString),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readString());
  }
}
