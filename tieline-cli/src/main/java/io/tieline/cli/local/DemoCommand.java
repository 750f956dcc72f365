package io.tieline.cli.local;

import com.sun.management.OperatingSystemMXBean;
import io.tieline.api.Graph;
import io.tieline.cli.OutputOptions;
import io.tieline.cli.PositiveIntegerConverter;
import io.tieline.client.transport.Credentials;
import io.tieline.devtools.load.ClusterAccess;
import io.tieline.devtools.load.LoadDriver;
import io.tieline.devtools.load.LoadOptions;
import io.tieline.devtools.load.MarkerPlan;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalClusterOptions;
import io.tieline.devtools.local.LocalNode;
import io.tieline.grid.GridApplication;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.GridShape;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.TopologyGenerator;
import io.tieline.protocol.ingest.EventResult;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs a temporary four-site cluster with traffic, and guides the user through a partition. */
@Command(
    name = "demo",
    description =
        "Run a four-site cluster on this machine, with traffic and the console. Enter splits and heals it.")
public final class DemoCommand implements Callable<Integer> {
  private static final int SITE_COUNT = 4;
  private static final int REPORT_INTERVAL_SECONDS = 2;
  private static final long MIN_MEMORY_BYTES_FOR_REPLICAS = 6L << 30;

  private record Result(String consoleUrl, int nodeCount, int meterCount, long savedCount) {}

  @Spec private CommandSpec command;
  @Mixin private OutputOptions output;

  @Option(
      names = "--meters",
      paramLabel = "N",
      description = "Default: 5,000 per core, at most 200,000.")
  private int meterCount = Math.min(200_000, 5_000 * Runtime.getRuntime().availableProcessors());

  @Option(
      names = "--seconds",
      converter = PositiveIntegerConverter.class,
      paramLabel = "N",
      description = "Stop after this time. Default: run until Ctrl-C.")
  private @Nullable Integer seconds;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter console = command.commandLine().getOut();
    Topology topology = TopologyGenerator.generate(GridShape.create(meterCount, SITE_COUNT, 1));
    Graph graph = GridGraph.build(topology);
    List<String> sites = graph.listSites().stream().sorted().toList();
    LocalClusterOptions options = chooseOptions(sites);
    console.printf(
        "Starting %d nodes in %d sites, with %,d meters...%n",
        sites.size() * options.nodesPerSite(), sites.size(), meterCount);
    try (LocalCluster cluster = LocalCluster.startTemporary(options, graph)) {
      List<String> urls = cluster.getNodes().stream().map(LocalNode::httpUrl).toList();
      ClusterAccess access = new ClusterAccess(urls, Credentials.NONE);
      try (LoadDriver load =
              LoadDriver.connect(access, LoadOptions.create(topology), MarkerPlan.NONE);
          DemoReport report = new DemoReport(access.connect(sites.getFirst()), graph, sites)) {
        load.start(System.nanoTime());
        printInstructions(console, urls.getFirst(), cluster.getDirectory());
        runGuide(console, cluster, sites, report);
        output.printResult(
            new Result(
                urls.getFirst() + "/",
                urls.size(),
                meterCount,
                load.countResults(EventResult.SAVED)),
            "Stopped.");
      }
    }
    return 0;
  }

  private static LocalClusterOptions chooseOptions(List<String> sites) {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return LocalClusterOptions.create(GridApplication.NAME, sites)
        .withNodesPerSite(memoryBytes < MIN_MEMORY_BYTES_FOR_REPLICAS ? 1 : 3)
        .withEmulatedInSite(false);
  }

  private static void printInstructions(PrintWriter console, String url, Path directory) {
    console.printf("%nConsole:  %s/%n", url);
    console.printf("A view:   curl %s/v1/views/region/R1%n", url);
    console.printf("Nodes:    bin/tieline local status --directory %s%n%n", directory);
    console.printf(
        "Press Enter to split the network two sites against two. Ctrl-C stops the demo and deletes its data.%n%n");
  }

  private void runGuide(
      PrintWriter console, LocalCluster cluster, List<String> sites, DemoReport report)
      throws IOException, InterruptedException {
    // A background job that reads its terminal is suspended, so read only what is already there.
    BufferedReader input =
        new BufferedReader(new InputStreamReader(System.in, Charset.defaultCharset()));
    List<String> nearSites = sites.subList(0, sites.size() / 2);
    List<String> farSites = sites.subList(sites.size() / 2, sites.size());
    boolean split = false;
    for (long step = 1; seconds == null || step <= seconds * 10L; step++) {
      TimeUnit.MILLISECONDS.sleep(100);
      if (input.ready() && input.readLine() != null) {
        split = !split;
        if (split) {
          cluster.getNetwork().split(nearSites, farSites);
          console.printf(
              "%n%s cannot reach %s. Within about a second the region turns stale, with its age.%nEvery site keeps saving readings, and the near parts stay fresh. Press Enter to heal.%n%n",
              nearSites, farSites);
        } else {
          cluster.getNetwork().heal();
          console.printf(
              "%nHealed. Each changed row crosses once, and the views turn fresh. Press Enter to split again.%n%n");
        }
      }
      if (step % (REPORT_INTERVAL_SECONDS * 10) == 0) {
        console.println(report.formatLine());
      }
    }
  }
}
