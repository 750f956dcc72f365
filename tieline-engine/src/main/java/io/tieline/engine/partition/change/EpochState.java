package io.tieline.engine.partition.change;

import io.tieline.protocol.cluster.SiteEpoch;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * A partition's logged part in its site's {@link SiteEpoch}.
 *
 * @param number the epoch that the partition has adopted
 * @param pendingSeedId the planned move for which it is suspended; otherwise 0
 * @param mapVersion the version of the site's map that this state follows
 */
public record EpochState(long number, long pendingSeedId, long mapVersion) {
  public static final EpochState INITIAL = new EpochState(0, 0, 0);

  public WireWriter write(WireWriter output) {
    return output.writeVarLong(number).writeLong(pendingSeedId).writeVarLong(mapVersion);
  }

  public static EpochState read(WireReader input) {
    return new EpochState(input.readVarLong(), input.readLong(), input.readVarLong());
  }
}
