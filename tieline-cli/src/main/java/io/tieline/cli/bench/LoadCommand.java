package io.tieline.cli.bench;

import io.tieline.cli.ConnectionOptions;
import io.tieline.cli.OutputOptions;
import io.tieline.cli.PositiveIntegerConverter;
import io.tieline.cli.topology.GridShapeOptions;
import io.tieline.devtools.load.ClusterAccess;
import io.tieline.devtools.load.LoadCheck;
import io.tieline.devtools.load.LoadDriver;
import io.tieline.devtools.load.LoadOptions;
import io.tieline.devtools.load.MarkerPlan;
import io.tieline.grid.topology.GridShape;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.TopologyGenerator;
import io.tieline.grid.topology.TopologyReader;
import io.tieline.protocol.ingest.EventResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Sends synthetic traffic, and exits with 1 if a reading is refused or a checked view is wrong. */
@Command(
    name = "load",
    description = {
      "Send open-loop synthetic readings to a cluster. They replace its meters' values.",
      "The grid is --topology, or the one that 'topology generate' writes for the same options."
    })
public final class LoadCommand implements Callable<Integer> {
  private static final int PROGRESS_INTERVAL_SECONDS = 5;
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(30);

  /** {@code correct} is null without {@code --check}. */
  private record Result(
      double readingsPerS,
      long savedCount,
      long duplicateCount,
      Map<String, Long> failureCounts,
      double ackP99Ms,
      @Nullable Boolean correct,
      List<String> errors) {}

  @Spec private CommandSpec command;
  @Mixin private GridShapeOptions grid;
  @Mixin private TrafficOptions traffic;
  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;

  @Option(names = "--topology", paramLabel = "FILE", description = "The cluster's topology file.")
  private @Nullable Path topologyFile;

  @Option(
      names = "--seconds",
      converter = PositiveIntegerConverter.class,
      paramLabel = "N",
      description = "How long to send (default: until interrupted).")
  private @Nullable Integer seconds;

  @Option(
      names = "--check",
      description =
          "Afterwards compare the views with what was sent. Needs --seconds, and no other writer.")
  private boolean check;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (check && seconds == null) {
      throw new IllegalArgumentException("--check needs --seconds");
    }
    GridShape shape = grid.createShape();
    Topology topology =
        topologyFile == null
            ? TopologyGenerator.generate(shape)
            : TopologyReader.read(topologyFile, List.of());
    LoadOptions options =
        new LoadOptions(
            topology,
            traffic.getRate(topology.countMeters()),
            shape.seed(),
            traffic.getShard(),
            false,
            traffic.getGatewaysPerSite(),
            traffic.getGatewayOptions(),
            traffic.getSequenceMode(),
            null);
    ClusterAccess cluster = new ClusterAccess(connection.getUrls(), connection.getCredentials());
    LoadCheck loadCheck = new LoadCheck(cluster, options, CHECK_TIMEOUT);
    if (check) {
      loadCheck.readInitialCounts();
    }
    try (LoadDriver driver = LoadDriver.connect(cluster, options, MarkerPlan.NONE)) {
      long initialCount = driver.countResults(EventResult.SAVED);
      long startNs = System.nanoTime();
      driver.start(startNs);
      Histogram latenciesUs = reportProgress(driver, startNs);
      driver.stop();
      long savedCount = driver.countResults(EventResult.SAVED);
      double rate = Math.rint((savedCount - initialCount) * 1e9 / (System.nanoTime() - startNs));
      long duplicateCount = driver.countResults(EventResult.DUPLICATE);
      List<String> errors = check ? loadCheck.checkViews(driver).mismatches() : List.of();
      output.printResult(
          new Result(
              rate,
              savedCount,
              duplicateCount,
              driver.countFailures(),
              latenciesUs.getValueAtPercentile(99) / 1e3,
              check ? errors.isEmpty() : null,
              errors.stream().limit(10).toList()));
      return errors.isEmpty() && driver.countFailures().isEmpty() ? 0 : 1;
    }
  }

  /**
   * Prints a line every few seconds until the time is up, and returns the acknowledgement
   * latencies.
   */
  private Histogram reportProgress(LoadDriver driver, long startNs) throws InterruptedException {
    Histogram latenciesUs = new Histogram(3);
    long totalSeconds = seconds == null ? Long.MAX_VALUE : seconds;
    long previousCount = driver.countResults(EventResult.SAVED);
    for (long elapsedSeconds = 0; elapsedSeconds < totalSeconds; ) {
      long stepSeconds = Math.min(PROGRESS_INTERVAL_SECONDS, totalSeconds - elapsedSeconds);
      elapsedSeconds += stepSeconds;
      TimeUnit.NANOSECONDS.sleep(
          startNs + TimeUnit.SECONDS.toNanos(elapsedSeconds) - System.nanoTime());
      Histogram intervalUs = driver.takeLatencies();
      latenciesUs.add(intervalUs);
      long savedCount = driver.countResults(EventResult.SAVED);
      command
          .commandLine()
          .getErr()
          .printf(
              Locale.ROOT,
              "%4d s  %d readings/s saved, ack p99 %.1f ms, failures %s%n",
              elapsedSeconds,
              (savedCount - previousCount) / stepSeconds,
              intervalUs.getValueAtPercentile(99) / 1e3,
              driver.countFailures());
      previousCount = savedCount;
    }
    return latenciesUs;
  }
}
