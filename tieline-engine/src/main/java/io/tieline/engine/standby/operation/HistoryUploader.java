package io.tieline.engine.standby.operation;

import io.tieline.engine.history.HistoryLease;
import io.tieline.engine.history.MissingSegments;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Segment;
import io.tieline.store.file.SegmentReceiver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives the running partitions of a restore or a takeover the segments of their backup, newest
 * first. It sends each owner what that lacks, and then each reachable follower what that has not
 * fetched, so no single disk holds the result. Repeating it finishes an interrupted run. Until then
 * a reading whose identity depends on a missing segment gets {@code retry}.
 */
final class HistoryUploader {
  /** The segments that one partition gets before the others have their turn. */
  private static final int SEGMENTS_PER_ROUND = 8;

  private static final int LANE_COUNT = 16;

  private record Delivery(Endpoint node, long segmentId) {}

  private final AdminClient admin;
  private final Backup backup;
  private final ClusterMap map;
  private final Map<Long, Segment> segmentsById = new HashMap<>();

  /** A node without room for a segment evicts it, and lacks it again. */
  private final Set<Delivery> deliveries = new HashSet<>();

  HistoryUploader(AdminClient admin, Backup backup, ClusterMap map) {
    this.admin = admin;
    this.backup = backup;
    this.map = map;
    backup.segments().forEach(segment -> segmentsById.put(segment.id(), segment));
  }

  /** Returns whether a partition of {@code sites} has lacked a segment. */
  CompletableFuture<Boolean> uploadSegments(List<SiteMap> sites) {
    Set<Integer> groupIds =
        backup.segments().stream().map(Segment::groupId).collect(Collectors.toSet());
    List<Integer> partitionIds =
        sites.stream()
            .flatMap(site -> site.partitions().stream())
            .map(PartitionInfo::id)
            .filter(groupIds::contains)
            .toList();
    HistoryLease lease = HistoryLease.createForUpload(admin, map, partitionIds);
    lease.renewLease();
    return runRounds(partitionIds).whenComplete((result, failure) -> lease.close());
  }

  private CompletableFuture<Boolean> runRounds(List<Integer> partitionIds) {
    if (partitionIds.isEmpty()) {
      return CompletableFuture.completedFuture(!deliveries.isEmpty());
    }
    List<Integer> unfinishedIds = new ArrayList<>();
    return AdminClient.runInLanes(
            partitionIds.iterator(),
            LANE_COUNT,
            id ->
                admin
                    .retryStep(
                        "upload the stored readings of partition "
                            + id
                            + ", which is running; repeat the command",
                        attempt -> runRound(id))
                    .thenApply(uploaded -> uploaded && unfinishedIds.add(id)))
        .thenCompose(ignored -> runRounds(unfinishedIds));
  }

  private CompletableFuture<Boolean> runRound(int partitionId) {
    return MissingSegments.collectReports(admin, map, partitionId, "")
        .thenCompose(reports -> {
          MissingSegments owner = MissingSegments.getLeader(reports, partitionId);
          MissingSegments target =
              Stream.concat(Stream.of(owner), reports.stream())
                  .filter(report -> !listDueSegments(report).isEmpty())
                  .findFirst()
                  .orElse(owner);
          List<Segment> segments = listDueSegments(target);
          return AdminClient.runInLanes(
                  segments.iterator(),
                  2,
                  segment ->
                      uploadChunks(
                          target.node(), admin.getLoop().getRandom().nextLong(), segment, 0))
              .thenApply(ignored -> !segments.isEmpty());
        });
  }

  private List<Segment> listDueSegments(MissingSegments report) {
    return report.ids().stream()
        .filter(id -> !deliveries.contains(new Delivery(report.node(), id)))
        .map(segmentsById::get)
        .filter(Objects::nonNull)
        .limit(SEGMENTS_PER_ROUND)
        .toList();
  }

  private CompletableFuture<Boolean> uploadChunks(
      Endpoint node, long uploadId, Segment segment, int offset) {
    if (offset >= segment.byteCount()) {
      return CompletableFuture.completedFuture(deliveries.add(new Delivery(node, segment.id())));
    }
    return admin
        .call(
            node,
            SegmentReceiver.UPLOAD_METHOD,
            segment
                .write(new WireWriter().writeLong(uploadId))
                .writeVarLong(offset)
                .writeBytes(backup.readChunk(segment, offset)))
        .thenCompose(ignored -> uploadChunks(node, uploadId, segment, offset + Backup.CHUNK_BYTES));
  }
}
