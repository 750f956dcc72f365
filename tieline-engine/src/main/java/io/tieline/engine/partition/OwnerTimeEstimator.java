package io.tieline.engine.partition;

import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.protocol.cluster.ClusterSettings;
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

  private static final long SEED_TOLERANCE_MS = 250;

  /**
   * What the wall clock may add to an estimate: a lasting delay of a leader's frames of 1 s, and
   * the age of its last entry when it sent the last frame.
   */
  private static final long MAX_FRAME_DELAY_MS =
      1_000 + PartitionOwner.ACTIVE_TICK_INTERVAL_NS / NS_PER_MS;

  /** Once {@link #followedNs} has reached this, the wall clock can add only such a delay. */
  private static final long MIN_FOLLOWED_NS = 500_000_000;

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

  /** Whether an entry has arrived that was logged after this replica joined its group. */
  private boolean hasCurrentEntry;

  /** The time during which such entries have arrived as the owner time advanced. */
  private long followedNs;

  /** The owner time minus the monotonic time, by the least delayed recent entry. */
  private long offsetNs = NO_OFFSET;

  /** The same for the owner time that this leader has chosen. */
  private long ownOffsetNs;

  /** The monotonic time of the last entry that was committed while its author was known to lead. */
  private long confirmedEntryNs = Replica.NO_TIME;

  /** When the owner time of the seed of a planned move was logged, until another is. */
  private long handoverNs = Replica.NO_TIME;

  OwnerTimeEstimator(EventLoop loop, Replica replica) {
    this.loop = loop;
    this.replica = replica;
  }

  /**
   * Call this when an entry with the owner time {@code ownerTimeMs} is committed.
   *
   * @param isOwner whether this node serves as the partition's owner
   */
  void recordEntry(long ownerTimeMs, boolean isOwner) {
    long nowNs = loop.getNowNs();
    long ownerTimeNs = ownerTimeMs * NS_PER_MS;
    if (lastApplyNs != Replica.NO_TIME) {
      // A pause advances only the monotonic time, and the backlog after it only the owner time.
      long stepNs = Math.max(0, Math.min(nowNs - lastApplyNs, ownerTimeNs - lastOwnerTimeNs));
      followedNs += hasCurrentEntry ? stepNs : 0;
      offsetNs -= stepNs / OFFSET_DECAY_DIVISOR;
    }
    offsetNs = Math.max(offsetNs, ownerTimeNs - nowNs);
    if (followedNs >= MIN_FOLLOWED_NS
        && (isOwner || replica.getPreviousLeaderContactNs() != Replica.NO_TIME)) {
      confirmedEntryNs = ownerTimeNs - offsetNs;
    }
    lastApplyNs = nowNs;
    lastOwnerTimeNs = ownerTimeNs;
    hasCurrentEntry = replica.hasJoined();
    handoverNs = Replica.NO_TIME;
  }

  void recordHandover(long timeNs) {
    handoverNs = timeNs;
  }

  /** Call this after a snapshot, whose owner time has an unknown age, is restored. */
  void recordSnapshot() {
    lastApplyNs = Replica.NO_TIME;
    followedNs = 0;
    hasCurrentEntry = false;
    handoverNs = Replica.NO_TIME;
  }

  /**
   * Returns the time since the last logged owner time, by this node's monotonic clock. If that is
   * unknown, returns the time by the median wall clock, so that the delay of a backlog shows, but
   * at least twice the silence timeout, so that every source becomes silent.
   *
   * @param settings those under which the step is applied
   * @param wasOwner whether this leader has called this method before, and used the result
   */
  long estimateElapsedMs(ActorGraph graph, ClusterSettings settings, boolean wasOwner) {
    if (!wasOwner) {
      ownOffsetNs =
          (graph.getTimeMs() + estimateOutageMs(graph, settings)) * NS_PER_MS - loop.getNowNs();
    }
    return Math.max(0, (loop.getNowNs() + ownOffsetNs) / NS_PER_MS - graph.getTimeMs());
  }

  private long estimateOutageMs(ActorGraph graph, ClusterSettings settings) {
    long wallClockElapsedMs =
        graph.getWallClockMs() == 0 ? 0 : replica.getMedianWallClockMs() - graph.getWallClockMs();
    long fallbackMs = Math.max(ActorGraph.getMinUnknownOutageMs(settings), wallClockElapsedMs);
    if (handoverNs != Replica.NO_TIME) {
      return Math.min(fallbackMs, (loop.getNowNs() - handoverNs) / NS_PER_MS);
    }
    long minElapsedMs =
        offsetNs == NO_OFFSET ? 0 : (loop.getNowNs() + offsetNs) / NS_PER_MS - graph.getTimeMs();
    long contactNs = replica.getPreviousLeaderContactNs();
    if (contactNs == Replica.NO_TIME) {
      // A leader that logged no time has changed the log. Earlier entries still bound the owner
      // time.
      if (replica.hasHadLeaderContact()
          && Math.abs(wallClockElapsedMs - minElapsedMs) <= WALL_CLOCK_TOLERANCE_MS) {
        return Math.max(0, Math.max(minElapsedMs, wallClockElapsedMs));
      }
      // The wall clock may have stepped. The last entry is not older than the confirmed one.
      long maxElapsedMs =
          confirmedEntryNs == Replica.NO_TIME
              ? Long.MAX_VALUE
              : (loop.getNowNs() - confirmedEntryNs) / NS_PER_MS;
      return Math.max(
          minElapsedMs, maxElapsedMs <= WALL_CLOCK_TOLERANCE_MS ? maxElapsedMs : fallbackMs);
    }
    long elapsedMs = Math.max(minElapsedMs, (loop.getNowNs() - contactNs) / NS_PER_MS);
    long errorMs = wallClockElapsedMs - elapsedMs;
    if (followedNs >= MIN_FOLLOWED_NS) {
      return errorMs <= MAX_FRAME_DELAY_MS ? Math.max(elapsedMs, wallClockElapsedMs) : elapsedMs;
    }
    // The entries may be replayed ones, and their leader may have logged no time. Only the wall
    // clock can then confirm the estimate. A seed's age is unknown, so it gets less tolerance.
    boolean seeded = replica.getEpoch() > 0 && lastApplyNs == Replica.NO_TIME;

    if (Math.abs(errorMs) <= (seeded ? SEED_TOLERANCE_MS : WALL_CLOCK_TOLERANCE_MS)) {
      return hasCurrentEntry ? elapsedMs : Math.max(elapsedMs, wallClockElapsedMs);
    }
    return hasCurrentEntry ? Math.max(elapsedMs, wallClockElapsedMs) : fallbackMs;
  }
}
