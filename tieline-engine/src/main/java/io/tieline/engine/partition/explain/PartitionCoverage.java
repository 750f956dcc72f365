package io.tieline.engine.partition.explain;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.EditVersions;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.PartitionVersions;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Decides whether the replies of several partitions show one topology, and so contain each actor
 * exactly once. The caller's map cannot decide that, because it may be outdated.
 *
 * <p>A site publishes the edit versions of all partitions of a change before any of its own
 * activates that change. A reply states its partition's version and those published ones. So the
 * reply of a partition that has lost or gained an actor reveals a peer that was not asked, or that
 * replied before its own activation.
 */
public final class PartitionCoverage {
  /** Below every edit version. */
  private static final long NO_VERSION = -1;

  /** The lowest edit version with which each partition has replied, by partition id. */
  private final Map<Integer, Long> repliedVersions = new TreeMap<>();

  /** The highest edit version that is known for each partition, by partition id. */
  private final Map<Integer, Long> requiredVersions = new TreeMap<>();

  /** Returns the coverage of one owner's reply. {@code map} is that of the owner's node. */
  public static PartitionCoverage create(ClusterMap map, int partitionId, EditVersions versions) {
    PartitionCoverage coverage = new PartitionCoverage();
    PartitionVersions published = map.getHomeSite(partitionId).summary().editVersions();
    published
        .versions()
        .forEach((id, version) -> {
          // A partition that its site no longer lists at this version was lost with the site.
          if (map.findPartition(id) != null || map.getHomeSite(id).topologyVersion() < version) {
            coverage.requiredVersions.put(id, version);
          }
        });
    coverage.requiredVersions.put(
        partitionId, EditVersions.findPublished(map, partitionId).editVersion());
    // A map that is older than the partition's last edit does not name the peers of that edit.
    boolean verifiable =
        versions.editVersion() <= published.getVersion(partitionId)
            && versions.abandonedVersion() == 0;
    coverage.repliedVersions.put(partitionId, verifiable ? versions.editVersion() : NO_VERSION);
    return coverage;
  }

  /** Makes the partition's reply count as outdated, whatever its version. */
  public void markOutdated(int partitionId) {
    repliedVersions.put(partitionId, NO_VERSION);
    requiredVersions.putIfAbsent(partitionId, 0L);
  }

  public void addCoverage(PartitionCoverage other) {
    other.repliedVersions.forEach((id, version) -> repliedVersions.merge(id, version, Math::min));
    other.requiredVersions.forEach((id, version) -> requiredVersions.merge(id, version, Math::max));
  }

  /**
   * Returns the partitions whose reply is outdated, and those without a reply whose id {@code
   * isRequired} selects.
   */
  public List<Integer> listUncoveredPartitions(IntPredicate isRequired) {
    return requiredVersions.entrySet().stream()
        .filter(
            entry -> repliedVersions.getOrDefault(entry.getKey(), NO_VERSION) < entry.getValue())
        .map(Map.Entry::getKey)
        .filter(id -> repliedVersions.containsKey(id) || isRequired.test(id))
        .toList();
  }

  /** Returns whether a reply shows an edit that the edited site's copy in {@code map} lacks. */
  public boolean isNewerThan(ClusterMap map) {
    return requiredVersions.entrySet().stream()
        .anyMatch(entry -> map.getHomeSite(entry.getKey()).topologyVersion() < entry.getValue());
  }

  /**
   * Returns whether a partition has replied whose site was unreachable during another site's
   * change, and has yet to relink its views.
   */
  public boolean hasReplyBeforeRelink(ClusterMap map) {
    return map.getSites().stream()
        .flatMap(site -> site.summary().skippedSites().stream())
        .anyMatch(skippedIndex ->
            repliedVersions.keySet().stream()
                .anyMatch(id -> PartitionInfo.getSiteIndex(id) == skippedIndex));
  }

  public WireWriter write(WireWriter output) {
    for (Map<Integer, Long> versions : List.of(repliedVersions, requiredVersions)) {
      output.writeList(
          versions.entrySet(),
          (writer, entry) ->
              writer.writeVarLong(entry.getKey()).writeSignedVarLong(entry.getValue()));
    }
    return output;
  }

  /** Adds the coverage that {@link #write} has encoded, and returns {@code input}. */
  public WireReader addReply(WireReader input) {
    PartitionCoverage other = new PartitionCoverage();
    for (Map<Integer, Long> versions : List.of(other.repliedVersions, other.requiredVersions)) {
      for (int remaining = input.readCount(); remaining > 0; remaining--) {
        versions.put(input.readVarInt(), input.readSignedVarLong());
      }
    }
    addCoverage(other);
    return input;
  }
}
