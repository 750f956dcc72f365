package io.tieline.protocol.link;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a client subscribes. With a site, all of its links share one connection to an entry node,
 * however many nodes own their actors, because a frame costs far more than its rows.
 */
final class ClientRoutes implements RoutePolicy {
  private final String siteName;
  private final int entryNodeHash;
  private @Nullable ClusterMap entryMap;
  private List<String> entryNodeNames = List.of();

  ClientRoutes(String siteName, int entryNodeHash) {
    this.siteName = siteName;
    this.entryNodeHash = entryNodeHash;
  }

  @Override
  public List<Route> listRoutes(ClusterMap map, PartitionInfo partition) {
    RouteList routes = new RouteList("");
    SiteMap ownSite = map.findSite(siteName);
    if (ownSite == null) {
      routes.addReplicas(partition.replicas());
      map.getSites()
          .forEach(site -> routes.addRelays(RelayLayout.listRelays(map, partition, site)));
      return routes.toList();
    }
    if (map != entryMap) {
      entryMap = map;
      entryNodeNames = selectEntryNodes(map, ownSite).stream().map(NodeInfo::name).toList();
    }
    routes.addRelays(entryNodeNames);
    // During a cut, every client of a large site would otherwise probe the same three relays.
    return RelayLayout.isLarge(ownSite)
        ? routes.toList()
        : routes.addRelays(RelayLayout.listRelays(map, partition, ownSite)).toList();
  }

  private List<NodeInfo> selectEntryNodes(ClusterMap map, SiteMap site) {
    List<NodeInfo> dedicatedRelays = RelayLayout.listDedicatedRelays(map, site);
    return dedicatedRelays.isEmpty()
        ? RelayLayout.selectNodes(
            site, Math.floorMod(entryNodeHash, Math.max(1, site.nodes().size())))
        : RelayLayout.selectByHash(dedicatedRelays, site, entryNodeHash);
  }
}
