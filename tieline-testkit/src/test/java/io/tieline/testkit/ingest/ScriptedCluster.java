package io.tieline.testkit.ingest;

import io.tieline.api.ActorSchema;
import io.tieline.api.EventField;
import io.tieline.api.EventSchema;
import io.tieline.api.LinkPriority;
import io.tieline.engine.ingest.IngestService;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.ingest.IngestRouter;
import io.tieline.protocol.ingest.IngestTarget;
import io.tieline.protocol.ingest.IngestTargets;
import io.tieline.protocol.ingest.RouterOptions;
import io.tieline.runtime.Peer;
import io.tieline.runtime.Role;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Two sites with one partition each, whose owners the test sets. The ingest service and the network
 * are the real and the simulated ones. Source {@code aN} is in site a, {@code bN} in site b.
 */
final class ScriptedCluster {
  static final long MS = 1_000_000;

  final SimulatedWorld world;
  final List<ScriptedPartition> partitions = new ArrayList<>();
  final Map<String, SimulatedLoop> nodes = new HashMap<>();
  final Map<String, Integer> movedSiteIndexes = new HashMap<>();
  private final Map<String, Integer> addedPartitionIds = new HashMap<>();
  PathConditions crossSiteConditions = PathConditions.withDelay(40 * MS);

  /** Whether a replica that has missed all moves answers look-ups, and no other site does. */
  boolean hasOnlyLaggingReplica;

  int locatedIdCount;
  private ClusterMap map;
  private int clientCount;

  ScriptedCluster(long seed) {
    world = new SimulatedWorld(seed);
    world.setConditions((from, to) ->
        from.getPeer().site().equals(to.getPeer().site())
            ? PathConditions.LOCAL
            : crossSiteConditions);
    List<SiteMap> sites = new ArrayList<>();
    for (String site : List.of("a", "b")) {
      List<String> names =
          IntStream.rangeClosed(1, 3).mapToObj(number -> site + "-" + number).toList();
      ScriptedPartition partition =
          new ScriptedPartition(world, PartitionInfo.createId(sites.size(), 1), names.getFirst());
      partitions.add(partition);
      sites.add(
          new SiteMap(
              site,
              1,
              names.stream()
                  .map(name -> new NodeInfo(name, site, SimulatedWorld.getEndpoint(name), ""))
                  .toList(),
              new PartitionInfo(PartitionInfo.createId(sites.size(), 0), names),
              List.of(new PartitionInfo(partition.id, names)),
              List.of()));
      names.forEach(this::startNode);
    }
    EventSchema events =
        new EventSchema("events", "id", List.of(new EventField("value", true, 0, 99)));
    ActorSchema schema =
        new ActorSchema("sensor", List.of("value"), LinkPriority.LOW, false, events);
    map =
        new ClusterMap(
            new ClusterSettings(1, "test", Map.of(), List.of(schema), 1000, 6000), sites);
  }

  void updateSite(String name, UnaryOperator<SiteMap> change) {
    map = map.withSite(change.apply(Objects.requireNonNull(map.findSite(name))));
  }

  /** Lists another partition of site b for one source. The site's scripted partition serves it. */
  void addRemotePartition(String sourceId) {
    int id = PartitionInfo.createId(1, 2 + addedPartitionIds.size());
    addedPartitionIds.put(sourceId, id);
    updateSite(
        "b",
        site -> {
          List<PartitionInfo> listed = new ArrayList<>(site.partitions());
          listed.add(new PartitionInfo(id, site.catalog().replicas()));
          return site.withPartitions(listed, List.of());
        });
  }

  SimulatedLoop getNode(String name) {
    return Objects.requireNonNull(nodes.get(name));
  }

  void startNode(String name) {
    SimulatedLoop node = world.startProcess(name, new Peer(name, name.substring(0, 1), Role.NODE));
    nodes.put(name, node);
    ScriptedPartition partition = partitions.get(name.charAt(0) - 'a');
    new IngestService(
        node,
        new IngestTargets() {
          @Override
          public @Nullable IngestTarget findIngestTarget(int partitionId) {
            return partition.owner.equals(name)
                ? partition.createTarget(node, handle -> getSourceId(name.charAt(0), handle))
                : null;
          }

          @Override
          public String getOwnerHint(int partitionId) {
            return partition.owner;
          }
        },
        createRouter(node, RouterOptions.DEFAULT));
  }

  /** A moved source takes the handle of the site's own source with its number. */
  private String getSourceId(char site, long handle) {
    String movedId = (site == 'a' ? "b" : "a") + handle;
    return movedSiteIndexes.getOrDefault(movedId, -1) == site - 'a'
        ? movedId
        : site + Long.toString(handle);
  }

  SimulatedLoop startClient(Role role) {
    return world.startProcess("client-" + clientCount++, new Peer("", "a", role));
  }

  IngestRouter createRouter(SimulatedLoop client, RouterOptions options) {
    return new IngestRouter(client, new ScriptedDirectory(client), options);
  }

  private final class ScriptedDirectory implements Directory {
    private final SimulatedLoop client;

    ScriptedDirectory(SimulatedLoop client) {
      this.client = client;
    }

    @Override
    public ClusterMap getMap() {
      return map;
    }

    @Override
    public void addMapListener(Runnable listener) {}

    @Override
    public String getSiteName() {
      return "a";
    }

    @Override
    public void locate(int typeIndex, List<String> ids, LocationListener listener) {
      locatedIdCount += ids.size();
      for (int index = 0; index < ids.size(); index++) {
        String id = ids.get(index);
        if (hasOnlyLaggingReplica) {
          locateAtLaggingReplica(id, index, listener);
          continue;
        }
        int siteIndex = movedSiteIndexes.getOrDefault(id, id.charAt(0) - 'a');
        boolean unreachable = siteIndex != 0 && crossSiteConditions.isBlocked();
        long location =
            unreachable
                ? UNREACHABLE
                : siteIndex > 1
                    ? UNKNOWN
                    : Directory.createLocation(
                        addedPartitionIds.getOrDefault(id, partitions.get(siteIndex).id),
                        Integer.parseInt(id.substring(1)));
        int idIndex = index;
        if (siteIndex != 0) {
          world.schedule(MS, () -> client.execute(() -> listener.onAbsent(idIndex, 0)));
        }
        world.schedule(
            unreachable ? 900 * MS : siteIndex == 0 ? MS : 80 * MS,
            () -> client.execute(() -> listener.onLocation(idIndex, location)));
      }
    }

    private void locateAtLaggingReplica(String id, int idIndex, LocationListener listener) {
      long location =
          Directory.createLocation(
              partitions.get(id.charAt(0) - 'a').id, Integer.parseInt(id.substring(1)));
      world.schedule(
          MS,
          () ->
              client.execute(() ->
                  listener.onLocation(
                      idIndex,
                      listener.acceptsLocation(idIndex, location) ? location : UNREACHABLE)));
    }

    @Override
    public void listIds(
        int typeIndex, String afterId, int limit, Consumer<@Nullable List<String>> callback) {
      throw new UnsupportedOperationException("a router lists no ids");
    }

    @Override
    public @Nullable NodeInfo findOwner(int partitionId) {
      return map.getHomeSite(partitionId).nodes().getFirst();
    }

    @Override
    public void reportNotOwner(int partitionId, String nodeName, String ownerHint) {}
  }
}
