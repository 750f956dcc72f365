package io.tieline.testkit.verification.check;

import io.tieline.testkit.verification.history.Fault;
import io.tieline.testkit.verification.history.History;
import io.tieline.testkit.verification.history.History.Copy;
import io.tieline.testkit.verification.history.Value;
import io.tieline.testkit.verification.history.Violation;
import io.tieline.testkit.verification.history.Workload;
import io.tieline.testkit.verification.history.Workload.WatchedView;
import java.util.List;
import java.util.Map;

/**
 * The result of checking a history. docs/verification.md explains each member.
 *
 * @param violations the earliest few of each check
 */
public record Verdict(
    long violationCount,
    long faultCount,
    long checkedOperationCount,
    long loadSeconds,
    long readingCount,
    long readCount,
    long postCount,
    long refusedPostCount,
    long commandCount,
    long cutCopyCount,
    long staleFlagMaxMs,
    long failoverMaxMs,
    long replyMaxMs,
    long commandP99Ms,
    double falseStaleFraction,
    double lightLossStaleFraction,
    Map<String, Long> healMaxMs,
    Map<Violation.Check, Long> violationCounts,
    List<Violation> violations) {

  /** Runs every check. */
  public static Verdict checkHistory(History history) {
    Workload workload = new Workload(history.topology());
    Findings findings = new Findings();
    for (Violation violation : history.violations()) {
      findings.addViolation(violation.check(), violation.timeMs(), violation.message());
    }
    FaultModel model = new FaultModel(history);
    WriteCheck writes = new WriteCheck(history, model, findings);
    workload.getMeters().forEach(writes::checkMeter);
    history.posts().forEach(writes::checkPost);
    FreshnessCheck freshness = new FreshnessCheck(history, model, findings);
    CommandCheck commands = new CommandCheck(history, model, findings);
    for (WatchedView view : workload.getViews()) {
      List<Copy> copies =
          history.copies().stream().filter(copy -> copy.view().equals(view.address())).toList();
      Map<Long, Value> values = new ContentCheck(history, view, findings).checkCopies(copies);
      copies.forEach(copy -> freshness.checkCopy(view, copy));
      if (workload.listRuleViews().contains(view)) {
        commands.checkCommands(view, values);
      }
    }
    freshness.checkStaleFraction();
    long readCount = history.copies().stream().mapToLong(copy -> copy.reads().size()).sum();
    return new Verdict(
        findings.getCounts().values().stream().mapToLong(Long::longValue).sum(),
        history.faults().stream().filter(fault -> !fault.kind().equals(Fault.LIGHT_LOSS)).count(),
        writes.readingCount + readCount + history.posts().size() + history.commands().size(),
        (history.loadEndMs() - history.readyMs()) / 1_000,
        writes.readingCount,
        readCount,
        history.posts().size(),
        writes.refusedPostCount,
        history.commands().size(),
        freshness.cutCopyCount,
        freshness.flagMaxMs,
        freshness.failoverMaxMs,
        writes.replyMaxMs,
        commands.latenciesMs.getValueAtPercentile(99),
        freshness.healthyTime.computeFraction(),
        freshness.lightLossTime.computeFraction(),
        freshness.healMaxMsByKind,
        findings.getCounts(),
        findings.listExamples());
  }
}
