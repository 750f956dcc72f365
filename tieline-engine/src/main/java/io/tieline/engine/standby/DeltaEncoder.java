package io.tieline.engine.standby;

import io.tieline.engine.partition.snapshot.SnapshotDelta;
import io.tieline.protocol.admin.CheckpointInfo;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/** Encodes this node's checkpoints for a {@link DeltaDownloader}, outside the event loop. */
final class DeltaEncoder {
  /**
   * Request: a copy id, a partition id, the checksum of that checkpoint, and the length and
   * checksum of the caller's previous one. Reply: the length of the delta, or 0 without one.
   */
  static final String METHOD = "checkpoint.create-delta";

  private final EventLoop loop;
  private final CheckpointCache cache;

  DeltaEncoder(EventLoop loop, CheckpointCache cache) {
    this.loop = loop;
    this.cache = cache;
  }

  /** Returns the copy id under which a copy's deltas are read. Those of copies are odd. */
  static long getDeltaId(long copyId) {
    return copyId & ~1L;
  }

  void handleRequest(WireReader request, ControlCallback reply) {
    long copyId = request.readLong();
    int partitionId = request.readVarInt();
    String name = CheckpointInfo.getFileName(copyId, partitionId);
    int checksum = request.readInt();
    int baseLength = request.readVarInt();
    int baseChecksum = request.readInt();
    CheckpointCache.Base base = cache.takeBase(partitionId);
    CheckpointCache.Base target = cache.retainBase(name, checksum);
    if (base == null
        || target == null
        || base.buffer().getLength() != baseLength
        || base.checksum() != baseChecksum) {
      reply.onSuccess(new WireWriter().writeVarLong(0));
      return;
    }
    byte[][] delta = new byte[1][];
    loop.runInBackground(
        () -> delta[0] = encodeDelta(base.buffer(), target.buffer()),
        () -> {
          cache.recycleBase(partitionId, base);
          if (delta[0].length > 0) {
            cache.putCreatedEntry(
                CheckpointInfo.getFileName(getDeltaId(copyId), partitionId), delta[0]);
            cache.shortenTimeout(name);
          }
          reply.onSuccess(new WireWriter().writeVarLong(delta[0].length));
        });
  }

  /** The result is empty unless it is shorter than {@code target}. */
  private static byte[] encodeDelta(WireWriter base, WireWriter target) {
    try {
      byte[] delta =
          SnapshotDelta.encodeDelta(
              new WireReader(base.getArray(), 0, base.getLength()),
              new WireReader(target.getArray(), 0, target.getLength()));
      return delta.length < target.getLength() ? delta : new byte[0];
    } catch (MalformedDataException exception) {
      return new byte[0];
    }
  }
}
