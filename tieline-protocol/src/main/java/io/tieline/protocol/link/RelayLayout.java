package io.tieline.protocol.link;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Assigns each partition its relays in each site. The first relay has the same index in its site as
 * the partition's preferred owner has in the home site, so a node exchanges rows with about one
 * node of every other site, however many partitions there are.
 */
public final class RelayLayout {
  /** The number of nodes per site that may subscribe to a partition in another site. */
  public static final int RELAY_COUNT = 3;

  /** The number of relays, from the first, that hold pinned views and fallback rows in any site. */
  public static final int HOLDER_COUNT = 2;

  /** The smallest site that serves with two nodes down. */
  private static final int MIN_NODES_FOR_TWO_FAILURES = 5;

  /** The largest site in which every subscriber connects to its relay directly. */
  public static final int MAX_FULL_MESH_NODES = 16;

  /** In a larger site, the number of nodes through which a subscriber can reach the relays. */
  public static final int INTERMEDIATE_COUNT = 3;

  private RelayLayout() {}

  /** Returns the number of relays in {@code site}, from the first, that hold pinned views. */
  public static int countPinnedViewHolders(SiteMap site) {
    return site.nodes().size() < MIN_NODES_FOR_TWO_FAILURES ? HOLDER_COUNT : RELAY_COUNT;
  }

  /**
   * Returns the names of the partition's relays in {@code site}, preferred one first. Each is in
   * another rack or, without racks, on another host, as far as the site has them.
   */
  public static List<String> listRelays(ClusterMap map, PartitionInfo partition, SiteMap site) {
    String preferredOwner = partition.replicas().isEmpty() ? "" : partition.replicas().get(0);
    int ownerIndex = map.getHomeSite(partition.id()).findNodeIndex(preferredOwner);
    return selectNodes(site, ownerIndex).stream().map(NodeInfo::name).toList();
  }

  /** Returns the counterparts in {@code site} of the node that has {@code nodeIndex} in its own. */
  public static List<NodeInfo> selectNodes(SiteMap site, int nodeIndex) {
    int firstIndex = Math.max(0, nodeIndex);
    List<NodeInfo> nodes = site.nodes();
    List<NodeInfo> relays = new ArrayList<>();
    // The second pass over the nodes ignores their racks.
    for (int offset = 0; offset < 2 * nodes.size() && relays.size() < RELAY_COUNT; offset++) {
      NodeInfo node = nodes.get((firstIndex + offset) % nodes.size());
      if (offset < nodes.size()
          ? relays.stream().noneMatch(node::sharesRackWith)
          : !relays.contains(node)) {
        relays.add(node);
      }
    }
    return relays;
  }
}
