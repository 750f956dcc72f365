package io.tieline.testkit.simulation.cluster;

import io.tieline.api.ActorAddress;
import io.tieline.api.Application;
import io.tieline.api.Graph;
import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.catalog.operation.ClusterDefinition;
import io.tieline.engine.catalog.operation.ClusterInitializer;
import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.engine.recovery.SiteConfirmation;
import io.tieline.grid.GridApplication;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.raft.ReplicationLimits;
import io.tieline.runtime.Peer;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlClient;
import io.tieline.testkit.runtime.SimulatedDisk;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Production nodes on a simulated network and simulated disks. Everything runs on the caller's
 * thread, inside the methods that wait, so a test may call any component between them.
 */
public final class SimulatedCluster {
  /** Small enough that a graph of a few dozen sources has several partitions per site. */
  public static final PlacementLimits SMALL_PARTITIONS = new PlacementLimits(2, 100_000, 1);

  private static final long OPERATION_TIMEOUT_NS = 300_000_000_000L;

  private final SimulatedWorld world;
  private final SimulatedNetwork network;
  private final Application application;
  private final int segmentBytes;
  private final ReplicationLimits limits;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<Consumer<SimulatedNode>> nodeStartListeners = new ArrayList<>();
  private @Nullable ClusterMap initialMap;
  private int hostCount;

  /** Creates a cluster without nodes. Small sizes make snapshots and their transfer frequent. */
  public SimulatedCluster(
      SimulatedWorld world, Application application, int segmentBytes, ReplicationLimits limits) {
    this.world = world;
    this.application = application;
    this.segmentBytes = segmentBytes;
    this.limits = limits;
    network = new SimulatedNetwork(world);
  }

  /** Starts and initializes a cluster of the grid application with three nodes in each site. */
  public static SimulatedCluster start(long seed, Graph graph) {
    SimulatedCluster cluster =
        new SimulatedCluster(
            new SimulatedWorld(seed), new GridApplication(), 16 << 10, ReplicationLimits.DEFAULT);
    graph.listSites().stream().sorted().forEach(site -> cluster.addNodes(site, 3));
    cluster.initialize(graph, Map.of(), definition -> definition);
    return cluster;
  }

  /**
   * Starts nodes with empty disks, named {@code SITE-1} and so on. They belong to no cluster yet.
   */
  public List<SimulatedNode> addNodes(String site, int count) {
    int firstIndex = nodes.size();
    for (int index = 0; index < count; index++) {
      String name =
          site + "-" + (nodes.stream().filter(other -> other.getSite().equals(site)).count() + 1);
      nodes.add(
          new SimulatedNode(
              world, name, site, application, new SimulatedDisk(world, segmentBytes), limits));
      SimulatedNode node = nodes.getLast();
      nodeStartListeners.forEach(listener -> node.addStartListener(() -> listener.accept(node)));
      node.start();
    }
    return List.copyOf(nodes.subList(firstIndex, nodes.size()));
  }

  /** Runs {@code cluster init} on all nodes, with {@link #SMALL_PARTITIONS} unless changed. */
  public ClusterMap initialize(
      Graph graph, Map<String, String> settings, UnaryOperator<ClusterDefinition> change) {
    List<NodeInfo> infos = nodes.stream().map(SimulatedNode::getInfo).toList();
    ClusterDefinition definition =
        change.apply(
            ClusterDefinition.create(infos, graph, application, settings)
                .withLimits(SMALL_PARTITIONS));
    SimulatedLoop loop = startAdminProcess(infos.getFirst().site());
    ClusterMap map = waitForResult(ClusterInitializer.initialize(loop, definition));
    loop.crash(true);
    initialMap = map;
    return map;
  }

  /** Calls {@code listener} for each running node, and after each later start of any node. */
  public void addNodeStartListener(Consumer<SimulatedNode> listener) {
    nodeStartListeners.add(listener);
    nodes.forEach(node -> node.addStartListener(() -> listener.accept(node)));
  }

  /** Returns the copy of the map that is newest for {@code site}, as an operator would fetch it. */
  public ClusterMap getNewestMap(String site) {
    return Stream.concat(
            Stream.of(initialMap),
            nodes.stream().map(node -> node.getNode().getDirectory().getMap()))
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(map -> Objects.requireNonNull(map.findSite(site)).version()))
        .orElseThrow();
  }

  /** Unlike {@link #getNewestMap}, has the newest version of every site. */
  public ClusterMap getMergedMap() {
    ClusterMap map = getNewestMap(listSites().getFirst());
    for (String site : listSites()) {
      map = map.withSite(Objects.requireNonNull(getNewestMap(site).findSite(site)));
    }
    return map;
  }

  /** Starts a client in {@code site} that reads only through that site's nodes. */
  public SimulatedClient addClient(String site) {
    return addClient(site, false);
  }

  public SimulatedClient addClient(String site, boolean readsFromOwners) {
    SimulatedClient client =
        new SimulatedClient(
            world,
            "client-" + ++hostCount,
            site,
            listNodes(site).stream().map(node -> node.getInfo().endpoint()).toList(),
            readsFromOwners);
    client.start();
    return client;
  }

  /** Starts an operator's process in {@code site}. */
  public AdminClient createAdminClient(String site) {
    return createAdminClient(site, AdminClient.DEFAULT_RETRY_TIMEOUT_NS);
  }

  public AdminClient createAdminClient(String site, long retryTimeoutNs) {
    SimulatedLoop loop = startAdminProcess(site);
    return new AdminClient(loop, new ControlClient(loop), retryTimeoutNs);
  }

  public SimulatedWorld getWorld() {
    return world;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public List<SimulatedNode> listNodes() {
    return nodes.stream().filter(node -> !node.isRemoved()).toList();
  }

  public List<SimulatedNode> listNodes(String site) {
    return nodes.stream().filter(node -> node.getSite().equals(site) && !node.isRemoved()).toList();
  }

  /** Returns the nodes of {@code site}, or of all sites if it has lost its own. */
  public List<SimulatedNode> listNodesOrOthers(String site) {
    return listNodes(site).isEmpty() ? listNodes() : listNodes(site);
  }

  /** Records the map with which the nodes have become a new cluster. */
  public void setInitialMap(ClusterMap map) {
    initialMap = map;
  }

  public List<String> listSites() {
    return nodes.stream().map(SimulatedNode::getSite).distinct().toList();
  }

  public SimulatedNode getNode(String name) {
    return nodes.stream().filter(node -> node.getName().equals(name)).findFirst().orElseThrow();
  }

  /**
   * Returns a node that runs, is not paused and takes itself for the partition's owner; or null.
   */
  public @Nullable SimulatedNode findOwner(int partitionId) {
    return nodes.stream()
        .filter(node ->
            node.isRunning()
                && !node.getLoop().isPaused()
                && node.getNode().getPartitionHost().findOwnedTable(partitionId) != null)
        .findFirst()
        .orElse(null);
  }

  /** Asks the first ready node for the partition of an actor. */
  public int locatePartition(ActorAddress address) {
    Directory directory =
        nodes.stream()
            .filter(SimulatedNode::isReady)
            .findFirst()
            .orElseThrow()
            .getNode()
            .getDirectory();
    int typeIndex =
        Objects.requireNonNull(directory.getMap()).getSettings().findTypeIndex(address.type());
    CompletableFuture<Long> result = new CompletableFuture<>();
    directory.locate(
        typeIndex, List.of(address.id()), (index, location) -> result.complete(location));
    long location = waitForResult(result);
    if (location < 0) {
      throw new IllegalStateException(address + " was not located");
    }
    return Directory.getPartitionId(location);
  }

  /** Runs the simulation until {@code condition} holds, and throws after {@code timeoutNs}. */
  public void waitUntil(String description, long timeoutNs, BooleanSupplier condition) {
    if (!world.runUntil(condition, timeoutNs)) {
      throw new IllegalStateException(
          "timeout of " + timeoutNs / 1_000_000 + " ms while waiting until " + description);
    }
  }

  /** Runs the simulation until {@code future} completes. */
  public <T> T waitForResult(CompletableFuture<T> future) {
    waitUntil("an operation completes", OPERATION_TIMEOUT_NS, future::isDone);
    return future.join();
  }

  private SimulatedLoop startAdminProcess(String site) {
    return world.startProcess("admin-" + ++hostCount, new Peer("", site, Role.ADMIN));
  }

  /** Runs {@code cluster confirm-site} for the site of {@code node}, with that node's map. */
  public void confirmSite(SimulatedNode node) {
    NodeDirectory directory = node.getNode().getDirectory();
    waitUntil("a map on " + node.getName(), 1_000_000_000L, () -> directory.getMap() != null);
    waitForResult(
        SiteConfirmation.confirmSite(
            createAdminClient(node.getSite()),
            Objects.requireNonNull(directory.getMap()),
            node.getSite()));
  }
}
