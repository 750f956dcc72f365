package io.tieline.cli.cluster;

import io.tieline.admin.AdminSession;
import io.tieline.admin.BackupDirectory;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.ClusterRestorer;
import io.tieline.engine.topology.PartitionVerifier;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteEpoch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "restore",
    description =
        "Create a cluster from a backup, on the empty nodes in --url and --nodes. Repeat the same command to finish an interrupted run.")
final class RestoreCommand extends ClusterSubcommand {
  @Mixin NodeListOption nodeList;

  @Option(names = "--input", required = true, paramLabel = "DIRECTORY", description = "The backup.")
  Path inputDirectory;

  @Override
  ClusterMap execute(AdminSession session) throws IOException, InterruptedException {
    Backup backup = BackupDirectory.openBackup(inputDirectory);
    List<NodeInfo> nodes = nodeList.fetchNodes(session, connection);
    long startUnixMs = System.currentTimeMillis();
    ClusterMap map =
        session.runOperation(admin -> new ClusterRestorer(admin, backup, nodes).restoreCluster());
    session.runOperation(admin -> PartitionVerifier.waitUntilVerified(admin, map, map.getSites()));
    SiteEpoch.Loss loss = map.getSites().getFirst().epoch().findInitialLoss();
    if (loss == null || loss.endUnixMs() < startUnixMs) {
      printProgress("an earlier command has restored this backup, so this one changed no data");
    }
    printProgress(
        "restored every event that was acknowledged before "
            + Instant.ofEpochMilli(backup.getCompleteUnixMs())
            + "; send the later ones again");
    printProgress(
        "armed rules send no command until you run 'tieline rules apply' on this cluster");
    return map;
  }
}
