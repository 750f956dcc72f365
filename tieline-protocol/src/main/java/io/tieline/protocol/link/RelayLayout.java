package io.tieline.protocol.link;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Assigns each partition its relays in each site.
 *
 * <p>A large site's nodes without replicas are its <em>dedicated relays</em>, if it has enough of
 * them. They relay every partition and serve the clients, so an owner sends its rows to one node
 * per site and forwards none. See journal/frames-at-scale.md.
 *
 * <p>Otherwise the first relay has the same index in its site as the partition's preferred owner
 * has in the home site, so a node exchanges rows with about one node of every other site, however
 * many partitions there are.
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

  /** With more nodes per dedicated relay, each would get too many partitions and clients. */
  private static final int MAX_NODES_PER_DEDICATED_RELAY = 10;

  /** The results for the sites of one map. Routes and map listeners ask for each partition's. */
  private static final class Results {
    final Map<Integer, List<NodeInfo>> dedicatedRelaysBySite = new ConcurrentHashMap<>();
    final Map<Long, List<String>> relaysBySiteAndPartition = new ConcurrentHashMap<>();
  }

  private RelayLayout() {}

  /** Returns empty results if {@code site} is not the instance in {@code map}. */
  private static Results getResults(ClusterMap map, SiteMap site) {
    return map.findSite(site.name()) == site
        ? map.getDerivedValue(Results.class, ignored -> new Results())
        : new Results();
  }

  /** Returns whether {@code site} has more than {@link #MAX_FULL_MESH_NODES} nodes. */
  public static boolean isLarge(SiteMap site) {
    return site.nodes().size() > MAX_FULL_MESH_NODES;
  }

  /** Returns the dedicated relays of {@code site}, or an empty list if all of its nodes relay. */
  public static List<NodeInfo> listDedicatedRelays(ClusterMap map, SiteMap site) {
    return isLarge(site)
        ? getResults(map, site)
            .dedicatedRelaysBySite
            .computeIfAbsent(site.getIndex(), index -> selectDedicatedRelays(map, site))
        : List.of();
  }

  private static List<NodeInfo> selectDedicatedRelays(ClusterMap map, SiteMap site) {
    Set<String> excludedNames = new HashSet<>();
    for (SiteMap other : map.getSites()) {
      if (other.getHostName().equals(site.getHostName())) {
        excludedNames.addAll(other.drainingNodes());
        other.partitions().forEach(partition -> excludedNames.addAll(partition.replicas()));
      }
    }
    List<NodeInfo> nodes =
        site.nodes().stream()
            .filter(node -> !excludedNames.contains(node.name()))
            .limit(MAX_FULL_MESH_NODES)
            .toList();
    List<NodeInfo> fastNodes =
        nodes.stream().filter(node -> !site.slowNodes().contains(node.name())).toList();
    if (canRelaySite(fastNodes, site)) {
      return fastNodes;
    }
    return canRelaySite(nodes, site) ? nodes : List.of();
  }

  private static boolean canRelaySite(List<NodeInfo> relays, SiteMap site) {
    return relays.size() >= RELAY_COUNT
        && relays.size() * MAX_NODES_PER_DEDICATED_RELAY >= site.nodes().size();
  }

  /** Returns the number of relays in {@code site}, from the first, that hold pinned views. */
  public static int countPinnedViewHolders(SiteMap site) {
    return site.nodes().size() < MIN_NODES_FOR_TWO_FAILURES ? HOLDER_COUNT : RELAY_COUNT;
  }

  /**
   * Returns the names of the partition's relays in {@code site}, preferred one first. Each is in
   * another rack or, without racks, on another host, as far as the site has them.
   */
  public static List<String> listRelays(ClusterMap map, PartitionInfo partition, SiteMap site) {
    List<NodeInfo> dedicatedRelays = listDedicatedRelays(map, site);
    if (!dedicatedRelays.isEmpty()) {
      return getResults(map, site)
          .relaysBySiteAndPartition
          .computeIfAbsent(
              (long) site.getIndex() << Integer.SIZE | partition.id(),
              key ->
                  selectByHash(dedicatedRelays, site, partition.id()).stream()
                      .map(NodeInfo::name)
                      .toList());
    }
    String preferredOwner = partition.replicas().isEmpty() ? "" : partition.replicas().get(0);
    int ownerIndex = map.getHomeSite(partition.id()).findNodeIndex(preferredOwner);
    return selectNodes(site, ownerIndex).stream().map(NodeInfo::name).toList();
  }

  /** Returns the counterparts in {@code site} of the node that has {@code nodeIndex} in its own. */
  public static List<NodeInfo> selectNodes(SiteMap site, int nodeIndex) {
    return selectNodes(site.nodes(), Math.max(0, nodeIndex));
  }

  /**
   * Selects {@code candidates} by rendezvous hashing, and other nodes of {@code site} if they have
   * too few racks. A new candidate takes only its share of the keys, and the keys of one that fails
   * spread over all others.
   */
  static List<NodeInfo> selectByHash(List<NodeInfo> candidates, SiteMap site, int key) {
    Comparator<NodeInfo> order =
        Comparator.comparingLong(node ->
            new SplittableRandom((long) key << Integer.SIZE ^ node.name().hashCode()).nextLong());
    List<NodeInfo> nodes = new ArrayList<>(candidates);
    nodes.sort(order);
    nodes.addAll(site.nodes());
    List<NodeInfo> selected = selectNodes(nodes, 0);
    // Nothing replaces a dead node that has no replicas, so the last route must lead elsewhere.
    if (selected.stream().allMatch(node -> site.slowNodes().contains(node.name()))) {
      site.nodes().stream()
          .filter(node -> !site.slowNodes().contains(node.name()))
          .min(order)
          .ifPresent(node -> selected.set(selected.size() - 1, node));
    }
    return selected;
  }

  /** Returns the first nodes from {@code firstIndex} on that are in different racks. */
  private static List<NodeInfo> selectNodes(List<NodeInfo> nodes, int firstIndex) {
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
