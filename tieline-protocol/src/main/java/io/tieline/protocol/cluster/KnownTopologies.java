package io.tieline.protocol.cluster;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The epoch and topology version that a site's answer to a look-up has, and those that it knows of
 * the other sites. The sites answer at different times, so an actor can move from one that answers
 * later to one that has answered. The nodes of an epoch that has ended can answer too.
 */
public record KnownTopologies(SiteVersions epochs, SiteVersions versions) {
  /** Describes an answer from the state of {@code site}, by a node that has {@code map}. */
  public static KnownTopologies create(ClusterMap map, SiteMap site) {
    List<SiteMap> sites = new ArrayList<>(map.getSites());
    sites.set(site.getIndex(), site);
    long[] versions = sites.stream().mapToLong(SiteMap::topologyVersion).toArray();
    site.summary()
        .editVersions()
        .versions()
        .forEach((partitionId, version) -> {
          int siteIndex = PartitionInfo.getSiteIndex(partitionId);
          versions[siteIndex] = Math.max(versions[siteIndex], version);
        });
    return new KnownTopologies(
        SiteVersions.create(sites.size(), index -> sites.get(index).epoch().number()),
        SiteVersions.create(sites.size(), index -> versions[index]));
  }

  /**
   * Returns whether no site knows a later state of another than that one has answered from. {@code
   * answers} is by site index.
   */
  static boolean areConsistent(Map<Integer, KnownTopologies> answers) {
    return answers.entrySet().stream()
        .allMatch(answer ->
            answers.values().stream()
                .noneMatch(other -> other.isAheadOf(answer.getValue(), answer.getKey())));
  }

  private boolean isAheadOf(KnownTopologies other, int siteIndex) {
    long epoch = epochs.getVersion(siteIndex);
    long otherEpoch = other.epochs.getVersion(siteIndex);
    return epoch > otherEpoch
        || versions.getVersion(siteIndex) > other.versions.getVersion(siteIndex);
  }

  public WireWriter write(WireWriter output) {
    return versions.write(epochs.write(output));
  }

  static KnownTopologies read(WireReader input) {
    return new KnownTopologies(SiteVersions.read(input), SiteVersions.read(input));
  }
}
