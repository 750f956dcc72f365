package io.tieline.protocol.link;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.EventLoop;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The links of a client. */
public final class LinkClient extends LinkCache {
  private static final OwnedTables NO_OWNED_TABLES =
      new OwnedTables() {
        @Override
        public @Nullable RowTable findOwnedTable(int partitionId) {
          return null;
        }

        @Override
        public String getOwnerHint(int partitionId) {
          return "";
        }

        @Override
        public void addOwnershipListener(IntConsumer listener) {}
      };

  /**
   * Creates a client that subscribes only at the nodes of {@code site}, so that a row from another
   * site crosses once for all of them. With a name that is not a site, it subscribes at owners, and
   * at any site's relays while it cannot.
   */
  public LinkClient(EventLoop loop, Directory directory, String site) {
    this(loop, directory, site, loop.getRandom().nextInt());
  }

  /** The same, with the index of its preferred node in the site, modulo the number of nodes. */
  public LinkClient(EventLoop loop, Directory directory, String site, int entryNodeHash) {
    super(loop, directory, "", createPolicy(site, entryNodeHash), NO_OWNED_TABLES);
  }

  private static RoutePolicy createPolicy(String siteName, int entryNodeHash) {
    return (map, partition) -> {
      SiteMap ownSite = map.findSite(siteName);
      if (ownSite != null) {
        return listSiteRoutes(map, partition, ownSite, entryNodeHash);
      }
      RouteList routes = new RouteList("").addReplicas(partition.replicas());
      map.getSites()
          .forEach(site -> routes.addRelays(RelayLayout.listRelays(map, partition, site)));
      return routes.toList();
    };
  }

  /**
   * All of a client's links share one connection to a random node, however many nodes own their
   * actors. A frame costs far more than its rows, and the nodes of the site share the clients.
   */
  private static List<Route> listSiteRoutes(
      ClusterMap map, PartitionInfo partition, SiteMap site, int entryNodeHash) {
    int nodeCount = site.nodes().size();
    RouteList routes =
        new RouteList("")
            .addRelays(
                RelayLayout.selectNodes(site, Math.floorMod(entryNodeHash, Math.max(1, nodeCount)))
                    .stream()
                    .map(NodeInfo::name)
                    .toList());
    // During a cut, every client of a large site would otherwise probe the same three relays.
    return nodeCount > RelayLayout.MAX_FULL_MESH_NODES
        ? routes.toList()
        : routes.addRelays(RelayLayout.listRelays(map, partition, site)).toList();
  }
}
