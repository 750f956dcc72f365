package io.tieline.cli.local;

import io.tieline.api.Application;
import io.tieline.api.Graph;
import io.tieline.cli.OutputOptions;
import io.tieline.cli.ProgressBar;
import io.tieline.devtools.emulator.NetworkState;
import io.tieline.devtools.emulator.NetworkState.Block;
import io.tieline.devtools.emulator.NetworkState.Conditions;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalClusterOptions;
import io.tieline.devtools.local.LocalNode;
import io.tieline.grid.GridApplication;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Controls a cluster on loopback. Every subcommand prints the resulting status. */
@Command(
    name = "local",
    description = "Run a cluster on this machine, one process per node.",
    subcommands = {
      LocalCommand.Start.class,
      LocalCommand.Network.class,
      LocalCommand.Partition.class,
      LocalCommand.Heal.class,
      LocalCommand.StartNode.class,
      LocalCommand.Status.class,
      LocalCommand.Stop.class
    })
public final class LocalCommand {
  record NodeStatus(
      String name, String site, String httpUrl, long pid, String dataDirectory, boolean running) {}

  record ClusterStatus(
      List<NodeStatus> nodes,
      List<NetworkState.SitePair> sitePairs,
      List<Block> blocks,
      List<NetworkState.NodeConditions> nodeConditions) {}

  abstract static class Subcommand implements Callable<Integer> {
    @Option(
        names = "--directory",
        required = true,
        paramLabel = "D",
        description = "The cluster's directory.")
    Path directory;

    @Mixin OutputOptions output;
    @Spec CommandSpec command;

    abstract void execute() throws IOException, InterruptedException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
      try (ProgressBar progress = new ProgressBar(command.commandLine().getErr())) {
        progress.startClock();
        execute();
      }
      LocalCluster cluster = LocalCluster.open(directory);
      NetworkState network = cluster.getNetwork().getState();
      List<NodeStatus> nodes = new ArrayList<>();
      List<String> lines = new ArrayList<>();
      for (LocalNode node : cluster.getNodes()) {
        boolean running = node.toProcess().isRunning();
        nodes.add(
            new NodeStatus(
                node.name(),
                node.site(),
                node.httpUrl(),
                node.pid(),
                node.dataDirectory(),
                running));
        lines.add(
            String.format(
                "%-14s %-24s %s",
                node.name(), node.httpUrl(), running ? "pid " + node.pid() : "stopped"));
      }
      for (NetworkState.SitePair pair : network.sitePairs()) {
        Conditions conditions = pair.conditions();
        lines.add(
            String.format(
                "%s,%s: round trip %.0f ms, loss %s%%, %s",
                pair.firstSite(),
                pair.secondSite(),
                conditions.roundTripMs(),
                conditions.lossPercent(),
                describeCap(conditions.mbitS())));
      }
      for (NetworkState.NodeConditions conditions : network.nodeConditions()) {
        lines.add(
            String.format(
                "%s: delay %.0f ms, loss %s%%, %s",
                conditions.node(),
                conditions.delayMs(),
                conditions.lossPercent(),
                describeCap(conditions.mbitS())));
      }
      network.blocks().forEach(block -> lines.add("blocked " + block.from() + ":" + block.to()));
      output.printResult(
          new ClusterStatus(nodes, network.sitePairs(), network.blocks(), network.nodeConditions()),
          String.join("\n", lines));
      return 0;
    }

    private static String describeCap(double mbitS) {
      return mbitS == 0 ? "no cap" : mbitS + " Mbit/s";
    }
  }

  @Command(
      name = "start",
      description = "Create a cluster, or restart the one in the directory with its data.")
  static final class Start extends Subcommand {
    @Option(
        names = "--topology",
        paramLabel = "FILE",
        description = "The topology file of a new cluster; it names the sites.")
    @Nullable Path topology;

    @Option(
        names = "--nodes-per-site",
        paramLabel = "N",
        description = "Default: ${DEFAULT-VALUE}.")
    int nodesPerSite = 3;

    @Option(
        names = "--application",
        paramLabel = "NAME",
        description = "Default: ${DEFAULT-VALUE}.")
    String applicationName = GridApplication.NAME;

    @Option(
        names = "--tls",
        description = "Use TLS and tokens; D/security gets ca.pem and admin.token.")
    boolean tls;

    @Option(names = "--setting", paramLabel = "KEY=VALUE", description = "An application setting.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Override
    void execute() throws IOException, InterruptedException {
      boolean exists = LocalCluster.exists(directory);
      Graph graph = exists && LocalCluster.open(directory).isInitialized() ? null : readGraph();
      LocalCluster cluster =
          exists || graph == null
              ? LocalCluster.open(directory)
              : LocalCluster.create(
                  directory,
                  LocalClusterOptions.create(
                          applicationName, graph.listSites().stream().sorted().toList())
                      .withNodesPerSite(nodesPerSite)
                      .withTls(tls)
                      .withApplicationSettings(settings));
      try {
        cluster.startProcesses();
        if (graph != null) {
          cluster.initialize(graph);
        }
        cluster.waitUntilReady();
      } catch (IOException | RuntimeException exception) {
        cluster.stop();
        throw exception;
      }
    }

    private Graph readGraph() throws IOException {
      if (topology == null) {
        throw new IllegalArgumentException(
            "--topology is required, because " + directory + " holds no initialized cluster");
      }
      Application application = Application.find(applicationName);
      // Validates the settings before they are saved, because a later start reuses the saved ones.
      application.createTypes(settings);
      return application.readTopology(topology, List.of(), settings);
    }
  }

  @Command(
      name = "network",
      description =
          "Set the conditions between sites, or of one node. Omitted conditions are removed.")
  static final class Network extends Subcommand {
    @Option(
        names = "--between",
        split = ",",
        paramLabel = "SITE",
        description = "Two sites. Default: all pairs.")
    List<String> sites = new ArrayList<>();

    @Option(
        names = "--node",
        paramLabel = "NAME",
        description = "Set the conditions of what this node sends to other nodes.")
    @Nullable String nodeName;

    @Option(names = "--delay-ms", paramLabel = "N", description = "With --node: the added delay.")
    double delayMs;

    @Option(names = "--round-trip-ms", paramLabel = "N", description = "The round-trip time.")
    double roundTripMs;

    @Option(
        names = "--loss-percent",
        paramLabel = "P",
        description = "Packets lost in each direction.")
    double lossPercent;

    @Option(names = "--mbit-s", paramLabel = "N", description = "The bandwidth of each direction.")
    double mbitS;

    @Override
    void execute() throws IOException, InterruptedException {
      if (nodeName == null) {
        setSiteConditions();
      } else if (sites.isEmpty() && roundTripMs == 0) {
        LocalCluster.open(directory)
            .getNetwork()
            .setNodeConditions(
                new NetworkState.NodeConditions(nodeName, delayMs, lossPercent, mbitS));
      } else {
        throw new IllegalArgumentException(
            "--node takes --delay-ms, and neither --between nor --round-trip-ms");
      }
    }

    private void setSiteConditions() throws IOException, InterruptedException {
      if (delayMs != 0) {
        throw new IllegalArgumentException(
            "--delay-ms needs --node; between sites, use --round-trip-ms");
      }
      Conditions conditions = new Conditions(roundTripMs, lossPercent, mbitS);
      if (sites.isEmpty()) {
        LocalCluster.open(directory).getNetwork().changeConditions(previous -> conditions);
      } else if (sites.size() == 2) {
        LocalCluster.open(directory)
            .getNetwork()
            .setConditions(sites.get(0), sites.get(1), conditions);
      } else {
        throw new IllegalArgumentException("--between takes two sites, got " + sites);
      }
    }
  }

  @Command(
      name = "partition",
      description = "Silently drop traffic. Replaces the previous partition.")
  static final class Partition extends Subcommand {
    @Option(
        names = "--block",
        required = true,
        arity = "1..*",
        paramLabel = "FROM:TO",
        description = "One direction; FROM and TO are sites or nodes.")
    List<String> directions;

    @Override
    void execute() throws IOException, InterruptedException {
      LocalCluster.open(directory)
          .getNetwork()
          .setBlocks(directions.stream().map(Partition::parseBlock).toList());
    }

    private static Block parseBlock(String direction) {
      String[] names = direction.split(":", -1);
      if (names.length != 2) {
        throw new IllegalArgumentException("--block takes FROM:TO, got '" + direction + "'");
      }
      return new Block(names[0], names[1]);
    }
  }

  @Command(name = "heal", description = "End the partition. Conditions stay.")
  static final class Heal extends Subcommand {
    @Override
    void execute() throws IOException, InterruptedException {
      LocalCluster.open(directory).getNetwork().heal();
    }
  }

  @Command(name = "start-node", description = "Start a node on whatever its data directory holds.")
  static final class StartNode extends Subcommand {
    @Parameters(paramLabel = "NAME", description = "The node's name.")
    String name;

    @Override
    void execute() throws IOException, InterruptedException {
      LocalCluster.open(directory).startNode(name);
    }
  }

  @Command(name = "status", description = "List the nodes and the network conditions.")
  static final class Status extends Subcommand {
    @Override
    void execute() {}
  }

  @Command(name = "stop", description = "Stop every process and keep the data.")
  static final class Stop extends Subcommand {
    @Override
    void execute() throws IOException, InterruptedException {
      LocalCluster.open(directory).stop();
    }
  }
}
