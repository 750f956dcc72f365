package io.tieline.engine.topology.commit;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.StandbyLayout;
import io.tieline.protocol.admin.StandbyReport;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.raft.storage.AtomicFile;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.disk.Disk;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Bounds the lag of the standbys of this node's partitions. It polls, so that an export waits for
 * no other site, and still has a bound while the standby is unreachable, also after a restart.
 */
public final class StandbyLagMonitor {
  private static final long POLL_INTERVAL_NS = 8_000_000_000L;
  private static final long REQUEST_INTERVAL_NS = 500_000_000;
  private static final String FILE_NAME = "standby-times";
  private static final int FILE_VERSION = 1;

  /**
   * The standby has all readings of the site's {@code epoch} that were acknowledged before {@code
   * completeUnixMs}.
   */
  private record StoredTime(int siteIndex, long epoch, long completeUnixMs) {}

  private final EventLoop loop;
  private final NodeDirectory directory;
  private final PartitionHost host;
  private final AdminClient admin;
  private final Timer timer;
  private final AtomicFile file;
  private final long creationNs;

  /** By site index: the content of {@link #file}. An older time is still a valid bound. */
  private final Map<Integer, StoredTime> storedTimes = new TreeMap<>();

  /** By site index: each holder has all readings that were acknowledged before this time. */
  private final Map<Integer, Long> completeTimesNs = new HashMap<>();

  /** The sites for which {@link #requestCopy} has acted within its interval. */
  private final Set<Integer> requestedSiteIndexes = new HashSet<>();

  public StandbyLagMonitor(
      Disk disk, NodeDirectory directory, PartitionHost host, AdminClient admin) {
    this.directory = directory;
    this.host = host;
    this.admin = admin;
    loop = admin.getLoop();
    timer = loop.createTimer(this::pollHolders);
    creationNs = loop.getNowNs();
    file = new AtomicFile(loop, disk, FILE_NAME, FILE_VERSION);
    WireReader content = file.read();
    if (content != null) {
      content
          .readList(input -> new StoredTime(input.readVarInt(), input.readLong(), input.readLong()))
          .forEach(time -> storedTimes.put(time.siteIndex(), time));
    }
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
    return completeNs == null ? getStoredLagMs(site) : (loop.getNowNs() - completeNs) / 1_000_000;
  }

  /**
   * An export subtracts the lag from the wall clock, so a step of that clock does not shift the
   * saved times that it selects. The lag exceeds the uptime whatever that clock says, so it never
   * shows that the standby has a freeze which this process has seen.
   */
  private long getStoredLagMs(SiteMap site) {
    StoredTime time = storedTimes.get(site.getIndex());
    if (time == null || time.epoch() != site.epoch().number()) {
      return Long.MAX_VALUE;
    }
    long uptimeMs = (loop.getNowNs() - creationNs) / 1_000_000;
    return Math.max(loop.getWallClockMs() - time.completeUnixMs(), uptimeMs + 1);
  }

  private void recordCompleteTime(SiteMap site, long completeNs) {
    completeTimesNs.put(site.getIndex(), completeNs);
    long completeUnixMs = loop.getWallClockMs() - (loop.getNowNs() - completeNs) / 1_000_000;
    storedTimes.put(
        site.getIndex(), new StoredTime(site.getIndex(), site.epoch().number(), completeUnixMs));
    file.write(
        new WireWriter()
            .writeList(
                List.copyOf(storedTimes.values()),
                (output, time) ->
                    output
                        .writeVarLong(time.siteIndex())
                        .writeLong(time.epoch())
                        .writeLong(time.completeUnixMs())),
        () -> {});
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
                .ifPresent(lagMs -> recordCompleteTime(site, startNs - lagMs * 1_000_000)));
  }
}
