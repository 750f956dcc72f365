package io.tieline.cli.bench;

import io.tieline.cli.ConnectionOptions;
import io.tieline.cli.OutputOptions;
import io.tieline.cli.topology.GridShapeOptions;
import io.tieline.devtools.load.ClusterAccess;
import io.tieline.grid.topology.GridShape;
import io.tieline.testkit.bench.BenchOptions;
import io.tieline.testkit.bench.Report;
import io.tieline.testkit.bench.ShardResult;
import io.tieline.testkit.bench.scenario.FaultScenario;
import io.tieline.testkit.bench.scenario.Scenario;
import io.tieline.testkit.bench.storm.StormOptions;
import io.tieline.testkit.bench.storm.StormReport;
import io.tieline.testkit.bench.storm.StormScenario;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs one benchmark scenario, and exits with 1 unless its result is correct. */
@Command(
    name = "bench",
    description =
        "Measure a new local cluster, or the one at --url, under open-loop load, and check every view.")
public final class BenchCommand implements Callable<Integer> {
  private static final int MIN_WARM_UP_SECONDS = 3;
  private static final int MAX_DEFAULT_WARM_UP_SECONDS = 60;

  /** The scenario names, for the help text. */
  static final class ScenarioNames implements Iterable<String> {
    @Override
    public Iterator<String> iterator() {
      return Scenario.listScenarios().keySet().iterator();
    }
  }

  @Spec private CommandSpec command;
  @Mixin private GridShapeOptions grid;
  @Mixin private TrafficOptions traffic;
  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;

  @Parameters(
      arity = "0..1",
      paramLabel = "SCENARIO",
      completionCandidates = ScenarioNames.class,
      description = "One of: ${COMPLETION-CANDIDATES}.")
  private String scenarioName = "";

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "The measured time (default: 30; 120 for storm).")
  private @Nullable Integer windowSeconds;

  @Option(
      names = "--warm-up-seconds",
      paramLabel = "N",
      description = "Load before the measurement (default: twice --seconds, from 3 to 60).")
  private @Nullable Integer warmUpSeconds;

  @Option(
      names = "--subscribers",
      paramLabel = "N",
      description = "Subscribers over all sites and shards (default: by scenario).")
  private int subscriberCount;

  @Option(
      names = "--nodes-per-site",
      paramLabel = "N",
      description = "For a local cluster (default: 3; 6 for faults; 5 for storm).")
  private @Nullable Integer nodesPerSite;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT[@NODE]",
      description = "For faults: run only these (default: all, on the regions' owners).")
  private List<String> faults = List.of();

  @Option(
      names = "--variant",
      paramLabel = "NAME",
      description = "For storm: standard, blackout, lost_gateways or recorded (default: standard).")
  private StormOptions.Variant variant = StormOptions.Variant.STANDARD;

  @Option(
      names = "--without",
      split = ",",
      paramLabel = "PART",
      description =
          "For storm: omit outage, backlog, undeclared, restarts, moves, kills, rules, http or check.")
  private Set<StormOptions.Part> omittedParts = Set.of();

  @Option(names = "--keep-logs", description = "Keep the nodes' logs of a correct run too.")
  private boolean keepsLogs;

  @Option(
      names = "--directory",
      paramLabel = "D",
      description =
          "Create the local cluster here and keep its files (default: a temporary directory).")
  private @Nullable Path directory;

  @Option(
      names = "--setting",
      paramLabel = "NAME=VALUE",
      description = "An application setting of the local cluster.")
  private Map<String, String> settings = Map.of();

  @Option(names = "--tls", description = "Run the local cluster with TLS.")
  private boolean tls;

  @Option(
      names = "--coordinator",
      paramLabel = "HOST:PORT",
      description =
          "With --shard: a free UDP port on shard 0's machine, which serves the common clock.")
  private String coordinator = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    Scenario scenario = Scenario.listScenarios().get(scenarioName);
    if (scenario == null) {
      throw new IllegalArgumentException(
          "expected one of the scenarios "
              + Scenario.listScenarios().keySet()
              + ", got '"
              + scenarioName
              + "'");
    }
    if (scenario instanceof FaultScenario) {
      scenario = new FaultScenario(faults);
    } else if (!faults.isEmpty()) {
      throw new IllegalArgumentException("--faults needs the scenario faults, got " + scenarioName);
    }
    StormOptions storm = new StormOptions(variant, omittedParts);
    if (scenario instanceof StormScenario) {
      traffic.requireDefaultTraffic(command, scenarioName);
      scenario = new StormScenario(storm);
    } else if (!storm.equals(StormOptions.DEFAULT)) {
      throw new IllegalArgumentException(
          "--variant and --without need the scenario storm, got " + scenarioName);
    }
    int seconds = Objects.requireNonNullElse(windowSeconds, scenario.getDefaultSeconds());
    GridShape shape = grid.createShape();
    long startNs = System.nanoTime();
    BenchOptions options =
        new BenchOptions(
            shape,
            traffic.getRate(shape.meterCount()),
            Duration.ofSeconds(seconds),
            Duration.ofSeconds(
                warmUpSeconds != null
                    ? warmUpSeconds
                    : Math.clamp(2L * seconds, MIN_WARM_UP_SECONDS, MAX_DEFAULT_WARM_UP_SECONDS)),
            traffic.getGatewaysPerSite(),
            traffic.getGatewayOptions(),
            subscriberCount,
            traffic.getSequenceMode(),
            createTarget(scenario),
            line ->
                command
                    .commandLine()
                    .getErr()
                    .printf(
                        Locale.ROOT, "%5.1f s  %s%n", (System.nanoTime() - startNs) / 1e9, line));
    return printReport(scenario.run(options).putValue("scenario", scenarioName), output);
  }

  private BenchOptions.Target createTarget(Scenario scenario) throws IOException {
    if (traffic.getShard().count() > 1 && (!connection.hasUrl() || coordinator.isEmpty())) {
      throw new IllegalArgumentException("--shard needs --url and --coordinator");
    }
    return connection.hasUrl()
        ? new BenchOptions.Remote(
            new ClusterAccess(connection.getUrls(), connection.getCredentials()),
            traffic.getShard(),
            coordinator)
        : new BenchOptions.Local(
            Objects.requireNonNullElse(nodesPerSite, scenario.getDefaultNodesPerSite()),
            directory,
            settings,
            tls,
            List.of(),
            false,
            keepsLogs);
  }

  @Command(
      name = "merge",
      description =
          "Combine the results of all shards of a run, and check their sums against the cluster.")
  int mergeResults(
      @Parameters(arity = "1..*", paramLabel = "FILE", description = "Each shard's --json output.")
          List<Path> files,
      @Option(
              names = "--kill-unix-ms",
              split = ",",
              paramLabel = "TIME",
              description = "For storm: when each node was stopped from outside.")
          @Nullable List<Long> killTimesUnixMs,
      @Mixin ConnectionOptions cluster,
      @Mixin OutputOptions mergeOutput)
      throws IOException, InterruptedException {
    ClusterAccess access = new ClusterAccess(cluster.getUrls(), cluster.getCredentials());
    if (StormReport.isStormFile(files.getFirst())) {
      return printReport(
          StormReport.mergeFiles(
              files,
              access,
              Objects.requireNonNullElse(killTimesUnixMs, List.of()),
              command.commandLine().getErr()::println),
          mergeOutput);
    }
    if (killTimesUnixMs != null) {
      throw new IllegalArgumentException("--kill-unix-ms needs the results of the scenario storm");
    }
    return printReport(ShardResult.mergeFiles(files, access), mergeOutput);
  }

  private static int printReport(Report report, OutputOptions output) {
    output.printResult(report.toMap());
    return report.getErrors().isEmpty() ? 0 : 1;
  }
}
