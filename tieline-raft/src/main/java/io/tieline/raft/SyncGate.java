package io.tieline.raft;

import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets one sync cover a node's own round and those of the leaders that it follows.
 *
 * <p>Rounds start at multiples of the period, so with synchronized clocks their entries arrive
 * within a millisecond. A sync that started with the first would make the others wait for a second
 * one. So early in a period, syncs wait for the peers whose entries came early in the previous
 * period. A peer whose rounds have another phase is never waited for.
 */
final class SyncGate {
  /** How far into a period a sync waits; see journal/round-pacing.md. */
  private static final long WINDOW_NS = 2_000_000;

  private final EventLoop loop;
  private final RoundPacer pacer;
  private final Timer timer;
  private final List<RaftGroup> waitingGroups = new ArrayList<>();
  private final List<PeerChannel> expectedPeers = new ArrayList<>();
  private final List<PeerChannel> arrivedPeers = new ArrayList<>();
  private long periodStartNs;

  SyncGate(EventLoop loop, RoundPacer pacer) {
    this.loop = loop;
    this.pacer = pacer;
    timer = loop.createTimer(this::releaseGroups);
  }

  /** Call this when entries have arrived from {@code leader}. */
  void recordEntries(PeerChannel leader) {
    if (isInWindow() && !arrivedPeers.contains(leader)) {
      arrivedPeers.add(leader);
      if (expectedPeers.remove(leader) && expectedPeers.isEmpty()) {
        releaseGroups();
      }
    }
  }

  /** Returns whether {@code group} may sync now. If not, it gets another cycle when it may. */
  boolean admitSync(RaftGroup group) {
    if (!isInWindow() || expectedPeers.isEmpty()) {
      return true;
    }
    if (!waitingGroups.contains(group)) {
      waitingGroups.add(group);
    }
    timer.scheduleBy(periodStartNs + WINDOW_NS);
    return false;
  }

  /** Moves to the present period, and returns whether its window is still open. */
  private boolean isInWindow() {
    long nowNs = loop.getNowNs();
    long periodNs = pacer.getPeriodNs();
    long startNs = nowNs / periodNs * periodNs;
    if (startNs != periodStartNs) {
      expectedPeers.clear();
      if (startNs == periodStartNs + periodNs) {
        expectedPeers.addAll(arrivedPeers);
      }
      arrivedPeers.clear();
      periodStartNs = startNs;
    }
    return nowNs - startNs < WINDOW_NS;
  }

  private void releaseGroups() {
    timer.cancel();
    expectedPeers.clear();
    waitingGroups.forEach(RaftGroup::requestCycle);
    waitingGroups.clear();
  }
}
