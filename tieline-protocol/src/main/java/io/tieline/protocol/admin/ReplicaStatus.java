package io.tieline.protocol.admin;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/**
 * One node's replica of a group.
 *
 * @param epoch the number of its site's epoch in which the replica started
 * @param owner whether this replica leads and serves
 * @param joined whether it has passed the join barrier
 * @param voters the voters of the latest configuration in its log
 * @param waitReason why the replica or its group cannot serve; empty if it can
 * @param applicationVersion the version that the partition's log names; empty if there is none
 * @param sourceCount the number of sources in the partition
 * @param eventCount the events that this process has applied; its rate is the partition's load
 * @param lossWallClockMs when an unacknowledged loss of committed entries was detected; otherwise 0
 * @param ruleProblems at the owner, why armed rules cannot act
 * @param missingHistoryBytes the segments that it lacks, apart from the brief delay of a new one
 * @param lostSegmentCount the segments of stored readings that no node has
 */
public record ReplicaStatus(
    int groupId,
    long epoch,
    boolean owner,
    boolean joined,
    List<String> voters,
    List<String> learners,
    String waitReason,
    String applicationVersion,
    long sourceCount,
    long eventCount,
    long lossWallClockMs,
    List<String> ruleProblems,
    long missingHistoryBytes,
    long lostSegmentCount) {
  static ReplicaStatus read(WireReader input) {
    return new ReplicaStatus(
        input.readVarInt(),
        input.readVarLong(),
        input.readBoolean(),
        input.readBoolean(),
        input.readList(WireReader::readString),
        input.readList(WireReader::readString),
        input.readString(),
        input.readString(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readList(WireReader::readString),
        input.readVarLong(),
        input.readVarLong());
  }

  void write(WireWriter output) {
    output
        .writeVarLong(groupId)
        .writeVarLong(epoch)
        .writeBoolean(owner)
        .writeBoolean(joined)
        .writeList(voters, WireWriter::writeString)
        .writeList(learners, WireWriter::writeString)
        .writeString(waitReason)
        .writeString(applicationVersion)
        .writeVarLong(sourceCount)
        .writeVarLong(eventCount)
        .writeVarLong(lossWallClockMs)
        .writeList(ruleProblems, WireWriter::writeString)
        .writeVarLong(missingHistoryBytes)
        .writeVarLong(lostSegmentCount);
  }
}
