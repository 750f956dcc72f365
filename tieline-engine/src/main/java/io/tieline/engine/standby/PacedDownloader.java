package io.tieline.engine.standby;

import io.tieline.engine.standby.CheckpointClient.LocatedCopy;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.CheckpointInfo;
import io.tieline.protocol.admin.SiteCopy;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;

/**
 * Downloads copies into files, and yields to other traffic. Each lane has one chunk in flight, and
 * a large checkpoint one for each lane that it would fill, so the chunk size sets both the rate and
 * how long a chunk can delay other frames or syncs. As in LEDBAT, it grows while round trips stay
 * close to the lowest one, and shrinks when they do not.
 */
final class PacedDownloader {
  /** A larger site is copied in several lanes, so that its lag does not grow with its size. */
  static final int PARTITIONS_PER_LANE = 12;

  private static final int BYTES_PER_LANE = 8 << 20;
  private static final int MIN_CHUNK_BYTES = 16 << 10;
  private static final int MAX_CHUNK_BYTES = 256 << 10;
  private static final long TARGET_QUEUE_DELAY_NS = 25_000_000;

  /** A full link delays every chunk, and a busy event loop only some. */
  private static final int CONGESTED_CHUNK_COUNT = 4;

  /** Keeps a copy within the site from writing at the disk's full speed. */
  private static final long MIN_CHUNK_INTERVAL_NS = 30_000_000;

  private final AdminClient admin;
  private final EventLoop loop;
  private final CheckpointClient client;
  private final CheckpointStore store;
  private int chunkBytes = MIN_CHUNK_BYTES;
  private long baseRoundTripNs;
  private int lateChunkCount;

  PacedDownloader(AdminClient admin, CheckpointClient client, CheckpointStore store) {
    this.admin = admin;
    this.client = client;
    this.store = store;
    loop = admin.getLoop();
  }

  /** Completes once {@code checkpoints}, which are among those of {@code located}, are durable. */
  CompletableFuture<Boolean> downloadCheckpoints(
      LocatedCopy located, List<CheckpointInfo> checkpoints) {
    if (checkpoints.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    SiteCopy copy = located.copy();
    int laneCount =
        (int)
            Math.max(
                Math.ceilDiv(copy.countBytes(), BYTES_PER_LANE),
                Math.ceilDiv(checkpoints.size(), PARTITIONS_PER_LANE));
    long startNs = loop.getNowNs();
    // An empty chunk measures the round trip again, since the route may have changed.
    return client
        .readChunk(
            located.getEndpoint(checkpoints.getFirst()),
            checkpoints.getFirst().getFileIdIn(copy.id()),
            checkpoints.getFirst().groupId(),
            0,
            0)
        .thenCompose(ignored -> {
          baseRoundTripNs = loop.getNowNs() - startNs;
          return AdminClient.runInLanes(
              checkpoints.iterator(),
              laneCount,
              checkpoint -> downloadChunks(located, checkpoint, 0, new CRC32C()));
        })
        .whenComplete(
            (result, failure) -> chunkBytes = failure == null ? chunkBytes : MIN_CHUNK_BYTES);
  }

  private CompletableFuture<Boolean> downloadChunks(
      LocatedCopy located, CheckpointInfo checkpoint, int offset, CRC32C checksum) {
    Endpoint source = located.getEndpoint(checkpoint);
    if (offset == checkpoint.length()) {
      CheckpointClient.verifyChecksum(source, checkpoint, (int) checksum.getValue());
      return CompletableFuture.completedFuture(true);
    }
    long copyId = checkpoint.getFileIdIn(located.copy().id());
    long startNs = loop.getNowNs();
    int length = chunkBytes;
    List<Integer> offsets =
        LongStream.range(0, Math.ceilDiv(checkpoint.length(), BYTES_PER_LANE))
            .map(index -> offset + index * length)
            .filter(start -> start < checkpoint.length())
            .mapToObj(Math::toIntExact)
            .toList();
    return AdminClient.runForEach(
            offsets,
            start ->
                client.readChunk(
                    source,
                    copyId,
                    checkpoint.groupId(),
                    start,
                    Math.min(length, checkpoint.length() - start)))
        .thenCompose(chunks -> {
          long roundTripNs = loop.getNowNs() - startNs;
          adaptChunkSize(chunks.getFirst().length, roundTripNs);
          chunks.forEach(checksum::update);
          return AdminClient.runForEach(
                  offsets,
                  start ->
                      store.writeFile(
                          copyId,
                          checkpoint.groupId(),
                          start,
                          chunks.get((start - offset) / length)))
              .thenCombine(
                  admin
                      .waitForDuration(MIN_CHUNK_INTERVAL_NS - roundTripNs)
                      .thenCompose(ignored ->
                          downloadChunks(
                              located,
                              checkpoint,
                              offsets.getLast() + chunks.getLast().length,
                              checksum)),
                  (written, rest) -> true);
        });
  }

  private void adaptChunkSize(int length, long roundTripNs) {
    baseRoundTripNs = Math.min(baseRoundTripNs, roundTripNs);
    if (roundTripNs - baseRoundTripNs <= TARGET_QUEUE_DELAY_NS) {
      lateChunkCount = 0;
      chunkBytes = Math.clamp(length * 3L / 2, chunkBytes, MAX_CHUNK_BYTES);
    } else if (++lateChunkCount == CONGESTED_CHUNK_COUNT) {
      lateChunkCount = 0;
      chunkBytes = Math.max(MIN_CHUNK_BYTES, chunkBytes / 2);
    }
  }
}
