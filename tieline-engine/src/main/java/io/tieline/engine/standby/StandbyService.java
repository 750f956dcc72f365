package io.tieline.engine.standby;

import io.tieline.engine.catalog.CatalogService;
import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.history.HistoryService;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.admin.StandbyLayout;
import io.tieline.protocol.admin.StandbyReport;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.raft.ReplicationHost;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.disk.Disk;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Segment;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * A node's part in standbys, backups, takeovers and planned moves. It does no periodic work in a
 * cluster of one site.
 */
public final class StandbyService {
  /**
   * Request: a site index. Reply: the names of the nodes that answer this node and may be running
   * that site.
   */
  public static final String PROBE_METHOD = "standby.probe-site";

  /**
   * Makes a node keep a copy ahead of a planned move. Request: a site index, the map's sum of
   * epochs, the next candidates and the highest acceptable lag. Reply: whether its copy is within
   * that lag.
   */
  public static final String PREPARE_METHOD = "standby.prepare";

  /** Request: a site index, and a node that has a newer copy than the receiver. Reply: empty. */
  static final String OFFER_METHOD = "standby.offer";

  /** Request: a partition id. Reply: the segments that the node's copy lists and lacks. */
  private static final String ABSENT_SEGMENTS_METHOD = "standby.absent-segments";

  /** Outlasts a change of owner. */
  private static final long RETRY_TIMEOUT_NS = 1_000_000_000;

  private static final long STALL_CHECK_INTERVAL_NS = 250_000_000;

  private final Disk disk;
  private final NodeDirectory directory;
  private final AdminClient admin;
  private final CheckpointStore store;
  private final HistoryService history;
  private final Map<Integer, StandbyHolder> holdersBySite = new TreeMap<>();

  /**
   * Reads the disk. Checkpoints get connections of their own, so that they delay no other request.
   */
  public StandbyService(
      EventLoop loop,
      Disk disk,
      NodeDirectory directory,
      ControlServer server,
      PartitionHost partitions,
      CatalogService catalogs,
      ReplicationHost replication) {
    this.disk = disk;
    this.directory = directory;
    history = partitions.getHistoryService();
    admin = new AdminClient(loop, new ControlClient(loop), RETRY_TIMEOUT_NS);
    store = new CheckpointStore(loop, disk, server, partitions, catalogs, replication);
    new SeedService(disk, directory, admin, server, store, partitions, replication);
    for (String name : disk.getBlockingOperations().listFiles()) {
      if (name.matches(StoredCopy.FILE_PREFIX + "[0-9]{1,4}")) {
        addHolder(Integer.parseInt(name.substring(StoredCopy.FILE_PREFIX.length())), true);
      }
    }
    directory.addMapListener(this::addAssignedHolders);
    server.register(
        StandbyReport.METHOD,
        Role.VIEWER,
        (request, reply) -> {
          // The other candidates replace a node that does not report.
          if (store.backlog.isLate()) {
            reply.onFailure(describeSlowDisk());
            return;
          }
          StandbyHolder holder = holdersBySite.get(request.readVarInt());
          if (holder != null && holder.isDiskCorrupting()) {
            reply.onFailure(Seed.describeCorruptingDisk(directory.getSelf().name()));
            return;
          }
          reply.onSuccess(
              (holder == null ? createEmptyReport() : holder.createReport())
                  .write(new WireWriter()));
        });
    server.register(StandbyReport.VERIFY_METHOD, Role.ADMIN, this::handleVerify);
    server.register(PROBE_METHOD, Role.ADMIN, this::handleProbe);
    server.register(PREPARE_METHOD, Role.ADMIN, this::handlePrepare);
    server.register(OFFER_METHOD, Role.NODE, this::handleOffer);
    server.register(StandbyReport.REFRESH_METHOD, Role.NODE, this::handleRefresh);
    server.register(ABSENT_SEGMENTS_METHOD, Role.ADMIN, this::handleAbsentSegments);
  }

  /** Returns the segments that the copy of {@code holder} lists for a partition, and lacks. */
  public static CompletableFuture<List<Segment>> listAbsentSegments(
      AdminClient admin, Endpoint holder, int partitionId) {
    return admin.call(
        holder,
        ABSENT_SEGMENTS_METHOD,
        new WireWriter().writeVarLong(partitionId),
        reply -> reply.readList(Segment::read));
  }

  private void handleAbsentSegments(WireReader request, ControlCallback reply) {
    int partitionId = request.readVarInt();
    StandbyHolder holder = holdersBySite.get(PartitionInfo.getSiteIndex(partitionId));
    reply.onSuccess(
        new WireWriter()
            .writeList(
                holder == null ? List.<Segment>of() : holder.listAbsentSegments(partitionId),
                (output, segment) -> segment.write(output)));
  }

  private void handleRefresh(WireReader request, ControlCallback reply) {
    StandbyHolder holder = holdersBySite.get(request.readVarInt());
    if (holder != null) {
      holder.refreshCopy();
    }
    reply.onSuccess(new WireWriter(0));
  }

  private void handleOffer(WireReader request, ControlCallback reply) {
    StandbyHolder holder = holdersBySite.get(request.readVarInt());
    if (holder != null) {
      holder.addOffer(MapCodec.readNode(request));
    }
    reply.onSuccess(new WireWriter(0));
  }

  private void handlePrepare(WireReader request, ControlCallback reply) {
    ClusterMap map = directory.getMap();
    if (map == null) {
      reply.onFailure("node " + directory.getSelf().name() + " has no cluster map");
      return;
    }
    StandbyHolder holder = addHolder(request.readIndex(map.getSites().size()), false);
    reply.onSuccess(
        new WireWriter()
            .writeBoolean(
                holder.prepareCopy(
                    request.readVarLong(),
                    request.readList(MapCodec::readNode),
                    request.readVarLong())));
  }

  private String describeSlowDisk() {
    return "the disk of node " + directory.getSelf().name() + " is slow or stalled";
  }

  private StandbyReport createEmptyReport() {
    return new StandbyReport(directory.getSelf(), null, List.of(), 0, 0, true, 0);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void handleVerify(WireReader request, ControlCallback reply) {

    StandbyHolder holder = holdersBySite.get(request.readVarInt());
    CompletableFuture<StandbyReport> result =
        holder == null
            ? CompletableFuture.completedFuture(createEmptyReport())
            : holder.verifyCopy();
    failIfDiskStalls(result);
    result.whenComplete((report, failure) -> {
      if (failure == null) {
        reply.onSuccess(report.write(new WireWriter()));
      } else {
        reply.onFailure(String.valueOf(failure.getMessage()));
      }
    });
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void failIfDiskStalls(CompletableFuture<?> result) {
    if (store.backlog.isStalled()) {
      result.completeExceptionally(new AdminException(describeSlowDisk()));
    } else if (!result.isDone()) {
      admin.waitForDuration(STALL_CHECK_INTERVAL_NS).thenRun(() -> failIfDiskStalls(result));
    }
  }

  /**
   * Returns the lag of each copy that this node must keep, by the name of its site. It is {@link
   * Long#MAX_VALUE} without a usable copy.
   */
  public Map<String, Long> listLagsMs() {
    Map<String, Long> lagsMs = new TreeMap<>();
    holdersBySite.forEach((siteIndex, holder) ->
        holder
            .findLagMs()
            .ifPresent(lagMs ->
                lagsMs.put(
                    Objects.requireNonNull(directory.getMap()).getSites().get(siteIndex).name(),
                    lagMs)));
    return lagsMs;
  }

  /**
   * Returns the nodes that answer {@code admin} and may be running {@code site}. An empty node at
   * such an address is not.
   */
  public static CompletableFuture<List<String>> probeSite(
      AdminClient admin, ClusterMap map, SiteMap site) {
    return AdminClient.collectResults(site.nodes(), node -> admin.getStatus(node.endpoint()))
        .thenApply(statuses ->
            statuses.stream()
                .filter(status -> status.mapVersions().clusterId() == map.getSettings().clusterId())
                .filter(status ->
                    !site.isHosted()
                        || site.listGroups().stream()
                            .anyMatch(group -> status.findCurrentReplica(site, group.id()) != null))
                .map(status -> status.node().name())
                .toList());
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void handleProbe(WireReader request, ControlCallback reply) {
    ClusterMap map = directory.getMap();
    if (map == null) {
      reply.onFailure("node " + directory.getSelf().name() + " has no cluster map");
      return;
    }
    probeSite(admin, map, map.getSites().get(request.readIndex(map.getSites().size())))
        .thenAccept(
            names -> reply.onSuccess(new WireWriter().writeList(names, WireWriter::writeString)));
  }

  private void addAssignedHolders() {
    ClusterMap map = Objects.requireNonNull(directory.getMap());
    for (SiteMap site : map.getSites()) {
      if (StandbyLayout.listCandidates(map, site).stream()
          .anyMatch(node -> node.name().equals(directory.getSelf().name()))) {
        addHolder(site.getIndex(), false);
      }
    }
  }

  private StandbyHolder addHolder(int siteIndex, boolean hasFile) {
    return holdersBySite.computeIfAbsent(
        siteIndex,
        _ -> new StandbyHolder(disk, directory, admin, store, history, siteIndex, hasFile));
  }
}
