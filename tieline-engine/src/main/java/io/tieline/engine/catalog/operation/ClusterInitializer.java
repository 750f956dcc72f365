package io.tieline.engine.catalog.operation;

import io.tieline.api.ActorAddress;
import io.tieline.api.ViewDefinition;
import io.tieline.engine.catalog.operation.HeapCheck.ActorCounts;
import io.tieline.engine.catalog.placement.Placement;
import io.tieline.engine.catalog.placement.PlacementPlanner;
import io.tieline.engine.partition.TopologyCommands;
import io.tieline.engine.partition.change.SiteLink;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.admin.NodeStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * Turns started nodes and a graph into a running cluster.
 *
 * <ol>
 *   <li>Every node must answer, as the node that the input describes, and pass {@link HeapCheck}.
 *   <li>If a node has a map, this run continues that cluster, and the input must be the same.
 *       Otherwise the cluster gets a random id. One node gets the map before the others, so that of
 *       two concurrent runs one is refused at once.
 *   <li>In each site that is not loaded, the nodes create their replicas, each partition gets its
 *       definition, and the catalog marks the site as loaded.
 *   <li>Every node must report that it is ready.
 * </ol>
 *
 * <p>Each step is idempotent, so a run that was interrupted is finished by repeating it. A loaded
 * site is never touched: its replicas are not created again, whatever its disks hold.
 */
public final class ClusterInitializer {
  private static final long FIRST_TOPOLOGY_VERSION = 1;
  private static final int MAX_CHECK_ROUND_COUNT = 20;

  /** A site loads this many partitions at once, and one more for every four of its nodes. */
  private static final int MIN_PARALLEL_PARTITION_COUNT = 8;

  /** A whole map must fit one catalog command, with room to grow. */
  private static final int MAX_MAP_BYTES = 3 << 19;

  private final AdminClient admin;
  private final ClusterDefinition definition;
  private final Consumer<String> progressListener;
  private final Placement placement;
  private final Map<Integer, List<SiteLink>> siteLinksByPartition = new HashMap<>();
  private final long inputChecksum;
  private int loadedCount;

  /**
   * Plans the placement.
   *
   * @throws IllegalArgumentException if the definition is inconsistent
   */
  public ClusterInitializer(
      AdminClient admin, ClusterDefinition definition, Consumer<String> progressListener) {
    this.admin = admin;
    this.definition = definition;
    this.progressListener = progressListener;
    placement =
        PlacementPlanner.planPlacement(
            definition.graph(), definition.nodes(), definition.settings(), definition.limits());
    definition.graph().views().forEach(this::addSiteLinks);
    inputChecksum = computeChecksum();
  }

  /** Runs an initializer with the default timeouts and no progress reports. */
  public static CompletableFuture<ClusterMap> initialize(
      EventLoop loop, ClusterDefinition definition) {
    AdminClient admin =
        new AdminClient(loop, new ControlClient(loop), AdminClient.DEFAULT_RETRY_TIMEOUT_NS);
    return new ClusterInitializer(admin, definition, message -> {}).start();
  }

  /** Starts the run. The result is the map that one of the nodes has at the end. */
  public CompletableFuture<ClusterMap> start() {
    List<NodeInfo> nodes = definition.nodes();
    // A map from an interrupted run may still be in flight, and only a second round sees it.
    return AdminClient.runForEach(nodes, node -> checkNode(node, () -> {}))
        .thenCompose(ignored -> admin.retryStep("create the map", attempt -> checkAndSelectMap()))
        .thenCompose(selection ->
            AdminClient.runForEach(
                selection.map().getSites(),
                site -> loadSite(selection.map(), site, selection.statuses())))
        .thenCompose(ignored -> {
          progressListener.accept("waiting for " + nodes.size() + " nodes to become ready");
          return AdminClient.runForEach(nodes, admin::waitUntilReady);
        })
        .thenCompose(ignored ->
            admin.retryStep("read the map", attempt -> admin.getMap(nodes.getFirst().endpoint())));
  }

  private record MapSelection(ClusterMap map, List<NodeStatus> statuses) {}

  /** A repeat starts with the checks, because an unanswered map may have reached its node. */
  private CompletableFuture<MapSelection> checkAndSelectMap() {
    return checkNodesTogether(MAX_CHECK_ROUND_COUNT)
        .thenApply(this::checkHeaps)
        .thenCompose(
            statuses -> selectMap(statuses).thenApply(map -> new MapSelection(map, statuses)));
  }

  /**
   * Asks all nodes until each answers at its first attempt. While one is awaited the other answers
   * become outdated: it may have passed a map on, and then lost its disk.
   */
  private CompletableFuture<List<NodeStatus>> checkNodesTogether(int maxRoundCount) {
    AtomicBoolean retried = new AtomicBoolean();
    return AdminClient.runForEach(
            definition.nodes(), node -> checkNode(node, () -> retried.set(true)))
        .thenCompose(statuses -> {
          if (!retried.get()) {
            return CompletableFuture.completedFuture(statuses);
          }
          if (maxRoundCount == 1) {
            throw new AdminException(
                "a node failed to answer in each of "
                    + MAX_CHECK_ROUND_COUNT
                    + " checks of all nodes");
          }
          return checkNodesTogether(maxRoundCount - 1);
        });
  }

  private CompletableFuture<NodeStatus> checkNode(NodeInfo node, Runnable retryListener) {
    return admin
        .retryStep(
            "reach node " + node.name(),
            attempt -> {
              if (attempt > 0) {
                retryListener.run();
              }
              return admin.getStatus(node.endpoint());
            })
        .thenApply(status -> {
          status.checkIdentity(node, definition.settings().application());
          return status;
        });
  }

  /** Returns {@code statuses}. A loaded site may have changed since, and gets no sources. */
  private List<NodeStatus> checkHeaps(List<NodeStatus> statuses) {
    Map<String, ActorCounts> countsByNode = new HashMap<>();
    for (SiteMap site : placement.sites()) {
      for (PartitionInfo partition : site.partitions()) {
        var views = placement.viewsByPartition().getOrDefault(partition.id(), List.of());
        ActorCounts counts =
            new ActorCounts(
                views.stream().mapToLong(view -> view.sourceIds().size()).sum(), views.size());
        partition
            .replicas()
            .forEach(name -> countsByNode.merge(name, counts, ActorCounts::addCounts));
      }
    }
    for (NodeStatus status : statuses) {
      if (!status.siteLoaded()) {
        HeapCheck.checkActorCounts(
            status,
            countsByNode.getOrDefault(status.node().name(), ActorCounts.NONE),
            definition.settings());
      }
    }
    return statuses;
  }

  /** Returns the first version of the map, with the id of the cluster that the nodes are in. */
  private CompletableFuture<ClusterMap> selectMap(List<NodeStatus> statuses) {
    List<NodeStatus> members =
        statuses.stream().filter(status -> status.mapVersions().clusterId() != 0).toList();
    if (members.isEmpty()) {
      ClusterMap map = createMap(admin.getLoop().getRandom().nextLong() | 1);
      return admin.pushMap(map.listNodes().getFirst().endpoint(), map).thenApply(ignored -> map);
    }
    NodeInfo first = members.getFirst().node();
    for (NodeStatus member : members) {
      if (member.mapVersions().conflictsWith(members.getFirst().mapVersions())) {
        throw new IllegalArgumentException(
            "the nodes "
                + first.name()
                + " and "
                + member.node().name()
                + " belong to different clusters");
      }
    }
    NodeInfo source = definition.nodes().get(statuses.indexOf(members.getFirst()));
    return admin
        .retryStep(
            "read the map of node " + source.name(), attempt -> admin.getMap(source.endpoint()))
        .thenApply(existing -> {
          if (existing.getSettings().inputChecksum() != inputChecksum) {
            throw new IllegalArgumentException(
                "node "
                    + source.name()
                    + " belongs to a cluster that was initialized with other nodes, topology or settings;"
                    + " nothing was changed. Use 'cluster add-node' or 'topology apply' to change that cluster, or"
                    + " empty the data directories to replace it");
          }
          return createMap(existing.getSettings().clusterId());
        });
  }

  private CompletableFuture<Boolean> loadSite(
      ClusterMap map, SiteMap site, List<NodeStatus> statuses) {
    if (statuses.stream()
        .anyMatch(status -> status.siteLoaded() && status.node().site().equals(site.name()))) {
      progressListener.accept("site " + site.name() + " is already loaded");
      return CompletableFuture.completedFuture(true);
    }
    ArrayDeque<PartitionInfo> queue = new ArrayDeque<>(site.partitions());
    GroupLoader loader = new GroupLoader(admin, map, site);
    NodeInfo firstNode = site.nodes().getFirst();
    return admin
        .retryStep(
            "send the map to node " + firstNode.name(),
            attempt -> admin.pushMap(firstNode.endpoint(), map))
        .thenCompose(ignored -> AdminClient.runForEach(site.nodes(), this::waitForMap))
        .thenCompose(ignored ->
            AdminClient.runForEach(site.nodes(), node -> loader.createGroups(node.name())))
        .thenCompose(ignored ->
            AdminClient.runForEach(
                Collections.nCopies(MIN_PARALLEL_PARTITION_COUNT + site.nodes().size() / 4, queue),
                work -> loadPartitions(map, work)))
        .thenCompose(
            ignored -> AdminClient.runForEach(site.catalog().replicas(), loader::createGroups))
        .thenCompose(ignored ->
            admin.updateSite(
                site,
                current ->
                    current.isLoaded()
                        ? current
                        : current.withTopology(FIRST_TOPOLOGY_VERSION, true)))
        .thenApply(loaded -> true);
  }

  /** A node accepts replication connections only once it has the map. */
  private CompletableFuture<NodeStatus> waitForMap(NodeInfo node) {
    return admin.waitForStatus(
        node,
        "give the map to node " + node.name(),
        status -> status.mapVersions().clusterId() == 0 ? "its peers have not reached it" : "");
  }

  private CompletableFuture<Boolean> loadPartitions(
      ClusterMap map, ArrayDeque<PartitionInfo> queue) {
    PartitionInfo partition = queue.poll();
    if (partition == null) {
      return CompletableFuture.completedFuture(true);
    }
    return new GroupLoader(admin, map, map.getHomeSite(partition.id()))
        .loadPartition(partition, encodeDefinition(map.getSettings(), partition.id()))
        .thenCompose(ignored -> {
          progressListener.accept(
              "loaded "
                  + ++loadedCount
                  + " of "
                  + placement.viewsByPartition().size()
                  + " partitions");
          return loadPartitions(map, queue);
        });
  }

  private ClusterMap createMap(long clusterId) {
    return new ClusterMap(
        definition.settings().withIdentity(clusterId, inputChecksum), placement.sites());
  }

  private List<byte[]> encodeDefinition(ClusterSettings settings, int partitionId) {
    List<ViewDefinition> views =
        Objects.requireNonNull(placement.viewsByPartition().get(partitionId));
    return TopologyCommands.encodeDefinition(
        settings,
        FIRST_TOPOLOGY_VERSION,
        views,
        this::getPartitionId,
        siteLinksByPartition.getOrDefault(partitionId, List.of()));
  }

  private void addSiteLinks(ViewDefinition view) {
    int siteIndex = PartitionInfo.getSiteIndex(getPartitionId(view.address()));
    for (ActorAddress input : view.inputs()) {
      if (PartitionInfo.getSiteIndex(getPartitionId(input)) != siteIndex) {
        siteLinksByPartition
            .computeIfAbsent(getPartitionId(input), id -> new ArrayList<>())
            .add(new SiteLink(input, view.address()));
      }
    }
  }

  private int getPartitionId(ActorAddress view) {
    return Objects.requireNonNull(placement.partitionsByView().get(view));
  }

  /** Throws {@link IllegalArgumentException} if {@code map} exceeds {@link #MAX_MAP_BYTES}. */
  public static WireWriter encodeBoundedMap(ClusterMap map) {
    WireWriter output = MapCodec.writeMap(new WireWriter(), map);
    if (output.getLength() > MAX_MAP_BYTES) {
      throw new IllegalArgumentException(
          "the cluster map has "
              + output.getLength()
              + " bytes; the limit is "
              + MAX_MAP_BYTES
              + ", so the topology has too many pinned views");
    }
    return output;
  }

  /** Returns the CRC-32C of everything that a run sends, without the cluster's identity. */
  private long computeChecksum() {
    ClusterSettings settings = definition.settings().withIdentity(0, 0);
    WireWriter map = encodeBoundedMap(new ClusterMap(settings, placement.sites()));
    CRC32C checksum = new CRC32C();
    checksum.update(map.getArray(), 0, map.getLength());
    placement
        .viewsByPartition()
        .keySet()
        .forEach(id -> encodeDefinition(settings, id).forEach(checksum::update));
    return checksum.getValue();
  }
}
