package io.tieline.raft;

import io.tieline.raft.storage.Snapshot;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Sends one snapshot to a member in chunks, within a window. After a pause in the member's progress
 * it resumes from the last acknowledged offset. The transfer ends when the member accepts a
 * heartbeat that names the snapshot's position.
 */
final class SnapshotSender {
  private static final long RETRANSMISSION_TIMEOUT_NS = 1_000_000_000;

  private final RaftGroup group;
  private final PeerChannel peer;
  private final long attempt;
  private @Nullable Snapshot snapshot;
  private final LogPosition position;
  private final long commandNs;
  private int sentBytes;
  private int acknowledgedBytes;
  private long lastProgressNs;

  SnapshotSender(
      RaftGroup group, PeerChannel peer, long attempt, Snapshot snapshot, long commandNs) {
    this.group = group;
    this.peer = peer;
    this.attempt = attempt;
    this.snapshot = snapshot;
    this.commandNs = commandNs;
    position = new LogPosition(snapshot.term(), snapshot.index());
    lastProgressNs = group.context.clock.getTimeNs();
    group.logInfo("sending a snapshot of " + snapshot.length() + " bytes to " + peer.getName());
  }

  LogPosition getPosition() {
    return position;
  }

  /** Returns for how long the member has had every chunk, or 0. */
  long getInstallationNs() {
    return snapshot == null || acknowledgedBytes < snapshot.length()
        ? 0
        : group.context.clock.getTimeNs() - lastProgressNs;
  }

  void onProgress(Message.SnapshotProgress progress) {
    if (progress.attempt() == attempt && progress.receivedBytes() > acknowledgedBytes) {
      acknowledgedBytes = progress.receivedBytes();
      sentBytes = Math.max(sentBytes, acknowledgedBytes);
      lastProgressNs = group.context.clock.getTimeNs();
    }
  }

  /** Frees the snapshot's memory and the node's transfer. No chunk is sent afterwards. */
  void releaseSnapshot() {
    if (snapshot != null) {
      snapshot = null;
      group.context.finishSnapshotTransfer();
    }
  }

  void sendChunks() {
    if (snapshot == null) {
      return;
    }
    long nowNs = group.context.clock.getTimeNs();
    if (acknowledgedBytes < snapshot.length()
        && nowNs - lastProgressNs > RETRANSMISSION_TIMEOUT_NS) {
      sentBytes = acknowledgedBytes;
      lastProgressNs = nowNs;
    }
    long commandAgeNs =
        commandNs == Replica.NO_TIME ? -1 : group.context.loop.getNowNs() - commandNs;
    ReplicationLimits limits = group.context.limits;
    while (sentBytes < snapshot.length()
        && sentBytes - acknowledgedBytes < limits.windowBytes()
        && peer.hasCapacity()) {
      int endOffset = sentBytes + Math.min(limits.messageBytes(), snapshot.length() - sentBytes);
      byte[] bytes = Arrays.copyOfRange(snapshot.data(), sentBytes, endOffset);
      group.send(
          peer,
          new Message.SnapshotChunk(
              attempt, position, snapshot.length(), sentBytes, bytes, commandAgeNs));
      sentBytes = endOffset;
    }
  }
}
