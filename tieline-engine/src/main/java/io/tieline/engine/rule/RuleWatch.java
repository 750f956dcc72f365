package io.tieline.engine.rule;

import io.tieline.api.ActorSchema;
import io.tieline.api.ActorType;
import io.tieline.api.CarriedField;
import io.tieline.api.SourceType;
import io.tieline.engine.rule.CommandGate.Origin;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.CommandStatus;
import io.tieline.engine.rule.book.Condition;
import io.tieline.engine.rule.book.Decision.Justification;
import io.tieline.engine.rule.book.Decision.Outcome;
import io.tieline.engine.rule.book.DecisionProposal;
import io.tieline.engine.rule.book.Hold;
import io.tieline.engine.rule.book.Rule;
import io.tieline.engine.rule.book.RuleEntries;
import io.tieline.engine.rule.book.RuleKey;
import io.tieline.engine.rule.book.RuleState;
import io.tieline.engine.rule.book.RuleStatus;
import io.tieline.engine.rule.book.RuleStatus.Phase;
import io.tieline.engine.rule.book.RuleStatus.Reason;
import io.tieline.engine.rule.book.ScanRequest;
import io.tieline.engine.rule.book.ScanRequest.Scope;
import io.tieline.engine.rule.book.ScanResult;
import io.tieline.engine.rule.book.ShedBaseline;
import io.tieline.protocol.link.RowLayout;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates one revision of one rule at one owner, and proposes its decisions.
 *
 * <p>The view's row selects an action, and starts and ends a {@linkplain HoldTracker hold}. It does
 * not show which values are proven, so it never decides: only a scan's {@code ProvenValue} does.
 * Outside a hold, scans count the unproven sources, find when a block has ended, and find whether a
 * rule that has shed {@linkplain ScanResult#awaitsRestore awaits its restore}.
 */
final class RuleWatch {
  /** Bounds the audit records of a rule that is blocked intermittently. */
  private static final long MIN_BLOCKED_INTERVAL_MS = 5_000;

  final RuleState state;
  final RuleKey key;
  final long revision;

  /** What {@link RuleScheduler} keeps for the watch. */
  boolean queued;

  boolean sweepDue;
  boolean polled;
  boolean holding;
  boolean awaitsProof;
  boolean awaitsScan;
  int filterOffset;

  /**
   * The hold that the next owner would resume; null if there is none, or its end is being logged.
   */
  @Nullable Object loggedHold;

  private final RuleContext context;
  private final RuleScheduler scheduler;
  private final CommandGate gate;
  private final boolean hasPercentField;
  private final Rule rule;
  private final WatchedView view;
  private final HoldTracker tracker;
  private final RuleScanner scanner;
  private final Condition shedCondition;
  private final Condition restoreCondition;

  /** The watched field, if it is a carried field of a source. */
  private final List<CarriedField> carriedFields;

  /** The action whose threshold the row passes, unless it is the last one. */
  private Action action = Action.NONE;

  /** What the row, and what the last scan for {@link #action}, show against it. */
  private Reason rowReason = Reason.NONE;

  private Reason scanReason = Reason.NONE;
  private Phase phase = Phase.IDLE;
  private long phaseStartMs;
  private boolean finished;
  private boolean closed;

  /** What the gate had against both actions at the last evaluation. */
  private Reason refusal = Reason.NONE;

  /** The delay before the hold of a restore, and that of a timed or requested restore. */
  private final RestoreSpread holdSpread;

  private final RestoreSpread timerSpread;
  private final ReportWindow reportWindow;

  private boolean blockRecorded;
  private long nextBlockRecordMs;

  /**
   * The owner time from which {@link Rule#shedEffectMs} counts. It is not before the end of the
   * last command's delivery, nor before the last scan that {@link ScanResult#lacksShedEffect}.
   */
  private long effectStartMs;

  /** Whether the last evaluation found a command that was being delivered. */
  private boolean wasDelivering = true;

  private long nextSettlementMs;

  /** {@code predecessor} evaluated the rule in this process until a topology edit or a decision. */
  RuleWatch(
      RuleContext context,
      RuleScheduler scheduler,
      CommandGate gate,
      RuleState state,
      @Nullable RuleWatch predecessor) {
    this.scheduler = scheduler;
    this.gate = gate;
    key = state.getKey();
    this.context = context;
    this.state = state;
    rule = state.rule;
    revision = state.revision;
    RuleWatch continued =
        predecessor != null && predecessor.revision == revision ? predecessor : null;
    view = new WatchedView(context, rule, continued == null ? null : continued.view);
    tracker = new HoldTracker(context, state, view, continued == null ? null : continued.tracker);
    scanner = new RuleScanner(context, state, view, tracker.sampleMs);
    scanner.lastResult = predecessor == null ? null : predecessor.scanner.lastResult;
    ActorType type =
        context.owner().getGraph().getType(context.getSettings().findTypeIndex(rule.view().type()));
    shedCondition = Condition.create(state, Action.SHED, type);
    restoreCondition = Condition.create(state, Action.RESTORE, type);
    hasPercentField = Condition.findPercentField(type, rule.field()) != null;
    loggedHold = state.hold == null || tracker.hold == null ? state.hold : tracker.hold;
    carriedFields =
        type instanceof SourceType source
            ? source.getCarriedFields().stream()
                .filter(carried -> carried.field() == shedCondition.field())
                .toList()
            : List.of();
    phaseStartMs = context.owner().getTimeMs();
    effectStartMs = continued == null ? phaseStartMs : continued.effectStartMs;
    long delayMs = rule.restoration().computeDelayMs(rule.view());
    holdSpread = continued == null ? new RestoreSpread(delayMs) : continued.holdSpread;
    timerSpread = continued == null ? new RestoreSpread(delayMs) : continued.timerSpread;
    reportWindow = predecessor == null ? new ReportWindow(phaseStartMs) : predecessor.reportWindow;
    if (continued != null) {
      wasDelivering = continued.wasDelivering;
      action = continued.action;
      scanReason = continued.scanReason;
      phase = continued.phase;
      phaseStartMs = continued.phaseStartMs;
      blockRecorded = continued.blockRecorded;
    }
  }

  @Nullable Hold getHold() {
    return tracker.hold;
  }

  int getSlot() {
    return view.slot;
  }

  /** A wait that an operator or the rule's keys have asked for counts as idle. */
  Phase getCountedPhase() {
    return phase != Phase.BLOCKED
        ? phase
        : switch (getReason()) {
          case INHIBITED, MANUAL_RESTORE, RESTORE_DELAYED -> Phase.IDLE;
          default -> phase;
        };
  }

  boolean isInhibited() {
    return gate.book().isInhibited(state);
  }

  boolean isClosed() {
    return closed;
  }

  /** Returns whether the rule is restored, and its row passes no threshold. */
  boolean isIdle() {
    return action == Action.NONE && state.lastAction == Action.RESTORE;
  }

  /**
   * Returns whether a proof or the passing of time, and not only a new row, needs a prompt
   * reaction.
   */
  boolean needsPolling() {
    return (tracker.hold != null && !finished)
        || (action != Action.NONE
            && mayDecide()
            && (rowReason == Reason.VIEW_STALE || isUrgentlyBlocked()));
  }

  boolean isAboutToDecide() {
    return tracker.isConfirmed() && !finished;
  }

  private boolean isUrgentlyBlocked() {
    return action != Action.NONE
        && rowReason == Reason.NONE
        && scanReason != Reason.NONE
        && scanReason != Reason.DEPENDS_ON_SHED;
  }

  void close() {
    closed = true;
    finished = true;
    view.close();
  }

  private Condition getCondition(Action conditionAction) {
    return conditionAction == Action.SHED ? shedCondition : restoreCondition;
  }

  /**
   * Reads the view, and starts, continues, pauses or ends the hold. Call it for each version that
   * the {@link ChangeFilter} reports.
   */
  void observeRow() {
    long nowMs = context.owner().getTimeMs();
    recordSkippedVersions();
    boolean hadHold = tracker.hold != null;
    tracker.readView(shedCondition, restoreCondition, nowMs);
    reportWindow.recordStaleness(view.isStale(), nowMs, context.getSettings().silentAfterMs());
    scheduler.filter.setRange(
        this,
        carriedFields.isEmpty() ? view.findUnchangedRange(shedCondition, restoreCondition) : null);
    selectAction();
    // A row of mixed topology may count a source twice or not at all, so it ends no hold.
    if (tracker.hold != null
        && tracker.hold.action != action
        && !RowLayout.hasMixedTopology(view.row)) {
      tracker.hold = null;
    }
    refusal = gate.findRefusal(state, Action.NONE, Origin.RULE);
    rowReason = findRowReason();
    if (action == Action.RESTORE && isRestoreDelayed(hadHold, nowMs)) {
      rowReason = Reason.RESTORE_DELAYED;
    }
    if (action != Action.NONE && getBlockReason() == Reason.NONE) {
      blockRecorded = false;
      tracker.continueHold(action, getCondition(action), nowMs);
    } else if (rowReason != Reason.VIEW_STALE) {
      tracker.hold = null;
    }
  }

  void recordSkippedVersions() {
    ChangeFilter filter = scheduler.filter;
    if (tracker.hold != null && filter.hasSkippedVersions(this)) {
      Condition condition = getCondition(tracker.hold.action);
      tracker.recordSkippedVersions(
          condition, filter.getExtremeValue(this, condition.above()), filter.getLastValue(this));
    }
  }

  /**
   * Advances {@link #holdSpread}, and returns whether it alone delays the hold of a restore. Holds
   * that were reset together would end together, so the spread starts anew with each.
   */
  private boolean isRestoreDelayed(boolean hadHold, long nowMs) {
    boolean blocked = getBlockReason() != Reason.NONE;
    if (tracker.hold != null && (!blocked || rowReason == Reason.VIEW_STALE)) {
      holdSpread.markElapsed();
      return false;
    }
    if (hadHold || scanReason != Reason.NONE) {
      holdSpread.reset();
    }
    long earliestMs = blocked ? RestoreSpread.NEVER : gate.getEarliestRestoreMs(state, Origin.RULE);
    long dueMs =
        earliestMs == RestoreSpread.NEVER ? earliestMs : earliestMs - rule.restoration().holdMs();
    return !holdSpread.advanceTime(dueMs, nowMs) && !blocked;
  }

  private Action findAction(long[] row) {
    long value = shedCondition.getValue(row);
    Action selected =
        shedCondition.isMetBy(value)
            ? Action.SHED
            : restoreCondition.isMetBy(value) ? Action.RESTORE : Action.NONE;
    return state.mayDecide(selected) ? selected : Action.NONE;
  }

  private void selectAction() {
    Action previousAction = action;
    action = findAction(view.row);
    if (action != previousAction) {
      blockRecorded = false;
      scanReason = Reason.NONE;
      holdSpread.reset();
    }
  }

  private Reason findRowReason() {
    Condition condition = getCondition(action);
    if (isStopped()) {
      return refusal;
    }
    if (hasPercentField && state.percentBase <= 0) {
      return Reason.NO_RATING;
    }
    if (action == Action.RESTORE
        && gate.findRefusal(state, action, Origin.RULE) == Reason.MANUAL_RESTORE) {
      return Reason.MANUAL_RESTORE;
    }
    if (view.isStale()) {
      return Reason.VIEW_STALE;
    }
    if (condition.computeCountMargin(view.row, rule.maxHeldPercent()) < 0) {
      return Reason.TOO_MANY_HELD;
    }
    for (CarriedField carried : carriedFields) {
      if (action != Action.NONE
          && !carried.isCurrent(field -> view.row[RowLayout.FIRST_FIELD + field])) {
        return Reason.DEPENDS_ON_OLD;
      }
    }
    return action == Action.NONE || condition.isMetBy(condition.getLiveValue(view.row))
        ? Reason.NONE
        : Reason.DEPENDS_ON_HELD;
  }

  /** A hold continues while the inhibits are being confirmed, which is usually brief. */
  private boolean isStopped() {
    return refusal != Reason.NONE && refusal != Reason.INHIBITS_UNCONFIRMED;
  }

  private Reason getBlockReason() {
    return rowReason == Reason.NONE ? scanReason : rowReason;
  }

  /**
   * Observes the view, and then starts a scan or proposes a decision if one is due.
   *
   * @param inspects whether it may start a scan that no decision waits for
   */
  void evaluateRule(boolean inspects) {
    long nowMs = updateStatus();

    if (state.requestedRestore != null) {
      advanceRequest(state.requestedRestore.justification(), inspects, nowMs);
    } else if (mayDecide()) {
      advanceRule(inspects, nowMs);
    } else if (refusal == Reason.DISARMED && inspects) {
      // restore_after_ms starts anew when the rule is armed again.
      logAwaitingRestore(false, nowMs);
    }
    scheduler.onWatchEvaluated(this);
  }

  /** A view that waits for a requested restore may not be shed, so its overload still counts. */
  private void advanceRequest(Justification justification, boolean inspects, long nowMs) {
    timerSpread.advanceTime(gate.getEarliestRestoreMs(state, Origin.STORED_REQUEST), nowMs);
    boolean maySendShed = action == Action.SHED && mayDecide();
    // The restore would restart the hold.
    if (!maySendShed
        || !state.isRequestEndedByShed()
        || tracker.hold == null
        || tracker.hold.isPaused()) {
      proposeCommand(Action.RESTORE, justification, view.freshness.ageMs(), null);
    }
    if (maySendShed && !finished) {
      advanceRule(inspects, nowMs);
    }
  }

  /** Returns the owner time. */
  private long updateStatus() {
    observeRow();
    long nowMs = context.owner().getTimeMs();
    // The delivery can end at any time between two evaluations.
    effectStartMs = wasDelivering ? nowMs : effectStartMs;
    wasDelivering = state.pendingSequence != 0;
    tracker.recordProof(nowMs);
    updatePhase(nowMs);
    return nowMs;
  }

  private void advanceRule(boolean inspects, long nowMs) {
    if (action != Action.NONE
        && tracker.hold == null
        && rowReason != Reason.RESTORE_DELAYED
        && rowReason != Reason.MANUAL_RESTORE
        && !blockRecorded
        && nowMs >= nextBlockRecordMs) {
      ScanResult scan = scanReason == Reason.NONE ? null : scanner.lastResult;
      DecisionProposal proposal =
          createProposal(
              action, createJustification(scan), Outcome.BLOCKED, view.freshness.ageMs());
      blockRecorded =
          refusal == Reason.NONE
              && context.replica().propose(RuleEntries.encodeDecision(proposal, null)) >= 0;
      nextBlockRecordMs = nowMs + MIN_BLOCKED_INTERVAL_MS;
    }
    if (tracker.hold != null && getBlockReason() == Reason.NONE) {
      evaluateHold(tracker.hold, nowMs);
    } else if (tracker.hold == null && (inspects || isUrgentlyBlocked())) {
      inspectSources(nowMs);
    }
  }

  private boolean mayDecide() {
    return !finished
        && !state.moving
        && !view.withheld
        && revision == state.revision
        && !isStopped()
        && rowReason != Reason.NO_RATING;
  }

  private void evaluateHold(Hold hold, long nowMs) {
    ScanResult confirming = tracker.findConfirmingScan();
    if (confirming != null) {
      // A row with old values does not show that the scan's value is still true.
      long scanAgeMs = confirming.reply().proven().oldWeight > 0 ? nowMs - confirming.startMs() : 0;
      long ageMs = Math.max(view.freshness.ageMs(), scanAgeMs);
      if (ageMs <= context.getSettings().staleAfterMs()) {
        ShedBaseline baseline = action == Action.SHED ? createBaseline(confirming) : null;
        // A scan that waited for a closed gate would be outdated.
        if (proposeCommand(action, createJustification(confirming), ageMs, baseline)) {
          return;
        }
      }
    }
    boolean urgent =
        tracker.needsScan(getCondition(action))
            && scanner.hasPassed(scheduler.getUrgentIntervalMs(), nowMs);
    if (!scanner.isScanDue(Scope.HOLD, urgent, nowMs)) {
      scanner.renewRecording(action, getCondition(action), nowMs);
      return;
    }
    if (awaitsScan
        || (scheduler.hasManyHolds() && tracker.isScanRedundant(getCondition(action), nowMs))
        || !scheduler.reserveScan(this, view.row[RowLayout.SOURCE_COUNT])) {
      return;
    }
    HeldChange change = tracker.takeHeldChange();
    scanner.startScan(
        createRequest(Scope.HOLD, action),
        nowMs,
        scan -> {
          if (finished || tracker.hold != hold) {
            return;
          }
          if (scan == null || hold.isPaused()) {
            tracker.returnHeldChange(change);
            return;
          }
          tracker.applyScan(hold, scan, change);
          applyScan(scan);
        });
  }

  /**
   * Scans outside a hold. A rule that may both shed and restore is inspected for {@link #action}.
   */
  private void inspectSources(long nowMs) {
    boolean blocked = action != Action.NONE && scanReason != Reason.NONE;
    Scope scope = blocked || state.lastAction != Action.RESTORE ? Scope.VALUE : Scope.COUNTS;
    Action next = state.lastAction == Action.RESTORE ? Action.SHED : Action.RESTORE;
    if (scanner.isScanDue(scope, blocked && isUrgentlyBlocked(), nowMs)
        && scheduler.reserveScan(this, view.row[RowLayout.SOURCE_COUNT])) {
      scanner.startScan(
          createRequest(scope, blocked ? action : next),
          nowMs,
          scan -> {
            if (scan != null && !finished) {
              applyScan(scan);
            }
          });
    }
  }

  private ScanRequest createRequest(Scope scope, Action scannedAction) {
    ShedBaseline baseline = scannedAction == Action.RESTORE ? state.getCompleteBaseline() : null;
    long nowMs = context.owner().getTimeMs();
    long effectAgeMs = nowMs - effectStartMs - rule.shedEffectMs();
    // Most sources have reported after one silence timeout, so one entry settles them all.
    boolean settles =
        baseline != null
            && effectAgeMs >= context.getSettings().silentAfterMs()
            && nowMs >= nextSettlementMs;
    return new ScanRequest(
        scope,
        scannedAction,
        getCondition(scannedAction),
        baseline == null || rule.mayShedPartially() ? baseline : baseline.acceptFormerReductions(),
        settles ? effectAgeMs : ScanRequest.NO_SETTLEMENT);
  }

  private void applyScan(ScanResult scan) {
    if (action == Action.NONE || scan.request().action() == action) {
      scanReason = scan.findBlockReason(action != Action.NONE);
    }
    evaluateRule(false);
    if (scan.request().action() == Action.RESTORE
        && mayDecide()
        && state.requestedRestore == null) {
      updateAwaitingRestore(scan);
      settleBaseline(scan);
    }
  }

  private ShedBaseline createBaseline(ScanResult scan) {
    ShedBaseline baseline = scan.reply().baseline().build();
    return rule.mayShedPartially() ? baseline : baseline.withoutEffect();
  }

  /** Logs the reductions of the sources that have reported since the end of the shed's effect. */
  private void settleBaseline(ScanResult scan) {
    if (scan.lacksShedEffect(shedCondition)) {
      effectStartMs = scan.endMs();
      return;
    }
    ShedBaseline baseline = scan.request().baseline();
    if (baseline == null
        || scan.request().effectAgeMs() == ScanRequest.NO_SETTLEMENT
        || !scan.measuresShedEffect(shedCondition)) {
      return;
    }
    ShedBaseline reductions = scan.reply().baseline().build();
    if (!baseline.isMeasured() || !reductions.isEmpty()) {
      nextSettlementMs = scan.endMs() + context.getSettings().silentAfterMs();
      context.replica().propose(RuleEntries.encodeReductions(state, reductions));
    }
  }

  /** Returns whether the state had to be changed. */
  private boolean logAwaitingRestore(boolean awaiting, long nowMs) {
    boolean changed = awaiting == (state.awaitingSinceMs == RuleState.NOT_AWAITING);
    if (changed) {
      timerSpread.reset();
      context
          .replica()
          .propose(
              RuleEntries.encodeAwaitingRestore(state, awaiting ? nowMs : RuleState.NOT_AWAITING));
    }
    return changed;
  }

  /** The scan must have started after the timer's end, when its sources had time to report. */
  private void updateAwaitingRestore(ScanResult scan) {
    if (!logAwaitingRestore(scan.awaitsRestore(shedCondition), scan.endMs())
        && timerSpread.advanceTime(getTimerEndMs(), scan.startMs())) {
      proposeCommand(Action.RESTORE, Justification.RESTORE_AFTER, view.freshness.ageMs(), null);
    }
  }

  /** Returns the owner time at which {@code restore_after_ms} ends and its spread starts. */
  private long getTimerEndMs() {
    if (!state.isAwaitingRestore() || state.awaitingSinceMs == RuleState.NOT_AWAITING) {
      return RestoreSpread.NEVER;
    }
    long reportMs =
        scanner.lastResult == null ? 0 : scanner.lastResult.reply().proven().maxReportMs;
    return Math.max(
        state.awaitingSinceMs + Math.max(rule.restoreAfterMs(), reportMs),
        Math.max(
            gate.getEarliestRestoreMs(state, Origin.TIMER),
            reportWindow.getEndMs(reportMs, context.getSettings().silentAfterMs())));
  }

  /** Returns the owner time of the timed restore; {@link RestoreSpread#NEVER} if none is due. */
  private long getRestoreDueMs() {
    long endMs = getTimerEndMs();
    return endMs == RestoreSpread.NEVER
        ? endMs
        : Math.max(endMs, context.owner().getTimeMs()) + timerSpread.getRemainingMs();
  }

  /** The proven value never favors {@link #action} more than the row that the decision names. */
  private Justification createJustification(@Nullable ScanResult scan) {
    Condition condition = getCondition(action);
    long value =
        scan == null || scan.request().scope() == Scope.COUNTS
            ? ActorSchema.NULL
            : scan.computeDecisiveValue();
    if (value != ActorSchema.NULL) {
      long liveValue = condition.getLiveValue(view.row);
      value = condition.above() ? Math.min(value, liveValue) : Math.max(value, liveValue);
    }
    return Justification.createForCondition(condition.threshold(), value);
  }

  /** Proposes a command if the gate permits it, and returns whether this watch has proposed one. */
  private boolean proposeCommand(
      Action decided, Justification justification, long ageMs, @Nullable ShedBaseline baseline) {
    Origin origin =
        switch (justification.cause()) {
          case CONDITION -> Origin.RULE;
          case RESTORE_AFTER -> Origin.TIMER;
          case OPERATOR -> Origin.STORED_REQUEST;
        };
    RestoreSpread spread = origin == Origin.RULE ? holdSpread : timerSpread;
    if (!finished && !state.moving && gate.permitsDecision(state, decided, origin, spread)) {
      DecisionProposal proposal = createProposal(decided, justification, Outcome.PENDING, ageMs);
      finished = context.replica().propose(RuleEntries.encodeDecision(proposal, baseline)) >= 0;
    }
    return finished;
  }

  /** Returns an operator's decision, with the view as it is now. */
  DecisionProposal createOperatorDecision(
      Action decided, Justification justification, Outcome outcome) {
    evaluateRule(false);
    return createProposal(decided, justification, outcome, view.freshness.ageMs());
  }

  private DecisionProposal createProposal(
      Action decided, Justification justification, Outcome outcome, long ageMs) {
    return new DecisionProposal(
        rule.name(),
        revision,
        context.replica().getGroupId(),
        decided,
        context.replica().getMedianWallClockMs(),
        view.createEvidence(shedCondition, ageMs),
        justification,
        outcome,
        context.loop().getRandom().nextLong());
  }

  /** Returns why the rule is paused or blocked, as of the last evaluation. */
  Reason getReason() {
    if (state.moving) {
      return Reason.VIEW_MOVING;
    }
    if (getBlockReason() != Reason.NONE) {
      return getBlockReason();
    }
    if (refusal != Reason.NONE) {
      return refusal;
    }
    if (!tracker.hasElapsed()) {
      return tracker.hold == null && state.isAwaitingRestore()
          ? (state.needsOperator() ? Reason.MANUAL_RESTORE : Reason.DEPENDS_ON_SHED)
          : Reason.NONE;
    }
    ScanResult scan = tracker.lastScan;
    if (scan != null && scan.reply().proven().unverifiedCount > 0 && !scan.justifiesAction()) {
      return Reason.DEPENDS_ON_OLD;
    }
    return scanner.failureCount > 0 ? Reason.SCAN_FAILED : Reason.NONE;
  }

  private void updatePhase(long nowMs) {
    Phase previousPhase = phase;
    Hold hold = tracker.hold;
    if (getReason() != Reason.NONE) {
      phase = hold != null && hold.isPaused() ? Phase.PAUSED : Phase.BLOCKED;
    } else if (hold == null) {
      phase = Phase.IDLE;
    } else {
      phase = tracker.hasElapsed() ? Phase.CONFIRMING : Phase.HOLDING;
    }
    if (hold != null && phase == Phase.HOLDING) {
      phaseStartMs = hold.getStartMs();
    } else if (phase != previousPhase) {
      phaseStartMs = nowMs;
    }
  }

  /** {@code describeCommand} gets the result of {@link #getRestoreDueMs}. */
  RuleStatus getStatus(LongFunction<CommandStatus> describeCommand) {
    updateStatus();
    scheduler.onWatchEvaluated(this);
    long value = shedCondition.getValue(view.row);
    if (hasPercentField) {
      value =
          state.percentBase > 0
              ? (long) Math.ceil(100.0 * value / state.percentBase)
              : ActorSchema.NULL;
    }
    return new RuleStatus(
        rule.withoutWebhook(),
        context.replica().getGroupId(),
        describeCommand.apply(getRestoreDueMs()),
        phase,
        getReason(),
        context.convertToUnixMs(phaseStartMs),
        tracker.hold == null
            ? 0
            : Math.min(tracker.hold.getElapsedMs(), rule.getHoldMs(tracker.hold.action)),
        value,
        view.row[RowLayout.SOURCE_COUNT],
        view.row[RowLayout.HELD_COUNT],
        scanner.lastResult == null ? -1 : scanner.lastResult.reply().proven().unprovenCount);
  }
}
