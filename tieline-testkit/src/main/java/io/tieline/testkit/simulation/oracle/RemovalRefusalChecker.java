package io.tieline.testkit.simulation.oracle;

import io.tieline.engine.catalog.operation.UnsalvagedHistoryException;
import io.tieline.raft.storage.DeposedHistories;
import io.tieline.raft.storage.DeposedHistory;
import io.tieline.runtime.disk.FileOperations;
import java.util.List;

/** Compares a refused removal with the node's files, not with the status that caused it. */
public final class RemovalRefusalChecker {
  private RemovalRefusalChecker() {}

  /** Throws a {@link Violation} unless {@code refusal} names histories, all in {@code files}. */
  public static void checkRefusal(UnsalvagedHistoryException refusal, FileOperations files) {
    List<String> storedIds =
        DeposedHistories.readHistories(files, 0).stream().map(DeposedHistory::id).toList();
    List<String> reportedIds = refusal.listHistoryIds();
    if (reportedIds.isEmpty() || !storedIds.containsAll(reportedIds)) {
      throw new Violation(
          "UNJUSTIFIED_REFUSAL",
          "the removal was refused for the deposed histories %s, but the node's directory has %s: %s"
              .formatted(reportedIds, storedIds, refusal.getMessage()));
    }
  }
}
