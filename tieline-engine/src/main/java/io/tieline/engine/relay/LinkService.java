package io.tieline.engine.relay;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.link.Copy;
import io.tieline.protocol.link.LinkCache;
import io.tieline.protocol.link.LinkServer;
import io.tieline.protocol.link.OwnedTables;
import io.tieline.protocol.link.RelayLayout;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Service;
import java.util.function.ObjIntConsumer;

/**
 * The links of a node. Its partitions and its HTTP layer read from one cache of copies, and the
 * node serves that same cache to whoever subscribes, so every node can be a relay.
 */
public final class LinkService extends LinkCache {
  private final EventLoop loop;
  private final Directory directory;
  private final NodeRoutes routes;
  private final LinkServer server;
  private final PinnedCopies pinnedCopies;

  public LinkService(EventLoop loop, NodeInfo self, Directory directory, OwnedTables ownedTables) {
    super(loop, directory, self.name(), new NodeRoutes(self), ownedTables);
    this.loop = loop;
    this.directory = directory;
    routes = new NodeRoutes(self);
    server = new LinkServer(this);
    pinnedCopies = new PinnedCopies(this, self.name());
  }

  /** Accepts subscribers and opens the links of pinned views. */
  public void start() {
    loop.listen(Service.LINK, server);
    directory.addMapListener(this::applyMap);
    applyMap();
  }

  /** Passes the copy and the partition id of each pinned view that this node holds for its site. */
  public void forEachPinnedCopy(ObjIntConsumer<Copy> consumer) {
    pinnedCopies.forEachCopy(consumer);
  }

  public LinkServer getServer() {
    return server;
  }

  private void applyMap() {
    ClusterMap map = directory.getMap();
    SiteMap site = map == null ? null : routes.findOwnSite(map);
    if (map != null && site != null) {
      pinnedCopies.updatePins(map, site);
      server.setDedicatedRelay(routes.isAmong(RelayLayout.listDedicatedRelays(map, site)));
    }
  }
}
