package io.tieline.protocol.link;

import java.util.BitSet;

/**
 * Decides when {@link OwnerUpstream} copies one class of rows and renews their proofs: after the
 * first commit of each interval that changes one of them. Intervals are aligned to the clock, so
 * the partitions of a node share frames. After an idle period, a sweep is due at once.
 */
final class SweepSchedule {
  /** The owner's slots that changed since the last sweep. */
  final BitSet changedSlots = new BitSet();

  private final long intervalNs;
  private final long commitWaitNs;
  private long nextIntervalNs;
  private boolean changedSinceCheck;
  private boolean sweepPending;

  /**
   * Creates a schedule. With an {@code intervalNs} of 0, every commit that changes a row is swept.
   *
   * @param commitWaitNs how long into an interval a sweep waits for such a commit
   */
  SweepSchedule(long intervalNs, long commitWaitNs) {
    this.intervalNs = intervalNs;
    this.commitWaitNs = commitWaitNs;
  }

  void markChanged(int slot) {
    changedSlots.set(slot);
    changedSinceCheck = true;
  }

  /** Call this when rows or proofs have changed. */
  void requestSweep() {
    sweepPending = true;
  }

  /** Returns whether a sweep is due, and if so, expects the caller to run it. */
  boolean tryStartSweep(long nowNs) {
    boolean due = nowNs >= (changedSinceCheck ? nextIntervalNs : getDeadlineNs());
    changedSinceCheck = false;
    if (due) {
      sweepPending = false;
      nextIntervalNs = intervalNs == 0 ? nowNs : (nowNs / intervalNs + 1) * intervalNs;
    }
    return due;
  }

  /** Returns when the pending sweep is due without a further commit; the maximum if none is. */
  long getDeadlineNs() {
    return sweepPending ? nextIntervalNs + commitWaitNs : Long.MAX_VALUE;
  }
}
