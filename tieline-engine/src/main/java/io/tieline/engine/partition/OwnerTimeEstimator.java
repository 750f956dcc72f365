package io.tieline.engine.partition;

import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.raft.Replica;
import io.tieline.runtime.EventLoop;

/**
 * Lets a new owner continue the owner time of its predecessor.
 *
 * <p>The last entry may have waited in a socket during a pause or a cut, so its arrival does not
 * show its age. Each entry gives a lower bound on the current owner time, and the highest counts.
 */
final class OwnerTimeEstimator {
  private static final long NS_PER_MS = 1_000_000;

  /** The largest difference between two median wall clocks that is not taken for an outage. */
  private static final long WALL_CLOCK_TOLERANCE_MS = 3_000;

  /**
   * {@link #offsetNs} falls by the followed time divided by this, so that it follows an owner whose
   * clock is slower than this node's.
   */
  private static final long OFFSET_DECAY_DIVISOR = 16;

  private static final long NO_OFFSET = Long.MIN_VALUE;

  private final EventLoop loop;
  private final Replica replica;

  /** When this process last applied an entry of an owner, and that entry's owner time. */
  private long lastApplyNs = Replica.NO_TIME;

  private long lastOwnerTimeNs;

  /** The time during which entries have arrived as the owner time advanced. */
  private long followedNs;

  /** The owner time minus the monotonic time, by the least delayed recent entry. */
  private long offsetNs = NO_OFFSET;

  /** When the owner before a planned move was last known to serve. */
  private long handoverNs = Replica.NO_TIME;

  OwnerTimeEstimator(EventLoop loop, Replica replica) {
    this.loop = loop;
    this.replica = replica;
  }

  /** Call this when an entry with the owner time {@code ownerTimeMs} is committed. */
  void recordEntry(long ownerTimeMs) {
    long nowNs = loop.getNowNs();
    long ownerTimeNs = ownerTimeMs * NS_PER_MS;
    if (lastApplyNs != Replica.NO_TIME) {
      // A pause advances only the monotonic time, and the backlog after it only the owner time.
      long stepNs = Math.max(0, Math.min(nowNs - lastApplyNs, ownerTimeNs - lastOwnerTimeNs));
      followedNs += stepNs;
      offsetNs -= stepNs / OFFSET_DECAY_DIVISOR;
    }
    offsetNs = Math.max(offsetNs, ownerTimeNs - nowNs);
    lastApplyNs = nowNs;
    lastOwnerTimeNs = ownerTimeNs;
  }

  void recordHandover(long timeNs) {
    handoverNs = timeNs;
  }

  /** Call this after a snapshot, whose owner time has an unknown age, is restored. */
  void recordSnapshot() {
    lastApplyNs = Replica.NO_TIME;
    followedNs = 0;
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
    // The command that adopts an epoch is no evidence that its leader logged an owner time.
    if (contactNs == Replica.NO_TIME
        || (replica.getEpoch() > 0 && lastApplyNs == Replica.NO_TIME)) {
      return handoverNs == Replica.NO_TIME
          ? fallbackMs
          : Math.min(fallbackMs, (loop.getNowNs() - handoverNs) / NS_PER_MS);
    }
    // The previous leader may have logged no time. If this process has not followed the owner time
    // for a while either, only the wall clock can show that the last entry is old.
    boolean followed = followedNs >= silentAfterMs * NS_PER_MS;
    long sinceNs = lastApplyNs == Replica.NO_TIME ? contactNs : Math.min(contactNs, lastApplyNs);
    long elapsedMs = (loop.getNowNs() - sinceNs) / NS_PER_MS;
    if (offsetNs != NO_OFFSET) {
      elapsedMs = Math.max(elapsedMs, (loop.getNowNs() + offsetNs) / NS_PER_MS - graph.getTimeMs());
    }
    return !followed && wallClockElapsedMs > elapsedMs + WALL_CLOCK_TOLERANCE_MS
        ? wallClockElapsedMs
        : elapsedMs;
  }
}
