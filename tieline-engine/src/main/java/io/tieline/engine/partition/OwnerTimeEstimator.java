package io.tieline.engine.partition;

import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.raft.Replica;
import io.tieline.runtime.EventLoop;

/** Lets a new owner continue the owner time of its predecessor. */
final class OwnerTimeEstimator {
  private static final long NS_PER_MS = 1_000_000;

  /** The largest difference between two median wall clocks that is not taken for an outage. */
  private static final long WALL_CLOCK_TOLERANCE_MS = 3_000;

  private final EventLoop loop;
  private final Replica replica;

  /** When this process first and last applied an entry of an owner, since its last interruption. */
  private long firstApplyNs = Replica.NO_TIME;

  private long lastApplyNs = Replica.NO_TIME;

  OwnerTimeEstimator(EventLoop loop, Replica replica) {
    this.loop = loop;
    this.replica = replica;
  }

  /** Call this after an entry with an owner time is applied. */
  void recordEntry() {
    long nowNs = loop.getNowNs();
    // After a pause, a process applies old entries that were queued in its connections.
    if (firstApplyNs == Replica.NO_TIME
        || nowNs - lastApplyNs > WALL_CLOCK_TOLERANCE_MS * NS_PER_MS) {
      firstApplyNs = nowNs;
    }
    lastApplyNs = nowNs;
  }

  /**
   * Returns the time since the last logged owner time, by this node's monotonic clock. If that is
   * unknown, returns the time by the median wall clock, so that the delay of a backlog shows, but
   * at least twice the silence timeout, so that every source becomes silent.
   *
   * @param wasOwner whether this leader logged that time
   */
  long estimateElapsedMs(ActorGraph graph, boolean wasOwner) {
    long silentAfterMs = graph.getSettings().silentAfterMs();
    long wallClockElapsedMs =
        graph.getWallClockMs() == 0 ? 0 : replica.getMedianWallClockMs() - graph.getWallClockMs();
    long fallbackMs = Math.max(graph.getMinUnknownOutageMs(), wallClockElapsedMs);
    long contactNs = wasOwner ? lastApplyNs : replica.getPreviousLeaderContactNs();
    if (contactNs == Replica.NO_TIME) {
      return fallbackMs;
    }
    // The previous leader may have logged no time. If this process has not followed the owner time
    // for a while either, only the wall clock can show that the last entry is old.
    boolean followed = lastApplyNs - firstApplyNs >= silentAfterMs * NS_PER_MS;
    long sinceNs = lastApplyNs == Replica.NO_TIME ? contactNs : Math.min(contactNs, lastApplyNs);
    long elapsedMs = (loop.getNowNs() - sinceNs) / NS_PER_MS;
    return !followed && wallClockElapsedMs > elapsedMs + WALL_CLOCK_TOLERANCE_MS
        ? wallClockElapsedMs
        : elapsedMs;
  }
}
