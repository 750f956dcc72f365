package io.tieline.cli.verify;

import io.tieline.cli.OutputOptions;
import io.tieline.cli.ProgressBar;
import io.tieline.testkit.simulation.SeedResult;
import io.tieline.testkit.simulation.SimulationBatch;
import io.tieline.testkit.simulation.WorkloadKind;
import io.tieline.testkit.simulation.oracle.Violation;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code verify simulation}. Exits with 1 if any seed fails. */
@Command(
    name = "simulation",
    description = "Run the cluster under seeded faults in virtual time, and check every read.")
final class SimulationCommand implements Callable<Integer> {
  private static final long PROGRESS_INTERVAL_NS = 10_000_000_000L;

  @Spec private CommandSpec command;
  @Mixin private OutputOptions output;

  @Option(
      names = "--seeds",
      paramLabel = "N",
      description = "The number of seeds (default: ${DEFAULT-VALUE}).")
  private long seedCount = 100;

  @Option(
      names = "--first-seed",
      paramLabel = "S",
      description = "The first seed (default: ${DEFAULT-VALUE}).")
  private long firstSeed = 1;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "The number of seeds that run at once (default: one per core).")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--verbose",
      description = "Print each seed's scenario, faults and node logs, on one thread.")
  private boolean verbose;

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      description =
          "Run only this workload: ${COMPLETION-CANDIDATES} (default: each seed runs all).")
  private List<WorkloadKind> workloads = List.of(WorkloadKind.values());

  private long finishedRunCount;
  private long lastProgressNs = System.nanoTime();

  @Override
  public Integer call() {
    if (seedCount < 1 || threadCount < 1) {
      throw new IllegalArgumentException(
          "--seeds and --threads must be at least 1, got " + seedCount + " and " + threadCount);
    }
    PrintWriter errors = command.commandLine().getErr();
    Consumer<String> log = verbose ? errors::println : line -> {};
    ProgressBar progress = new ProgressBar(errors);
    SimulationBatch.Summary summary =
        SimulationBatch.runSeeds(
            workloads,
            firstSeed,
            seedCount,
            verbose ? 1 : (int) Math.min(threadCount, seedCount),
            log,
            result -> reportResult(result, errors, progress));
    progress.close();
    output.printResult(summary);
    return summary.violationCount() == 0 ? 0 : 1;
  }

  private void reportResult(SeedResult result, PrintWriter errors, ProgressBar progress) {
    Throwable failure = result.failure();
    if (failure != null) {
      progress.printLine(
          "seed "
              + result.seed()
              + " failed at "
              + result.timeMs()
              + " ms: "
              + (failure instanceof Violation ? failure.getMessage() : failure.toString()));
      errors.println("  replay: " + result.getReplayCommand());
      if (verbose) {
        failure.printStackTrace(errors);
      }
    }
    long finishedCount = ++finishedRunCount / workloads.size();
    String label = finishedCount + " of " + seedCount + " seeds";
    if (progress.isEnabled() && !verbose) {
      progress.showProgress(finishedCount, seedCount, label);
    } else if (System.nanoTime() - lastProgressNs > PROGRESS_INTERVAL_NS) {
      lastProgressNs = System.nanoTime();
      errors.println(label);
    }
    errors.flush();
  }
}
