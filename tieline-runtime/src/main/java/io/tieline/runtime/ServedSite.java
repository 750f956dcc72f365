package io.tieline.runtime;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * States in a handshake when a node last took part in serving a site.
 *
 * @param knownLossUnixMs the end of the site's last loss in the node's map, or 0
 */
public record ServedSite(int siteIndex, long knownLossUnixMs, long ageMs) {
  public void write(WireWriter output) {
    output.writeVarLong(siteIndex).writeVarLong(knownLossUnixMs).writeVarLong(ageMs);
  }

  public static ServedSite read(WireReader input) {
    return new ServedSite(input.readVarInt(), input.readVarLong(), input.readVarLong());
  }
}
