package io.tieline.protocol.link;

import io.tieline.api.LinkPriority;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.runtime.Timer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The subscribing end of the connection to one node, with one channel per partition. */
final class SubscriberConnection implements Dialer.Listener {
  private static final long IDLE_TIMEOUT_NS = 5_000_000_000L;
  private static final long SLOW_LOG_INTERVAL_NS = 10_000_000_000L;
  private static final int MAX_FRAME_BYTES = 4 << 10;

  /** Subscriptions that the publisher has not yet read; tokens wait behind them. */
  private static final int MAX_UNREAD_BYTES = 32 << 10;

  private static final LinkPriority[] PRIORITIES = LinkPriority.values();
  private static final StreamKind[] STREAM_KINDS = StreamKind.values();

  final String nodeName;
  final Dialer dialer;
  final HopMonitor hopMonitor = new HopMonitor();
  private final LinkCache cache;
  private final Timer sendTimer;
  private final Map<Integer, SubscriberChannel> channels = new LinkedHashMap<>();
  private final List<SubscriberChannel> changedChannels = new ArrayList<>();
  private final WireWriter output = new WireWriter();

  private int nextChannelId;
  private long idleSinceNs;
  private long reservationEndNs;
  private long nextSlowLogNs;
  private long sentBytes;
  private long readBytes;
  private boolean sendBlocked;

  /** The history id in the previous {@code JOIN} record of this connection. */
  private long historyId;

  SubscriberConnection(LinkCache cache, String nodeName) {
    this.cache = cache;
    this.nodeName = nodeName;
    dialer = new Dialer(cache.loop, cache.silenceTimeoutNs, this);
    sendTimer = cache.loop.createTimer(this::sendRequests);
  }

  SubscriberChannel openChannel(CopyTable table) {
    if (channels.isEmpty()) {
      dialer.extendTimeout(cache.loop.getNowNs() - idleSinceNs);
      if (dialer.isConnected()) {
        // The allowance for drift since the last token would be added to every age.
        writeCredit(0);
      }
    }
    SubscriberChannel channel = new SubscriberChannel(cache, this, table, nextChannelId++);
    channels.put(channel.id, channel);
    if (dialer.isConnected()) {
      writeOpen(channel);
    } else {
      checkConnection();
    }
    return channel;
  }

  private void writeOpen(SubscriberChannel channel) {
    LinkFormat.writeTag(output, LinkFormat.OPEN_CHANNEL, channel.id)
        .writeVarLong(channel.table.partitionId);
    scheduleSend();
  }

  void writeHeldVersion(SubscriberChannel channel, HeldVersion held) {
    held.write(LinkFormat.writeTag(output, LinkFormat.HELD_VERSION, channel.id));
    scheduleSend();
  }

  void closeChannel(SubscriberChannel channel) {
    channels.remove(channel.id);
    idleSinceNs = cache.loop.getNowNs();
    if (dialer.isConnected()) {
      LinkFormat.writeTag(output, LinkFormat.CLOSE_CHANNEL, channel.id);
      scheduleSend();
    }
  }

  void scheduleSend() {
    sendTimer.scheduleBy(0);
  }

  /** Returns whether nothing about this connection is a reason to probe other routes. */
  boolean isHealthy(long nowNs) {
    return !dialer.hasFailed()
        && !hopMonitor.isSuspected()
        && !isCongested()
        && !hopMonitor.isSlow(nowNs);
  }

  /** Returns whether frames are so late that the publisher's last status may be outdated. */
  boolean isCongested() {
    return hopMonitor.isCongested(dialer.getRoundTripNs())
        || (!channels.isEmpty() && dialer.isOverdue());
  }

  /** Logs that links leave this node, once for all of their partitions. */
  void logSlowRelay() {
    if (cache.loop.getNowNs() >= nextSlowLogNs) {
      nextSlowLogNs = cache.loop.getNowNs() + SLOW_LOG_INTERVAL_NS;
      cache.loop.getLog().logInfo("links leave the slow relay " + nodeName);
    }
  }

  boolean isExpired(long nowNs) {
    return channels.isEmpty() && nowNs - idleSinceNs > IDLE_TIMEOUT_NS && nowNs >= reservationEndNs;
  }

  /** Keeps the connection open for some seconds, with or without channels. */
  void reserveConnection() {
    reservationEndNs = cache.loop.getNowNs() + IDLE_TIMEOUT_NS;
  }

  void checkConnection() {
    ClusterMap map = cache.directory.getMap();
    NodeInfo node = map == null ? null : map.findNode(nodeName);
    if (node != null && !channels.isEmpty()) {
      dialer.checkConnection(node.endpoint());
      channels.values().forEach(SubscriberChannel::retryRefusedCopies);
    } else if (node != null && cache.loop.getNowNs() < reservationEndNs) {
      dialer.checkIdleConnection(node.endpoint());
    }
  }

  /** Call it once per tick, with all connections of the process. */
  static void sampleDelays(Collection<SubscriberConnection> connections, long nowNs) {
    long minDelayNs = Long.MAX_VALUE;
    for (SubscriberConnection connection : connections) {
      if (connection.channels.isEmpty() || !connection.dialer.isConnected()) {
        connection.hopMonitor.clearSamples();
      }
      minDelayNs = Math.min(minDelayNs, connection.hopMonitor.getMeanDelayNs());
    }
    for (SubscriberConnection connection : connections) {
      connection.hopMonitor.addSample(nowNs, minDelayNs, connection.dialer.hasFailed());
    }
  }

  void close() {
    sendTimer.cancel();
    dialer.close();
  }

  /**
   * Sends a token, and returns the credit of every frame up to {@code requestId} unless it is 0.
   */
  void sendCredit(long requestId) {
    writeCredit(requestId);
    sendFrame();
  }

  private void writeCredit(long requestId) {
    LinkFormat.writeTag(output, LinkFormat.CREDIT, 0).writeVarLong(requestId);
    LinkFormat.writeTime(output, cache.loop.getNowNs() + cache.getSleptNs());
  }

  private void sendFrame() {
    sentBytes += output.getLength();
    dialer.sendFrame(output);
    output.reset();
  }

  private void sendRequests() {
    sendBlocked = false;
    for (LinkPriority priority : PRIORITIES) {
      for (SubscriberChannel channel : channels.values()) {
        while (channel.hasRequests(priority) && !sendBlocked) {
          channel.writeRequests(priority, output, MAX_FRAME_BYTES);
          if (output.getLength() >= MAX_FRAME_BYTES) {
            sendFrame();
          }
          sendBlocked = sentBytes - readBytes >= MAX_UNREAD_BYTES;
        }
      }
    }
    if (output.getLength() > 0) {
      sendFrame();
    }
  }

  @Override
  public void onConnectionReset() {
    output.reset();
    sentBytes = 0;
    readBytes = 0;
    historyId = 0;
    if (dialer.isConnected()) {
      // If every connection opens slowly, the delay is at this end.
      hopMonitor.recordContact(
          cache.loop.getNowNs(),
          dialer.getRoundTripNs() > HopMonitor.SUSPECT_ABOVE_DELAY_NS
              && dialer.getRoundTripNs() / 2 > cache.findMinRoundTripNs());
      sendCredit(0);
      channels.values().forEach(this::writeOpen);
    }
    channels.values().forEach(SubscriberChannel::resetState);
  }

  @Override
  public void onHealthChanged() {
    channels.values().forEach(channel -> channel.table.routeSelector.scheduleUpdate());
  }

  @Override
  public void onFrame(WireReader frame) {
    cache.detectSleep();
    hopMonitor.recordContact(cache.loop.getNowNs(), true);
    try {
      readRecords(frame);
    } finally {
      changedChannels.forEach(channel -> channel.table.commitChanges());
      changedChannels.clear();
    }
  }

  private void readRecords(WireReader frame) {
    SubscriberChannel channel = null;
    int linkId = 0;
    while (frame.hasRemaining()) {
      long tag = LinkFormat.readTag(frame);
      int id = LinkFormat.getId(tag);
      CopyTable table = channel == null ? null : channel.table;
      int kind = LinkFormat.getKind(tag);
      if (kind <= LinkFormat.GONE) {
        linkId = LinkFormat.getLinkId(tag, linkId);
      }
      switch (kind) {
        case LinkFormat.DELTA_ROW -> cache.rowDecoder.readDeltaRow(frame, table, linkId);
        case LinkFormat.FULL_ROW -> cache.rowDecoder.readFullRow(frame, table, linkId);
        case LinkFormat.SELECT_STREAM -> {
          channel = selectStream(id, frame.readEnum(STREAM_KINDS));
          linkId = 0;
        }
        case LinkFormat.STATUS -> readStatus(frame, channels.get(id));
        case LinkFormat.END -> readEnd(frame);
        case LinkFormat.PROOF -> readProof(frame, channel, id);
        default -> readConfirmation(frame, channel, kind, linkId);
      }
    }
  }

  private @Nullable SubscriberChannel selectStream(int channelId, StreamKind kind) {
    SubscriberChannel channel = channels.get(channelId);
    if (channel == null || !channel.isActive()) {
      return null;
    }
    channel.selectStream(kind);
    if (!changedChannels.contains(channel)) {
      changedChannels.add(channel);
    }
    return channel;
  }

  private void readProof(WireReader frame, @Nullable SubscriberChannel channel, int group) {
    Proof proof = LinkFormat.readProof(frame).shiftTime(-cache.getSleptNs());
    if (channel != null) {
      channel.onProof(group, proof);
    }
  }

  private void readConfirmation(
      WireReader frame, @Nullable SubscriberChannel channel, int kind, int linkId) {
    int serial = frame.readVarInt();
    int group = kind == LinkFormat.JOIN ? frame.readVarInt() : -1;
    historyId += kind == LinkFormat.JOIN ? frame.readSignedVarLong() : 0;
    int cause = kind == LinkFormat.GONE ? frame.readVarInt() : 0;
    if (channel != null && cause == LinkFormat.GONE_REFUSED) {
      channel.onRefusal(linkId, serial);
    } else if (channel != null) {
      int destinationId = Math.max(-1, cause - LinkFormat.GONE_FIRST_DESTINATION);
      channel.onConfirmation(linkId, serial, group, historyId, destinationId);
    }
  }

  private static void readStatus(WireReader frame, @Nullable SubscriberChannel channel) {
    List<String> chain = frame.readList(WireReader::readString);
    boolean reachesOwner = frame.readBoolean();
    int pinnedCopyCount = frame.readVarInt();
    if (channel != null) {
      channel.onStatus(chain, reachesOwner, pinnedCopyCount);
    }
  }

  private void readEnd(WireReader frame) {
    readBytes = frame.readVarLong();
    long drainTimeNs = LinkFormat.readTime(frame);
    if (drainTimeNs == LinkFormat.NO_DRAIN_TIME
        || cache.overloadDetector.isOverloaded(cache.loop.getNowNs())) {
      hopMonitor.clearSamples();
    } else {
      hopMonitor.setDrainTimeNs(drainTimeNs - cache.getSleptNs());
    }
    long requestId = frame.readVarLong();
    if (requestId != 0) {
      int roundTripMs = frame.readVarInt();
      if (roundTripMs != 0) {
        dialer.setRoundTripNs(roundTripMs * 1_000_000L);
      }
      sendCredit(requestId);
    }
    if (sendBlocked && sentBytes - readBytes < MAX_UNREAD_BYTES) {
      scheduleSend();
    }
  }
}
