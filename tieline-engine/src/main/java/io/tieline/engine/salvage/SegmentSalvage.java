package io.tieline.engine.salvage;

import io.tieline.engine.history.HistoryAudit;
import io.tieline.engine.history.HistoryService;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.disk.FileOperations;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Segment;
import io.tieline.store.file.SegmentReceiver;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Compares a partition's live catalog with its replicas' files, and uploads what they lack from the
 * salvaged files. Sending the readings would not suffice: their look-ups need that very segment.
 */
final class SegmentSalvage {
  private static final int CHUNK_BYTES = 512 << 10;

  private record Inventory(Endpoint node, Set<Long> segmentIds) {}

  /** Reads a part of a segment's file. It blocks. */
  @FunctionalInterface
  private interface ChunkReader {
    byte[] readChunk(FileOperations files, int offset, int length);
  }

  private final AdminClient admin;
  private final PartitionClient partitions;
  private final FileExecutor executor;
  private final int partitionId;
  private final UnaryOperator<String> nameResolver;
  private final SegmentRebuilder rebuilder;
  private final List<Endpoint> replicas;
  private final Map<Long, Integer> copyCountsById = new HashMap<>();

  /**
   * @param storedSegments the catalog of the salvaged history
   * @param nameResolver gives the present name of a salvaged file from its original one
   */
  SegmentSalvage(
      SalvageTarget target,
      PartitionClient partitions,
      FileExecutor executor,
      int partitionId,
      List<Segment> storedSegments,
      UnaryOperator<String> nameResolver) {
    this.partitions = partitions;
    this.executor = executor;
    this.partitionId = partitionId;
    this.nameResolver = nameResolver;
    rebuilder = new SegmentRebuilder(storedSegments, nameResolver);
    admin = target.admin();
    replicas =
        HistoryService.listReplicaEndpoints(
            Objects.requireNonNull(target.directory().getMap()), partitionId);
  }

  /**
   * Returns the ids of the segments whose readings need not be sent: the owner lists them, and a
   * majority has them. That excludes a lost one, since a meter may have moved without its rows.
   */
  CompletableFuture<Set<Long>> restoreSegments() {
    return readCatalog()
        .exceptionally(failure -> List.of())
        .thenCompose(segments ->
            AdminClient.collectResults(
                    replicas,
                    node ->
                        HistoryAudit.findSegmentIds(admin, node, segments)
                            .thenApply(ids -> new Inventory(node, ids)))
                .thenCompose(inventories ->
                    AdminClient.runInLanes(
                        segments.reversed().iterator(),
                        2,
                        segment -> restoreSegment(segment, inventories)))
                .thenCompose(ignored -> waitUntilFound(segments))
                .thenApply(ignored ->
                    segments.stream()
                        .filter(segment -> !segment.lost() && isOnMajority(segment))
                        .map(Segment::id)
                        .collect(Collectors.toSet())));
  }

  private CompletableFuture<List<Segment>> readCatalog() {
    return partitions.callOwnerOnce(
        partitionId,
        SalvageService.SEGMENTS_METHOD,
        new WireWriter(0),
        reply -> reply.readList(Segment::read));
  }

  private boolean isOnMajority(Segment segment) {
    return 2 * copyCountsById.getOrDefault(segment.id(), 0) > replicas.size();
  }

  private CompletableFuture<?> restoreSegment(Segment segment, List<Inventory> inventories) {
    List<Endpoint> lackingNodes =
        inventories.stream()
            .filter(inventory -> !inventory.segmentIds().contains(segment.id()))
            .map(Inventory::node)
            .toList();
    copyCountsById.put(segment.id(), inventories.size() - lackingNodes.size());
    if (isOnMajority(segment)) {
      return CompletableFuture.completedFuture(true);
    }
    return executor
        .computeResult(files -> openFile(files, segment))
        .thenCompose(reader ->
            AdminClient.collectResults(
                lackingNodes,
                node ->
                    uploadChunks(node, admin.getLoop().getRandom().nextLong(), segment, reader, 0)
                        .thenApply(
                            ignored -> copyCountsById.merge(segment.id(), 1, Integer::sum))));
  }

  private ChunkReader openFile(FileOperations directory, Segment segment) {
    String name = nameResolver.apply(segment.getFileName());
    byte[] rebuilt =
        directory.getFileLength(name) == segment.byteCount()
            ? null
            : rebuilder.rebuildFile(directory, segment);
    if (rebuilt != null) {
      return (files, offset, length) -> Arrays.copyOfRange(rebuilt, offset, offset + length);
    }
    return (files, offset, length) -> {
      byte[] chunk = new byte[length];
      if (!files.readRange(name, offset, chunk, length)) {
        throw new AdminException("file " + name + " is missing");
      }
      return chunk;
    };
  }

  /** Fails if the salvaged files lack an intact copy. */
  private CompletableFuture<Boolean> uploadChunks(
      Endpoint node, long uploadId, Segment segment, ChunkReader reader, int offset) {
    if (offset == segment.byteCount()) {
      return CompletableFuture.completedFuture(true);
    }
    int length = Math.min(CHUNK_BYTES, segment.byteCount() - offset);
    return executor
        .computeResult(files -> reader.readChunk(files, offset, length))
        .thenCompose(chunk ->
            admin
                .call(
                    node,
                    SegmentReceiver.UPLOAD_METHOD,
                    segment
                        .write(new WireWriter().writeLong(uploadId))
                        .writeVarLong(offset)
                        .writeBytes(chunk))
                .thenCompose(
                    ignored -> uploadChunks(node, uploadId, segment, reader, offset + length)));
  }

  /** Until the owner has ended a loss, it would store the segment's readings a second time. */
  private CompletableFuture<Boolean> waitUntilFound(List<Segment> segments) {
    List<Segment> found =
        segments.stream().filter(segment -> segment.lost() && isOnMajority(segment)).toList();
    return found.isEmpty()
        ? CompletableFuture.completedFuture(true)
        : admin.retryStep(
            "end the loss of the uploaded segments of partition " + partitionId,
            attempt ->
                readCatalog()
                    .thenApply(listed -> {
                      if (found.stream().anyMatch(listed::contains)) {
                        throw new AdminException("its owner still lists one as lost");
                      }
                      return true;
                    }));
  }
}
