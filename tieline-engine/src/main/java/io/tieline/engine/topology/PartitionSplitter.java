package io.tieline.engine.topology;

import io.tieline.api.ActorAddress;
import io.tieline.api.ViewDefinition;
import io.tieline.engine.catalog.operation.PartitionCreator;
import io.tieline.engine.catalog.placement.SplitPlanner;
import io.tieline.engine.partition.change.TopologyQuery;
import io.tieline.engine.topology.planning.ClusterTopology;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.admin.ReplicaStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Splits partitions: it creates empty ones, then moves views into them. Each topology change moves
 * one batch of views, so that few sources are frozen, and briefly. Empty partitions that an
 * interrupted run left are used first.
 */
public final class PartitionSplitter {
  private static final int MAX_PART_COUNT = 256;

  /** From each partition. Moving them holds its event loop for about 10 ms. */
  private static final int MAX_BATCH_SOURCE_COUNT = 2_048;

  private static final long SAMPLE_DURATION_NS = 2_000_000_000L;

  /** Events a second that each source counts as, so that an idle site is split by size. */
  private static final double IDLE_SOURCE_RATE = 0.05;

  private record Move(int originId, int destinationId) {}

  private final int batchSourceCount;
  private final AdminClient admin;
  private final ClusterMap map;
  private final Consumer<String> progressListener;

  public PartitionSplitter(AdminClient admin, ClusterMap map, Consumer<String> progressListener) {
    this.admin = admin;
    this.map = map;
    this.progressListener = progressListener;
    batchSourceCount = admin.getLoop().varyConstant(MAX_BATCH_SOURCE_COUNT, 4, 16);
  }

  /** Splits one partition into {@code partCount} parts, and returns its site's new map. */
  public CompletableFuture<SiteMap> splitPartition(int partitionId, int partCount) {
    if (map.findPartition(partitionId) == null || PartitionInfo.isCatalog(partitionId)) {
      throw new IllegalArgumentException(
          "the cluster has no partition " + partitionId + "; 'cluster status' lists them");
    }
    if (partCount < 2 || partCount > MAX_PART_COUNT) {
      throw new IllegalArgumentException(
          "the number of parts must be from 2 to " + MAX_PART_COUNT + ", got " + partCount);
    }
    return splitPartitions(
        map.getHomeSite(partitionId),
        topology -> {
          int viewCount = Objects.requireNonNull(topology.listViews().get(partitionId)).size();
          if (viewCount < partCount) {
            throw new IllegalArgumentException(
                "partition "
                    + partitionId
                    + " has "
                    + viewCount
                    + " views, too few for "
                    + partCount
                    + " parts");
          }
          return Map.of(partitionId, partCount);
        });
  }

  /** Splits the busiest partitions until the site has one for each node that is not draining. */
  public CompletableFuture<SiteMap> splitSite(String siteName) {
    SiteMap known = map.findSite(siteName);
    if (known == null) {
      throw new IllegalArgumentException(
          "the cluster has no site '" + siteName + "'; the sites are " + map.listSiteNames());
    }
    return admin
        .readSite(known)
        .thenCompose(site ->
            measureLoads(site)
                .thenCompose(loads ->
                    splitPartitions(
                        site,
                        topology ->
                            allocateParts(
                                topology.listViews(),
                                loads,
                                site.nodes().size() - site.drainingNodes().size()))));
  }

  private CompletableFuture<SiteMap> splitPartitions(
      SiteMap site, Function<ClusterTopology, Map<Integer, Integer>> partCounter) {
    int siteIndex = site.getIndex();
    TopologyEditor editor = new TopologyEditor(admin, map, site.name()).skipQuotaChecks();
    return editor
        .readTopology(id -> false)
        .thenCompose(before ->
            admin
                .computeInBackground(() -> partCounter.apply(before))
                .thenCompose(partCounts -> {
                  int newCount = partCounts.values().stream().mapToInt(count -> count - 1).sum();
                  if (newCount == 0) {
                    progressListener.accept("site " + site.name() + " needs no split");
                    return CompletableFuture.completedFuture(List.<Map<ActorAddress, Move>>of());
                  }
                  progressListener.accept("moving views to " + newCount + " new partitions");
                  return createPartitions(
                          before,
                          siteIndex,
                          newCount - listEmptyPartitions(before, siteIndex).size())
                      .thenCompose(ignored -> editor.readTopology(partCounts::containsKey))
                      .thenCompose(current ->
                          admin
                              .computeInBackground(
                                  () -> planBatches(current, siteIndex, partCounts))
                              .thenCompose(batches ->
                                  checkQuotas(current, batches).thenApply(ignored -> batches)));
                }))
        .thenCompose(batches ->
            AdminClient.runInLanes(batches.iterator(), 1, batch -> moveBatch(editor, batch)))
        .thenCompose(ignored -> admin.readSite(site));
  }

  /** Covers the whole split, since each batch alone adds little. */
  private CompletableFuture<Boolean> checkQuotas(
      ClusterTopology current, List<Map<ActorAddress, Move>> batches) {
    Map<PlanQuotaCheck.Transfer, Set<ActorAddress>> movedViews = new HashMap<>();
    for (Map<ActorAddress, Move> batch : batches) {
      batch.forEach((view, move) ->
          movedViews
              .computeIfAbsent(
                  new PlanQuotaCheck.Transfer(move.originId(), move.destinationId()),
                  _ -> new HashSet<>())
              .add(view));
    }
    return PlanQuotaCheck.checkTransfers(admin, current, movedViews);
  }

  private static CompletableFuture<?> moveBatch(
      TopologyEditor editor, Map<ActorAddress, Move> batch) {
    return editor.applyQueriedChange(
        _ -> new TopologyQuery(0, batch.keySet()),
        current -> {
          Map<ActorAddress, Integer> locations = current.locateViews();
          Map<ActorAddress, Integer> destinations = new HashMap<>();
          batch.forEach((view, move) -> {
            // Another change may have moved or removed the view meanwhile.
            if (Objects.equals(move.originId(), locations.get(view))) {
              destinations.put(view, move.destinationId());
            }
          });
          return TopologyPlanner.planMove(current, destinations);
        });
  }

  private CompletableFuture<?> createPartitions(
      ClusterTopology topology, int siteIndex, int count) {
    SiteMap site = topology.map().getSites().get(siteIndex);
    return count <= 0
        ? CompletableFuture.completedFuture(true)
        : new PartitionCreator(admin, topology.map())
            .createPartitions(site, count, site.topologyVersion());
  }

  private List<Map<ActorAddress, Move>> planBatches(
      ClusterTopology topology, int siteIndex, Map<Integer, Integer> partCounts) {
    ArrayDeque<Integer> emptyIds = new ArrayDeque<>(listEmptyPartitions(topology, siteIndex));
    Map<Integer, List<ViewDefinition>> viewsByPartition = topology.listViews();
    Map<Integer, Map<ActorAddress, Move>> batches = new TreeMap<>();
    partCounts.forEach((partitionId, partCount) -> {
      List<ViewDefinition> views = Objects.requireNonNull(viewsByPartition.get(partitionId));
      Map<ActorAddress, Integer> sourceCounts = new HashMap<>();
      views.forEach(view -> sourceCounts.put(view.address(), view.sourceIds().size()));
      int movedCount = 0;
      for (List<ActorAddress> part :
          SplitPlanner.splitViews(views, partCount).stream().skip(1).toList()) {
        Integer destination = emptyIds.poll();
        if (destination == null) {
          throw new IllegalArgumentException(
              "another topology change used the new partitions; run the split again");
        }
        for (ActorAddress view : part) {
          movedCount += Objects.requireNonNull(sourceCounts.get(view));
          batches
              .computeIfAbsent(movedCount / batchSourceCount, _ -> new LinkedHashMap<>())
              .put(view, new Move(partitionId, destination));
        }
      }
    });
    return List.copyOf(batches.values());
  }

  private static List<Integer> listEmptyPartitions(ClusterTopology topology, int siteIndex) {
    return topology.partitions().keySet().stream()
        .filter(id ->
            PartitionInfo.getSiteIndex(id) == siteIndex
                && topology.getTopology(id).views().isEmpty())
        .toList();
  }

  /** Gives one part after another to the partition with the highest load per part. */
  private static Map<Integer, Integer> allocateParts(
      Map<Integer, List<ViewDefinition>> views, Map<Integer, Double> loads, int totalCount) {
    Map<Integer, Integer> partCounts = new TreeMap<>();
    loads.keySet().stream()
        .filter(id -> !views.getOrDefault(id, List.of()).isEmpty())
        .forEach(id -> partCounts.put(id, 1));
    for (int count = partCounts.size(); count < totalCount; count++) {
      partCounts.entrySet().stream()
          .filter(entry -> entry.getValue() < views.getOrDefault(entry.getKey(), List.of()).size())
          .max(
              Comparator.comparingDouble(
                  entry -> loads.getOrDefault(entry.getKey(), 0.0) / entry.getValue()))
          .ifPresent(entry -> entry.setValue(entry.getValue() + 1));
    }
    partCounts.values().removeIf(count -> count == 1);
    return partCounts;
  }

  /** Returns the events a second of each partition. */
  private CompletableFuture<Map<Integer, Double>> measureLoads(SiteMap site) {
    Map<Integer, Double> loads = new TreeMap<>();
    return AdminClient.runForEach(
            site.partitions(),
            partition ->
                admin
                    .retryStep(
                        "measure partition " + partition.id(),
                        attempt -> measureLoad(site, partition))
                    .thenAccept(load -> loads.put(partition.id(), load)))
        .thenApply(ignored -> loads);
  }

  private CompletableFuture<Double> measureLoad(SiteMap site, PartitionInfo partition) {
    return admin
        .findOwner(map.withSite(site), partition)
        .thenCompose(owner ->
            admin
                .getStatus(owner.endpoint())
                .thenCompose(before ->
                    admin
                        .waitForDuration(SAMPLE_DURATION_NS)
                        .thenCompose(ignored -> admin.getStatus(owner.endpoint()))
                        .thenApply(after -> {
                          ReplicaStatus first = before.findReplica(partition.id());
                          ReplicaStatus second = after.findReplica(partition.id());
                          if (first == null
                              || second == null
                              || second.eventCount() < first.eventCount()) {
                            throw new AdminException(
                                "node "
                                    + owner.name()
                                    + " lost its replica during the measurement");
                          }
                          return (second.eventCount() - first.eventCount())
                                  * 1e9
                                  / SAMPLE_DURATION_NS
                              + IDLE_SOURCE_RATE * second.sourceCount();
                        })));
  }
}
