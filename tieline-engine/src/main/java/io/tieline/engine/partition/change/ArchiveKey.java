package io.tieline.engine.partition.change;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/**
 * Identifies one record of a topology change in a catalog's archive.
 *
 * @param partitionIds for {@link Kind#EDITS}, the edited partitions; otherwise the destination and
 *     the origin
 * @param position orders the records that are equal in all else
 */
public record ArchiveKey(
    long version, long changeId, Kind kind, List<Integer> partitionIds, int position) {
  /** Ordinals are logged. */
  public enum Kind {
    EDITS,
    STATES,
    RULES
  }

  /** Requires the key of an export. */
  public int getDestinationId() {
    return partitionIds.getFirst();
  }

  public boolean isSameChange(ArchiveKey other) {
    return version == other.version && changeId == other.changeId;
  }

  public WireWriter write(WireWriter output) {
    return output
        .writeVarLong(version)
        .writeLong(changeId)
        .writeVarLong(kind.ordinal())
        .writeList(partitionIds, (writer, id) -> writer.writeVarLong(id))
        .writeVarLong(position);
  }

  public static ArchiveKey read(WireReader input) {
    return new ArchiveKey(
        input.readVarLong(),
        input.readLong(),
        input.readEnum(Kind.values()),
        input.readList(WireReader::readVarInt),
        input.readVarInt());
  }
}
