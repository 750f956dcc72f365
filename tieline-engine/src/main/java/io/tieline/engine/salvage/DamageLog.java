package io.tieline.engine.salvage;

import io.tieline.runtime.EventLog;

/** Collects the warnings about damaged files, each of which makes a salvage incomplete. */
final class DamageLog implements EventLog {
  private SalvageReport report = SalvageReport.EMPTY;

  @Override
  public void logInfo(String message) {}

  @Override
  public void logWarning(String message) {
    report = report.add(SalvageReport.ofProblem(message));
  }

  SalvageReport getReport() {
    return report;
  }
}
