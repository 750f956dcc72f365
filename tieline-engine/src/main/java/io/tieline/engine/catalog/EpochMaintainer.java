package io.tieline.engine.catalog;

import io.tieline.engine.catalog.balance.SiteController;
import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteEpoch;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.cluster.SiteMapDelta;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import java.util.List;
import java.util.stream.Stream;

/**
 * Runs on the leader of a site's catalog while the site is hosted or moving. It cancels a move
 * whose command has not committed it in time, and gives a hosted site the present nodes of its
 * host.
 */
final class EpochMaintainer {
  private static final long CHECK_INTERVAL_NS = 500_000_000;

  private final EventLoop loop;
  private final NodeDirectory directory;
  private final String siteName;
  private final SiteController.Catalog catalog;
  private final Timer timer;
  private long pendingSeedId;
  private long pendingSinceNs;

  EpochMaintainer(
      EventLoop loop, NodeDirectory directory, String siteName, SiteController.Catalog catalog) {
    this.loop = loop;
    this.directory = directory;
    this.siteName = siteName;
    this.catalog = catalog;
    timer = loop.createTimer(this::checkSite);
    timer.scheduleBy(loop.getNowNs());
    directory.addMapListener(() -> timer.scheduleBy(loop.getNowNs()));
  }

  private void checkSite() {
    SiteMap cached = directory.findSite(siteName);
    if (cached == null || (!cached.isHosted() && cached.epoch().pendingMove() == null)) {
      return;
    }
    timer.scheduleBy(loop.getNowNs() + CHECK_INTERVAL_NS);
    if (pendingSeedId != cached.epoch().getPendingSeedId()) {
      pendingSeedId = cached.epoch().getPendingSeedId();
      pendingSinceNs = loop.getNowNs();
    }
    SiteMap site = catalog.findLeaderSite();
    SiteMap changed = site == null ? null : followHost(cancelExpiredMove(site));
    if (site != null && changed != null && !changed.equals(site)) {
      catalog.proposeUpdate(
          SiteMapDelta.create(site, changed.withVersion(site.version() + 1)),
          ControlCallback.of(ignored -> {}, message -> {}));
    }
  }

  private SiteMap cancelExpiredMove(SiteMap site) {
    SiteEpoch.Move move = site.epoch().pendingMove();
    if (move == null
        || move.seedId() != pendingSeedId
        || loop.getNowNs() - pendingSinceNs < move.timeoutMs() * 1_000_000) {
      return site;
    }
    loop.getLog()
        .logWarning(
            "cancelling the move of site "
                + siteName
                + ", which was not committed within "
                + move.timeoutMs()
                + " ms");
    return site.withEpoch(site.epoch().withPendingMove(null));
  }

  /** A node that has left the host stays listed, and drains, until it has no replica. */
  private SiteMap followHost(SiteMap site) {
    SiteMap host = directory.findSite(site.epoch().hostSite());
    if (host == null || host.isHosted()) {
      return site;
    }
    List<NodeInfo> formerNodes =
        site.nodes().stream()
            .filter(node ->
                host.findNodeIndex(node.name()) < 0
                    && site.listGroups().stream()
                        .anyMatch(group -> group.replicas().contains(node.name())))
            .toList();
    Stream<NodeInfo> drainedIdleNodes =
        site.epoch().idleNodes().stream()
            .filter(node -> site.drainingNodes().contains(node.name()));
    return site.withNodes(
        Stream.concat(host.nodes().stream(), formerNodes.stream()).toList(),
        Stream.concat(
                host.drainingNodes().stream(),
                Stream.concat(formerNodes.stream(), drainedIdleNodes).map(NodeInfo::name))
            .toList());
  }
}
