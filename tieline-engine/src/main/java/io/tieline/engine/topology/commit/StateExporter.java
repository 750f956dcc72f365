package io.tieline.engine.topology.commit;

import io.tieline.engine.history.DepartingReadings;
import io.tieline.engine.history.HistoryReference;
import io.tieline.engine.history.PartitionHistory;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.partition.owner.TransitAge;
import io.tieline.engine.partition.replica.ExportedStates;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Exports the departing actors of this node's partitions, with their recent readings. */
public final class StateExporter {
  /** Request: a partition id, the change. Empty reply, once its recent readings are in memory. */
  public static final String PREFETCH_METHOD = "topology.prefetch";

  /**
   * Request: a partition id, the change, a destination, a position. Reply: next position, states.
   */
  public static final String EXPORT_METHOD = "topology.export";

  private record Departures(ChangeStatus change, DepartingReadings readings) {}

  private record Request(
      int partitionId,
      PartitionState state,
      ChangeStatus change,
      int destinationId,
      int position) {}

  private final EventLoop loop;
  private final PartitionHost host;
  private final StandbyLagMonitor standbyLags;
  private final Map<Integer, Departures> departuresByPartition = new HashMap<>();

  public StateExporter(EventLoop loop, PartitionHost host, StandbyLagMonitor standbyLags) {
    this.loop = loop;
    this.host = host;
    this.standbyLags = standbyLags;
  }

  /** Call this when a topology change has advanced, or this node's ownership has changed. */
  public void releaseReadings() {
    departuresByPartition
        .entrySet()
        .removeIf(entry -> {
          PartitionState state = host.findOwnedState(entry.getKey());
          return state == null || !isExporting(state, entry.getValue().change());
        });
  }

  private static boolean isExporting(PartitionState state, ChangeStatus change) {
    ChangeStatus status = state.getChange().getStatus();
    return status.isSameChange(change)
        && status.phase() != Phase.LOCKED
        && status.phase().isBefore(Phase.SEALED);
  }

  public CompletableFuture<WireWriter> prefetchReadings(
      int partitionId, PartitionState state, WireReader input) {
    ChangeStatus change = ChangeStatus.read(input);
    return (isExporting(state, change)
            ? getHistory(partitionId).prefetchReadings(getReadings(partitionId, state, change))
            : CompletableFuture.completedFuture(true))
        .thenApply(ignored -> new WireWriter(0));
  }

  /** Reads the recent readings first, because the states hold ages. */
  public CompletableFuture<WireWriter> exportChunk(
      int partitionId, PartitionState state, WireReader input, long arrivalNs) {
    Request request =
        new Request(
            partitionId, state, ChangeStatus.read(input), input.readVarInt(), input.readVarInt());
    List<HistoryReference> references = openExport(request).listReferences(request.position());
    return (references.isEmpty()
            ? CompletableFuture.completedFuture(references)
            : getHistory(partitionId)
                .includeRecentReadings(
                    references,
                    standbyLags.getMaxLagMs(partitionId),
                    getReadings(partitionId, state, request.change())))
        .thenApply(histories -> writeReply(request, histories, arrivalNs));
  }

  private PartitionHistory getHistory(int partitionId) {
    return Objects.requireNonNull(host.findHistory(partitionId));
  }

  private DepartingReadings getReadings(
      int partitionId, PartitionState state, ChangeStatus change) {
    releaseReadings();
    return departuresByPartition
        .computeIfAbsent(
            partitionId,
            _ ->
                new Departures(
                    change,
                    getHistory(partitionId)
                        .createDepartingReadings(
                            state
                                .getChange()
                                .listMovingHandles(Objects.requireNonNull(state.getGraph())),
                            standbyLags.getMaxLagMs(partitionId))))
        .readings();
  }

  private ExportedStates openExport(Request request) {
    PartitionState state = request.state();
    if (host.findOwnedState(request.partitionId()) != state) {
      throw new IllegalArgumentException(
          "this node does not own partition " + request.partitionId());
    }
    return state
        .getChange()
        .openExport(
            request.change(),
            Objects.requireNonNull(state.getGraph()),
            state.getRules(),
            request.destinationId());
  }

  private WireWriter writeReply(Request request, List<HistoryReference> histories, long arrivalNs) {
    ExportedStates.Chunk chunk = openExport(request).encodeChunk(request.position(), histories);
    PartitionOwner owner = Objects.requireNonNull(host.findOwner(request.partitionId()));
    WireWriter reply =
        new WireWriter()
            .writeVarLong(chunk.nextPosition() + 1)
            .writeBytes(chunk.states())
            .writeBytes(chunk.statesWithReadings())
            .writeBytes(chunk.rules())
            .writeList(owner.listTransitAges(), TransitAge::write);
    return owner
        .readClocks()
        .write(reply)
        .writeVarLong(owner.getGraph().getTimeMs())
        .writeVarLong(loop.getNowNs() - arrivalNs);
  }
}
