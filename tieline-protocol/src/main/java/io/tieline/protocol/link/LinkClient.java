package io.tieline.protocol.link;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.EventLoop;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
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
    super(loop, directory, "", createPolicy(site, loop.getRandom().nextInt()), NO_OWNED_TABLES);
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

  private static List<Route> listSiteRoutes(
      ClusterMap map, PartitionInfo partition, SiteMap site, int entryNodeHash) {
    RouteList routes = new RouteList("");
    int nodeCount = site.nodes().size();
    if (nodeCount > RelayLayout.MAX_FULL_MESH_NODES) {
      // The relays are no fallback here: during a cut, every client of the site would probe them.
      int firstIndex = Math.floorMod(entryNodeHash, nodeCount);
      int stride = nodeCount / RelayLayout.INTERMEDIATE_COUNT;
      return routes
          .addRelays(
              IntStream.range(0, RelayLayout.INTERMEDIATE_COUNT)
                  .mapToObj(
                      step -> site.nodes().get((firstIndex + step * stride) % nodeCount).name())
                  .toList())
          .toList();
    }
    if (map.getHomeSite(partition.id()).name().equals(site.name())) {
      routes.addReplicas(partition.replicas());
    }
    return routes.addRelays(RelayLayout.listRelays(map, partition, site)).toList();
  }
}
