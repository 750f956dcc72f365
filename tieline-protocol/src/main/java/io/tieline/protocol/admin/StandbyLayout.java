package io.tieline.protocol.admin;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.link.RelayLayout;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Where the copies of each site are kept. Every node derives it from the map. */
public final class StandbyLayout {
  /**
   * The number of nodes that keep a copy. One further candidate replaces either while it is down.
   */
  public static final int HOLDER_COUNT = 2;

  private StandbyLayout() {}

  /**
   * Returns the next site, in cyclic order, that runs on nodes of its own and does not host {@code
   * site}.
   */
  public static Optional<SiteMap> findStandbySite(ClusterMap map, SiteMap site) {
    List<SiteMap> sites = map.getSites();
    return IntStream.range(1, sites.size())
        .mapToObj(offset -> sites.get((site.getIndex() + offset) % sites.size()))
        .filter(other -> !other.isHosted() && !other.name().equals(site.getHostName()))
        .findFirst();
  }

  /**
   * Returns the nodes that may keep a copy, preferred one first. They start at the second node,
   * since the first usually leads.
   */
  public static List<NodeInfo> listCandidates(ClusterMap map, SiteMap site) {
    return findStandbySite(map, site)
        .map(standby -> RelayLayout.selectNodes(standby, 1))
        .orElse(List.of());
  }
}
