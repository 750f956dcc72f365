package io.tieline.protocol.ingest;

import io.tieline.protocol.cluster.EditVersions;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.runtime.Connection;
import io.tieline.runtime.ConnectionListener;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Service;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A router's connection to one node. It dials on demand, with overlapping attempts, and replaces a
 * connection that stays silent, so that TCP's retransmission backoff never outlasts a cut.
 */
final class NodeChannel implements ConnectionListener {
  private static final long DIAL_INTERVAL_NS = 200_000_000L;
  private static final long SILENCE_TIMEOUT_NS = 1_500_000_000L;

  /** Covers two keep-alive intervals of a node whose frames wait in its queue. */
  private static final long SLOW_NODE_SILENCE_NS = 1_000_000_000L;

  private static final long IDLE_TIMEOUT_NS = 60_000_000_000L;
  private static final long MAX_QUEUED_BYTES = 2 << 20;

  /** Longer frames are split, so that a slow link still delivers one within the silence timeout. */
  private static final int FRAME_BYTES = 64 << 10;

  final NodeInfo node;

  /** The node's last {@link IngestMessage#BATCH_INTERVAL}. */
  long batchIntervalNs;

  private final IngestRouter router;
  private final EventLoop loop;
  private final WireWriter frame = new WireWriter();
  private final List<Connection> attempts = new ArrayList<>();
  private @Nullable Connection connection;
  private long nextDialNs;
  private long lastUseNs;
  private boolean timedOut;

  /** The node counts as responsive until this time. */
  private long responsiveUntilNs;

  /** Since when a frame from the node is due; 0 if none is. */
  private long silentSinceNs;

  /** The number of batches that the node has not answered. */
  private int unansweredCount;

  NodeChannel(IngestRouter router, NodeInfo node) {
    this.router = router;
    this.node = node;
    loop = router.loop;
  }

  /** Returns whether a message can be sent now, and dials if there is no connection. */
  boolean prepareSend() {
    lastUseNs = loop.getNowNs();
    if (connection == null && lastUseNs >= nextDialNs) {
      nextDialNs = lastUseNs + DIAL_INTERVAL_NS;
      attempts.add(loop.connect(node.endpoint(), Service.INGEST, this));
    }
    return connection != null && connection.getQueuedBytes() < MAX_QUEUED_BYTES;
  }

  /** Starts a message, which the caller completes and the router flushes. */
  WireWriter startMessage(IngestMessage type, int partitionId) {
    if (frame.getLength() >= loop.varyConstant(FRAME_BYTES, 1, 256)) {
      flushFrame();
    }
    if (type != IngestMessage.CONFIRM_FEED
        && type != IngestMessage.RELAY_QUERY
        && silentSinceNs == 0) {
      silentSinceNs = loop.getNowNs();
    }
    if (frame.getLength() == 0) {
      router.addUnflushedChannel(this);
    }
    unansweredCount += type == IngestMessage.BATCH ? 1 : 0;
    return type.writeHeader(frame, partitionId);
  }

  void sendQuery(int partitionId, String feed) {
    startMessage(IngestMessage.QUERY, partitionId).writeString(feed);
  }

  void flushFrame() {
    if (connection != null && frame.getLength() > 0) {
      connection.send(frame);
    }
    frame.reset();
  }

  /**
   * Returns whether the node has sent a frame recently. After a late frame, a longer silence is
   * expected.
   */
  boolean isResponsive() {
    return connection != null && loop.getNowNs() < responsiveUntilNs;
  }

  /** Closes a silent connection, and returns whether the channel is unused. */
  boolean checkTimeouts() {
    long nowNs = loop.getNowNs();
    if (connection != null && silentSinceNs != 0 && nowNs - silentSinceNs > SILENCE_TIMEOUT_NS) {
      timedOut = true;
      close();
      timedOut = false;
    }
    return nowNs - lastUseNs > IDLE_TIMEOUT_NS;
  }

  /** Returns whether the connection that is being closed was silent, as on a very slow link. */
  boolean hasTimedOut() {
    return timedOut;
  }

  void close() {
    attempts.forEach(Connection::close);
    attempts.clear();
    if (connection != null) {
      connection.close();
      connection = null;
      silentSinceNs = 0;
      unansweredCount = 0;
      batchIntervalNs = 0;
      frame.reset();
      router.onChannelClosed(this);
    }
  }

  @Override
  public void onOpen(Connection opened) {
    attempts.remove(opened);
    close();
    connection = opened;
    router.onChannelOpened();
  }

  @Override
  public void onFrame(Connection source, WireReader input) {
    long nowNs = loop.getNowNs();
    boolean isLate = silentSinceNs != 0 && nowNs - silentSinceNs >= OwnerRoute.SEARCH_DELAY_NS;
    responsiveUntilNs =
        Math.max(
            responsiveUntilNs,
            nowNs + (isLate ? SLOW_NODE_SILENCE_NS : OwnerRoute.SEARCH_DELAY_NS));
    while (input.hasRemaining() && source == connection) {
      IngestMessage type = IngestMessage.readType(input);
      unansweredCount -= type.isBatchReply() ? 1 : 0;
      int partitionId = input.readVarInt();
      if (type == IngestMessage.RELAYED_PRESENCE) {
        router.onRelayedPresence(
            partitionId, input.readString(), input.readEnum(FeedPresence.VALUES));
        continue;
      }
      PartitionQueue queue = router.getRepliedQueue(partitionId);
      if (type == IngestMessage.STOPPED) {
        queue.route.onStopped(input.readString());
      } else if (type == IngestMessage.BATCH_INTERVAL) {
        batchIntervalNs = input.readVarInt() * 1_000_000L;
      } else if (type == IngestMessage.EDIT_VERSIONS) {
        onEditVersions(queue.partitionId, EditVersions.read(input));
      } else {
        if (type == IngestMessage.OWNER) {
          router.rollbackDetector.onReply(queue.partitionId, loop.getNowNs());
        }
        queue.onMessage(this, type, input);
      }
    }
    silentSinceNs = unansweredCount > 0 ? loop.getNowNs() : 0;
  }

  @Override
  public void onClose(Connection source, String reason) {
    if (source == connection) {
      close();
    } else {
      attempts.remove(source);
    }
  }

  private void onEditVersions(int partitionId, EditVersions versions) {
    if (router.rollbackDetector.hasLostEdit(partitionId, versions, router.directory.getMap())) {
      router.routeCache.invalidateRoutes(router);
    }
    router.getRepliedQueue(partitionId).edits.onEditVersion(versions.editVersion());
    router.rollbackDetector.onVersions(partitionId, versions, loop.getNowNs());
  }
}
