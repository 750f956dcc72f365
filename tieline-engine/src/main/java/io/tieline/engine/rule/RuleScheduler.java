package io.tieline.engine.rule;

import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.protocol.link.RowTable;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Evaluates the watches whose views have changed or whose timers are due, in bounded tasks.
 *
 * <p>A <em>pass</em> evaluates the watches that {@linkplain RuleWatch#needsPolling need polling},
 * and follows each update of the table, but many such watches lengthen the time between passes. The
 * {@link ChangeFilter} reports each version that matters. The <em>sweep</em> visits all watches in
 * turn, at a fixed rate, and alone starts the scans that no hold waits for.
 */
final class RuleScheduler implements RowTable.Listener {
  private static final long TICK_NS = 100_000_000;

  /** Each polled watch beyond a few adds this to the time between passes, up to a limit. */
  private static final long PASS_SPACING_NS = 200_000;

  private static final long MAX_PASS_INTERVAL_NS = 250_000_000;

  /** Each watch beyond a few adds this to the time between the checks of views without a hold. */
  private static final long CHECK_SPACING_NS = 60_000;

  /** This many holds add a millisecond to the time between the urgent scans of each. */
  private static final int HOLDS_PER_MS = 5;

  /** The evaluations of one task. Each takes a few microseconds. */
  private static final int TASK_WATCH_COUNT = 512;

  /** The scans that one task starts, in sources. Each source takes about a microsecond. */
  private static final int TASK_SCAN_WORK = 3_072;

  /** The fixed cost of a scan, in sources. */
  private static final int SCAN_WORK = 32;

  /**
   * The watches that the sweep visits per tick. One that has nothing to decide counts four times.
   */
  private static final int SWEEP_COUNT = 32;

  final ChangeFilter filter;

  private final RuleContext context;
  private final HoldLogger holdLogger;
  private final Timer timer;
  private final int manyHoldCount;

  private final Set<RuleWatch> polledWatches = new LinkedHashSet<>();
  private final Set<RuleWatch> holdingWatches = new LinkedHashSet<>();
  private final SequencedSet<RuleWatch> sweepOrder = new LinkedHashSet<>();
  private final ArrayDeque<RuleWatch> dueWatches = new ArrayDeque<>();

  /**
   * Those that wait to start a scan. They delay no evaluation, without which a hold would pause.
   */
  private final ArrayDeque<RuleWatch> scanningWatches = new ArrayDeque<>();

  private long remainingScanWork;

  /** Those with a hold that have yet to observe a version. */
  private final List<RuleWatch> changedWatches = new ArrayList<>();

  /** Those that the next proof may let decide, so they do not wait for a pass. */
  private final List<RuleWatch> confirmedWatches = new ArrayList<>();

  private long nextConfirmedNs = Long.MIN_VALUE;
  private long nextTickNs = Long.MIN_VALUE;
  private long earliestPassNs = Long.MIN_VALUE;
  private long earliestCheckNs = Long.MIN_VALUE;

  private boolean passRequested;

  RuleScheduler(RuleContext context) {
    this.context = context;
    filter = new ChangeFilter(context.owner().getTable(), this::onWatchTriggered);
    manyHoldCount = getManyHoldCount(context.loop());
    holdLogger = new HoldLogger(context, holdingWatches);
    timer = context.loop().createTimer(this::runTask);
    context.owner().getTable().addListener(this);
  }

  void close() {
    // A successor may continue the holds.
    holdingWatches.forEach(RuleWatch::recordSkippedVersions);
    timer.cancel();
    context.owner().getTable().removeListener(this);
  }

  void addWatch(RuleWatch watch) {
    filter.addWatch(watch);
    sweepOrder.addFirst(watch);
    // The first scan of a few new watches does not wait for the sweep.
    watch.sweepDue = sweepOrder.size() <= SWEEP_COUNT;
    onWatchEvaluated(watch);
    enqueueWatch(watch);
    timer.scheduleBy(context.loop().getNowNs());
  }

  void removeWatch(RuleWatch watch) {

    filter.removeWatch(watch);
    sweepOrder.remove(watch);
    polledWatches.remove(watch);
    holdingWatches.remove(watch);
    watch.close();
  }

  /** Call this whenever {@code watch} may have started or ended a hold. */
  void onWatchEvaluated(RuleWatch watch) {
    if (watch.polled != watch.needsPolling()) {
      watch.polled = !watch.polled;
      updateMembership(polledWatches, watch, watch.polled);
    }
    if (watch.holding != (watch.getHold() != null)) {
      watch.holding = !watch.holding;
      updateMembership(holdingWatches, watch, watch.holding);
      filter.setHolding(watch, watch.holding);
    }
    if (!watch.awaitsProof && watch.isAboutToDecide()) {
      watch.awaitsProof = true;
      confirmedWatches.add(watch);
    }
    if (holdLogger.checkLoggedHold(watch)) {
      timer.scheduleBy(context.loop().getNowNs());
    }
  }

  private static void updateMembership(Set<RuleWatch> watches, RuleWatch watch, boolean member) {
    if (member) {
      watches.add(watch);
    } else {
      watches.remove(watch);
    }
  }

  /** A single version that leaves the threshold ends a hold, so call this after each entry. */
  void observeVersions() {
    ActorGraph graph = context.owner().getGraph();
    if (holdingWatches.isEmpty() || !graph.runGuarded(graph::publishViews)) {
      return;
    }
    for (RuleWatch watch : changedWatches) {
      if (!watch.isClosed()) {
        watch.observeRow();
        onWatchEvaluated(watch);
      }
    }
    changedWatches.clear();
  }

  private void onWatchTriggered(RuleWatch watch) {
    enqueueWatch(watch);
    if (watch.holding) {
      changedWatches.add(watch);
    }
  }

  /**
   * From this many holds of one owner on, those of small views save work at a small cost in
   * precision.
   */
  static int getManyHoldCount(EventLoop loop) {
    return loop.varyConstant(64, 0, 1);
  }

  boolean hasManyHolds() {
    return holdingWatches.size() >= manyHoldCount;
  }

  /** Returns the shortest time between the scans of a hold, which bounds their total rate. */
  long getUrgentIntervalMs() {
    return holdingWatches.size() / HOLDS_PER_MS;
  }

  @Override
  public void onSlotChanged(int slot) {
    filter.onRowChanged(slot, 0);
  }

  @Override
  public void onValuesChanged(int slot, long changedMask) {
    filter.onRowChanged(slot, changedMask);
  }

  @Override
  public void onUpdate() {
    passRequested = !polledWatches.isEmpty();
    if (!dueWatches.isEmpty()) {
      timer.scheduleBy(context.loop().getNowNs());
    } else if (passRequested) {
      timer.scheduleBy(Math.max(context.loop().getNowNs(), earliestPassNs));
    }
    if (!sweepOrder.isEmpty() && filter.hasDeferredSlots()) {
      timer.scheduleBy(Math.max(context.loop().getNowNs(), earliestCheckNs));
    }
  }

  private void runTask() {
    long nowNs = context.loop().getNowNs();
    if (nowNs >= nextTickNs) {
      nextTickNs = (nowNs / TICK_NS + 1) * TICK_NS;
      passRequested = true;
      advanceSweep();
    }
    if (passRequested && nowNs >= earliestPassNs) {
      passRequested = false;
      earliestPassNs =
          nowNs + Math.min(MAX_PASS_INTERVAL_NS, polledWatches.size() / 16 * 16 * PASS_SPACING_NS);
      polledWatches.forEach(this::enqueueWatch);
    }
    if (nowNs >= earliestCheckNs) {
      earliestCheckNs = nowNs + Math.min(TICK_NS, sweepOrder.size() / 16 * 16 * CHECK_SPACING_NS);
      filter.checkDeferredSlots();
    }
    if (nowNs >= nextConfirmedNs) {
      nextConfirmedNs = nowNs + TICK_NS / 2;
      for (RuleWatch watch : confirmedWatches) {
        watch.awaitsProof = false;
        enqueueWatch(watch);
      }
      confirmedWatches.clear();
    }
    remainingScanWork = TASK_SCAN_WORK;
    int remaining = TASK_WATCH_COUNT;
    for (; remaining > 0 && remainingScanWork > 0 && !scanningWatches.isEmpty(); remaining--) {
      RuleWatch watch = scanningWatches.remove();
      watch.awaitsScan = false;
      evaluateWatch(watch);
    }
    for (; remaining > 0 && !dueWatches.isEmpty(); remaining--) {
      RuleWatch watch = dueWatches.remove();
      watch.queued = false;
      evaluateWatch(watch);
    }
    holdLogger.proposeHolds();
    if (!dueWatches.isEmpty() || !scanningWatches.isEmpty() || holdLogger.hasEndedHolds()) {
      // A deadline in the future lets the event loop read its sockets between tasks.
      timer.scheduleBy(nowNs + 1);
    } else if (!sweepOrder.isEmpty()) {
      timer.scheduleBy(passRequested ? Math.min(earliestPassNs, nextTickNs) : nextTickNs);
    }
  }

  private void advanceSweep() {
    int remaining = SWEEP_COUNT;
    for (int index = 0; index < sweepOrder.size() && remaining > 0; index++) {
      RuleWatch watch = sweepOrder.getFirst();
      sweepOrder.addLast(watch);
      watch.sweepDue = true;
      enqueueWatch(watch);
      remaining -= watch.isIdle() ? 4 : 1;
    }
  }

  private void enqueueWatch(RuleWatch watch) {
    if (!watch.queued) {
      watch.queued = true;
      dueWatches.add(watch);
    }
  }

  private void evaluateWatch(RuleWatch watch) {
    if (!watch.isClosed()) {
      watch.evaluateRule(watch.sweepDue);
      watch.sweepDue &= watch.awaitsScan;
    }
  }

  /**
   * Returns whether {@code watch} may start a scan now. Otherwise it is evaluated again in its
   * turn.
   */
  boolean reserveScan(RuleWatch watch, long sourceCount) {
    if (watch.awaitsScan) {
      return false;
    }
    if (remainingScanWork > 0) {
      remainingScanWork -= SCAN_WORK + sourceCount;
      return true;
    }
    watch.awaitsScan = true;
    scanningWatches.add(watch);
    timer.scheduleBy(context.loop().getNowNs() + 1);
    return false;
  }
}
