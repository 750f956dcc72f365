package io.tieline.engine.node;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.protocol.admin.AddressChange;
import io.tieline.protocol.admin.AdminMethods;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The addresses at which replication finds the members: those of the map, and those that a running
 * {@code cluster add-node} announces. The catalog that must commit a new address may have no quorum
 * without the nodes that have one.
 */
final class ReplicationAddresses {
  /** Nobody else dials an announced address, so it must not outlast an interrupted command. */
  private static final long ANNOUNCEMENT_TIMEOUT_NS = 5_000_000_000L;

  private final EventLoop loop;
  private final NodeDirectory directory;
  private final Runnable changeListener;
  private final Timer expiryTimer;
  private List<AddressChange> changes = List.of();

  ReplicationAddresses(
      EventLoop loop, NodeDirectory directory, ControlServer server, Runnable changeListener) {
    this.loop = loop;
    this.directory = directory;
    this.changeListener = changeListener;
    expiryTimer = loop.createTimer(() -> setChanges(List.of()));
    directory.addMapListener(changeListener);
    server.register(AdminMethods.ANNOUNCE_ADDRESSES, Role.ADMIN, this::handleAnnouncement);
  }

  @Nullable Endpoint findEndpoint(String nodeName) {
    ClusterMap map = directory.getMap();
    NodeInfo node = map == null ? null : map.findNode(nodeName);
    NodeInfo self = directory.getSelf();
    // Two sites that are cut off from each other can add the same name, and no group spans sites.
    if (node == null || !(node.site().equals(self.site()) || nodeName.equals(self.name()))) {
      return null;
    }
    Endpoint mappedEndpoint = node.endpoint();
    for (AddressChange change : changes) {
      if (change.nodeName().equals(nodeName) && change.mappedEndpoint().equals(mappedEndpoint)) {
        return change.newEndpoint();
      }
    }
    return mappedEndpoint;
  }

  private void handleAnnouncement(WireReader request, ControlCallback reply) {
    ClusterMap map = directory.getMap();
    if (map == null || map.getSettings().clusterId() != request.readLong()) {
      reply.onFailure("node " + directory.getSelf().name() + " does not have this cluster's map");
    } else {
      setChanges(request.readList(AddressChange::read));
      expiryTimer.cancel();
      expiryTimer.scheduleBy(loop.getNowNs() + ANNOUNCEMENT_TIMEOUT_NS);
      reply.onSuccess(new WireWriter(0));
    }
  }

  private void setChanges(List<AddressChange> newChanges) {
    changes = newChanges;
    changeListener.run();
  }
}
