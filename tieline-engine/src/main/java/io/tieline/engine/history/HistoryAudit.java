package io.tieline.engine.history;

import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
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
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Compares the owners' catalogs with the files that a site's nodes have. */
public final class HistoryAudit {
  /** The request is a partition id and its site's epoch. Only the owner answers, with a report. */
  private static final String OWNER_METHOD = "history.audit";

  /** The request is a list of segments. The reply is the ids of those that the node has. */
  private static final String FIND_METHOD = "history.find";

  private static final int LANE_COUNT = 16;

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

  /** Returns the ids of those of {@code segments} of which {@code node} has an intact copy. */
  public static CompletableFuture<Set<Long>> findSegmentIds(
      AdminClient admin, Endpoint node, List<Segment> segments) {
    return admin.call(
        node,
        FIND_METHOD,
        new WireWriter().writeList(segments, (output, segment) -> segment.write(output)),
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
    server.register(
        FIND_METHOD,
        Role.ADMIN,
        (request, reply) -> {
          List<Segment> segments = request.readList(Segment::read);
          files.probeFiles(
              segments,
              () -> reply.onSuccess(writeIds(new WireWriter(), segments, files::hasFile)));
        });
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
