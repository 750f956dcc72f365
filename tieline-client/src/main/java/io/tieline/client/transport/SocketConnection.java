package io.tieline.client.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.tieline.protocol.runtime.ConnectionAcceptor;
import io.tieline.protocol.runtime.ConnectionListener;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.protocol.runtime.Peer;
import io.tieline.protocol.runtime.Role;
import io.tieline.protocol.runtime.Service;
import io.tieline.protocol.runtime.Timer;
import io.tieline.protocol.wire.MalformedDataException;
import io.tieline.protocol.wire.WireReader;
import io.tieline.protocol.wire.WireWriter;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A TCP connection. Each frame has a four-byte little-endian length prefix. The dialling end sends
 * its {@link Handshake} and its first frames without waiting for the answer.
 */
final class SocketConnection extends AbstractConnection {
  private static final long HANDSHAKE_TIMEOUT_NS = 2_000_000_000L;
  private static final long TOKEN_CHECK_INTERVAL_NS = 5_000_000_000L;
  private static final int WRITE_BUFFER_BYTES = 64 << 10;

  /** Once this much of a frame has arrived, its whole length is reserved. Above any handshake. */
  static final int LONG_FRAME_BYTES = 32 << 10;

  private final boolean inbound;
  private final @Nullable Endpoint target;
  private final Timer handshakeTimer;
  private @Nullable Channel channel;
  private @Nullable Peer peer;
  private @Nullable ByteBuf output;
  private @Nullable Timer tokenTimer;
  private long queuedBytes;
  private int incompleteFrameBytes;

  /** What {@link ClientConnections} has counted for this connection. */
  private long bufferedBytes;

  private boolean flushRequested;
  private boolean awaitingTls;
  private FrameDecoder decoder = new FrameDecoder();

  private SocketConnection(NettyLoop loop, @Nullable Endpoint target) {
    super(loop);
    this.target = target;
    inbound = target == null;
    handshakeTimer = loop.createTimer(() -> fail("connect timeout"));
    long timeoutNs =
        inbound && loop.getOptions().credentials().usesTls()
            ? TlsDialer.HANDSHAKE_TIMEOUT_MS * 1_000_000
            : HANDSHAKE_TIMEOUT_NS;
    handshakeTimer.scheduleBy(NettyLoop.readClockNs() + timeoutNs);
  }

  static SocketConnection createOutbound(
      NettyLoop loop, Endpoint target, Service service, ConnectionListener listener) {
    SocketConnection connection = new SocketConnection(loop, target);
    connection.listener = listener;
    connection.send(loop.createHandshake("", service).encode());
    return connection;
  }

  static void accept(NettyLoop loop, Channel channel) {
    new SocketConnection(loop, null).attach(channel);
  }

  void attach(Channel socket) {
    channel = socket;
    socket.config().setOption(ChannelOption.TCP_NODELAY, true);
    socket.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    Credentials credentials = loop.getOptions().credentials();
    if (inbound && credentials.getAcceptContext() != null) {
      // Plain text gets as far as the handshake, so that the refusal can name its cause.
      socket
          .pipeline()
          .addLast(
              new OptionalSslHandler(credentials.getAcceptContext()) {
                @Override
                protected SslHandler newSslHandler(ChannelHandlerContext context, SslContext tls) {
                  return tls.newHandler(context.alloc(), TlsDialer.HANDSHAKE_EXECUTOR);
                }
              });
    }
    awaitingTls = !inbound && credentials.getDialContext() != null;
    socket.pipeline().addLast(decoder);
    if (isClosed()) {
      socket.close();
    }
  }

  /** Gives the socket up for a TLS handshake, which then outlasts {@link #close}. */
  void releaseSocket() {
    channel = null;
    decoder.detached = true;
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
    decoder = new FrameDecoder();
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
      loop.getDialThrottle().recordAnswer(target, accepted);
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
    int length = Integer.BYTES + frame.getLength();
    if (output != null && output.readableBytes() + length > WRITE_BUFFER_BYTES) {
      writeOutput();
    }
    if (output == null) {
      output = ByteBufAllocator.DEFAULT.directBuffer(length);
    }
    output.writeIntLE(frame.getLength()).writeBytes(frame.getArray(), 0, frame.getLength());
    queuedBytes += length;
    updateBufferedBytes();
    if (!flushRequested) {
      flushRequested = true;
      loop.requestFlush(this);
    }
  }

  private void writeOutput() {
    if (output != null && channel != null && channel.isActive() && !awaitingTls) {
      ByteBuf buffer = output;
      int length = buffer.readableBytes();
      output = null;
      channel
          .write(buffer)
          .addListener(result -> {
            queuedBytes -= length;
            updateBufferedBytes();
          });
    }
  }

  long getBufferedBytes() {
    return bufferedBytes;
  }

  private void updateBufferedBytes() {
    boolean fromClient = tokenTimer != null;
    if (fromClient) {
      long previousBytes = bufferedBytes;
      bufferedBytes = isClosed() ? 0 : queuedBytes + incompleteFrameBytes;
      loop.getClientConnections().addBufferedBytes(bufferedBytes - previousBytes);
    }
  }

  void flush() {
    flushRequested = false;
    writeOutput();
    if (channel != null && channel.isActive()) {
      channel.flush();
    }
  }

  @Override
  void disconnect() {
    handshakeTimer.cancel();
    if (tokenTimer != null) {
      tokenTimer.cancel();
      loop.getClientConnections().removeConnection(this);
      updateBufferedBytes();
    }
    flush();
    if (output != null) {
      output.release();
      output = null;
    }
    if (channel != null) {
      channel.close();
    }
  }

  @Override
  public long getQueuedBytes() {
    return queuedBytes;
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

  private void completeHandshake(WireReader frame) {
    recordAnswer(true);
    Handshake handshake;
    try {
      handshake = Handshake.decode(frame);
    } catch (MalformedDataException exception) {
      refuse(String.valueOf(exception.getMessage()));
      return;
    }
    ConnectionAcceptor acceptor = loop.findAcceptor(handshake.service());
    boolean fromClient = inbound && handshake.nodeName().isEmpty();
    Role role =
        fromClient ? loop.getAdmission().authenticator().findRole(handshake.token()) : Role.NODE;
    Role requiredRole = findRequiredRole(handshake.service());
    String tlsRefusal =
        channel != null && loop.getOptions().credentials().usesTls()
            ? PeerCertificates.findRefusal(channel, handshake.nodeName())
            : "";
    if (!handshake.refusal().isEmpty()) {
      fail("refused: " + handshake.refusal());
    } else if (!tlsRefusal.isEmpty()) {
      refuse(tlsRefusal);
    } else if (role == null) {
      refuse(
          handshake.token().isEmpty()
              ? "the node requires a token"
              : "the token is unknown or revoked");
    } else if (requiredRole != null && !role.includes(requiredRole)) {
      refuse(
          ("the "
                  + handshake.service()
                  + " service needs the role "
                  + requiredRole
                  + "; the token has the role "
                  + role)
              .toLowerCase(Locale.ROOT));
    } else if (fromClient
        && loop.getClientConnectionCount() >= loop.getAdmission().maxConnectionCount()) {
      refuse(
          "the node has reached its limit of "
              + loop.getAdmission().maxConnectionCount()
              + " client connections");
    } else if (loop.isOtherCluster(handshake.clusterId())) {
      refuse("the two ends belong to different clusters");
    } else if (inbound && acceptor == null) {
      // Nodes start and join at different times, so this is no cause for a warning.
      String cause = "the node does not serve " + handshake.service() + " yet";
      send(loop.createHandshake(cause, Service.CONTROL).encode());
      fail(cause);
    } else {
      handshakeTimer.cancel();
      peer = new Peer(handshake.nodeName(), handshake.site(), role);
      if (fromClient) {
        loop.getClientConnections().addConnection(this);
        tokenTimer = loop.createTimer(() -> checkToken(handshake.token()));
        checkToken(handshake.token());
      }
      if (inbound && acceptor != null) {
        send(loop.createHandshake("", handshake.service()).encode());
        listener = acceptor.accept(this);
      }
      if (listener != null && !isClosed()) {
        listener.onOpen(this);
      }
    }
  }

  /** Returns null for the control service, whose methods have their own roles. */
  private static @Nullable Role findRequiredRole(Service service) {
    return switch (service) {
      case REPLICATION -> Role.NODE;
      case LINK -> Role.VIEWER;
      case INGEST -> Role.INGEST;
      case CONTROL -> null;
    };
  }

  /** Closes the connection once its token has lost its role. */
  private void checkToken(String token) {
    if (loop.getAdmission().authenticator().findRole(token) != getPeer().role()) {
      rejectInput("the token was revoked");
    } else if (tokenTimer != null && !token.isEmpty()) {
      tokenTimer.scheduleBy(loop.getNowNs() + TOKEN_CHECK_INTERVAL_NS);
    }
  }

  private void refuse(String cause) {
    if (inbound && peer == null) {
      send(loop.createHandshake(cause, Service.CONTROL).encode());
    }
    rejectInput(cause);
  }

  private final class FrameDecoder extends ByteToMessageDecoder {
    /** Whether the socket no longer belongs to this connection. */
    boolean detached;

    /** A long frame collects here, because Netty's cumulation would copy it several times. */
    private byte @Nullable [] longFrame;

    private int receivedBytes;

    @Override
    public void channelActive(ChannelHandlerContext context) {
      SslContext tls = loop.getOptions().credentials().getDialContext();
      if (tls == null || target == null) {
        flush();
        return;
      }
      loop.execute(() -> {
        if (!isClosed() && context.channel().isActive()) {
          loop.getTlsDialer()
              .secureConnection(tls, target, SocketConnection.this, context.channel());
        }
      });
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages) {
      if (isClosed() || detached) {
        input.skipBytes(input.readableBytes());
      } else if (longFrame != null) {
        continueLongFrame(input, longFrame);
      } else if (input.readableBytes() >= Integer.BYTES) {
        long length = input.getUnsignedIntLE(input.readerIndex());
        int limit = peer == null ? Handshake.MAX_BYTES : MAX_FRAME_BYTES;
        if (length > limit) {
          loop.runCallback(() ->
              refuse(
                  "frame has "
                      + length
                      + " bytes; the limit is "
                      + limit
                      + (peer == null ? " for a handshake of the binary protocol" : "")));
        } else if (input.readableBytes() >= Integer.BYTES + length) {
          incompleteFrameBytes = 0;
          updateBufferedBytes();
          byte[] bytes = loop.getFrameBuffers().acquireBuffer((int) length);
          input.skipBytes(Integer.BYTES).readBytes(bytes, 0, (int) length);
          WireReader frame = new WireReader(bytes, 0, (int) length);
          loop.runCallback(
              peer == null ? () -> completeHandshake(frame) : () -> deliverFrame(frame));
          loop.getFrameBuffers().releaseBuffer(bytes);
        } else if (input.readableBytes() >= LONG_FRAME_BYTES) {
          longFrame = loop.getFrameBuffers().acquireBuffer((int) length);
          receivedBytes = 0;
          incompleteFrameBytes = (int) length;
          continueLongFrame(input.skipBytes(Integer.BYTES), longFrame);
          updateBufferedBytes();
        } else {
          incompleteFrameBytes = input.readableBytes();
          updateBufferedBytes();
        }
      }
    }

    private void continueLongFrame(ByteBuf input, byte[] bytes) {
      int count = Math.min(input.readableBytes(), incompleteFrameBytes - receivedBytes);
      input.readBytes(bytes, receivedBytes, count);
      receivedBytes += count;
      if (receivedBytes == incompleteFrameBytes) {
        longFrame = null;
        incompleteFrameBytes = 0;
        updateBufferedBytes();
        WireReader frame = new WireReader(bytes, 0, receivedBytes);
        loop.runCallback(() -> deliverFrame(frame));
        loop.getFrameBuffers().releaseBuffer(bytes);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
      super.channelInactive(context);
      loop.execute(() -> {
        if (!detached) {
          failDial("closed by peer");
        }
      });
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!detached) {
        loop.execute(() -> failWithCause(cause));
      }
    }
  }
}
