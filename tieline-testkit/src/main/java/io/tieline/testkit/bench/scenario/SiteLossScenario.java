package io.tieline.testkit.bench.scenario;

import io.tieline.admin.AdminSession;
import io.tieline.admin.BackupDirectory;
import io.tieline.api.ActorAddress;
import io.tieline.client.TielineClient;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalNode;
import io.tieline.devtools.process.FileTrees;
import io.tieline.devtools.process.JavaProcess;
import io.tieline.engine.catalog.operation.MembershipEditor;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.ClusterRestorer;
import io.tieline.engine.standby.operation.SiteMove;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.grid.actors.GridTypes;
import io.tieline.protocol.admin.SiteCopy;
import io.tieline.protocol.admin.StandbyLayout;
import io.tieline.protocol.admin.StandbyReport;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.testkit.bench.BenchOptions;
import io.tieline.testkit.bench.Harness;
import io.tieline.testkit.bench.Measurement;
import io.tieline.testkit.bench.Report;
import io.tieline.testkit.bench.Window;
import io.tieline.transport.NettyLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Under load: writes a backup, moves the first site to its standby and back, destroys it, takes it
 * over, replays its readings and returns it to empty machines. After the check of every view, all
 * nodes are emptied and the backup is restored. The common figures are from before any of that.
 */
final class SiteLossScenario implements Scenario {
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(120);
  private static final Duration LAG_POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration SETTLING_DURATION = Duration.ofSeconds(5);

  /** The gateways record for longer than the standby may lag. */
  private static final Duration RECORDING_DURATION = Duration.ofSeconds(20);

  @Override
  public Report run(BenchOptions options) throws IOException, InterruptedException {
    options.requireLocal("site-loss");
    if (options.shape().listSites().size() < 2) {
      throw new IllegalArgumentException("site-loss needs at least 2 sites");
    }
    try (Harness harness = Harness.start(options);
        AdminSession session = new AdminSession(harness.getAccess().credentials(), STEP_TIMEOUT)) {
      return new Run(options, harness, session).measureSteps();
    }
  }

  private static final class Run {
    private final BenchOptions options;
    private final Harness harness;
    private final AdminSession session;
    private final LocalCluster cluster;
    private final String site;
    private final String standbySite;
    private final List<ViewSubscription> regions;
    private final Map<String, Double> figures = new LinkedHashMap<>();
    private final List<String> errors = new ArrayList<>();

    Run(BenchOptions options, Harness harness, AdminSession session) {
      this.options = options;
      this.harness = harness;
      this.session = session;
      cluster = harness.getLocalCluster();
      site = options.shape().listSites().get(0);
      standbySite = options.shape().listSites().get(1);
      regions = harness.getObservers().listRegionSubscriptions();
    }

    Report measureSteps() throws IOException, InterruptedException {
      Measurement measurement = measureStandby();
      Path backupDirectory = cluster.getDirectory().resolve("backup");
      long countBeforeBackup = countReadings();
      Stopwatch backup = new Stopwatch();
      long backupBytes =
          BackupDirectory.writeBackup(session, fetchMap(), backupDirectory).copies().stream()
              .mapToLong(SiteCopy::countBytes)
              .sum();
      recordFigure("backup_ms", backup, () -> true);
      figures.put("backup_bytes", (double) backupBytes);
      long countAfterBackup = countReadings();

      moveSite("move", standbySite);
      moveSite("move_back", site);
      takeOverSite();
      returnSite();
      Report report = harness.finish(measurement);

      List<NodeInfo> nodes = restartEmpty(cluster.getNodes());
      Stopwatch restore = new Stopwatch();
      Backup opened = BackupDirectory.openBackup(backupDirectory);
      // The restored cluster has a new id, which the first session would refuse.
      try (AdminSession restoreSession =
          new AdminSession(harness.getAccess().credentials(), STEP_TIMEOUT)) {
        restoreSession.runOperation(
            admin -> new ClusterRestorer(admin, opened, nodes).restoreCluster());
      }
      long restoredCount = countReadings();
      recordFigure("restore_ms", restore, () -> true);
      if (restoredCount < countBeforeBackup || restoredCount > countAfterBackup) {
        errors.add(
            "the restored regions have "
                + restoredCount
                + " readings; expected "
                + countBeforeBackup
                + " to "
                + countAfterBackup);
      }
      figures.forEach(report::putNumber);
      return report.addErrors(errors);
    }

    private Measurement measureStandby() throws IOException, InterruptedException {
      ClusterMap map = fetchMap();
      Window window = harness.openWindow();
      for (Duration elapsed = Duration.ZERO;
          elapsed.compareTo(options.duration()) <= 0;
          elapsed = elapsed.plus(LAG_POLL_INTERVAL)) {
        window.waitUntilElapsed(elapsed);
        for (SiteMap copied : map.getSites()) {
          List<StandbyReport> reports =
              session.runOperation(admin ->
                  StandbyReport.collectReports(
                      admin, StandbyLayout.listCandidates(map, copied), copied));
          figures.merge(
              "standby_lag_max_ms",
              StandbyReport.findNewest(reports)
                  .map(report -> (double) report.lagMs())
                  .orElse(Double.POSITIVE_INFINITY),
              Math::max);
        }
      }
      return window.close(Harness.MARKER_TIMEOUT);
    }

    private void moveSite(String prefix, String destination)
        throws IOException, InterruptedException {
      ClusterMap map = fetchMap();
      try (StaleTimeSampler sampler = new StaleTimeSampler(regions)) {
        Stopwatch move = new Stopwatch();
        session.runOperation(admin -> new SiteMove(admin, map, site, destination).moveSite());
        recordFigure(prefix + "_ms", move, createFreshnessCheck());
        Thread.sleep(SETTLING_DURATION);
        figures.put(prefix + "_stale_ms", Collections.max(sampler.getLongestMs().values()));
      }
    }

    private void takeOverSite() throws IOException, InterruptedException {
      harness.getDriver().recordReadings(site);
      Thread.sleep(RECORDING_DURATION);
      JavaProcess.killAll(listSiteNodes().stream().map(LocalNode::toProcess).toList());
      long lossUnixMs = System.currentTimeMillis();
      Thread.sleep(SETTLING_DURATION);

      Stopwatch takeover = new Stopwatch();
      ClusterMap map = fetchMap();
      SiteTakeover.Result result =
          session.runOperation(admin -> new SiteTakeover(admin, map, site, null).takeOverSite());
      recordFigure("takeover_ms", takeover, createFreshnessCheck());
      figures.put("lost_interval_ms", (double) (lossUnixMs - result.completeUnixMs()));
      harness.getDriver().replayReadings(site);
      Thread.sleep(RECORDING_DURATION);
    }

    private void returnSite() throws IOException, InterruptedException {
      for (LocalNode node : listSiteNodes()) {
        cluster.startNode(node.name());
      }
      List<JavaProcess> oldProcesses = listSiteNodes().stream().map(LocalNode::toProcess).toList();
      recordFigure(
          "old_site_stop_ms",
          new Stopwatch(),
          () -> oldProcesses.stream().noneMatch(JavaProcess::isRunning));
      for (NodeInfo node : restartEmpty(listSiteNodes())) {
        ClusterMap map = fetchMap();
        session.runOperation(
            admin -> new MembershipEditor(admin, map, message -> {}).addNode(node));
      }
      moveSite("return", site);
    }

    private List<NodeInfo> restartEmpty(List<LocalNode> nodes)
        throws IOException, InterruptedException {
      JavaProcess.killAll(nodes.stream().map(LocalNode::toProcess).toList());
      for (LocalNode node : nodes) {
        FileTrees.deleteTree(Path.of(node.dataDirectory()));
      }
      cluster.startProcesses();
      return nodes.stream().map(LocalNode::toNodeInfo).toList();
    }

    /** Returns whether every region is fresh, with a proof from after this call. */
    private BooleanSupplier createFreshnessCheck() {
      long startNs = System.nanoTime();
      return () ->
          regions.stream()
              .map(region -> findFreshnessSince(region, startNs))
              .allMatch(freshness -> freshness != null && freshness.status() == ViewStatus.FRESH);
    }

    /** Returns null unless the copy includes all that was acknowledged before {@code startNs}. */
    private static @Nullable Freshness findFreshnessSince(
        ViewSubscription subscription, long startNs) {
      ViewSnapshot snapshot = subscription.getSnapshot();
      Freshness freshness =
          snapshot == null
              ? null
              : snapshot.getFreshness(NettyLoop.readClockNs(), System.currentTimeMillis());
      return freshness != null
              && freshness.ageMs() >= 0
              && freshness.ageMs() <= (System.nanoTime() - startNs) / 1_000_000
          ? freshness
          : null;
    }

    /**
     * Sums the regions, from a new client that has waited for longer than a healthy view can lag.
     */
    private long countReadings() throws IOException, InterruptedException {
      try (TielineClient client = harness.getAccess().connect(standbySite)) {
        Thread.sleep(2 * client.getMap().getSettings().staleAfterMs());
        long count = 0;
        for (String regionId : harness.getTopology().listRegionIds()) {
          count +=
              client.get(new ActorAddress(GridTypes.REGION, regionId)).getField("reading_count");
        }
        return count;
      }
    }

    private void recordFigure(String key, Stopwatch stopwatch, BooleanSupplier condition)
        throws InterruptedException {
      double elapsedMs = stopwatch.measureUntil(condition);
      options.progress().accept(key + " is " + Math.round(elapsedMs));
      figures.put(key, elapsedMs);
      errors.addAll(Stopwatch.describeTimeout(elapsedMs, "the step of " + key + " did not end"));
    }

    private List<LocalNode> listSiteNodes() throws IOException {
      return cluster.getNodes().stream().filter(node -> node.site().equals(site)).toList();
    }

    private ClusterMap fetchMap() throws IOException, InterruptedException {
      return session.fetchMap(List.of(cluster.getNodes().getLast().httpUrl()));
    }
  }
}
