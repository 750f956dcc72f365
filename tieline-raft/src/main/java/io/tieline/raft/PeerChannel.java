package io.tieline.raft;

import io.tieline.protocol.runtime.Endpoint;
import io.tieline.raft.Message.Header;
import io.tieline.raft.storage.LogBlock;
import io.tieline.raft.storage.LogEntry;
import io.tieline.runtime.Connection;
import io.tieline.runtime.ConnectionListener;
import io.tieline.runtime.Service;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The connections to one other node, and the frame that collects this cycle's messages of all
 * groups.
 *
 * <p>Either end dials when it has a request and no connection, or when its requests stay
 * unanswered. Frames are accepted from every connection and sent on the selected one. Both ends
 * converge on one connection, because the node with the greater name follows the other's selection.
 *
 * <p>A name does not identify a process: a replaced host or a copied data directory dials under the
 * same one. Each connection therefore starts with a random process id, and an inbound connection
 * counts only if its process is the one that answered the latest dial of the peer's address.
 */
final class PeerChannel {
  private static final int FORMAT_VERSION = 4;
  private static final long NO_PROCESS = 0;
  private static final long DIAL_INTERVAL_NS = 100_000_000;
  private static final long SILENCE_TIMEOUT_NS = 200_000_000;
  private static final long UNSELECTED_IDLE_TIMEOUT_NS = 3_000_000_000L;
  private static final long SELECTED_IDLE_TIMEOUT_NS = 600_000_000_000L;
  private static final int MAX_PENDING_DIALS = 12;
  private static final int DUPLICATE_WARNING_DIAL_COUNT = 5;
  private static final int FULL_FRAME_BYTES = 512 << 10;

  /** Above this backlog only small messages are sent, so that heartbeats are not delayed. */
  private static final long CONGESTED_QUEUE_BYTES = 1 << 20;

  /** Above this backlog frames are dropped. */
  private static final long MAX_QUEUE_BYTES = 16 << 20;

  /** Receives what happens on the channels. */
  interface Listener {
    void onMessage(PeerChannel peer, Header header, Message message);

    /** Messages that were sent while the peer was not connected are lost. */
    void onConnected(PeerChannel peer);

    /** The last connection in use was closed, as when the peer's process ends. */
    void onDisconnected(PeerChannel peer);
  }

  private final PeerNetwork network;
  private final TimeoutClock clock;
  private final String name;
  private final PeerClock peerClock;
  private final List<Session> sessions = new ArrayList<>();
  private WireWriter frame = new WireWriter();

  /** The entries' payloads follow the frame's messages, and are sent from the log's blocks. */
  private final List<ByteBuffer> payloads = new ArrayList<>();

  private final List<LogBlock> payloadBlocks = new ArrayList<>();
  private int payloadBytes;
  private @Nullable Session selected;
  private long nextDialNs;
  private long firstUnansweredNs = Long.MAX_VALUE;
  private long allowanceNs;
  private boolean diskSlow;

  /** The address of the latest dial, and the process that answered there. */
  private @Nullable Endpoint dialledEndpoint;

  private long verifiedProcessId = NO_PROCESS;

  /** The latest process that was ignored, and the dials that another process has answered since. */
  private long ignoredProcessId = NO_PROCESS;

  private int answeredDialCount;

  PeerChannel(PeerNetwork network, TimeoutClock clock, String name) {
    this.network = network;
    this.clock = clock;
    this.name = name;
    peerClock = new PeerClock(network.getLoop(), clock);
  }

  String getName() {
    return name;
  }

  /** Returns what to add to a timeout, because this node or the peer was recently stalled. */
  long getAllowanceNs() {
    return Math.max(allowanceNs, clock.getAllowanceNs());
  }

  /** Returns the part of {@link #getAllowanceNs} that the peer asked for. */
  long getPeerAllowanceNs() {
    return allowanceNs;
  }

  PeerClock getPeerClock() {
    return peerClock;
  }

  boolean isDiskSlow() {
    return diskSlow;
  }

  /** Returns whether entries and snapshot chunks may be sent now. */
  boolean hasCapacity() {
    return selected != null && selected.connection.getQueuedBytes() < CONGESTED_QUEUE_BYTES;
  }

  /** Adds a message to this cycle's frame, or drops it if there is no connection. */
  void send(Header header, Message message) {
    if (!(message instanceof Message.Response)) {
      dialIfNeeded();
    }
    if (selected == null) {
      return;
    }
    if (frame.getLength() == 0) {
      frame
          .writeByte(FORMAT_VERSION)
          .writeInt(0)
          .writeVarLong(clock.getAllowanceNs() / 1_000_000)
          .writeBoolean(network.isDiskSlow())
          .writeSignedVarLong(network.getLoop().getWallClockMs());
      network.requestFlush(this);
    }
    MessageCodec.write(frame, header, message);
    if (message instanceof Message.Append append) {
      append.entries().forEach(this::addPayload);
    }
    if (frame.getLength() + payloadBytes
        >= network.getLoop().varyConstant(FULL_FRAME_BYTES, 64, 2000)) {
      flush();
    }
  }

  private void addPayload(LogEntry entry) {
    payloads.add(entry.getPayload());
    payloadBytes += entry.getPayload().limit();
    LogBlock block = entry.getBlock();
    if (block != null && !payloadBlocks.contains(block)) {
      block.addReference();
      payloadBlocks.add(block);
    }
  }

  void flush() {
    List<LogBlock> blocks = List.copyOf(payloadBlocks);
    Runnable releaser = () -> blocks.forEach(LogBlock::removeReference);
    if (frame.getLength() > 0
        && selected != null
        && selected.connection.getQueuedBytes() < MAX_QUEUE_BYTES) {
      frame.setInt(Byte.BYTES, payloadBytes);
      selected.connection.send(frame, payloads, releaser);
    } else {
      releaser.run();
    }
    frame.reset();
    payloads.clear();
    payloadBlocks.clear();
    payloadBytes = 0;
  }

  ConnectionListener accept(Connection connection) {
    Session session = new Session(false);
    session.connection = connection;
    sessions.add(session);
    return session;
  }

  void releaseIdleResources() {
    closeSessions(session ->
        session.getSilenceNs()
            > (session == selected ? SELECTED_IDLE_TIMEOUT_NS : UNSELECTED_IDLE_TIMEOUT_NS));
    if (frame.getLength() == 0 && frame.getArray().length > FULL_FRAME_BYTES) {
      frame = new WireWriter();
    }
  }

  /** Closes the connections to a process that no longer has the peer's address. */
  void checkAddress() {
    Endpoint endpoint = network.findEndpoint(name);
    if (endpoint != null && dialledEndpoint != null && !endpoint.equals(dialledEndpoint)) {
      disconnect();
    }
  }

  void disconnect() {
    dialledEndpoint = null;
    verifiedProcessId = NO_PROCESS;
    nextDialNs = 0;
    closeSessions(session -> true);
  }

  private void closeSessions(Predicate<Session> filter) {
    List<Session> closed = sessions.stream().filter(filter).toList();
    sessions.removeAll(closed);
    for (Session session : closed) {
      session.connection.close();
      session.onClose(session.connection, "closed by this node");
    }
  }

  private void dialIfNeeded() {
    long nowNs = clock.getTimeNs();
    firstUnansweredNs = Math.min(firstUnansweredNs, nowNs);
    boolean silent = nowNs - firstUnansweredNs > SILENCE_TIMEOUT_NS + getAllowanceNs();
    if (selected == null || silent) {
      dialPeer();
    }
  }

  private void dialPeer() {
    long nowNs = clock.getTimeNs();
    if (nowNs < nextDialNs || network.isSuspended()) {
      return;
    }
    nextDialNs = nowNs + (sessions.isEmpty() ? DIAL_INTERVAL_NS : SILENCE_TIMEOUT_NS);
    Endpoint endpoint = network.findEndpoint(name);
    if (endpoint != null
        && sessions.stream().filter(session -> session.dialling).count() < MAX_PENDING_DIALS) {
      dialledEndpoint = endpoint;
      Session session = new Session(true);
      session.connection = network.getLoop().connect(endpoint, Service.REPLICATION, session);
      sessions.add(session);
    }
  }

  private void verifyProcess(long processId) {
    answeredDialCount++;
    if (verifiedProcessId != processId) {
      verifiedProcessId = processId;
      closeSessions(session -> session.processId != NO_PROCESS && session.processId != processId);
    }
  }

  /** Dials the peer's address, at which {@code processId} answers if the peer has restarted. */
  private void onUnverifiedFrame(long processId) {
    if (ignoredProcessId != processId) {
      ignoredProcessId = processId;
      answeredDialCount = 0;
    } else if (answeredDialCount >= DUPLICATE_WARNING_DIAL_COUNT) {
      answeredDialCount = Integer.MIN_VALUE;
      network
          .getLoop()
          .getLog()
          .logWarning(
              "ignoring a second process named "
                  + name
                  + ", which is not the one at "
                  + dialledEndpoint);
    }
    dialPeer();
  }

  private void select(Session session) {
    boolean resumed = selected == null || selected.getSilenceNs() > SILENCE_TIMEOUT_NS;
    selected = session;
    if (resumed) {
      network.getListener().onConnected(this);
    }
  }

  private final class Session implements ConnectionListener {
    @SuppressWarnings("NullAway.Init") // The connection is created with its listener.
    private Connection connection;

    private final LongConsumer clockSampler = peerClock.createSampler();
    private final boolean outbound;
    private boolean dialling;
    private long processId = NO_PROCESS;
    private long lastReceiveNs = clock.getTimeNs();

    Session(boolean outbound) {
      this.outbound = outbound;
      dialling = outbound;
    }

    /** A node without an address cannot be verified, and must be told that it was removed. */
    boolean isTrusted() {
      return outbound
          ? !dialling
          : processId != NO_PROCESS
              && (processId == verifiedProcessId || network.findEndpoint(name) == null);
    }

    long getSilenceNs() {
      return clock.getTimeNs() - lastReceiveNs;
    }

    @Override
    public void onOpen(Connection source) {
      source.send(new WireWriter().writeLong(network.getProcessId()));
      if (!outbound) {
        return;
      }
      dialling = false;
      if (!source.getPeer().name().equals(name)) {
        source.close();
        sessions.remove(this);
        return;
      }
      lastReceiveNs = clock.getTimeNs();
      if (selected == null || selected.getSilenceNs() > SILENCE_TIMEOUT_NS) {
        firstUnansweredNs = Long.MAX_VALUE;
        select(this);
      }
    }

    @Override
    public void onFrame(Connection source, WireReader input) {
      if (network.isSuspended()) {
        return;
      }
      if (processId == NO_PROCESS) {
        processId = input.readLong();
        if (outbound) {
          verifyProcess(processId);
        } else if (!isTrusted()) {
          onUnverifiedFrame(processId);
        }
      } else if (isTrusted()) {
        readMessages(input);
      } else {
        onUnverifiedFrame(processId);
      }
    }

    private void readMessages(WireReader input) {
      GroupMetadata.requireVersion("replication frame", input.readByte(), FORMAT_VERSION);
      int payloadLength = input.readInt();
      allowanceNs = input.readVarInt() * 1_000_000L;
      diskSlow = input.readBoolean();
      clockSampler.accept(input.readSignedVarLong());
      lastReceiveNs = clock.getTimeNs();
      firstUnansweredNs = Long.MAX_VALUE;
      if (selected != this
          && (selected == null
              || selected.getSilenceNs() > SILENCE_TIMEOUT_NS
              || name.compareTo(network.getNodeName()) < 0)) {
        select(this);
      }
      WireReader messages =
          new WireReader(input.readBuffer((long) input.getRemaining() - payloadLength));
      while (messages.hasRemaining()) {
        Header header = MessageCodec.readHeader(messages);
        network
            .getListener()
            .onMessage(PeerChannel.this, header, MessageCodec.readMessage(messages, input));
      }
    }

    @Override
    public void onClose(Connection source, String reason) {
      sessions.remove(this);
      if (selected != this) {
        return;
      }
      selected =
          sessions.stream()
              .filter(
                  session -> session.isTrusted() && session.getSilenceNs() <= SILENCE_TIMEOUT_NS)
              .findFirst()
              .orElse(null);
      if (selected == null) {
        network.getListener().onDisconnected(PeerChannel.this);
      }
    }
  }
}
