package io.tieline.raft;

/**
 * The size limits of each group. Tests lower them to reach snapshots and flow control early.
 *
 * @param snapshotLogBytes the least amount of log between two local snapshots
 * @param retainedLogBytes the applied entries that stay in memory for a lagging member
 * @param windowBytes the entries or snapshot chunks that a member may leave unacknowledged
 * @param messageBytes the size of a snapshot chunk, and the size at which an append message ends
 * @param backlogBytes the proposed bytes from which {@link Replica#hasBacklog} holds
 */
public record ReplicationLimits(
    int snapshotLogBytes,
    int retainedLogBytes,
    int windowBytes,
    int messageBytes,
    int backlogBytes) {
  public static final ReplicationLimits DEFAULT =
      new ReplicationLimits(8 << 20, 8 << 20, 2 << 20, 128 << 10, 128 << 10);

  /** Returns the least amount of commands between two checkpoints. */
  int getMinCheckpointLogBytes() {
    return snapshotLogBytes / 16;
  }

  /**
   * Returns the amount of commands after which a checkpoint of {@code stateBytes} is due at once.
   * It bounds a takeover's replay; see journal/checkpoints.md.
   */
  long getMaxCheckpointLogBytes(int stateBytes) {
    return Math.min(
        10L * Math.max(getMinCheckpointLogBytes(), stateBytes), 3L * snapshotLogBytes + stateBytes);
  }
}
