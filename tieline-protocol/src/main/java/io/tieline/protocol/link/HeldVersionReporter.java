package io.tieline.protocol.link;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Collects the versions of other histories that this node and the nodes behind it hold, and passes
 * the highest of each history toward the partition's owner. The owner decides whether one shows a
 * loss, and jumps above one that blocks its rows.
 */
final class HeldVersionReporter {
  /** A report can be lost with its connection, so a conflict is reported until it ends. */
  private static final long CONFLICT_REPORT_INTERVAL_NS = 250_000_000;

  private record Origin(long historyId, boolean moved) {}

  private final Map<Origin, HeldVersion> unsentReports = new LinkedHashMap<>();
  private final Map<Object, HeldVersion> conflictsByHolder = new LinkedHashMap<>();
  private long nextConflictReportNs;

  /** Reports a version that a row of another history has replaced. */
  void addReport(HeldVersion held) {
    if (held.historyId() != HeldVersion.UNKNOWN_HISTORY) {
      unsentReports.merge(
          new Origin(held.historyId(), held.moved()),
          held,
          (first, second) -> first.version() >= second.version() ? first : second);
    }
  }

  /** Reports a version that no row can replace, until {@link #removeConflict}. */
  void addConflict(Object holder, HeldVersion held) {
    conflictsByHolder.put(holder, held);
  }

  void removeConflict(Object holder) {
    if (!conflictsByHolder.isEmpty()) {
      conflictsByHolder.remove(holder);
    }
  }

  /** Keeps the reports for which {@code sender} returns false. */
  void sendReports(long nowNs, Predicate<HeldVersion> sender) {
    if (!conflictsByHolder.isEmpty() && nowNs >= nextConflictReportNs) {
      nextConflictReportNs = nowNs + CONFLICT_REPORT_INTERVAL_NS;
      conflictsByHolder.values().forEach(this::addReport);
    }
    unsentReports.values().removeIf(sender);
  }
}
