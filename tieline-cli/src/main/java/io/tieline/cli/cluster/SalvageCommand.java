package io.tieline.cli.cluster;

import io.tieline.admin.AdminSession;
import io.tieline.api.Application;
import io.tieline.engine.salvage.ClusterSalvage;
import io.tieline.engine.salvage.DirectorySalvage;
import io.tieline.engine.salvage.SalvageOptions;
import io.tieline.engine.salvage.SalvageOutcome;
import io.tieline.engine.salvage.SalvageReport;
import io.tieline.engine.salvage.SalvageTarget;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.RemoteDirectory;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.ControlCharacters;
import io.tieline.server.disk.StoppedDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** See docs/salvage.md. */
@Command(
    name = "salvage",
    description =
        "Save the readings of deposed histories, or of a stopped node's data directory. Each counts once.")
final class SalvageCommand extends SessionSubcommand {
  private record History(
      String history,
      long savedCount,
      long duplicateCount,
      long rejectedCount,
      boolean released,
      List<String> problems) {}

  private record Result(
      boolean complete,
      long savedCount,
      long duplicateCount,
      long rejectedCount,
      Map<String, Long> rejectedCounts,
      List<History> histories,
      List<String> unreachableNodes) {}

  @Option(
      names = "--data-directory",
      paramLabel = "D",
      description = "Read this directory of a stopped node, without changing it.")
  @Nullable Path dataDirectory;

  @Option(
      names = "--include-readded",
      description =
          "Also save readings whose source was removed and added again, as the same device.")
  boolean includesReaddedSources;

  @Option(
      names = "--release-incomplete",
      description =
          "Delete a deposed history although some of its readings are rejected or unreadable.")
  boolean releasesIncomplete;

  @Override
  int runCommand(AdminSession session) throws IOException, InterruptedException {
    if (dataDirectory != null && releasesIncomplete) {
      throw new IllegalArgumentException(
          "--release-incomplete does not apply to --data-directory, which is only read");
    }
    SalvageOptions options = new SalvageOptions(includesReaddedSources, releasesIncomplete);
    AdminSession.Contact contact = session.fetchContact(connection.getUrls());
    if (dataDirectory == null) {
      ClusterSalvage.Result result =
          session.runOperation(admin ->
              new ClusterSalvage(admin, options, this::printOutcome)
                  .salvageHistories(contact.map()));
      return printResult(result.outcomes(), result.unreachableNodes());
    }
    try (StoppedDirectory directory = new StoppedDirectory(dataDirectory)) {
      Application application = Application.find(contact.map().getSettings().application());
      SalvageTarget target =
          session.runOperation(
              admin -> connectTarget(admin, contact.node().endpoint(), application));
      return printResult(
          session.runOperation(admin ->
              new DirectorySalvage(
                      target,
                      directory.getFiles(),
                      directory.getSegmentBytes(),
                      options,
                      this::printOutcome)
                  .salvageDirectory()),
          List.of());
    }
  }

  private static CompletableFuture<SalvageTarget> connectTarget(
      AdminClient admin, Endpoint seed, Application application) {
    RemoteDirectory directory =
        new RemoteDirectory(admin.getLoop(), admin.getControlClient(), List.of(seed));
    return admin.retryStep(
        "fetch the cluster map",
        attempt ->
            directory.getMap() == null
                ? CompletableFuture.failedFuture(new AdminException(directory.getLastFailure()))
                : CompletableFuture.completedFuture(
                    new SalvageTarget(admin, directory, application)));
  }

  private void printOutcome(SalvageOutcome outcome) {
    PrintWriter errorOutput = command.commandLine().getErr();
    errorOutput.println(
        outcome.history()
            + ": "
            + formatCounts(outcome.report())
            + (outcome.released() ? "; released" : ""));
    outcome
        .report()
        .problems()
        .forEach(problem -> errorOutput.println("  " + ControlCharacters.replaceAll(problem)));
    errorOutput.flush();
  }

  private static String formatCounts(SalvageReport report) {
    return report.savedCount()
        + " saved, "
        + report.duplicateCount()
        + " duplicates, "
        + report.countRejected()
        + " rejected"
        + (report.rejectedCounts().isEmpty() ? "" : " " + report.rejectedCounts());
  }

  /** Returns the exit code. */
  private int printResult(List<SalvageOutcome> outcomes, List<String> unreachableNodes) {
    SalvageReport total = SalvageOutcome.sumReports(outcomes);
    List<String> lines = new ArrayList<>();
    lines.add(outcomes.isEmpty() ? "there is no history to salvage" : formatCounts(total));
    if (!unreachableNodes.isEmpty()) {
      lines.add(
          "the unreachable nodes "
              + unreachableNodes
              + " were not asked; for one that will not start again, use --data-directory");
    }
    boolean isFinished =
        outcomes.stream().allMatch(outcome -> outcome.released() || outcome.report().isComplete());
    if (!isFinished) {
      lines.add(
          "the salvage is incomplete; remove the cause and repeat it"
              + (dataDirectory == null && !releasesIncomplete
                  ? ", or accept the loss with --release-incomplete"
                  : ""));
    }
    List<History> histories = outcomes.stream().map(SalvageCommand::describeHistory).toList();
    output.printResult(
        new Result(
            total.isComplete(),
            total.savedCount(),
            total.duplicateCount(),
            total.countRejected(),
            total.rejectedCounts(),
            histories,
            unreachableNodes),
        String.join("\n", lines));
    return isFinished ? 0 : 1;
  }

  private static History describeHistory(SalvageOutcome outcome) {
    SalvageReport report = outcome.report();
    return new History(
        outcome.history(),
        report.savedCount(),
        report.duplicateCount(),
        report.countRejected(),
        outcome.released(),
        report.problems());
  }
}
