package io.tieline.raft;

import io.tieline.raft.storage.LogEntry;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings the state machine to the committed log, as far as the replica's role requires.
 *
 * <p>A leader applies every command, and so does its {@linkplain SuccessorSelector successor}. Any
 * other follower only stores the commands that the state machine lets it defer, and drops those
 * that a later {@link Checkpoint} includes. When it needs the state, it restores the newest
 * checkpoint and replays the commands after it. It needs the state when it may have to lead, for a
 * command that cannot be deferred, and for a <i>sample</i>: a replay up to the next checkpoint,
 * which must give the same bytes.
 */
final class LogApplier {
  /** Bounds the work of one callback, so that a long replay does not delay heartbeats. */
  private static final int MAX_STEP_BYTES = 256 << 10;

  /** The same for a new leader with compiled code. Its replay competes with the node's load. */
  private static final int MAX_TAKEOVER_STEP_BYTES = 1 << 20;

  /** The same for a follower whose leader is alive, and waits for its acknowledgements. */
  private static final int MAX_FOLLOWER_STEP_BYTES = 24 << 10;

  /** A follower applies the commands of such an interval if they are too few for a checkpoint. */
  private static final long LIGHT_LOAD_INTERVAL_NS = 5_000_000_000L;

  /** See {@link Replica#requestCheckpoint}. */
  boolean checkpointRequested;

  private final RaftGroup group;
  private final HostContext context;
  private final GroupLog log;
  private @Nullable StateMachine stateMachine;

  private long appliedIndex;

  /** The committed entries up to this index have passed {@link #storeEntry}. */
  private long storedIndex;

  /** Even a follower applies the entries up to this index. */
  private long requiredIndex;

  /** A follower restores the first checkpoint that includes the entry at this index. */
  private long awaitedIndex;

  /** The newest complete checkpoint, apart from {@link #sampleEnd}. */
  private @Nullable Checkpoint checkpoint;

  private @Nullable Checkpoint incompleteCheckpoint;

  /** The checkpoint with which the running sample will be compared. */
  private @Nullable Checkpoint sampleEnd;

  private boolean backgroundStepRunning;
  private boolean defersCommands;
  private int stateBytes;
  private long commandBytesSinceCheckpoint;
  private long lastCheckpointNs;
  private long pendingChunkBytes;
  private long ownCommandNs = Replica.NO_TIME;
  private long intervalCommandBytes;
  private long intervalStartNs;

  LogApplier(RaftGroup group) {
    this.group = group;
    context = group.context;
    log = group.log;
  }

  void start(StateMachine created) {
    stateMachine = created;
  }

  /** Continues from a snapshot of {@code length} bytes, which has replaced the log. */
  void resetTo(long index, int length) {
    appliedIndex = index;
    storedIndex = index;
    awaitedIndex = 0;
    checkpoint = null;
    incompleteCheckpoint = null;
    sampleEnd = null;
    stateBytes = length;
  }

  StateMachine getStateMachine() {
    return Objects.requireNonNull(stateMachine);
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns the index up to which this replica has no work left. */
  long getProcessedIndex() {
    return appliedIndex < getRequiredIndex() ? appliedIndex : storedIndex;
  }

  /** Returns the index after which a replay needs the log. */
  long getResumeIndex() {
    Checkpoint restorePoint = findRestorePoint();
    return restorePoint == null ? appliedIndex : restorePoint.index();
  }

  /** Returns the checkpoint with which a replay starts; null if the applied state is as recent. */
  @Nullable Checkpoint findRestorePoint() {
    return checkpoint != null && checkpoint.index() > appliedIndex ? checkpoint : null;
  }

  long getReplayBytes() {
    return log.getBytesBetween(getResumeIndex(), storedIndex);
  }

  /** On a leader, returns the bytes of the entries that are not applied, without checkpoints. */
  long getPendingBytes() {
    return log.getBytesBetween(appliedIndex, log.getLastIndex()) - pendingChunkBytes;
  }

  /** Returns the size of the latest checkpoint or installed snapshot. */
  int getStateBytes() {
    return stateBytes;
  }

  long getCommandBytesSinceCheckpoint() {
    return commandBytesSinceCheckpoint;
  }

  /** Returns when this leader last applied a command of its term, or {@link Replica#NO_TIME}. */
  long getOwnCommandNs() {
    return ownCommandNs;
  }

  long getLastCheckpointNs() {
    return lastCheckpointNs;
  }

  /** Makes a follower apply all that is committed now. */
  void requireCommittedEntries() {
    requiredIndex = log.getCommitIndex();
    group.requestCycle();
  }

  boolean tryAwaitCheckpoint() {
    if (group.isElected() || getReplayBytes() <= context.limits.getMinCheckpointLogBytes()) {
      return false;
    }
    awaitedIndex = storedIndex;
    return true;
  }

  boolean isAwaitingCheckpoint() {
    return appliedIndex < awaitedIndex;
  }

  /** Handles the newly committed entries, and returns whether it applied any. */
  boolean processCommittedEntries() {
    while (storedIndex < log.getCommitIndex()) {
      storeEntry(log.getEntry(++storedIndex));
    }
    long nowNs = context.loop.getNowNs();
    if (nowNs - intervalStartNs >= LIGHT_LOAD_INTERVAL_NS) {
      if (intervalCommandBytes < context.limits.getMinCheckpointLogBytes() / 2) {
        requiredIndex = storedIndex;
      }
      intervalCommandBytes = 0;
      intervalStartNs = nowNs;
    }
    if (getReplayBytes() > 2 * (context.limits.getMaxCheckpointLogBytes(stateBytes) + stateBytes)) {
      // The leaders have logged no checkpoint for too long, and the entries take memory.
      requiredIndex = storedIndex;
    }
    long startIndex = appliedIndex;
    if (group.isLeader()
        || (findRestorePoint() == null && getReplayBytes() <= MAX_FOLLOWER_STEP_BYTES)) {
      applyEntries(getRequiredIndex());
    }
    if (!group.isLeader()) {
      context.replays.requestReplay(group);
    } else if (appliedIndex < storedIndex) {
      group.requestCycle();
    }
    return appliedIndex > startIndex;
  }

  private void storeEntry(LogEntry entry) {
    long index = entry.index();
    long byteCount = log.getBytesBetween(index - 1, index);
    group.snapshots.addLogBytes(byteCount);
    if (entry.kind() == GroupLog.COMMAND) {
      commandBytesSinceCheckpoint += byteCount;
      intervalCommandBytes += byteCount;
      if (group.isLeader()) {
        context.checkpoints.addCommandBytes(byteCount);
      }
      if (getStateMachine().discardsData(entry.openPayload())) {
        group.deposition.setAsideBefore(index);
      }
      if (getStateMachine().deferCommand(entry.openPayload())) {
        defersCommands = true;
      } else {
        requiredIndex = Math.max(requiredIndex, index);
      }
      return;
    }
    if (Math.max(appliedIndex, requiredIndex) == index - 1) {
      requiredIndex = index;
    }
    if (entry.kind() == GroupLog.CHECKPOINT) {
      pendingChunkBytes = Math.max(0, pendingChunkBytes - byteCount);
      incompleteCheckpoint = Checkpoint.addChunk(incompleteCheckpoint, entry);
      if (incompleteCheckpoint != null && incompleteCheckpoint.isComplete()) {
        addCheckpoint(incompleteCheckpoint);
        incompleteCheckpoint = null;
      }
    }
  }

  private void addCheckpoint(Checkpoint added) {
    stateBytes = added.length();
    if (!group.isElected()) {
      commandBytesSinceCheckpoint = 0;
    }
    if (added.index() <= appliedIndex || getStateMachine().needsLog()) {
      return;
    }
    endSample();
    if (isAwaitingCheckpoint() && added.index() >= awaitedIndex) {
      requiredIndex = Math.max(requiredIndex, added.index());
    }
    if (!group.mayLeadSoon()
        && !group.election.isSuccessor()
        && requiredIndex <= appliedIndex
        && context.replays.admitSample(getReplayBytes())) {
      sampleEnd = added;
    } else {
      checkpoint = added;
    }
  }

  private void endSample() {
    if (sampleEnd != null) {
      checkpoint = sampleEnd;
      sampleEnd = null;
    }
  }

  private long getRequiredIndex() {
    return group.mayLeadSoon() || staysWarm() ? storedIndex : Math.min(requiredIndex, storedIndex);
  }

  /** A successor that is far behind waits for the next checkpoint instead of replaying. */
  private boolean staysWarm() {
    return group.election.isSuccessor()
        && !context.health.isLoopBusy()
        && getReplayBytes() <= 2L * (stateBytes + context.limits.getMinCheckpointLogBytes())
        && getStateMachine().canServeFromOwnState();
  }

  boolean defersCommands() {
    return defersCommands;
  }

  /** Returns whether {@link #runReplayStep} has work. A serving leader applies in its cycle. */
  boolean needsReplay() {
    return (sampleEnd != null || appliedIndex < getRequiredIndex())
        && !group.isLeader()
        && !group.snapshots.isInstalling();
  }

  /** Returns whether other steps may run beside this replica's. Only a takeover is worth that. */
  boolean replaysInParallel() {
    return defersCommands && isTakingOver();
  }

  /**
   * Returns whether the next step of the replay waits for another thread. A takeover never does.
   */
  boolean isWaitingForBackground() {
    return backgroundStepRunning && !isTakingOver();
  }

  boolean isTakingOver() {
    return group.isElected() || group.election.isElectionLikely();
  }

  /** Starts the next step if it is a restore or a comparison that can run outside the loop. */
  boolean tryStartBackgroundStep(Runnable callback) {
    if (sampleEnd != null && Math.max(appliedIndex, getRequiredIndex()) > sampleEnd.index()) {
      endSample();
    }
    Checkpoint restorePoint = findRestorePoint();
    if (restorePoint == null
        ? sampleEnd == null || appliedIndex < sampleEnd.index()
        : isTakingOver()) {
      return false;
    }
    backgroundStepRunning = true;
    Runnable completion =
        () -> {
          backgroundStepRunning = false;
          callback.run();
        };
    if (restorePoint != null) {
      decodeCheckpoint(restorePoint, completion);
    } else {
      compareSample(Objects.requireNonNull(sampleEnd), completion);
    }
    return true;
  }

  private void decodeCheckpoint(Checkpoint decoded, Runnable callback) {
    WireWriter state = decoded.copyState(log::getEntry, new WireWriter(decoded.length()));
    context.loop.runInBackground(
        getStateMachine()
            .createDecoder(decoded.index(), new WireReader(state.getArray(), 0, state.getLength())),
        () -> {
          if (decoded.equals(findRestorePoint()) && acceptsResults()) {
            restoreState(decoded, state);
          }
          callback.run();
        });
  }

  private boolean acceptsResults() {
    return !group.isStopped() && !group.snapshots.isInstalling();
  }

  /** Restores, or applies a bounded run of entries. Call {@link #tryStartBackgroundStep} first. */
  void runReplayStep(StateBuffer buffer) {
    Checkpoint restorePoint = findRestorePoint();
    if (restorePoint != null) {
      restoreCheckpoint(restorePoint, buffer);
    } else {
      applyEntries(sampleEnd == null ? getRequiredIndex() : sampleEnd.index());
    }
  }

  /** Applies a bounded run of the entries up to {@code lastIndex}. */
  private void applyEntries(long lastIndex) {
    long remainingBytes = context.loop.varyConstant(getMaxStepBytes(), 100, 2000);
    long startIndex = appliedIndex;
    while (appliedIndex < lastIndex && remainingBytes > 0) {
      LogEntry entry = log.getEntry(appliedIndex + 1);
      if (entry.kind() == GroupLog.COMMAND && getStateMachine().needsOwnTask(entry.openPayload())) {
        if (appliedIndex > startIndex) {
          return;
        }
        remainingBytes = 0;
      }
      appliedIndex++;
      if (entry.kind() == GroupLog.COMMAND) {
        remainingBytes -= log.getBytesBetween(appliedIndex - 1, appliedIndex);
        ownCommandNs = group.isLeader() ? context.loop.getNowNs() : Replica.NO_TIME;
        getStateMachine().apply(entry.index(), entry.openPayload());
        remainingBytes -= getStateMachine().takeExtraWorkBytes();
      } else if (entry.kind() == GroupLog.DISCONTINUITY) {
        getStateMachine()
            .applyDiscontinuity(entry.index(), Discontinuity.read(entry.openPayload()));
      } else if (entry.kind() == GroupLog.LOSS) {
        getStateMachine().applyLoss(entry.index(), entry.openPayload().readVarLong());
      }
    }
  }

  private int getMaxStepBytes() {
    if (group.isElected() && !group.isLeader() && group.election.isWarm()) {
      return MAX_TAKEOVER_STEP_BYTES;
    }
    return isTakingOver() ? MAX_STEP_BYTES : MAX_FOLLOWER_STEP_BYTES;
  }

  /** Compares the applied state with the leader's, and continues from the leader's. */
  private void compareSample(Checkpoint expected, Runnable callback) {
    BooleanSupplier sampleCheck =
        () -> expected.equals(sampleEnd) && appliedIndex == expected.index() && acceptsResults();
    Runnable completion =
        () -> {
          if (expected.equals(sampleEnd)) {
            endSample();
          }
          callback.run();
        };
    context.encoder.encodeState(output -> {
      if (!sampleCheck.getAsBoolean() || !getStateMachine().prepareSnapshot()) {
        completion.run();
        return null;
      }
      getStateMachine().writeSnapshot(output);
      return capture -> {
        int offset =
            sampleCheck.getAsBoolean()
                ? expected.findMismatch(log::getEntry, capture.getBytes().toBuffer())
                : -1;
        if (offset >= 0) {
          getStateMachine().onDivergence(appliedIndex, offset, expected.length());
          restoreCheckpoint(expected, new StateBuffer());
        }
        completion.run();
      };
    });
  }

  private void restoreCheckpoint(Checkpoint restored, StateBuffer buffer) {
    restoreState(
        restored, restored.copyState(log::getEntry, buffer.resetWriter(restored.length())));
  }

  private void restoreState(Checkpoint restored, WireWriter state) {
    appliedIndex = restored.index();
    getStateMachine()
        .restoreCheckpoint(appliedIndex, new WireReader(state.getArray(), 0, state.getLength()));
  }

  /** Writes a leader's applied state for {@link CheckpointWriter}. */
  void writeCheckpoint(WireWriter output) {
    getStateMachine().writeSnapshot(output);
    commandBytesSinceCheckpoint = 0;
    lastCheckpointNs = context.loop.getNowNs();
  }

  void onChunkProposed(long index) {
    pendingChunkBytes += log.getBytesBetween(index - 1, index);
  }

  void onElected() {
    pendingChunkBytes = 0;
    ownCommandNs = Replica.NO_TIME;
    lastCheckpointNs = context.loop.getNowNs();
    endSample();
  }
}
