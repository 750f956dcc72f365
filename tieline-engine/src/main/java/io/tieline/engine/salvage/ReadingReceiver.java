package io.tieline.engine.salvage;

import io.tieline.api.ActorSchema;
import io.tieline.engine.history.ReadingColumns;
import io.tieline.engine.ingest.IngestService;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.SourceAdditions;
import io.tieline.protocol.ingest.EventBatchCodec;
import io.tieline.protocol.ingest.EventColumns;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestTarget;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Saves salvaged readings at their owner, as one batch of backfill. It compares a source's addition
 * stamp in the task that submits the batch, so no removal can come between the two.
 */
final class ReadingReceiver {
  /**
   * Request: the partition id, then {@link #encodeRequest}. Reply: whether the partition has an
   * unacknowledged loss, a {@link SourceMatch} for each source, then an {@link EventResult} for
   * each reading of the matching sources.
   */
  static final String METHOD = "salvage.readings";

  /** How a stored source relates to the partition's. Ordinals are sent on the wire. */
  enum SourceMatch {
    SAME_DEVICE,
    FORMER_DEVICE,
    ABSENT
  }

  private final PartitionHost host;
  private final IngestService ingest;

  ReadingReceiver(PartitionHost host, IngestService ingest) {
    this.host = host;
    this.ingest = ingest;
  }

  /** Pads or truncates each row to {@code fieldCount} application fields. */
  static WireWriter encodeRequest(
      int typeIndex, int fieldCount, boolean includesReadded, List<SourceReadings> sources) {
    WireWriter request = new WireWriter();
    request.writeVarLong(typeIndex).writeVarLong(fieldCount).writeBoolean(includesReadded);
    request.writeVarLong(sources.size());
    for (SourceReadings source : sources) {
      request.writeString(source.address().id()).writeVarLong(source.additionStamp());
      request.writeVarLong(source.rows().size());
      for (long[] row : source.rows()) {
        for (int column = 0; column < ReadingColumns.FIRST_FIELD + fieldCount; column++) {
          request.writeSignedVarLong(column < row.length ? row[column] : ActorSchema.NULL);
        }
      }
    }
    return request;
  }

  void handleRequest(WireReader request, ControlCallback reply) {
    int partitionId = request.readVarInt();
    PartitionOwner owner = host.findOwner(partitionId);
    IngestTarget target = host.findIngestTarget(partitionId);
    if (owner == null || target == null || !owner.hasCurrentProof()) {
      reply.onFailure("not the owner");
      return;
    }
    WireWriter answer =
        new WireWriter()
            .writeBoolean(
                owner.getGraph().getSources().getHistory().countUnacknowledgedLosses() > 0);
    EventColumns events = selectEvents(owner.getGraph(), request, answer);
    int eventCount = events.getCount();
    if (eventCount == 0) {
      reply.onSuccess(answer);
      return;
    }
    WireWriter batch = new WireWriter();
    EventBatchCodec.encode(events, batch);
    ingest.submitBackfill(
        target,
        batch.toBuffer(),
        new IngestTarget.Callback() {
          @Override
          public void onApplied(byte @Nullable [] results, int appliedCount) {
            byte[] codes = results == null ? new byte[eventCount] : results;
            reply.onSuccess(answer.writeRaw(codes, 0, eventCount));
          }

          @Override
          public void onRefused(EventResult reason) {
            byte[] codes = new byte[eventCount];
            Arrays.fill(codes, (byte) reason.ordinal());
            onApplied(codes, eventCount);
          }
        });
  }

  /** Writes each source's {@link SourceMatch} to {@code answer}. */
  private static EventColumns selectEvents(
      ActorGraph graph, WireReader request, WireWriter answer) {
    int typeIndex = request.readVarInt();
    int fieldCount = request.readIndex(request.getRemaining());
    boolean includesReadded = request.readBoolean();
    EventColumns events = new EventColumns().reset(typeIndex, fieldCount, 0);
    long[] row = new long[ReadingColumns.FIRST_FIELD + fieldCount];
    for (int sourceCount = request.readVarInt(); sourceCount > 0; sourceCount--) {
      int handle = graph.findHandle(typeIndex, request.readString());
      SourceMatch match = matchSource(graph, handle, request.readVarLong(), includesReadded);
      answer.writeByte(match.ordinal());
      for (int rowCount = request.readVarInt(); rowCount > 0; rowCount--) {
        Arrays.setAll(row, column -> request.readSignedVarLong());
        if (match == SourceMatch.SAME_DEVICE) {
          events.addEvent(
              handle,
              row[ReadingColumns.GENERATION],
              row[ReadingColumns.SEQUENCE],
              row[ReadingColumns.TIMESTAMP],
              row[ReadingColumns.MEASURED],
              row,
              ReadingColumns.FIRST_FIELD);
        }
      }
    }
    return events;
  }

  private static SourceMatch matchSource(
      ActorGraph graph, int handle, long storedStamp, boolean includesReadded) {
    if (handle < 0) {
      return SourceMatch.ABSENT;
    }
    long liveStamp = graph.getSources().getAdditions().getStamp(handle);
    return includesReadded || SourceAdditions.isSameDevice(liveStamp, storedStamp)
        ? SourceMatch.SAME_DEVICE
        : SourceMatch.FORMER_DEVICE;
  }
}
