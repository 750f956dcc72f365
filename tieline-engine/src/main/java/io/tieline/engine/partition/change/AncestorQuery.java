package io.tieline.engine.partition.change;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Selects {@code actors} and the views above them in a partition.
 *
 * @param completeViews the views that are listed with all their sources
 * @param groupType each listed view of this type also selects, from each site, its first input that
 *     is not in {@code completeViews}; empty for none
 */
public record AncestorQuery(
    Set<ActorAddress> actors, Set<ActorAddress> completeViews, String groupType) {
  public static AncestorQuery forActors(Set<ActorAddress> actors) {
    return new AncestorQuery(actors, Set.of(), "");
  }

  public WireWriter write(WireWriter output) {
    return output
        .writeList(actors, MapCodec::writeAddress)
        .writeList(completeViews, MapCodec::writeAddress)
        .writeString(groupType);
  }

  public static AncestorQuery read(WireReader input) {
    return new AncestorQuery(
        new LinkedHashSet<>(input.readList(MapCodec::readAddress)),
        new LinkedHashSet<>(input.readList(MapCodec::readAddress)),
        input.readString());
  }
}
