package io.tieline.engine.topology.commit;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.StandbyLayout;
import io.tieline.protocol.admin.StandbyReport;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.wire.WireWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Bounds the lag of the standbys of this node's partitions. It polls, so that an export waits for
 * no other site, and still has a bound while the standby is unreachable.
 */
public final class StandbyLagMonitor {
  private static final long POLL_INTERVAL_NS = 8_000_000_000L;
  private static final long REQUEST_INTERVAL_NS = 500_000_000;

  private final EventLoop loop;
  private final NodeDirectory directory;
  private final PartitionHost host;
  private final AdminClient admin;
  private final Timer timer;

  /** By site index: each holder has all readings that were acknowledged before this time. */
  private final Map<Integer, Long> completeTimesNs = new HashMap<>();

  /** The sites for which {@link #requestCopy} has acted within its interval. */
  private final Set<Integer> requestedSiteIndexes = new HashSet<>();

  public StandbyLagMonitor(NodeDirectory directory, PartitionHost host, AdminClient admin) {
    this.directory = directory;
    this.host = host;
    this.admin = admin;
    loop = admin.getLoop();
    timer = loop.createTimer(this::pollHolders);
  }

  /** Call this when the map has changed. */
  public void schedulePoll() {
    ClusterMap map = directory.getMap();
    if (map != null && map.getSites().size() > 1) {
      timer.scheduleBy(loop.getNowNs() + POLL_INTERVAL_NS);
    }
  }

  /** Returns 0 for a site without a standby, and {@link Long#MAX_VALUE} without a report. */
  long getMaxLagMs(int partitionId) {
    ClusterMap map = Objects.requireNonNull(directory.getMap());
    SiteMap site = map.getHomeSite(partitionId);
    if (StandbyLayout.findStandbySite(map, site).isEmpty()) {
      return 0;
    }
    Long completeNs = completeTimesNs.get(site.getIndex());
    return completeNs == null ? Long.MAX_VALUE : (loop.getNowNs() - completeNs) / 1_000_000;
  }

  /** Asks the standby of the partition's site for a copy now, and polls its lag. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void requestCopy(int partitionId) {
    ClusterMap map = Objects.requireNonNull(directory.getMap());
    SiteMap site = map.getHomeSite(partitionId);
    if (!requestedSiteIndexes.add(site.getIndex())) {
      return;
    }
    admin
        .waitForDuration(REQUEST_INTERVAL_NS)
        .thenRun(() -> requestedSiteIndexes.remove(site.getIndex()));
    WireWriter request = new WireWriter().writeVarLong(site.getIndex());
    for (NodeInfo node : StandbyLayout.listCandidates(map, site)) {
      admin.call(node.endpoint(), StandbyReport.REFRESH_METHOD, request);
    }
    pollSite(map, site);
  }

  private void pollHolders() {
    ClusterMap map = Objects.requireNonNull(directory.getMap());
    for (SiteMap site : map.getSites()) {
      if (site.partitions().stream()
          .anyMatch(partition -> host.findReplica(partition.id()) != null)) {
        pollSite(map, site);
      }
    }
    schedulePoll();
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void pollSite(ClusterMap map, SiteMap site) {
    long startNs = loop.getNowNs();
    StandbyReport.collectReports(admin, StandbyLayout.listCandidates(map, site), site)
        .thenAccept(reports ->
            reports.stream()
                .filter(StandbyReport::hasIntactCopy)
                .mapToLong(StandbyReport::lagMs)
                .sorted()
                .limit(StandbyLayout.HOLDER_COUNT)
                .max()
                .ifPresent(
                    lagMs -> completeTimesNs.put(site.getIndex(), startNs - lagMs * 1_000_000)));
  }
}
