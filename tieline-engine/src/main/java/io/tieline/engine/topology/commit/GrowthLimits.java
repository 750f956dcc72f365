package io.tieline.engine.topology.commit;

import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.SourceTable;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds what topology changes leave in a partition. Dropping a retained export, a pending import
 * or a tombstone could lose readings or count them twice, so an owner above a limit refuses the
 * next edit that would add more. One edit can exceed a limit by its own size.
 */
public final class GrowthLimits {
  /**
   * Request: a partition id; whether the edit sends actors to another site, receives actors, and
   * places sources. Reply: empty, unless one of those is refused.
   */
  public static final String CHECK_METHOD = "topology.check-growth";

  /** Each pair of a source and a range takes about 130 bytes. */
  private static final int MAX_PENDING_IMPORT_COUNT = 750_000;

  private static final int HEAP_BYTES_PER_TOMBSTONE_BYTE = 4;

  private final EventLoop loop;
  private final PartitionHost host;

  public GrowthLimits(EventLoop loop, PartitionHost host) {
    this.loop = loop;
    this.host = host;
  }

  /** Call this before the commit. A reconciliation restores committed changes, and so passes. */
  public static CompletableFuture<Boolean> checkEdit(
      PartitionClient partitions, PartitionEdit edit) {
    boolean leavesSite = !edit.selectActors(edit.departures(), true).isEmpty();
    boolean hasArrivals = !edit.arrivals().isEmpty();
    boolean placesSources = edit.views().stream().anyMatch(view -> !view.sourceIds().isEmpty());
    if (edit.recovery() != null || !(leavesSite || hasArrivals || placesSources)) {
      return CompletableFuture.completedFuture(true);
    }
    return partitions.callOwner(
        edit.partitionId(),
        CHECK_METHOD,
        new WireWriter()
            .writeBoolean(leavesSite)
            .writeBoolean(hasArrivals)
            .writeBoolean(placesSources),
        _ -> true);
  }

  /** Implements {@link #CHECK_METHOD}; throws {@link IllegalArgumentException} to refuse. */
  public void checkLimits(int partitionId, PartitionState state, WireReader request) {
    boolean leavesSite = request.readBoolean();
    boolean hasArrivals = request.readBoolean();
    boolean placesSources = request.readBoolean();
    ActorGraph graph = state.getGraph();
    if (leavesSite) {
      checkRetainedExports(partitionId, state);
    }
    if (hasArrivals && graph != null) {
      checkPendingImports(partitionId, graph);
    }
    if (placesSources && graph != null) {
      checkTombstones(partitionId, graph);
    }
  }

  private void checkRetainedExports(int partitionId, PartitionState state) {
    long retainedBytes = state.getChange().getRetainedExports().countCrossSiteBytes();
    int maxBytes = ExportReleaser.getMaxRetainedBytes(loop);
    if (retainedBytes > maxBytes) {
      throw new IllegalArgumentException(
          "partition %d retains %d bytes of moved actors that the standby of their new site lacks, and its limit is %d. Nothing has changed; restore that standby before more actors leave the site"
              .formatted(partitionId, retainedBytes, maxBytes));
    }
  }

  private void checkPendingImports(int partitionId, ActorGraph graph) {
    int pendingCount = graph.getSources().getHistory().countImportingSources();
    int maxCount = loop.varyConstant(MAX_PENDING_IMPORT_COUNT, 100_000, MAX_PENDING_IMPORT_COUNT);
    if (pendingCount > maxCount) {
      throw new IllegalArgumentException(
          "partition %d has yet to copy %d ranges of moved sources' readings, and its limit is %d. Nothing has changed; move more actors to it once it has those from their former partitions"
              .formatted(partitionId, pendingCount, maxCount));
    }
  }

  private void checkTombstones(int partitionId, ActorGraph graph) {
    long tombstoneCount = host.countTombstones();
    long requiredBytes =
        HEAP_BYTES_PER_TOMBSTONE_BYTE
            * tombstoneCount
            * SourceTable.computeMinSourceBytes(graph.getSettings().schemas());
    if (requiredBytes > loop.getMaxHeapBytes()) {
      throw new IllegalArgumentException(
          "the owner of partition %d has the tombstones of %d removed or moved sources, which need a heap of at least %d bytes, but its heap has %d. Nothing has changed; restart the partition's nodes with a larger -Xmx in TIELINE_JAVA_OPTIONS"
              .formatted(partitionId, tombstoneCount, requiredBytes, loop.getMaxHeapBytes()));
    }
  }
}
