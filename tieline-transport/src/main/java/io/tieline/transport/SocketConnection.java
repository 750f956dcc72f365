package io.tieline.transport;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.ConnectionAcceptor;
import io.tieline.runtime.ConnectionListener;
import io.tieline.runtime.Peer;
import io.tieline.runtime.Role;
import io.tieline.runtime.Service;
import io.tieline.runtime.Timer;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The life cycle of a TCP connection: its socket, the TLS handshake, the exchange of {@link
 * Handshake} frames, and the close. The dialling end sends its handshake and its first frames
 * without waiting for the answer.
 */
final class SocketConnection extends AbstractConnection {
  private static final long HANDSHAKE_TIMEOUT_NS = 2_000_000_000L;

  /** Such a frame is sent at once, or the sender would take its own bytes for congestion. */
  private static final int IMMEDIATE_FLUSH_BYTES = 256 << 10;

  /** Null if the connection is inbound. */
  private final @Nullable Endpoint target;

  /** Null unless the connection is outbound, and its handshake has not ended. */
  private PendingHandshakes.@Nullable Key dialKey;

  private final Timer handshakeTimer;
  private final FrameEncoder encoder = new FrameEncoder(this::updateBufferedBytes);
  private FrameDecoder decoder;
  private @Nullable Channel channel;
  private @Nullable Peer peer;

  /** Null until the handshake is complete. */
  private @Nullable Service service;

  /** Null unless the peer is an admitted client. */
  private ClientConnections.@Nullable Client client;

  private long peerClusterId;
  private boolean flushRequested;
  private boolean awaitingTls;
  private boolean allowsDeferredReads;

  private SocketConnection(NettyLoop loop, @Nullable Endpoint target) {
    super(loop);
    this.target = target;
    decoder = new FrameDecoder(loop, this);
    handshakeTimer = loop.createTimer(() -> fail("connect timeout"));
    boolean usesTls = loop.getOptions().credentials().usesTls();
    awaitingTls = usesTls && target != null;
    long timeoutNs =
        usesTls && target == null
            ? TlsDialer.HANDSHAKE_TIMEOUT_MS * 1_000_000
            : HANDSHAKE_TIMEOUT_NS;
    handshakeTimer.scheduleBy(NettyLoop.readClockNs() + timeoutNs);
  }

  static SocketConnection createOutbound(
      NettyLoop loop, Endpoint target, Service service, ConnectionListener listener) {
    SocketConnection connection = new SocketConnection(loop, target);
    connection.listener = listener;
    connection.dialKey = new PendingHandshakes.Key(target, service);
    connection.send(loop.getHandshakePolicy().encodeHandshake(service));
    return connection;
  }

  static SocketConnection createInbound(NettyLoop loop) {
    SocketConnection connection = new SocketConnection(loop, null);
    loop.getClientConnections().addHandshake(connection);
    return connection;
  }

  void attachSocket(Channel socket) {
    channel = socket;
    socket.pipeline().addLast(decoder);
    if (isClosed()) {
      socket.close();
    }
  }

  void onSocketConnected(Channel socket) {
    SslContext tls = loop.getOptions().credentials().getDialContext();
    if (tls == null || target == null) {
      flush();
    }
    if (target == null) {
      return;
    }
    loop.execute(() -> {
      if (dialKey != null && socket.isActive()) {
        loop.getSocketFactory().pendingHandshakes.recordAccept(dialKey, this);
        if (tls != null) {
          loop.getSocketFactory().tlsDialer.secureConnection(tls, target, this, socket);
        }
      }
    });
  }

  /** Gives the socket up for a TLS handshake, which then outlasts {@link #close}. */
  void releaseSocket() {
    channel = null;
    decoder.detachConnection();
  }

  /** Continues on {@code socket}, which may have been dialled for another connection. */
  void attachSecuredSocket(Channel socket) {
    Channel unused = channel;
    if (unused != null) {
      releaseSocket();
      unused.close();
    }
    channel = socket;
    awaitingTls = false;
    decoder = new FrameDecoder(loop, this);
    socket.pipeline().replace(FrameDecoder.class, null, decoder);
    flush();
  }

  /** Fails on an error of the network or of the peer, which unlike a timeout is an answer. */
  void failDial(String reason) {
    if (!isClosed()) {
      recordAnswer(false);
    }
    fail(reason);
  }

  private void recordAnswer(boolean accepted) {
    if (target != null && peer == null) {
      loop.getSocketFactory().dialThrottle.recordAnswer(target, accepted);
    }
  }

  void failWithCause(Throwable cause) {
    String tlsFailure = PeerCertificates.describeTlsFailure(cause);
    if (tlsFailure.isEmpty() || isClosed()) {
      failDial(Objects.requireNonNullElse(cause.getMessage(), "closed by peer"));
    } else {
      rejectInput(tlsFailure);
    }
  }

  @Override
  void enqueueFrame(WireWriter frame) {
    encoder.startFrame(frame, frame.getLength(), findWritableSocket());
    requestFlush();
  }

  @Override
  public void send(WireWriter head, List<ByteBuffer> payloads, Runnable releaser) {
    Channel socket = findWritableSocket();
    if (socket == null || isClosed()) {
      super.send(head, payloads, releaser);
      return;
    }
    int length = head.getLength();
    for (ByteBuffer payload : payloads) {
      length += payload.limit();
    }
    if (!admitFrame(length)) {
      releaser.run();
      return;
    }
    encoder.startFrame(head, length, socket);
    encoder.appendPayloads(payloads, socket, releaser);
    if (length >= IMMEDIATE_FLUSH_BYTES) {
      encoder.flushOutput(socket);
    }
    requestFlush();
  }

  /** Call it after each frame. */
  private void requestFlush() {
    if (service != null) {
      loop.countSentFrame(service);
    }
    updateBufferedBytes();
    if (!flushRequested) {
      flushRequested = true;
      loop.requestFlush(this);
    }
  }

  void flush() {
    flushRequested = false;
    Channel socket = findWritableSocket();
    if (socket != null) {
      encoder.flushOutput(socket);
    }
  }

  private @Nullable Channel findWritableSocket() {
    return channel != null && channel.isActive() && !awaitingTls ? channel : null;
  }

  @Override
  public void allowDeferredReads() {
    allowsDeferredReads = true;
  }

  void onReadComplete() {
    Channel socket = channel;
    if (socket == null || !socket.isActive()) {
      return;
    }
    NettyTransport.delayAcknowledgements(socket);
    if (allowsDeferredReads) {
      loop.runCallback(() ->
          loop.getDeferredSockets()
              .recordRead(socket, decoder.getIncompleteFrameBytes() > 0, loop.getNowNs()));
    }
  }

  void updateBufferedBytes() {
    if (client != null) {
      client.setBufferedBytes(encoder.getQueuedBytes() + decoder.getIncompleteFrameBytes());
    }
  }

  @Override
  void disconnect() {
    loop.getOpenConnections().remove(this);
    endHandshake();
    if (client != null) {
      client.removeClient();
      client = null;
    }
    flush();
    encoder.discardOutput();
    if (channel != null) {
      channel.close();
    }
  }

  @Override
  public long getQueuedBytes() {
    return encoder.getQueuedBytes();
  }

  @Override
  public Peer getPeer() {
    if (peer == null) {
      throw new IllegalStateException("the handshake with " + this + " is not complete");
    }
    return peer;
  }

  @Override
  public String toString() {
    return channel == null ? "an unconnected peer" : String.valueOf(channel.remoteAddress());
  }

  int getMaxFrameBytes() {
    return peer == null ? Handshake.MAX_BYTES : MAX_FRAME_BYTES;
  }

  void refuseFrameLength(long length) {
    refusePeer(
        "frame has "
            + length
            + " bytes; the limit is "
            + getMaxFrameBytes()
            + (peer == null ? " for a handshake of the binary protocol" : ""));
  }

  void receiveFrame(WireReader frame) {
    if (peer == null) {
      receiveHandshake(frame);
    } else {
      if (client != null) {
        client.recordFrame();
      }
      deliverFrame(frame);
    }
  }

  private void receiveHandshake(WireReader frame) {
    recordAnswer(true);
    Handshake handshake;
    try {
      handshake = Handshake.decode(frame);
    } catch (MalformedDataException exception) {
      refusePeer(String.valueOf(exception.getMessage()));
      return;
    }
    if (!handshake.refusal().isEmpty()) {
      loop.getHandshakePolicy().reportRefusal(handshake, target != null);
      fail("refused: " + handshake.refusal());
      return;
    }
    boolean fromClient = target == null && handshake.nodeName().isEmpty();
    HandshakePolicy.Decision decision =
        loop.getHandshakePolicy()
            .checkHandshake(handshake, Objects.requireNonNull(channel), fromClient);
    Role role = decision.role();
    if (role == null) {
      refusePeer(decision.refusal());
    } else if (target != null && loop.getHandshakePolicy().isOtherNode(handshake, target)) {
      fail("node " + handshake.nodeName() + " answers at " + target + ", which is not its address");
    } else {
      openConnection(handshake, role, fromClient);
    }
  }

  private void openConnection(Handshake handshake, Role role, boolean fromClient) {
    ConnectionAcceptor acceptor = loop.findAcceptor(handshake.service());
    if ((target == null && acceptor == null)
        || !loop.getHandshakePolicy().allowsService(handshake)) {
      // Nodes start and join at different times, so this is no cause for a warning.
      String cause = "the node does not serve " + handshake.service() + " yet";
      if (target == null) {
        send(loop.getHandshakePolicy().encodeRefusal(cause));
      }
      fail(cause);
      return;
    }
    endHandshake();
    String tokenName =
        fromClient
            ? loop.getClientConnections().getAdmission().authenticator().findName(handshake.token())
            : "";
    peer = new Peer(handshake.nodeName(), handshake.site(), role, tokenName);
    service = handshake.service();
    peerClusterId = handshake.clusterId();
    loop.getOpenConnections().add(this);
    if (fromClient) {
      client = loop.getClientConnections().addClient(this, handshake.token());
    }
    if (target == null && acceptor != null) {
      send(loop.getHandshakePolicy().encodeHandshake(handshake.service()));
      listener = acceptor.accept(this);
    }
    if (listener != null && !isClosed()) {
      listener.onOpen(this);
    }
  }

  /**
   * Closes this connection unless the peer is of {@code clusterId}, or a caller without a cluster.
   */
  void checkCluster(long clusterId) {
    if (peerClusterId != clusterId && (peerClusterId != 0 || target != null)) {
      fail(peerClusterId == 0 ? "the peer belonged to no cluster" : CLUSTER_REFUSAL);
    }
  }

  private void endHandshake() {
    handshakeTimer.cancel();
    loop.getClientConnections().removeHandshake(this);
    if (dialKey != null) {
      loop.getSocketFactory().pendingHandshakes.recordEnd(dialKey, this, !isClosed());
      dialKey = null;
    }
  }

  private void refusePeer(String cause) {
    if (target == null && peer == null) {
      send(loop.getHandshakePolicy().encodeRefusal(cause));
    }
    rejectInput(cause);
  }
}
