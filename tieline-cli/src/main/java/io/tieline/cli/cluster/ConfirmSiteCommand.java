package io.tieline.cli.cluster;

import io.tieline.admin.AdminSession;
import io.tieline.engine.recovery.SiteConfirmation;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "confirm-site",
    description = {
      "Let a site whose nodes have all restarted serve without the confirmation of its standby or, if it has none, of its missing nodes.",
      "You attest that it was not taken over, moved or force-recovered on other nodes. Otherwise it becomes a second owner."
    })
final class ConfirmSiteCommand extends ClusterSubcommand {
  @Parameters(
      paramLabel = "SITE",
      description =
          "The site that 'cluster status' shows as unconfirmed, or as waiting for this command.")
  String siteName = "";

  @Override
  ClusterMap execute(AdminSession session) throws IOException, InterruptedException {
    ClusterMap map = session.fetchMap(connection.getUrls());
    SiteMap site = SiteConfirmation.getSite(map, siteName);
    // The catalog that would record a new address may be waiting for this command.
    List<NodeInfo> nodes = session.fetchPresentAddresses(site.nodes(), connection.getUrls());
    List<String> nodeNames =
        session.runOperation(admin -> SiteConfirmation.confirmSite(admin, site, nodes));
    printProgress("confirmed site " + siteName + " on the nodes " + nodeNames);
    // A site without a quorum is confirmed before its forced recovery, so this is no failure.
    if (!session.runOperation(admin -> SiteConfirmation.waitForOwners(admin, map, siteName))) {
      printProgress("site " + siteName + " does not serve yet; the status names the cause");
    }
    return map;
  }
}
