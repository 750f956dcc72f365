package io.tieline.engine.standby.operation;

import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.NodeStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.MapVersions;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * What the reachable nodes say before a site changes its place.
 *
 * @param map has the newest version of each site that any of them knows
 */
record ClusterSurvey(ClusterMap map, List<NodeStatus> statuses) {
  /** Asks the nodes of {@code known} that {@code filter} accepts. */
  static CompletableFuture<ClusterSurvey> collectSurvey(
      AdminClient admin, ClusterMap known, Predicate<NodeInfo> filter) {
    return AdminClient.collectResults(
            known.listNodes().stream().filter(filter).toList(),
            node -> admin.getStatus(node.endpoint()))
        .thenCompose(answers -> {
          List<NodeStatus> statuses =
              answers.stream()
                  .filter(
                      status -> status.mapVersions().clusterId() == known.getSettings().clusterId())
                  .toList();
          Map<MapVersions, NodeInfo> nodesByVersions = new LinkedHashMap<>();
          statuses.forEach(
              status -> nodesByVersions.putIfAbsent(status.mapVersions(), status.node()));
          return AdminClient.runForEach(
                  List.copyOf(nodesByVersions.values()), node -> admin.getMap(node.endpoint()))
              .thenCompose(maps -> {
                ClusterMap newest = maps.stream().reduce(known, ClusterMap::mergeWith);
                return known.listNodes().containsAll(newest.listNodes())
                    ? CompletableFuture.completedFuture(new ClusterSurvey(newest, statuses))
                    : collectSurvey(admin, newest, filter);
              });
        });
  }

  /** Throws {@link IllegalArgumentException} if {@code map} has no such site. */
  static SiteMap getSite(ClusterMap map, String name) {
    SiteMap site = map.findSite(name);
    if (site == null) {
      throw new IllegalArgumentException(
          "unknown site '" + name + "'; the sites are " + map.listSiteNames());
    }
    return site;
  }

  List<NodeInfo> listReachableNodes(String siteName) {
    return statuses.stream()
        .map(NodeStatus::node)
        .filter(node -> node.site().equals(siteName))
        .toList();
  }

  /**
   * Returns the nodes of {@code site} that can take new replicas. Its idle nodes stand for a hosted
   * site.
   */
  List<NodeInfo> listUsableNodes(SiteMap site) {
    Set<String> readyNames =
        statuses.stream()
            .filter(NodeStatus::acceptsReplicas)
            .map(status -> status.node().name())
            .collect(Collectors.toSet());
    return site.listAllNodes().stream()
        .filter(node ->
            node.site().equals(site.name())
                && readyNames.contains(node.name())
                && !site.drainingNodes().contains(node.name()))
        .toList();
  }
}
