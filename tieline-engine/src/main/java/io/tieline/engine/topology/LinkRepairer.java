package io.tieline.engine.topology;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.topology.client.SiteProbe;
import io.tieline.engine.topology.planning.ClusterTopology;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Relinks the views of sites that were unreachable during a change of this site. It runs on the
 * owner of the site's first partition. When one of those sites answers again, it applies a change
 * that moves nothing, and gives each view the inputs, locations and versions that its inputs' sites
 * report.
 */
final class LinkRepairer {
  /** The pause between two probes of the skipped sites. */
  private static final long PROBE_INTERVAL_NS = 250_000_000;

  private final EventLoop loop;
  private final NodeDirectory directory;
  private final PartitionHost host;
  private final AdminClient admin;
  private final Timer probeTimer;
  private boolean repairing;
  private long nextRepairNs;

  LinkRepairer(EventLoop loop, NodeDirectory directory, PartitionHost host, AdminClient admin) {
    this.loop = loop;
    this.directory = directory;
    this.host = host;
    this.admin = admin;
    probeTimer = loop.createTimer(this::probeSites);
    nextRepairNs = loop.getNowNs();
  }

  /** Call this when the map or this node's ownership has changed. */
  void requestProbe() {
    if (!listSkippedSites().isEmpty()) {
      probeTimer.scheduleBy(loop.getNowNs() + PROBE_INTERVAL_NS);
    }
  }

  private List<Integer> listSkippedSites() {
    return findRepairedSite().map(site -> site.summary().skippedSites()).orElse(List.of());
  }

  /** Returns a site that has skipped others, and whose first partition this node owns. */
  private Optional<SiteMap> findRepairedSite() {
    return Stream.ofNullable(directory.getMap())
        .flatMap(map -> map.getSites().stream())
        .filter(site ->
            !site.summary().skippedSites().isEmpty()
                && host.findOwnedState(site.partitions().getFirst().id()) != null)
        .findFirst();
  }

  private void probeSites() {
    requestProbe();
    for (int siteIndex : repairing ? List.<Integer>of() : listSkippedSites()) {
      ClusterMap map = Objects.requireNonNull(directory.getMap());
      SiteProbe.probeSite(admin, map, siteIndex).thenRun(this::startRepair);
    }
  }

  private void startRepair() {
    if (repairing || loop.getNowNs() < nextRepairNs || listSkippedSites().isEmpty()) {
      return;
    }
    repairing = true;
    TopologyEditor editor =
        new TopologyEditor(
            admin,
            Objects.requireNonNull(directory.getMap()),
            findRepairedSite().orElseThrow().name());
    editor
        .readTopologyOnce(partitionId -> false)
        .thenCompose(current ->
            needsRepair(current)
                ? editor.commitPlan(TopologyPlanner.planMove(current, Map.of()))
                : CompletableFuture.completedFuture(null))
        .whenComplete((change, failure) -> {
          repairing = false;
          nextRepairNs = loop.getNowNs() + loop.getRandom().nextLong(TopologyEditor.MAX_BACKOFF_NS);
          if (failure != null && !(AdminClient.unwrapFailure(failure) instanceof AdminException)) {
            loop.getLog()
                .logWarning(
                    "could not relink views after a cut: " + AdminClient.unwrapFailure(failure));
          }
        });
  }

  private boolean needsRepair(ClusterTopology current) {
    return !current.unreachableSites().containsAll(listSkippedSites());
  }
}
