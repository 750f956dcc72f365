package io.tieline.engine.topology.commit;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.StandbyLayout;
import io.tieline.protocol.admin.StandbyReport;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Bounds the lag of the standbys of this node's partitions. It polls, so that an export waits for
 * no other site, and still has a bound while the standby is unreachable.
 */
public final class StandbyLagMonitor {
  private static final long POLL_INTERVAL_NS = 8_000_000_000L;

  private final EventLoop loop;
  private final NodeDirectory directory;
  private final PartitionHost host;
  private final AdminClient admin;
  private final Timer timer;

  /** By site index: each holder has all readings that were acknowledged before this time. */
  private final Map<Integer, Long> completeTimesNs = new HashMap<>();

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

  @SuppressWarnings("FutureReturnValueIgnored")
  private void pollHolders() {
    ClusterMap map = Objects.requireNonNull(directory.getMap());
    long startNs = loop.getNowNs();
    for (SiteMap site : map.getSites()) {
      if (site.partitions().stream()
          .anyMatch(partition -> host.findReplica(partition.id()) != null)) {
        StandbyReport.collectReports(admin, StandbyLayout.listCandidates(map, site), site)
            .thenAccept(reports ->
                reports.stream()
                    .filter(StandbyReport::hasIntactCopy)
                    .mapToLong(StandbyReport::lagMs)
                    .sorted()
                    .limit(StandbyLayout.HOLDER_COUNT)
                    .max()
                    .ifPresent(lagMs ->
                        completeTimesNs.put(site.getIndex(), startNs - lagMs * 1_000_000)));
      }
    }
    schedulePoll();
  }
}
