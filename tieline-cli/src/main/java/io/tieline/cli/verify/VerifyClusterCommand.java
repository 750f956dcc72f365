package io.tieline.cli.verify;

import io.tieline.admin.security.FileReplacer;
import io.tieline.cli.ConnectionOptions;
import io.tieline.cli.OutputOptions;
import io.tieline.devtools.load.ClusterAccess;
import io.tieline.devtools.local.LocalClusterOptions;
import io.tieline.grid.GridApplication;
import io.tieline.grid.topology.GridShape;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.TopologyGenerator;
import io.tieline.grid.topology.TopologyReader;
import io.tieline.testkit.verification.ClusterVerification;
import io.tieline.testkit.verification.fault.FaultKind;
import io.tieline.testkit.verification.history.History;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code verify cluster}. Exits with 1 on any violation. */
@Command(
    name = "cluster",
    description =
        "Record real clients while nodes fail under load, and check the record. Without --url it"
            + " starts a local cluster and injects the faults.")
final class VerifyClusterCommand implements Callable<Integer> {
  private static final int SITE_COUNT = 4;
  private static final int MIN_METER_COUNT = 1_000;

  @Spec private CommandSpec command;
  @Mixin private ConnectionOptions connection;
  @Mixin private FaultFileOption faultFile;
  @Mixin private OutputOptions output;

  @Option(names = "--seconds", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int seconds = 120;

  @Option(names = "--seed", paramLabel = "S", description = "Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Option(
      names = "--meters",
      paramLabel = "N",
      description = "Each sends two readings a second. Default: ${DEFAULT-VALUE}.")
  private int meterCount = 4_000;

  @Option(
      names = "--nodes-per-site",
      paramLabel = "N",
      description = "Above 3, nodes are also drained and replaced. Default: ${DEFAULT-VALUE}.")
  private int nodesPerSite = 3;

  @Option(names = "--tls", description = "Start the local cluster with TLS and tokens.")
  private boolean tls;

  @Option(
      names = "--fault-kinds",
      split = ",",
      paramLabel = "KIND",
      description = "The local faults. Default: all of ${COMPLETION-CANDIDATES}.")
  private List<FaultKind> kinds = List.of(FaultKind.values());

  @Option(
      names = "--directory",
      paramLabel = "D",
      description = "Keep the local cluster's data and logs in this new directory.")
  private @Nullable Path directory;

  @Option(
      names = "--topology",
      paramLabel = "FILE",
      description = "The topology; required with --url. Default: generated from the seed.")
  private @Nullable Path topologyFile;

  @Option(
      names = "--webhook-host",
      paramLabel = "HOST",
      description = "With --url, this machine's address for the nodes. Default: ${DEFAULT-VALUE}.")
  private String webhookHost = "127.0.0.1";

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Save the record, for 'verify history'.")
  private @Nullable Path historyFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (seconds < 1 || meterCount < MIN_METER_COUNT || nodesPerSite < 3) {
      throw new IllegalArgumentException(
          "expected --seconds of at least 1, --meters of at least 1000 and --nodes-per-site of at"
              + " least 3, got "
              + List.of(seconds, meterCount, nodesPerSite));
    }
    if (connection.hasUrl() ? topologyFile == null : faultFile.isGiven()) {
      throw new IllegalArgumentException("--url needs --topology, and --faults needs --url");
    }
    Topology topology =
        topologyFile == null
            ? TopologyGenerator.generate(GridShape.create(meterCount, SITE_COUNT, seed))
            : TopologyReader.read(topologyFile, List.of());
    PrintWriter errors = new PrintWriter(command.commandLine().getErr(), true);
    ClusterVerification verification =
        new ClusterVerification(topology, seconds, seed, errors::println);
    History history =
        connection.hasUrl()
            ? verification.recordExternalRun(
                new ClusterAccess(connection.getUrls(), connection.getCredentials()), webhookHost)
            : verification.recordLocalRun(
                LocalClusterOptions.create(GridApplication.NAME, topology.listSites())
                    .withNodesPerSite(nodesPerSite)
                    .withTls(tls),
                kinds,
                directory);
    try {
      return HistoryCommand.printVerdict(faultFile.addFaults(history), output);
    } finally {
      // Saving takes a fifth of the run's duration, so the verdict comes first.
      if (historyFile != null) {
        FileReplacer.replaceFile(historyFile, history::write);
      }
    }
  }
}
