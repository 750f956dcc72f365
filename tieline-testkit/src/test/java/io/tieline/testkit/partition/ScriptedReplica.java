package io.tieline.testkit.partition;

import io.tieline.raft.Replica;
import io.tieline.raft.ReplicationLimits;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** A replica whose leadership a test sets, and whose proposals a test commits. */
final class ScriptedReplica implements Replica {
  final List<byte[]> proposals = new ArrayList<>();
  final List<Runnable> roundTasks = new ArrayList<>();
  boolean leading;
  boolean transferring;
  long proofNs = NO_TIME;
  long previousLeaderContactNs = NO_TIME;
  long committedIndex;

  private final int groupId;
  private final EventLoop loop;

  ScriptedReplica(int groupId, EventLoop loop) {
    this.groupId = groupId;
    this.loop = loop;
  }

  /** Records a round with a leader, which is this replica or another. */
  void confirmRound() {
    previousLeaderContactNs = loop.getNowNs();
    proofNs = leading ? loop.getNowNs() : NO_TIME;
  }

  @Override
  public int getGroupId() {
    return groupId;
  }

  @Override
  public boolean isLeader() {
    return leading;
  }

  @Override
  public boolean isLagging() {
    return false;
  }

  @Override
  public boolean hasJoined() {
    return true;
  }

  @Override
  public String getLeaderName() {
    return "";
  }

  @Override
  public long propose(WireWriter header, ByteBuffer body) {
    byte[] command =
        new WireWriter(header.getLength() + body.limit())
            .writeRaw(header.toBuffer())
            .writeRaw(body)
            .getArray();
    if (!leading || transferring) {
      return -1;
    }
    proposals.add(command);
    return committedIndex + proposals.size();
  }

  @Override
  public void runBeforeNextRound(Runnable task) {
    roundTasks.add(task);
  }

  @Override
  public boolean isReclaimingLog() {
    return false;
  }

  @Override
  public boolean hasBacklog() {
    return getPendingBytes() >= ReplicationLimits.DEFAULT.backlogBytes();
  }

  @Override
  public long getPendingBytes() {
    return proposals.stream().mapToLong(command -> command.length).sum();
  }

  @Override
  public long getProofNs() {
    return proofNs;
  }

  @Override
  public void requestProof() {}

  @Override
  public long getPreviousLeaderContactNs() {
    return previousLeaderContactNs;
  }

  @Override
  public long getMedianWallClockMs() {
    return loop.getWallClockMs();
  }

  @Override
  public long findMajorityValue(ToLongFunction<String> valueByMember) {
    throw new UnsupportedOperationException("a scripted replica has no members");
  }

  @Override
  public long getMajorityWallClockMs() {
    return loop.getWallClockMs();
  }

  @Override
  public List<String> getVoters() {
    return List.of();
  }

  @Override
  public void transferLeadership(String nodeName) {
    throw new UnsupportedOperationException("a partition never transfers its own leadership");
  }

  @Override
  public void changeMembers(List<String> voters, List<String> learners) {
    throw new UnsupportedOperationException("a partition never changes its own voters");
  }
}
