package io.tieline.cli.http;

import static io.tieline.cli.http.TestCluster.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tieline.admin.security.CertificateAuthority;
import io.tieline.api.ActorAddress;
import io.tieline.client.ClientOptions;
import io.tieline.client.Event;
import io.tieline.client.EventWriter;
import io.tieline.client.TielineClient;
import io.tieline.client.WriterOptions;
import io.tieline.client.transport.Credentials;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.PemKeyCertOptions;
import java.io.DataInputStream;
import java.io.File;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.WebSocket;
import java.net.http.WebSocketHandshakeException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Roles on every interface of a cluster with TLS. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SecureClusterTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final String BODY = "meter_id,timestamp_ms,power_w\nB1,1000,5\n";

  private TestCluster nodes;
  private Path secrets;
  private Path caFile;
  private String viewerToken;
  private String dispatcherToken;
  private String ingestToken;
  private String revocableToken;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    nodes = new TestCluster(directory, true);
    secrets = nodes.cluster.getDirectory().resolve("security");
    caFile = secrets.resolve("ca.pem");
    viewerToken = createToken("operator", "viewer");
    dispatcherToken = createToken("dispatcher", "dispatcher");
    ingestToken = createToken("gateway", "ingest");
    revocableToken = createToken("visitor", "viewer");
    Credentials newest = Credentials.forClient(caFile, revocableToken);
    for (String name : List.of("a-1", "b-1")) {
      URI uri = URI.create(nodes.cluster.getNode(name).httpUrl() + "/v1/cluster");
      await().atMost(TIMEOUT).until(() -> nodes.send(newest.createRequest(uri)).status() == 200);
    }
  }

  @AfterAll
  void stopCluster() {
    nodes.close();
  }

  private String createToken(String name, String role) {
    return runCommand(
            "security", "create-token", name, "--role", role, "--directory", secrets.toString())
        .output()
        .strip();
  }

  private int getStatus(String token, String path) throws Exception {
    return nodes.send(nodes.createRequest(Credentials.forClient(caFile, token), path)).status();
  }

  private int postReading(String token) throws Exception {
    return nodes
        .send(
            nodes
                .createRequest(Credentials.forClient(caFile, token), "/v1/readings")
                .header("Content-Type", "text/csv")
                .POST(BodyPublishers.ofString(BODY)))
        .status();
  }

  private WebSocket openSocket(String token) {
    return nodes
        .http
        .newWebSocketBuilder()
        .buildAsync(
            URI.create(nodes.url.replace("https", "wss") + "/v1/links?access_token=" + token),
            new WebSocket.Listener() {})
        .join();
  }

  private WebSocket openSocketWithSubprotocol(String token) {
    return nodes
        .http
        .newWebSocketBuilder()
        .subprotocols(
            "tieline",
            "tieline.token." + HexFormat.of().formatHex(token.getBytes(StandardCharsets.UTF_8)))
        .buildAsync(
            URI.create(nodes.url.replace("https", "wss") + "/v1/links"),
            new WebSocket.Listener() {})
        .join();
  }

  @Test
  void webSocketAcceptsTheTokenAsASubprotocol() {
    WebSocket socket = openSocketWithSubprotocol(viewerToken);
    assertThat(socket.getSubprotocol()).isEqualTo("tieline");
    socket.abort();
    assertThatThrownBy(() -> openSocketWithSubprotocol(ingestToken))
        .hasCauseInstanceOf(WebSocketHandshakeException.class);
  }

  @Test
  void httpChecksTheRole() throws Exception {
    assertThat(List.of(postReading(""), postReading("wrong"), postReading(viewerToken)))
        .containsExactly(401, 401, 403);
    await().atMost(TIMEOUT).until(() -> postReading(ingestToken) == 200);
    for (String path : List.of("/v1/views/region/R1", "/v1/views/region", "/metrics")) {
      assertThat(
              List.of(
                  getStatus("", path), getStatus(ingestToken, path), getStatus(viewerToken, path)))
          .as(path)
          .containsExactly(401, 403, 200);
    }
    assertThat(getStatus("", "/v1/cluster?access_token=" + viewerToken)).isEqualTo(401);
    assertThat(getStatus("", "/healthz")).isEqualTo(200);
  }

  @Test
  void aClientThatKnowsOnlyEndpointsLearnsItsRole() throws Exception {
    ClientOptions options =
        ClientOptions.forEndpoints(List.of(nodes.cluster.getNode("a-1").toNodeInfo().endpoint()))
            .withCredentials(Credentials.forClient(caFile, viewerToken));
    try (TielineClient client = TielineClient.connect(options)) {
      assertThatThrownBy(() -> client.openWriter(WriterOptions.forType("meter")))
          .hasMessage("the call needs the role ingest; the token has the role viewer");
    }
  }

  @Test
  void theBinaryProtocolChecksTheRole() throws Exception {
    String file =
        Files.writeString(secrets.resolveSibling("readings.csv"), BODY.replace("B1", "B2"))
            .toString();
    String[] connection = {"--url=" + nodes.url, "--ca-file=" + caFile};
    assertThat(
            runCommand("ingest", file, connection[0], connection[1], "--token", viewerToken)
                .errors())
        .contains("role ingest");
    assertThat(
            runCommand("ingest", file, connection[0], connection[1], "--token", ingestToken)
                .output())
        .startsWith("1 saved");
    assertThat(
            runCommand(
                    "watch",
                    "meter/B2",
                    connection[0],
                    connection[1],
                    "--token",
                    ingestToken,
                    "--seconds=2")
                .errors())
        .contains("role viewer");
    assertThat(
            runCommand(
                    "watch",
                    "meter/B2",
                    connection[0],
                    connection[1],
                    "--token",
                    viewerToken,
                    "--seconds=2")
                .output())
        .contains("power_w=5");
    assertThat(
            runCommand(
                    "watch",
                    "meter/B2",
                    connection[0],
                    connection[1],
                    "--token",
                    dispatcherToken,
                    "--seconds=2")
                .output())
        .contains("power_w=5");
  }

  @Test
  @Tag("slow")
  void alertsAndPanelsUseOnlyMetricsThatExistAndPassPromtool() throws Exception {
    await().atMost(TIMEOUT).until(() -> postReading(ingestToken) == 200);
    String metrics = nodes.get("/metrics").response().body();
    Path deploy = Path.of("..", "deploy");
    String queries =
        Files.readString(deploy.resolve("prometheus/alerts.yaml"))
            + Files.readString(deploy.resolve("grafana/dashboard.json"));
    assertThat(Pattern.compile("\\b(tieline|process|disk)_\\w+").matcher(queries).results())
        .isNotEmpty()
        .allSatisfy(name -> assertThat(metrics).contains("\n" + name.group() + "{"));

    assumeTrue(
        new ProcessBuilder("sh", "-c", "command -v promtool").start().waitFor() == 0,
        "promtool is not installed");
    File metricsFile = Files.writeString(secrets.resolveSibling("metrics.txt"), metrics).toFile();
    checkSuccess(new ProcessBuilder("promtool", "check", "metrics").redirectInput(metricsFile));
    checkSuccess(
        new ProcessBuilder(
            "promtool", "test", "rules", deploy.resolve("prometheus/alerts_test.yaml").toString()));
  }

  private static void checkSuccess(ProcessBuilder command) throws Exception {
    Process process = command.redirectErrorStream(true).start();
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as("%s", output).isZero();
  }

  @Test
  void aRuleTrustsItsPrivateAuthorityAndIsListedWithoutItsWebhook(@TempDir Path directory)
      throws Exception {
    Path certificateFile = directory.resolve("webhook.pem");
    Path keyFile = directory.resolve("webhook.key");
    CertificateAuthority.open(directory)
        .issueCertificate(
            "webhook", List.of("127.0.0.1"), Duration.ofDays(3), certificateFile, keyFile);
    HttpServerOptions options =
        new HttpServerOptions()
            .setSsl(true)
            .setKeyCertOptions(
                new PemKeyCertOptions()
                    .setCertPath(certificateFile.toString())
                    .setKeyPath(keyFile.toString()));
    List<String> paths = new CopyOnWriteArrayList<>();
    Vertx vertx = Vertx.vertx();
    try {
      int port =
          vertx
              .createHttpServer(options)
              .requestHandler(request -> {
                paths.add(request.path());
                request.response().end();
              })
              .listen(0, "127.0.0.1")
              .await()
              .actualPort();
      String common =
          "view: region/R1, field: meter_count, shed_above: 2, restore_below: 1, hold_ms: 200,"
              + " max_held_percent: 100, mode: armed, webhook: 'https://127.0.0.1:"
              + port;
      Path file =
          Files.writeString(
              directory.resolve("rules.yaml"),
              String.join(
                  "\n",
                  "rules:",
                  "- {name: trusted, webhook_ca_file: ca.pem, " + common + "/secret'}",
                  "- {name: untrusted, expiry_ms: 1000, " + common + "/other'}"));
      TestCluster.CommandResult result =
          runCommand(
              "rules",
              "apply",
              file.toString(),
              "--url=" + nodes.url,
              "--ca-file=" + caFile,
              "--token=" + nodes.cluster.getCredentials().getToken());
      assertThat(result.exitCode()).as(result.errors()).isZero();
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() ->
              assertThat(nodes.get("/v1/decisions").response().body())
                  .contains("acknowledged", "expired"));
      assertThat(paths).containsOnly("/secret");
    } finally {
      vertx.close().await();
    }
    JsonNode rules = nodes.get("/v1/rules").parseJson().get("rules");
    assertThat(rules.get(0).get("state").asString()).isEqualTo("shed");
    assertThat(rules.toString()).doesNotContain("secret", "CERTIFICATE");
    assertThat(List.of(getStatus(ingestToken, "/v1/rules"), getStatus(viewerToken, "/v1/rules")))
        .containsExactly(403, 200);
  }

  @Test
  @Tag("slow")
  void aDispatcherActsUnderItsTokensNameAndChangesNothingElse(@TempDir Path directory)
      throws Exception {
    String token = createAcceptedToken("alice", "dispatcher");
    BiFunction<String, String, TestCluster.CommandResult> runRules =
        (arguments, caller) ->
            runCommand(
                "rules %s --url=%s --ca-file=%s --token=%s"
                    .formatted(arguments, nodes.url, caFile, caller)
                    .split(" "));
    for (String action :
        List.of(
            "inhibit --all", "release --all", "inhibit x", "release x", "shed x", "restore x")) {
      assertThat(runRules.apply(action + " --reason=test", viewerToken).errors())
          .contains("needs the role dispatcher");
    }
    Path file = Files.writeString(directory.resolve("rules.yaml"), "rules: []");
    assertThat(runRules.apply("apply " + file, token).errors()).contains("admin");
    assertThat(runRules.apply("inhibit --all --reason=test", token).exitCode()).isZero();
    assertThat(nodes.get("/v1/rules").parseJson().at("/inhibits/0/operator").asString())
        .isEqualTo("alice");
    assertThat(getStatus(token, "/v1/rules")).isEqualTo(200);
    assertThat(runRules.apply("release --all --reason=test", token).exitCode()).isZero();
    assertThat(runRules.apply("apply " + file, createAcceptedToken("bob", "admin")).exitCode())
        .isZero();
    assertThat(nodes.get("/v1/events?type=operator_action").parseJson().get("events").valueStream())
        .map(event ->
            event.at("/value/action").asString() + " " + event.at("/value/token").asString())
        .contains("inhibit alice", "release alice", "apply_rules bob");
  }

  @Test
  @Tag("slow")
  void revocationClosesAWebSocket() {
    assertThatThrownBy(() -> openSocket(ingestToken)).hasStackTraceContaining("403");
    WebSocket revoked = openSocket(revocableToken);
    WebSocket kept = openSocket(viewerToken);
    assertThat(
            runCommand("security", "revoke-token", "visitor", "--directory", secrets.toString())
                .exitCode())
        .isZero();
    await().atMost(TIMEOUT).until(revoked::isInputClosed);
    assertThat(kept.isInputClosed()).isFalse();
  }

  @Test
  @Tag("slow")
  void revocationFailsAJavaClientsCalls() throws Exception {
    String token = createToken("program", "admin");
    Credentials credentials = Credentials.forClient(caFile, token);
    try (TielineClient client =
            await()
                .atMost(TIMEOUT)
                .ignoreExceptions()
                .until(
                    () ->
                        TielineClient.connect(
                            ClientOptions.forUrls(List.of(nodes.url)).withCredentials(credentials)),
                    connected -> true);
        EventWriter writer = client.openWriter(WriterOptions.forType("meter"))) {
      CompletableFuture<String> subscriptionError = new CompletableFuture<>();
      client.subscribe(
          ActorAddress.parse("region/R1"),
          subscription -> {
            String error = subscription.getError();
            if (error != null) {
              subscriptionError.complete(error);
            }
          });
      runCommand("security", "revoke-token", "program", "--directory", secrets.toString());
      Event reading = Event.of("A1", 1_000).withSequence(1).withField("power_w", 1);
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() ->
              assertThatThrownBy(() -> writer.send(reading).get())
                  .hasMessageContaining("unknown or revoked"));
      assertThat(subscriptionError.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
          .contains("unknown or revoked");
      assertThatThrownBy(() -> writer.send(reading)).hasMessageContaining("unknown or revoked");
    }
  }

  @Test
  void anAdministrativeCommandNamesTheMissingRole() {
    TestCluster.CommandResult result =
        runCommand(
            "topology",
            "apply",
            nodes.cluster.getDirectory().resolveSibling("topology.csv").toString(),
            "--url=" + nodes.url,
            "--ca-file=" + caFile,
            "--token",
            viewerToken);
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.errors())
        .contains("requires the role admin; the token has the role viewer")
        .doesNotContain("120 s");
  }

  private String createAcceptedToken(String name, String role) {
    String token = createToken(name, role);
    await().atMost(TIMEOUT).until(() -> getStatus(token, "/v1/cluster") == 200);
    return token;
  }

  /** Sends a request head on a socket that answers nothing by itself. */
  private Socket sendHead(String token, String requestLine, String... headers) throws Exception {
    URI uri = URI.create(nodes.url);
    Socket socket =
        nodes.http.sslContext().getSocketFactory().createSocket(uri.getHost(), uri.getPort());
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    String head =
        "%s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n%s\r\n\r\n"
            .formatted(requestLine, uri.getAuthority(), token, String.join("\r\n", headers));
    socket.getOutputStream().write(head.getBytes(StandardCharsets.UTF_8));
    return socket;
  }

  private static String readHead(Socket socket) throws Exception {
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      head.append((char) new DataInputStream(socket.getInputStream()).readByte());
    }
    return head.toString();
  }

  private Socket openRawWebSocket(String token) throws Exception {
    Socket socket =
        sendHead(
            token,
            "GET /v1/links",
            "Connection: Upgrade",
            "Upgrade: websocket",
            "Sec-WebSocket-Version: 13",
            "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==");
    assertThat(readHead(socket)).startsWith("HTTP/1.1 101");
    return socket;
  }

  /** Sends {@code text} with a mask of 0, and with its single quotes replaced by double quotes. */
  private static void sendTextFrame(Socket socket, String text) throws IOException {
    byte[] payload = text.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    ByteBuffer frame = ByteBuffer.allocate(payload.length + 8).put((byte) 0x81);
    if (payload.length < 126) {
      frame.put((byte) (0x80 | payload.length));
    } else {
      frame.put((byte) (0x80 | 126)).putShort((short) payload.length);
    }
    frame.putInt(0).put(payload);
    socket.getOutputStream().write(frame.array(), 0, frame.position());
  }

  /** Reads a text frame of under 126 bytes. */
  private static String readTextFrame(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    assertThat(input.readUnsignedByte()).isEqualTo(0x81);
    return new String(input.readNBytes(input.readUnsignedByte()), StandardCharsets.UTF_8);
  }

  @Test
  void subscriptionsGetHeartbeatsWhileTheirCreditIsDelayed() throws Exception {
    try (Socket socket = openRawWebSocket(viewerToken)) {
      assertThat(readTextFrame(socket)).contains("hello");
      AtomicInteger linkId = new AtomicInteger();
      FutureTask<String> frame = new FutureTask<>(() -> readTextFrame(socket));
      Thread.startVirtualThread(frame);
      await()
          .atMost(TIMEOUT)
          .until(() -> {
            sendTextFrame(
                socket,
                "{'type':'subscribe','id':%d,'view':'region/R1'}"
                    .formatted(linkId.incrementAndGet()));
            return frame.isDone();
          });
      assertThat(frame.get()).isEqualTo("[]");
    }
  }

  @Test
  @Tag("slow")
  void aWebSocketThatReadsNothingLosesItsConnection() throws Exception {
    Socket socket = openRawWebSocket(viewerToken);
    String refusedRequests =
        Collections.nCopies(1_000, "{'type':'subscribe','id':1,'view':'x'}").toString();
    FutureTask<?> writer =
        new FutureTask<>(() -> {
          try (socket) {
            while (true) {
              sendTextFrame(socket, refusedRequests);
            }
          }
        });
    Thread.startVirtualThread(writer);
    assertThatThrownBy(() -> writer.get(2 * TIMEOUT.toSeconds(), TimeUnit.SECONDS))
        .hasCauseInstanceOf(IOException.class);
  }

  @Test
  void revocationEndsALongPoll() throws Exception {
    String token = createAcceptedToken("follower", "viewer");
    try (Socket socket =
        sendHead(
            token,
            "GET /v1/events?from_unix_ms=" + Long.MAX_VALUE + "&wait_ms=30000",
            "Accept: */*")) {
      runCommand("security", "revoke-token", "follower", "--directory", secrets.toString());
      assertThat(readHead(socket)).startsWith("HTTP/1.1 401");
    }
  }

  @Test
  void revocationRefusesABodyThatEndsLater() throws Exception {
    String token = createAcceptedToken("uploader", "ingest");
    try (Socket socket =
        sendHead(
            token,
            "POST /v1/readings",
            "Content-Type: text/csv",
            "Content-Length: " + BODY.length(),
            "Expect: 100-continue")) {
      assertThat(readHead(socket)).startsWith("HTTP/1.1 100");
      runCommand("security", "revoke-token", "uploader", "--directory", secrets.toString());
      await().atMost(TIMEOUT).until(() -> getStatus(token, "/v1/cluster") == 401);
      socket.getOutputStream().write(BODY.getBytes(StandardCharsets.UTF_8));
      assertThat(readHead(socket)).startsWith("HTTP/1.1 401");
    }
  }

  @Test
  @Tag("slow")
  void revocationSendsNoDataAfterAnUnansweredClose() throws Exception {
    String token = createAcceptedToken("reader", "viewer");
    try (Socket socket = openRawWebSocket(token)) {
      runCommand("security", "revoke-token", "reader", "--directory", secrets.toString());
      DataInputStream input = new DataInputStream(socket.getInputStream());
      int closeFrameHeader = 0x88;
      for (int header = 0; header != closeFrameHeader; ) {
        header = input.readUnsignedByte();
        input.skipNBytes(input.readUnsignedByte());
      }
      sendTextFrame(
          socket,
          "[{'type':'credit','token_ms':1},{'type':'subscribe','id':1,'view':'region/R1'}]");
      assertThat(input.read()).as("the first byte after the Close frame").isEqualTo(-1);
    }
  }
}
