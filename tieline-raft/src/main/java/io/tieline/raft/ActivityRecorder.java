package io.tieline.raft;

/**
 * Keeps on disk what the group last committed under a leader, to within a second. After a restart,
 * that shows whether another history lacks committed entries of this log.
 */
final class ActivityRecorder {
  private static final long INTERVAL_NS = 1_000_000_000;

  private final RaftGroup group;
  private long recordedIndex;
  private long intervalNumber;

  /**
   * The frames that a cut has delayed make a former leader seem present for less than an interval.
   */
  private boolean ledThroughInterval;

  ActivityRecorder(RaftGroup group) {
    this.group = group;
  }

  /** All groups of a node record in the same tick, and so share one sync. */
  void onTick() {
    boolean led = !group.getLeaderName().isEmpty();
    ledThroughInterval &= led;
    long number = group.context.clock.getTimeNs() / INTERVAL_NS;
    if (number != intervalNumber) {
      if (ledThroughInterval && group.log.getCommitIndex() > recordedIndex) {
        recordCommit();
      }
      intervalNumber = number;
      ledThroughInterval = led;
    }
  }

  void recordCommit() {
    recordedIndex = group.log.getCommitIndex();
    group.saveMetadata(group.getMetadata().withCommit(group.log.getPosition(recordedIndex)));
    group.context.store.sync(() -> {});
  }
}
