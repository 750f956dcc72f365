package io.tieline.admin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.tieline.client.transport.Credentials;
import io.tieline.protocol.cluster.MapCopy;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.control.ControlServer;
import io.tieline.transport.NettyLoop;
import io.tieline.transport.TransportOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class AdminSessionTest {
  private static final String HOST = "127.0.0.1";

  @Test
  void repeatsTheFirstRequestAfterATimeout() throws Exception {
    HttpServer http = HttpServer.create(new InetSocketAddress(HOST, 0), 0);
    try (NettyLoop loop =
            new NettyLoop(TransportOptions.forClient("", Throwable::printStackTrace));
        AdminSession session = new AdminSession(Credentials.NONE, Duration.ofSeconds(60))) {
      AtomicInteger requestCount = new AtomicInteger();
      loop.execute(() ->
          new ControlServer(loop)
              .register(
                  MapCopy.PULL_METHOD,
                  (request, reply) -> {
                    if (requestCount.incrementAndGet() > 1) {
                      reply.onFailure("the reply to a repeated request");
                    }
                  }));
      Endpoint endpoint = new Endpoint(HOST, allocatePort());
      loop.bind(endpoint, endpoint);
      String url = "http://" + HOST + ":" + http.getAddress().getPort();
      byte[] body =
          """
          {"node": {"name": "a-1", "site": "a", "address": "%s", "http_url": "%s"}}\
          """
              .formatted(endpoint, url)
              .getBytes(StandardCharsets.UTF_8);
      http.createContext(
          "/v1/cluster",
          exchange -> {
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
          });
      http.start();

      assertThatThrownBy(() -> session.fetchContact(List.of(url)))
          .hasMessage("the reply to a repeated request");
    } finally {
      http.stop(0);
    }
  }

  private static int allocatePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0)) {
      return socket.getLocalPort();
    }
  }
}
