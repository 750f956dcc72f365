package io.tieline.cli.cluster;

import io.tieline.admin.AdminSession;
import io.tieline.admin.BackupDirectory;
import io.tieline.engine.history.HistoryAudit;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.engine.topology.PartitionVerifier;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.store.Segment;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "take-over-site",
    description = {
      "Continue a lost site on the nodes of its standby site.",
      "This loses the site's latest writes. Without --confirm it only says what would be lost."
    })
final class TakeOverSiteCommand extends SessionSubcommand {
  record Result(
      String site,
      String hostSite,
      boolean confirmed,
      long completeUnixMs,
      long copyUnixMs,
      List<String> unreachableSites,
      List<MissingHistory> missingHistory) {}

  @Parameters(paramLabel = "SITE", description = "The lost site.")
  String siteName;

  @Option(
      names = "--confirm",
      description = "Take the site over. You attest that its nodes are stopped and cannot restart.")
  boolean confirmed;

  @Option(
      names = "--backup",
      paramLabel = "DIRECTORY",
      description = "Start from this backup, if the standby's copy is lost too.")
  @Nullable Path backupDirectory;

  @Option(
      names = "--accept-expiry",
      description =
          "Go ahead although the host's max_history_bytes then expires the oldest history of both sites.")
  boolean acceptsExpiry;

  @Override
  int runCommand(AdminSession session) throws IOException, InterruptedException {
    Backup backup = backupDirectory == null ? null : BackupDirectory.openBackup(backupDirectory);
    ClusterMap map = session.fetchNewestMap(connection.getUrls());
    SiteTakeover.Result outcome =
        session.runOperation(admin -> {
          SiteTakeover takeover = new SiteTakeover(admin, map, siteName, backup);
          if (acceptsExpiry) {
            takeover.acceptExpiry();
          }
          return confirmed ? takeover.takeOverSite() : takeover.describeTakeover();
        });
    List<SiteMap> sites = List.of(Objects.requireNonNull(outcome.map().findSite(siteName)));
    SiteTakeover.Result audited =
        confirmed || outcome.repeated() ? auditHistory(session, outcome, sites, backup) : outcome;
    Result result =
        new Result(
            siteName,
            outcome.hostSite(),
            confirmed || outcome.repeated(),
            audited.completeUnixMs(),
            audited.copyUnixMs(),
            outcome.unreachableSites(),
            MissingHistory.summarizeSegments(audited.missingSegments()));
    if (result.confirmed() && !audited.missingSegments().stream().allMatch(Segment::lost)) {
      waitUntilLossesAreLogged(session, outcome.map(), sites.getFirst());
    }
    boolean unverified =
        confirmed
            && outcome.unreachableSites().isEmpty()
            && !session.runOperation(
                admin -> PartitionVerifier.waitUntilVerified(admin, outcome.map(), sites));
    output.printResult(
        result,
        (outcome.repeated()
                ? "An earlier command has taken the site over, so this one changed nothing.\n"
                : "")
            + formatResult(result)
            + (unverified ? "\nIt does not serve yet; 'cluster status' names the cause." : ""));
    // A standby's copy is the best that remains, whereas another backup may be complete.
    return !unverified && (backup == null || result.missingHistory().isEmpty()) ? 0 : 1;
  }

  private SiteTakeover.Result auditHistory(
      AdminSession session,
      SiteTakeover.Result outcome,
      List<SiteMap> sites,
      @Nullable Backup backup)
      throws IOException, InterruptedException {
    printProgress(
        "site %s runs from its copy of %s; verifying its stored readings"
            .formatted(siteName, Instant.ofEpochMilli(outcome.copyUnixMs())));
    return backup == null
        ? session.runOperation(admin -> SiteTakeover.auditHistory(admin, outcome))
        : outcome.withMissingSegments(
            RestoreCommand.findMissingSegments(session, outcome.map(), sites, backup));
  }

  private void waitUntilLossesAreLogged(AdminSession session, ClusterMap map, SiteMap site)
      throws IOException, InterruptedException {
    printProgress("segments are missing; waiting until their owners count them as lost");
    if (!session.runOperation(
        admin -> new HistoryAudit(admin, map).waitUntilLossesAreLogged(site))) {
      printProgress(
          "some do not count as lost yet; run 'cluster acknowledge-loss' only once 'cluster status' reports them");
    }
  }

  private String formatResult(Result result) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "Site "
            + siteName
            + (result.confirmed() ? " now runs" : " would run")
            + " on the nodes of site "
            + result.hostSite()
            + ".");
    lines.add(
        "Its copy is complete through "
            + Instant.ofEpochMilli(result.completeUnixMs())
            + (result.completeUnixMs() == result.copyUnixMs()
                ? ". Later events and rule changes "
                : ". The rows below, and all events and rule changes after "
                    + Instant.ofEpochMilli(result.copyUnixMs())
                    + ", ")
            + (result.confirmed() ? "are" : "would be")
            + " lost: send the events from before "
            + Instant.ofEpochMilli(result.completeUnixMs())
            + " on again, as backfill, and apply the rules again.");
    if (backupDirectory != null) {
      lines.add(
          "The backup's armed rules of single views send no command until you run 'tieline rules apply'."
              + " A view that moved to the site after the backup has the rules that it had at the move, and those are not suspended.");
    }
    if (!result.missingHistory().isEmpty()) {
      lines.add(
          "The copy lacks these rows"
              + (backupDirectory == null ? "" : ", or they exceed the nodes' max_history_bytes")
              + ". 'cluster salvage --data-directory' brings them from a former node. Otherwise events in their range get 'retry' until you run 'cluster acknowledge-loss':"
              + MissingHistory.formatLines(result.missingHistory()));
    }
    if (!result.unreachableSites().isEmpty()) {
      lines.add(
          "The sites "
              + result.unreachableSites()
              + " could not be asked whether they still hear it. It serves nothing until they answer, are taken over too, or you run 'cluster skip-verification "
              + siteName
              + "'.");
    }
    if (!result.confirmed()) {
      lines.add(
          "Nothing was changed. Make sure that its nodes are stopped and cannot restart, then add --confirm.");
    }
    return String.join("\n", lines);
  }
}
