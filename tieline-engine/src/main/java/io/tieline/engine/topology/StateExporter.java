package io.tieline.engine.topology;

import io.tieline.engine.history.HistoryReference;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.partition.owner.TransitAge;
import io.tieline.engine.partition.state.ExportedStates;
import io.tieline.engine.partition.state.PartitionState;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Answers one request of {@link TopologyService#EXPORT_METHOD}. */
final class StateExporter {
  private final EventLoop loop;
  private final PartitionHost host;
  private final int partitionId;
  private final PartitionState state;
  private final ChangeStatus change;
  private final int destinationId;
  private final int position;

  StateExporter(
      EventLoop loop,
      PartitionHost host,
      int partitionId,
      PartitionState state,
      WireReader request) {
    this.loop = loop;
    this.host = host;
    this.partitionId = partitionId;
    this.state = state;
    change = ChangeStatus.read(request);
    destinationId = request.readVarInt();
    position = request.readVarInt();
  }

  /** Reads the recent readings first, because the states hold ages. */
  CompletableFuture<WireWriter> exportChunk(long standbyLagMs, long arrivalNs) {
    ExportedStates export = openExport();
    List<HistoryReference> references = export.listReferences(position);
    return Objects.requireNonNull(host.findHistory(partitionId))
        .includeRecentReadings(references, standbyLagMs, export.getActorCount())
        .thenApply(histories -> writeReply(histories, arrivalNs));
  }

  private ExportedStates openExport() {
    if (host.findOwnedState(partitionId) != state) {
      throw new IllegalArgumentException("this node does not own partition " + partitionId);
    }
    return state
        .getChange()
        .openExport(
            change, Objects.requireNonNull(state.getGraph()), state.getRules(), destinationId);
  }

  private WireWriter writeReply(List<HistoryReference> histories, long arrivalNs) {
    ExportedStates.Chunk chunk = openExport().encodeChunk(position, histories);
    PartitionOwner owner = Objects.requireNonNull(host.findOwner(partitionId));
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
