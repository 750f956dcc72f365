package io.tieline.raft;

import io.tieline.raft.storage.Snapshot;
import io.tieline.raft.storage.StoredLog;
import io.tieline.runtime.disk.FileOperations;
import io.tieline.runtime.wire.WireReader;

/** Receives the content of a {@link StoredLog} as a {@link StateMachine} would. */
public interface StoredLogVisitor {
  void restoreSnapshot(long index, WireReader input);

  void apply(long index, WireReader command);

  void applyDiscontinuity(long index, Discontinuity discontinuity);

  /** Blocks to pass the snapshot and every later entry of {@code log} to {@code visitor}. */
  static void replayLog(FileOperations files, StoredLog log, StoredLogVisitor visitor) {
    Snapshot snapshot = log.readSnapshot(files);
    if (snapshot != null) {
      WireReader input = new WireReader(snapshot.data(), 0, snapshot.length());
      SnapshotManager.readHeader(input);
      visitor.restoreSnapshot(snapshot.index(), input);
    }
    log.readEntries(
        files,
        entry -> {
          if (entry.kind() == GroupLog.COMMAND) {
            visitor.apply(entry.index(), entry.openPayload());
          } else if (entry.kind() == GroupLog.DISCONTINUITY) {
            visitor.applyDiscontinuity(entry.index(), Discontinuity.read(entry.openPayload()));
          }
        });
  }
}
