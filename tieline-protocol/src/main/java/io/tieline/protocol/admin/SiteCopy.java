package io.tieline.protocol.admin;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/**
 * One checkpoint of each partition of a site. Every actor that was moving within the site is in at
 * least one of them.
 *
 * @param id a random number that names the checkpoints
 * @param completeUnixMs every event that was acknowledged before this time is included
 */
public record SiteCopy(long id, long epoch, long completeUnixMs, List<CheckpointInfo> checkpoints) {
  public long countBytes() {
    return checkpoints.stream().mapToLong(CheckpointInfo::length).sum();
  }

  public WireWriter write(WireWriter output) {
    return output
        .writeLong(id)
        .writeVarLong(epoch)
        .writeVarLong(completeUnixMs)
        .writeList(checkpoints, (writer, checkpoint) -> checkpoint.write(writer));
  }

  public static SiteCopy read(WireReader input) {
    return new SiteCopy(
        input.readLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readList(CheckpointInfo::read));
  }
}
