package io.tieline.raft;

import io.tieline.raft.storage.LogEntry;
import io.tieline.raft.storage.Snapshot;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies committed commands to the state machine, and saves and installs its snapshots. */
final class LogApplier {
  private static final int FORMAT_VERSION = 1;

  /** Bounds the work of one cycle, so that a long replay does not delay heartbeats. */
  private static final int MAX_CYCLE_BYTES = 256 << 10;

  /** A snapshot of 10 MB is due at most every 20 s, which bounds its share of the CPU. */
  private static final long SNAPSHOT_INTERVAL_NS_PER_BYTE = 2_000;

  /**
   * A snapshot of 10 MB delays that of any other group by 0.8 s. Groups of equal size become due
   * together, and would otherwise take a third of the event loop until all are saved.
   */
  private static final long NODE_INTERVAL_NS_PER_BYTE = 80;

  /** At this multiple of its threshold, the log is too long to replay and both intervals end. */
  private static final int MAX_THRESHOLD_FACTOR = 4;

  private static final long MAX_STOPPED_LOG_BYTES = 64 << 20;

  private final RaftGroup group;
  private final HostContext context;
  private final GroupLog log;
  private @Nullable StateMachine stateMachine;

  /** The state in the snapshot on disk, until the state machine exists. */
  private @Nullable WireReader recoveredState;

  private long appliedIndex;
  private long bytesSinceSnapshot;
  private int snapshotBytes;
  private long snapshotThresholdBytes;
  private long earliestSnapshotNs;
  private boolean saving;
  private boolean installing;

  LogApplier(RaftGroup group, @Nullable Snapshot recovered) {
    this.group = group;
    context = group.context;
    log = group.log;
    if (recovered != null) {
      recoveredState = resetLog(recovered);
    }
    recordSnapshot(recovered == null ? 0 : recovered.length());
  }

  void start(StateMachine created) {
    stateMachine = created;
    if (recoveredState != null) {
      created.restoreSnapshot(appliedIndex, recoveredState);
      recoveredState = null;
    }
  }

  StateMachine getStateMachine() {
    return Objects.requireNonNull(stateMachine);
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  long getBytesSinceSnapshot() {
    return bytesSinceSnapshot;
  }

  boolean isSavingSnapshot() {
    return saving;
  }

  boolean isInstallingSnapshot() {
    return installing;
  }

  /** Applies a bounded run of entries, and returns whether there was any. */
  boolean applyCommittedEntries() {
    long startIndex = appliedIndex;
    while (appliedIndex < log.getCommitIndex()
        && log.getBytesBetween(startIndex, appliedIndex)
            < context.loop.varyConstant(MAX_CYCLE_BYTES, 100, 2000)) {
      LogEntry entry = log.getEntry(++appliedIndex);
      if (entry.kind() == GroupLog.COMMAND) {
        getStateMachine().apply(entry.index(), entry.openPayload());
      } else if (entry.kind() == GroupLog.DISCONTINUITY) {
        getStateMachine()
            .applyDiscontinuity(entry.index(), Discontinuity.read(entry.openPayload()));
      }
    }
    bytesSinceSnapshot += log.getBytesBetween(startIndex, appliedIndex);
    if (appliedIndex < log.getCommitIndex()) {
      group.requestCycle();
    }
    return appliedIndex > startIndex;
  }

  boolean needsSnapshot() {
    return !installing
        && !getStateMachine().isStopped()
        && bytesSinceSnapshot > 0
        && (bytesSinceSnapshot >= snapshotThresholdBytes
            || context.store.needsSnapshot(group.getGroupId()))
        && (context.loop.getNowNs() >= Math.max(earliestSnapshotNs, context.earliestSnapshotNs)
            || bytesSinceSnapshot >= MAX_THRESHOLD_FACTOR * snapshotThresholdBytes);
  }

  /**
   * Returns whether a stopped state machine has so much log that the replica must accept no more.
   */
  boolean isLogFull() {
    return bytesSinceSnapshot
            > MAX_STOPPED_LOG_BYTES + MAX_THRESHOLD_FACTOR * snapshotThresholdBytes
        && getStateMachine().isStopped();
  }

  void saveSnapshot() {
    if (!getStateMachine().prepareSnapshot()) {
      return;
    }
    Snapshot snapshot = createSnapshot();
    recordSnapshot(snapshot.length());
    context.earliestSnapshotNs =
        context.loop.getNowNs() + NODE_INTERVAL_NS_PER_BYTE * snapshot.length();
    saving = true;
    context.store.saveSnapshot(group.getGroupId(), snapshot, () -> saving = false);
  }

  Snapshot createSnapshot() {
    return createSnapshot(log.getPosition(appliedIndex), log.getConfigurationAt(appliedIndex));
  }

  /** Returns the applied state as a snapshot at {@code position}. */
  Snapshot createSnapshot(LogPosition position, Configuration configuration) {
    WireWriter output = new WireWriter(snapshotBytes + snapshotBytes / 8 + 1024);
    configuration.write(output.writeByte(FORMAT_VERSION));
    getStateMachine().writeSnapshot(output);
    snapshotBytes = output.getLength();
    return new Snapshot(position.index(), position.term(), output.getArray(), output.getLength());
  }

  /** Makes {@code snapshot} durable, then replaces the log and the state with it. */
  void installSnapshot(Snapshot snapshot) {
    replaceLog(snapshot, state -> getStateMachine().restoreSnapshot(snapshot.index(), state));
  }

  /**
   * Makes {@code snapshot} durable, replaces the log with it, and passes the state machine's part
   * of it to {@code callback}.
   */
  void replaceLog(Snapshot snapshot, Consumer<WireReader> callback) {
    installing = true;
    context.store.saveSnapshot(
        group.getGroupId(),
        snapshot,
        () -> {
          installing = false;
          if (!group.isStopped()) {
            callback.accept(resetLog(snapshot));
            recordSnapshot(snapshot.length());
            group.follower.setLeaderContactNs(Replica.NO_TIME);
            group.commitUpTo(snapshot.index());
            group.logInfo("installed a snapshot at index " + snapshot.index());
          }
        });
  }

  /** Moves the log to the end of {@code snapshot}, and returns the state machine's part of it. */
  private WireReader resetLog(Snapshot snapshot) {
    WireReader input = new WireReader(snapshot.data(), 0, snapshot.length());
    GroupMetadata.requireVersion("group snapshot", input.readByte(), FORMAT_VERSION);
    log.reset(new LogPosition(snapshot.term(), snapshot.index()), Configuration.read(input));
    appliedIndex = snapshot.index();
    return input;
  }

  /**
   * Sets the next snapshot's threshold. It grows with the state, which bounds the cost per logged
   * byte, and is random, so that a group's replicas reach it at different times.
   */
  private void recordSnapshot(int length) {
    snapshotBytes = length;
    bytesSinceSnapshot = 0;
    earliestSnapshotNs = context.loop.getNowNs() + SNAPSHOT_INTERVAL_NS_PER_BYTE * length;
    long minimumBytes = Math.max(context.limits.snapshotLogBytes(), 3L * length / 2);
    snapshotThresholdBytes = context.loop.getRandom().nextLong(minimumBytes, minimumBytes * 3 / 2);
  }
}
