package io.tieline.engine.partition.change;

import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.PinnedView;
import io.tieline.protocol.cluster.SiteSummary;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/**
 * What a site's first edited partition needs to coordinate a committed change.
 *
 * @param partitionIds the partitions of all sites that have an edit, in ascending order
 * @param pinnedViews all pinned views of this site after the change
 * @param summary this site's summary after the change
 */
public record ChangeSchedule(
    List<Integer> partitionIds,
    List<Transfer> transfers,
    List<PinnedView> pinnedViews,
    SiteSummary summary) {
  public static final ChangeSchedule EMPTY =
      new ChangeSchedule(List.of(), List.of(), List.of(), SiteSummary.EMPTY);

  /** Some actors move from the partition {@code originId} to {@code destinationId}. */
  public record Transfer(int originId, int destinationId) {
    public boolean crossesSites() {
      return PartitionInfo.getSiteIndex(originId) != PartitionInfo.getSiteIndex(destinationId);
    }

    public boolean hasEndIn(List<Integer> partitionIds) {
      return partitionIds.contains(originId) || partitionIds.contains(destinationId);
    }
  }

  public List<Integer> listSiteIndexes() {
    return partitionIds.stream().map(PartitionInfo::getSiteIndex).distinct().toList();
  }

  public List<Integer> listPartitionIds(int siteIndex) {
    return partitionIds.stream().filter(id -> PartitionInfo.getSiteIndex(id) == siteIndex).toList();
  }

  /** Returns the first edited partition of each site. */
  public List<Integer> listFirstPartitionIds() {
    return listSiteIndexes().stream().map(index -> listPartitionIds(index).getFirst()).toList();
  }

  /** Returns the transfers between two partitions of the site {@code siteIndex}. */
  public List<Transfer> listLocalTransfers(int siteIndex) {
    return transfers.stream()
        .filter(transfer ->
            !transfer.crossesSites()
                && PartitionInfo.getSiteIndex(transfer.originId()) == siteIndex)
        .toList();
  }

  WireWriter write(WireWriter output) {
    return summary.write(
        output
            .writeList(partitionIds, (writer, id) -> writer.writeVarLong(id))
            .writeList(
                transfers,
                (writer, transfer) ->
                    writer.writeVarLong(transfer.originId()).writeVarLong(transfer.destinationId()))
            .writeList(pinnedViews, MapCodec::writePinnedView));
  }

  static ChangeSchedule read(WireReader input) {
    return new ChangeSchedule(
        input.readList(WireReader::readVarInt),
        input.readList(reader -> new Transfer(reader.readVarInt(), reader.readVarInt())),
        input.readList(MapCodec::readPinnedView),
        SiteSummary.read(input));
  }
}
