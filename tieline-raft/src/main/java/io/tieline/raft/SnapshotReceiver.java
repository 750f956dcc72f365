package io.tieline.raft;

import io.tieline.raft.Message.Header;
import io.tieline.raft.Message.SnapshotChunk;
import io.tieline.raft.storage.Snapshot;
import org.jspecify.annotations.Nullable;

/** Assembles the chunks of the latest transfer from this term's leader, and installs the result. */
final class SnapshotReceiver {
  private final RaftGroup group;
  private long attempt;
  private byte @Nullable [] data;
  private int receivedBytes;

  SnapshotReceiver(RaftGroup group) {
    this.group = group;
  }

  boolean isReceiving() {
    return data != null;
  }

  void reset() {
    attempt = 0;
    data = null;
  }

  void onChunk(PeerChannel leader, Header header, SnapshotChunk chunk) {
    LogPosition position = chunk.position();
    if (chunk.attempt() < attempt
        || group.snapshots.isInstalling()
        || group.log.containsEntry(position.index(), position.term())) {
      return;
    }
    if (chunk.attempt() > attempt) {
      attempt = chunk.attempt();
      data = new byte[chunk.totalBytes()];
      receivedBytes = 0;
    }
    byte[] buffer = data;
    if (buffer == null || buffer.length != chunk.totalBytes()) {
      return;
    }
    if (chunk.offset() == receivedBytes) {
      System.arraycopy(chunk.bytes(), 0, buffer, receivedBytes, chunk.bytes().length);
      receivedBytes += chunk.bytes().length;
    }
    group.respond(
        leader,
        header.round(),
        new Message.SnapshotProgress(header.incarnation(), attempt, receivedBytes));
    if (receivedBytes == buffer.length) {
      data = null;
      group.snapshots.installSnapshot(
          new Snapshot(position.index(), position.term(), buffer, buffer.length),
          chunk.commandAgeNs() < 0
              ? Replica.NO_TIME
              : group.context.loop.getNowNs() - chunk.commandAgeNs());
    }
  }
}
