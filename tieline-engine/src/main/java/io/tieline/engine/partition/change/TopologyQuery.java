package io.tieline.engine.partition.change;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Selects the sources that a {@link PartitionTopology} lists.
 *
 * @param maxSourceCount the limit for each view that is not in {@code completeViews}
 */
public record TopologyQuery(int maxSourceCount, Set<ActorAddress> completeViews) {
  public static final TopologyQuery NO_SOURCES = new TopologyQuery(0, Set.of());
  public static final TopologyQuery ALL_SOURCES = new TopologyQuery(Integer.MAX_VALUE, Set.of());

  public int getMaxSourceCount(ActorAddress view) {
    return completeViews.contains(view) ? Integer.MAX_VALUE : maxSourceCount;
  }

  public WireWriter write(WireWriter output) {
    return output.writeVarLong(maxSourceCount).writeList(completeViews, MapCodec::writeAddress);
  }

  public static TopologyQuery read(WireReader input) {
    return new TopologyQuery(
        input.readVarInt(), new LinkedHashSet<>(input.readList(MapCodec::readAddress)));
  }
}
