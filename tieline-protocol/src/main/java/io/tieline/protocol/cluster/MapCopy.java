package io.tieline.protocol.cluster;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One holder's copy of the cluster map, and the updates that holders exchange. An update is the
 * whole map for a peer that has none, and otherwise one delta for each site that the peer lacks.
 */
public final class MapCopy {
  /** Request: {@link MapVersions}. Reply: the node's {@link MapVersions} and an update. */
  public static final String PULL_METHOD = "map.pull";

  /** Request: the cluster id and an update. Reply: empty. */
  public static final String PUSH_METHOD = "map.push";

  private static final int MAX_HISTORY_SIZE = 32;

  /** Replaced site maps, oldest first: the bases of deltas. */
  private final ArrayDeque<SiteMap> history = new ArrayDeque<>();

  private @Nullable ClusterMap map;

  public @Nullable ClusterMap getMap() {
    return map;
  }

  public MapVersions getVersions() {
    return MapVersions.of(map);
  }

  /** Writes what {@code peer}, a holder in the same cluster or without a map, lacks. */
  public WireWriter writeUpdate(WireWriter output, MapVersions peer) {
    if (map != null && peer.clusterId() == 0) {
      return MapCodec.writeMap(output.writeBoolean(true), map);
    }
    List<SiteMap> newer =
        map == null ? List.of() : map.getSites().stream().filter(peer::lacks).toList();
    return output
        .writeBoolean(false)
        .writeLong(getVersions().clusterId())
        .writeList(
            newer, (writer, site) -> SiteMapDelta.create(findBase(site, peer), site).write(writer));
  }

  /** Returns the body of a {@link #PUSH_METHOD} request to {@code peer}. */
  public WireWriter createPush(MapVersions peer) {
    return writeUpdate(new WireWriter().writeLong(getVersions().clusterId()), peer);
  }

  /**
   * Reads an update and returns the map that would result from it, for {@link #setMap}; null if it
   * has nothing new or belongs to another cluster.
   */
  public @Nullable ClusterMap readUpdate(WireReader input) {
    if (input.readBoolean()) {
      ClusterMap received = MapCodec.readMap(input);
      return map == null
          ? received
          : applyDeltas(
              received.getSettings().clusterId(),
              received.getSites().stream().map(site -> SiteMapDelta.create(null, site)).toList());
    }
    return applyDeltas(input.readLong(), input.readList(SiteMapDelta::read));
  }

  /** Returns the map that would result from {@code deltas}, or null if none of them applies. */
  public @Nullable ClusterMap applyDeltas(long clusterId, List<SiteMapDelta> deltas) {
    if (map == null || map.getSettings().clusterId() != clusterId) {
      return null;
    }
    List<SiteMap> sites = new ArrayList<>(map.getSites());
    boolean changed = false;
    for (SiteMapDelta delta : deltas) {
      int siteIndex = delta.changes().getIndex();
      SiteMap site = siteIndex < sites.size() ? delta.applyTo(sites.get(siteIndex)) : null;
      if (site != null) {
        sites.set(siteIndex, site);
        changed = true;
      }
    }
    return changed ? new ClusterMap(map.getSettings(), sites) : null;
  }

  public void setMap(ClusterMap newMap) {
    if (map != null) {
      MapVersions previous = MapVersions.of(map);
      for (SiteMap site : newMap.getSites()) {
        if (previous.lacks(site)) {
          history.add(map.getSites().get(site.getIndex()));
        }
      }
      while (history.size() > MAX_HISTORY_SIZE) {
        history.remove();
      }
    }
    map = newMap;
  }

  private @Nullable SiteMap findBase(SiteMap site, MapVersions peer) {
    return history.stream()
        .filter(old ->
            old.getIndex() == site.getIndex()
                && old.epoch().number() == site.epoch().number()
                && !peer.lacks(old)
                && old.version() == peer.getVersion(site.getIndex()))
        .findFirst()
        .orElse(null);
  }
}
