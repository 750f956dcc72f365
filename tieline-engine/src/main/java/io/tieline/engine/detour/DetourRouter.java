package io.tieline.engine.detour;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.link.RelayLayout;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.Connection;
import io.tieline.runtime.ConnectionListener;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Service;
import io.tieline.runtime.Timer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Selects the path of a node's connections to other sites, and serves as a transit for other nodes.
 *
 * <p>A transit copies frames without reading them, so links and control calls run end to end as on
 * a longer direct path, and no proof or version depends on this package. A transit offers and uses
 * only its direct paths, which excludes loops.
 */
public final class DetourRouter {
  private static final long TICK_NS = 100_000_000L;
  private static final long ACTIVITY_DURATION_NS = 5_000_000_000L;
  private static final int MIN_SITE_COUNT = 3;

  private record Target(NodeInfo node, SiteRoute route) {}

  private final EventLoop loop;
  private final NodeInfo self;
  private final Timer tickTimer;

  /** By site index. The route of this node's site has no candidates, and is never used. */
  private final List<SiteRoute> routes = new ArrayList<>();

  private final Map<Endpoint, Target> remoteTargets = new HashMap<>();
  private @Nullable ClusterMap map;
  private long activityEndNs;

  public DetourRouter(EventLoop loop, NodeInfo self) {
    this.loop = loop;
    this.self = self;
    tickTimer = loop.createTimer(this::runTick);
    loop.listen(Service.DETOUR, inbound -> new TransitSession(loop, this, inbound));
  }

  /** Returns the loop for the components whose connections may take a detour. */
  public EventLoop createLoop() {
    return new DetourLoop(loop, this);
  }

  /** Returns the number of sites that this node reaches through a transit. */
  public int countDetours() {
    return (int) routes.stream().filter(SiteRoute::isDetoured).count();
  }

  /** Call it after each change of the map. */
  public void setMap(ClusterMap newMap) {
    map = newMap;
    SiteMap ownSite = newMap.findSite(self.site());
    if (ownSite == null || newMap.getSites().size() < MIN_SITE_COUNT) {
      return;
    }
    remoteTargets.clear();
    for (SiteMap site : newMap.getSites()) {
      if (site.getIndex() == routes.size()) {
        routes.add(new SiteRoute(loop, site.name()));
      }
      if (site.isHosted()) {
        routes.get(site.getIndex()).getMonitor().setCandidates(List.of());
      } else if (site.getIndex() != ownSite.getIndex()) {
        SiteRoute route = routes.get(site.getIndex());
        route
            .getMonitor()
            .setCandidates(RelayLayout.selectNodes(site, ownSite.findNodeIndex(self.name())));
        site.nodes().forEach(node -> remoteTargets.put(node.endpoint(), new Target(node, route)));
      }
    }
    tickTimer.scheduleBy(loop.getNowNs());
  }

  Connection connectTarget(Endpoint endpoint, Service service, ConnectionListener listener) {
    Target target = remoteTargets.get(endpoint);
    return target != null && TransitSession.canForward(service)
        ? target.route().connectNode(target.node(), service, listener)
        : loop.connect(endpoint, service, listener);
  }

  @Nullable NodeInfo findNode(String nodeName) {
    return map == null ? null : map.findNode(nodeName);
  }

  /** Returns this node's offer, by site index. */
  List<Integer> listDirectRoundTripsMs() {
    return routes.stream().map(route -> route.getMonitor().getRoundTripMs()).toList();
  }

  /** Watches the paths closely for a time, because links use them or may use them as a detour. */
  void extendActivity() {
    activityEndNs = loop.getNowNs() + ACTIVITY_DURATION_NS;
    scheduleTick(loop.getNowNs() + 1);
  }

  private void scheduleTick(long timeNs) {
    tickTimer.scheduleBy(Math.ceilDiv(Math.max(timeNs, loop.getNowNs() + 1), TICK_NS) * TICK_NS);
  }

  private void runTick() {
    boolean hasLinks = routes.stream().anyMatch(SiteRoute::hasLinks);
    if (hasLinks) {
      extendActivity();
    }
    for (SiteRoute route : routes) {
      route.getMonitor().checkPath(loop.getNowNs() < activityEndNs, hasLinks);
      scheduleTick(route.getMonitor().getNextCheckNs());
    }
    for (int siteIndex = 0; siteIndex < routes.size(); siteIndex++) {
      routes.get(siteIndex).updateRoute(listTransits(siteIndex));
    }
  }

  private List<NodeInfo> listTransits(int siteIndex) {
    return routes.stream()
        .map(SiteRoute::getMonitor)
        .filter(monitor -> monitor.getTransitRoundTripMs(siteIndex) != SiteMonitor.NO_PATH)
        .sorted(Comparator.comparingInt(monitor -> monitor.getTransitRoundTripMs(siteIndex)))
        .map(monitor -> Objects.requireNonNull(monitor.getPeer()))
        .toList();
  }
}
