package io.tieline.testkit.ingest;

import static io.tieline.testkit.ingest.ScriptedCluster.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestRouter;
import io.tieline.protocol.ingest.IngestStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes through one stream, and records when each event was created and answered. */
final class ScriptedGateway {
  static final class Write {
    final String id;
    final long createdNs;
    long answeredNs = Long.MAX_VALUE;
    @Nullable EventResult result;

    Write(String id, long createdNs) {
      this.id = id;
      this.createdNs = createdNs;
    }
  }

  final IngestStream stream;
  final List<Write> writes = new ArrayList<>();
  private final ScriptedCluster cluster;
  private final EventBuffer buffer = new EventBuffer(1);
  private int offeredCount;

  ScriptedGateway(ScriptedCluster cluster, IngestRouter router, String feed, boolean backfill) {
    this.cluster = cluster;
    stream =
        router.openStream(
            0,
            feed,
            backfill,
            (tag, result) -> {
              Write write = writes.get((int) tag);
              assertThat(write.result).isNull();
              write.result = result;
              write.answeredNs = cluster.world.getTimeNs();
            });
    stream.setWatermark(() -> offeredCount == writes.size() ? Long.MAX_VALUE : Long.MIN_VALUE);
  }

  /** Writes an event whose sequence is its index in {@link #writes}. */
  void writeEvent(String id) {
    buffer.addEvent(id, 0, writes.size(), 0, new long[] {1}, writes.size());
    writes.add(new Write(id, cluster.world.getTimeNs()));
    offeredCount = stream.offer(buffer, offeredCount);
  }

  /** Runs the world, and writes one event for each of {@code ids} every 10 ms. */
  void writeFor(long durationMs, String... ids) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
      Stream.of(ids).forEach(this::writeEvent);
      offeredCount = stream.offer(buffer, offeredCount);
      cluster.world.runFor(10 * MS);
    }
  }

  Stream<Write> streamWrites(String idPrefix) {
    return writes.stream().filter(write -> write.id.startsWith(idPrefix));
  }

  long findMaxLatencyMs(String idPrefix) {
    return streamWrites(idPrefix)
            .mapToLong(write -> write.answeredNs - write.createdNs)
            .max()
            .orElseThrow()
        / MS;
  }
}
