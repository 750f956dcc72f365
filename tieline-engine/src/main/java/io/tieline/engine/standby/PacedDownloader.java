package io.tieline.engine.standby;

import io.tieline.engine.history.RemoteSegment;
import io.tieline.engine.standby.CheckpointClient.LocatedCopy;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.CheckpointInfo;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Segment;
import io.tieline.store.file.SegmentFiles;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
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

  /** Segments follow the checkpoints, so more lanes keep a copy's duration short. */
  private static final int SEGMENT_BYTES_PER_LANE = 2 << 20;

  private static final int MAX_SEGMENT_LANE_COUNT = 8;
  private static final int MAX_SEGMENT_CHUNK_COUNT = 4;

  /**
   * One file to download, {@code parallelChunkCount} chunks at a time.
   *
   * @param reader gets an offset and a length
   * @param writer gets an offset and a chunk
   * @param finisher gets the checksum, after the last write has started
   */
  private record Download(
      int length,
      int parallelChunkCount,
      BiFunction<Integer, Integer, CompletableFuture<byte[]>> reader,
      BiFunction<Integer, byte[], CompletableFuture<Boolean>> writer,
      IntFunction<CompletableFuture<Boolean>> finisher) {}

  /** The delta of {@code checkpoint}, whose bytes go to {@code consumer}. */
  record Delta(
      CheckpointInfo checkpoint,
      int length,
      Function<byte[], CompletableFuture<Boolean>> consumer) {}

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
    List<Download> downloads = new ArrayList<>();
    for (CheckpointInfo checkpoint : checkpoints) {
      Endpoint source = located.getEndpoint(checkpoint);
      long copyId = checkpoint.getFileIdIn(located.copy().id());
      downloads.add(
          new Download(
              checkpoint.length(),
              Math.ceilDiv(checkpoint.length(), BYTES_PER_LANE),
              (offset, length) ->
                  client.readChunk(source, copyId, checkpoint.groupId(), offset, length),
              (offset, chunk) -> store.writeFile(copyId, checkpoint.groupId(), offset, chunk),
              checksum -> {
                CheckpointClient.verifyChecksum(source, checkpoint, checksum);
                return CompletableFuture.completedFuture(true);
              }));
    }
    return downloadFiles(downloads, countLanes(located));
  }

  private static int countLanes(LocatedCopy located) {
    return (int)
        Math.max(
            Math.ceilDiv(located.copy().countBytes(), BYTES_PER_LANE),
            Math.ceilDiv(located.copy().listPartitionCheckpoints().size(), PARTITIONS_PER_LANE));
  }

  /** Completes once the consumers of {@code deltas} have. */
  CompletableFuture<Boolean> downloadDeltas(LocatedCopy located, List<Delta> deltas) {
    long deltaId = DeltaEncoder.getDeltaId(located.copy().id());
    List<Download> downloads = new ArrayList<>();
    for (Delta delta : deltas) {
      Endpoint source = located.getEndpoint(delta.checkpoint());
      WireWriter bytes = new WireWriter(0);
      downloads.add(
          new Download(
              delta.length(),
              Math.ceilDiv(delta.length(), BYTES_PER_LANE),
              (offset, length) ->
                  client.readChunk(source, deltaId, delta.checkpoint().groupId(), offset, length),
              (offset, chunk) -> {
                bytes.ensureCapacity(delta.length() - offset);
                bytes.writeRaw(chunk, 0, chunk.length);
                return CompletableFuture.completedFuture(true);
              },
              checksum -> delta.consumer().apply(bytes.toByteArray())));
    }
    return downloadFiles(downloads, countLanes(located));
  }

  /**
   * Completes once {@code files} has all of {@code segments}, which it downloads in their order.
   */
  CompletableFuture<Boolean> downloadSegments(
      SegmentFiles files, List<Segment> segments, Function<Segment, List<Endpoint>> sourceLister) {
    long byteCount = segments.stream().mapToLong(Segment::byteCount).sum();
    List<Download> downloads =
        segments.stream()
            .map(segment ->
                createDownload(
                    files, segment, new RemoteSegment(admin, segment, sourceLister.apply(segment))))
            .toList();
    int laneCount =
        Math.clamp(
            Math.ceilDiv(byteCount, SEGMENT_BYTES_PER_LANE) + segments.size() / 2,
            1,
            MAX_SEGMENT_LANE_COUNT);
    return downloads.isEmpty()
        ? CompletableFuture.completedFuture(true)
        : measureRoundTrip(downloads.getFirst().reader().apply(0, 0))
            .thenCompose(ignored -> downloadFiles(downloads, laneCount));
  }

  private static Download createDownload(
      SegmentFiles files, Segment segment, RemoteSegment remote) {
    String temporaryName = files.createTemporaryName();
    return new Download(
        segment.byteCount(),
        Math.min(MAX_SEGMENT_CHUNK_COUNT, Math.ceilDiv(segment.byteCount(), BYTES_PER_LANE)),
        (offset, length) ->
            remote
                .readChunk(offset, length)
                .whenComplete((chunk, failure) -> {
                  if (failure != null) {
                    files.discardFile(temporaryName);
                  }
                }),
        (offset, chunk) -> {
          CompletableFuture<Boolean> written = new CompletableFuture<>();
          files.writeChunk(temporaryName, offset, chunk, () -> written.complete(true));
          return written;
        },
        checksum -> {
          CompletableFuture<Boolean> installed = new CompletableFuture<>();
          files.installFile(temporaryName, segment, installed::complete);
          return installed.thenApply(intact -> {
            if (!intact) {
              throw remote.reportCorruption();
            }
            // The copy retains the file, and a pin would exempt it from the node's limit.
            files.getInventory().unpinFile(segment.getName());
            return true;
          });
        });
  }

  /** Call this before each copy's deltas and checkpoints, since the route may have changed. */
  CompletableFuture<?> measureRoundTrip(LocatedCopy located, CheckpointInfo checkpoint) {
    long copyId = checkpoint.getFileIdIn(located.copy().id());
    return measureRoundTrip(
        client.readChunk(located.getEndpoint(checkpoint), copyId, checkpoint.groupId(), 0, 0));
  }

  private CompletableFuture<?> measureRoundTrip(CompletableFuture<byte[]> emptyChunk) {
    long startNs = loop.getNowNs();
    return emptyChunk.thenRun(() -> baseRoundTripNs = loop.getNowNs() - startNs);
  }

  private CompletableFuture<Boolean> downloadFiles(List<Download> downloads, int laneCount) {
    return AdminClient.runInLanes(
            downloads.iterator(), laneCount, download -> downloadChunks(download, 0, new CRC32C()))
        .whenComplete(
            (result, failure) -> chunkBytes = failure == null ? chunkBytes : MIN_CHUNK_BYTES);
  }

  private CompletableFuture<Boolean> downloadChunks(
      Download download, int offset, CRC32C checksum) {
    if (offset == download.length()) {
      return download.finisher().apply((int) checksum.getValue());
    }
    long startNs = loop.getNowNs();
    int length = chunkBytes;
    List<Integer> offsets =
        LongStream.range(0, download.parallelChunkCount())
            .map(index -> offset + index * length)
            .filter(start -> start < download.length())
            .mapToObj(Math::toIntExact)
            .toList();
    return AdminClient.runForEach(
            offsets,
            start -> download.reader().apply(start, Math.min(length, download.length() - start)))
        .thenCompose(chunks -> {
          long roundTripNs = loop.getNowNs() - startNs;
          adaptChunkSize(chunks.getFirst().length, roundTripNs);
          chunks.forEach(checksum::update);
          return AdminClient.runForEach(
                  offsets,
                  start -> download.writer().apply(start, chunks.get((start - offset) / length)))
              .thenCombine(
                  admin
                      .waitForDuration(MIN_CHUNK_INTERVAL_NS - roundTripNs)
                      .thenCompose(ignored ->
                          downloadChunks(
                              download, offsets.getLast() + chunks.getLast().length, checksum)),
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
