package io.tieline.engine.topology.commit;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.topology.client.ArchiveClient;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionVersions;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Gives a site's catalog the archived records that only other sites have: their exports, and
 * whatever it missed through a cut or a restore from an older copy. It runs on the owner of the
 * site's first partition, whenever the map shows that a site has changed its topology or its epoch.
 */
public final class ArchiveCopier {
  private static final long RETRY_INTERVAL_NS = 1_000_000_000;

  private record SitePair(int sourceIndex, int destinationIndex) {}

  /** The inputs of a copy. It is repeated when one of them changes. */
  private record Revision(long topologyVersion, long sourceEpoch, long destinationEpoch) {}

  private final EventLoop loop;
  private final NodeDirectory directory;
  private final PartitionHost host;
  private final AdminClient admin;
  private final Timer retryTimer;
  private final Map<SitePair, Revision> copiedRevisions = new HashMap<>();
  private final Set<SitePair> runningPairs = new HashSet<>();

  public ArchiveCopier(
      EventLoop loop, NodeDirectory directory, PartitionHost host, AdminClient admin) {
    this.loop = loop;
    this.directory = directory;
    this.host = host;
    this.admin = admin;
    retryTimer = loop.createTimer(this::checkSites);
  }

  /** Call this when the map or this node's ownership has changed. */
  public void checkSites() {
    ClusterMap map = directory.getMap();
    List<SiteMap> sites = map == null ? List.of() : map.getSites();
    for (SiteMap destination : sites) {
      if (destination.isLoaded()
          && host.findOwnedState(destination.partitions().getFirst().id()) != null) {
        sites.stream()
            .filter(source ->
                source.getIndex() != destination.getIndex()
                    && !source.summary().editVersions().equals(PartitionVersions.EMPTY))
            .forEach(source -> copyRecords(source, destination));
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void copyRecords(SiteMap source, SiteMap destination) {
    SitePair pair = new SitePair(source.getIndex(), destination.getIndex());
    Revision revision =
        new Revision(
            source.topologyVersion(), source.epoch().number(), destination.epoch().number());
    if (revision.equals(copiedRevisions.get(pair)) || !runningPairs.add(pair)) {
      return;
    }
    new ArchiveClient(admin)
        .copyRecords(source, destination)
        .whenComplete((result, failure) -> {
          runningPairs.remove(pair);
          if (failure == null) {
            copiedRevisions.put(pair, revision);
          }
          retryTimer.scheduleBy(loop.getNowNs() + (failure == null ? 0 : RETRY_INTERVAL_NS));
        });
  }
}
