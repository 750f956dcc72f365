package io.tieline.engine.catalog.directory;

import io.tieline.protocol.admin.StandbyLayout;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.MapCopy;
import io.tieline.protocol.cluster.MapVersions;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Spreads site maps. In an exchange two nodes compare versions, and each sends the deltas that the
 * other lacks; an idle exchange is one request and one reply of about 30 bytes.
 *
 * <p>In a site, node {@code i} of {@code n} exchanges with {@code i + 1}, {@code 2i} and {@code 2i
 * + 1} modulo {@code n}: a de Bruijn graph, in which each node has at most six peers and a change
 * reaches all in log2(n) steps. It does so after each change and once a second, and adds one random
 * node after a failure.
 *
 * <p>Between sites, only the catalog's replicas exchange, each with one node of every other site:
 * the leader after each change, and all of them once a second. Every node does so when it starts,
 * and an idle one once a second, because its host may be lost.
 */
final class MapGossip {
  private static final long INTERVAL_NS = 1_000_000_000;
  private static final long CALL_TIMEOUT_NS = 1_800_000_000;

  private final EventLoop loop;
  private final ControlClient control;
  private final NodeDirectory directory;
  private final MapCopy copy;
  private final Timer periodicTimer;
  private final Timer siteTimer;
  private final Timer crossSiteTimer;

  private final Set<String> busyPeers = new HashSet<>();

  /** By site name: when this process last compared its map with one of that site's nodes. */
  private final Map<String, Long> contactTimesNs = new HashMap<>();

  private String lastRefusal = "";
  private boolean siteExchangeFailed;
  private int idleContactCount;

  MapGossip(EventLoop loop, ControlClient control, NodeDirectory directory, MapCopy copy) {
    this.loop = loop;
    this.control = control;
    this.directory = directory;
    this.copy = copy;
    periodicTimer = loop.createTimer(this::exchangePeriodically);
    siteTimer = loop.createTimer(this::exchangeInSite);
    crossSiteTimer = loop.createTimer(this::exchangeAcrossSites);
    periodicTimer.scheduleBy(loop.getNowNs());
  }

  /** Returns whether this node's exchanges with the standby of its own site go unanswered. */
  boolean isStandbyUnreachable() {
    SiteMap site = Objects.requireNonNull(directory.getOwnSite());
    return StandbyLayout.findStandbySite(Objects.requireNonNull(directory.getMap()), site)
        .filter(standby -> {
          Long contactNs = contactTimesNs.get(standby.name());
          return contactNs == null
              || (exchangesAcrossSites(site)
                  && loop.getNowNs() - contactNs > INTERVAL_NS + CALL_TIMEOUT_NS);
        })
        .isPresent();
  }

  private boolean exchangesAcrossSites(SiteMap ownSite) {
    return ownSite.isHosted() || ownSite.catalog().replicas().contains(directory.getSelf().name());
  }

  void requestSiteExchange() {
    siteTimer.scheduleBy(loop.getNowNs());
  }

  void requestCrossSiteExchange() {
    crossSiteTimer.scheduleBy(loop.getNowNs());
  }

  private void exchangePeriodically() {
    periodicTimer.scheduleBy((loop.getNowNs() / INTERVAL_NS + 1) * INTERVAL_NS);
    SiteMap site = directory.getOwnSite();
    if (site == null) {
      return;
    }
    exchangeInSite();
    if (siteExchangeFailed) {
      siteExchangeFailed = false;
      exchangeWith(site.nodes().get(loop.getRandom().nextInt(site.nodes().size())), () -> {});
    }
    if (exchangesAcrossSites(site) || isStandbyUnreachable()) {
      exchangeAcrossSites();
    }
  }

  private void exchangeInSite() {
    SiteMap site = directory.getOwnSite();
    if (site != null) {
      List<NodeInfo> nodes = site.listAllNodes();
      int index = nodes.stream().map(NodeInfo::name).toList().indexOf(directory.getSelf().name());
      for (int peerIndex : new int[] {index + 1, 2 * index, 2 * index + 1}) {
        exchangeWith(
            nodes.get(Math.floorMod(peerIndex, nodes.size())), () -> siteExchangeFailed = true);
      }
    }
  }

  private void exchangeAcrossSites() {
    ClusterMap map = directory.getMap();
    for (SiteMap site : map == null ? List.<SiteMap>of() : map.getSites()) {
      if (!site.name().equals(directory.getSelf().site())) {
        NodeInfo contact = directory.getContact(site.getIndex());
        exchangeWith(contact, () -> directory.reportContactFailure(site.getIndex(), contact));
        // The idle nodes cannot start an exchange if all of their host's addresses have changed.
        List<NodeInfo> idleNodes = site.epoch().idleNodes();
        if (!idleNodes.isEmpty() && site.getHostName().equals(directory.getSelf().site())) {
          exchangeWith(
              idleNodes.get(Math.floorMod(idleContactCount++, idleNodes.size())), () -> {});
        }
      }
    }
  }

  private void exchangeWith(NodeInfo peer, Runnable failureHandler) {
    if (peer.name().equals(directory.getSelf().name()) || !busyPeers.add(peer.name())) {
      return;
    }
    control.call(
        peer.endpoint(),
        MapCopy.PULL_METHOD,
        copy.getVersions().write(new WireWriter()),
        CALL_TIMEOUT_NS,
        ControlCallback.of(
            reply -> handlePullReply(peer, reply),
            message -> {
              busyPeers.remove(peer.name());
              failureHandler.run();
            }));
  }

  private void handlePullReply(NodeInfo peer, WireReader reply) {
    busyPeers.remove(peer.name());
    MapVersions peerVersions = MapVersions.read(reply);
    ClusterMap updated = copy.readUpdate(reply);
    if (updated != null) {
      directory.acceptMap(updated);
    }
    if (peerVersions.clusterId() != 0 && !peer.site().equals(directory.getSelf().site())) {
      contactTimesNs.put(peer.site(), loop.getNowNs());
    }
    ClusterMap map = copy.getMap();
    if (map != null && map.getSites().stream().anyMatch(peerVersions::lacks)) {
      busyPeers.add(peer.name());
      MapVersions pushedVersions = copy.getVersions();
      control.call(
          peer.endpoint(),
          MapCopy.PUSH_METHOD,
          copy.createPush(peerVersions),
          CALL_TIMEOUT_NS,
          ControlCallback.of(
              ignored -> {
                busyPeers.remove(peer.name());
                if (!pushedVersions.equals(copy.getVersions())) {
                  exchangeWith(peer, () -> {});
                }
              },
              message -> handlePushFailure(peer, message)));
    }
  }

  private void handlePushFailure(NodeInfo peer, String message) {
    busyPeers.remove(peer.name());
    if (!message.equals(lastRefusal)) {
      lastRefusal = message;
      loop.getLog().logWarning("could not send the cluster map to " + peer.name() + ": " + message);
    }
  }
}
