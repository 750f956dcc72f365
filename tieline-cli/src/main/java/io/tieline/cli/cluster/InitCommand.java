package io.tieline.cli.cluster;

import io.tieline.admin.AdminSession;
import io.tieline.api.Application;
import io.tieline.api.Graph;
import io.tieline.engine.catalog.operation.ClusterDefinition;
import io.tieline.protocol.admin.NodeStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.NodeInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Creates a cluster from nodes that are already running. */
@Command(
    name = "init",
    description =
        "Create a cluster of the nodes in --url and --nodes, and load a topology. Repeat the same command to finish an interrupted run.")
final class InitCommand extends ClusterSubcommand {
  @Mixin NodeListOption nodeList;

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
    List<NodeInfo> nodes = nodeList.fetchNodes(session, connection);
    NodeStatus firstStatus =
        session.runRequest(admin -> admin.getStatus(nodes.getFirst().endpoint()));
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
}
