package io.tieline.testkit.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.raft.Replica;
import io.tieline.raft.StateMachine;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** A state machine that hashes its commands, and checks the contract of {@link Replica}. */
final class HashMachine implements StateMachine {
  /** A command of this length needs its own task. Random commands are longer. */
  static final int OWN_TASK_COMMAND_BYTES = 1;

  final Replica replica;
  int appliedCommandCount;
  int lossCount;

  /** Set until this replica reports a divergence. */
  boolean corruptsSnapshots;

  private final TestNode node;
  private final GroupHistory history;
  private final Map<Long, byte[]> proposals = new HashMap<>();
  private long commandIndex;
  private long hash;
  private boolean leading;

  HashMachine(TestNode node, Replica replica, GroupHistory history) {
    this.node = node;
    this.replica = replica;
    this.history = history;
  }

  long getCommandIndex() {
    return commandIndex;
  }

  /** Returns the index of a new random command, or -1. */
  long proposeCommand() {
    byte[] command = new byte[node.getLoop().getRandom().nextInt(8, 200)];
    node.getLoop().getRandom().nextBytes(command);
    long index = replica.propose(command);
    if (index >= 0) {
      assertThat(leading).as("only a leader accepts proposals").isTrue();
      proposals.put(index, command);
    }
    return index;
  }

  @Override
  public void apply(long index, WireReader input) {
    byte[] command = input.readRaw(input.getRemaining());
    byte[] proposal = proposals.remove(index);
    if (proposal != null && !Arrays.equals(proposal, command)) {
      throw new AssertionError("another command took the proposed index " + index);
    }
    hash = hash * 1_000_003 + Arrays.hashCode(command);
    history.recordCommand(commandIndex, index, hash);
    commandIndex = index;
    appliedCommandCount++;
    node.applyListener.run();
  }

  @Override
  public boolean needsOwnTask(WireReader command) {
    return command.getRemaining() == OWN_TASK_COMMAND_BYTES;
  }

  @Override
  public void writeSnapshot(WireWriter output) {
    byte[] padding = new byte[node.snapshotPaddingBytes];
    output
        .writeLater(section -> section.writeBytes(padding))
        .writeVarLong(commandIndex)
        .writeLong(hash);
    output.writeBoolean(corruptsSnapshots);
  }

  @Override
  public void restoreSnapshot(long index, WireReader input) {
    assertThat(leading).isFalse();
    assertThat(input.readBytes()).isEqualTo(new byte[node.snapshotPaddingBytes]);
    commandIndex = input.readVarLong();
    hash = input.readLong();
    history.recordSnapshot(index, commandIndex, hash);
  }

  @Override
  public void applyLoss(long index, long wallClockMs) {
    lossCount++;
  }

  @Override
  public void onHistoryReset(long index) {
    commandIndex = index;
    history.recordState(index, hash);
  }

  @Override
  public boolean deferCommand(WireReader command) {
    return node.defersCommands();
  }

  @Override
  public boolean prepareCheckpoint() {
    assertThat(leading).isTrue();
    return node.defersCommands() && node.writesCheckpoints;
  }

  @Override
  public void onDivergence(long index, int offset, int length) {
    assertThat(corruptsSnapshots).as("a divergence at index %d is expected", index).isTrue();
    corruptsSnapshots = false;
  }

  @Override
  public void onLeadershipGained() {
    assertThat(replica.isLeader() && replica.hasJoined() && !leading).isTrue();
    leading = true;
    history.recordLeader(node.getStatus(replica.getGroupId()).term(), node.name);
  }

  @Override
  public void onLeadershipLost() {
    assertThat(leading && !replica.isLeader()).isTrue();
    leading = false;
    proposals.clear();
  }

  @Override
  public void onProgress() {
    if (replica.getProofNs() != Replica.NO_TIME) {
      history.checkProof(node.toTrueTimeNs(replica.getProofNs()), commandIndex);
    }
  }

  @Override
  public void onRemoved() {
    assertThat(leading).isFalse();
    node.machines.remove(replica.getGroupId());
  }
}
