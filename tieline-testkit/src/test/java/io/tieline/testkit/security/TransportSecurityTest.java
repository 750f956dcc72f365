package io.tieline.testkit.security;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.admin.security.CertificateAuthority;
import io.tieline.client.transport.Credentials;
import io.tieline.devtools.process.PortAllocator;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.Connection;
import io.tieline.runtime.ConnectionListener;
import io.tieline.runtime.Role;
import io.tieline.runtime.Service;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.server.security.TokenFile;
import io.tieline.transport.ClientAdmission;
import io.tieline.transport.NettyLoop;
import io.tieline.transport.TransportOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransportSecurityTest {
  private static final String HOST = "127.0.0.1";

  @TempDir Path directory;
  private final List<NettyLoop> loops = new ArrayList<>();
  private Endpoint endpoint;
  private Path caFile;
  private TokenFile tokens;
  private String viewerToken;

  @BeforeEach
  void startNode() throws Exception {
    caFile = directory.resolve("own/ca.pem");
    viewerToken = TokenFile.addToken(directory.resolve("tokens.yaml"), "operator", Role.VIEWER);
    tokens = new TokenFile(directory.resolve("tokens.yaml"));
    endpoint = new Endpoint(HOST, new PortAllocator().allocatePort());
    NettyLoop node = createLoop("node-1", issueCredentials("own", "node-1", Duration.ofDays(9)));
    node.submit(
            () -> {
              node.listen(
                  Service.CONTROL,
                  accepted ->
                      new ConnectionListener() {
                        @Override
                        public void onFrame(Connection connection, WireReader frame) {
                          connection.send(
                              new WireWriter()
                                  .writeString(
                                      connection.getPeer().role()
                                          + " sent "
                                          + frame.readBytes().length));
                        }

                        @Override
                        public void onClose(Connection connection, String reason) {}
                      });
              return true;
            })
        .get();
    node.bind(endpoint, endpoint, new ClientAdmission(tokens, 1));
  }

  @AfterEach
  void closeLoops() {
    loops.forEach(NettyLoop::close);
  }

  private Credentials issueCredentials(String authority, String nodeName, Duration validity)
      throws IOException {
    Path certificate = directory.resolve(nodeName + ".pem");
    Path key = directory.resolve(nodeName + ".key");
    CertificateAuthority.open(directory.resolve(authority))
        .issueCertificate(nodeName, List.of(HOST), validity, certificate, key);
    return Credentials.forNode(caFile, certificate, key);
  }

  private NettyLoop createLoop(String nodeName, Credentials credentials) {
    loops.add(
        new NettyLoop(
            new TransportOptions(
                nodeName,
                "",
                Map.of(new Endpoint("other-host", 1), endpoint),
                Throwable::printStackTrace,
                credentials)));
    return loops.getLast();
  }

  private BlockingQueue<String> dialNode(
      String nodeName, Credentials credentials, Endpoint target, int byteCount) {
    BlockingQueue<String> events = new LinkedBlockingQueue<>();
    NettyLoop loop = createLoop(nodeName, credentials);
    loop.execute(() ->
        loop.connect(target, Service.CONTROL, createListener(events))
            .send(new WireWriter().writeBytes(new byte[byteCount])));
    return events;
  }

  private String getOutcome(String nodeName, Credentials credentials) throws InterruptedException {
    return String.valueOf(dialNode(nodeName, credentials, endpoint, 1).poll(10, SECONDS));
  }

  @Test
  void aNodeNeedsItsOwnCertificate() throws Exception {
    Credentials second = issueCredentials("own", "nœud, 2", Duration.ofDays(9));
    assertThat(dialNode("nœud, 2", second, endpoint, 3_000_000).poll(10, SECONDS))
        .isEqualTo("NODE sent 3000000");
    assertThat(getOutcome("node-3", second)).contains("has the certificate of");
    assertThat(getOutcome("node-4", issueCredentials("foreign", "node-4", Duration.ofDays(9))))
        .contains("no certificate from this cluster's CA");
    assertThat(getOutcome("node-5", Credentials.forClient(caFile, viewerToken)))
        .contains("no certificate");
    assertThat(getOutcome("node-6", Credentials.NONE)).contains("requires TLS");
  }

  @Test
  void aClientCannotRequestADetour() throws Exception {
    BlockingQueue<String> events = new LinkedBlockingQueue<>();
    NettyLoop loop = createLoop("", Credentials.forClient(caFile, viewerToken));
    loop.execute(() -> loop.connect(endpoint, Service.DETOUR, createListener(events)));
    assertThat(events.poll(10, SECONDS)).contains("the detour service needs the role node");
  }

  /** The target's kernel accepts the connections, as that of an overloaded node does. */
  @Test
  void abandonedAttemptsStartNoFurtherHandshakes() throws Exception {
    NettyLoop loop = createLoop("node-2", issueCredentials("own", "node-2", Duration.ofDays(9)));
    int handshakeCount = 0;
    long startNs = System.nanoTime();
    try (ServerSocket target = new ServerSocket(0, 50, InetAddress.getByName(HOST))) {
      Endpoint targetEndpoint = new Endpoint(HOST, target.getLocalPort());
      List<Socket> sockets = new ArrayList<>();
      for (int count = 0; count < 20; count++) {
        Connection attempt =
            loop.submit(() ->
                    loop.connect(
                        targetEndpoint,
                        Service.CONTROL,
                        createListener(new LinkedBlockingQueue<>())))
                .get();
        Socket socket = target.accept();
        sockets.add(socket);
        socket.setSoTimeout(count == 0 ? 10_000 : 20);
        try {
          handshakeCount += socket.getInputStream().read() >= 0 ? 1 : 0;
        } catch (SocketTimeoutException expected) {
          // The attempt waits for its turn.
        }
        loop.execute(attempt::close);
      }
      for (Socket socket : sockets) {
        socket.close();
      }
    }
    long timeoutCount = (System.nanoTime() - startNs) / SECONDS.toNanos(5);
    assertThat((long) handshakeCount).isBetween(1L, 1 + timeoutCount);
  }

  @Test
  void concurrentAttemptsAllConnectAlthoughSomeAreAbandoned() throws Exception {
    NettyLoop loop = createLoop("node-2", issueCredentials("own", "node-2", Duration.ofDays(9)));
    BlockingQueue<String> events = new LinkedBlockingQueue<>();
    assertThat(getOutcome("node-3", issueCredentials("own", "node-3", Duration.ofDays(9))))
        .isEqualTo("NODE sent 1");
    loop.execute(() -> {
      Connection first = loop.connect(endpoint, Service.CONTROL, createListener(events));
      for (int count = 0; count < 3; count++) {
        loop.connect(endpoint, Service.CONTROL, createListener(events))
            .send(new WireWriter().writeBytes(new byte[2]));
      }
      loop.createTimer(first::close).scheduleBy(loop.getNowNs() + 2_000_000);
    });
    for (int count = 0; count < 3; count++) {
      assertThat(events.poll(10, SECONDS)).isEqualTo("NODE sent 2");
    }
  }

  @Test
  void waitingAttemptsFailWhenTheTargetClosesAllSockets() throws Exception {
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    Credentials credentials = issueCredentials("own", "node-2", Duration.ofDays(9));
    NettyLoop loop =
        new NettyLoop(new TransportOptions("node-2", "", Map.of(), failures::add, credentials));
    loops.add(loop);
    BlockingQueue<String> events = new LinkedBlockingQueue<>();
    try (ServerSocket target = new ServerSocket(0, 50, InetAddress.getByName(HOST))) {
      Endpoint targetEndpoint = new Endpoint(HOST, target.getLocalPort());
      for (int round = 0; round < 20; round++) {
        List<Socket> sockets = new ArrayList<>();
        for (int count = 0; count < 5; count++) {
          loop.execute(() -> loop.connect(targetEndpoint, Service.CONTROL, createListener(events)));
          sockets.add(target.accept());
        }
        assertThat(sockets.getFirst().getInputStream().read()).isNotNegative();
        // Closing on the loop makes it see all five closes in one cycle.
        loop.submit(
                () -> {
                  for (Socket socket : sockets) {
                    socket.close();
                  }
                  return true;
                })
            .get();
        for (int count = 0; count < 5; count++) {
          assertThat(events.poll(10, SECONDS)).as("%s", failures).startsWith("closed");
        }
      }
    }
    assertThat(failures).isEmpty();
  }

  private static ConnectionListener createListener(BlockingQueue<String> events) {
    return new ConnectionListener() {
      @Override
      public void onFrame(Connection connection, WireReader frame) {
        events.add(frame.readString());
      }

      @Override
      public void onClose(Connection connection, String reason) {
        events.add("closed: " + reason);
      }
    };
  }

  @Test
  void aClientChecksTheNodeAndNeedsAToken() throws Exception {
    assertThat(getOutcome("", Credentials.forClient(caFile, ""))).contains("requires a token");
    assertThat(getOutcome("", Credentials.forClient(caFile, viewerToken + "x")))
        .contains("unknown or revoked");
    assertThat(getOutcome("", Credentials.forClient(null, viewerToken))).contains("TLS failed");
    assertThat(
            dialNode(
                    "",
                    Credentials.forClient(caFile, viewerToken),
                    new Endpoint("other-host", 1),
                    1)
                .poll(10, SECONDS))
        .contains("TLS failed", "other-host");
  }

  @Test
  @Tag("slow")
  void revocationClosesAnOpenConnectionAndFreesItsShareOfTheLimit() throws Exception {
    Credentials viewer = Credentials.forClient(caFile, viewerToken);
    BlockingQueue<String> events = dialNode("", viewer, endpoint, 1);
    assertThat(events.poll(10, SECONDS)).isEqualTo("VIEWER sent 1");
    assertThat(getOutcome("", viewer)).contains("limit of 1 client connections");
    assertThat(getOutcome("node-2", issueCredentials("own", "node-2", Duration.ofDays(9))))
        .isEqualTo("NODE sent 1");

    Path file = directory.resolve("tokens.yaml");
    String ingestToken = TokenFile.addToken(file, "gateway", Role.INGEST);
    TokenFile.removeToken(file, "operator");
    assertThat(Files.readString(file)).doesNotContain(ingestToken);
    tokens.reloadTokens();
    assertThat(events.poll(15, SECONDS)).startsWith("closed");

    Files.writeString(file, "tokens: [");
    tokens.reloadTokens();
    assertThat(getOutcome("", Credentials.forClient(caFile, ingestToken)))
        .isEqualTo("INGEST sent 1");
  }

  @Test
  void aNodeFindsTheFaultsOfItsOwnCertificate() throws Exception {
    Credentials valid = issueCredentials("own", "a", Duration.ofDays(9));
    assertThat(valid.verifyOwnCertificate(HOST).getSubjectX500Principal().getName())
        .isEqualTo("CN=a");
    assertThatThrownBy(() -> valid.verifyOwnCertificate("other-host"))
        .hasMessageContaining("other-host");
    assertThatThrownBy(
            () -> issueCredentials("foreign", "b", Duration.ofDays(9)).verifyOwnCertificate(HOST))
        .hasMessageContaining("PKIX");
    assertThatThrownBy(
            () -> issueCredentials("own", "c", Duration.ofHours(1)).verifyOwnCertificate(HOST))
        .hasMessageContaining("validity");
    assertThatThrownBy(() ->
            Credentials.forNode(caFile, directory.resolve("a.pem"), directory.resolve("c.key"))
                .verifyOwnCertificate(HOST))
        .hasMessageContaining("signature");
  }
}
