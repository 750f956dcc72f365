package io.tieline.cli.topology;

import io.tieline.api.Application;
import io.tieline.api.Graph;
import io.tieline.cli.ConnectionOptions;
import io.tieline.cli.OutputOptions;
import io.tieline.core.partition.change.ChangeStatus;
import io.tieline.core.topology.TopologyDiff;
import io.tieline.core.topology.TopologyEditor;
import io.tieline.core.topology.TopologyPlan;
import io.tieline.core.topology.TopologyPlanner;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.server.admin.AdminSession;
import java.io.Console;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Prints how a topology file differs from the cluster, and changes the cluster to match it. */
@Command(
    name = "apply",
    description = "Add, remove and move actors so that the cluster matches a topology file.")
final class ApplyCommand implements Callable<Integer> {
  private record Result(
      boolean changed,
      boolean applied,
      long topologyVersion,
      long sourceCount,
      long removedSourceCount,
      boolean needsConfirmation,
      List<TopologyDiff.Group> diff) {}

  @Parameters(paramLabel = "FILE", description = "The whole new topology.")
  private Path file;

  @Option(names = "--dry-run", description = "Print the diff and change nothing.")
  private boolean dryRun;

  @Option(names = "--yes", description = "Confirm the removal of more than 5%% of the sources.")
  private boolean confirmed;

  @Option(
      names = "--timeout-seconds",
      paramLabel = "N",
      description = "How long to retry each step. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 120;

  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;
  @Spec private CommandSpec command;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (timeoutSeconds < 1) {
      throw new IllegalArgumentException(
          "--timeout-seconds must be at least 1, got " + timeoutSeconds);
    }
    try (AdminSession session =
        new AdminSession(connection.getCredentials(), Duration.ofSeconds(timeoutSeconds))) {
      ClusterMap map = session.fetchMap(connection.getUrls());
      Graph target =
          Application.find(map.getSettings().application())
              .readTopology(
                  file,
                  map.getSites().stream().map(SiteMap::name).toList(),
                  map.getSettings().applicationSettings());
      TopologyEditor editor =
          session.runOperation(
              admin -> CompletableFuture.completedFuture(new TopologyEditor(admin, map)));
      TopologyPlan plan =
          TopologyPlanner.planChange(session.runOperation(admin -> editor.readTopology()), target);
      printDiff(plan.diff());
      if (!dryRun) {
        confirmRemovals(plan.diff());
        applyPlan(session, editor, plan);
      }
      printResult(plan);
      return 0;
    }
  }

  private void printDiff(TopologyDiff diff) {
    PrintWriter writer = command.commandLine().getOut();
    for (TopologyDiff.Group group : diff.listGroups()) {
      writer.println(
          group.count() + " " + group.type() + " " + group.kind().name().toLowerCase(Locale.ROOT));
      group
          .examples()
          .forEach(example -> writer.println("  " + example.replaceAll("\\p{Cc}", "?")));
      if (group.count() > group.examples().size()) {
        writer.println("  and " + (group.count() - group.examples().size()) + " more");
      }
    }
    writer.flush();
  }

  private void confirmRemovals(TopologyDiff diff) {
    if (confirmed || !diff.needsConfirmation()) {
      return;
    }
    String removal =
        file
            + " removes "
            + diff.getRemovedSourceCount()
            + " of "
            + diff.getSourceCount()
            + " sources with their state, which is more than 5%";
    Console console = System.console();
    if (console == null
        || !console.isTerminal()
        || !"yes".equals(console.readLine("%s. Type yes to continue: ", removal))) {
      throw new IllegalArgumentException(removal + "; nothing was changed. Add --yes to confirm");
    }
  }

  private static void applyPlan(AdminSession session, TopologyEditor editor, TopologyPlan plan)
      throws IOException, InterruptedException {
    ChangeStatus change = session.runOperation(admin -> editor.commitPlan(plan));
    try {
      if (!plan.isEmpty()) {
        session.runOperation(admin -> editor.waitUntilFinished(change));
      }
    } catch (IOException exception) {
      throw new IOException(
          "the change is committed, and the cluster will finish it when its sites can reach each other: "
              + exception.getMessage(),
          exception);
    }
  }

  private void printResult(TopologyPlan plan) {
    TopologyDiff diff = plan.diff();
    boolean applied = !dryRun && !plan.isEmpty();
    long version =
        applied
            ? plan.version()
            : plan.base().map().getSites().stream()
                .mapToLong(SiteMap::topologyVersion)
                .max()
                .orElseThrow();
    output.printResult(
        new Result(
            !plan.isEmpty(),
            applied,
            version,
            diff.getSourceCount(),
            diff.getRemovedSourceCount(),
            diff.needsConfirmation(),
            diff.listGroups()),
        plan.isEmpty()
            ? "the cluster already has this topology"
            : applied
                ? "topology version " + version + " is in force"
                : "dry run: nothing was changed"
                    + (diff.needsConfirmation() ? "; applying this file needs --yes" : ""));
  }
}
