package io.tieline.engine.history;

import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.raft.Replica;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.disk.Disk;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Segment;
import io.tieline.store.SegmentName;
import io.tieline.store.file.SegmentFetcher;
import io.tieline.store.file.SegmentFiles;
import io.tieline.store.file.SegmentReceiver;
import io.tieline.store.file.SegmentScrubber;
import io.tieline.store.file.SegmentServer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The history of one node: its segment files, the histories of its replicas, and their control
 * methods.
 */
public final class HistoryService {
  /**
   * The request is a node's name and a list of its segments. The reply comes once this node has
   * durable copies.
   */
  static final String COPY_METHOD = "history.copy";

  /**
   * The request is a partition id, and a list of voters' names and limits. The reply is the missing
   * bytes, a cutoff for each kind, the limit, whether the files use the reserved space, and whether
   * the log is being reclaimed.
   */
  static final String STATUS_METHOD = "history.status";

  private static final int RECENT_PERIOD_MS = 15 * 60_000;
  private static final int HEAP_PER_KEY_CACHE_BYTE = 12;

  final EventLoop loop;
  final AdminClient admin;
  final HistoryLease.Table leases;
  final String nodeName;
  final LookupQueue lookupQueue = new LookupQueue();
  final ListingQueue listingQueue;
  final KeyCache keyCache;

  /** The nodes that failed to copy a segment in time. No edit waits for them beyond a majority. */
  final Set<String> lateNodes = new HashSet<>();

  long resealCount;
  long nextHistoryId;

  private final ControlClient client;
  private final Supplier<@Nullable ClusterMap> mapSupplier;
  private final SegmentFiles files;
  private final SegmentFetcher fetcher;
  private final SegmentScrubber scrubber;
  private final Map<Integer, PartitionHistory> histories = new TreeMap<>();

  private final SegmentOfferer offerer;
  private final HistoryQuotas quotas;

  public HistoryService(
      EventLoop loop,
      Disk disk,
      ControlClient client,
      String nodeName,
      Supplier<@Nullable ClusterMap> mapSupplier) {
    this.loop = loop;
    listingQueue = new ListingQueue(loop);
    this.client = client;
    this.nodeName = nodeName;
    this.mapSupplier = mapSupplier;

    admin = new AdminClient(loop, client, 0);
    files = new SegmentFiles(loop, disk);
    keyCache = new KeyCache(loop.getMaxHeapBytes() / HEAP_PER_KEY_CACHE_BYTE);
    fetcher = new SegmentFetcher(loop, client, files);
    scrubber = new SegmentScrubber(loop, files);
    leases = new HistoryLease.Table(loop);
    offerer = new SegmentOfferer(this, mapSupplier);
    files.getInventory().addRetainer(this::needsFile);
    quotas = new HistoryQuotas(this, histories);
    // A backup captures its partitions again if it misses a file, so a lease yields to the limit.
    files
        .getInventory()
        .addRetainer(name -> leases.needsFile(name) && !files.getInventory().exceedsLimit());
  }

  public SegmentFiles getFiles() {
    return files;
  }

  public HistoryQuotas getQuotas() {
    return quotas;
  }

  public SegmentFetcher getFetcher() {
    return fetcher;
  }

  public HistoryStatistics getStatistics() {
    return HistoryStatistics.collect(histories.values());
  }

  /**
   * Returns how many segments this node has sealed again, because it had no copy of the owner's.
   */
  public long getResealCount() {
    return resealCount;
  }

  /** Creates the history of a new replica. */
  public PartitionHistory createHistory(Replica replica, PartitionHistory.Host host) {
    PartitionHistory history = new PartitionHistory(this, replica, host);
    histories.put(replica.getGroupId(), history);
    return history;
  }

  void removeHistory(int partitionId, PartitionHistory history) {
    histories.remove(partitionId, history);
  }

  public void registerControlMethods(ControlServer server) {
    SegmentServer.registerMethods(server, files, scrubber);
    HistoryAudit.registerMethods(server, this);
    HistoryCapacity.registerMethods(server, this);
    server.register(HistoryQuotas.RETAIN_METHOD, Role.NODE, quotas::handleRetain);
    server.register(
        SegmentReceiver.UPLOAD_METHOD, Role.ADMIN, new SegmentReceiver(loop, files)::handleUpload);
    server.register(HistoryLease.METHOD, Role.ADMIN, leases::handleRequest);
    server.register(
        MissingSegments.METHOD,
        Role.ADMIN,
        (request, reply) -> MissingSegments.handleRequest(this, request, reply));
    HistoryExporter exporter = new HistoryExporter(this);
    server.register(HistoryExporter.EXTRACT_METHOD, Role.NODE, exporter::handleExtract);
    server.register(HistoryExporter.LOSSES_METHOD, Role.NODE, exporter::handleLosses);
    server.register(
        COPY_METHOD,
        Role.NODE,
        (request, reply) ->
            copySegments(
                findEndpoints(List.of(request.readString())),
                request.readList(Segment::read),
                reply));
    server.register(
        STATUS_METHOD,
        Role.NODE,
        (request, reply) -> {
          int partitionId = request.readVarInt();
          request
              .readList(input -> Map.entry(input.readString(), input.readVarLong()))
              .forEach(limit -> quotas.recordLimit(limit.getKey(), limit.getValue()));
          PartitionHistory history = histories.get(partitionId);
          if (history == null || !history.isCurrent()) {
            reply.onFailure("this node has no current replica of partition " + partitionId);
          } else {
            reply.onSuccess(
                new WireWriter()
                    .writeVarLong(history.countMissingBytes())
                    .writeList(
                        List.of(Segment.Kind.values()),
                        (output, kind) ->
                            output.writeSignedVarLong(quotas.getReplicaQuota().getCutoffMs(kind)))
                    .writeVarLong(files.getInventory().getLimitBytes())
                    .writeBoolean(files.getInventory().usesReservedSpace())
                    .writeBoolean(history.isReplicaReclaimingLog()));
          }
        });
  }

  private void copySegments(List<Endpoint> sources, List<Segment> segments, ControlCallback reply) {
    if (segments.isEmpty()) {
      reply.onSuccess(new WireWriter(0));
      return;
    }
    Segment segment = segments.getFirst();
    fetcher.fetchSegment(
        segment,
        () -> sources,
        true,
        result -> {
          if (result.fetched()) {
            files.getInventory().pinFile(segment.getName());
            copySegments(sources, segments.subList(1, segments.size()), reply);
          } else {
            reply.onFailure("cannot copy " + segment.getFileName() + " from " + sources);
          }
        });
  }

  private boolean needsFile(SegmentName name) {
    PartitionHistory history = histories.get(name.groupId());
    if (history != null) {
      return history.needsFile(name);
    }
    return offerer.needsFile(name) || listAssignedNodes(name.groupId()).contains(nodeName);
  }

  @Nullable PartitionHistory findHistory(int partitionId) {
    return histories.get(partitionId);
  }

  /** See {@link AdminClient#runAtOwner}. */
  <T> CompletableFuture<T> runAtOwner(
      int partitionId, Function<Endpoint, CompletableFuture<T>> request) {
    ClusterMap map = mapSupplier.get();
    PartitionInfo partition = map == null ? null : map.findPartition(partitionId);
    return map == null || partition == null
        ? CompletableFuture.failedFuture(
            new AdminException("the map lacks partition " + partitionId))
        : admin.runAtOwner(map, partition, owner -> request.apply(owner.endpoint()));
  }

  /**
   * Returns the length of the recent history, which every transfer copies first and at full speed.
   */
  public long getRecentPeriodMs() {
    return loop.varyConstant(RECENT_PERIOD_MS, 1_000, 10_000);
  }

  long getRecentFromMs() {
    return loop.getWallClockMs() - getRecentPeriodMs();
  }

  int getReplicaCount() {
    return histories.size();
  }

  long getRetentionMs() {
    ClusterMap map = mapSupplier.get();
    return map == null ? ClusterSettings.DEFAULT_RETENTION_MS : map.getRetentionMs();
  }

  List<String> listOtherVoters(Replica replica) {
    return replica.getVoters().stream().filter(voter -> !voter.equals(nodeName)).toList();
  }

  /**
   * Returns the nodes that may have a partition's files. The leader is first, as it is known to
   * run.
   */
  List<Endpoint> listSources(Replica replica, Collection<String> offeringNodes) {
    List<String> names = new ArrayList<>(List.of(replica.getLeaderName()));
    names.addAll(replica.getVoters());
    names.addAll(listAssignedNodes(replica.getGroupId()));
    names.removeIf(nodeName::equals);
    names.sort(Comparator.comparing(lateNodes::contains));
    names.addAll(offeringNodes);
    return findEndpoints(names).stream().distinct().toList();
  }

  /** Returns the nodes to which {@code map} assigns a partition; none if it lacks the partition. */
  public static List<Endpoint> listReplicaEndpoints(ClusterMap map, int partitionId) {
    PartitionInfo partition = map.findPartition(partitionId);
    return partition == null
        ? List.of()
        : partition.replicas().stream()
            .map(map::findNode)
            .filter(Objects::nonNull)
            .map(NodeInfo::endpoint)
            .toList();
  }

  List<String> listAssignedNodes(int partitionId) {
    ClusterMap map = mapSupplier.get();
    PartitionInfo partition = map == null ? null : map.findPartition(partitionId);
    return partition == null ? List.of() : partition.replicas();
  }

  private List<Endpoint> findEndpoints(List<String> nodeNames) {
    ClusterMap map = mapSupplier.get();
    return map == null
        ? List.of()
        : nodeNames.stream()
            .map(map::findNode)
            .filter(Objects::nonNull)
            .map(NodeInfo::endpoint)
            .toList();
  }

  /** {@code callback} runs later, also if the map lacks the node. */
  void callNode(
      String name, String method, WireWriter request, long timeoutNs, ControlCallback callback) {
    List<Endpoint> endpoints = findEndpoints(List.of(name));
    if (endpoints.isEmpty()) {
      runLater(0, () -> callback.onFailure("the map has no node " + name));
    } else {
      client.call(endpoints.getFirst(), method, request, timeoutNs, callback);
    }
  }

  void runLater(long delayNs, Runnable task) {
    loop.createTimer(task).scheduleBy(loop.getNowNs() + delayNs);
  }
}
