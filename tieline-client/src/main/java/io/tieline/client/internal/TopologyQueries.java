package io.tieline.client.internal;

import io.tieline.client.TielineClient;
import io.tieline.protocol.admin.AdminMethods;
import io.tieline.protocol.cluster.ActorRemoval;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PublishedVersion;
import io.tieline.protocol.cluster.RemoteDirectory;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.cluster.ViewPage;
import io.tieline.protocol.ingest.SourceReport;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.transport.NettyLoop;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The control calls of the connectors. Thread-safe. */
public final class TopologyQueries {
  private static final long VERSION_TIMEOUT_NS = 2_000_000_000L;

  private static volatile @Nullable Function<TielineClient, TopologyQueries> accessor;

  private final NettyLoop loop;

  // Used by the loop only.
  private final ControlClient control;
  private final RemoteDirectory directory;
  private final Map<Integer, Integer> replicaIndexesBySite = new HashMap<>();
  private int failureCount;

  public TopologyQueries(NettyLoop loop, ControlClient control, RemoteDirectory directory) {
    this.loop = loop;
    this.control = control;
    this.directory = directory;
  }

  /** {@link TielineClient} calls this when it is initialized, and so needs no public getter. */
  public static void setAccessor(Function<TielineClient, TopologyQueries> clientAccessor) {
    accessor = clientAccessor;
  }

  public static TopologyQueries forClient(TielineClient client) {
    return Objects.requireNonNull(accessor).apply(client);
  }

  /**
   * Reads a topology version that the site's catalog has at some time after this call. After a
   * failure, the next call asks another replica.
   */
  public CompletableFuture<PublishedVersion> readTopologyVersion(int siteIndex) {
    CompletableFuture<PublishedVersion> result = new CompletableFuture<>();
    loop.execute(() -> {
      ClusterMap map = Objects.requireNonNull(directory.getMap());
      SiteMap site = map.getSites().get(siteIndex);
      List<String> replicas = site.catalog().replicas();
      int replicaIndex = replicaIndexesBySite.getOrDefault(siteIndex, 0) % replicas.size();
      ControlCallback callback =
          ControlCallback.of(
              reply -> result.complete(PublishedVersion.read(reply)),
              failure -> {
                replicaIndexesBySite.put(siteIndex, replicaIndex + 1);
                result.completeExceptionally(new IOException(failure));
              });
      NodeInfo node = map.findNode(replicas.get(replicaIndex));
      if (node == null) {
        callback.onFailure("the map lacks the node " + replicas.get(replicaIndex));
      } else {
        control.call(
            node.endpoint(),
            site.qualifyMethod(AdminMethods.READ_TOPOLOGY_VERSION),
            new WireWriter(0),
            VERSION_TIMEOUT_NS,
            callback);
      }
    });
    return result;
  }

  /**
   * Lists the actors that were removed after {@code firstVersions} and up to {@code lastVersions},
   * as far as the reachable sites have archived those changes. Both are topology versions by site
   * index. {@code observedVersions} are the results of {@link #readTopologyVersion} on which the
   * caller relies.
   */
  public CompletableFuture<List<ActorRemoval>> listRemovals(
      List<Long> firstVersions, List<Long> lastVersions, List<PublishedVersion> observedVersions) {
    CompletableFuture<List<ActorRemoval>> result = new CompletableFuture<>();
    RemovalLoader.Query query =
        new RemovalLoader.Query(firstVersions, lastVersions, observedVersions, true);
    loop.execute(() -> loadRemovals(query, result));
    return result;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void loadRemovals(
      RemovalLoader.Query query, CompletableFuture<List<ActorRemoval>> result) {
    new RemovalLoader(control, selectEndpoint(), this::findCatalogEndpoint)
        .loadRemovals(query)
        .whenComplete((removals, failure) -> {
          if (failure == null) {
            result.complete(removals);
          } else {
            failureCount++;
            result.completeExceptionally(Objects.requireNonNullElse(failure.getCause(), failure));
          }
        });
  }

  /** Finds a replica that answers for the site's catalog. The result is empty if none does. */
  private CompletableFuture<Optional<Endpoint>> findCatalogEndpoint(int siteIndex) {
    ClusterMap map = Objects.requireNonNull(directory.getMap());
    SiteMap site = map.getSites().get(siteIndex);
    List<NodeInfo> nodes =
        site.nodes().stream()
            .filter(node -> site.catalog().replicas().contains(node.name()))
            .toList();
    CompletableFuture<Optional<Endpoint>> result = new CompletableFuture<>();
    AtomicInteger openCount = new AtomicInteger(nodes.size());
    if (nodes.isEmpty()) {
      result.complete(Optional.empty());
    }
    for (NodeInfo node : nodes) {
      control.call(
          node.endpoint(),
          site.qualifyMethod(AdminMethods.READ_TOPOLOGY_VERSION),
          new WireWriter(0),
          VERSION_TIMEOUT_NS,
          ControlCallback.of(
              reply -> result.complete(Optional.of(node.endpoint())),
              failure -> {
                if (openCount.decrementAndGet() == 0) {
                  result.complete(Optional.empty());
                }
              }));
    }
    return result;
  }

  /** Needs the role {@code viewer}. After a failure, the next call asks another replica. */
  public CompletableFuture<ViewPage> listViews(int partitionId, int firstIndex) {
    CompletableFuture<ViewPage> result = new CompletableFuture<>();
    loop.execute(() -> {
      NodeInfo owner = directory.findOwner(partitionId);
      if (owner == null) {
        result.completeExceptionally(new IOException("the map lacks partition " + partitionId));
        return;
      }
      control.call(
          owner.endpoint(),
          ViewPage.METHOD,
          new WireWriter().writeVarLong(partitionId).writeVarLong(firstIndex),
          VERSION_TIMEOUT_NS,
          ControlCallback.of(
              reply -> result.complete(ViewPage.read(reply)),
              failure -> {
                directory.reportNotOwner(partitionId, owner.name(), "");
                result.completeExceptionally(new IOException(failure));
              }));
    });
    return result;
  }

  /** Passes {@code report} to a node. After a failure, the next call selects another node. */
  public CompletableFuture<Boolean> sendReport(SourceReport report) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    loop.execute(() ->
        control.call(
            selectEndpoint(),
            SourceReport.METHOD,
            report.write(new WireWriter()),
            VERSION_TIMEOUT_NS,
            ControlCallback.of(
                reply -> result.complete(true),
                failure -> {
                  failureCount++;
                  result.completeExceptionally(new IOException(failure));
                })));
    return result;
  }

  /** After failures it alternates between the polled node and each node of the map. */
  private Endpoint selectEndpoint() {
    List<NodeInfo> nodes =
        Objects.requireNonNull(directory.getMap()).getSites().stream()
            .flatMap(site -> site.nodes().stream())
            .toList();
    return failureCount % 2 == 0
        ? directory.getPolledEndpoint()
        : nodes.get(failureCount / 2 % nodes.size()).endpoint();
  }
}
