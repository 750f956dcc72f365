package io.tieline.testkit.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.api.LinkPriority;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.PinnedView;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.link.LinkClient;
import io.tieline.protocol.link.ViewSource;
import io.tieline.runtime.Peer;
import io.tieline.runtime.Role;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * Link services and clients on the simulated network. Sites are a, b, ...; nodes a0, a1, .... Node
 * i of a site initially owns the site's partition i + 1, which has one pinned view, {@code
 * region/ai}.
 */
final class LinkTestCluster {
  static final long MS = 1_000_000;
  static final long SECOND = 1_000 * MS;

  /** A client process. */
  record Client(SimulatedLoop loop, LinkClient links) {}

  final SimulatedWorld world;
  final List<CheckedReader> readers = new ArrayList<>();
  final List<Runnable> mapListeners = new ArrayList<>();

  /** By partition: turns the time of a round into its proof time. */
  final Map<Integer, LongUnaryOperator> proofTimes = new HashMap<>();

  PathConditions crossSite = PathConditions.withDelay(40 * MS);
  BiPredicate<SimulatedLoop, SimulatedLoop> blocked = (from, to) -> false;
  long roundIntervalNs = 10 * MS;

  private ClusterMap map;
  private final Map<String, ModelNode> nodes = new LinkedHashMap<>();
  private final Map<ActorAddress, ModelActor> actors = new HashMap<>();
  private final Map<Integer, ModelTable> ownerTables = new HashMap<>();
  private final Map<Integer, ModelNode> owners = new HashMap<>();
  private int clientCount;
  private boolean usesFirstNode;

  LinkTestCluster(long seed, int siteCount, int nodesPerSite) {
    this(seed, siteCount, nodesPerSite, nodesPerSite);
  }

  /** Only the first {@code ownerCount} nodes of each site have replicas. */
  LinkTestCluster(long seed, int siteCount, int nodesPerSite, int ownerCount) {
    world = new SimulatedWorld(seed);
    world.setConditions((from, to) -> {
      if (blocked.test(from, to)) {
        return PathConditions.BLOCKED;
      }
      return isCrossSite(from, to) ? crossSite : PathConditions.LOCAL;
    });
    List<String> fields =
        IntStream.range(0, ModelActor.FIELD_COUNT).mapToObj(i -> "f" + i).toList();
    List<ActorSchema> schemas =
        List.of(
            new ActorSchema("meter", fields, LinkPriority.LOW, false, null),
            new ActorSchema("transformer", fields, LinkPriority.NORMAL, false, null),
            new ActorSchema("region", fields, LinkPriority.HIGH, true, null));
    map =
        new ClusterMap(
            new ClusterSettings(1, "model", Map.of(), schemas, 1_000, 6_000),
            IntStream.range(0, siteCount)
                .mapToObj(site -> createSite(site, nodesPerSite, ownerCount))
                .toList());
    map.getSites().forEach(site -> site.nodes().forEach(node -> startNode(node.name())));
    for (SiteMap site : map.getSites()) {
      for (PartitionInfo partition : site.partitions()) {
        moveOwnership(partition.id(), partition.replicas().getFirst(), true);
        scheduleRound(partition.id(), world.getRandom().nextLong(roundIntervalNs));
      }
    }
  }

  private SiteMap createSite(int siteIndex, int nodeCount, int ownerCount) {
    String site = Character.toString('a' + siteIndex);
    List<NodeInfo> siteNodes = new ArrayList<>();
    List<PartitionInfo> partitions = new ArrayList<>();
    List<PinnedView> pinnedViews = new ArrayList<>();
    for (int index = 0; index < nodeCount; index++) {
      String name = site + index;
      siteNodes.add(new NodeInfo(name, site, SimulatedWorld.getEndpoint(name), ""));
    }
    for (int index = 0; index < ownerCount; index++) {
      String name = site + index;
      int id = PartitionInfo.createId(siteIndex, index + 1);
      partitions.add(
          new PartitionInfo(
              id, IntStream.range(index, index + 3).mapToObj(i -> site + i % ownerCount).toList()));
      pinnedViews.add(new PinnedView(addActor("region", name, id).address, id, Map.of()));
    }
    PartitionInfo catalog = new PartitionInfo(PartitionInfo.createId(siteIndex, 0), List.of());
    return new SiteMap(site, 1, siteNodes, catalog, partitions, pinnedViews);
  }

  static boolean isCrossSite(SimulatedLoop from, SimulatedLoop to) {
    return !from.getPeer().site().equals(to.getPeer().site());
  }

  /** Returns the partition that {@code nodeName} owns initially. */
  static int getPartitionId(String nodeName) {
    return PartitionInfo.createId(
        nodeName.charAt(0) - 'a', Integer.parseInt(nodeName.substring(1)) + 1);
  }

  ClusterMap getMap() {
    return map;
  }

  void setReplicas(int partitionId, List<String> replicas) {
    map =
        map.withSite(
            map.getHomeSite(partitionId).withGroup(new PartitionInfo(partitionId, replicas)));
  }

  /** Gives the replicas of {@code formerName} to {@code newName}. Ownership does not move. */
  void replaceReplicas(String formerName, String newName) {
    for (SiteMap site : map.getSites()) {
      for (PartitionInfo partition : site.partitions()) {
        setReplicas(
            partition.id(),
            partition.replicas().stream()
                .map(name -> name.equals(formerName) ? newName : name)
                .toList());
      }
    }
    mapListeners.forEach(Runnable::run);
  }

  /** Changes the map as a catalog does once it has found nodes slow or dead. */
  void setSlowNodes(String siteName, List<String> nodeNames) {
    map = map.withSite(Objects.requireNonNull(map.findSite(siteName)).withSlowNodes(nodeNames));
    mapListeners.forEach(Runnable::run);
  }

  void finishTopologyChange(String siteName) {
    SiteMap site = Objects.requireNonNull(map.findSite(siteName));
    map = map.withSite(site.withTopology(site.topologyVersion() + 1, true));
    mapListeners.forEach(Runnable::run);
  }

  ModelNode getNode(String name) {
    return Objects.requireNonNull(nodes.get(name));
  }

  List<ModelNode> listNodes() {
    return List.copyOf(nodes.values());
  }

  void startNode(String name) {
    nodes.put(name, new ModelNode(this, Objects.requireNonNull(map.findNode(name))));
  }

  /** Starts a client located in {@code site}, which subscribes there or else at owners. */
  Client startClient(String site, boolean staysInSite) {
    SimulatedLoop loop =
        world.startProcess("client" + clientCount++, new Peer("", site, Role.VIEWER));
    return new Client(
        loop,
        new LinkClient(
            loop,
            new ModelDirectory(this, loop),
            staysInSite ? site : "",
            usesFirstNode ? 0 : loop.getRandom().nextInt()));
  }

  /** Makes later clients prefer the first node of their site to a random one. */
  void connectClientsToFirstNode() {
    usesFirstNode = true;
  }

  ModelActor getActor(ActorAddress address) {
    return actors.computeIfAbsent(address, key -> new ModelActor(key, -1));
  }

  ModelActor getRegion(String nodeName) {
    return getActor(new ActorAddress("region", nodeName));
  }

  ModelActor addActor(String type, String id, int partitionId) {
    ModelActor actor = getActor(new ActorAddress(type, id));
    actor.partitionId = partitionId;
    return actor;
  }

  /** Adds actors to the partition that {@code nodeName} owns initially. */
  List<ModelActor> addActors(String type, String nodeName, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> addActor(type, nodeName + "-" + index, getPartitionId(nodeName)))
        .toList();
  }

  void addEvent(ModelActor actor) {
    actor.acknowledgedTimesNs.add(world.getTimeNs());
  }

  /** Adds an event to {@code count} random actors every 10 ms while {@code condition} holds. */
  void startTraffic(List<ModelActor> targets, int count, BooleanSupplier condition) {
    if (condition.getAsBoolean()) {
      for (int index = 0; index < count; index++) {
        addEvent(targets.get(world.getRandom().nextInt(targets.size())));
      }
      world.schedule(10 * MS, () -> startTraffic(targets, count, condition));
    }
  }

  ModelTable getOwnerTable(int partitionId) {
    return Objects.requireNonNull(ownerTables.get(partitionId));
  }

  /** Elects {@code nodeName}. Unless {@code stepDown}, the former owner does not learn of it. */
  void moveOwnership(int partitionId, String nodeName, boolean stepDown) {
    ModelNode previous = owners.put(partitionId, getNode(nodeName));
    if (previous != null && stepDown) {
      previous.setTable(partitionId, null);
    }
    ownerTables.put(partitionId, new ModelTable(this, partitionId));
    getNode(nodeName).setTable(partitionId, getOwnerTable(partitionId));
  }

  private void scheduleRound(int partitionId, long delayNs) {
    world.schedule(
        delayNs,
        () -> {
          SimulatedLoop loop = Objects.requireNonNull(owners.get(partitionId)).loop;
          if (loop.isAlive() && !loop.isPaused()) {
            LongUnaryOperator proofTime =
                proofTimes.getOrDefault(partitionId, LongUnaryOperator.identity());
            getOwnerTable(partitionId).commitRound(proofTime.applyAsLong(loop.getNowNs()));
          }
          scheduleRound(partitionId, roundIntervalNs);
        });
  }

  CheckedReader subscribe(Client client, ModelActor actor) {
    return subscribe(client.loop(), client.links(), actor);
  }

  CheckedReader subscribe(String nodeName, ModelActor actor) {
    return subscribe(getNode(nodeName).loop, getNode(nodeName).links, actor);
  }

  List<CheckedReader> subscribeAll(String nodeName, List<ModelActor> targets) {
    return targets.stream().map(actor -> subscribe(nodeName, actor)).toList();
  }

  private CheckedReader subscribe(SimulatedLoop loop, ViewSource source, ModelActor actor) {
    readers.add(new CheckedReader(this, loop, source, actor));
    return readers.getLast();
  }

  /** Runs for {@code durationNs}, and checks every reader every 20 ms. */
  void runFor(long durationNs) {
    for (long remainingNs = durationNs; remainingNs > 0; remainingNs -= 20 * MS) {
      world.runFor(Math.min(remainingNs, 20 * MS));
      readers.forEach(CheckedReader::checkRead);
    }
  }

  /** Runs until {@code condition} holds, and returns the time that took. */
  long waitUntil(BooleanSupplier condition, long timeoutNs) {
    long startNs = world.getTimeNs();
    while (!condition.getAsBoolean()) {
      assertThat(world.getTimeNs() - startNs)
          .as("time until the condition holds")
          .isLessThan(timeoutNs);
      runFor(20 * MS);
    }
    return world.getTimeNs() - startNs;
  }

  long waitUntilCurrent(long timeoutNs) {
    return waitUntil(() -> readers.stream().allMatch(CheckedReader::isCurrent), timeoutNs);
  }
}
