package io.tieline.testkit.simulation.storage;

import io.tieline.engine.history.ReadingHistory;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.grid.GridApplication;
import io.tieline.protocol.admin.CheckpointInfo;
import io.tieline.protocol.admin.SiteCopy;
import io.tieline.runtime.wire.WireReader;
import io.tieline.store.Segment;
import io.tieline.testkit.simulation.MemoryStorage;
import io.tieline.testkit.simulation.oracle.Violation;
import java.util.List;
import java.util.Objects;

/**
 * Checks that a backup has every listed segment and acknowledged reading, or names what it lacks.
 */
public final class BackupChecker {
  private BackupChecker() {}

  /** {@code hasRoom} is whether no node has reached its limit, so that nothing may be missing. */
  public static void checkBackup(
      MemoryStorage storage, List<OutageGateway> gateways, boolean hasRoom) {
    Backup backup = Backup.open(storage);
    List<Segment> namedSegments = backup.findMissingSegments();
    if (hasRoom && !namedSegments.isEmpty()) {
      throw new Violation("INCOMPLETE_BACKUP", "a healthy cluster's backup lacks " + namedSegments);
    }
    long readingCount = 0;
    boolean hasExpiry = false;
    for (SiteCopy copy : backup.copies()) {
      for (CheckpointInfo checkpoint : copy.listPartitionCheckpoints()) {
        ReadingHistory history = readHistory(storage, copy, checkpoint);
        hasExpiry |= history.getCatalog().expiredBeforeMs() > 0;
        readingCount += history.getUnsealedReadingCount();
        for (Segment segment : history.getCatalog().segments()) {
          if (!backup.segments().contains(segment) && !namedSegments.contains(segment)) {
            throw new Violation("INCOMPLETE_BACKUP", "the backup silently lacks " + segment);
          }
          readingCount += segment.kind() == Segment.Kind.ROWS ? segment.rowCount() : 0;
        }
      }
    }
    long expectedCount =
        gateways.stream()
            .mapToLong(gateway -> gateway.countAcknowledgedReadings(backup.getCompleteUnixMs()))
            .sum();
    if (!hasExpiry && readingCount < expectedCount) {
      throw new Violation(
          "INCOMPLETE_BACKUP",
          "the backup has %d of %d acknowledged readings".formatted(readingCount, expectedCount));
    }
  }

  private static ReadingHistory readHistory(
      MemoryStorage storage, SiteCopy copy, CheckpointInfo checkpoint) {
    PartitionState state = new PartitionState(new GridApplication());
    state.restoreSnapshot(
        checkpoint.index(), new WireReader(storage.readFile(checkpoint.getFileNameIn(copy.id()))));
    return state.getGraph() == null
        ? new ReadingHistory()
        : Objects.requireNonNull(state.getGraph()).getSources().getHistory();
  }
}
