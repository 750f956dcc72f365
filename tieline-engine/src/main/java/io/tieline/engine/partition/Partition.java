package io.tieline.engine.partition;

import io.tieline.engine.history.PartitionHistory;
import io.tieline.engine.history.ReadingHistory;
import io.tieline.engine.partition.change.EditScope;
import io.tieline.engine.partition.change.Verification;
import io.tieline.engine.partition.entry.EntryType;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.partition.replica.HistoryEntries;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.EditPreparation;
import io.tieline.engine.partition.state.SourceEditor;
import io.tieline.engine.recorder.Recorder;
import io.tieline.engine.recording.Recording;
import io.tieline.engine.rule.RuleContext;
import io.tieline.engine.rule.RuleEvaluator;
import io.tieline.engine.rule.book.RuleBook;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.link.HeldVersion;
import io.tieline.raft.Discontinuity;
import io.tieline.raft.Replica;
import io.tieline.raft.StateMachine;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.CatalogEdit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a data partition: the replicated state, and a {@link PartitionOwner} while the
 * replica leads an activated partition.
 */
final class Partition implements StateMachine, ApplicationRunner.Leadership, PartitionHistory.Host {
  final PendingCommands commands;
  final OwnerTimeEstimator ownerTime;
  final PartitionHistory history;
  final WriteFence fence;
  @Nullable Recorder recorder;

  private final PartitionHost host;
  private final EventLoop loop;
  private final Replica replica;
  private final PartitionState state;
  private final ApplicationRunner runner;
  private final HeldVersionReporter heldVersions;
  private final EpochGate epochGate;
  private boolean leading;
  private @Nullable PartitionOwner owner;
  private @Nullable RuleEvaluator rules;
  private boolean serving;

  /** The index of the activation that this leader has proposed and not yet applied; otherwise 0. */
  private long activationIndex;

  /** The scope of the edit whose activation this leader has proposed and not yet applied. */
  private EditScope pendingEdit = EditScope.NONE;

  private boolean lossEntryPending;
  private boolean deferredJumpPending;

  /** Whether this leader closed its owner for an activation, and so knows the owner time. */
  private boolean resuming;

  /** That owner and its rules, until their successors exist. */
  private @Nullable PartitionOwner closedOwner;

  private @Nullable RuleEvaluator closedRules;
  private @Nullable Recorder closedRecorder;

  Partition(PartitionHost host, EventLoop loop, Replica replica, PartitionState state) {
    this.host = host;
    this.loop = loop;
    this.replica = replica;
    this.state = state;
    commands = new PendingCommands(replica.getGroupId(), this::proposeSubmittedCommand);
    heldVersions = new HeldVersionReporter(loop, replica, state);
    ownerTime = new OwnerTimeEstimator(loop, replica);
    fence = new WriteFence(replica.getGroupId(), state.getChange(), host::getMap);
    epochGate = new EpochGate(loop, replica, state, host, command -> proposeCommand(command) >= 0);
    runner = new ApplicationRunner(host, loop, replica, state, this);
    history = host.getHistoryService().createHistory(replica, this);
  }

  ApplicationRunner getRunner() {
    return runner;
  }

  void reuseTables(PartitionState other) {
    state.reuseTables(other);
  }

  RuleBook getRules() {
    return state.getRules();
  }

  @Nullable RuleEvaluator findRuleEvaluator() {
    return rules;
  }

  Replica getReplica() {
    return replica;
  }

  @Nullable ActorGraph getGraph() {
    return state.getGraph();
  }

  /** Returns the owner once it has committed its first tick, otherwise null. */
  @Nullable PartitionOwner findOwner() {
    return serving ? owner : null;
  }

  /** Returns the owner once its first tick is in the log, so that batches share that commit. */
  @Nullable PartitionOwner findIngestTarget() {
    return owner != null && owner.proposeFirstTick() && !fence.refusesEvents() ? owner : null;
  }

  private long proposeSubmittedCommand(byte[] command) {
    // Successors take any command of a term as evidence that its owner time was logged.
    boolean timeLogged = owner == null || owner.proposeFirstTick();
    return leading && timeLogged && !runner.isBlocked() && epochGate.isOpen()
        ? proposeCommand(command)
        : -1;
  }

  @Override
  public long proposeHistoryEdit(CatalogEdit edit) {
    return serving
        ? proposeSubmittedCommand(
            edit.write(new WireWriter().writeByte(EntryType.HISTORY_EDIT.ordinal())).toByteArray())
        : -1;
  }

  @Override
  public long proposeImportProgress(byte[] progress) {
    return serving
        ? proposeSubmittedCommand(
            new WireWriter()
                .writeByte(EntryType.IMPORT_PROGRESS.ordinal())
                .writeRaw(progress, 0, progress.length)
                .toByteArray())
        : -1;
  }

  @Override
  public boolean isProvenOwner() {
    return serving && owner != null && owner.hasCurrentProof();
  }

  @Override
  public boolean hasSource(int handle) {
    ActorGraph graph = state.getGraph();
    return graph != null
        && handle < graph.getSources().getCount()
        && !graph.getSources().isRemoved(handle);
  }

  @Override
  public @Nullable ReadingHistory findReadingHistory() {
    ActorGraph graph = state.getGraph();
    return graph == null || isStopped() ? null : graph.getSources().getHistory();
  }

  @Override
  public @Nullable Recording findRecording() {
    ActorGraph graph = state.getGraph();
    return graph == null || isStopped() ? null : graph.getRecording();
  }

  private long proposeCommand(byte[] command) {
    return replica.propose(runner.versioned.stampCommand(command));
  }

  /** Implements {@link PartitionHost#writeCheckpoint}. */
  @Nullable PartitionState writeCheckpoint(long pendingSeedId, WireWriter output) {
    boolean current =
        pendingSeedId == 0
            ? isProvenOwner()
            : leading && state.getChange().getEpoch().pendingSeedId() == pendingSeedId;
    if (!current || !prepareSnapshot()) {
      return null;
    }
    writeSnapshot(output);
    return state;
  }

  @Nullable PartitionState writeAppliedState(WireWriter output) {
    if (runner.isBlocked() || !prepareSnapshot() || !runner.versioned.hasOriginalState()) {
      return null;
    }
    writeSnapshot(output);
    return state;
  }

  boolean isChanging() {
    return state.getChange().getStatus().isInProgress()
        || state.getChange().getVersions().abandonedVersion() > 0
        || fence.withholdsState();
  }

  boolean refusesEvents() {
    return fence.refusesEvents();
  }

  boolean withholdsState() {
    return fence.withholdsState();
  }

  @Nullable PartitionState findOwnedState() {
    return serving && !isStopped() ? state : null;
  }

  /**
   * Proposes the activation of the sealed edit. Unless it is in place, it changes the view indexes,
   * so all that uses those pauses until the owner has a successor.
   */
  void activateChange() {
    if (!serving || owner == null || pendingEdit != EditScope.NONE) {
      return;
    }
    byte[] command =
        HistoryEntries.encodeActivation(
            createDiscontinuity(), !state.getChange().listDiscardedActors().isEmpty());
    pendingEdit = replica.propose(command) < 0 ? EditScope.NONE : state.getChange().getEditScope();
    if (pendingEdit.affectsInputs()) {
      owner.onEditProposed();
    }
    if (pendingEdit == EditScope.REBUILD) {
      pauseViewReaders();
    }
  }

  private void pauseViewReaders() {
    closedRules = rules;
    closedRecorder = recorder;
    closeRuleEvaluator();
    closeRecorder();
  }

  private void onEditApplied() {
    EditScope scope = pendingEdit;
    pendingEdit = EditScope.NONE;
    ActorGraph graph = state.getGraph();
    if (owner != null
        && graph != null
        && (scope == EditScope.REBUILD || owner.getGraph() != graph)) {
      graph.setGuard(runner.guard);
      owner = owner.createSuccessor(graph, host.getRowTables());
      onProgress();
      host.notifyOwnershipListeners(replica.getGroupId());
    } else {
      if (owner != null && scope.affectsInputs()) {
        owner.onEditApplied();
      }
      if (recorder != null) {
        recorder.onEditApplied();
      }
      if (rules != null) {
        runner.guard.runTask(rules::onRulesChanged);
      }
    }
    if (leading) {
      host.notifyChangeListener();
    }
  }

  @Override
  public boolean proposeActivation(byte[] command) {
    long index = replica.propose(command);
    if (index >= 0) {
      activationIndex = index;
      resuming = true;
      closedOwner = owner;
      pauseViewReaders();
      closeOwner();
    }
    return index >= 0;
  }

  boolean reportHeldVersion(HeldVersion held) {
    return serving && heldVersions.reportVersion(held);
  }

  private Discontinuity createDiscontinuity() {
    return Discontinuity.create(loop.getRandom(), replica);
  }

  /** A follower promptly applies only what its node reports: actors, losses and the application. */
  @Override
  public boolean deferCommand(WireReader command) {
    EntryType type = EntryType.read(command);
    if (type.hasOwnerTime()) {
      ownerTime.recordEntry(type.skipToOwnerTime(command).readVarLong(), serving);
    } else if (type == EntryType.HISTORY_EDIT
        && history.onEditCommitted(CatalogEdit.read(command))) {
      return false;
    }
    return !isStopped()
        && (type.hasOwnerTime()
            || type == EntryType.CHANGE_STEP
            || (type == EntryType.CHANGE_ACTIVATION && replica.tryAwaitCheckpoint())
            || type == EntryType.HISTORY_EDIT
            || type == EntryType.IMPORT_PROGRESS
            || type == EntryType.RECORDING
            || RuleBook.isHoldEntry(type)
            || PartitionState.isRuleEntry(type))
        && runner.checkpoints.deferCommand();
  }

  @Override
  public long takeExtraWorkBytes() {
    ActorGraph graph = state.getGraph();
    return graph == null ? 0 : graph.takeExtraWorkBytes();
  }

  /** An activation exports the departing actors and can rebuild every view. */
  @Override
  public boolean needsOwnTask(WireReader command) {
    return EntryType.read(command) == EntryType.CHANGE_ACTIVATION;
  }

  @Override
  public boolean discardsData(WireReader command) {
    return HistoryEntries.discardsReadings(command);
  }

  @Override
  public void apply(long index, WireReader command) {
    EntryType type = command.readEnum(EntryType.VALUES);
    if (type == EntryType.HISTORY_EDIT) {
      history.prepareEdit(index, CatalogEdit.read(command.createDuplicate()));
    }
    String refusal = runner.versioned.applyEntry(type, index, command);
    if (isStopped()) {
      endOwnership(runner.describeProblem());
      return;
    }
    if (type == EntryType.CHECKPOINT_CHUNK) {
      return;
    }
    if (type == EntryType.APPLICATION_ACTIVATION) {
      runner.publishSettings();
      activationIndex = 0;
    }
    if (type == EntryType.CHANGE_ACTIVATION) {
      onEditApplied();
      return;
    }
    if (type == EntryType.HELD_VERSION || type == EntryType.DEFERRED_JUMP) {
      if (type == EntryType.HELD_VERSION) {
        heldVersions.endReport();
      } else {
        deferredJumpPending = false;
      }
      if (rules != null) {
        rules.onRulesChanged();
      }
      return;
    }
    if (type == EntryType.RECORDING) {
      commands.completeCommand(index, refusal);
      if (recorder != null) {
        recorder.onApplied(index);
      }
      return;
    }
    if (type == EntryType.IMPORT_PROGRESS) {
      history.onImportProgressApplied(index);
      return;
    }
    if (RuleBook.isHoldEntry(type) || type == EntryType.HISTORY_EDIT) {
      return;
    }
    lossEntryPending &= type != EntryType.VERIFICATION;
    if ((type == EntryType.CHANGE_STEP || type == EntryType.VERIFICATION) && leading) {
      host.notifyChangeListener();
    }
    if (type == EntryType.CHANGE_STEP && startEditPreparation(index, refusal)) {
      return;
    }
    boolean ruleEntry = PartitionState.isRuleEntry(type);
    if (rules != null && ruleEntry) {
      runner.guard.runTask(rules::onRulesChanged);
    } else if (rules != null) {
      rules.onEntryApplied();
    }
    if (ruleEntry || PartitionState.isAdministrativeCommand(type)) {
      commands.completeCommand(index, refusal);
      return;
    }
    if (owner != null) {
      owner.onApplied(index);
    }
  }

  /** The reply to an edit's last part waits, so that the next command finds the edit prepared. */
  private boolean startEditPreparation(long index, String refusal) {
    ActorGraph graph = state.getGraph();
    EditPreparation preparation = graph == null ? null : state.getChange().startPreparation(graph);
    if (preparation != null) {
      loop.runInBackground(preparation::runAhead, () -> commands.completeCommand(index, refusal));
    }
    return preparation != null;
  }

  @Override
  public boolean isStopped() {
    return runner.guard.hasFailed();
  }

  @Override
  public boolean canServeFromOwnState() {
    return !runner.isBlocked();
  }

  @Override
  public boolean allowsLocalSnapshot() {
    return runner.checkpoints.allowsLocalSnapshot();
  }

  @Override
  public boolean needsLog() {
    return history.needsLog();
  }

  @Override
  public boolean isCompact() {
    return history.isCompact();
  }

  @Override
  public boolean hasAllDataFiles(String voter) {
    return history.hasAllSegments(voter);
  }

  @Override
  public boolean isCopyingDataFiles(String voter) {
    return history.isCopyingSegments(voter);
  }

  @Override
  public boolean prepareSnapshot() {
    return runner.versioned.prepareSnapshot();
  }

  @Override
  public void writeSnapshot(WireWriter output) {
    runner.versioned.writeSnapshot(output);
  }

  @Override
  public Runnable createDecoder(long index, WireReader input) {
    return state.createDecoder(index, input);
  }

  @Override
  public void restoreSnapshot(long index, WireReader input) {
    restoreCheckpoint(index, input);
    ownerTime.recordSnapshot();
    history.onLogReplaced(!isStopped());
  }

  @Override
  public boolean prepareCheckpoint() {
    return serving && prepareSnapshot();
  }

  @Override
  public void restoreCheckpoint(long index, WireReader input) {
    runner.versioned.restoreSnapshot(index, input);
    runner.publishSettings();
  }

  @Override
  public void onDivergence(long index, int offset, int length) {
    if (!runner.isBlocked()) {
      runner.reportDivergence(index, offset, length);
    }
  }

  @Override
  public void applyDiscontinuity(long index, Discontinuity discontinuity) {
    runner.versioned.changeState(
        index,
        (target, graph) ->
            new HistoryEntries(graph, target.getChange())
                .applyDiscontinuity(index, discontinuity, target.getRules()));
  }

  @Override
  public void applyLoss(long index, long wallClockMs) {
    runner.versioned.changeState(
        index, (target, graph) -> graph.getHistory().recordLoss(wallClockMs));
  }

  @Override
  public void onHistoryReset(long index) {
    history.onLogReplaced(!isStopped());
    if (state.getGraph() != null) {
      Discontinuity discontinuity = createDiscontinuity();
      runner.versioned.changeState(
          index,
          (target, graph) -> {
            new HistoryEntries(graph, target.getChange())
                .applyForcedRecovery(index, discontinuity, 0);
            SourceEditor.holdSlowSources(graph, index, Long.MAX_VALUE);
            target.getRules().losses.forgetActions(index, graph, discontinuity.wallClockMs());
            target.getChange().requestVerification(Verification.RESTORED);
          });
    }
  }

  @Override
  public List<String> listDataFiles() {
    return history.listFileNames();
  }

  @Override
  public boolean isHandedOver(@Nullable WireReader unappliedCommand) {
    return epochGate.isHandedOver(unappliedCommand);
  }

  @Override
  public void prepareTakeover() {
    history.prepareLookups();
  }

  @Override
  public void onLeadershipGained() {
    // The epoch gate needs the entries that a stopped state has skipped.
    runner.versioned.recoverFromReference(host.getRequestedSettings());
    leading = true;
    history.onLeadershipGained();
    onProgress();
  }

  @Override
  public void onProgress() {
    ActorGraph graph = state.getGraph();
    if (isStopped()) {
      endOwnership(runner.describeProblem());
    }
    if (!leading || activationIndex != 0) {
      return;
    }
    if (!epochGate.prepareServing()) {
      resuming |= owner != null;
      closeOwner();
      return;
    }
    if (!(pendingEdit.affectsInputs() ? owner != null : runner.prepareServing()) || graph == null) {
      return;
    }
    if (owner == null) {
      graph.setGuard(runner.guard);
      owner =
          new PartitionOwner(
              loop,
              replica,
              graph,
              state.getChange(),
              host.getRowTables(),
              history,
              estimateElapsedMs(graph));
      if (closedOwner != null) {
        owner.continueFrom(closedOwner);
        closedOwner = null;
      } else if (host.tokenExchange != null && !graph.getFeeds().isEmpty()) {
        host.tokenExchange.fetchFormerRanges(replica, owner);
      }
    }
    owner.setWithheld(fence.withholdsState());
    owner.onProgress();
    history.onProgress();
    if (!owner.isReady()) {
      return;
    }
    if (!lossEntryPending && fence.hasUnloggedLoss()) {
      lossEntryPending = proposeCommand(Verification.BEHIND.encodeEntry()) >= 0;
    }
    proposeDeferredJump(graph);
    boolean wasServing = serving;
    serving = true;
    if (pendingEdit != EditScope.REBUILD) {
      updateRuleEvaluator(owner);
      updateRecorder(owner);
    }
    if (!wasServing) {
      host.notifyOwnershipListeners(replica.getGroupId());
    }
  }

  private void proposeDeferredJump(ActorGraph graph) {
    if (!deferredJumpPending
        && graph.getHistory().getDeferredVersion() > 0
        && new HistoryEntries(graph, state.getChange())
            .isDeferredJumpDue(replica.getMedianWallClockMs())) {
      deferredJumpPending =
          replica.propose(HistoryEntries.encodeDeferredJump(createDiscontinuity())) >= 0;
    }
  }

  private void updateRuleEvaluator(PartitionOwner readyOwner) {
    if (fence.withholdsState()) {
      closeRuleEvaluator();
    } else if (rules == null) {
      RuleContext context =
          new RuleContext(loop, replica, readyOwner, host::getScanService, host::getWebhookSender);
      runner.guard.runTask(() -> rules = new RuleEvaluator(context, state.getRules(), closedRules));
    }
    closedRules = null;
  }

  private void updateRecorder(PartitionOwner readyOwner) {
    if (fence.withholdsState()) {
      closeRecorder();
    } else if (recorder == null) {
      runner.guard.runTask(() ->
          recorder =
              new Recorder(
                  loop, replica, readyOwner, this::proposeSubmittedCommand, closedRecorder));
    }
    closedRecorder = null;
  }

  private void closeRecorder() {
    if (recorder != null) {
      recorder.close();
      recorder = null;
    }
  }

  long estimateElapsedMs(ActorGraph graph) {
    return estimateElapsedMs(graph, graph.getSettings());
  }

  @Override
  public long estimateElapsedMs(ActorGraph graph, ClusterSettings settings) {
    return ownerTime.estimateElapsedMs(graph, settings, resuming || serving);
  }

  private void closeRuleEvaluator() {
    if (rules != null) {
      rules.close();
      rules = null;
    }
  }

  private void closeOwner() {
    closeRecorder();
    closeRuleEvaluator();
    PartitionOwner formerOwner = owner;
    owner = null;
    if (serving) {
      serving = false;
      host.notifyOwnershipListeners(replica.getGroupId());
    }
    if (formerOwner != null) {
      if (host.tokenExchange != null) {
        host.tokenExchange.recordFormerOwner(replica.getGroupId(), formerOwner);
      }
      formerOwner.close();
    }
  }

  @Override
  public void onLeadershipLost() {
    leading = false;
    history.onLeadershipLost();
    runner.closeActivator();
    epochGate.onLeadershipLost();
    endOwnership("this node no longer owns partition " + replica.getGroupId());
  }

  private void endOwnership(String reason) {
    activationIndex = 0;
    resuming = false;
    pendingEdit = EditScope.NONE;
    lossEntryPending = false;
    deferredJumpPending = false;
    heldVersions.endReport();
    closedOwner = null;
    closedRules = null;
    closedRecorder = null;
    closeOwner();
    commands.failCommands(reason);
  }

  @Override
  public void onRemoved() {
    onLeadershipLost();
    history.onRemoved();
    host.removePartition(this);
  }
}
