package io.tieline.engine.salvage;

import java.util.List;

/**
 * The result for one stored history.
 *
 * @param history names it for the operator
 * @param released whether its node has deleted it
 */
public record SalvageOutcome(String history, SalvageReport report, boolean released) {
  public static SalvageReport sumReports(List<SalvageOutcome> outcomes) {
    return outcomes.stream()
        .map(SalvageOutcome::report)
        .reduce(SalvageReport.EMPTY, SalvageReport::add);
  }
}
