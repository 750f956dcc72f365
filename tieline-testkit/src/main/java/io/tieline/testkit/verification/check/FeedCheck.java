package io.tieline.testkit.verification.check;

import io.tieline.protocol.link.StaleReason;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.verification.history.Fault;
import io.tieline.testkit.verification.history.History;
import io.tieline.testkit.verification.history.History.Copy;
import io.tieline.testkit.verification.history.Read;
import io.tieline.testkit.verification.history.Value;
import io.tieline.testkit.verification.history.Violation.Check;
import io.tieline.testkit.verification.history.Workload.WatchedView;
import java.util.List;

/**
 * Checks the reads of a view while one of its feeds is stopped or behind (P4). The view is never
 * fresh, it is stale if and only if the feed has over 10% of its meters, it counts those meters,
 * and it never understates the feed's age.
 */
final class FeedCheck {
  long cutCopyCount;
  long flagMaxMs;

  private final FaultModel model;
  private final Findings findings;

  FeedCheck(FaultModel model, Findings findings) {
    this.model = model;
    this.findings = findings;
  }

  void checkCopy(WatchedView view, Copy copy) {
    List<Fault> clusterFaults = model.listAffectingFaults(view, copy.reader());
    for (Fault fault : model.listFeedFaults(view.meters())) {
      cutCopyCount++;
      long meterCount = view.meters().stream().filter(fault::stopsFeed).count();
      boolean isLarge = FaultModel.isLargeShare(meterCount, view.meters().size());
      int staleSinceMs = History.NEVER;
      for (Read read : copy.listReadsFrom(fault.activeMs())) {
        Value value = read.value();
        if (read.endMs() >= fault.endMs()) {
          break;
        }
        if (value == null) {
          continue;
        }
        if (read.endMs() < fault.undoMs()) {
          checkFlag(copy, read, fault, isLarge);
        }
        boolean isChecked =
            !isLarge && model.isHealthy(clusterFaults, read.startMs(), read.endMs());
        boolean isStale = isChecked && read.status() == ViewStatus.STALE;
        staleSinceMs = isStale ? Math.min(staleSinceMs, read.startMs()) : History.NEVER;
        if (isChecked) {
          checkSmallShare(copy, read, value, fault, meterCount, staleSinceMs);
        }
      }
    }
  }

  private void checkFlag(Copy copy, Read read, Fault fault, boolean isLarge) {
    long elapsedMs = read.startMs() - fault.activeMs();
    boolean isStale = read.status() == ViewStatus.STALE;
    if (isLarge ? !isStale : read.status() == ViewStatus.FRESH) {
      flagMaxMs = Math.max(flagMaxMs, elapsedMs);
      if (elapsedMs > FaultModel.FLAG_TIMEOUT_MS) {
        findings.addViolation(
            Check.UNFLAGGED_CUT, copy, read, "is not flagged in " + fault.formatSummary());
        return;
      }
    }
    // Without a proof, feed_age_ms is an estimate from wall clocks.
    if (read.feedAgeMs() != Read.NO_PROOF
        && read.ageMs() != Read.NO_PROOF
        && read.feedAgeMs() < elapsedMs - FaultModel.CLOCK_ERROR_MS) {
      findings.addViolation(
          Check.WRONG_FEED_AGE, copy, read, "understates " + fault.formatSummary());
    }
  }

  /** A stale spell with another cause, such as another lost feed, has the usual limit of 2 s. */
  private void checkSmallShare(
      Copy copy, Read read, Value value, Fault fault, long meterCount, int staleSinceMs) {
    Value.Held held = value.held();
    if (read.status() == ViewStatus.STALE) {
      if (!copy.reader().slow()
          && ((read.reason() == StaleReason.FEED_BEHIND
                  && !FaultModel.isLargeShare(held.unreachableCount(), value.meterCount()))
              || read.endMs() - staleSinceMs > FaultModel.FLAG_TIMEOUT_MS)) {
        findings.addViolation(
            Check.STALE_BY_SMALL_FEED, copy, read, "is stale in " + fault.formatSummary());
      }
    } else if (read.endMs() < fault.undoMs()
        && read.computeProofMs() > fault.activeMs() + FaultModel.FLAG_TIMEOUT_MS
        && Math.min(held.unreachableCount(), held.meterCount()) < meterCount) {
      findings.addViolation(
          Check.UNFLAGGED_HELD,
          copy,
          read,
          "lacks the " + meterCount + " meters of " + fault.formatSummary());
    }
  }
}
