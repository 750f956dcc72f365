package io.tieline.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.Connection;
import io.tieline.runtime.ConnectionListener;
import io.tieline.runtime.Role;
import io.tieline.runtime.Service;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.net.ServerSocket;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A node with a limit of two client connections. */
class ClientConnectionsTest {
  private final NettyLoop node =
      new NettyLoop(new TransportOptions("node-1", "site-a", Map.of(), Throwable::printStackTrace));
  private final NettyLoop client =
      new NettyLoop(TransportOptions.forClient("", Throwable::printStackTrace));

  @AfterEach
  void closeLoops() {
    client.close();
    node.close();
  }

  @Test
  void aNewClientReplacesTheConnectionThatHasBeenIdleLongest() throws Exception {
    Endpoint endpoint = startNode(0);
    Caller active = new Caller(endpoint);
    assertThat(active.callNode()).isEqualTo("reply");
    Caller idle = new Caller(endpoint);
    assertThat(idle.callNode()).isEqualTo("reply");
    assertThat(active.callNode()).isEqualTo("reply");

    assertThat(new Caller(endpoint).callNode()).isEqualTo("reply");
    assertThat(idle.events.poll(10, SECONDS)).isEqualTo("closed by peer");
    assertThat(active.callNode()).isEqualTo("reply");
  }

  @Test
  void connectionsWithinTheIdleTimeoutAreKept() throws Exception {
    Endpoint endpoint = startNode(ClientAdmission.DEFAULT_IDLE_TIMEOUT_NS);
    Caller first = new Caller(endpoint);
    assertThat(first.callNode()).isEqualTo("reply");
    assertThat(new Caller(endpoint).callNode()).isEqualTo("reply");

    assertThat(new Caller(endpoint).events.poll(10, SECONDS))
        .contains("limit of 2 client connections");
    assertThat(first.callNode()).isEqualTo("reply");
  }

  private Endpoint startNode(long idleTimeoutNs) throws Exception {
    Endpoint endpoint;
    try (ServerSocket socket = new ServerSocket(0)) {
      endpoint = new Endpoint("localhost", socket.getLocalPort());
    }
    node.bind(
        endpoint,
        endpoint,
        new ClientAdmission(token -> Role.ADMIN, 2, 100, 1 << 20, idleTimeoutNs));
    ConnectionListener responder =
        new ConnectionListener() {
          @Override
          public void onFrame(Connection connection, WireReader frame) {
            connection.send(new WireWriter().writeBoolean(frame.readBoolean()));
          }

          @Override
          public void onClose(Connection connection, String reason) {}
        };
    node.submit(
            () -> {
              node.listen(Service.CONTROL, accepted -> responder);
              return true;
            })
        .get();
    return endpoint;
  }

  private final class Caller implements ConnectionListener {
    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
    private final Connection connection;

    Caller(Endpoint endpoint) throws Exception {
      connection = client.submit(() -> client.connect(endpoint, Service.CONTROL, this)).get();
    }

    String callNode() throws InterruptedException {
      client.execute(() -> connection.send(new WireWriter().writeBoolean(true)));
      return String.valueOf(events.poll(10, SECONDS));
    }

    @Override
    public void onFrame(Connection source, WireReader frame) {
      events.add("reply");
    }

    @Override
    public void onClose(Connection source, String reason) {
      events.add(reason);
    }
  }
}
