package io.tieline.engine.partition.change;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * A link between views of different sites. The input's partition decides whether it exists, so a
 * site can change it alone; the parent's partition has a copy, as a remote input. {@link
 * LinkChanges} also names the links within a partition's table in this form.
 */
public record SiteLink(ActorAddress input, ActorAddress parent) {
  public static void write(WireWriter output, SiteLink link) {
    MapCodec.writeAddress(MapCodec.writeAddress(output, link.input), link.parent);
  }

  public static SiteLink read(WireReader input) {
    return new SiteLink(MapCodec.readAddress(input), MapCodec.readAddress(input));
  }
}
