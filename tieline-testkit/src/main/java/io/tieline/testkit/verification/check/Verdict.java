package io.tieline.testkit.verification.check;

import io.tieline.testkit.verification.history.Fault;
import io.tieline.testkit.verification.history.History;
import io.tieline.testkit.verification.history.History.Command;
import io.tieline.testkit.verification.history.History.Copy;
import io.tieline.testkit.verification.history.ScenarioRegion;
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
    long scenarioCount,
    long requiredActionCount,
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
    FeedCheck feeds = new FeedCheck(model, findings);
    long requiredActionCount = 0;
    for (WatchedView view : workload.getViews()) {
      List<Copy> copies =
          history.copies().stream().filter(copy -> copy.view().equals(view.address())).toList();
      Map<Long, Value> values =
          new ContentCheck(history, model, view, findings).checkCopies(copies);
      copies.forEach(copy -> freshness.checkCopy(view, copy));
      copies.forEach(copy -> feeds.checkCopy(view, copy));
      if (view.isScripted()) {
        copies.forEach(new MeasurementCheck(history, model, view, findings)::checkCopy);
      }
      List<Command> decisions = commands.checkDecisions(view, values);
      if (workload.listRuleViews().contains(view)) {
        commands.checkVoltageCommands(view, decisions);
      }
      for (ScenarioRegion region : workload.getScenarioRegions()) {
        if (region.view().equals(view)) {
          requiredActionCount +=
              new HoldCheck(history, model, region, findings).checkCommands(decisions);
        }
      }
    }
    freshness.checkStaleFraction();
    long readCount = history.copies().stream().mapToLong(copy -> copy.reads().size()).sum();
    return new Verdict(
        findings.getCounts().values().stream().mapToLong(Long::longValue).sum(),
        history.faults().stream()
            .filter(fault -> !List.of(Fault.LIGHT_LOSS, Fault.SCENARIO).contains(fault.kind()))
            .count(),
        writes.readingCount + readCount + history.posts().size() + history.commands().size(),
        (history.loadEndMs() - history.readyMs()) / 1_000,
        writes.readingCount,
        readCount,
        history.posts().size(),
        writes.refusedPostCount,
        history.commands().size(),
        history.scenarios().size(),
        requiredActionCount,
        freshness.cutCopyCount + feeds.cutCopyCount,
        Math.max(freshness.flagMaxMs, feeds.flagMaxMs),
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
