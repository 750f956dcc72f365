package io.tieline.engine.rule;

import io.tieline.engine.partition.entry.EntryType;
import io.tieline.engine.rule.book.Hold;
import io.tieline.engine.rule.book.RuleEntries;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Logs the holds of an owner's watches, so that the next owner can resume them. */
final class HoldLogger {
  /**
   * A change of owner adds up to this much to a hold's pause, with up to 256 holds. It also bounds
   * the rate at which more are logged in turn.
   */
  private static final long PERIOD_NS = 200_000_000;

  private static final int MAX_ENTRY_HOLD_COUNT = 256;

  private final RuleContext context;
  private final Set<RuleWatch> holdingWatches;
  private final ArrayDeque<RuleWatch> dueWatches = new ArrayDeque<>();

  /** Those whose logged hold has ended. The next owner must not resume it. */
  private final ArrayDeque<RuleWatch> endedWatches = new ArrayDeque<>();

  private long nextPeriodNs = Long.MIN_VALUE;

  HoldLogger(RuleContext context, Set<RuleWatch> holdingWatches) {
    this.context = context;
    this.holdingWatches = holdingWatches;
  }

  /** Returns whether the logged hold of {@code watch} has just ended. */
  boolean checkLoggedHold(RuleWatch watch) {
    if (watch.loggedHold == null || watch.loggedHold == watch.getHold()) {
      return false;
    }
    watch.loggedHold = null;
    return endedWatches.add(watch);
  }

  boolean hasEndedHolds() {
    return !endedWatches.isEmpty();
  }

  /** Proposes at most one entry. */
  void proposeHolds() {
    long nowNs = context.loop().getNowNs();
    boolean due = nowNs >= nextPeriodNs;
    if (!due && endedWatches.isEmpty()) {
      return;
    }
    if (due) {
      nextPeriodNs = nowNs + PERIOD_NS;
      if (dueWatches.isEmpty()) {
        dueWatches.addAll(holdingWatches);
      }
    }
    List<RuleWatch> watches = new ArrayList<>();
    for (ArrayDeque<RuleWatch> queue :
        due ? List.of(endedWatches, dueWatches) : List.of(endedWatches)) {
      while (watches.size() < MAX_ENTRY_HOLD_COUNT && !queue.isEmpty()) {
        RuleWatch watch = queue.remove();
        if (!watch.isClosed()) {
          watch.loggedHold = watch.getHold();
          watches.add(watch);
        }
      }
    }
    long timeMs = context.owner().getTimeMs();
    if (!watches.isEmpty() && context.replica().propose(encodeHolds(watches, timeMs)) < 0) {
      dueWatches.addAll(watches);
    }
  }

  /** Replaces the holds of {@code watches}. {@code timeMs} is the owner time. */
  private static byte[] encodeHolds(List<RuleWatch> watches, long timeMs) {
    WireWriter output =
        RuleEntries.startEntry(EntryType.RULE_HOLDS)
            .writeVarLong(timeMs)
            .writeVarLong(watches.size());
    WireWriter encoding = new WireWriter();
    for (RuleWatch watch : watches) {
      Hold hold = watch.getHold();
      watch.key.write(output).writeVarLong(watch.revision).writeBoolean(hold != null);
      if (hold != null) {
        hold.write(encoding.reset(), timeMs);
        output.writeBytes(encoding.toByteArray());
      }
    }
    return output.toByteArray();
  }
}
