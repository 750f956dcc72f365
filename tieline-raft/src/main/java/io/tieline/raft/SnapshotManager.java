package io.tieline.raft;

import io.tieline.raft.storage.LogEntry;
import io.tieline.raft.storage.Snapshot;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Saves a replica's snapshots, which free its log on disk, and installs those of its leader. */
final class SnapshotManager {
  private static final int FORMAT_VERSION = 1;

  /** A snapshot of 2 MB is due at most every 30 s, which bounds its share of the CPU. */
  private static final long INTERVAL_NS_PER_BYTE = 15_000;

  /** At this multiple of its threshold, the log is too long and that interval ends. */
  private static final int MAX_THRESHOLD_FACTOR = 8;

  private static final long MAX_STOPPED_LOG_BYTES = 64 << 20;

  private final RaftGroup group;
  private final HostContext context;
  private final GroupLog log;
  private final LogApplier applier;

  /** The state in the snapshot on disk, until the state machine exists. */
  private @Nullable WireReader recoveredState;

  private long bytesSinceSnapshot;
  private int replacementCount;
  private long thresholdBytes;
  private long earliestSnapshotNs;
  private boolean saving;
  private boolean installing;

  SnapshotManager(RaftGroup group, @Nullable Snapshot recovered) {
    this.group = group;
    context = group.context;
    log = group.log;
    applier = group.applier;
    if (recovered != null) {
      recoveredState = resetLog(recovered);
    }
    recordSnapshot(recovered == null ? 0 : recovered.length());
  }

  /**
   * The {@code LogCompactor} of recovery. A checkpoint holds only committed state, so it is a valid
   * snapshot even if its own chunks are not committed.
   */
  static @Nullable Snapshot findLoggedSnapshot(
      @Nullable Snapshot previous, List<LogEntry> entries) {
    Checkpoint checkpoint = Checkpoint.findCompleted(entries);
    if (checkpoint == null) {
      return null;
    }
    Configuration configuration =
        previous == null ? Configuration.NONE : readHeader(new WireReader(previous.data()));
    for (LogEntry entry : entries) {
      if (entry.kind() == GroupLog.CONFIGURATION && entry.index() <= checkpoint.index()) {
        configuration = Configuration.read(entry.openPayload());
      }
    }
    LongFunction<LogEntry> log = index -> entries.get((int) (index - entries.getFirst().index()));
    WireWriter output = new WireWriter(checkpoint.length() + 1024);
    configuration.write(output.writeByte(FORMAT_VERSION));
    checkpoint.copyState(log, output);
    return new Snapshot(
        checkpoint.index(),
        log.apply(checkpoint.index()).term(),
        output.getArray(),
        output.getLength());
  }

  static Configuration readHeader(WireReader input) {
    GroupMetadata.requireVersion("group snapshot", input.readByte(), FORMAT_VERSION);
    return Configuration.read(input);
  }

  /** Returns the part of {@link #restoreRecoveredState} that can run beside other groups'. */
  Runnable createRecoveryDecoder() {
    return recoveredState == null
        ? () -> {}
        : applier
            .getStateMachine()
            .createDecoder(applier.getAppliedIndex(), recoveredState.createDuplicate());
  }

  void restoreRecoveredState() {
    if (recoveredState != null) {
      applier.getStateMachine().restoreSnapshot(applier.getAppliedIndex(), recoveredState);
      recoveredState = null;
    }
  }

  void addLogBytes(long byteCount) {
    bytesSinceSnapshot += byteCount;
  }

  long getBytesSinceSnapshot() {
    return bytesSinceSnapshot;
  }

  boolean isSaving() {
    return saving;
  }

  boolean isInstalling() {
    return installing;
  }

  boolean needsSnapshot() {
    return isDue()
        && (applier.findRestorePoint() != null || applier.getStateMachine().allowsLocalSnapshot());
  }

  private boolean isDue() {
    if (installing
        || bytesSinceSnapshot == 0
        || !hasRecentState()
        || applier.getStateMachine().needsLog()
        || applier.getStateMachine().isStopped()) {
      return false;
    }
    return bytesSinceSnapshot >= MAX_THRESHOLD_FACTOR * thresholdBytes
        || ((context.loop.getNowNs() >= earliestSnapshotNs || context.store.exceedsSizeLimit())
            && (bytesSinceSnapshot >= thresholdBytes
                || context.store.needsSnapshot(group.getGroupId())));
  }

  /** Returns whether a snapshot without a replay would free at least half of the log. */
  private boolean hasRecentState() {
    return applier.getReplayBytes() <= bytesSinceSnapshot / 2;
  }

  /**
   * Returns whether a stopped state machine has so much log that the replica must accept no more.
   */
  boolean isLogFull() {
    return bytesSinceSnapshot > MAX_STOPPED_LOG_BYTES + MAX_THRESHOLD_FACTOR * thresholdBytes
        && applier.getStateMachine().isStopped();
  }

  void saveSnapshot() {
    saving = true;
    long[] coveredBytes = new long[1];
    requestSnapshot(
        () -> coveredBytes[0] = bytesSinceSnapshot - applier.getReplayBytes(),
        snapshot -> {
          if (snapshot == null || applier.getStateMachine().needsLog()) {
            saving = false;
            return;
          }
          long remainingBytes = bytesSinceSnapshot - coveredBytes[0];
          recordSnapshot(snapshot.length());
          bytesSinceSnapshot = remainingBytes;
          context.store.saveSnapshot(group.getGroupId(), snapshot, () -> saving = false);
        });
  }

  /**
   * Runs {@code captureListener} later, and takes the state at {@link LogApplier#getResumeIndex} at
   * that time. {@code callback} gets null if the replica has no valid state, or if its log is
   * replaced meanwhile.
   */
  void requestSnapshot(Runnable captureListener, Consumer<@Nullable Snapshot> callback) {
    int expectedCount = replacementCount;
    BooleanSupplier logCheck =
        () -> replacementCount == expectedCount && !installing && !group.isStopped();
    context.encoder.encodeState(output -> {
      if (!logCheck.getAsBoolean() || !prepareSnapshot()) {
        callback.accept(null);
        return null;
      }
      captureListener.run();
      LogPosition position = log.getPosition(applier.getResumeIndex());
      writeSnapshot(log.getConfigurationAt(position.index()), output);
      // The last section sees all bytes, so the worker also allocates the snapshot.
      byte[][] data = new byte[1][];
      output.writeLater(encoded -> data[0] = encoded.toByteArray());
      return capture ->
          callback.accept(logCheck.getAsBoolean() ? toSnapshot(position, data[0]) : null);
    });
  }

  private Snapshot toSnapshot(LogPosition position, byte[] data) {
    return new Snapshot(position.index(), position.term(), data, data.length);
  }

  /** Precedes {@link #createSnapshot}. Returns false if the replica has no valid state. */
  boolean prepareSnapshot() {
    return applier.findRestorePoint() != null || applier.getStateMachine().prepareSnapshot();
  }

  /**
   * Returns the state at {@link LogApplier#getResumeIndex} as a snapshot at {@code position}, at
   * once.
   */
  Snapshot createSnapshot(LogPosition position, Configuration configuration) {
    WireWriter output = new WireWriter();
    writeSnapshot(configuration, output);
    return toSnapshot(position, output.toByteArray());
  }

  private void writeSnapshot(Configuration configuration, WireWriter output) {
    configuration.write(output.writeByte(FORMAT_VERSION));
    Checkpoint restorePoint = applier.findRestorePoint();
    if (restorePoint != null) {
      restorePoint.copyState(log::getEntry, output);
    } else {
      applier.getStateMachine().writeSnapshot(output);
    }
  }

  /**
   * Replaces the log and the state with {@code seed}, a state; an empty one stands for the initial
   * state.
   */
  void installSeed(
      LogPosition position, Configuration configuration, byte[] seed, Runnable callback) {
    WireWriter output = new WireWriter(seed.length + 1024);
    configuration.write(output.writeByte(FORMAT_VERSION));
    output.writeRaw(seed, 0, seed.length);
    replaceLog(
        seed.length == 0
            ? createSnapshot(position, configuration)
            : new Snapshot(
                position.index(), position.term(), output.getArray(), output.getLength()),
        state -> {
          applier.getStateMachine().restoreSnapshot(position.index(), state);
          callback.run();
        });
  }

  /**
   * Makes {@code snapshot} durable, then replaces the log and the state with it. Its last command
   * was written at {@code commandNs}.
   */
  void installSnapshot(Snapshot snapshot, long commandNs) {
    replaceLog(
        snapshot,
        state -> {
          applier.getStateMachine().restoreSnapshot(snapshot.index(), state);
          group.follower.setLeaderContactNs(commandNs);
        });
  }

  /**
   * Makes {@code snapshot} durable, replaces the log with it, and passes the state machine's part
   * of it to {@code callback}.
   */
  private void replaceLog(Snapshot snapshot, Consumer<WireReader> callback) {
    installing = true;
    context.store.saveSnapshot(
        group.getGroupId(),
        snapshot,
        () -> {
          WireReader state = new WireReader(snapshot.data(), 0, snapshot.length());
          readHeader(state);
          context.loop.runInBackground(
              applier.getStateMachine().createDecoder(snapshot.index(), state),
              () -> finishInstallation(snapshot, callback));
        });
  }

  /**
   * Replaces the log with {@code snapshot} of the applied state, in one write with {@code
   * metadata}.
   */
  void replaceLogAndMetadata(Snapshot snapshot, GroupMetadata metadata, Runnable callback) {
    installing = true;
    context.store.saveSnapshotWithMetadata(
        group.getGroupId(),
        snapshot,
        metadata.encode(),
        () ->
            finishInstallation(
                snapshot,
                state -> {
                  group.saveMetadata(metadata);
                  callback.run();
                }));
  }

  private void finishInstallation(Snapshot snapshot, Consumer<WireReader> callback) {
    installing = false;
    if (!group.isStopped()) {
      group.follower.setLeaderContactNs(Replica.NO_TIME);
      callback.accept(resetLog(snapshot));
      recordSnapshot(snapshot.length());
      group.commitUpTo(snapshot.index());
      group.logInfo("installed a snapshot at index " + snapshot.index());
    }
  }

  /** Moves the log to the end of {@code snapshot}, and returns the state machine's part of it. */
  private WireReader resetLog(Snapshot snapshot) {
    replacementCount++;
    WireReader input = new WireReader(snapshot.data(), 0, snapshot.length());
    log.reset(new LogPosition(snapshot.term(), snapshot.index()), readHeader(input));
    applier.resetTo(snapshot.index(), snapshot.length());
    return input;
  }

  /**
   * Sets the next snapshot's threshold. It grows with the state, which bounds the cost per logged
   * byte, and is random, so that a group's replicas reach it at different times.
   */
  private void recordSnapshot(int length) {

    bytesSinceSnapshot = applier.getReplayBytes();
    earliestSnapshotNs = context.loop.getNowNs() + INTERVAL_NS_PER_BYTE * length;
    long minimumBytes = Math.max(context.limits.snapshotLogBytes(), 4L * length);
    thresholdBytes = context.loop.getRandom().nextLong(minimumBytes, minimumBytes * 3 / 2);
  }
}
