package io.tieline.protocol.cluster;

import io.tieline.api.ActorAddress;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/** The committed change {@code topologyVersion} of a site has deleted an actor's state. */
public record ActorRemoval(ActorAddress address, int siteIndex, long topologyVersion) {
  /**
   * Request: two lists of topology versions by site index, and a start index. Reply: how many
   * removals between those versions follow that index, then as many of them as fit.
   */
  public static final String LIST_METHOD = "topology.removals";

  /** Returns 0 for a site that {@code topologyVersions} lacks. */
  public static long getVersion(List<Long> topologyVersions, int siteIndex) {
    return siteIndex < topologyVersions.size() ? topologyVersions.get(siteIndex) : 0;
  }

  public boolean isIncludedIn(List<Long> topologyVersions) {
    return topologyVersion <= getVersion(topologyVersions, siteIndex);
  }

  public void write(WireWriter output) {
    MapCodec.writeAddress(output, address).writeVarLong(siteIndex).writeVarLong(topologyVersion);
  }

  public static ActorRemoval read(WireReader input) {
    return new ActorRemoval(MapCodec.readAddress(input), input.readVarInt(), input.readVarLong());
  }
}
