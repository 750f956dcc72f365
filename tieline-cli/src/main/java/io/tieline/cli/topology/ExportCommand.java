package io.tieline.cli.topology;

import io.tieline.admin.AdminSession;
import io.tieline.api.Application;
import io.tieline.api.Graph;
import io.tieline.cli.ConnectionOptions;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.ClusterTopology;
import io.tieline.protocol.cluster.ClusterMap;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Writes the cluster's topology as a file that {@code topology apply} would find unchanged. */
@Command(name = "export", description = "Write the cluster's current topology file.")
final class ExportCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "The file to create (default: standard output).")
  private @Nullable Path file;

  @Option(names = "--force", description = "Replace the file if it exists.")
  private boolean force;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (AdminSession session = new AdminSession(connection.getCredentials(), TIMEOUT)) {
      ClusterMap map = session.fetchMap(connection.getUrls());
      Graph graph =
          session.runOperation(admin -> {
            TopologyEditor editor = new TopologyEditor(admin, map);
            return admin.retryStep(
                "read the topology",
                attempt ->
                    editor
                        .readTopologyOnce(partitionId -> true)
                        .thenApply(ClusterTopology::toReconciledGraph));
          });
      Application application = Application.find(map.getSettings().application());
      TopologyCommand.writeOutput(file, force, output -> application.writeTopology(graph, output));
    }
    return 0;
  }
}
