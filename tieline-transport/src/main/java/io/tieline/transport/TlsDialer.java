package io.tieline.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tieline.protocol.runtime.Endpoint;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs one TLS handshake at a time with each target, and finishes it even if its connection is
 * closed meanwhile.
 *
 * <p>The protocols abandon a slow attempt and dial again, and {@link PendingHandshakes} only limits
 * the rate. Each TLS handshake costs both ends milliseconds of CPU, so a busy node would fall
 * behind for ever on handshakes that nobody waits for. Here a connection whose TCP handshake is
 * complete waits for its turn, and takes over the socket of an abandoned attempt.
 */
final class TlsDialer {
  /** Runs the key exchanges and signatures, which would delay a loop's heartbeats. */
  private static final Executor HANDSHAKE_EXECUTOR = createExecutor();

  /** Long, because a handshake that times out at a busy target adds to its load. */
  static final long HANDSHAKE_TIMEOUT_MS = 5_000;

  private record Attempt(SocketConnection connection, Channel socket) {
    /** A socket's close reaches its connection only in a later task. */
    boolean hasEnded() {
      return connection.isClosed() || !socket.isActive();
    }
  }

  private final NettyLoop loop;
  private final DialThrottle dialThrottle;

  /** Has a key while a handshake runs. Attempts time out, which bounds each queue. */
  private final Map<Endpoint, Deque<Attempt>> waitingAttempts = new HashMap<>();

  TlsDialer(NettyLoop loop, DialThrottle dialThrottle) {
    this.loop = loop;
    this.dialThrottle = dialThrottle;
  }

  /**
   * Creates the accepting end. Plain text passes it and gets as far as the {@link Handshake}, so
   * that the refusal can name its cause.
   */
  static OptionalSslHandler createAcceptHandler(SslContext acceptContext) {
    return new OptionalSslHandler(acceptContext) {
      @Override
      protected SslHandler newSslHandler(ChannelHandlerContext context, SslContext tls) {
        return tls.newHandler(context.alloc(), HANDSHAKE_EXECUTOR);
      }
    };
  }

  /** The queue holds at most one task per open socket. */
  private static Executor createExecutor() {
    ThreadPoolExecutor executor =
        new ThreadPoolExecutor(
            2,
            2,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("tieline-tls", true));
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }

  /** Attaches {@code connection} to a secured socket, or fails it. {@code socket} is connected. */
  void secureConnection(
      SslContext context, Endpoint target, SocketConnection connection, Channel socket) {
    Deque<Attempt> waiting = waitingAttempts.get(target);
    if (waiting == null) {
      waitingAttempts.put(target, new ArrayDeque<>());
      startHandshake(context, target, new Attempt(connection, socket));
    } else {
      waiting.removeIf(Attempt::hasEnded);
      waiting.add(new Attempt(connection, socket));
    }
  }

  private void startHandshake(SslContext context, Endpoint target, Attempt attempt) {
    Channel socket = attempt.socket();
    attempt.connection().releaseSocket();
    SslHandler handler =
        context.newHandler(socket.alloc(), target.host(), target.port(), HANDSHAKE_EXECUTOR);
    handler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MS);
    handler
        .handshakeFuture()
        .addListener(result ->
            loop.execute(() -> finishHandshake(context, target, attempt, result.cause())));
    socket.pipeline().addFirst(handler);
  }

  private void finishHandshake(
      SslContext context, Endpoint target, Attempt attempt, @Nullable Throwable failure) {
    Deque<Attempt> waiting = Objects.requireNonNull(waitingAttempts.get(target));
    waiting.removeIf(Attempt::hasEnded);
    if (failure == null) {
      dialThrottle.recordAnswer(target, true);
    }
    if (failure != null || !attempt.socket().isActive()) {
      attempt.socket().close();
      attempt.connection().failWithCause(failure == null ? new ClosedChannelException() : failure);
    } else if (!attempt.connection().isClosed()) {
      attempt.connection().attachSecuredSocket(attempt.socket());
    } else if (!waiting.isEmpty()) {
      waiting.removeLast().connection().attachSecuredSocket(attempt.socket());
    } else {
      attempt.socket().close();
    }
    waiting.removeIf(Attempt::hasEnded);
    if (waiting.isEmpty()) {
      waitingAttempts.remove(target);
    } else {
      // The newest attempt has the most time left at both ends.
      startHandshake(context, target, waiting.removeLast());
    }
  }
}
