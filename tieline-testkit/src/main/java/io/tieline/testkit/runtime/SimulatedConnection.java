package io.tieline.testkit.runtime;

import io.tieline.runtime.Connection;
import io.tieline.runtime.ConnectionAcceptor;
import io.tieline.runtime.ConnectionListener;
import io.tieline.runtime.Peer;
import io.tieline.runtime.ServedSite;
import io.tieline.runtime.Service;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One end of a simulated TCP connection. A lost segment blocks the later ones and is retransmitted
 * with exponential backoff.
 */
final class SimulatedConnection implements Connection {
  private static final long CONNECT_TIMEOUT_NS = 2_000_000_000L;
  private static final long MIN_RETRANSMISSION_NS = 200_000_000L;
  private static final long MAX_RETRANSMISSION_NS = 120_000_000_000L;
  private static final long PROBE_INTERVAL_NS = 3_000_000_000L;
  private static final long SOCKET_BUFFER_BYTES = 1 << 20;
  private static final int HEADER_BYTES = 56;

  private record Segment(int length, Runnable delivery) {}

  private final SimulatedLoop local;
  private final SimulatedLoop remote;
  private final Service service;
  private final ArrayDeque<Segment> unsentSegments = new ArrayDeque<>();
  private final ArrayDeque<byte[]> framesBeforeOpen = new ArrayDeque<>();
  private @Nullable SimulatedConnection otherEnd;
  private @Nullable ConnectionListener listener;
  private boolean open;
  private boolean closed;
  private boolean probing;
  private boolean transmissionScheduled;
  private long unreadBytes;
  private long lastArrivalNs;
  private long retransmissionNs;

  private SimulatedConnection(SimulatedLoop local, SimulatedLoop remote, Service service) {
    this.service = service;
    this.local = local;
    this.remote = remote;
    local.connections.add(this);
  }

  static Connection dial(
      SimulatedLoop local, String host, Service service, ConnectionListener listener) {
    SimulatedLoop remote = local.world.findProcess(host);
    SimulatedConnection connection =
        new SimulatedConnection(local, remote == null ? local : remote, service);
    connection.listener = listener;
    local.world.schedule(
        CONNECT_TIMEOUT_NS,
        () ->
            local.execute(() -> {
              if (!connection.open) {
                connection.fail("connect timeout");
              }
            }));
    if (remote == null) {
      local.world.schedule(
          1_000_000, () -> local.execute(() -> connection.fail("connection refused")));
    } else if (!local.world.getConditions(remote, local).isBlocked()) {
      // The handshake follows TCP's own round trip.
      long delayNs =
          local.world.getConditions(local, remote).delayNs()
              + local.world.getConditions(remote, local).delayNs();
      local.world.schedule(delayNs, () -> connection.transmit(0, connection::accept));
    }
    return connection;
  }

  private void accept() {
    ConnectionAcceptor acceptor = remote.acceptors.get(service);
    if (closed) {
      return;
    }
    if (remote.epochCheck.isObsolete(local.getPeer().site(), local.epochCheck.getOwnEpoch())) {
      List<ServedSite> servedSites = local.epochCheck.listServedSites();
      remote.execute(() -> remote.epochCheck.onObsoletePeer(servedSites));
      local.world.schedule(
          local.world.getConditions(remote, local).delayNs(),
          () -> local.execute(local.epochCheck::onOwnEpochRefused));
      resetFromPeer("obsolete epoch");
      return;
    }
    if (acceptor == null
        || local.epochCheck.isObsolete(remote.getPeer().site(), remote.epochCheck.getOwnEpoch())) {
      resetFromPeer("connection refused");
      return;
    }
    SimulatedConnection accepted = new SimulatedConnection(remote, local, service);
    accepted.otherEnd = this;
    otherEnd = accepted;
    accepted.transmit(0, this::completeHandshake);
    accepted.listener = acceptor.accept(accepted);
    accepted.completeHandshake();
  }

  private void completeHandshake() {
    if (!closed && listener != null) {
      open = true;
      while (!framesBeforeOpen.isEmpty()) {
        byte[] frame = framesBeforeOpen.remove();
        unreadBytes -= frame.length;
        transmitFrame(frame);
      }
      listener.onOpen(this);
    }
  }

  @Override
  public void send(WireWriter frame) {
    if (frame.getLength() > MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(
          "frame has " + frame.getLength() + " bytes; the limit is " + MAX_FRAME_BYTES);
    }
    if (!closed && open) {
      transmitFrame(frame.toByteArray());
    } else if (!closed) {
      unreadBytes += frame.getLength();
      framesBeforeOpen.add(frame.toByteArray());
    }
  }

  private void transmitFrame(byte[] sentFrame) {
    byte[] frame = local.world.filterFrame(local, remote, service, sentFrame);
    local.sentFrameCount++;
    transmit(
        frame.length,
        () -> {
          if (otherEnd != null) {
            otherEnd.receive(frame);
          }
        });
  }

  private void receive(byte[] frame) {
    if (service == Service.CONTROL) {
      local.chargeControlFrame(frame.length);
    }
    if (!closed && listener != null) {
      try {
        listener.onFrame(this, new WireReader(frame));
      } catch (MalformedDataException exception) {
        local.logWarning("closed a connection after a malformed frame: " + exception.getMessage());
        fail("malformed frame: " + exception.getMessage());
      }
    }
  }

  private void transmit(int length, Runnable delivery) {
    unreadBytes += length;
    unsentSegments.add(new Segment(length, delivery));
    if (!transmissionScheduled) {
      transmitSegments();
    }
  }

  private void transmitSegments() {
    SimulatedWorld world = local.world;
    transmissionScheduled = false;
    while (!unsentSegments.isEmpty()) {
      PathConditions path = world.getConditions(local, remote);
      if (path.lossProbability() > 0 && world.getRandom().nextDouble() < path.lossProbability()) {
        retransmissionNs =
            Math.clamp(2 * retransmissionNs, MIN_RETRANSMISSION_NS, MAX_RETRANSMISSION_NS);
        scheduleTransmission(retransmissionNs);
        return;
      }
      retransmissionNs = 0;
      Segment segment = unsentSegments.remove();
      long departureNs = world.getTimeNs();
      if (path.bitsPerSecond() > 0) {
        departureNs =
            Math.max(departureNs, local.pathIdleTimesNs.getOrDefault(remote.getHost(), 0L))
                + (segment.length() + HEADER_BYTES) * 8_000_000_000L / path.bitsPerSecond();
        local.pathIdleTimesNs.put(remote.getHost(), departureNs);
      }
      lastArrivalNs =
          Math.max(
              lastArrivalNs,
              departureNs + path.delayNs() + world.getRandom().nextLong(path.jitterNs() + 1));
      world.schedule(lastArrivalNs - world.getTimeNs(), () -> deliver(segment));
      if (departureNs > world.getTimeNs()) {
        // One segment at a time, so connections take turns and the end of a cap frees the backlog.
        scheduleTransmission(departureNs - world.getTimeNs());
        return;
      }
    }
  }

  private void scheduleTransmission(long delayNs) {
    transmissionScheduled = true;
    local.world.schedule(delayNs, this::transmitSegments);
  }

  private void deliver(Segment segment) {
    if (remote.isAlive()) {
      remote.execute(() -> {
        unreadBytes -= segment.length();
        segment.delivery().run();
      });
    } else if (!probing) {
      probing = true;
      probeCrashedPeer();
    }
  }

  /** A host without power answers nothing; a running one resets unknown connections. */
  private void probeCrashedPeer() {
    boolean isSilent =
        (remote.poweredOff && local.world.findProcess(remote.getHost()) == remote)
            || local.world.getConditions(remote, local).isBlocked();
    if (!isSilent) {
      resetFromPeer("connection reset");
    } else if (!closed) {
      local.world.schedule(PROBE_INTERVAL_NS, this::probeCrashedPeer);
    }
  }

  private void resetFromPeer(String reason) {
    PathConditions path = local.world.getConditions(remote, local);
    if (!path.isBlocked()) {
      local.world.schedule(path.delayNs(), () -> local.execute(() -> fail(reason)));
    }
  }

  void fail(String reason) {
    if (!closed && listener != null) {
      close();
      listener.onClose(this, reason);
    }
  }

  /** Ends the connection of a crashed process, and loses what it had not sent. */
  void abort(boolean notifyPeer) {
    unsentSegments.clear();
    if (notifyPeer) {
      close();
    }
    closed = true;
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      local.connections.remove(this);
      SimulatedConnection peerEnd = otherEnd;
      if (peerEnd != null && !peerEnd.closed) {
        transmit(0, () -> peerEnd.fail("closed by peer"));
      }
    }
  }

  @Override
  public long getQueuedBytes() {
    return Math.max(0, unreadBytes - SOCKET_BUFFER_BYTES);
  }

  @Override
  public Peer getPeer() {
    return remote.getPeer();
  }
}
