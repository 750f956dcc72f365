package io.tieline.engine.partition.replica;

import io.tieline.api.Application;
import io.tieline.engine.partition.entry.EntryType;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.ApplicationActivation;
import io.tieline.engine.partition.state.FailureGuard;
import io.tieline.engine.partition.state.FormerSettings;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies the log to a {@link PartitionState}, and tracks which version of the application computed
 * that state.
 *
 * <p>The log names the active version. A replica whose node has another version still applies the
 * entries, and is then <i>divergent</i>: its rows may differ from those that readers hold under the
 * same versions, so it must not serve them. To serve, a leader logs its own state as a checkpoint
 * and activates its version. Every replica then continues from that checkpoint in a new version
 * history, also one that an exception had stopped.
 *
 * <p>If the node has archived the active version, a {@link ReferenceState} applies the entries with
 * that code too. Checkpoints and snapshots then come from it, so each entry keeps its effect.
 */
public final class VersionedState {
  private final PartitionState state;
  private final FailureGuard guard;
  private final String nodeVersion;
  private final ApplicationArchive archive;
  private final BiConsumer<String, Throwable> archiveFailureListener;
  private @Nullable ReferenceState reference;

  /** Empty in the data of release 0.1.0, and before the partition is defined. */
  private String activeVersion = "";

  private long settingsRevision;
  private boolean divergent;
  private WireWriter checkpoint = new WireWriter(0);
  private long appliedIndex;

  /** The result of {@link #exportCheckpoint}, until the next entry. */
  private @Nullable WireWriter exportedCheckpoint;

  /**
   * The index of the last {@link #recoverFromReference} under the active version; negative if none.
   */
  private long recoveryIndex = -1;

  /** Whether another version than the active one has applied an event to this state. */
  private boolean eventsReplayed;

  private boolean replayAccepted;

  /** Whether the active version threw at an entry, so that no later event has had an effect. */
  private boolean activeVersionFailed;

  private boolean skippedTopology;
  private String refusal = "";

  /** {@code archiveFailureListener} gets the version and the exception of archived code. */
  public VersionedState(
      PartitionState state,
      FailureGuard guard,
      String nodeVersion,
      ApplicationArchive archive,
      BiConsumer<String, Throwable> archiveFailureListener) {
    if (nodeVersion.isEmpty()) {
      throw new IllegalArgumentException("Application.getVersion must not return an empty string");
    }
    this.state = state;
    this.guard = guard;
    this.nodeVersion = nodeVersion;
    this.archive = archive;
    this.archiveFailureListener = archiveFailureListener;
  }

  public String getNodeVersion() {
    return nodeVersion;
  }

  public String getActiveVersion() {
    return activeVersion;
  }

  public long getSettingsRevision() {
    return settingsRevision;
  }

  public FormerSettings getFormerSettings() {
    return state.formerSettings;
  }

  /** Returns whether a leader must log a checkpoint before it serves. */
  public boolean needsCheckpoint() {
    ActorGraph graph = state.getGraph();
    return graph != null
        && (divergent
            || !nodeVersion.equals(activeVersion)
            || !graph.types.matchesLoggedSettings());
  }

  /** Returns whether the node has the active version, but another one computed this state. */
  public boolean hasWithdrawnState() {
    return divergent && nodeVersion.equals(activeVersion);
  }

  /** Returns whether the state of a checkpoint would give each entry its original effect. */
  public boolean hasOriginalState() {
    VersionedState source = getCheckpointSource();
    return source.state.getGraph() != null
        && !source.divergent
        && !source.hasFailed()
        && !hasFailed();
  }

  /**
   * Returns whether a checkpoint of this state, on a node that runs {@code application}, may give
   * an acknowledged event another effect.
   */
  public boolean mayChangeEffects(Application application) {
    return !hasOriginalState()
        && eventsReplayed
        && !activeVersionFailed
        && !application.appliesEventsLike(activeVersion);
  }

  /** Returns whether a checkpoint may have another version's effect of an event, or lack one. */
  public boolean hasReinterpretedEvents() {
    return !hasOriginalState()
        && (eventsReplayed || replayAccepted || activeVersionFailed || hasFailed());
  }

  /** Records an operator's consent to the effects that this version has given the events so far. */
  public void acceptReplay() {
    replayAccepted |= eventsReplayed;
    eventsReplayed = false;
  }

  private VersionedState getCheckpointSource() {
    return reference == null ? this : reference.getState();
  }

  boolean hasFailed() {
    return guard.hasFailed();
  }

  /** Returns false if a failure may have kept an actor from being added or removed. */
  public boolean hasCurrentTopology() {
    return !skippedTopology;
  }

  /**
   * Returns an administrator's command as it is logged: a definition's activation gets this node's
   * version.
   */
  public byte[] stampCommand(byte[] command) {
    return stampCommand(command, nodeVersion);
  }

  /** Appends {@code version} to a definition's activation. Only its first version is read. */
  public static byte[] stampCommand(byte[] command, String version) {
    return command[0] != EntryType.TOPOLOGY_ACTIVATION.ordinal()
        ? command
        : new WireWriter().writeRaw(command, 0, command.length).writeString(version).toByteArray();
  }

  /** Encodes {@code length} bytes of a checkpoint, from {@code offset} on. */
  public static byte[] encodeCheckpointChunk(WireWriter snapshot, int offset, int length) {
    return new WireWriter(length + 16)
        .writeByte(EntryType.CHECKPOINT_CHUNK.ordinal())
        .writeVarLong(offset)
        .writeRaw(snapshot.getArray(), offset, length)
        .toByteArray();
  }

  /** Like {@link PartitionState#applyEntry}, but an exception goes to the guard. */
  public String applyEntry(EntryType type, long index, WireReader input) {
    appliedIndex = index;
    exportedCheckpoint = null;
    if (type == EntryType.TOPOLOGY_ACTIVATION && state.getGraph() == null && !hasFailed()) {
      startReference(
          PartitionState.readDefiningVersion(input.createDuplicate()), index, this::encodeSnapshot);
    }
    if (type == EntryType.APPLICATION_ACTIVATION) {
      ApplicationActivation activation = ApplicationActivation.read(input.createDuplicate());
      if (hasStagedCheckpoint(activation)) {
        startReference(activation.version(), index, this::encodeStagedCheckpoint);
      }
    }
    if (reference == null) {
      applyOwnEntry(type, index, input);
    } else {
      byte[] entry = input.readRaw(input.getRemaining());
      applyUpdate(
          index, entry.length, target -> target.applyOwnEntry(type, index, new WireReader(entry)));
    }
    if (reference != null && reference.getState().state.getGraph() == null) {
      // The active version refused the definition, so it has computed nothing.
      reference = null;
    }
    return refusal;
  }

  /** Applies a change at {@code index} that is not a command, if the partition is defined. */
  public void changeState(long index, BiConsumer<PartitionState, ActorGraph> change) {
    appliedIndex = Math.max(appliedIndex, index);
    applyUpdate(
        index,
        0,
        target -> {
          ActorGraph graph = target.state.getGraph();
          if (graph != null) {
            target.guard.runTask(() -> change.accept(target.state, graph));
          }
        });
  }

  private void applyUpdate(long index, int byteCount, Consumer<VersionedState> action) {
    action.accept(this);
    if (reference != null
        && !reference.applyUpdate(new ReferenceState.Update(index, action), byteCount)) {
      continueFromFailedReference(reference);
    }
  }

  private void startReference(String version, long index, Supplier<byte[]> snapshot) {
    Application application = version.equals(nodeVersion) ? null : archive.findVersion(version);
    reference =
        application == null
            ? null
            : new ReferenceState(
                application,
                version,
                index,
                snapshot.get(),
                task -> archive.runTask(application, task),
                failure -> archiveFailureListener.accept(version, failure));
  }

  /** No replica can have a result of the active version from the failing entry on. */
  private void continueFromFailedReference(ReferenceState failed) {
    reference = null;
    activeVersionFailed = !failed.lacksCode();
    ReferenceState.Replay replay = failed.rewindToFailure();
    restoreOwnSnapshot(replay.index(), new WireReader(replay.snapshot()));
    replay.updates().forEach(update -> update.action().accept(this));
  }

  /**
   * Replaces a failed state with that of the active version, if the node has it. An activation
   * discards the failed state, so the node's version need not be able to apply the earlier entries.
   * It must accept the definition's actors.
   */
  public void recoverFromReference(Map<String, String> requestedSettings) {
    if (!hasFailed()
        || reference == null
        || state.hasRefusedActors()
        || (recoveryIndex == appliedIndex && requestedSettings.equals(state.fallbackSettings))) {
      return;
    }
    recoveryIndex = appliedIndex;
    state.fallbackSettings = requestedSettings;
    if (reference.getState().prepareSnapshot()) {
      restoreOwnSnapshot(appliedIndex, new WireReader(encodeSnapshot()));
    } else {
      continueFromFailedReference(reference);
    }
  }

  /**
   * Returns whether {@link #recoverFromReference} has replaced a state under the active version.
   */
  public boolean hasRecoveredState() {
    return recoveryIndex >= 0 && needsCheckpoint();
  }

  private void applyOwnEntry(EntryType type, long index, WireReader input) {
    if (type == EntryType.CHECKPOINT_CHUNK) {
      stageChunk(input);
    } else if (type == EntryType.APPLICATION_ACTIVATION) {
      applyActivation(index, ApplicationActivation.read(input));
    } else if (!guard.runTask(() -> applyToState(type, index, input))) {
      skippedTopology |= type == EntryType.CHANGE_STEP || type == EntryType.CHANGE_ACTIVATION;
    }
  }

  private void applyToState(EntryType type, long index, WireReader input) {
    boolean defined = state.getGraph() != null;
    if (!defined && type.hasOwnerTime()) {
      throw new IllegalStateException("the application refused the logged definition: " + refusal);
    }
    long eventCount = countEvents();
    refusal = state.applyEntry(type, index, input);
    eventsReplayed |= divergent && countEvents() > eventCount;
    ActorGraph graph = state.getGraph();
    if (graph != null && !defined) {
      activeVersion = state.definingVersion;
      divergent = needsCheckpoint();
    }
  }

  private long countEvents() {
    ActorGraph graph = state.getGraph();
    return graph == null ? 0 : graph.getEventApplier().getTotalEventCount();
  }

  private void stageChunk(WireReader input) {
    int offset = input.readVarInt();
    if (offset == 0) {
      checkpoint.reset();
    }
    if (offset == checkpoint.getLength()) {
      checkpoint.writeRaw(input.getArray(), input.getPosition(), input.getRemaining());
    }
  }

  /**
   * Chunks are missing only after a snapshot that failed to load, and the guard has that failure.
   */
  private boolean hasStagedCheckpoint(ApplicationActivation activation) {
    return activation.checkpointBytes() > 0
        && activation.checkpointBytes() == checkpoint.getLength();
  }

  private void applyActivation(long index, ApplicationActivation activation) {
    boolean replacesState = hasStagedCheckpoint(activation);
    WireReader staged = new WireReader(checkpoint.getArray(), 0, checkpoint.getLength());
    checkpoint = new WireWriter(0);
    activeVersion = activation.version();
    settingsRevision = activation.settingsRevision();
    if (replacesState) {
      divergent = false;
      recoveryIndex = -1;
      eventsReplayed = false;
      replayAccepted = false;
      activeVersionFailed = false;
      state.fallbackSettings =
          nodeVersion.equals(activeVersion)
              ? activation.settings().applicationSettings()
              : Map.of();
      replaceState(() -> state.restoreSnapshot(index, staged));
    }
    guard.runTask(() -> state.activateApplication(index, activation));
    divergent = needsCheckpoint();
  }

  private void replaceState(Runnable loader) {
    guard.clearFailure();
    skippedTopology = !guard.runTask(loader);
  }

  /** Runs the application code that a snapshot needs, and returns whether the state is valid. */
  public boolean prepareSnapshot() {
    if (reference != null && !reference.getState().prepareSnapshot()) {
      continueFromFailedReference(reference);
    }
    return guard.runTask(() -> {
      ActorGraph graph = state.getGraph();
      if (graph != null) {
        graph.publishViews();
      }
    });
  }

  /** Writes the checkpoint of an activation. Call {@link #prepareSnapshot} first. */
  public void writeCheckpoint(WireWriter output) {
    getCheckpointSource().state.writeSnapshot(output);
  }

  /**
   * Returns the original state as a checkpoint; null unless it includes the entry {@code minIndex}.
   */
  public @Nullable WireWriter exportCheckpoint(long minIndex) {
    if (appliedIndex < minIndex || !prepareSnapshot() || !hasOriginalState()) {
      return null;
    }
    if (exportedCheckpoint == null) {
      exportedCheckpoint = new WireWriter();
      writeCheckpoint(exportedCheckpoint);
    }
    return exportedCheckpoint;
  }

  /** Returns the last result of {@link #exportCheckpoint}, unless an entry has followed it. */
  public @Nullable WireWriter findExportedCheckpoint() {
    return exportedCheckpoint;
  }

  public void writeSnapshot(WireWriter output) {
    writeCheckpoint(output);
    getCheckpointSource().writeVersionFields(output);
  }

  byte[] encodeSnapshot() {
    WireWriter output = new WireWriter();
    writeSnapshot(output);
    return output.toByteArray();
  }

  /** Returns a snapshot that has no state but the staged checkpoint. */
  private byte[] encodeStagedCheckpoint() {
    WireWriter output = new WireWriter();
    state.createEmptyState().writeSnapshot(output);
    writeVersionFields(output);
    return output.toByteArray();
  }

  private void writeVersionFields(WireWriter output) {
    output.writeString(activeVersion).writeVarLong(settingsRevision).writeBoolean(divergent);
    output
        .writeVarLong(checkpoint.getLength())
        .writeRaw(checkpoint.getArray(), 0, checkpoint.getLength());
  }

  public void restoreSnapshot(long index, WireReader input) {
    appliedIndex = index;
    exportedCheckpoint = null;
    activeVersionFailed = false;
    WireReader snapshot = input.createDuplicate();
    restoreOwnSnapshot(index, input);
    startReference(activeVersion, index, () -> snapshot.readRaw(snapshot.getRemaining()));
  }

  private void restoreOwnSnapshot(long index, WireReader input) {
    checkpoint = new WireWriter(0);
    replaceState(() -> {
      state.restoreSnapshot(index, input);
      // A snapshot of format version 1 ends here.
      if (input.hasRemaining()) {
        activeVersion = input.readString();
        settingsRevision = input.readVarLong();
        divergent = input.readBoolean();
        eventsReplayed = divergent;
        int length = input.readVarInt();
        checkpoint.writeRaw(input.getArray(), input.skipBytes(length), length);
      }
      divergent = needsCheckpoint();
      if (divergent) {
        Objects.requireNonNull(state.getGraph()).adaptRows();
      }
    });
  }
}
