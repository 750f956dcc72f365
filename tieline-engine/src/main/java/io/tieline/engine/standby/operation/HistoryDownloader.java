package io.tieline.engine.standby.operation;

import io.tieline.engine.history.HistoryService;
import io.tieline.engine.history.MissingSegments;
import io.tieline.engine.history.RemoteSegment;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.store.Segment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** Streams the segments that a backup's checkpoints list into its storage. */
public final class HistoryDownloader {
  private static final int LANE_COUNT = 8;
  private static final int PARALLEL_CHUNK_COUNT = 4;

  private final AdminClient admin;
  private final ClusterMap map;
  private final Backup.Storage storage;

  public HistoryDownloader(AdminClient admin, ClusterMap map, Backup.Storage storage) {
    this.admin = admin;
    this.map = map;
    this.storage = storage;
  }

  /**
   * Returns those of {@code segments} that are written. One is omitted only if every replica
   * answers that it lacks the file, as after a merge or an expiry. The oldest therefore go first.
   */
  public CompletableFuture<List<Segment>> downloadSegments(List<Segment> segments) {
    List<Segment> written = new ArrayList<>();
    return AdminClient.runInLanes(
            segments.stream()
                .filter(segment -> !segment.lost())
                .sorted(Comparator.comparingLong(Segment::maxSavedMs))
                .iterator(),
            LANE_COUNT,
            segment ->
                admin
                    .retryStep(
                        "copy " + segment.getFileName(),
                        attempt -> downloadSegment(segment, attempt))
                    .thenApply(found -> found && written.add(segment)))
        .thenApply(ignored -> written);
  }

  private CompletableFuture<Boolean> downloadSegment(Segment segment, int attempt) {
    List<Endpoint> sources =
        new ArrayList<>(HistoryService.listReplicaEndpoints(map, segment.groupId()));
    // The replicas share the reads, and the next attempt starts with another copy.
    Collections.rotate(sources, (short) segment.id() + attempt);
    RemoteSegment remote = new RemoteSegment(admin, segment, sources);
    return downloadChunks(segment, remote, 0, new CRC32C())
        .exceptionallyCompose(failure ->
            remote.isAbsent()
                ? checkAbsence(segment, sources)
                : CompletableFuture.failedFuture(failure));
  }

  /** Fails while the owner still expects the file, as it does after a takeover or a move. */
  private CompletableFuture<Boolean> checkAbsence(Segment segment, List<Endpoint> sources) {
    return MissingSegments.collectReports(admin, map, segment.groupId(), "")
        .thenCompose(reports -> {
          MissingSegments owner = MissingSegments.getLeader(reports, segment.groupId());
          if (owner.byteCount() > 0 && owner.ids().contains(segment.id())) {
            throw new AdminException(
                "partition "
                    + segment.groupId()
                    + " is still fetching "
                    + owner.byteCount()
                    + " bytes of stored readings");
          }
          // The file may have arrived before that report.
          RemoteSegment remote = new RemoteSegment(admin, segment, sources);
          return downloadChunks(segment, remote, 0, new CRC32C())
              .exceptionallyCompose(failure ->
                  remote.isAbsent()
                      ? CompletableFuture.completedFuture(false)
                      : CompletableFuture.failedFuture(failure));
        });
  }

  private CompletableFuture<Boolean> downloadChunks(
      Segment segment, RemoteSegment remote, int offset, CRC32C checksum) {
    if (offset == segment.byteCount()) {
      return (int) checksum.getValue() == segment.checksum()
          ? CompletableFuture.completedFuture(true)
          : CompletableFuture.failedFuture(remote.reportCorruption());
    }
    return AdminClient.runForEach(
            IntStream.iterate(
                    offset,
                    start -> start < segment.byteCount(),
                    start -> start + Backup.CHUNK_BYTES)
                .limit(PARALLEL_CHUNK_COUNT)
                .boxed()
                .toList(),
            start ->
                remote.readChunk(start, Math.min(Backup.CHUNK_BYTES, segment.byteCount() - start)))
        .thenCompose(chunks -> {
          int endOffset = offset;
          for (byte[] chunk : chunks) {
            checksum.update(chunk);
            storage.writeChunk(
                segment.getFileName(),
                endOffset,
                chunk,
                endOffset + chunk.length == segment.byteCount());
            endOffset += chunk.length;
          }
          return downloadChunks(segment, remote, endOffset, checksum);
        });
  }
}
