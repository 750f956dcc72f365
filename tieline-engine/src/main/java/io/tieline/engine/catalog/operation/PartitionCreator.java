package io.tieline.engine.catalog.operation;

import io.tieline.engine.catalog.placement.ReplicaPolicy;
import io.tieline.engine.partition.ActiveApplication;
import io.tieline.engine.partition.TopologyCommands;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.admin.NodeStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.PartitionVersions;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Adds empty partitions to a running site.
 *
 * <p>The catalog first reserves each id with its replicas, so that one id never names two groups.
 * The group is then created and activated, and only then listed. An interrupted run leaves
 * reservations, which the next run completes if their nodes are ready and otherwise skips.
 */
public final class PartitionCreator {
  /** The site's map after the creation, and the ids of the new partitions. */
  public record Result(SiteMap site, List<Integer> partitionIds) {}

  /** After a step has failed for this long, the creation checks whether its site has moved. */
  private static final long STEP_TIMEOUT_NS = 5_000_000_000L;

  private final AdminClient admin;
  private final ClusterMap map;

  public PartitionCreator(AdminClient admin, ClusterMap map) {
    this.admin = admin;
    this.map = map;
  }

  /**
   * Creates {@code count} partitions on the nodes that have the fewest, with an empty definition at
   * {@code topologyVersion}.
   */
  public CompletableFuture<Result> createPartitions(
      SiteMap known, int count, long topologyVersion) {
    return admin
        .readSite(known)
        .thenCompose(site -> listReadyNodes(site, status -> true))
        .thenCompose(readyNodes -> createOnNodes(known, readyNodes, count, topologyVersion));
  }

  private CompletableFuture<List<String>> listReadyNodes(
      SiteMap site, Predicate<NodeStatus> filter) {
    return AdminClient.collectResults(site.nodes(), node -> admin.getStatus(node.endpoint()))
        .thenApply(statuses ->
            statuses.stream()
                .filter(status -> status.readinessProblem().isEmpty() && filter.test(status))
                .map(status -> status.node().name())
                .toList());
  }

  private CompletableFuture<Result> createOnNodes(
      SiteMap known, List<String> readyNodes, int count, long topologyVersion) {
    return admin
        .updateSite(known, site -> reservePartitions(site, readyNodes, count))
        .thenCompose(site ->
            completeReservations(
                site, listUsableReservations(site, readyNodes).subList(0, count), topologyVersion));
  }

  /**
   * Creates those of {@code partitionIds} that the site does not list, on the replicas of its first
   * partition. One that those nodes still have keeps its state.
   */
  public CompletableFuture<Result> recreatePartitions(SiteMap known, List<Integer> partitionIds) {
    return admin
        .updateSite(known, site -> reserveIds(site, partitionIds))
        .thenCompose(site ->
            activatePartitions(
                site,
                site.reservedPartitions().stream()
                    .filter(reserved -> partitionIds.contains(reserved.id()))
                    .toList(),
                site.topologyVersion()));
  }

  private static SiteMap reserveIds(SiteMap site, List<Integer> partitionIds) {
    List<Integer> usedIds =
        Stream.concat(site.partitions().stream(), site.reservedPartitions().stream())
            .map(PartitionInfo::id)
            .toList();
    return site.withReservedPartitions(
        Stream.concat(
                site.reservedPartitions().stream(),
                partitionIds.stream()
                    .filter(id -> !usedIds.contains(id))
                    .map(id -> new PartitionInfo(id, site.partitions().getFirst().replicas())))
            .toList());
  }

  /** A new epoch of the site drops the reservations, so the creation then starts again. */
  private CompletableFuture<Result> completeReservations(
      SiteMap site, List<PartitionInfo> partitions, long topologyVersion) {
    return admin.retryStep(
        "create partitions in site " + site.name(),
        attempt ->
            admin
                .readSite(site)
                .thenCompose(current ->
                    current.epoch().number() == site.epoch().number()
                        ? (attempt == 0
                            ? activatePartitions(site, partitions, topologyVersion)
                            : retryActivation(site, partitions, topologyVersion))
                        : createPartitions(current, partitions.size(), topologyVersion)));
  }

  /**
   * Chooses other replicas if one has stopped, or is cut off and so has not received its
   * reservation.
   */
  private CompletableFuture<Result> retryActivation(
      SiteMap site, List<PartitionInfo> partitions, long topologyVersion) {
    return listReadyNodes(site, status -> !status.mapVersions().lacks(site))
        .thenCompose(readyNodes ->
            listUsableReservations(site, readyNodes).containsAll(partitions)
                    || listCandidates(site, readyNodes).size() < ReplicaPolicy.MIN_REPLICA_COUNT
                ? activatePartitions(site, partitions, topologyVersion)
                : createOnNodes(site, readyNodes, partitions.size(), topologyVersion));
  }

  private CompletableFuture<Result> activatePartitions(
      SiteMap site, List<PartitionInfo> partitions, long topologyVersion) {
    return admin
        .withRetryTimeout(STEP_TIMEOUT_NS)
        .retryStep(
            "read the application version of site " + site.name(),
            attempt -> {
              PartitionInfo existing = site.partitions().get(attempt % site.partitions().size());
              return admin
                  .findOwner(map.withSite(site), existing)
                  .thenCompose(owner ->
                      admin.call(
                          owner.endpoint(),
                          ActiveApplication.METHOD,
                          new WireWriter().writeVarLong(existing.id()),
                          ActiveApplication::read));
            })
        .thenCompose(application ->
            loadPartitions(
                site,
                partitions,
                TopologyCommands.encodeEmptyDefinition(application, topologyVersion)));
  }

  private CompletableFuture<Result> loadPartitions(
      SiteMap site, List<PartitionInfo> partitions, List<byte[]> commands) {
    GroupLoader loader =
        new GroupLoader(admin.withRetryTimeout(STEP_TIMEOUT_NS), map.withSite(site), site);

    return AdminClient.runForEach(
            partitions.stream()
                .flatMap(partition -> partition.replicas().stream())
                .distinct()
                .toList(),
            loader::createGroups)
        .thenCompose(ignored ->
            AdminClient.runForEach(
                partitions, partition -> loader.loadIfUndefined(partition, commands)))
        .thenCompose(
            ignored -> admin.updateSite(site, current -> listPartitions(current, partitions)))
        .thenApply(listed -> {
          List<Integer> ids = partitions.stream().map(PartitionInfo::id).toList();
          if (!listed.partitions().stream().map(PartitionInfo::id).toList().containsAll(ids)) {
            throw new AdminException(
                "site " + site.name() + " has dropped the reservations " + ids);
          }
          return new Result(listed, ids);
        });
  }

  /** A handle count without an edit version records that a partition has never had an actor. */
  private static SiteMap listPartitions(SiteMap site, List<PartitionInfo> created) {
    List<PartitionInfo> added =
        site.reservedPartitions().stream().filter(created::contains).toList();
    return site.withPartitions(
            Stream.concat(site.partitions().stream(), added.stream()).toList(), site.pinnedViews())
        .withSummary(
            site.summary()
                .withHandleCounts(
                    PartitionVersions.create(
                        added.stream().map(PartitionInfo::id).toList(), id -> 1)))
        .withReservedPartitions(
            site.reservedPartitions().stream()
                .filter(reserved -> !added.contains(reserved))
                .toList());
  }

  private static SiteMap reservePartitions(SiteMap site, List<String> readyNodes, int count) {
    List<String> candidates = listCandidates(site, readyNodes);
    ReplicaPolicy policy = new ReplicaPolicy(site.nodes(), site.drainingNodes());
    int replicaCount = Math.min(ReplicaPolicy.MIN_REPLICA_COUNT, policy.getReplicaCount());
    if (!site.isLoaded() || candidates.size() < replicaCount) {
      throw new IllegalStateException(
          "a new partition in site "
              + site.name()
              + " needs "
              + replicaCount
              + " ready nodes, but there are "
              + candidates.size());
    }
    List<PartitionInfo> reserved = new ArrayList<>(site.reservedPartitions());
    List<PartitionInfo> placed = new ArrayList<>(site.partitions());
    placed.addAll(listUsableReservations(site, readyNodes));
    int lastId = site.getLastGroupId();
    while (placed.size() < site.partitions().size() + count) {
      List<String> replicas = policy.selectReplicas(rankCandidates(placed, candidates));
      if (replicas.size() < replicaCount || policy.hasHostMajority(replicas)) {
        throw new IllegalStateException(
            "a new partition in site "
                + site.name()
                + " needs ready nodes on more hosts than those of "
                + candidates);
      }
      placed.add(new PartitionInfo(++lastId, replicas));
      reserved.add(placed.getLast());
    }
    return site.withReservedPartitions(reserved);
  }

  /**
   * Puts the node that owns the fewest first, then its peers, then those with the fewest replicas.
   */
  private static List<String> rankCandidates(List<PartitionInfo> placed, List<String> candidates) {
    Comparator<String> byReplicaCount =
        Comparator.comparingLong(
            name -> placed.stream().filter(group -> group.replicas().contains(name)).count());
    String owner =
        candidates.stream()
            .min(
                Comparator.comparingLong((String name) ->
                        placed.stream()
                            .filter(group -> group.replicas().getFirst().equals(name))
                            .count())
                    .thenComparing(byReplicaCount))
            .orElseThrow();
    List<String> peers =
        placed.stream()
            .map(PartitionInfo::replicas)
            .filter(replicas -> replicas.contains(owner))
            .flatMap(List::stream)
            .toList();
    return Stream.concat(
            Stream.of(owner),
            candidates.stream()
                .filter(name -> !name.equals(owner))
                .sorted(
                    Comparator.comparingInt((String name) -> -Collections.frequency(peers, name))
                        .thenComparing(byReplicaCount)))
        .toList();
  }

  private static List<PartitionInfo> listUsableReservations(SiteMap site, List<String> readyNodes) {
    List<String> candidates = listCandidates(site, readyNodes);
    return site.reservedPartitions().stream()
        .filter(reserved ->
            !reserved.replicas().isEmpty() && candidates.containsAll(reserved.replicas()))
        .toList();
  }

  private static List<String> listCandidates(SiteMap site, List<String> readyNodes) {
    return site.nodes().stream()
        .map(node -> node.name())
        .filter(name -> readyNodes.contains(name) && !site.drainingNodes().contains(name))
        .toList();
  }
}
