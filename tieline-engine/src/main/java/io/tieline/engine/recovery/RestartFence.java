package io.tieline.engine.recovery;

import io.tieline.protocol.admin.StandbyLayout;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.SiteEpoch;
import io.tieline.protocol.cluster.SiteMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Whether this process knows the current epoch of each site. It does no I/O and reads no clock.
 *
 * <p>A process that starts cannot tell whether its site was taken over, moved or force-recovered
 * while it was down, so it owns no partition until one of these has confirmed the site:
 *
 * <ul>
 *   <li>a confirmed process of its own site. A takeover requires that all of those have stopped;
 *   <li>the catalog of the site's standby, which commits every takeover, if that is confirmed
 *       itself. Otherwise it may be a former catalog of a standby that was taken over too;
 *   <li>the catalogs of all other sites, as after a restart of the whole cluster;
 *   <li>an operator.
 * </ul>
 *
 * <p>No cached map confirms a site. One in which the site has no standby may predate the return of
 * another site, which may since have taken this one over. Only a cluster of one site needs no
 * confirmation, because its list of sites is fixed.
 *
 * <p>The caller adopts the map of each answer before it records the answer. A confirmation lasts
 * until the process ends, and is never written to disk.
 */
final class RestartFence {
  private final String ownSiteName;
  private final Set<String> confirmedSites = new TreeSet<>();

  /** The other nodes of this site that have answered. */
  private final Set<String> reachedPeers = new HashSet<>();

  /** The other sites of which any node has answered. */
  private final Set<String> reachedSites = new HashSet<>();

  /** For each other site whose catalog has answered: whether that was confirmed. */
  private final Map<String, Boolean> catalogAnswers = new HashMap<>();

  RestartFence(String ownSiteName) {
    this.ownSiteName = ownSiteName;
  }

  boolean isConfirmed(String siteName) {
    return confirmedSites.contains(siteName);
  }

  List<String> listConfirmedSites() {
    return List.copyOf(confirmedSites);
  }

  /** Records the confirmation by an operator. */
  void confirmSite(String siteName) {
    confirmedSites.add(siteName);
  }

  /** Records the answer of another process of this node's site. */
  void recordPeerAnswer(String nodeName, List<String> peerConfirmedSites) {
    reachedPeers.add(nodeName);
    confirmedSites.addAll(peerConfirmedSites);
  }

  void recordNodeAnswer(String siteName) {
    reachedSites.add(siteName);
  }

  void recordCatalogAnswer(String siteName, boolean confirmed) {
    catalogAnswers.merge(siteName, confirmed, Boolean::logicalOr);
  }

  /** Confirms the sites for which the recorded answers suffice in {@code map}. */
  void evaluateAnswers(ClusterMap map) {
    for (SiteMap site : map.getSites()) {
      if (isLocal(site)
          && (map.getSites().size() == 1 || findConfirmer(map, site).isPresent())
          && listAwaitedSites(map, site).isEmpty()) {
        confirmedSites.add(site.name());
      }
    }
    // A site that comes to these nodes later does so in an epoch that begins while they run.
    // This node's map alone may lack an arrival from before its start.
    if (isConfirmed(ownSiteName) && hasMapsOfMajority(map)) {
      map.getSites().stream()
          .filter(site -> !isLocal(site))
          .forEach(site -> confirmedSites.add(site.name()));
    }
  }

  private boolean hasMapsOfMajority(ClusterMap map) {
    SiteMap ownSite = Objects.requireNonNull(map.findSite(ownSiteName));
    return 2 * (reachedPeers.size() + 1)
        > (ownSite.isHosted() ? ownSite.epoch().idleNodes() : ownSite.nodes()).size();
  }

  /**
   * Returns the sites whose answers the confirmation of {@code site} needs next. For an unconfirmed
   * site, an empty list means that only a confirmed process or an operator can confirm it.
   */
  List<String> listAwaitedSites(ClusterMap map, SiteMap site) {
    // The end of a pending move can relocate the site, or give it another standby.
    Stream<String> destinations =
        map.getSites().stream()
            .flatMap(other -> Stream.ofNullable(other.epoch().pendingMove()))
            .map(SiteEpoch.Move::destinationSite)
            .filter(name -> !name.equals(ownSiteName) && !reachedSites.contains(name));
    return Stream.concat(streamAwaitedCatalogs(map, site), destinations).distinct().toList();
  }

  private Stream<String> streamAwaitedCatalogs(ClusterMap map, SiteMap site) {
    String confirmer = findConfirmer(map, site).orElse("");
    if (confirmer.isEmpty() || catalogAnswers.getOrDefault(confirmer, false)) {
      return Stream.empty();
    }
    if (!catalogAnswers.containsKey(confirmer)) {
      return Stream.of(confirmer);
    }
    return map.getSites().stream()
        .filter(other -> !other.isHosted())
        .map(SiteMap::name)
        .filter(name -> !name.equals(ownSiteName) && !catalogAnswers.containsKey(name));
  }

  private Optional<String> findConfirmer(ClusterMap map, SiteMap site) {
    // An idle node asks the host, which would have moved the site back to it.
    return site.getHostName().equals(ownSiteName)
        ? StandbyLayout.findStandbySite(map, site).map(SiteMap::name)
        : Optional.of(site.getHostName());
  }

  private boolean isLocal(SiteMap site) {
    return site.name().equals(ownSiteName) || site.getHostName().equals(ownSiteName);
  }
}
