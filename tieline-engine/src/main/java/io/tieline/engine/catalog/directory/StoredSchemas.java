package io.tieline.engine.catalog.directory;

import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * A command's map has the schemas of the node that it asked, whose application version may never
 * become active. A map that is stored must have the schemas that the nodes store.
 */
public final class StoredSchemas {
  /** Request: empty. Reply: the settings of the node's stored map. */
  static final String METHOD = "map.stored-settings";

  private StoredSchemas() {}

  /** Returns {@code map} with those schemas, from a catalog's node or one of {@code otherNodes}. */
  public static CompletableFuture<ClusterMap> restoreSchemas(
      AdminClient admin, ClusterMap map, List<NodeInfo> otherNodes) {
    List<NodeInfo> nodes =
        Stream.concat(
                map.getSites().stream()
                    .flatMap(site -> site.catalog().replicas().stream())
                    .map(map::findNode)
                    .filter(Objects::nonNull),
                otherNodes.stream())
            .distinct()
            .toList();
    return admin
        .retryStep(
            "read the stored schemas",
            attempt -> fetchSettings(admin, nodes, map.getSettings().clusterId()))
        .thenApply(stored ->
            new ClusterMap(map.getSettings().withSchemas(stored.schemas()), map.getSites()));
  }

  private static CompletableFuture<ClusterSettings> fetchSettings(
      AdminClient admin, List<NodeInfo> nodes, long clusterId) {
    CompletableFuture<ClusterSettings> first = new CompletableFuture<>();
    AdminClient.collectResults(
            nodes,
            node ->
                admin
                    .call(node.endpoint(), METHOD, new WireWriter(0), MapCodec::readSettings)
                    .thenApply(
                        settings -> settings.clusterId() == clusterId && first.complete(settings)))
        .thenRun(
            () -> first.completeExceptionally(new AdminException("no node with a map answered")));
    return first;
  }
}
