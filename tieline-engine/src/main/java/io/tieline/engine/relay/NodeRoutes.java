package io.tieline.engine.relay;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.link.RelayLayout;
import io.tieline.protocol.link.Route;
import io.tieline.protocol.link.RouteList;
import io.tieline.protocol.link.RoutePolicy;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where a node subscribes. In the home site it goes to the owner. Elsewhere it goes to the
 * partition's first relay; a relay crosses to the home site only if no earlier relay can. In a home
 * site with dedicated relays, only the partition's replicas bypass those.
 *
 * <p>Unless its dedicated relays can serve them all, the nodes of a large site form a square grid,
 * and a node reaches any other through the one in its own row and the target's column. That makes a
 * two-level tree for every wide fan-in and fan-out, and limits a node's peers in a site of 250 to
 * the 30 in its row and column. Only the target's row and column ever contact it, because while the
 * owner is cut off every node probes all of its routes.
 */
final class NodeRoutes implements RoutePolicy {
  /** The largest site in which every node connects to the dedicated relays directly. */
  private static final int MAX_RELAY_PEER_COUNT = 64;

  private final NodeInfo self;

  NodeRoutes(NodeInfo self) {
    this.self = self;
  }

  /**
   * The result lists the nodes that share a location with this one, so idle ones relay for each
   * other.
   */
  @Nullable SiteMap findOwnSite(ClusterMap map) {
    SiteMap site = map.findSite(self.site());
    return site == null || site.epoch().idleNodes().isEmpty()
        ? site
        : site.withNodes(site.epoch().idleNodes(), List.of());
  }

  boolean isAmong(List<NodeInfo> nodes) {
    return nodes.stream().anyMatch(node -> node.name().equals(self.name()));
  }

  /** Returns whether {@code ownSite} has the partition, on its own nodes. */
  static boolean isHomeSite(SiteMap ownSite, int partitionId) {
    return !ownSite.isHosted() && PartitionInfo.getSiteIndex(partitionId) == ownSite.getIndex();
  }

  @Override
  public List<Route> listRoutes(ClusterMap map, PartitionInfo partition) {
    SiteMap site = findOwnSite(map);
    if (site == null || site.nodes().isEmpty()) {
      return List.of();
    }
    RouteList routes = new RouteList(self.name());
    List<String> relays = RelayLayout.listRelays(map, partition, site);
    int relayIndex = relays.indexOf(self.name());
    boolean replica = partition.replicas().contains(self.name());
    List<NodeInfo> dedicatedRelays = RelayLayout.listDedicatedRelays(map, site);
    boolean skipsGrid =
        !dedicatedRelays.isEmpty()
            && (site.nodes().size() <= MAX_RELAY_PEER_COUNT || isAmong(dedicatedRelays));
    if (relayIndex < 0 && !replica && !skipsGrid) {
      List<String> intermediates = listIntermediates(site, relays.getFirst());
      if (!intermediates.isEmpty()) {
        return routes.addRelays(intermediates).toList();
      }
    }
    if (isHomeSite(site, partition.id()) && (replica || dedicatedRelays.isEmpty())) {
      routes.addReplicas(partition.replicas());
    } else if (relayIndex >= 0) {
      routes.addRelays(relays.subList(0, relayIndex)).addReplicas(partition.replicas());
    }
    return routes.addRelays(relays).toList();
  }

  /**
   * Returns nodes in the row and column of {@code target}: the grid's two corners between it and
   * this node, and then those next to them. A node in that row or column gets none.
   */
  private List<String> listIntermediates(SiteMap site, String target) {
    List<NodeInfo> nodes = site.nodes();
    int width = (int) Math.ceil(Math.sqrt(nodes.size()));
    int selfIndex = site.findNodeIndex(self.name());
    int targetIndex = site.findNodeIndex(target);
    if (!RelayLayout.isLarge(site)
        || selfIndex < 0
        || selfIndex % width == targetIndex % width
        || selfIndex / width == targetIndex / width) {
      return List.of();
    }
    return IntStream.range(0, width)
        .flatMap(offset ->
            IntStream.of(
                (selfIndex / width + offset) % width * width + targetIndex % width,
                targetIndex / width * width + (selfIndex + offset) % width))
        .filter(index -> index < nodes.size() && index != targetIndex)
        .limit(RelayLayout.INTERMEDIATE_COUNT)
        .mapToObj(index -> nodes.get(index).name())
        .toList();
  }
}
