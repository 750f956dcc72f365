package io.tieline.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.vertx.core.Vertx;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.net.SocketAddress;
import io.vertx.core.net.impl.tcp.NetServerImpl;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ConnectionLimiterTest {
  private static final InetAddress HOST = InetAddress.getLoopbackAddress();
  private static final int TIMEOUT_MS = 30_000;

  /** Vert.x asks the context for its event loop once before it starts the bind, and once after. */
  private static final int CALL_NUMBER_AFTER_BIND = 2;

  @Test
  void servesAConnectionThatArrivesBeforeTheServerHasItsEventLoop() throws Exception {
    ConnectionLimiter limiter = new ConnectionLimiter(10);
    Vertx vertx = Vertx.builder().withTransport(limiter.createTransport(_ -> {})).build();
    List<Socket> sockets = new ArrayList<>();
    try {
      int port = findFreePort();
      ContextInternal context = (ContextInternal) vertx.getOrCreateContext();
      AtomicInteger callCount = new AtomicInteger();
      ContextInternal delayingContext =
          (ContextInternal)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {ContextInternal.class},
                  (_, method, arguments) -> {
                    if (method.getName().equals("nettyEventLoop")
                        && callCount.incrementAndGet() == CALL_NUMBER_AFTER_BIND) {
                      Socket socket = connectOnceBound(port);
                      sockets.add(socket);
                      socket.setSoTimeout(500);
                      assertThatThrownBy(() -> socket.getInputStream().read())
                          .isInstanceOf(SocketTimeoutException.class);
                    }
                    return method.invoke(context, arguments);
                  });
      NetServerImpl server = (NetServerImpl) vertx.createNetServer();
      server.connectHandler(socket -> socket.write("A"));

      limiter
          .startServer(() ->
              server.listen(
                  delayingContext, SocketAddress.inetSocketAddress(port, HOST.getHostAddress())))
          .await(TIMEOUT_MS, TimeUnit.MILLISECONDS);

      sockets.getFirst().setSoTimeout(TIMEOUT_MS);
      assertThat(sockets.getFirst().getInputStream().read()).isEqualTo('A');
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
      vertx.close().await(TIMEOUT_MS, TimeUnit.MILLISECONDS);
    }
  }

  private static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, HOST)) {
      return socket.getLocalPort();
    }
  }

  private static Socket connectOnceBound(int port) throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MS);
    while (true) {
      try {
        return new Socket(HOST, port);
      } catch (IOException exception) {
        if (System.nanoTime() - deadlineNs > 0) {
          throw exception;
        }
        Thread.sleep(10);
      }
    }
  }
}
