package io.tieline.protocol.link;

import io.tieline.runtime.Connection;
import io.tieline.runtime.ConnectionAcceptor;
import io.tieline.runtime.ConnectionListener;
import io.tieline.runtime.Role;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Serves a node's cache to other nodes and to clients, which have separate frame budgets. */
public final class LinkServer implements ConnectionAcceptor {
  /** Credit keeps the output far below this, unless a peer answers requests that it never read. */
  private static final long MAX_QUEUED_BYTES = 64 << 20;

  private final LinkCache cache;
  private final PublisherPool nodePool;
  private final PublisherPool clientPool;
  private final LinkBudget budget;
  private final WireWriter output = new WireWriter(64 << 10);

  public LinkServer(LinkCache cache) {
    this.cache = cache;
    budget = new LinkBudget(cache.loop);
    nodePool = new PublisherPool(cache.loop, PublisherLimits.NODES);
    clientPool = new PublisherPool(cache.loop, PublisherLimits.CLIENTS);
  }

  /** Selects the frame budgets; see {@link RelayLayout#listDedicatedRelays}. */
  public void setDedicatedRelay(boolean dedicated) {
    nodePool.dedicated = dedicated;
    clientPool.dedicated = dedicated;
  }

  /** A client must be refused otherwise, so that it tries another node. */
  public boolean isAnsweringReads() {
    return cache.isAnsweringReads();
  }

  public AddressSession openSession(AddressSession.Transport transport) {
    return new AddressSession(cache.trackers, clientPool, budget, transport);
  }

  /** Returns the number of connected subscribers, nodes included. */
  public int getSubscriberCount() {
    return nodePool.getPublisherCount() + clientPool.getPublisherCount();
  }

  public long getSentRowCount() {
    return nodePool.getSentRowCount() + clientPool.getSentRowCount();
  }

  public FlushTotals getNodeFlushTotals() {
    return nodePool.getFlushTotals();
  }

  public FlushTotals getClientFlushTotals() {
    return clientPool.getFlushTotals();
  }

  @Override
  public ConnectionListener accept(Connection inbound) {
    return new ConnectionListener() {
      private @Nullable BinarySession session;

      @Override
      public void onOpen(Connection connection) {
        Role role = connection.getPeer().role();
        if (role.includes(Role.VIEWER)
            && cache.directory.getMap() != null
            && (role == Role.NODE || isAnsweringReads())) {
          PublisherPool pool = role == Role.NODE ? nodePool : clientPool;
          session = new BinarySession(cache, pool, budget, connection, output);
        } else {
          connection.close();
        }
      }

      @Override
      public void onFrame(Connection connection, WireReader frame) {
        if (session != null) {
          connection.checkQueuedBytes(MAX_QUEUED_BYTES);
          session.onFrame(connection, frame);
        }
      }

      @Override
      public void onClose(Connection connection, String reason) {
        if (session != null) {
          session.onClose(connection, reason);
        }
      }
    };
  }
}
