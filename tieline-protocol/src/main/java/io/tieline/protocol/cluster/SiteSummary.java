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
 * @param editVersions {@link EditVersions#editVersion} of every site's partitions, as of this
 *     site's last change
 * @param transferVersions the same for {@link EditVersions#transferVersion}
 * @param handleCounts the same for {@link EditVersions#handleCount}
 */
public record SiteSummary(
    long actorDigest,
    long linkDigest,
    SiteVersions requiredVersions,
    List<Integer> skippedSites,
    PartitionVersions editVersions,
    PartitionVersions transferVersions,
    PartitionVersions handleCounts) {
  /** The summary of a site without actors. */
  public static final SiteSummary EMPTY = new SiteSummary(0, 0, SiteVersions.EMPTY, List.of());

  /**
   * The first byte of an encoded summary, or 0 for {@link #EMPTY}. Version 1 has no partition
   * versions.
   */
  private static final int FORMAT_VERSION = 2;

  /** Creates a summary without partition versions. */
  public SiteSummary(
      long actorDigest,
      long linkDigest,
      SiteVersions requiredVersions,
      List<Integer> skippedSites) {
    this(
        actorDigest,
        linkDigest,
        requiredVersions,
        skippedSites,
        PartitionVersions.EMPTY,
        PartitionVersions.EMPTY,
        PartitionVersions.EMPTY);
  }

  /** Returns a copy whose handle counts are at least {@code counts}. */
  public SiteSummary withHandleCounts(PartitionVersions counts) {
    return new SiteSummary(
        actorDigest,
        linkDigest,
        requiredVersions,
        skippedSites,
        editVersions,
        transferVersions,
        handleCounts.mergeWith(counts));
  }

  public boolean hasSameDigests(SiteSummary other) {
    return actorDigest == other.actorDigest && linkDigest == other.linkDigest;
  }

  public WireWriter write(WireWriter output) {
    if (equals(EMPTY)) {
      return output.writeByte(0);
    }
    requiredVersions
        .write(output.writeByte(FORMAT_VERSION).writeLong(actorDigest).writeLong(linkDigest))
        .writeList(skippedSites, (writer, index) -> writer.writeVarLong(index));
    return handleCounts.write(transferVersions.write(editVersions.write(output)));
  }

  public static SiteSummary read(WireReader input) {
    int formatVersion = input.readIndex(FORMAT_VERSION + 1);
    return formatVersion == 0
        ? EMPTY
        : new SiteSummary(
            input.readLong(),
            input.readLong(),
            SiteVersions.read(input),
            input.readList(WireReader::readVarInt),
            formatVersion > 1 ? PartitionVersions.read(input) : PartitionVersions.EMPTY,
            formatVersion > 1 ? PartitionVersions.read(input) : PartitionVersions.EMPTY,
            formatVersion > 1 ? PartitionVersions.read(input) : PartitionVersions.EMPTY);
  }
}
