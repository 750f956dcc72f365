package io.tieline.cli.cluster;

import io.tieline.admin.AdminSession;
import io.tieline.engine.partition.VoterVersions;
import io.tieline.protocol.cluster.ClusterMap;
import java.io.IOException;
import picocli.CommandLine.Command;

/** See docs/upgrades.md. */
@Command(
    name = "accept-replay",
    description =
        "Activate a new application version without the former one's code. Recent events get the new version's effect.")
final class AcceptReplayCommand extends ClusterSubcommand {
  @Override
  ClusterMap execute(AdminSession session) throws IOException, InterruptedException {
    ClusterMap map = session.fetchMap(connection.getUrls());
    session.runOperation(admin -> VoterVersions.acceptReplay(admin, map));
    return map;
  }
}
