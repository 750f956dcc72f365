package io.tieline.raft;

import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.Connection;
import io.tieline.runtime.ConnectionListener;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.Service;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The channels of one node to its peers. */
final class PeerNetwork {
  private static final long SLOW_SYNC_NS = 250_000_000;

  /** How long peers are told about a slow sync, so that they transfer no leadership here. */
  private static final long SLOW_DISK_REPORT_NS = 3_000_000_000L;

  private final EventLoop loop;
  private final TimeoutClock clock;
  private final String nodeName;
  private final Function<String, @Nullable Endpoint> resolver;
  private final PeerChannel.Listener listener;
  private final Runnable flushScheduler;
  private final Map<String, PeerChannel> channels = new LinkedHashMap<>();
  private final ArrayDeque<PeerChannel> unflushedChannels = new ArrayDeque<>();
  private final long processId;
  private boolean suspended;
  private long diskSlowUntilNs;

  /** {@code flushScheduler} must cause a call of {@link #flush} in the current cycle. */
  PeerNetwork(
      EventLoop loop,
      TimeoutClock clock,
      String nodeName,
      Function<String, @Nullable Endpoint> resolver,
      PeerChannel.Listener listener,
      Runnable flushScheduler) {
    this.loop = loop;
    this.clock = clock;
    this.nodeName = nodeName;
    this.resolver = resolver;
    this.listener = listener;
    this.flushScheduler = flushScheduler;
    processId = loop.getRandom().nextLong() | 1;
  }

  void listen() {
    loop.listen(
        Service.REPLICATION,
        connection ->
            connection.getPeer().role() == Role.NODE
                ? getChannel(connection.getPeer().name()).accept(connection)
                : new RefusingListener());
  }

  /** Follows a change of the resolver's results. A suspended node exchanges no messages. */
  void updateAddresses(boolean newSuspended) {
    boolean changed = suspended != newSuspended;
    suspended = newSuspended;
    List.copyOf(channels.values())
        .forEach(changed ? PeerChannel::disconnect : PeerChannel::checkAddress);
  }

  boolean isSuspended() {
    return suspended;
  }

  long getProcessId() {
    return processId;
  }

  PeerChannel getChannel(String peerName) {
    return channels.computeIfAbsent(peerName, name -> new PeerChannel(this, clock, name));
  }

  /** See {@link Replica#getMedianWallClockMs}. */
  long getMedianWallClockMs(Configuration configuration) {
    long[] clocksMs = new long[configuration.members().size() + 1];
    int clockCount = 0;
    clocksMs[clockCount++] = loop.getWallClockMs();
    for (Configuration.Member member : configuration.members()) {
      PeerChannel channel = channels.get(member.name());
      if (member.isVoter() && channel != null && channel.getPeerClock().hasSample()) {
        clocksMs[clockCount++] = channel.getPeerClock().estimateWallClockMs();
      }
    }
    Arrays.sort(clocksMs, 0, clockCount);
    return Math.max(0, clocksMs[clockCount / 2]);
  }

  /** Returns 0 for a peer that this process has not heard. */
  long estimateWallClockMs(String peerName) {
    PeerChannel channel = channels.get(peerName);
    return channel != null && channel.getPeerClock().hasSample()
        ? channel.getPeerClock().estimateWallClockMs()
        : 0;
  }

  void requestFlush(PeerChannel channel) {
    unflushedChannels.add(channel);
    flushScheduler.run();
  }

  void flush() {
    while (!unflushedChannels.isEmpty()) {
      unflushedChannels.remove().flush();
    }
  }

  void releaseIdleResources() {
    List.copyOf(channels.values()).forEach(PeerChannel::releaseIdleResources);
  }

  void recordSyncDelay(long delayNs) {
    if (delayNs > SLOW_SYNC_NS) {
      diskSlowUntilNs = clock.getTimeNs() + SLOW_DISK_REPORT_NS;
    }
  }

  boolean isDiskSlow() {
    return clock.getTimeNs() < diskSlowUntilNs;
  }

  @Nullable Endpoint findEndpoint(String peerName) {
    return resolver.apply(peerName);
  }

  EventLoop getLoop() {
    return loop;
  }

  String getNodeName() {
    return nodeName;
  }

  PeerChannel.Listener getListener() {
    return listener;
  }

  private static final class RefusingListener implements ConnectionListener {
    @Override
    public void onFrame(Connection connection, WireReader frame) {
      throw new MalformedDataException("replication requires the role node");
    }

    @Override
    public void onClose(Connection connection, String reason) {}
  }
}
