package io.tieline.core.partition.change;

import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.cluster.PinnedView;
import io.tieline.protocol.wire.WireReader;
import io.tieline.protocol.wire.WireWriter;
import java.util.List;

/**
 * What the coordinator needs to complete a committed change.
 *
 * @param partitionIds the partitions that have an edit
 * @param siteIndexes the sites that have an edit or other pinned views
 * @param pinnedViews all pinned views of those sites after the change
 */
public record ChangeSchedule(
    List<Integer> partitionIds,
    List<Transfer> transfers,
    List<Integer> siteIndexes,
    List<PinnedView> pinnedViews) {
  public static final ChangeSchedule EMPTY =
      new ChangeSchedule(List.of(), List.of(), List.of(), List.of());

  /** Some actors move from the partition {@code originId} to {@code destinationId}. */
  public record Transfer(int originId, int destinationId) {}

  WireWriter write(WireWriter output) {
    return output
        .writeList(partitionIds, (writer, id) -> writer.writeVarLong(id))
        .writeList(
            transfers,
            (writer, transfer) ->
                writer.writeVarLong(transfer.originId()).writeVarLong(transfer.destinationId()))
        .writeList(siteIndexes, (writer, index) -> writer.writeVarLong(index))
        .writeList(pinnedViews, MapCodec::writePinnedView);
  }

  static ChangeSchedule read(WireReader input) {
    return new ChangeSchedule(
        input.readList(WireReader::readVarInt),
        input.readList(reader -> new Transfer(reader.readVarInt(), reader.readVarInt())),
        input.readList(WireReader::readVarInt),
        input.readList(MapCodec::readPinnedView));
  }
}
