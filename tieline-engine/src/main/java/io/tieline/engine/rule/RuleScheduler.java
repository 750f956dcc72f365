package io.tieline.engine.rule;

import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.protocol.link.RowLayout;
import io.tieline.protocol.link.RowTable;
import io.tieline.runtime.Timer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Evaluates the watches whose views have changed or whose timers are due, in bounded tasks.
 *
 * <p>A <em>pass</em> evaluates the watches that {@linkplain RuleWatch#needsPolling need polling},
 * and the others if a change of their row matters. It follows each update of the table, but many
 * watches lengthen the time between passes to {@link #TICK_NS}. The <em>sweep</em> visits all
 * watches in turn, at a fixed rate, and alone starts the scans that no hold waits for. A watch with
 * a hold also observes each version of its view.
 */
final class RuleScheduler implements RowTable.Listener {
  private static final long TICK_NS = 100_000_000;

  /** Each watch adds this to the time between passes. */
  private static final long PASS_SPACING_NS = 30_000;

  /** The work of one task, in units of one evaluation, which takes about a microsecond. */
  static final int TASK_WORK = 1_024;

  /** A scan costs this, and a unit for each two sources of its first slice. */
  private static final int SCAN_WORK = 16;

  private static final int MAX_SCAN_WORK = 2_048;

  /** The watches that the sweep visits per tick. One that has nothing to decide counts thrice. */
  private static final int SWEEP_COUNT = 96;

  private final RuleContext context;
  private final HoldLogger holdLogger;
  private final Timer timer;
  private final long[] row = new long[RowLayout.MAX_LENGTH];
  private final Int2ObjectHashMap<List<RuleWatch>> watchesBySlot = new Int2ObjectHashMap<>();
  private final Set<RuleWatch> polledWatches = new LinkedHashSet<>();
  private final Set<RuleWatch> holdingWatches = new LinkedHashSet<>();
  private final SequencedSet<RuleWatch> sweepOrder = new LinkedHashSet<>();
  private final ArrayDeque<RuleWatch> dueWatches = new ArrayDeque<>();

  /** The slots that have changed since the last pass. */
  private final BitSet changedSlots = new BitSet();

  /** Those that have changed since the holds last observed their views. */
  private final BitSet unobservedSlots = new BitSet();

  private long nextTickNs = Long.MIN_VALUE;
  private long earliestPassNs = Long.MIN_VALUE;
  private boolean passRequested;

  RuleScheduler(RuleContext context) {
    this.context = context;
    holdLogger = new HoldLogger(context, holdingWatches);
    timer = context.loop().createTimer(this::runTask);
    context.owner().getTable().addListener(this);
  }

  void close() {
    timer.cancel();
    context.owner().getTable().removeListener(this);
  }

  void addWatch(RuleWatch watch) {
    watchesBySlot.computeIfAbsent(watch.getSlot(), _ -> new ArrayList<>(1)).add(watch);
    sweepOrder.addFirst(watch);
    // The first scan of a few new watches does not wait for the sweep.
    watch.sweepDue = sweepOrder.size() <= SWEEP_COUNT;
    onWatchEvaluated(watch);
    enqueueWatch(watch);
    timer.scheduleBy(context.loop().getNowNs());
  }

  void removeWatch(RuleWatch watch) {
    Objects.requireNonNull(watchesBySlot.get(watch.getSlot())).remove(watch);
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
    for (int slot = unobservedSlots.nextSetBit(0);
        slot >= 0;
        slot = unobservedSlots.nextSetBit(slot + 1)) {
      for (RuleWatch watch : watchesBySlot.getOrDefault(slot, List.of())) {
        if (watch.holding) {
          watch.observeRow();
          onWatchEvaluated(watch);
        }
      }
    }
    unobservedSlots.clear();
  }

  @Override
  public void onSlotChanged(int slot) {
    changedSlots.set(slot);
    unobservedSlots.set(slot);
  }

  @Override
  public void onUpdate() {
    if (!sweepOrder.isEmpty()) {
      passRequested = true;
      timer.scheduleBy(Math.max(context.loop().getNowNs(), earliestPassNs));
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
      earliestPassNs = nowNs + Math.min(TICK_NS, sweepOrder.size() / 32 * 32 * PASS_SPACING_NS);
      startPass();
    }
    for (int work = 0; work < TASK_WORK && !dueWatches.isEmpty(); work++) {
      work += evaluateWatch(dueWatches.remove());
    }
    holdLogger.proposeHolds();
    if (!dueWatches.isEmpty() || holdLogger.hasEndedHolds()) {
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
      remaining -= watch.isIdle() ? 3 : 1;
    }
  }

  private void startPass() {
    polledWatches.forEach(this::enqueueWatch);
    for (int slot = changedSlots.nextSetBit(0);
        slot >= 0;
        slot = changedSlots.nextSetBit(slot + 1)) {
      for (RuleWatch watch : watchesBySlot.getOrDefault(slot, List.of())) {
        if (!watch.queued && watch.hasRelevantChange(row)) {
          enqueueWatch(watch);
        }
      }
    }
    changedSlots.clear();
  }

  private void enqueueWatch(RuleWatch watch) {
    if (!watch.queued) {
      watch.queued = true;
      dueWatches.add(watch);
    }
  }

  /** Returns the work of the scan that the evaluation has started. */
  private int evaluateWatch(RuleWatch watch) {
    boolean sweepDue = watch.sweepDue;
    watch.queued = false;
    watch.sweepDue = false;
    long scannedCount = watch.isClosed() ? -1 : watch.evaluateRule(sweepDue);
    return scannedCount < 0 ? 0 : SCAN_WORK + (int) Math.min(MAX_SCAN_WORK, scannedCount / 2);
  }
}
