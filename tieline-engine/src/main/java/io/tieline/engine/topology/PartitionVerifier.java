package io.tieline.engine.topology;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.change.ChangeProgress;
import io.tieline.engine.partition.change.Verification;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.partition.replica.ChangeState;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.engine.topology.client.SiteProbe;
import io.tieline.engine.topology.client.TopologyMethods;
import io.tieline.engine.topology.commit.ExclusiveRun;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.admin.AdminMethods;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.EditVersions;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/**
 * Logs {@link Verification#VERIFIED} in the unverified partitions that this node owns.
 *
 * <p>No change freezes an actor before the catalogs of its sites are unstable, and they are stable
 * again only once they publish it. So if every catalog is stable when it is read after a loss, and
 * none publishes an edit that the partition lacks, no other partition has any of its actors. A
 * single site that does not answer may be the one that has them.
 */
public final class PartitionVerifier {
  private static final long COMMAND_TIMEOUT_NS = 10_000_000_000L;
  private static final long CHECK_INTERVAL_NS = 50_000_000;

  private final EventLoop loop;
  private final NodeDirectory directory;
  private final PartitionHost host;
  private final AdminClient admin;
  private final Timer checkTimer;
  private final ExclusiveRun run = new ExclusiveRun();
  IntPredicate isRegistrationPending = partitionId -> false;
  private List<String> unreachableSites = List.of();
  private long nextRunNs = Long.MIN_VALUE;

  PartitionVerifier(
      EventLoop loop, NodeDirectory directory, PartitionHost host, AdminClient admin) {
    this.loop = loop;
    this.directory = directory;
    this.host = host;
    this.admin = admin;
    checkTimer = loop.createTimer(this::checkPartitions);
  }

  /**
   * Lets a recovery command return when {@code sites} serve. The result is false if they do not
   * within 10 s.
   */
  public static CompletableFuture<Boolean> waitUntilVerified(
      AdminClient admin, ClusterMap map, List<SiteMap> sites) {
    PartitionClient partitions =
        new PartitionClient(admin.withRetryTimeout(COMMAND_TIMEOUT_NS), () -> map);
    return SiteProbe.convertToReachability(
        AdminClient.runForEach(
            sites.stream().flatMap(site -> site.partitions().stream()).toList(),
            partition ->
                partitions.callOwner(
                    partition.id(),
                    TopologyMethods.PROGRESS_METHOD,
                    new WireWriter(0),
                    reply -> {
                      if (ChangeProgress.read(reply).verification().blocksServing()) {
                        throw new AdminException("partition " + partition.id() + " is unverified");
                      }
                      return true;
                    })));
  }

  /** Returns the sites whose catalogs did not answer in the last attempt. */
  List<String> listUnreachableSites() {
    return unreachableSites;
  }

  /** Call this when this node's ownership or a partition's {@link Verification} has changed. */
  void checkPartitions() {
    ClusterMap map = directory.getMap();
    Map<Integer, PartitionOwner> owners = new TreeMap<>();
    for (int partitionId : host.listPartitionIds()) {
      PartitionState state = host.findOwnedState(partitionId);
      if (state != null && state.getChange().getVerification() != Verification.VERIFIED) {
        owners.put(partitionId, Objects.requireNonNull(host.findOwner(partitionId)));
      }
    }
    if (map == null || owners.isEmpty()) {
      return;
    }
    checkTimer.scheduleBy(loop.getNowNs() + CHECK_INTERVAL_NS);
    if (loop.getNowNs() >= nextRunNs) {
      run.startIfIdle(
          map,
          () ->
              AdminClient.collectResults(map.getSites(), site -> readCatalog(map, site))
                  .thenAccept(sites -> verifyPartitions(owners, sites)));
    }
  }

  /** Asks all replicas at once, so that a dead one delays nothing. */
  private CompletableFuture<SiteMap> readCatalog(ClusterMap map, SiteMap site) {
    return admin
        .findOwner(map, site.catalog())
        .thenCompose(leader ->
            admin.call(
                leader.endpoint(),
                site.qualifyMethod(AdminMethods.READ_CATALOG),
                new WireWriter(0),
                MapCodec::readSite));
  }

  /** {@code sites} were read after each of {@code owners} had started, and thus after its loss. */
  private void verifyPartitions(Map<Integer, PartitionOwner> owners, List<SiteMap> sites) {
    nextRunNs = loop.getNowNs() + CHECK_INTERVAL_NS;
    ClusterMap known = Objects.requireNonNull(directory.getMap());
    List<String> reachableSites = sites.stream().map(SiteMap::name).toList();
    unreachableSites =
        known.listSiteNames().stream().filter(name -> !reachableSites.contains(name)).toList();
    if (!unreachableSites.isEmpty()) {
      return;
    }
    ClusterMap map = known.mergeWith(new ClusterMap(known.getSettings(), sites));
    owners.forEach((partitionId, owner) -> {
      PartitionState state = host.findOwnedState(partitionId);
      if (state != null
          && host.findOwner(partitionId) == owner
          && !isRegistrationPending.test(partitionId)
          && hasEveryChange(map, partitionId, state.getChange())) {
        host.submitCommand(
            partitionId,
            Verification.VERIFIED.encodeEntry(),
            ControlCallback.of(ignored -> {}, message -> {}));
      }
    });
  }

  private static boolean hasEveryChange(ClusterMap map, int partitionId, ChangeState change) {
    return map.getSites().stream().allMatch(SiteMap::topologyStable)
        && !change.getStatus().isInProgress()
        && !change
            .getStatus()
            .isBehind(change.getVersions(), EditVersions.findPublished(map, partitionId));
  }
}
