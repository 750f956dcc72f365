package io.tieline.testkit.verification.check;

import io.tieline.testkit.verification.history.Fault;
import io.tieline.testkit.verification.history.History;
import io.tieline.testkit.verification.history.History.Post;
import io.tieline.testkit.verification.history.Violation.Check;
import io.tieline.testkit.verification.history.Workload.Meter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks the replies to writes: a running node answers within 1.5 s, and acknowledges nothing
 * across a cut (P2); a site that no fault affects keeps saving its own meters (P6), and so does one
 * that has lost a single node.
 */
final class WriteCheck {
  private static final int REPLY_TIMEOUT_MS = 1_500;

  long readingCount;
  long replyMaxMs;
  long refusedPostCount;

  private final History history;
  private final FaultModel model;
  private final Findings findings;

  WriteCheck(History history, FaultModel model, Findings findings) {
    this.history = history;
    this.model = model;
    this.findings = findings;
  }

  void checkMeter(Meter meter) {
    List<Fault> faults = new ArrayList<>(model.listAffectingFaults(Set.of(meter.site())));
    faults.addAll(model.listGatewayFaults(List.of(meter)));
    int[] sentMs = history.sentMs().get(meter.index());
    int[] acknowledgedMs = history.acknowledgedMs().get(meter.index());
    Map<Integer, Integer> withdrawnMs = history.withdrawnMs().getOrDefault(meter.index(), Map.of());
    for (int sequence = 1; sequence < sentMs.length; sequence++) {
      if (sentMs[sequence] == History.NEVER) {
        continue;
      }
      readingCount++;
      int firstAcknowledgedMs = withdrawnMs.getOrDefault(sequence, acknowledgedMs[sequence]);
      int deadlineMs = sentMs[sequence] + FaultModel.FLAG_TIMEOUT_MS;
      if (acknowledgedMs[sequence] == History.NEVER) {
        findings.addViolation(
            Check.NO_RECOVERY, sentMs[sequence], meter + " never got a result for " + sequence);
      } else if (firstAcknowledgedMs > deadlineMs
          && model.isHealthy(faults, sentMs[sequence], deadlineMs)) {
        findings.addViolation(
            Check.SLOW_WRITE,
            sentMs[sequence],
            meter + " sequence " + sequence + " waited until " + acknowledgedMs[sequence] + " ms");
      } else if (acknowledgedMs[sequence] > deadlineMs) {
        checkFailover(meter, faults, sentMs[sequence], firstAcknowledgedMs);
      }
    }
  }

  private void checkFailover(Meter meter, List<Fault> faults, int sentMs, int acknowledgedMs) {
    for (Fault fault : faults) {
      long deadlineMs = Math.max(sentMs, fault.activeMs()) + FaultModel.FAILOVER_TIMEOUT_MS;
      if (fault.overlaps(sentMs, sentMs)
          && acknowledgedMs > deadlineMs
          && model.requiresFailover(fault, faults, deadlineMs)) {
        findings.addViolation(
            Check.SLOW_FAILOVER,
            sentMs,
            meter + " waited until " + acknowledgedMs + " ms: " + fault.formatSummary());
      }
    }
  }

  void checkPost(Post post) {
    refusedPostCount += post.status() == 503 ? 1 : 0;

    for (Fault fault : history.faults()) {

      if (post.acknowledgedCount() > 0
          && fault.activeMs() < post.startMs()
          && post.endMs() < fault.undoMs()
          && !model.reachesAny(fault, post.site(), Set.of(post.node()))) {
        findings.addViolation(
            Check.ACKNOWLEDGED_ACROSS_CUT, post.startMs(), post + " in " + fault.formatSummary());
      }
    }
    if (post.startMs() >= history.readyMs()
        && !model.wasStopped(post.node(), post.startMs(), post.endMs())) {
      replyMaxMs = Math.max(replyMaxMs, post.endMs() - post.startMs());
      if (post.endMs() - post.startMs() > REPLY_TIMEOUT_MS) {
        findings.addViolation(Check.SLOW_REPLY, post.startMs(), post + " took over 1.5 s");
      }
    }
  }
}
