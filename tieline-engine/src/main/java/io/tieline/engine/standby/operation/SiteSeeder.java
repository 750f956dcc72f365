package io.tieline.engine.standby.operation;

import io.tieline.engine.catalog.placement.ReplicaPolicy;
import io.tieline.engine.standby.CheckpointClient;
import io.tieline.engine.standby.Seed;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.admin.CheckpointInfo;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.admin.SiteCopy;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteEpoch;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.runtime.Endpoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The steps that every new epoch takes: place the groups, stage their seeds, and after the commit
 * wait for their owners.
 */
final class SiteSeeder {
  /** Makes a checkpoint readable, and returns where. {@code firstVoter} will read it. */
  interface CheckpointSource {
    CompletableFuture<Endpoint> provideCheckpoint(CheckpointInfo checkpoint, Endpoint firstVoter);

    /** Returns the id under which the provider has {@code checkpoint} of {@code copy}. */
    default long getCopyId(SiteCopy copy, CheckpointInfo checkpoint) {
      return copy.id();
    }

    /** Returns the time since the owner time of {@code checkpoint}. */
    default long getAgeNs(CheckpointInfo checkpoint) {
      return Seed.UNKNOWN_AGE;
    }
  }

  /**
   * The groups that are staged at once for each node, which bounds the checkpoints in its memory.
   */
  private static final int GROUPS_PER_NODE = 6;

  /** The nodes on which a takeover or a restore starts a site that has at least as many. */
  static final int MIN_RECOVERY_NODE_COUNT = 2;

  private final AdminClient admin;
  private final Set<String> faultyNodes = new HashSet<>();

  /** Whether concurrent checkpoints may have evicted each other from a node's memory. */
  private boolean stagesSerially;

  SiteSeeder(AdminClient admin) {
    this.admin = admin;
  }

  /**
   * Omits the nodes whose disks have failed an attempt, unless fewer than {@code requiredCount}
   * would remain.
   */
  List<NodeInfo> omitFaultyNodes(List<NodeInfo> nodes, int requiredCount) {
    List<NodeInfo> others =
        nodes.stream().filter(node -> !faultyNodes.contains(node.name())).toList();
    return others.size() < requiredCount ? nodes : others;
  }

  private void recordFailure(
      List<String> voters,
      Endpoint firstVoter,
      CheckpointInfo checkpoint,
      @Nullable Throwable failure) {
    String message = failure == null ? "" : String.valueOf(failure.getMessage());
    stagesSerially |= message.contains(Seed.MISSING_BYTES_PREFIX);
    voters.stream()
        .filter(name ->
            message.contains(Seed.describeStalledDisk(name))
                || message.contains(Seed.describeCorruptingDisk(name)))
        .forEach(faultyNodes::add);
    if (message.contains(CheckpointClient.describeChecksumMismatch(firstVoter, checkpoint))) {
      faultyNodes.add(voters.getFirst());
    }
  }

  long createSeedId() {
    return admin.getLoop().getRandom().nextLong() | 1;
  }

  /** Returns {@code site} with {@code nodes}, and its groups on {@code usableNodes}. */
  static SiteMap placeGroups(
      SiteMap site, SiteEpoch epoch, List<NodeInfo> nodes, List<NodeInfo> usableNodes) {
    List<List<String>> sets = new ReplicaPolicy(usableNodes, List.of()).createReplicaSets();
    SiteMap placed =
        site.withEpoch(epoch).withNodes(nodes, List.of()).withReservedPartitions(List.of());
    List<PartitionInfo> groups = site.listGroups();
    for (int index = 0; index < groups.size(); index++) {
      List<String> replicas = new ArrayList<>(sets.get(index % sets.size()));
      // Starting an owner blocks a loop, so the nodes share that.
      Collections.rotate(replicas, -index / sets.size());
      placed = placed.withGroup(new PartitionInfo(groups.get(index).id(), List.copyOf(replicas)));
    }
    return placed;
  }

  /**
   * Completes once every voter of {@code placed} has its seed on disk. A group that {@code copy}
   * lacks starts empty.
   */
  CompletableFuture<Boolean> stageSeeds(
      SiteMap placed, SiteCopy copy, boolean trial, CheckpointSource source) {
    return stageSeeds(placed, copy, trial, source, GROUPS_PER_NODE * placed.nodes().size());
  }

  /** The same for at most {@code laneCount} groups at once. */
  CompletableFuture<Boolean> stageSeeds(
      SiteMap placed, SiteCopy copy, boolean trial, CheckpointSource source, int laneCount) {
    Map<Integer, CheckpointInfo> checkpoints =
        copy.checkpoints().stream()
            .collect(Collectors.toMap(CheckpointInfo::groupId, checkpoint -> checkpoint));
    return AdminClient.runInLanes(
        placed.listGroups().iterator(),
        stagesSerially ? 1 : laneCount,
        group -> {
          CheckpointInfo checkpoint =
              checkpoints.getOrDefault(
                  group.id(), new CheckpointInfo(group.id(), 0, 0, 0, 0, false));
          Seed seed =
              new Seed(
                  placed.epoch().seedId(),
                  placed.epoch().number(),
                  checkpoint,
                  group.replicas(),
                  trial);
          List<Endpoint> voters =
              group.replicas().stream()
                  .map(name -> placed.nodes().get(placed.findNodeIndex(name)).endpoint())
                  .toList();
          Endpoint first = voters.getFirst();
          return (checkpoint.length() == 0
                  ? CompletableFuture.completedFuture(first)
                  : source.provideCheckpoint(checkpoint, first))
              .thenCompose(endpoint ->
                  seed.stageOn(
                      admin,
                      first,
                      checkpoint.getFileIdIn(source.getCopyId(copy, checkpoint)),
                      endpoint,
                      source.getAgeNs(checkpoint)))
              .thenCompose(ignored ->
                  AdminClient.runForEach(
                      voters.subList(1, voters.size()),
                      voter ->
                          seed.stageOn(
                              admin, voter, seed.id(), first, source.getAgeNs(checkpoint))))
              .whenComplete(
                  (staged, failure) -> recordFailure(group.replicas(), first, checkpoint, failure));
        });
  }

  /** Announces {@code map}, and waits until every group of {@code sites} has an owner. */
  @SuppressWarnings("FutureReturnValueIgnored")
  CompletableFuture<ClusterMap> activateSites(ClusterMap map, List<SiteMap> sites) {
    // Gossip would take a second or two, and still reaches the nodes that miss this.
    map.listNodes().forEach(node -> admin.pushMap(node.endpoint(), map));
    return AdminClient.runForEach(
            sites,
            site ->
                admin.retryStep(
                    "start the groups of site " + site.name(),
                    attempt ->
                        ClusterStatus.collectSite(admin, site)
                            .thenApply(status -> {
                              for (ClusterStatus.Group group : status.groups()) {
                                if (group.owner() == null) {
                                  throw new AdminException(
                                      "epoch "
                                          + site.epoch().number()
                                          + " is committed, and group "
                                          + group.id()
                                          + " will start by itself: "
                                          + group.problems());
                                }
                              }
                              return true;
                            })))
        .thenApply(ignored -> map);
  }
}
