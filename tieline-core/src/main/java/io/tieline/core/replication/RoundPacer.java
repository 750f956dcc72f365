package io.tieline.core.replication;

import io.tieline.protocol.runtime.EventLoop;
import io.tieline.protocol.runtime.Timer;
import java.util.ArrayList;
import java.util.List;

/**
 * Gathers the proposals of all groups that a node leads into rounds. A round costs four frames and
 * three syncs whatever it holds, so a busy node starts one per period. An idle node starts one at
 * once.
 */
final class RoundPacer {
  /** See journal/round-pacing.md for the CPU and latency at other periods. */
  private static final long PERIOD_NS = 10_000_000;

  /** A round this large is worth its fixed cost, so it does not wait. */
  private static final int FULL_ROUND_BYTES = 512 << 10;

  private final EventLoop loop;
  private final Timer timer;
  private final List<Leader> waitingLeaders = new ArrayList<>();
  private long waitingBytes;
  private long lastRoundNs = Long.MIN_VALUE / 2;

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
    long nowNs = loop.getNowNs();
    boolean immediate = waitingBytes >= FULL_ROUND_BYTES || nowNs - lastRoundNs >= 2 * PERIOD_NS;
    timer.scheduleBy(immediate ? nowNs : (nowNs / PERIOD_NS + 1) * PERIOD_NS);
  }

  private void startRound() {
    lastRoundNs = loop.getNowNs();
    waitingBytes = 0;
    waitingLeaders.forEach(Leader::releaseEntries);
    waitingLeaders.clear();
  }
}
