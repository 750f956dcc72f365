package io.tieline.protocol.cluster;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/**
 * What a topology change needs to know about a site that it cannot reach.
 *
 * @param actorDigest the sum of a hash of each actor's address
 * @param linkDigest the sum of a hash of each actor's parameters and of each link to its parents
 * @param requiredVersions of each site, the topology version from which its {@code actorDigest}
 *     includes every change that this summary includes
 * @param skippedSites the indexes of the sites that were unreachable during a change of this site,
 *     and whose views may therefore still link its former topology
 */
public record SiteSummary(
    long actorDigest, long linkDigest, SiteVersions requiredVersions, List<Integer> skippedSites) {
  /** The summary of a site without actors. */
  public static final SiteSummary EMPTY = new SiteSummary(0, 0, SiteVersions.EMPTY, List.of());

  public boolean hasSameDigests(SiteSummary other) {
    return actorDigest == other.actorDigest && linkDigest == other.linkDigest;
  }

  public WireWriter write(WireWriter output) {
    if (equals(EMPTY)) {
      return output.writeBoolean(false);
    }
    return requiredVersions
        .write(output.writeBoolean(true).writeLong(actorDigest).writeLong(linkDigest))
        .writeList(skippedSites, (writer, index) -> writer.writeVarLong(index));
  }

  public static SiteSummary read(WireReader input) {
    return !input.readBoolean()
        ? EMPTY
        : new SiteSummary(
            input.readLong(),
            input.readLong(),
            SiteVersions.read(input),
            input.readList(WireReader::readVarInt));
  }
}
