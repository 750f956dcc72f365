package io.tieline.engine.rule;

import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Condition;
import io.tieline.engine.rule.book.HeldDeltas;
import io.tieline.engine.rule.book.Hold;
import io.tieline.engine.rule.book.ProvenValue;
import io.tieline.engine.rule.book.Rule;
import io.tieline.engine.rule.book.RuleState;
import io.tieline.engine.rule.book.ScanResult;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.link.ClockDrift;
import io.tieline.protocol.link.RowLayout;
import org.jspecify.annotations.Nullable;

/**
 * Starts, pauses, restarts and confirms the {@link Hold} of one rule at one owner.
 *
 * <p>A hold ends when the view's proof, not the clock, has passed its end. A scan must then confirm
 * it, and the proof must pass the end of that scan, because the readings that confirm a hold can
 * also end the condition. A scan also follows each change of the held sources during a hold. A hold
 * of 0 ms needs only a scan whose {@link ProvenValue} justifies the action.
 */
final class HoldTracker {
  /** The silence timeout divided by this is the length of a hold's samples. */
  private static final int SAMPLE_COUNT = 60;

  private static final long NEVER = Long.MAX_VALUE;

  final long sampleMs;
  @Nullable Hold hold;

  /** The last scan of {@link #hold}. */
  @Nullable ScanResult lastScan;

  private final RuleContext context;
  private final ClusterSettings settings;
  private final Rule rule;
  private final WatchedView view;
  private final ScanSubtractor subtractor;
  private final long createdMs;
  private HeldDeltas shedDeltas = new HeldDeltas();
  private HeldDeltas restoreDeltas = new HeldDeltas();

  /** The held count, favoring held sum and weight margin of the last version in the hold. */
  private long heldCount = -1;

  private long heldValue;
  private long weightMargin;

  /** The topology version of the last version in the hold; 0 if this process has seen none. */
  private long topologyVersion;

  /** The changes of the held sources that no scan has covered. */
  private @Nullable HeldChange heldChange;

  /**
   * When the first of the consecutive scans that confirm the hold ended, on the monotonic clock.
   */
  private long confirmedNs = NEVER;

  /** {@code predecessor} tracked the hold in this process until a topology edit. */
  HoldTracker(
      RuleContext context, RuleState state, WatchedView view, @Nullable HoldTracker predecessor) {
    this.context = context;
    this.view = view;
    settings = context.getSettings();
    rule = state.rule;
    createdMs = context.owner().getTimeMs();
    subtractor = new ScanSubtractor(settings);

    sampleMs = Math.ceilDiv(settings.silentAfterMs(), SAMPLE_COUNT);
    if (predecessor != null) {
      hold = predecessor.hold;
      shedDeltas = predecessor.shedDeltas;
      restoreDeltas = predecessor.restoreDeltas;
      heldChange = predecessor.heldChange;
      weightMargin = predecessor.weightMargin;
      topologyVersion = predecessor.topologyVersion;
    } else if (state.hold != null) {
      hold = state.hold.decodeHold();
    }
    // A lower timeout dates sources as held at times at which the samples count them as live.
    if (hold != null
        && hold.subtractedSources != null
        && hold.subtractedSources.silentAfterMs() > settings.silentAfterMs()) {
      hold = null;
    }
  }

  /** Reads the view, and pauses the hold for any time in which it was stale. */
  void readView(Condition shedCondition, Condition restoreCondition, long nowMs) {
    if (hold != null && view.hasExpiredProof()) {
      hold.startPause(nowMs);
    }
    view.readRow();
    // A delta must outlast every scan that reports its sources with their ages.
    long deltaRetentionMs = SourceScan.getRetentionMs(settings) + SourceScan.MAX_DELAY_MS;
    shedDeltas.recordRow(shedCondition, view.row, nowMs, deltaRetentionMs);
    restoreDeltas.recordRow(restoreCondition, view.row, nowMs, deltaRetentionMs);
    if (hold != null && view.isStale()) {
      hold.startPause(
          nowMs - Math.clamp(view.freshness.ageMs(), 0, (long) settings.staleAfterMs()));
      confirmedNs = NEVER;
    }
    if (hold != null && !hold.limitPauses(nowMs)) {
      hold = null;
    }
  }

  /**
   * Includes the versions since the last {@link #continueHold}, which differ only in their value.
   *
   * @param worstValue the one that least favors {@code condition}
   */
  void recordSkippedVersions(Condition condition, long worstValue, long lastValue) {
    if (hold != null && !hold.isPaused()) {
      hold.lowerLastMargin(condition.computeWeightMargin(worstValue - heldValue));
      weightMargin = condition.computeWeightMargin(lastValue - heldValue);
    }
  }

  /** Starts or continues the hold with the view's row, which meets {@code condition}. */
  void continueHold(Action action, Condition condition, long nowMs) {
    long[] row = view.row;
    long newHeldValue = condition.getValue(row) - condition.getLiveValue(row);
    long newWeightMargin = condition.computeWeightMargin(condition.getLiveValue(row));
    boolean sameTopology = topologyVersion == row[RowLayout.TOPOLOGY_VERSION];
    if (hold != null && topologyVersion != 0 && (hold.isPaused() || !sameTopology)) {
      // No scan finds the values that an edit or a rollback removed, and they may have been frozen.
      long frozenMs = nowMs - settings.silentAfterMs() - Hold.MAX_PAUSED_MS;
      restartAfterFailure(
          hold, hold.subtractWeight(frozenMs, Math.max(0, weightMargin - newWeightMargin)));
    }
    topologyVersion = row[RowLayout.TOPOLOGY_VERSION];
    if (hold == null) {
      hold = new Hold(action, nowMs);
      heldChange = null;
      confirmedNs = NEVER;
      lastScan = null;
      subtractor.startHold();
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
        nowMs, weightMargin, condition.computeCountMargin(row, rule.maxHeldPercent()), sampleMs);
    hold.discardSamplesBefore(nowMs - SourceScan.getRetentionMs(settings));
  }

  /** Extends the proven part of the hold to the view's proof. */
  void recordProof(long nowMs) {
    if (hold != null && !hold.isPaused()) {
      hold.recordProof(nowMs - view.freshness.ageMs());
    }
  }

  boolean hasElapsed() {
    return hold != null && hold.getElapsedMs() >= getHoldMs(hold);
  }

  private long getHoldMs(Hold current) {
    return ClockDrift.getUpperBound(rule.getHoldMs(current.action));
  }

  /** Returns whether the hold needs a scan before the periodic one. */
  boolean needsScan(Condition condition) {
    return confirmedNs == NEVER
        ? heldChange != null
            || lastScan == null
            || lastScan.reply().proven().hasOldValues
            || hasElapsed()
            || condition.kind() == Condition.Kind.LIVE_EXTREME
        : view.proof.timeNs() >= confirmedNs;
  }

  /**
   * Returns whether the scan that is due can wait, because only it would confirm the hold, and it
   * cannot yet.
   */
  boolean isScanRedundant(Condition condition, long nowMs) {
    if (hold == null
        || lastScan == null
        || heldChange != null
        || confirmedNs != NEVER
        || condition.kind() != Condition.Kind.HELD_SUMS) {
      return false;
    }
    ProvenValue proven = lastScan.reply().proven();
    long overdueMs = hold.getElapsedMs() - getHoldMs(hold);
    return !proven.hasOldValues
        && !proven.hasCarriedValues
        && proven.unverifiedCount == 0
        && getHoldMs(hold) > 0
        // Some sources report only changes, or have stopped.
        && overdueMs < settings.silentAfterMs() / 3
        && ScanPrecheck.isScanRedundant(
            context.owner().getGraph(),
            rule,
            view.row[RowLayout.SOURCE_COUNT] - view.row[RowLayout.HELD_COUNT],
            overdueMs < 0 ? Long.MAX_VALUE : nowMs - view.freshness.ageMs() - overdueMs,
            hold.getFirstWeightMargin()
                / Math.max(1, Math.abs((double) condition.getLiveValue(view.row))));
  }

  /** Returns whether a scan has confirmed the hold, which then waits only for a proof. */
  boolean isConfirmed() {
    return hold != null && confirmedNs != NEVER;
  }

  /** Returns the changes of the held sources that a scan which starts now covers. */
  @Nullable HeldChange takeHeldChange() {
    HeldChange change = heldChange;
    heldChange = null;
    return change;
  }

  /** Undoes {@link #takeHeldChange} for a scan that cannot be applied. */
  void returnHeldChange(@Nullable HeldChange change) {
    heldChange = change == null ? heldChange : change.mergeWith(heldChange);
  }

  /** Restarts {@code current} if it has rested on frozen or old values, or else may confirm it. */
  void applyScan(Hold current, ScanResult scan, @Nullable HeldChange change) {
    if (current.subtractedSources == null) {
      // No scan shows which values were proven before this one.
      current.restartAt(scan.startMs());
    }
    HeldDeltas deltas = current.action == Action.SHED ? shedDeltas : restoreDeltas;
    restartAfterFailure(current, subtractor.subtractScan(current, deltas, scan, change));
    long previousMs = lastScan == null ? Long.MIN_VALUE : lastScan.startMs();
    boolean hadOldValues = lastScan == null || lastScan.reply().proven().hasOldValues;
    // The samples before a change of the held sources may not contain the old values.
    current.recordOldValues(
        scan.reply().proven(), previousMs, hadOldValues && change == null ? previousMs : NEVER);
    ScanResult previous = lastScan == null ? scan : lastScan;
    if (scan.request().condition().isOnSum()
        && (previous.reply().proven().hasOldValues || scan.reply().proven().hasOldValues)) {
      // An old value can rise and fall again between two scans.
      current.limitProvenMargins(
          Math.max(previousMs, createdMs),
          Math.max(previous.computeMargin(), scan.computeMargin()));
    }
    long holdMs = getHoldMs(current);
    boolean confirmed =
        scan.justifiesAction()
            && (scan.reply().proven().decomposable || lastScan != null)
            && (holdMs == 0 || current.isConfirmed(scan, holdMs));
    long endNs = holdMs == 0 ? view.proof.timeNs() : context.loop().getNowNs();
    confirmedNs = confirmed ? Math.min(confirmedNs, endNs) : NEVER;
    lastScan = scan;
  }

  /** Returns the scan that has confirmed the hold; null while the hold permits no decision. */
  @Nullable ScanResult findConfirmingScan() {
    if (hold == null || lastScan == null || view.proof.timeNs() < confirmedNs) {
      return null;
    }
    if (heldChange != null && lastScan.reply().frozen().replacedAgeMs >= 0) {
      // The copy may have shown only after the scan what its replaced values weighed.
      applyScan(hold, lastScan, heldChange);
    }
    return confirmedNs == NEVER ? null : lastScan;
  }

  private void restartAfterFailure(Hold current, long failureMs) {
    if (failureMs >= current.getStartMs()) {
      // The version that shows a source as held can arrive up to the staleness timeout later.
      current.restartAt(Math.min(context.owner().getTimeMs(), failureMs + settings.staleAfterMs()));
    }
  }
}
