package io.tieline.protocol.cluster;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a holder of a map tells its peer, so that only newer parts are sent.
 *
 * @param clusterId 0 if the holder has no map
 * @param siteVersions by site index
 * @param siteEpochs the same for the numbers of their epochs
 */
public record MapVersions(long clusterId, List<Long> siteVersions, List<Long> siteEpochs) {
  public static MapVersions of(@Nullable ClusterMap map) {
    return map == null
        ? new MapVersions(0, List.of(), List.of())
        : new MapVersions(
            map.getSettings().clusterId(),
            map.getSites().stream().map(SiteMap::version).toList(),
            map.getSites().stream().map(site -> site.epoch().number()).toList());
  }

  public static MapVersions read(WireReader input) {
    return new MapVersions(
        input.readLong(),
        input.readList(WireReader::readVarLong),
        input.readList(WireReader::readVarLong));
  }

  public WireWriter write(WireWriter output) {
    return output
        .writeLong(clusterId)
        .writeList(siteVersions, WireWriter::writeVarLong)
        .writeList(siteEpochs, WireWriter::writeVarLong);
  }

  /** Returns whether both holders have maps, of different clusters. */
  public boolean conflictsWith(MapVersions other) {
    return clusterId != 0 && other.clusterId != 0 && clusterId != other.clusterId;
  }

  /** Returns whether this holder has an older version of {@code site}, or none. */
  public boolean lacks(SiteMap site) {
    int index = site.getIndex();
    return site.isNewerThan(
        index < siteEpochs.size() ? siteEpochs.get(index) : 0, getVersion(index));
  }

  /** Returns 0 if the holder lacks the site. */
  public long getVersion(int siteIndex) {
    return siteIndex < siteVersions.size() ? siteVersions.get(siteIndex) : 0;
  }
}
