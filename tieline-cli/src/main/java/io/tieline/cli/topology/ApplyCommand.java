package io.tieline.cli.topology;

import io.tieline.admin.AdminSession;
import io.tieline.api.Application;
import io.tieline.api.Graph;
import io.tieline.api.TopologyChanges;
import io.tieline.cli.ChangeLogger;
import io.tieline.cli.ConnectionOptions;
import io.tieline.cli.OutputOptions;
import io.tieline.cli.PositiveIntegerConverter;
import io.tieline.cli.ProgressBar;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyDiff;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.AcceptedSettings;
import io.tieline.protocol.cluster.ClusterMap;
import java.io.Console;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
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
  private static final long MIN_RETRY_DELAY_MS = 200;
  private static final long MAX_RETRY_DELAY_MS = 1_000;

  @Parameters(
      paramLabel = "FILE",
      description = "The whole new topology, unless --changes is given.")
  private Path file;

  @Option(names = "--changes", description = "FILE lists only the sources to add, move and remove.")
  private boolean listsChanges;

  @Option(names = "--dry-run", description = "Print the diff and change nothing.")
  private boolean dryRun;

  @Option(
      names = "--yes",
      description =
          "Confirm the removal of sources: of any by a whole file, or of over 5%% with --changes.")
  private boolean confirmed;

  @Option(
      names = "--timeout-seconds",
      converter = PositiveIntegerConverter.class,
      paramLabel = "N",
      description =
          "How long to wait for other changes and unreachable sites. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 120;

  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;
  @Spec private CommandSpec command;
  private @Nullable ProgressBar clock;

  private interface Planner {
    TopologyPlan createPlan() throws IOException, InterruptedException;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {

    try (AdminSession session =
            new AdminSession(connection.getCredentials(), Duration.ofSeconds(timeoutSeconds));
        ProgressBar progress = new ProgressBar(command.commandLine().getErr())) {
      clock = progress;
      progress.startClock();
      AdminSession.Contact contact = session.fetchContact(connection.getUrls());
      ClusterMap map = contact.map();

      TopologyEditor editor =
          session.runOperation(admin ->
              CompletableFuture.completedFuture(
                  new TopologyEditor(admin, map, contact.node().site())));
      Planner planner = readFile(session, editor, map);
      if (!dryRun) {
        ChangeLogger.logChange(session, contact, "apply_topology", file);
      }
      return applyPlans(session, editor, planner);
    }
  }

  private Planner readFile(AdminSession session, TopologyEditor editor, ClusterMap map)
      throws IOException {
    Application application = Application.find(map.getSettings().application());
    Map<String, String> settings =
        AcceptedSettings.requireAcceptedSettings(application, map.getSettings());
    if (listsChanges) {
      TopologyChanges changes =
          application.readTopologyChanges(file, map.listSiteNames(), settings);
      return () -> runRetryableStep(session, () -> editor.planChangesOnce(changes));
    }
    Graph target = application.readTopology(file, map.listSiteNames(), settings);
    return () ->
        TopologyPlanner.planChange(
            runRetryableStep(session, () -> editor.readTopologyOnce(partitionId -> true)), target);
  }

  /**
   * Plans again whenever a site becomes reachable or unreachable, or another change comes first.
   */
  private int applyPlans(AdminSession session, TopologyEditor editor, Planner planner)
      throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
    TopologyPlan appliedPlan = null;
    String reportedProblem = "";
    while (true) {
      TopologyPlan plan = null;
      String problem;
      try {
        plan = planAndApply(session, editor, planner);
        appliedPlan = dryRun || plan.isEmpty() ? appliedPlan : plan;
        problem = describePendingSites(plan);
      } catch (AdminException exception) {
        problem = Objects.requireNonNull(exception.getMessage());
      }
      boolean expired = System.nanoTime() - deadlineNs >= 0;
      if (plan != null && (problem.isEmpty() || dryRun || expired)) {
        ApplyReport.printResult(
            output, appliedPlan == null ? plan : appliedPlan, plan, dryRun, listsChanges);
        return problem.isEmpty() || dryRun ? 0 : 1;
      }
      if (expired) {
        throw new IOException(
            "the file is "
                + (appliedPlan == null ? "not" : "only partly")
                + " applied after "
                + timeoutSeconds
                + " s: "
                + problem);
      }
      if (!problem.equals(reportedProblem)) {
        reportedProblem = problem;
        command.commandLine().getErr().println(problem);
        command.commandLine().getErr().flush();
      }
      Thread.sleep(ThreadLocalRandom.current().nextLong(MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS));
    }
  }

  /** Throws {@link AdminException} if another attempt may succeed. */
  private TopologyPlan planAndApply(AdminSession session, TopologyEditor editor, Planner planner)
      throws IOException, InterruptedException {
    TopologyPlan plan = planner.createPlan();
    ApplyReport.printDiff(command.commandLine().getOut(), plan.diff());
    if (dryRun) {
      return plan;
    }
    confirmRemovals(plan.diff());
    ChangeStatus change = runRetryableStep(session, () -> editor.commitPlanOnce(plan));
    boolean finished;
    try {
      finished = session.runOperation(admin -> editor.waitUntilFinished(plan, change));
    } catch (IOException exception) {
      throw new IOException(
          "the outcome is unknown: the change is committed, and finishes when its sites can reach each other, unless a recovery loses it. Check it with --dry-run: "
              + exception.getMessage(),
          exception);
    }
    if (plan.diff().isPreliminary()) {
      return planAndApply(session, editor, planner);
    }
    if (!finished) {
      requireFileInForce(planner);
    }
    return plan;
  }

  /** Does not apply the file again, because that could undo another operator's later change. */
  private void requireFileInForce(Planner planner) throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
    while (true) {
      try {
        if (planner.createPlan().isEmpty()) {
          return;
        }
        throw new IOException(
            file
                + " is not in force: a recovery has lost its change, or a later change has replaced it. Compare it with --dry-run, and apply it again");
      } catch (AdminException exception) {
        if (System.nanoTime() - deadlineNs >= 0) {
          throw new IOException(
              "the outcome is unknown; check it with --dry-run: " + exception.getMessage(),
              exception);
        }
        Thread.sleep(MIN_RETRY_DELAY_MS);
      }
    }
  }

  private static <T> T runRetryableStep(AdminSession session, Supplier<CompletableFuture<T>> step)
      throws IOException, InterruptedException {
    try {
      return session.runOperation(admin -> step.get());
    } catch (IOException exception) {
      if (exception.getCause() instanceof AdminException retryable) {
        throw retryable;
      }
      throw exception;
    }
  }

  private static String describePendingSites(TopologyPlan plan) {
    return plan.pendingSites().isEmpty()
        ? ""
        : "the reachable sites match the file; waiting for the unreachable sites "
            + plan.pendingSites()
            + ", which it also changes";
  }

  private void confirmRemovals(TopologyDiff diff) {
    if (confirmed || !diff.needsConfirmation(listsChanges)) {
      return;
    }
    String removal =
        file
            + " removes "
            + diff.getRemovedSourceCount()
            + " of "
            + diff.getSourceCount()
            + " sources with their state and stored events";
    if (clock != null) {
      // The clock would erase the prompt.
      clock.close();
    }
    Console console = System.console();
    if (console == null
        || !console.isTerminal()
        || !"yes".equals(console.readLine("%s. Type yes to continue: ", removal))) {
      throw new IllegalArgumentException(removal + "; nothing was changed. Add --yes to confirm");
    }
  }
}
