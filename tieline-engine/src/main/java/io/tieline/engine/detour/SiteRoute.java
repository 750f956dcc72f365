package io.tieline.engine.detour;

import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.runtime.Connection;
import io.tieline.runtime.ConnectionListener;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Service;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The path of new connections to one other site. A detour starts when the site is unreachable while
 * a transit site offers it, and ends once the direct path has worked for 10 s, or no site offers
 * it.
 */
final class SiteRoute {
  private static final long RETURN_DELAY_NS = 10_000_000_000L;

  /**
   * How long a transit must have been offered. After a start or a heal the paths appear in any
   * order, and the direct one gets this long to follow.
   */
  private static final long MIN_OFFER_DURATION_NS = 700_000_000L;

  /**
   * A partition of the network starts a detour through a site whose offer is outdated. It must not
   * resume after the heal. A failed transit node is replaced in less than this time.
   */
  private static final long MAX_OFFER_GAP_NS = 2_000_000_000L;

  private final EventLoop loop;
  private final String siteName;
  private final SiteMonitor monitor;
  private final Set<RoutedConnection> connections = new LinkedHashSet<>();
  private @Nullable NodeInfo transit;
  private long offerStartNs;
  private long lastOfferNs;
  private boolean detoured;

  SiteRoute(EventLoop loop, String siteName) {
    this.loop = loop;
    this.siteName = siteName;
    monitor = new SiteMonitor(loop);
  }

  SiteMonitor getMonitor() {
    return monitor;
  }

  boolean hasLinks() {
    return connections.stream().anyMatch(connection -> connection.service == Service.LINK);
  }

  boolean isDetoured() {
    return detoured && transit != null;
  }

  Connection connectNode(NodeInfo target, Service service, ConnectionListener listener) {
    RoutedConnection connection =
        new RoutedConnection(
            loop,
            target,
            usesTransit(service) ? transit : null,
            service,
            listener,
            connections::remove);
    connections.add(connection);
    return connection;
  }

  /** A silent link dials again and again, so it need not wait until the site is unreachable. */
  private boolean usesTransit(Service service) {
    return detoured || (service == Service.LINK && isSuspected());
  }

  private boolean isSuspected() {
    return monitor.hasTimedOut() && transit != null && isOfferStable();
  }

  private boolean isOfferStable() {
    return loop.getNowNs() - offerStartNs >= MIN_OFFER_DURATION_NS;
  }

  /** Re-evaluates the path. {@code transits} are the nodes that offer the site, best first. */
  void updateRoute(List<NodeInfo> transits) {
    NodeInfo bestTransit = transits.isEmpty() ? null : transits.getFirst();
    if (transit == null) {
      offerStartNs = loop.getNowNs();
    } else {
      lastOfferNs = loop.getNowNs();
    }
    transit = bestTransit;
    if (bestTransit != null && monitor.isUnreachable()) {
      if (!detoured && isOfferStable()) {
        detoured = true;
        loop.getLog()
            .logWarning(
                "site "
                    + siteName
                    + " is unreachable; taking a detour through "
                    + bestTransit.site());
      }
    } else if (detoured && monitor.getHealthyDurationNs() >= RETURN_DELAY_NS) {
      detoured = false;
      loop.getLog().logInfo("returning to the direct path to site " + siteName);
    } else if (detoured && loop.getNowNs() - lastOfferNs >= MAX_OFFER_GAP_NS) {
      detoured = false;
      loop.getLog().logInfo("ending the detour to site " + siteName + ", which no site offers");
    }
    for (RoutedConnection connection : List.copyOf(connections)) {
      if (isObsolete(connection, transits)) {
        connection.reportObsoletePath();
      }
    }
  }

  /** After a one-way cut frames still arrive for a time, so the listener would notice it late. */
  private boolean isObsolete(RoutedConnection connection, List<NodeInfo> transits) {
    NodeInfo usedTransit = connection.getTransit();
    if (usedTransit == null && !connection.isOpen() && connection.service == Service.LINK) {
      return transit != null && usesTransit(Service.LINK);
    }
    if (usedTransit == null) {
      // A direct connection that works again is kept: replacing it would gain nothing.
      return isDetoured() && !monitor.isResponsive();
    }
    return (!detoured && !isSuspected()) || (isDetoured() && !transits.contains(usedTransit));
  }
}
