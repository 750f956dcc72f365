package io.tieline.protocol.cluster;

import io.tieline.api.ActorAddress;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/**
 * The committed change {@code topologyVersion} of a site has deleted an actor's state.
 *
 * @param absentVersions by site index: the actor was not added again before some site exceeded its
 *     entry. Empty if the archives lack a later change
 */
public record ActorRemoval(
    ActorAddress address,
    int siteIndex,
    long topologyVersion,
    List<Long> absentVersions,
    Addition nextAddition) {
  /** The committed change that has added the actor again, and the sites that it has edited. */
  public record Addition(long topologyVersion, List<Integer> siteIndexes) {
    public static final Addition UNKNOWN = new Addition(0, List.of());
  }

  /** The absent version of a site that was unreachable when the actor was added again. */
  public static final long SKIPPED_SITE = Long.MAX_VALUE;

  /**
   * Request: two lists of topology versions by site index, a start index, a list of each {@link
   * PublishedVersion} on which the client relies, and whether the node must have the last versions.
   * Reply: how many removals between those versions follow that index, then as many of them as fit.
   */
  public static final String LIST_METHOD = "topology.removals";

  /** Starts the failure of a node whose map is older than the last versions of a request. */
  public static final String OUTDATED_MAP_FAILURE = "this node's map lacks the topology versions ";

  /** A change takes two versions. This limits the archived edits that a query reads. */
  private static final int EARLIER_VERSION_COUNT = 40;

  /**
   * Returns the first versions of a query for the actors that may be absent at {@code versions}.
   */
  public static List<Long> includeEarlierChanges(List<Long> versions) {
    return versions.stream().map(version -> Math.max(1, version - EARLIER_VERSION_COUNT)).toList();
  }

  /** Returns 0 for a site that {@code topologyVersions} lacks. */
  public static long getVersion(List<Long> topologyVersions, int siteIndex) {
    return siteIndex < topologyVersions.size() ? topologyVersions.get(siteIndex) : 0;
  }

  public boolean isIncludedIn(List<Long> topologyVersions) {
    return topologyVersion <= getVersion(topologyVersions, siteIndex);
  }

  public long getAbsentVersion(int otherSiteIndex) {
    return Math.max(topologyVersion, getVersion(absentVersions, otherSiteIndex));
  }

  public void write(WireWriter output) {
    MapCodec.writeAddress(output, address)
        .writeVarLong(siteIndex)
        .writeVarLong(topologyVersion)
        .writeList(absentVersions, WireWriter::writeVarLong)
        .writeVarLong(nextAddition.topologyVersion())
        .writeList(nextAddition.siteIndexes(), (writer, index) -> writer.writeVarLong(index));
  }

  public static ActorRemoval read(WireReader input) {
    return new ActorRemoval(
        MapCodec.readAddress(input),
        input.readVarInt(),
        input.readVarLong(),
        input.readList(WireReader::readVarLong),
        new Addition(input.readVarLong(), input.readList(WireReader::readVarInt)));
  }
}
