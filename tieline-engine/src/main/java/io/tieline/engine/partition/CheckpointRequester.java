package io.tieline.engine.partition;

import io.tieline.engine.partition.replica.VersionedState;
import io.tieline.runtime.EventLoop;

/**
 * Returns a divergent follower to the owner's state: before each of its snapshots, and as soon as
 * its node has the active version again.
 *
 * <p>Such a follower applies every command at once, so that a failure of its version shows, and a
 * checkpoint is of use only to a replica that has not applied as far. It therefore defers commands
 * for one interval, and meanwhile asks the owner to log a checkpoint.
 */
final class CheckpointRequester {
  private static final long INTERVAL_NS = 4_000_000_000L;

  private final EventLoop loop;
  private final VersionedState versioned;
  private final Runnable requestSender;
  private long intervalEndNs = Long.MIN_VALUE;
  private boolean snapshotDue;
  private boolean requested;

  CheckpointRequester(EventLoop loop, VersionedState versioned, Runnable requestSender) {
    this.loop = loop;
    this.versioned = versioned;
    this.requestSender = requestSender;
  }

  /** Implements {@link io.tieline.raft.StateMachine#allowsLocalSnapshot}. */
  boolean allowsLocalSnapshot() {
    snapshotDue = versioned.needsCheckpoint();
    return !snapshotDue;
  }

  /** Returns whether the follower may leave a deferrable command unapplied. */
  boolean deferCommand() {
    if (!versioned.needsCheckpoint()) {
      return true;
    }
    if (loop.getNowNs() < intervalEndNs) {
      if (!requested) {
        requested = true;
        requestSender.run();
      }
      snapshotDue = false;
      return true;
    }
    if (snapshotDue || versioned.hasWithdrawnState()) {
      intervalEndNs = loop.getNowNs() + INTERVAL_NS;
      requested = false;
    }
    return false;
  }
}
