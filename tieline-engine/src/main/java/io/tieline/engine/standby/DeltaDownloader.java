package io.tieline.engine.standby;

import io.tieline.engine.partition.snapshot.SnapshotDelta;
import io.tieline.engine.standby.CheckpointClient.LocatedCopy;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.CheckpointInfo;
import io.tieline.protocol.admin.SiteCopy;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Downloads checkpoints as {@link SnapshotDelta}s from those of the previous copy, and stores them
 * whole. A checkpoint is downloaded whole if its source lacks the base, or if the delta does not
 * give its checksum.
 */
final class DeltaDownloader {
  /** A larger write would delay the syncs of this node's log. */
  private static final int WRITE_BYTES = 512 << 10;

  private final AdminClient admin;
  private final CheckpointStore store;
  private final PacedDownloader downloader;

  DeltaDownloader(AdminClient admin, CheckpointStore store, PacedDownloader downloader) {
    this.admin = admin;
    this.store = store;
    this.downloader = downloader;
  }

  /** Completes once {@code checkpoints}, which are among those of {@code located}, are durable. */
  CompletableFuture<Boolean> downloadCheckpoints(
      LocatedCopy located, List<CheckpointInfo> checkpoints, @Nullable SiteCopy former) {
    if (checkpoints.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    CompletableFuture<?> measurement = downloader.measureRoundTrip(located, checkpoints.getFirst());
    List<CheckpointInfo> remaining = new ArrayList<>(checkpoints);
    List<PacedDownloader.Delta> deltas = new ArrayList<>();
    return AdminClient.runForEach(
            checkpoints.stream().filter(checkpoint -> !checkpoint.isArchive()).toList(),
            checkpoint ->
                requestDelta(located, checkpoint, findBase(former, checkpoint))
                    .thenAccept(length -> {
                      if (length > 0 && former != null) {
                        deltas.add(
                            new PacedDownloader.Delta(
                                checkpoint,
                                length,
                                delta ->
                                    storeCheckpoint(located.copy(), checkpoint, former, delta)
                                        .thenApply(
                                            stored -> stored && remaining.remove(checkpoint))));
                      }
                    }))
        .thenCompose(ignored -> measurement)
        .thenCompose(ignored -> downloader.downloadDeltas(located, deltas))
        .thenCompose(ignored -> downloader.downloadCheckpoints(located, remaining));
  }

  private static Optional<CheckpointInfo> findBase(
      @Nullable SiteCopy former, CheckpointInfo checkpoint) {
    return former == null ? Optional.empty() : former.findCheckpoint(checkpoint.groupId());
  }

  /** Without {@code base}, the request only makes the checkpoint the source's next base. */
  private CompletableFuture<Integer> requestDelta(
      LocatedCopy located, CheckpointInfo checkpoint, Optional<CheckpointInfo> base) {
    return admin.call(
        located.getEndpoint(checkpoint),
        DeltaEncoder.METHOD,
        new WireWriter()
            .writeLong(located.copy().id())
            .writeVarLong(checkpoint.groupId())
            .writeInt(checkpoint.checksum())
            .writeVarLong(base.map(CheckpointInfo::length).orElse(0))
            .writeInt(base.map(CheckpointInfo::checksum).orElse(0)),
        Math.min(checkpoint.length(), ControlClient.MAX_BODY_BYTES),
        reply -> reply.readIndex(checkpoint.length() + 1L));
  }

  /** The result is false if the delta or the base's file is corrupt. */
  private CompletableFuture<Boolean> storeCheckpoint(
      SiteCopy copy, CheckpointInfo checkpoint, SiteCopy former, byte[] delta) {
    CheckpointInfo base = findBase(former, checkpoint).orElseThrow();
    return store
        .readFile(base.getFileNameIn(former.id()), base.length())
        .thenCompose(baseBytes -> applyDelta(baseBytes, delta, checkpoint))
        .thenCompose(bytes ->
            bytes.length == 0
                ? CompletableFuture.completedFuture(false)
                : AdminClient.runInLanes(
                    IntStream.iterate(
                            0, start -> start < bytes.length, start -> start + WRITE_BYTES)
                        .iterator(),
                    1,
                    start ->
                        store.writeFile(
                            copy.id(),
                            checkpoint.groupId(),
                            start,
                            Arrays.copyOfRange(
                                bytes, start, Math.min(bytes.length, start + WRITE_BYTES)))));
  }

  /** The result is empty unless it matches {@code checkpoint}. */
  private CompletableFuture<byte[]> applyDelta(
      byte[] baseBytes, byte[] delta, CheckpointInfo checkpoint) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    byte[][] content = {new byte[0]};
    admin
        .getLoop()
        .runInBackground(
            () -> content[0] = decodeCheckpoint(baseBytes, delta, checkpoint),
            () -> {
              if (content[0].length == 0) {
                admin
                    .getLoop()
                    .getLog()
                    .logWarning(
                        "the delta of partition "
                            + checkpoint.groupId()
                            + " does not match its checksum; copying the whole checkpoint");
              }
              result.complete(content[0]);
            });
    return result;
  }

  private static byte[] decodeCheckpoint(
      byte[] baseBytes, byte[] delta, CheckpointInfo checkpoint) {
    try {
      byte[] bytes =
          SnapshotDelta.applyDelta(new WireReader(baseBytes), delta, checkpoint.length());
      return checkpoint.matchesBytes(bytes) ? bytes : new byte[0];
    } catch (MalformedDataException exception) {
      return new byte[0];
    }
  }
}
