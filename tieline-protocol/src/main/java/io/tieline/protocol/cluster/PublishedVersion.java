package io.tieline.protocol.cluster;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * A topology version that a site has published.
 *
 * @param actorHash a hash of the site's actors, or {@link #UNKNOWN_HASH}. It identifies the change,
 *     because a site that has lost one can use its version again
 */
public record PublishedVersion(int siteIndex, long topologyVersion, int actorHash) {
  /** Differs from the hash of any actors. */
  public static final int UNKNOWN_HASH = 0;

  /** A hash has at most five digits in base 36, because Kafka's offset metadata is small. */
  private static final int MAX_HASH = 36 * 36 * 36 * 36 * 36 - 1;

  public static PublishedVersion create(int siteIndex, long topologyVersion, SiteSummary summary) {
    return new PublishedVersion(
        siteIndex, topologyVersion, 1 + Math.floorMod(summary.actorDigest(), MAX_HASH));
  }

  public static PublishedVersion forSite(SiteMap site) {
    return create(site.getIndex(), site.topologyVersion(), site.summary());
  }

  public WireWriter write(WireWriter output) {
    return output.writeVarLong(siteIndex).writeVarLong(topologyVersion).writeVarLong(actorHash);
  }

  public static PublishedVersion read(WireReader input) {
    return new PublishedVersion(input.readVarInt(), input.readVarLong(), input.readVarInt());
  }
}
