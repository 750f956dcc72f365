package io.tieline.cli.cluster;

import io.tieline.admin.AdminSession;
import io.tieline.api.Application;
import io.tieline.api.Graph;
import io.tieline.cli.ConnectionOptions;
import io.tieline.engine.catalog.operation.ClusterDefinition;
import io.tieline.protocol.admin.NodeStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.NodeInfo;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Creates a cluster from nodes that are already running. */
@Command(
    name = "init",
    description =
        "Create a cluster of the nodes in --url and --nodes, and load a topology. Repeat the same command to finish an interrupted run.")
final class InitCommand extends ClusterSubcommand {
  @Option(
      names = "--nodes",
      arity = "1..*",
      paramLabel = "FILE",
      description = "A file with one node's HTTP URL on each line; # starts a comment.")
  List<Path> nodeFiles = List.of();

  @Option(
      names = "--topology",
      required = true,
      paramLabel = "FILE",
      description = "The topology file.")
  Path topology;

  @Option(
      names = "--setting",
      paramLabel = "KEY=VALUE",
      description = "An application setting, such as degraded_percent=10.")
  Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--stale-after-ms",
      paramLabel = "N",
      description = "The age above which a copy is stale. Default: ${DEFAULT-VALUE}.")
  long staleAfterMs = ClusterSettings.DEFAULT_STALE_AFTER_MS;

  @Option(
      names = "--silent-after-ms",
      paramLabel = "N",
      description =
          "The time without a new event after which a source is silent. Default: ${DEFAULT-VALUE}.")
  long silentAfterMs = ClusterSettings.DEFAULT_SILENT_AFTER_MS;

  @Option(
      names = "--replace-after-ms",
      paramLabel = "N",
      description =
          "The time without an answer after which a node's replicas are replaced. Default: ${DEFAULT-VALUE}.")
  long replaceAfterMs = ClusterSettings.DEFAULT_REPLACE_AFTER_MS;

  @Override
  ClusterMap execute(AdminSession session) throws IOException, InterruptedException {
    List<NodeInfo> nodes = session.fetchNodes(listNodeUrls()).stream().distinct().toList();
    NodeStatus firstStatus =
        session.runOperation(admin -> admin.getStatus(nodes.getFirst().endpoint()));
    Application application = Application.find(firstStatus.application());
    List<String> sites = nodes.stream().map(NodeInfo::site).distinct().sorted().toList();
    printProgress(
        "found "
            + nodes.size()
            + (nodes.size() == 1 ? " node" : " nodes")
            + " in the sites "
            + sites
            + "; reading "
            + topology);
    Graph graph = application.readTopology(topology, sites, settings);
    ClusterDefinition definition =
        ClusterDefinition.create(nodes, graph, application, settings)
            .withThresholds(staleAfterMs, silentAfterMs, replaceAfterMs);
    return session.initializeCluster(definition, this::printProgress);
  }

  private List<String> listNodeUrls() throws IOException {
    List<String> urls = new ArrayList<>(connection.hasUrl() ? connection.getUrls() : List.of());
    for (Path file : nodeFiles) {
      List<String> lines = readLines(file);
      for (int index = 0; index < lines.size(); index++) {
        String text = lines.get(index).replaceFirst("^\uFEFF", "").replaceFirst("#.*", "").strip();
        try {
          urls.addAll(text.isEmpty() ? List.of() : List.of(ConnectionOptions.checkUrl(text)));
        } catch (IllegalArgumentException exception) {
          throw new IllegalArgumentException(
              file + " line " + (index + 1) + ": " + exception.getMessage(), exception);
        }
      }
    }
    if (urls.isEmpty()) {
      throw new IllegalArgumentException(
          "name every node of the new cluster with --url or --nodes");
    }
    return urls;
  }

  private static List<String> readLines(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + ": expected a file of URLs, got a directory");
    }
    try {
      return Files.readAllLines(file);
    } catch (CharacterCodingException exception) {
      throw new IOException(file + " is not UTF-8 text", exception);
    }
  }
}
