package io.tieline.engine.topology.commit;

import io.tieline.api.ActorAddress;
import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminMethods;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.cluster.PinnedView;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.cluster.SiteMapDelta;
import io.tieline.raft.Replica;
import io.tieline.runtime.Connection;
import io.tieline.runtime.Timer;
import io.tieline.runtime.wire.WireWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the cluster map within one frame. A plan that exceeds the limit of {@code cluster init} is
 * refused. Data of format 2 can hold a committed change or a map beyond it. Some views are then
 * left out of the map, and are located like any other view until a change pins them again.
 */
public final class MapSizeLimiter {
  /** Leaves room for the rest of a reply. */
  private static final int MAX_TRANSFERABLE_BYTES = Connection.MAX_FRAME_BYTES / 16 * 15;

  /** The addresses of this many views fit one catalog command. */
  private static final int MAX_UNPINNED_VIEW_COUNT = 4_096;

  private static final long RETRY_INTERVAL_NS = 250_000_000;

  private final NodeDirectory directory;
  private final PartitionHost host;
  private final AdminClient admin;
  private final Timer retryTimer;
  private final ExclusiveRun run = new ExclusiveRun();
  private @Nullable ClusterMap transferableMap;

  public MapSizeLimiter(NodeDirectory directory, PartitionHost host, AdminClient admin) {
    this.directory = directory;
    this.host = host;
    this.admin = admin;
    retryTimer = admin.getLoop().createTimer(this::checkMap);
  }

  /**
   * Returns {@code target}, without the views that it newly pins if the catalog could not commit
   * them.
   */
  static SiteMap limitUpdate(SiteMap site, SiteMap target) {
    if (SiteMapDelta.create(site, target).write(new WireWriter()).getLength()
        < Replica.MAX_COMMAND_BYTES / 16 * 15) {
      return target;
    }
    Set<ActorAddress> addresses =
        site.pinnedViews().stream().map(PinnedView::address).collect(Collectors.toSet());
    return target.withPartitions(
        target.partitions(),
        target.pinnedViews().stream().filter(view -> addresses.contains(view.address())).toList());
  }

  /** Call this when the map or this node's ownership has changed. */
  public void checkMap() {
    ClusterMap map = directory.getMap();
    if (map == null || map == transferableMap) {
      return;
    }
    List<SiteMap> sites =
        map.getSites().stream()
            .filter(site ->
                site.isLoaded() && host.findOwnedState(site.partitions().getFirst().id()) != null)
            .toList();
    if (sites.isEmpty()) {
      return;
    }
    if (MapCodec.writeMap(new WireWriter(), map).getLength() <= MAX_TRANSFERABLE_BYTES) {
      transferableMap = map;
      return;
    }
    retryTimer.scheduleBy(admin.getLoop().getNowNs() + RETRY_INTERVAL_NS);
    run.startIfIdle(map, () -> AdminClient.collectResults(sites, site -> unpinViews(map, site)));
  }

  /** Unpins views of the most frequent type, if the site has more than its share of the map. */
  private CompletableFuture<Boolean> unpinViews(ClusterMap map, SiteMap site) {
    if (MapCodec.writeSite(new WireWriter(), site).getLength()
        <= MAX_TRANSFERABLE_BYTES / 2 / map.getSites().size()) {
      return CompletableFuture.completedFuture(true);
    }
    Map<String, Long> countsByType =
        site.pinnedViews().stream()
            .collect(Collectors.groupingBy(view -> view.address().type(), Collectors.counting()));
    int viewCount = site.pinnedViews().size();
    List<PinnedView> views =
        site.pinnedViews().stream()
            .sorted(
                Comparator.comparingLong(
                    view -> countsByType.getOrDefault(view.address().type(), 0L)))
            .limit(viewCount - Math.min(MAX_UNPINNED_VIEW_COUNT, viewCount / 2))
            .toList();
    // The catalog is not read first, because its reply may exceed a frame.
    SiteMapDelta delta =
        SiteMapDelta.create(
            site, site.withPartitions(site.partitions(), views).withVersion(site.version() + 1));
    return admin
        .findOwner(map, site.catalog())
        .thenCompose(leader ->
            admin.call(
                leader.endpoint(),
                site.qualifyMethod(AdminMethods.UPDATE_CATALOG),
                delta.write(new WireWriter())));
  }
}
