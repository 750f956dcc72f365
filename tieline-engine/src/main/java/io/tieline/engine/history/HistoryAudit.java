package io.tieline.engine.history;

import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Segment;
import io.tieline.store.file.SegmentFiles;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** Compares the owners' catalogs with the files that a site's nodes have. */
public final class HistoryAudit {
  /** The request is a partition id and its site's epoch. Only the owner answers, with a report. */
  private static final String OWNER_METHOD = "history.audit";

  /** The request is a list of segments. The reply is the ids of those that the node has. */
  private static final String FIND_METHOD = "history.find";

  /** The same, but the node first verifies the checksums of its files. */
  private static final String VERIFY_METHOD = "history.find-verified";

  private static final int LANE_COUNT = 16;
  private static final long POLL_INTERVAL_NS = 1_000_000_000;

  /** Twice the time after which an owner logs a segment as lost. */
  private static final long LOSS_WAIT_NS = 40_000_000_000L;

  /** One request verifies this much, or one larger segment. */
  private static final int MAX_VERIFIED_BYTES = 32 << 20;

  /**
   * @param absentSegments the listed segments that the owner lacks, even if it has no room for them
   * @param acknowledgedIds those of them that are lost, and whose loss an operator has acknowledged
   */
  public record OwnerReport(List<Segment> absentSegments, List<Long> acknowledgedIds) {
    private List<Segment> listUnacknowledgedSegments() {
      return absentSegments.stream()
          .filter(segment -> !acknowledgedIds.contains(segment.id()))
          .toList();
    }
  }

  private final AdminClient admin;
  private final ClusterMap map;

  public HistoryAudit(AdminClient admin, ClusterMap map) {
    this.admin = admin;
    this.map = map;
  }

  /**
   * Returns the segments that the partitions of {@code sites} list, and that no reachable node of
   * their host sites has. It omits acknowledged losses.
   */
  public CompletableFuture<List<Segment>> findMissingSegments(List<SiteMap> sites) {
    List<Segment> missingSegments = new ArrayList<>();
    return AdminClient.runInLanes(
            sites.stream().flatMap(site -> site.partitions().stream()).iterator(),
            LANE_COUNT,
            partition -> auditPartition(partition).thenApply(missingSegments::addAll))
        .thenApply(ignored -> missingSegments);
  }

  /**
   * Returns {@code segments} without those whose loss their owners list as acknowledged. A restored
   * partition has its checkpoint's acknowledgements, which a manifest before version 4 omits.
   */
  public CompletableFuture<List<Segment>> omitAcknowledgedLosses(List<Segment> segments) {
    List<Segment> remainingSegments = new ArrayList<>(segments);
    return AdminClient.runInLanes(
            segments.stream().filter(Segment::lost).map(Segment::groupId).distinct().iterator(),
            LANE_COUNT,
            partitionId ->
                readOwnerReport(partitionId)
                    .thenApply(report ->
                        remainingSegments.removeIf(
                            segment -> report.acknowledgedIds().contains(segment.id()))))
        .thenApply(ignored -> remainingSegments);
  }

  /**
   * Waits until the owners have logged each missing segment of {@code site} as lost, since only
   * such a loss can be acknowledged. Returns false after a timeout, as while a replica is down.
   */
  public CompletableFuture<Boolean> waitUntilLossesAreLogged(SiteMap site) {
    return pollLosses(site, admin.getLoop().getNowNs() + LOSS_WAIT_NS);
  }

  private CompletableFuture<Boolean> pollLosses(SiteMap site, long deadlineNs) {
    return findMissingSegments(List.of(site))
        .thenCompose(segments -> {
          boolean logged = segments.stream().allMatch(Segment::lost);
          return logged || admin.getLoop().getNowNs() >= deadlineNs
              ? CompletableFuture.completedFuture(logged)
              : admin
                  .waitForDuration(POLL_INTERVAL_NS)
                  .thenCompose(ignored -> pollLosses(site, deadlineNs));
        });
  }

  private CompletableFuture<List<Segment>> auditPartition(PartitionInfo partition) {
    return readOwnerReport(partition.id())
        .thenCompose(report -> omitFoundSegments(partition, report.listUnacknowledgedSegments()))
        .thenCompose(segments ->
            segments.isEmpty()
                ? CompletableFuture.completedFuture(segments)
                // A segment may have reached the owner, or been merged, since its first report.
                : readOwnerReport(partition.id())
                    .thenApply(report ->
                        report.listUnacknowledgedSegments().stream()
                            .filter(absent ->
                                segments.stream().anyMatch(segment -> segment.id() == absent.id()))
                            .toList()));
  }

  private CompletableFuture<List<Segment>> omitFoundSegments(
      PartitionInfo partition, List<Segment> segments) {
    if (segments.isEmpty()) {
      return CompletableFuture.completedFuture(segments);
    }
    return AdminClient.collectResults(
            map.getHomeSite(partition.id()).nodes(),
            node -> findSegmentIds(admin, node.endpoint(), segments))
        .thenApply(replies ->
            segments.stream()
                .filter(segment -> replies.stream().noneMatch(ids -> ids.contains(segment.id())))
                .toList());
  }

  /**
   * Makes the nodes of {@code site} read their copies of each listed segment until one is intact,
   * so that {@link #findMissingSegments} takes no corrupt file for a copy.
   */
  public CompletableFuture<Boolean> verifySegments(SiteMap site) {
    return AdminClient.runInLanes(
        site.partitions().iterator(),
        LANE_COUNT,
        partition ->
            // The report shows that a replica has the catalog.
            readOwnerReport(partition.id())
                .thenCompose(ignored ->
                    AdminClient.collectResults(
                        site.nodes(),
                        node -> HistoryCapacity.readCatalog(admin, node, partition.id())))
                .thenCompose(catalogs -> {
                  Set<Segment> segments = new LinkedHashSet<>();
                  catalogs.forEach(catalog -> segments.addAll(catalog.segments()));
                  return verifyAtNodes(site.nodes(), segments);
                }));
  }

  private CompletableFuture<Boolean> verifyAtNodes(List<NodeInfo> nodes, Set<Segment> segments) {
    return AdminClient.collectResults(
            nodes,
            node ->
                findSegmentIds(admin, node.endpoint(), List.copyOf(segments))
                    .thenApply(ids -> Map.entry(node.endpoint(), ids)))
        .thenCompose(idsByNode ->
            AdminClient.runInLanes(
                idsByNode.iterator(),
                1,
                entry -> omitVerifiedSegments(entry.getKey(), entry.getValue(), segments)));
  }

  /**
   * Removes those of {@code segments} that are among {@code ids} and intact on {@code node}. A node
   * that stops answering verifies no further ones.
   */
  private CompletableFuture<Boolean> omitVerifiedSegments(
      Endpoint node, Set<Long> ids, Set<Segment> segments) {
    List<List<Segment>> batches = new ArrayList<>();
    long batchBytes = 0;
    for (Segment segment : segments.stream().filter(item -> ids.contains(item.id())).toList()) {
      if (batches.isEmpty() || batchBytes + segment.byteCount() > MAX_VERIFIED_BYTES) {
        batches.add(new ArrayList<>());
        batchBytes = 0;
      }
      batches.getLast().add(segment);
      batchBytes += segment.byteCount();
    }
    return AdminClient.runInLanes(
            batches.iterator(),
            1,
            batch ->
                admin
                    .retryStep(
                        "verify the segments of " + node,
                        attempt ->
                            requestSegmentIds(
                                admin, node, VERIFY_METHOD, batch, MAX_VERIFIED_BYTES))
                    .thenApply(intactIds ->
                        segments.removeIf(segment -> intactIds.contains(segment.id()))))
        .exceptionally(failure -> false);
  }

  /** Returns the ids of those of {@code segments} that {@code node} has, and takes for intact. */
  public static CompletableFuture<Set<Long>> findSegmentIds(
      AdminClient admin, Endpoint node, List<Segment> segments) {
    return requestSegmentIds(admin, node, FIND_METHOD, segments, 0);
  }

  /** The timeout allows for a transfer of {@code readBytes}. */
  private static CompletableFuture<Set<Long>> requestSegmentIds(
      AdminClient admin, Endpoint node, String method, List<Segment> segments, int readBytes) {
    return admin.call(
        node,
        method,
        new WireWriter().writeList(segments, (output, segment) -> segment.write(output)),
        readBytes,
        reply -> Set.copyOf(reply.readList(WireReader::readLong)));
  }

  /** Retries until the owner of {@code partitionId} has answered. */
  public CompletableFuture<OwnerReport> readOwnerReport(int partitionId) {
    WireWriter request =
        new WireWriter()
            .writeVarLong(partitionId)
            .writeVarLong(map.getHomeSite(partitionId).epoch().number());
    return admin.retryStep(
        "compare the files of partition " + partitionId + " with its catalog",
        attempt ->
            AdminClient.collectResults(
                    map.getHomeSite(partitionId).nodes().stream()
                        // The replicas may have moved since the map was read.
                        .filter(node ->
                            attempt > 0
                                || HistoryService.listReplicaEndpoints(map, partitionId)
                                    .contains(node.endpoint()))
                        .toList(),
                    node ->
                        admin.call(
                            node.endpoint(),
                            OWNER_METHOD,
                            request,
                            reply ->
                                new OwnerReport(
                                    reply.readList(Segment::read),
                                    reply.readList(WireReader::readLong))))
                .thenApply(reports ->
                    reports.stream()
                        .findFirst()
                        .orElseThrow(() -> new AdminException("it has no reachable owner"))));
  }

  static void registerMethods(ControlServer server, HistoryService service) {
    SegmentFiles files = service.getFiles();
    registerFindMethod(server, FIND_METHOD, files, files::probeFiles);
    registerFindMethod(server, VERIFY_METHOD, files, files::verifyFiles);
    server.register(
        OWNER_METHOD,
        Role.ADMIN,
        (request, reply) -> {
          int partitionId = request.readVarInt();
          PartitionHistory history = service.findHistory(partitionId);
          if (history == null
              || history.getEpoch() < request.readVarLong()
              || !history.isLeading()
              || !history.isCurrent()) {
            reply.onFailure("this node does not own partition " + partitionId);
            return;
          }
          files.probeFiles(
              history.getCommittedCatalog().segments(),
              () -> reply.onSuccess(encodeOwnerReport(history, files)));
        });
  }

  private static void registerFindMethod(
      ControlServer server,
      String method,
      SegmentFiles files,
      BiConsumer<List<Segment>, Runnable> fileCheck) {
    server.register(
        method,
        Role.ADMIN,
        (request, reply) -> {
          List<Segment> segments = request.readList(Segment::read);
          fileCheck.accept(
              segments,
              () -> reply.onSuccess(writeIds(new WireWriter(), segments, files::hasFile)));
        });
  }

  private static WireWriter encodeOwnerReport(PartitionHistory history, SegmentFiles files) {
    List<Segment> absent =
        history.getCommittedCatalog().segments().stream()
            .filter(segment -> segment.byteCount() > 0 && !files.hasFile(segment))
            .toList();
    return writeIds(
        new WireWriter().writeList(absent, (output, segment) -> segment.write(output)),
        absent,
        segment -> segment.lost() && history.getState().isLossFinal(segment));
  }

  private static WireWriter writeIds(
      WireWriter output, List<Segment> segments, Predicate<Segment> filter) {
    return output.writeList(
        segments.stream().filter(filter).map(Segment::id).toList(), WireWriter::writeLong);
  }
}
