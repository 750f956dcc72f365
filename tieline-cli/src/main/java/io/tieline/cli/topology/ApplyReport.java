package io.tieline.cli.topology;

import io.tieline.cli.OutputOptions;
import io.tieline.engine.topology.planning.TopologyDiff;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.ControlCharacters;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;

/** The output of {@code topology apply}. */
final class ApplyReport {
  private record Result(
      boolean changed,
      boolean applied,
      long topologyVersion,
      long sourceCount,
      long removedSourceCount,
      boolean needsConfirmation,
      List<String> unreachableSites,
      List<String> pendingSites,
      List<TopologyDiff.Group> diff) {}

  private ApplyReport() {}

  static void printDiff(PrintWriter writer, TopologyDiff diff) {
    for (TopologyDiff.Group group : diff.listGroups()) {
      writer.println(
          group.count() + " " + group.type() + " " + group.kind().name().toLowerCase(Locale.ROOT));
      group
          .examples()
          .forEach(example -> writer.println("  " + ControlCharacters.replaceAll(example)));
      if (group.count() > group.examples().size()) {
        writer.println("  and " + (group.count() - group.examples().size()) + " more");
      }
    }
    writer.flush();
  }

  /** {@code plan} is the last one that changed something, if there is one. */
  static void printResult(
      OutputOptions output,
      TopologyPlan plan,
      TopologyPlan lastPlan,
      boolean dryRun,
      boolean listsChanges) {
    TopologyDiff diff = plan.diff();
    boolean applied = !dryRun && !plan.isEmpty();
    List<SiteMap> sites = lastPlan.base().map().getSites();
    long version =
        applied
            ? plan.version()
            : sites.stream().mapToLong(SiteMap::topologyVersion).max().orElseThrow();
    List<String> unreachableSites =
        lastPlan.base().unreachableSites().stream().map(index -> sites.get(index).name()).toList();
    String summary;
    if (applied) {
      summary = "topology version " + version + " is in force";
    } else if (plan.isEmpty()) {
      summary =
          (unreachableSites.isEmpty() ? "the cluster" : "each reachable site")
              + " already has this topology";
    } else {
      summary =
          "dry run: nothing was changed"
              + (diff.needsConfirmation(listsChanges) ? "; applying this file needs --yes" : "");
    }
    if (!lastPlan.pendingSites().isEmpty()) {
      summary +=
          "; the file also changes the unreachable sites "
              + lastPlan.pendingSites()
              + ": apply it there, or again after the heal";
    } else if (!unreachableSites.isEmpty()) {
      summary +=
          "; the file leaves the unreachable sites "
              + unreachableSites
              + " as they were last known";
    }
    output.printResult(
        new Result(
            !plan.isEmpty(),
            applied,
            version,
            diff.getSourceCount(),
            diff.getRemovedSourceCount(),
            diff.needsConfirmation(listsChanges),
            unreachableSites,
            lastPlan.pendingSites(),
            diff.listGroups()),
        summary);
  }
}
