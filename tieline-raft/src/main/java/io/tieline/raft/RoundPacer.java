package io.tieline.raft;

import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Gathers the proposals of all groups that a node leads into rounds. A round costs four frames and
 * three syncs whatever it holds, so a node starts at most one per period. The first proposal of a
 * period starts it at once, together with all that was read in the same cycle.
 */
final class RoundPacer {
  /** A round this large does not wait, so that the limits on pending bytes do not cap the rate. */
  private static final int FULL_ROUND_BYTES = 4 << 20;

  private final EventLoop loop;
  private final Timer timer;
  private final List<Leader> waitingLeaders = new ArrayList<>();
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private long periodNs = EventLoop.ROUND_PERIOD_NS;
  private long waitingBytes;
  private long lastRoundNs = Long.MIN_VALUE / 2;
  private long lastTaskNs = Long.MIN_VALUE / 2;

  RoundPacer(EventLoop loop) {
    this.loop = loop;
    timer = loop.createTimer(this::startRound);
  }

  long getPeriodNs() {
    return periodNs;
  }

  void setPeriodNs(long newPeriodNs) {
    periodNs = newPeriodNs;
  }

  /** Calls {@link Leader#releaseEntries} in the next round. */
  void requestRound(Leader leader, int byteCount) {
    if (!waitingLeaders.contains(leader)) {
      waitingLeaders.add(leader);
    }
    waitingBytes += byteCount;
    scheduleRound(
        waitingBytes >= loop.varyConstant(FULL_ROUND_BYTES, 32, 512)
            || isInEarlierPeriod(lastRoundNs));
  }

  /** See {@link Replica#runBeforeNextRound}. Tasks that propose nothing are paced as well. */
  void runBeforeNextRound(Runnable task) {
    tasks.add(task);
    scheduleRound(isInEarlierPeriod(lastRoundNs) && isInEarlierPeriod(lastTaskNs));
  }

  private boolean isInEarlierPeriod(long timeNs) {
    return timeNs / periodNs < loop.getNowNs() / periodNs;
  }

  private void scheduleRound(boolean immediate) {
    long nowNs = loop.getNowNs();
    timer.scheduleBy(immediate ? nowNs : (nowNs / periodNs + 1) * periodNs);
  }

  private void startRound() {
    for (int remaining = tasks.size(); remaining > 0; remaining--) {
      lastTaskNs = loop.getNowNs();
      tasks.remove().run();
    }
    // The tasks' proposals join this round, so only new tasks need another.
    timer.cancel();
    if (!tasks.isEmpty()) {
      scheduleRound(false);
    }
    if (!waitingLeaders.isEmpty()) {
      lastRoundNs = loop.getNowNs();
    }
    waitingBytes = 0;
    waitingLeaders.forEach(Leader::releaseEntries);
    waitingLeaders.clear();
  }
}
