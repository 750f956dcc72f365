package io.tieline.engine.rule;

import io.tieline.api.ActorType;
import io.tieline.api.CarriedField;
import io.tieline.api.SourceType;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.rule.Decision.Evidence;
import io.tieline.engine.rule.RuleStatus.Phase;
import io.tieline.engine.rule.RuleStatus.Reason;
import io.tieline.engine.rule.ScanSubtractor.ScanResult;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.link.ClockDrift;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.RowLayout;
import io.tieline.protocol.link.RowTable;
import io.tieline.protocol.link.ViewStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates one revision of one rule at one owner.
 *
 * <p>A hold ends when the view's proof, not the clock, has passed its end. A scan must then confirm
 * it, and the proof must pass the end of that scan, because the readings that confirm a hold can
 * also end the condition. A scan also follows each change of the held sources during a hold.
 *
 * <p>A hold of 0 ms needs no confirming readings, but also a scan: a row does not show old values.
 */
final class RuleWatch {
  /** Bounds the audit records of a rule that is blocked intermittently. */
  private static final long MIN_BLOCKED_INTERVAL_MS = 5_000;

  /** The silence timeout divided by this is a sample's length and the least time between scans. */
  private static final int SAMPLE_COUNT = 60;

  /** Limits the rate of scans of a large view, up to {@link #MAX_SCAN_INTERVAL_MS}. */
  private static final int SCANNED_SOURCES_PER_MS = 1_000;

  private static final long MAX_SCAN_INTERVAL_MS = 1_000;
  private static final long NEVER = Long.MAX_VALUE;

  final RuleState state;
  final long revision;
  private final RuleContext context;
  private final ClusterSettings settings;
  private final ScanSubtractor subtractor;
  private final RowTable table;
  private final int slot;
  private final Condition shedCondition;
  private final Condition restoreCondition;

  /** The watched field, if it is a carried field of a source. */
  private final List<CarriedField> carriedFields;

  private final long holdMs;
  private final long sampleMs;
  private final long[] row = new long[RowLayout.MAX_LENGTH];
  private HeldDeltas shedDeltas = new HeldDeltas();
  private HeldDeltas restoreDeltas = new HeldDeltas();
  private Proof proof = Proof.NONE;
  private Freshness freshness = Freshness.NO_COPY;
  private Action action = Action.NONE;
  private @Nullable Hold hold;
  private Reason blockReason = Reason.NONE;
  private Phase phase = Phase.IDLE;
  private long phaseStartMs;
  private boolean finished;

  /**
   * Whether the owner withholds a row of mixed topology, so that {@link #row} is the one before.
   */
  private boolean withheld;

  private boolean blockRecorded;
  private long nextBlockRecordMs;

  /** The held count, favoring held sum and weight margin of the last version in the hold. */
  private long heldCount = -1;

  private long heldValue;
  private long weightMargin;

  /** The topology version of the last version in the hold; 0 if this process has seen none. */
  private long topologyVersion;

  /** The changes of the held sources that no scan has covered. */
  private @Nullable HeldChange heldChange;

  private boolean scanning;
  private boolean scanFailed;

  /** Whether the hold has had no scan yet, or its last one found old values. */
  private boolean mayHaveOldValues = true;

  private boolean needsOldValues;
  private boolean needsUnverifiedValues;
  private long nextScanMs;
  private long nextRecordingRequestMs;

  /** When a scan that confirmed the hold ended, on the monotonic clock. */
  private long confirmedNs = NEVER;

  private FrozenValues confirmingValues = new FrozenValues();
  private long confirmingScanMs;

  /** {@code predecessor} evaluated the rule in this process until a topology edit. */
  RuleWatch(RuleContext context, RuleState state, @Nullable RuleWatch predecessor) {
    this.context = context;
    this.state = state;
    revision = state.revision;
    ActorGraph graph = context.owner().getGraph();
    settings = graph.getSettings();
    subtractor = new ScanSubtractor(settings);
    table = context.owner().getTable();
    slot = table.acquire(state.rule.view());
    ActorType type = graph.getType(settings.findTypeIndex(state.rule.view().type()));
    shedCondition = Condition.create(state.rule, Action.SHED, type);
    restoreCondition = Condition.create(state.rule, Action.RESTORE, type);
    carriedFields =
        type instanceof SourceType source
            ? source.getCarriedFields().stream()
                .filter(carried -> carried.field() == shedCondition.field())
                .toList()
            : List.of();
    holdMs = ClockDrift.getUpperBound(state.rule.holdMs());
    sampleMs = Math.ceilDiv(settings.silentAfterMs(), SAMPLE_COUNT);
    phaseStartMs = context.owner().getTimeMs();
    if (predecessor != null && predecessor.revision == revision) {
      proof = predecessor.proof;
      System.arraycopy(predecessor.row, 0, row, 0, row.length);
      hold = predecessor.hold;
      shedDeltas = predecessor.shedDeltas;
      restoreDeltas = predecessor.restoreDeltas;
      phase = predecessor.phase;
      phaseStartMs = predecessor.phaseStartMs;
      blockRecorded = predecessor.blockRecorded;
      heldChange = predecessor.heldChange;
      needsOldValues = predecessor.needsOldValues;
      weightMargin = predecessor.weightMargin;
      topologyVersion = predecessor.topologyVersion;
    } else if (state.hold != null) {
      hold = state.hold.createCopy();
    }
    // A lower timeout dates sources as held at times at which the samples count them as live.
    if (hold != null
        && hold.subtractedSources != null
        && hold.subtractedSources.silentAfterMs() > settings.silentAfterMs()) {
      hold = null;
    }
  }

  @Nullable Hold getHold() {
    return hold;
  }

  /** Returns the hold for the next owner; null if the next scan would restart it. */
  @Nullable Hold getResumableHold() {
    return needsOldValues ? null : hold;
  }

  void close() {
    finished = true;
    table.release(slot);
  }

  private Condition getCondition(Action conditionAction) {
    return conditionAction == Action.SHED ? shedCondition : restoreCondition;
  }

  /** Reads the view, and starts, continues, pauses or ends the hold. Call it for each version. */
  void observeRow() {
    long nowMs = context.owner().getTimeMs();
    long nowNs = context.loop().getNowNs();
    // The previous proof may have expired unobserved, while this process was paused.
    if (hold != null && Freshness.computeAgeMs(proof.timeNs(), nowNs) > settings.staleAfterMs()) {
      hold.startPause(nowMs);
    }
    withheld = proof.hasTime() && table.getState(slot) == RowTable.State.PENDING;
    if (!withheld) {
      table.readRow(slot, row);
      // Like a reader, the rule keeps its proof while the owner after an edit has none.
      proof = table.getProof(table.getProofGroup(slot)).retainTimes(proof);
    }
    // A delta must outlast every scan that reports its sources with their ages.
    long deltaRetentionMs = SourceScan.getRetentionMs(settings) + SourceScan.MAX_DELAY_MS;
    shedDeltas.recordRow(shedCondition, row, nowMs, deltaRetentionMs);
    restoreDeltas.recordRow(restoreCondition, row, nowMs, deltaRetentionMs);
    freshness =
        Freshness.compute(
            row, proof, nowNs, context.loop().getWallClockMs(), settings.staleAfterMs());
    selectAction();
    if (hold != null && freshness.status() == ViewStatus.STALE) {
      hold.startPause(nowMs - Math.clamp(freshness.ageMs(), 0, (long) settings.staleAfterMs()));
    }
    // A row of mixed topology may count a source twice or not at all, so it ends no hold.
    if (hold != null
        && (hold.exceedsPauseLimit(nowMs)
            || (hold.action != action && !RowLayout.hasMixedTopology(row)))) {
      hold = null;
    }
    blockReason = findBlockReason();
    if (action != Action.NONE && blockReason == Reason.NONE) {
      continueHold(nowMs);
      return;
    }
    confirmedNs = NEVER;
    if (blockReason != Reason.VIEW_STALE) {
      hold = null;
    }
  }

  private void selectAction() {
    long value = shedCondition.getValue(row);
    Action selected =
        shedCondition.isMetBy(value)
            ? Action.SHED
            : restoreCondition.isMetBy(value) ? Action.RESTORE : Action.NONE;
    Action previousAction = action;
    action = selected == state.lastAction ? Action.NONE : selected;
    blockRecorded &= action == previousAction;
  }

  private Reason findBlockReason() {
    Condition condition = getCondition(action);
    if (state.isSuspended(context.getClusterId())) {
      return Reason.RESTORED_FROM_BACKUP;
    }
    if (freshness.status() == ViewStatus.STALE) {
      return Reason.VIEW_STALE;
    }
    if (condition.computeCountMargin(row, state.rule.maxHeldPercent()) < 0) {
      return Reason.TOO_MANY_HELD;
    }
    for (CarriedField carried : carriedFields) {
      if (action != Action.NONE
          && !carried.isCurrent(field -> row[RowLayout.FIRST_FIELD + field])) {
        return Reason.DEPENDS_ON_OLD;
      }
    }
    return action == Action.NONE || condition.isMetBy(condition.getLiveValue(row))
        ? Reason.NONE
        : Reason.DEPENDS_ON_HELD;
  }

  private void continueHold(long nowMs) {
    blockRecorded &= hold != null && needsOldValues;
    Condition condition = getCondition(action);
    long newHeldValue = condition.getValue(row) - condition.getLiveValue(row);
    long newWeightMargin = condition.computeWeightMargin(row);
    if (hold != null
        && topologyVersion != 0
        && (hold.isPaused() || topologyVersion != row[RowLayout.TOPOLOGY_VERSION])) {
      // No scan finds the values that an edit or a rollback removed, and they may have been frozen.
      long frozenMs = nowMs - settings.silentAfterMs() - Hold.MAX_PAUSED_MS;
      restartAfterFailure(
          hold, hold.subtractWeight(frozenMs, Math.max(0, weightMargin - newWeightMargin)));
    }
    boolean sameTopology = topologyVersion == row[RowLayout.TOPOLOGY_VERSION];
    topologyVersion = row[RowLayout.TOPOLOGY_VERSION];
    if (hold == null) {
      hold = new Hold(action, nowMs);
      heldChange = null;
      confirmedNs = NEVER;
      subtractor.startHold();
      scanFailed = false;
      mayHaveOldValues = true;
      needsOldValues = false;
      needsUnverifiedValues = false;
    } else if (row[RowLayout.HELD_COUNT] != heldCount || newHeldValue != heldValue) {
      heldChange =
          new HeldChange(
                  nowMs, sameTopology ? heldCount : -1, Math.max(0, weightMargin - newWeightMargin))
              .mergeWith(heldChange);
    }
    heldCount = row[RowLayout.HELD_COUNT];
    heldValue = newHeldValue;
    weightMargin = newWeightMargin;
    hold.recordMargins(
        nowMs,
        weightMargin,
        condition.computeCountMargin(row, state.rule.maxHeldPercent()),
        sampleMs);
    hold.discardSamplesBefore(nowMs - SourceScan.getRetentionMs(settings));
  }

  /** Observes the view, and then starts a scan or proposes a decision if one is due. */
  void evaluateRule() {
    observeRow();
    long nowMs = context.owner().getTimeMs();
    if (hold != null && !hold.isPaused()) {
      hold.recordProof(nowMs - freshness.ageMs());
    }
    updatePhase(nowMs);
    if (finished
        || action == Action.NONE
        || state.moving
        || withheld
        || blockReason == Reason.RESTORED_FROM_BACKUP) {
      return;
    }
    if ((hold == null ? blockReason != Reason.NONE : needsOldValues)
        && !blockRecorded
        && nowMs >= nextBlockRecordMs) {
      blockRecorded = proposeDecision(true);
      nextBlockRecordMs = nowMs + MIN_BLOCKED_INTERVAL_MS;
    }
    if (blockReason != Reason.NONE || hold == null) {
      return;
    }
    if (proof.timeNs() >= confirmedNs && repeatConfirmation(hold)) {
      finished = proposeDecision(false);
    } else if (!scanning && confirmedNs == NEVER && nowMs >= nextScanMs && needsScan(hold)) {
      startScan(hold, nowMs);
    } else if (nowMs >= nextRecordingRequestMs && getCondition(action).isOnSum()) {
      // A failure only leaves a later scan without the recorded margins.
      var _ = requestScan(nowMs, false);
    }
  }

  private boolean needsScan(Hold current) {
    return heldChange != null
        || mayHaveOldValues
        || (getCondition(action).isOnSum() && context.owner().getTimeMs() >= nextRecordingRequestMs)
        || current.getElapsedMs() >= holdMs
        || getCondition(action).kind() == Condition.Kind.LIVE_EXTREME;
  }

  private CompletableFuture<FrozenValues> requestScan(long nowMs, boolean visitsSources) {
    nextRecordingRequestMs = nowMs + MAX_SCAN_INTERVAL_MS;
    return context
        .scans()
        .get()
        .scanActors(
            context.replica().getGroupId(),
            getCondition(action),
            List.of(),
            List.of(state.rule.view()),
            visitsSources);
  }

  private void startScan(Hold scannedHold, long scanMs) {
    HeldChange change = heldChange;
    heldChange = null;
    scanning = true;
    requestScan(scanMs, true)
        .whenComplete((values, failure) -> {
          scanning = false;
          nextScanMs =
              context.owner().getTimeMs()
                  + Math.min(
                      MAX_SCAN_INTERVAL_MS,
                      sampleMs + row[RowLayout.SOURCE_COUNT] / SCANNED_SOURCES_PER_MS);
          if (finished || hold != scannedHold) {
            return;
          }
          scanFailed = failure != null;
          if (failure == null && !scannedHold.isPaused() && !withheld) {
            boolean hadOnlyCurrentValues = confirmingValues.hasOnlyCurrentValues();
            applyScan(scannedHold, values, scanMs, change);
            if (holdMs == 0 && hadOnlyCurrentValues && values.hasOnlyCurrentValues()) {
              // No weight from a scan is compared with the row, which may therefore be older.
              confirmedNs = proof.timeNs();
              evaluateRule();
            }
          } else if (change != null) {
            heldChange = change.mergeWith(heldChange);
          }
        });
  }

  private void applyScan(
      Hold current, FrozenValues values, long scanMs, @Nullable HeldChange change) {
    ScanResult scan = new ScanResult(values, scanMs, context.owner().getTimeMs(), change);
    HeldDeltas deltas = current.action == Action.SHED ? shedDeltas : restoreDeltas;
    restartAfterFailure(
        current, subtractor.subtractScan(current, getCondition(current.action), deltas, scan));
    boolean neededOldValues = needsOldValues;
    // The samples before a change of the held sources may not contain the old values.
    long includedMs = mayHaveOldValues && change == null ? confirmingScanMs : NEVER;
    needsOldValues = current.needsOldValues(values, includedMs);
    current.recordOldWeight(values.oldWeight, confirmingScanMs, includedMs);
    needsUnverifiedValues = values.unverifiedCount > 0 && current.needsUnverifiedValues(values);
    mayHaveOldValues = values.hasOldValues();
    if (needsOldValues || neededOldValues) {
      current.restartAt(scan.endMs());
    }
    confirmedNs = current.isConfirmed(values, scanMs, holdMs) ? context.loop().getNowNs() : NEVER;
    confirmingValues = values;
    confirmingScanMs = scanMs;
  }

  /** The copy may have shown only after the confirming scan what its replaced values weighed. */
  private boolean repeatConfirmation(Hold current) {
    if (heldChange != null && confirmingValues.replacedAgeMs >= 0) {
      applyScan(current, confirmingValues, confirmingScanMs, heldChange);
    }
    return confirmedNs != NEVER;
  }

  private void restartAfterFailure(Hold current, long failureMs) {

    if (failureMs >= current.getStartMs()) {
      // The version that shows a source as held can arrive up to the staleness timeout later.
      current.restartAt(Math.min(context.owner().getTimeMs(), failureMs + settings.staleAfterMs()));
    }
  }

  private boolean proposeDecision(boolean blocked) {
    Evidence evidence =
        new Evidence(
            state.rule.view(),
            table.getVersion(slot),
            freshness.status(),
            freshness.ageMs(),
            state.rule.field(),
            shedCondition.getValue(row));
    byte[] entry =
        RuleEntries.encodeDecision(
            context.replica().getGroupId(),
            state,
            action,
            evidence,
            context.replica().getMedianWallClockMs(),
            blocked,
            context.loop().getRandom().nextLong());
    return context.replica().propose(entry) >= 0;
  }

  private Reason getReason() {
    if (state.moving) {
      return Reason.VIEW_MOVING;
    }
    if (blockReason == Reason.NONE
        && hold != null
        && (needsOldValues || (needsUnverifiedValues && hold.getElapsedMs() >= holdMs))) {
      return needsOldValues && confirmingValues.hasClockLag
          ? Reason.CLOCK_LAG
          : Reason.DEPENDS_ON_OLD;
    }
    return blockReason == Reason.NONE && scanFailed && hold != null && hold.getElapsedMs() >= holdMs
        ? Reason.SCAN_FAILED
        : blockReason;
  }

  private void updatePhase(long nowMs) {
    Phase previousPhase = phase;
    if (getReason() != Reason.NONE) {
      phase = hold != null && hold.isPaused() ? Phase.PAUSED : Phase.BLOCKED;
    } else if (hold == null) {
      phase = Phase.IDLE;
    } else {
      phase = hold.getElapsedMs() < holdMs ? Phase.HOLDING : Phase.CONFIRMING;
    }
    if (hold != null && phase == Phase.HOLDING) {
      phaseStartMs = hold.getStartMs();
    } else if (phase != previousPhase) {
      phaseStartMs = nowMs;
    }
  }

  RuleStatus getStatus(Action undeliveredAction) {
    evaluateRule();
    return new RuleStatus(
        state.rule.withoutWebhook(),
        state.lastAction,
        state.lastActionUnixMs,
        phase,
        getReason(),
        context.replica().getMedianWallClockMs() - (context.owner().getTimeMs() - phaseStartMs),
        hold == null ? 0 : Math.min(hold.getElapsedMs(), state.rule.holdMs()),
        shedCondition.getValue(row),
        row[RowLayout.SOURCE_COUNT],
        row[RowLayout.HELD_COUNT],
        undeliveredAction);
  }
}
