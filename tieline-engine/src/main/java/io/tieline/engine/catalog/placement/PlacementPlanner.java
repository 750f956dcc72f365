package io.tieline.engine.catalog.placement;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.api.ViewDefinition;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.PinnedView;
import io.tieline.protocol.cluster.SiteEpoch;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.cluster.SiteSettings;
import io.tieline.protocol.cluster.SiteSummary;
import io.tieline.protocol.runtime.Endpoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Plans a new cluster. The result depends on the set of nodes and not on their order.
 *
 * <p>A site's nodes form replica sets, and a partition's replicas are the set of its owner. Each
 * node therefore replicates with at most four peers, however large the site is. A site uses one set
 * for each {@link PlacementLimits#ownerSourceCount} sources, as far as it has nodes.
 */
public final class PlacementPlanner {

  private PlacementPlanner() {}

  /** Returns the plan, or throws {@link IllegalArgumentException} if the input is inconsistent. */
  public static Placement planPlacement(
      Graph graph, List<NodeInfo> nodes, ClusterSettings settings, PlacementLimits limits) {
    Map<String, List<NodeInfo>> nodesBySite = groupBySite(nodes);
    GraphValidator.validateGraph(graph, settings, nodesBySite.keySet());
    List<SiteMap> sites = new ArrayList<>();
    Map<ActorAddress, Integer> partitionsByView = new HashMap<>();
    nodesBySite.forEach((name, siteNodes) ->
        sites.add(planSite(sites.size(), siteNodes, graph, settings, limits, partitionsByView)));
    Map<Integer, List<ViewDefinition>> viewsByPartition = new TreeMap<>();
    SiteDigests digests =
        new SiteDigests(
            graph,
            sites.size(),
            view -> PartitionInfo.getSiteIndex(Objects.requireNonNull(partitionsByView.get(view))));
    sites.replaceAll(site -> site.withSummary(digests.createSummary(site.getIndex())));
    sites.forEach(site ->
        site.partitions()
            .forEach(partition -> viewsByPartition.put(partition.id(), new ArrayList<>())));
    for (ViewDefinition view : graph.views()) {
      viewsByPartition
          .computeIfAbsent(
              Objects.requireNonNull(partitionsByView.get(view.address())), id -> new ArrayList<>())
          .add(view);
    }
    return new Placement(List.copyOf(sites), viewsByPartition, partitionsByView);
  }

  private static SiteMap planSite(
      int siteIndex,
      List<NodeInfo> nodes,
      Graph graph,
      ClusterSettings settings,
      PlacementLimits limits,
      Map<ActorAddress, Integer> partitionsByView) {
    String siteName = nodes.getFirst().site();
    List<ViewDefinition> views =
        graph.views().stream().filter(view -> view.site().equals(siteName)).toList();
    List<List<String>> sets = new ReplicaPolicy(nodes, List.of()).createReplicaSets();
    long sourceCount = ViewPartitioner.countSources(views);
    List<List<String>> replicasByOwner = listReplicasByOwner(sets, sourceCount, limits);
    // With a partition for each member of a set, leadership can spread without a split.
    int possibleOwnerCount = Math.max(replicasByOwner.size(), sets.getFirst().size());
    // Two followers can then share the load of a large owner that has failed.
    if (sourceCount > (long) possibleOwnerCount * PlacementLimits.DEFAULT.ownerSourceCount() / 2) {
      possibleOwnerCount *= 2;
    }
    // A site without views gets an empty partition, which topology changes can lock and fill.
    List<List<ViewDefinition>> viewGroups =
        views.isEmpty()
            ? List.of(views)
            : new ViewPartitioner(views).createPartitions(possibleOwnerCount, limits);
    List<PartitionInfo> partitions = new ArrayList<>();
    List<PinnedView> pinnedViews = new ArrayList<>();
    for (int index = 0; index < viewGroups.size(); index++) {
      int partitionId = PartitionInfo.createId(siteIndex, index + 1);
      int ownerIndex = (int) ((long) index * replicasByOwner.size() / viewGroups.size());
      partitions.add(new PartitionInfo(partitionId, replicasByOwner.get(ownerIndex)));
      for (ViewDefinition view : viewGroups.get(index)) {
        partitionsByView.put(view.address(), partitionId);
        if (settings.schemas().get(settings.findTypeIndex(view.address().type())).pinned()) {
          pinnedViews.add(new PinnedView(view.address(), partitionId, view.attributes()));
        }
      }
    }
    PartitionInfo catalog =
        new PartitionInfo(PartitionInfo.createId(siteIndex, 0), replicasByOwner.getLast());
    return new SiteMap(
        siteName,
        1,
        nodes,
        catalog,
        partitions,
        pinnedViews,
        List.of(),
        0,
        false,
        List.of(),
        SiteSummary.EMPTY,
        SiteSettings.INITIAL,
        SiteEpoch.INITIAL,
        List.of());
  }

  /** Returns, for each owner that {@code sourceCount} needs, its replica set with it first. */
  private static List<List<String>> listReplicasByOwner(
      List<List<String>> sets, long sourceCount, PlacementLimits limits) {
    long shareCount = Math.ceilDiv(sourceCount, limits.ownerSourceCount());
    // Every member of a set logs, stores and seals all of the set's readings.
    int setCount = Math.clamp(shareCount, 1, sets.size());
    // Every member of a set pays for its rounds, so all of them share the load of several owners.
    int ownersPerSet = shareCount > 1 ? sets.getFirst().size() : 1;
    Map<String, List<String>> replicasByOwner = new LinkedHashMap<>();
    for (List<String> set : sets.subList(0, setCount)) {
      List<String> replicas = new ArrayList<>(set);
      for (String owner : set.subList(0, ownersPerSet)) {
        replicasByOwner.putIfAbsent(owner, List.copyOf(replicas));
        Collections.rotate(replicas, -1);
      }
    }
    return List.copyOf(replicasByOwner.values());
  }

  private static Map<String, List<NodeInfo>> groupBySite(List<NodeInfo> nodes) {
    if (nodes.isEmpty()) {
      throw new IllegalArgumentException("a cluster needs at least one node");
    }
    Map<String, List<NodeInfo>> nodesBySite = new TreeMap<>();
    Map<String, NodeInfo> nodesByName = new HashMap<>();
    Map<Endpoint, NodeInfo> nodesByEndpoint = new HashMap<>();
    for (NodeInfo node : nodes) {
      NodeInfo sameName = nodesByName.put(node.name(), node);
      if (sameName != null) {
        throw new IllegalArgumentException(
            "the nodes at "
                + sameName.httpUrl()
                + " and "
                + node.httpUrl()
                + " both have the name '"
                + node.name()
                + "'");
      }
      NodeInfo sameEndpoint = nodesByEndpoint.put(node.endpoint(), node);
      if (sameEndpoint != null) {
        throw new IllegalArgumentException(
            "the nodes "
                + sameEndpoint.name()
                + " and "
                + node.name()
                + " both advertise "
                + node.endpoint());
      }
      nodesBySite.computeIfAbsent(node.site(), site -> new ArrayList<>()).add(node);
    }
    return nodesBySite;
  }
}
