package io.tieline.engine.history;

import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Segment;
import io.tieline.store.file.SegmentServer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Reads a segment's file from nodes. All copies are equal, so the next node continues for one that
 * fails.
 */
public final class RemoteSegment {
  private final AdminClient admin;
  private final Segment segment;
  private final List<Endpoint> sources;
  private final Set<Endpoint> lackingSources = new HashSet<>();
  private int sourceIndex;

  /** {@code sources} are distinct, with the preferred one first. */
  public RemoteSegment(AdminClient admin, Segment segment, List<Endpoint> sources) {
    this.admin = admin;
    this.segment = segment;
    this.sources = sources;
  }

  /** Fails with {@link AdminException} once every source has failed. */
  public CompletableFuture<byte[]> readChunk(int offset, int length) {
    int index = sourceIndex;
    if (index == sources.size()) {
      return CompletableFuture.failedFuture(
          new AdminException("cannot read " + segment.getFileName() + " from any of " + sources));
    }
    return admin
        .call(
            sources.get(index),
            SegmentServer.READ_METHOD,
            new WireWriter()
                .writeString(segment.getFileName())
                .writeVarLong(offset)
                .writeVarLong(length),
            length,
            reply -> {
              if (reply.getRemaining() != length) {
                lackingSources.add(sources.get(index));
                throw new AdminException(sources.get(index) + " lacks " + segment.getFileName());
              }
              return reply.readRaw(length);
            })
        .exceptionallyCompose(failure -> {
          sourceIndex = Math.max(sourceIndex, index + 1);
          return readChunk(offset, length);
        });
  }

  /** Returns whether every source has answered that it has no intact copy. */
  public boolean isAbsent() {
    return lackingSources.containsAll(sources);
  }

  /** Has the sources verify their copies, after a wrong checksum. Returns the failure to report. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public AdminException reportCorruption() {
    for (Endpoint source : sources.subList(0, Math.min(sources.size(), sourceIndex + 1))) {
      admin.call(
          source, SegmentServer.VERIFY_METHOD, new WireWriter().writeString(segment.getFileName()));
    }
    return new AdminException(
        "the copy of " + segment.getFileName() + " does not match its checksum");
  }
}
