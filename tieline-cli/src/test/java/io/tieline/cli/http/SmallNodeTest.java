package io.tieline.cli.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tieline.api.Application;
import io.tieline.client.ClientOptions;
import io.tieline.client.TielineClient;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalClusterOptions;
import io.tieline.devtools.local.LocalNode;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.server.ServerMain;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One real node with a heap of 128 MiB and 256 file descriptors, behind a reverse proxy's name. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SmallNodeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String HEADER = "meter_id,timestamp_ms,sequence,power_w\n";

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private LocalCluster cluster;
  private LocalNode node;
  private Process process;
  private int lastSequence;

  @BeforeAll
  void startNode(@TempDir Path directory) throws Exception {
    Path topology =
        Files.writeString(
            directory.resolve("topology.csv"),
            "meter_id,transformer_id,substation_id,region_id,site\nM1,T1,S1,R1,a\nM2,T1,S1,R1,a\n");
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            LocalClusterOptions.create("grid", List.of("a")).withNodesPerSite(1),
            Application.find("grid").readTopology(topology, List.of(), Map.of()));
    node = cluster.getNode("a-1");
    node.toProcess().kill();
    Path configuration = Path.of(node.logFile()).resolveSibling("node.yaml");
    Files.writeString(
        configuration, "\nhttp_host_names: [grid.example.com]\n", StandardOpenOption.APPEND);
    process =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -n 256 && exec \"$0\" \"$@\"",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@../tieline-server/src/main/resources/io/tieline/server/jvm.options",
                "-Xmx128m",
                "-cp",
                System.getProperty("java.class.path"),
                ServerMain.class.getName(),
                "--config",
                configuration.toString())
            .redirectErrorStream(true)
            .redirectOutput(Path.of(node.logFile()).toFile())
            .start();
    checkSaving();
  }

  @AfterAll
  void stopNode() throws InterruptedException {
    process.destroyForcibly().waitFor();
    http.shutdownNow();
    cluster.close();
  }

  @AfterEach
  void checkSaving() throws IOException {
    String body = HEADER + "M1," + System.currentTimeMillis() + "," + ++lastSequence + ",1\n";
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> !process.isAlive() || postBody(body) == 200);
    assertThat(process.isAlive()).as("%s", node.toProcess().readLogTail()).isTrue();
  }

  private int postBody(String body) throws IOException, InterruptedException {
    return http.send(
            HttpRequest.newBuilder(URI.create(node.httpUrl() + "/v1/readings"))
                .timeout(TIMEOUT)
                .header("Content-Type", "text/csv")
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build(),
            HttpResponse.BodyHandlers.discarding())
        .statusCode();
  }

  private WebSocket openSocket(String origin, WebSocket.Listener listener) {
    return http.newWebSocketBuilder()
        .header("Origin", origin)
        .buildAsync(URI.create(node.httpUrl().replace("http", "ws") + "/v1/links"), listener)
        .join();
  }

  @ParameterizedTest
  @CsvSource({"10, true", "10, false", "2, false"})
  void aLargeBodyIsServedOrRefused(int sizeMib, boolean knownMeter) throws Exception {
    StringBuilder body = new StringBuilder(HEADER);
    for (int index = 0; body.length() < sizeMib << 20; index++) {
      body.append(knownMeter ? "M2" : "X" + index).append(",1,1,1\n");
    }
    assertThat(postBody(body.toString())).isIn(200, 413, 422, 503);
  }

  @Test
  void subscriptionsBeyondTheHeapAreRefused() {
    AtomicBoolean refused = new AtomicBoolean();
    Map<WebSocket, Integer> closeStatuses = new ConcurrentHashMap<>();
    WebSocket.Listener listener =
        new WebSocket.Listener() {
          @Override
          public @Nullable CompletionStage<?> onText(
              WebSocket socket, CharSequence text, boolean last) {
            refused.compareAndSet(
                false, text.toString().contains("no memory for more subscriptions"));
            socket.request(1);
            return null;
          }

          @Override
          public @Nullable CompletionStage<?> onClose(WebSocket socket, int status, String reason) {
            closeStatuses.put(socket, status);
            return null;
          }
        };
    List<WebSocket> sockets = new ArrayList<>();
    while (sockets.size() < 12) {
      sockets.add(openSocket(node.httpUrl(), listener));
      for (int firstId = 0; firstId < 40_000 && !refused.get(); firstId += 1_000) {
        String frame =
            IntStream.range(firstId, firstId + 1_000)
                .mapToObj(id -> "{\"type\":\"subscribe\",\"id\":" + id + ",\"view\":\"region/R1\"}")
                .collect(Collectors.joining(",", "[", "]"));
        try {
          sockets.getLast().sendText(frame, true).join();
        } catch (CompletionException exception) {
          // A refusal leaves the socket open; only the limit on buffered frames closes it.
          await("a Close frame before " + exception)
              .atMost(TIMEOUT)
              .until(() -> closeStatuses.containsKey(sockets.getLast()));
        }
      }
    }
    await().atMost(TIMEOUT).untilTrue(refused);
    assertThat(closeStatuses.values()).allMatch(status -> status == 1013);
    sockets.forEach(WebSocket::abort);
  }

  @Test
  void idleConnectionsLeaveDescriptorsForOthers() throws Exception {
    Endpoint endpoint = node.toNodeInfo().endpoint();
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < 800) {
        sockets.add(new Socket(endpoint.host(), endpoint.port()));
        sockets.add(new Socket(endpoint.host(), URI.create(node.httpUrl()).getPort()));
      }
      sockets.getLast().setSoTimeout((int) TIMEOUT.toMillis());
      assertThat(sockets.getLast().getInputStream().read())
          .as("the end of the stream")
          .isEqualTo(-1);
      try (TielineClient client =
          TielineClient.connect(ClientOptions.forEndpoints(List.of(endpoint)))) {
        assertThat(client.getMap().listNodes()).hasSize(1);
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void aProxyThatReplacesHostServesOnlyItsConfiguredOrigin() {
    WebSocket.Listener listener = new WebSocket.Listener() {};
    openSocket("https://grid.example.com", listener).abort();
    for (String origin :
        List.of(
            "https://grid.example.com:8443",
            "https://other.example.com",
            "http://localhost",
            "null")) {
      assertThatThrownBy(() -> openSocket(origin, listener))
          .as(origin)
          .hasStackTraceContaining("403");
    }
  }
}
