package io.tieline.raft;

import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Gathers the proposals of all groups that a node leads into rounds. A round costs four frames and
 * three syncs whatever it holds, so a busy node starts one per period. An idle node starts one at
 * once.
 *
 * <p>The period is twice the recent commit time, within bounds. Slow commits mean that the machines
 * are short of CPU or that frames and syncs are expensive, and fewer rounds relieve both.
 */
final class RoundPacer {
  /** See journal/round-pacing.md for the CPU and latency at other periods. */
  private static final long MIN_PERIOD_NS = 10_000_000;

  private static final long MAX_PERIOD_NS = 25_000_000;
  private static final long PERIOD_STEP_NS = 5_000_000;

  /** The inverse weight of the newest commit time in the moving average. */
  private static final int SMOOTHING_ROUND_COUNT = 32;

  /** A round this large is worth its fixed cost, so it does not wait. */
  private static final int FULL_ROUND_BYTES = 512 << 10;

  private final EventLoop loop;
  private final Timer timer;
  private final List<Leader> waitingLeaders = new ArrayList<>();
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private long waitingBytes;
  private long meanCommitNs;
  private long lastRoundNs = Long.MIN_VALUE / 2;
  private long lastTaskNs = Long.MIN_VALUE / 2;

  RoundPacer(EventLoop loop) {
    this.loop = loop;
    timer = loop.createTimer(this::startRound);
  }

  /** Calls {@link Leader#releaseEntries} in the next round. */
  void requestRound(Leader leader, int byteCount) {
    if (!waitingLeaders.contains(leader)) {
      waitingLeaders.add(leader);
    }
    waitingBytes += byteCount;
    scheduleRound(
        waitingBytes >= loop.varyConstant(FULL_ROUND_BYTES, 32, 512) || isIdleSince(lastRoundNs));
  }

  /** See {@link Replica#runBeforeNextRound}. Tasks that propose nothing are paced as well. */
  void runBeforeNextRound(Runnable task) {
    tasks.add(task);
    scheduleRound(isIdleSince(lastRoundNs) && isIdleSince(lastTaskNs));
  }

  /** Takes the time from the start of a round to its commit. One long stall has little weight. */
  void recordCommitTime(long durationNs) {
    meanCommitNs +=
        (Math.min(durationNs, 2 * MAX_PERIOD_NS) - meanCommitNs) / SMOOTHING_ROUND_COUNT;
  }

  long getPeriodNs() {
    return Math.clamp(
        2 * meanCommitNs / PERIOD_STEP_NS * PERIOD_STEP_NS, MIN_PERIOD_NS, MAX_PERIOD_NS);
  }

  private boolean isIdleSince(long timeNs) {
    return loop.getNowNs() - timeNs >= 2 * getPeriodNs();
  }

  private void scheduleRound(boolean immediate) {
    long nowNs = loop.getNowNs();
    long periodNs = getPeriodNs();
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
