package io.tieline.cli.cluster;

import io.tieline.admin.AdminSession;
import io.tieline.engine.history.HistoryAudit;
import io.tieline.engine.standby.operation.HistoryWaiter;
import io.tieline.engine.standby.operation.SiteMove;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.SiteMap;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "move-site",
    description =
        "Move a running site to the nodes of another site, or back to its own. Nothing is lost.")
final class MoveSiteCommand extends ClusterSubcommand {
  private static final long PROGRESS_INTERVAL_NS = 10_000_000_000L;

  @Parameters(paramLabel = "SITE", description = "The site to move.")
  String siteName;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "HOST_SITE",
      description = "The site whose nodes will run it; SITE itself moves it back.")
  String destinationName;

  @Option(
      names = "--without-standby",
      description =
          "Do not wait for a copy in the site's next standby. Until that has one, only a backup survives the loss of HOST_SITE.")
  boolean withoutStandby;

  private long nextProgressNs = System.nanoTime();
  private List<MissingHistory> missingHistory = List.of();

  @Override
  ClusterMap execute(AdminSession session) throws IOException, InterruptedException {
    ClusterMap map = session.fetchMap(connection.getUrls());
    ClusterMap moved =
        session.runOperation(admin -> {
          SiteMove move = new SiteMove(admin, map, siteName, destinationName);
          return (withoutStandby ? move.skipNextStandby() : move).moveSite();
        });
    SiteMap site = Objects.requireNonNull(moved.findSite(siteName));
    session.runOperation(
        admin -> HistoryWaiter.waitForHistory(admin, moved, site, this::printMissingBytes));
    missingHistory =
        MissingHistory.summarizeSegments(
            session.runOperation(
                admin -> new HistoryAudit(admin, moved).findMissingSegments(List.of(site))));
    if (!missingHistory.isEmpty()) {
      printProgress(
          "the site has moved, but its new nodes lack these rows, which are lost or exceed their max_history_bytes; keep the former nodes' directories:"
              + MissingHistory.formatLines(missingHistory));
    }
    return moved;
  }

  @Override
  int getExitCode(ClusterStatus status) {
    return missingHistory.isEmpty() ? 0 : 1;
  }

  private void printMissingBytes(long missingBytes) {
    if (System.nanoTime() >= nextProgressNs) {
      nextProgressNs = System.nanoTime() + PROGRESS_INTERVAL_NS;
      printProgress(
          "the site has moved, and is copying "
              + missingBytes
              + " more bytes of stored readings; keep its former nodes running");
    }
  }
}
