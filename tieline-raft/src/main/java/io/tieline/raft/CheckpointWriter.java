package io.tieline.raft;

import io.tieline.runtime.wire.StateCapture;
import io.tieline.runtime.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Logs the {@linkplain Checkpoint checkpoints} of the groups that a node leads, one at a time and
 * paced, so that they do not delay the commits of commands.
 *
 * <p>The interval trades their cost against the commands that a new leader must replay; see
 * journal/checkpoints.md.
 */
final class CheckpointWriter {
  /** A checkpoint is due once per interval, if the commands since the last are as large. */
  private static final int INTERVAL_MS = 3_000;

  /** Spreads the groups' intervals evenly, so that a takeover replays half of one on average. */
  private static final double PHASE_PER_GROUP_ID = 0.618_034;

  /** The end of an interval does not count if it comes this soon after a checkpoint. */
  private static final double MIN_INTERVAL_FRACTION = 0.5;

  /** A checkpoint in progress advances by this many bytes for each byte of commands. */
  private static final int PACE_FACTOR = 2;

  private static final int MIN_CHUNK_BYTES = 256;

  private final StateBuffer buffer = new StateBuffer();
  private final WireWriter header = new WireWriter();
  private boolean encoding;
  private @Nullable RaftGroup activeGroup;
  private long term;
  private long stateIndex;
  private int loggedBytes;
  private long lastChunkIndex;

  /** The bytes of chunks that the commands of all groups allow now. */
  private long allowedBytes;

  void addCommandBytes(long byteCount) {
    allowedBytes += PACE_FACTOR * byteCount;
  }

  /** Call this after the leader of {@code group} has applied entries. */
  void onLeaderProgress(RaftGroup group) {
    if (activeGroup != null && (activeGroup.getTerm() != term || !activeGroup.isLeader())) {
      activeGroup = null;
    }
    if (activeGroup == group) {
      proposeChunks(group);
    } else if (activeGroup == null
        && !encoding
        && (group.applier.checkpointRequested || isDue(group))) {
      encoding = true;
      group.context.encoder.encodeState(output -> captureState(group, output));
    }
  }

  private @Nullable Consumer<StateCapture> captureState(RaftGroup group, WireWriter output) {
    group.applier.checkpointRequested = false;
    encoding = group.isLeader() && group.applier.getStateMachine().prepareCheckpoint();
    if (!encoding) {
      return null;
    }
    group.applier.writeCheckpoint(output);
    term = group.getTerm();
    stateIndex = group.applier.getAppliedIndex();
    return capture -> startChunks(group, capture.getBytes());
  }

  private void startChunks(RaftGroup group, WireWriter state) {
    encoding = false;
    if (group.isLeader() && group.getTerm() == term) {
      buffer.resetWriter(state.getLength()).writeRaw(state.getArray(), 0, state.getLength());
      activeGroup = group;
      loggedBytes = 0;
      lastChunkIndex = 0;
      allowedBytes = 0;
      proposeChunks(group);
    }
  }

  private static boolean isDue(RaftGroup group) {
    LogApplier applier = group.applier;
    long commandBytes = applier.getCommandBytesSinceCheckpoint();
    int stateBytes = applier.getStateBytes();
    long minCommandBytes = group.context.limits.getMinCheckpointLogBytes();
    if (commandBytes < Math.max(minCommandBytes, stateBytes)) {
      return false;
    }
    return commandBytes >= group.context.limits.getMaxCheckpointLogBytes(stateBytes)
        || (applier.getStateMachine().isCompact()
            && computeIntervalNumber(group, group.context.loop.getNowNs(), 0)
                > computeIntervalNumber(
                    group, applier.getLastCheckpointNs(), MIN_INTERVAL_FRACTION));
  }

  private static long computeIntervalNumber(RaftGroup group, long timeNs, double addedFraction) {
    double intervalNs = group.context.loop.varyConstant(INTERVAL_MS, 50, 1_000) * 1e6;
    return (long) (timeNs / intervalNs + addedFraction + group.getGroupId() * PHASE_PER_GROUP_ID);
  }

  /** A pace in bytes per second would give the most chunks to the slowest commits. */
  private void proposeChunks(RaftGroup group) {
    int chunkBytes = Math.max(MIN_CHUNK_BYTES, group.context.limits.messageBytes());
    WireWriter state = buffer.getWriter();
    while (activeGroup != null
        && (allowedBytes >= chunkBytes || group.log.getCommitIndex() >= lastChunkIndex)) {
      allowedBytes = Math.max(0, allowedBytes - chunkBytes);
      int length = Math.min(chunkBytes, state.getLength() - loggedBytes);
      lastChunkIndex =
          group.proposeEntry(
              GroupLog.CHECKPOINT,
              Checkpoint.writeChunkHeader(
                  header.reset(), stateIndex, state.getLength(), loggedBytes),
              ByteBuffer.wrap(state.getArray()).slice(loggedBytes, length));
      loggedBytes += length;
      if (lastChunkIndex >= 0) {
        group.applier.onChunkProposed(lastChunkIndex);
      }
      if (lastChunkIndex < 0 || loggedBytes == state.getLength()) {
        activeGroup = null;
      }
    }
  }
}
