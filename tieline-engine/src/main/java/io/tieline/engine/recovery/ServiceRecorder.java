package io.tieline.engine.recovery;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.SiteEpoch;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.raft.Replica;
import io.tieline.raft.ReplicationHost;
import io.tieline.raft.storage.AtomicFile;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.ServedSite;
import io.tieline.runtime.Timer;
import io.tieline.runtime.disk.Disk;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records when this node's groups last served, and turns that time of an obsolete peer into a
 * reported loss.
 *
 * <p>The former nodes of a site that was taken over serve while they are isolated if they kept
 * running, or if an operator has confirmed them. The time is kept on disk while the standby is
 * unreachable, so that a restart before the first contact does not hide it.
 */
final class ServiceRecorder {
  private static final String FILE_NAME = "isolated-service";
  private static final int FILE_VERSION = 1;
  private static final long INTERVAL_NS = 1_000_000_000;

  private final EventLoop loop;
  private final NodeDirectory directory;
  private final ReplicationHost replication;
  private final AdminClient admin;
  private final AtomicFile file;
  private final Timer timer;
  private final long startNs;
  private long servedNs = Replica.NO_TIME;
  private boolean saved;
  private @Nullable ClusterMap lastMap;

  ServiceRecorder(
      Disk disk,
      NodeDirectory directory,
      AdminClient admin,
      ReplicationHost replication,
      PartitionHost partitions) {
    this.directory = directory;
    this.admin = admin;
    this.replication = replication;
    loop = admin.getLoop();
    file = new AtomicFile(loop, disk, FILE_NAME, FILE_VERSION);
    WireReader content = file.read();
    if (content != null && content.hasRemaining()) {
      saved = true;
      servedNs =
          loop.getNowNs() - Math.max(0, loop.getWallClockMs() - content.readLong()) * 1_000_000;
    }
    timer = loop.createTimer(this::saveServiceTime);
    timer.scheduleBy(loop.getNowNs());
    startNs = loop.getNowNs();
    directory.addMapListener(() -> reportFormerOwners(partitions));
    partitions.addOwnershipListener(partitionId -> timer.scheduleBy(loop.getNowNs()));
  }

  List<ServedSite> listServedSites() {
    ClusterMap map = directory.getMap();
    updateServiceTime();
    if (map == null || servedNs == Replica.NO_TIME) {
      return List.of();
    }
    return streamLocalSites(map)
        .map(site ->
            new ServedSite(
                site.getIndex(),
                site.epoch().losses().stream().mapToLong(SiteEpoch.Loss::endUnixMs).max().orElse(0),
                (loop.getNowNs() - servedNs) / 1_000_000))
        .toList();
  }

  /** Commits a loss to the site's catalog if an obsolete peer served after the takeover. */
  void reportFormerService(ServedSite served) {
    long nowUnixMs = loop.getWallClockMs();
    scheduleReport(
        served.siteIndex(),
        epoch ->
            epoch.withFormerService(
                served.knownLossUnixMs(), nowUnixMs - served.ageMs(), nowUnixMs));
  }

  /**
   * A move suspends every owner before its commit, so only disks from before it can have one now,
   * or have served in isolation since.
   */
  private void reportFormerOwners(PartitionHost partitions) {
    ClusterMap map = Objects.requireNonNull(directory.getMap());
    ClusterMap former = Objects.requireNonNullElse(lastMap, map);
    lastMap = map;
    long nowUnixMs = loop.getWallClockMs();
    long startUnixMs = nowUnixMs - (loop.getNowNs() - startNs) / 1_000_000;
    long isolatedUnixMs = saved ? nowUnixMs - (loop.getNowNs() - servedNs) / 1_000_000 : 0;
    for (SiteMap site : streamLocalSites(former).toList()) {
      SiteEpoch current = map.getSites().get(site.getIndex()).epoch();
      // A node that knew of the pending move had suspended its partitions.
      if (site.epoch().pendingMove() != null || site.epoch().number() == current.number()) {
        continue;
      }
      long departureUnixMs = current.getDepartureUnixMs(site.epoch().number());
      if (isolatedUnixMs > departureUnixMs
          || site.partitions().stream()
              .map(partition -> partitions.findOwner(partition.id()))
              .anyMatch(owner -> owner != null && owner.hasCurrentProof())) {
        // Earlier processes may have served too.
        long lossStartUnixMs =
            departureUnixMs != 0
                ? departureUnixMs
                : saved ? Math.min(isolatedUnixMs, startUnixMs) : startUnixMs;
        scheduleReport(
            site.getIndex(), epoch -> epoch.withFormerOwnership(lossStartUnixMs, nowUnixMs));
      }
    }
  }

  /** The timer keeps new connections out of the handshake or listener that has called this. */
  private void scheduleReport(int siteIndex, UnaryOperator<SiteEpoch> report) {
    loop.createTimer(() -> commitLoss(siteIndex, report)).scheduleBy(loop.getNowNs());
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void commitLoss(int siteIndex, UnaryOperator<SiteEpoch> report) {
    ClusterMap map = directory.getMap();
    if (map == null || siteIndex >= map.getSites().size()) {
      return;
    }
    UnaryOperator<SiteMap> change = site -> site.withEpoch(report.apply(site.epoch()));
    SiteMap known = map.getSites().get(siteIndex);
    if (!change.apply(known).equals(known)) {
      admin
          .updateSite(known, change)
          .whenComplete((site, failure) -> {
            if (failure != null) {
              loop.getLog()
                  .logWarning(
                      "could not yet record that a former node of site "
                          + known.name()
                          + " served after its takeover or move: "
                          + AdminClient.unwrapFailure(failure).getMessage());
              commitLoss(siteIndex, report);
            }
          });
    }
  }

  private void saveServiceTime() {
    timer.scheduleBy((loop.getNowNs() / INTERVAL_NS + 1) * INTERVAL_NS);
    if (!updateServiceTime()) {
      return;
    }
    if (directory.isStandbyUnreachable()) {
      saved = true;
      file.write(new WireWriter().writeLong(loop.getWallClockMs()), () -> {});
    } else if (saved) {
      saved = false;
      file.write(new WireWriter(0), () -> {});
    }
  }

  /** Returns whether a group of this node has a leader now. */
  private boolean updateServiceTime() {
    ClusterMap map = directory.getMap();
    boolean serving =
        map != null
            && streamLocalSites(map)
                .filter(directory::mayServe)
                .flatMap(site -> site.listGroups().stream())
                .map(group -> replication.findReplica(group.id()))
                .anyMatch(replica -> replica != null && isServing(replica));
    if (serving) {
      servedNs = loop.getNowNs();
    }
    return serving;
  }

  private static boolean isServing(Replica replica) {
    return replica.hasJoined() && !replica.getLeaderName().isEmpty();
  }

  private Stream<SiteMap> streamLocalSites(ClusterMap map) {
    return map.getSites().stream()
        .filter(site -> site.getHostName().equals(directory.getSelf().site()));
  }
}
