package io.tieline.cli.http;

import static io.tieline.cli.http.TestCluster.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import io.tieline.cli.http.TestCluster.CommandResult;
import io.tieline.cli.http.TestCluster.Reply;
import io.tieline.devtools.emulator.NetworkState.Block;
import io.tieline.devtools.process.JavaProcess;
import io.tieline.testkit.issue.KnownIssue;
import io.vertx.core.Vertx;
import io.vertx.core.http.WebSocketClient;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * The HTTP API and the commands on it, against real processes. The tests that inject faults run
 * last.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class HttpApiTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final String CSV = "text/csv";
  private static final String HEADER = "meter_id,timestamp_ms,power_w\n";
  private static final String READINGS = "/v1/readings";
  private static final int LAST = Integer.MAX_VALUE;

  private TestCluster nodes;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    nodes = new TestCluster(directory, false);
  }

  @AfterAll
  void stopCluster() {
    nodes.close();
  }

  private static List<String> listErrors(JsonNode reply) {
    return reply
        .get("errors")
        .valueStream()
        .map(error ->
            error.get("index")
                + " "
                + error.get("result").asString()
                + " "
                + error.get("reason").asString())
        .toList();
  }

  private Reply postUntilDecided(String contentType, String body) {
    return await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(() -> nodes.post(READINGS, contentType, body), reply -> reply.status() != 503);
  }

  private void waitForField(String view, String field, long expected) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThat(
                    nodes.get("/v1/views/" + view).parseJson().path("value").path(field).asLong(-1))
                .isEqualTo(expected));
  }

  /** The connections are open, and the requests' bytes arrive after their clients' 6 s. */
  @Test
  void anActionThatTheNetworkDelaysIsRefused() throws Exception {
    URI uri = URI.create(nodes.url);
    try (Socket dated = new Socket(uri.getHost(), uri.getPort());
        Socket undated = new Socket(uri.getHost(), uri.getPort())) {
      long expiresUnixMs = System.currentTimeMillis() + 6_000;
      await().atMost(TIMEOUT).until(() -> System.currentTimeMillis() > expiresUnixMs);

      assertThat(postConfirmation(dated, expiresUnixMs)).contains("action_expired");
      String reply = postConfirmation(undated, null);
      assertThat(reply).matches("(?s)HTTP/1.1 (200|503).*");
      // A busy machine can refuse any action, so only a success shows that this one has run.
      assumeThat(reply).startsWith("HTTP/1.1 200");
      KnownIssue.expectFailure(
          "action_expired", () -> assertThat(reply).contains("action_expired"));
    }
  }

  private static String postConfirmation(Socket socket, @Nullable Long expiresUnixMs)
      throws IOException {
    String body = "{\"reason\": \"test\", \"expires_unix_ms\": " + expiresUnixMs + "}";
    String head =
        "POST /v1/rules/confirm HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Type: application/json\r\nContent-Length: ";
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    socket.getOutputStream().write((head + body.length() + "\r\n\r\n" + body).getBytes(UTF_8));
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }

  @Test
  void refusesAnUnknownParameterOfEveryOperation() throws Exception {
    for (String path : List.of("/v1/feeds", "/v1/explain/region/R1", "/v1/links", "/v1/cluster")) {
      assertThat(nodes.get(path + "?dry_run=true").describeProblem())
          .as(path)
          .isEqualTo("400 invalid_parameter");
    }
    assertThat(
            nodes
                .send(nodes.createRequest("/v1/feeds/gateway?dry_run=true").DELETE())
                .describeProblem())
        .isEqualTo("400 invalid_parameter");
  }

  @Test
  @Order(Order.DEFAULT + 1)
  void readsBackWhatWasPostedInPages() throws Exception {
    long startMs = System.currentTimeMillis() - 5;
    String first =
        "{'meter_id':'B12345','generation':2,'sequence':7,'timestamp_ms':5,'measured_ms':9,'power_w':-3";
    String second =
        "{'meter_id':'B12345','generation':2,'timestamp_ms':8,'power_w':4,'voltage_mv':0";
    for (String reading : List.of(first, second, first)) {
      assertThat(
              postUntilDecided("application/x-ndjson", reading.replace('\'', '"') + "}").status())
          .isEqualTo(200);
    }
    String path = "/v1/readings/meter/B12345?from_unix_ms=" + startMs + "&";
    JsonNode page = nodes.get(path + "limit=1").parseJson();
    long savedUnixMs = page.at("/readings/0/saved_unix_ms").asLong();
    assertThat(page.get("readings").toString().replace('"', '\''))
        .isEqualTo("[" + first + ",'saved_unix_ms':" + savedUnixMs + "}]");
    JsonNode lastPage =
        nodes.get(path + "cursor=" + page.get("next_cursor").asString()).parseJson();
    assertThat(lastPage.get("readings").toString().replace('"', '\''))
        .startsWith("[" + second)
        .doesNotContain("},");
    assertThat(lastPage.get("next_cursor").isNull()).isTrue();
    assertThat(nodes.get(path + "to_unix_ms=" + (savedUnixMs - 1)).parseJson().get("readings"))
        .isEmpty();
    assertThat(
            TestCluster.runCommand(
                    "readings",
                    "meter/B12345",
                    "--from=" + Instant.ofEpochMilli(startMs),
                    "--url",
                    nodes.url)
                .output())
        .contains("measured_ms", "-3", "2 readings.");
  }

  @Test
  void refusesInvalidRequestsForReadings() throws Exception {
    for (String path :
        List.of(
            "region/R1",
            "meter/A1?cursor=x",
            "meter/A1?cursor=AAAA",
            "meter/A1?limit=0",
            "meter/A1?from_unix_ms=2&to_unix_ms=1")) {
      assertThat(nodes.get("/v1/readings/" + path).describeProblem())
          .as(path)
          .isEqualTo("400 invalid_parameter");
    }
    assertThat(nodes.get("/v1/readings/meter/none").describeProblem())
        .isEqualTo("404 unknown_view");
  }

  @Test
  void acceptsABodyOfManySmallChunks() throws Exception {
    assertThat(
            nodes.sendRaw(
                "POST /v1/readings HTTP/1.1",
                "Host: 127.0.0.1",
                "Content-Type: text/csv",
                "Transfer-Encoding: chunked",
                "",
                Integer.toHexString(HEADER.length()),
                HEADER,
                "4\r\n,,,\n\r\n".repeat(600_000) + "0"))
        .isEqualTo("HTTP/1.1 200");
  }

  @Test
  void sendsHeartbeatsWhileEverySubscribedViewIsMissing() {
    try (LinkSocketClient socket = new LinkSocketClient(nodes)) {
      socket.sendText("{'type':'subscribe','id':1,'view':'region/missing'}");
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() -> assertThat(socket.frameCount).hasValueGreaterThan(10));
    }
  }

  @Test
  void aResumeWithoutAHistoryGetsTheRowOfAnEqualVersion() {
    try (LinkSocketClient socket = new LinkSocketClient(nodes)) {
      socket.sendText("{'type':'subscribe','id':1,'view':'meter/A15999'}");
      JsonNode row = socket.waitForMessage("row", message -> message.get("degraded").asBoolean());
      socket.sendText(
          "{'type':'subscribe','id':2,'view':'meter/A15999','version':" + row.get("version") + "}");
      assertThat(
              socket.waitForMessage("row", message -> message.get("id").asInt() == 2).get("value"))
          .isEqualTo(row.get("value"));
    }
  }

  @Test
  void readsALargeFrameToItsLastMessage() {
    Vertx vertx = Vertx.vertx();
    try {
      URI uri = URI.create(nodes.url);
      CompletableFuture<String> reply = new CompletableFuture<>();
      WebSocketClient client = vertx.createWebSocketClient();
      client
          .connect(uri.getPort(), uri.getHost(), "/v1/links")
          .await()
          .textMessageHandler(text -> {
            if (text.contains("\"error\"")) {
              reply.complete(text);
            }
          })
          .closeHandler(ignored -> reply.complete("closed"))
          .writeFinalTextFrame("[" + "{\"type\":\"unsubscribe\",\"id\":1},".repeat(8_000) + "{}]");
      assertThat(reply).succeedsWithin(TIMEOUT).asString().contains("type must be");
      client.close();
    } finally {
      vertx.close().await();
    }
  }

  @Test
  @Order(1)
  void countsEachReadingOfALargeBodyOnce() throws Exception {
    StringBuilder body = new StringBuilder(HEADER);
    for (int index = 0; index < TestCluster.METERS_PER_SITE; index++) {
      body.append("A").append(index).append(",1000,-79\nB").append(index).append(",1000,100\n");
    }
    assertThat(postUntilDecided(CSV, body.toString()).status()).isEqualTo(200);
    assertThat(postUntilDecided(CSV, body.toString()).parseJson().get("duplicate_count").asInt())
        .isEqualTo(2 * TestCluster.METERS_PER_SITE);
    waitForField("region/R1", "reading_count", 2 * TestCluster.METERS_PER_SITE);
    JsonNode region = nodes.get("/v1/views/region/R1").parseJson();
    assertThat(region.get("value").get("power_w").asLong())
        .isEqualTo(21L * TestCluster.METERS_PER_SITE);
    assertThat(region.get("local_views").toString()).contains("R1@a", "R1@b");
  }

  @Test
  void listsEveryRejectionOfALargeBodyAndExplainsTheFirst() {
    String valid = "{\"meter_id\":\"A7\",\"timestamp_ms\":1000,\"power_w\":-79}";
    String surrogate = "{\"power_w\":\"\\ud800\"}\n";
    JsonNode reply =
        postUntilDecided("application/x-ndjson", surrogate + "{'a':1}\n".repeat(12_000) + valid)
            .parseJson();
    assertThat(reply.get("duplicate_count").asInt() + reply.get("saved_count").asInt()).isOne();
    JsonNode errors = reply.get("errors");
    assertThat(errors.size()).isEqualTo(12_001);
    assertThat(errors.get(9_999).get("message").asString())
        .startsWith("invalid JSON: expected a key");
    assertThat(errors.get(12_000).toString())
        .isEqualTo(
            "{\"index\":12000,\"result\":\"rejected\",\"reason\":\"invalid_field\",\"line\":12001}");
  }

  @Test
  void aClosedWebSocketFreesItsConnection() throws Exception {
    double initialCount = countConnections();
    for (int index = 0; index < 20; index++) {
      new LinkSocketClient(nodes).close();
    }
    await().atMost(TIMEOUT).until(() -> countConnections() <= initialCount);
  }

  private double countConnections() throws Exception {
    return nodes
        .get("/metrics")
        .response()
        .body()
        .lines()
        .filter(line -> line.startsWith("tieline_http_connections"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void answersPipelinedRequestsAtThePaceOfTheReader() throws Exception {
    URI uri = URI.create(nodes.url);
    String head = "GET /v1/openapi.yaml HTTP/1.1\r\nHost: " + uri.getAuthority() + "\r\n";
    try (Socket socket = new Socket()) {
      socket.setReceiveBufferSize(4096);
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      socket.connect(new InetSocketAddress(uri.getHost(), uri.getPort()));
      socket
          .getOutputStream()
          .write(
              ((head + "\r\n").repeat(499) + head + "Connection: close\r\n\r\n").getBytes(UTF_8));
      assertThat(
              new String(socket.getInputStream().readAllBytes(), UTF_8)
                  .split("HTTP/1.1 200 OK", -1)
                  .length)
          .isEqualTo(501);
    }
  }

  @Test
  void rejectsEachBadRowByIndexAndSavesTheRest() throws Exception {
    Reply reply =
        postUntilDecided(
            CSV,
            HEADER
                + "A1,2000,5\n\nnobody,2000,5\n\"A2,2000,5\nB1,2000,7\nA3,9999999999999,5\nA4,2000,1,234\n");
    assertThat(reply.status()).isEqualTo(422);
    assertThat(listErrors(reply.parseJson()))
        .containsExactly(
            "1 rejected unknown_meter",
            "2 rejected invalid_field",
            "4 rejected timestamp_in_future",
            "5 rejected invalid_field");
    assertThat(reply.parseJson().get("errors").get(0).toString())
        .contains("'nobody'", "\"line\":4");
    waitForField("meter/A1", "power_w", 5);
    waitForField("meter/B1", "power_w", 7);
    assertThat(nodes.get("/metrics").response().body())
        .containsPattern("tieline_http_events_total\\{[^}]*result=\"unknown_meter\"[^}]*} [1-9]");
  }

  @Test
  void listsEveryErrorOfALongReply() {
    JsonNode reply =
        postUntilDecided(
                "application/x-ndjson",
                "x\n".repeat(12_000) + "{\"meter_id\":\"A5\",\"timestamp_ms\":2000,\"power_w\":1}")
            .parseJson();
    assertThat(listErrors(reply))
        .isEqualTo(
            IntStream.range(0, 12_000)
                .mapToObj(index -> index + " rejected invalid_field")
                .toList());
    assertThat(reply.get("saved_count").asInt() + reply.get("duplicate_count").asInt()).isOne();
  }

  @Test
  void answersBadRequestsWithProblems() throws Exception {
    assertThat(
            nodes
                .post(
                    READINGS,
                    "application/json",
                    "[{\"meter_id\":\"A6\",\"timestamp_ms\":2000,\"power_w\":1},")
                .describeProblem())
        .isEqualTo("400 invalid_body");
    assertThat(nodes.post(READINGS, CSV, "a,b\n1,2").describeProblem())
        .isEqualTo("400 invalid_body");
    assertThat(nodes.post(READINGS, "text/plain", HEADER).describeProblem())
        .isEqualTo("415 unsupported_media_type");
    assertThat(nodes.post(READINGS + "?feed=a&feed_token=x", CSV, HEADER).describeProblem())
        .isEqualTo("400 invalid_parameter");
    assertThat(nodes.post("/v1/samples", CSV, HEADER).describeProblem())
        .isEqualTo("404 unknown_path");
    assertThat(nodes.get(READINGS).describeProblem()).isEqualTo("405 method_not_allowed");
    assertThat(nodes.post("/v1/views/region/R1", CSV, "").describeProblem())
        .isEqualTo("405 method_not_allowed");
    assertThat(nodes.get("/v1/views/region/R9").describeProblem()).isEqualTo("404 unknown_view");
    assertThat(nodes.get("/v1/views/meter/nobody").describeProblem()).isEqualTo("404 unknown_view");
    assertThat(nodes.get("/v1/views/county/R1").describeProblem()).isEqualTo("404 unknown_type");
    assertThat(nodes.get("/v1/views/region/R1?min_version=x").describeProblem())
        .isEqualTo("400 invalid_parameter");
    assertThat(nodes.get("/v1/views/region/R1?minversion=9").describeProblem())
        .isEqualTo("400 invalid_parameter");
    assertThat(nodes.get("/v1/views/region/R1?min_version=9999999999").describeProblem())
        .isEqualTo("503 version_unavailable");
    assertThat(nodes.get("/v1/views/region?cursor=!").describeProblem())
        .isEqualTo("400 invalid_parameter");
    assertThat(nodes.get("/../io/tieline/server/jvm.options").describeProblem())
        .isEqualTo("404 unknown_path");
    assertThat(nodes.sendRaw("GET /v1/views/meter/%zz HTTP/1.1", "Host: localhost"))
        .endsWith("400");
    assertThat(
            nodes.get("/v1/views/meter/A6").parseJson().get("value").get("timestamp_ms").asLong(0))
        .isLessThan(2000);
  }

  @Test
  void refusesAnOversizedBodyWithoutHoldingIt() throws Exception {
    byte[] body = new byte[(16 << 20) + 1];
    for (int round = 0; round < 4; round++) {
      assertThat(
              nodes
                  .send(
                      nodes
                          .createRequest(READINGS)
                          .header("Content-Type", CSV)
                          .POST(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body))))
                  .describeProblem())
          .isEqualTo("413 body_too_large");
    }
    assertThat(
            nodes
                .send(
                    nodes
                        .createRequest(READINGS)
                        .header("Content-Type", CSV)
                        .POST(BodyPublishers.ofByteArray(body)))
                .describeProblem())
        .isEqualTo("413 body_too_large");
    String head =
        "POST /v1/readings HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/csv\r\nExpect: 100-continue";
    assertThat(nodes.sendRaw(head, "Content-Length: " + body.length)).endsWith("413");
    assertThat(nodes.sendRaw(head, "Content-Length: " + (body.length - 1))).endsWith("100");
    assertThat(
            nodes.post(READINGS, CSV, HEADER + "\n".repeat((16 << 20) - HEADER.length())).status())
        .isEqualTo(200);
  }

  @Test
  void findsIdsWithAnyCharacters() throws Exception {
    for (String id : TestCluster.UNUSUAL_IDS) {
      String encoded = URLEncoder.encode(id, UTF_8).replace("+", "%20").replace(".", "%2E");
      assertThat(nodes.get("/v1/views/meter/" + encoded).parseJson().path("view").asString(""))
          .isEqualTo("meter/" + id);
      assertThat(
              nodes
                  .get("/v1/views/meter%2F" + encoded.replace("%2E", "."))
                  .parseJson()
                  .path("view")
                  .asString(""))
          .isEqualTo("meter/" + id);
    }
    assertThat(
            runCommand("get", "meter/é 1+2%", "--url", nodes.url, "--json")
                .parseLastLine()
                .get("view")
                .asString())
        .isEqualTo("meter/é 1+2%");
    assertThat(runCommand("get", "meter/nobody", "--url", nodes.url).errors())
        .contains("there is no meter with the id 'nobody'");
  }

  @Test
  void pagesThroughEveryViewOnce() throws Exception {
    List<String> views = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      JsonNode page = nodes.get("/v1/views/transformer?limit=107&cursor=" + cursor).parseJson();
      page.get("views").forEach(view -> views.add(view.get("view").asString()));
      cursor = page.get("next_cursor").stringValue(null);
    }
    assertThat(views)
        .hasSize(2 * TestCluster.METERS_PER_SITE / 100 + 1)
        .isSorted()
        .doesNotHaveDuplicates();
  }

  @Test
  void listsAViewsInputs() throws Exception {
    JsonNode reply = nodes.get("/v1/inputs/transformer/TB0?limit=2").parseJson();
    assertThat(reply.toString())
        .isEqualTo("{\"inputs\":[\"meter/B0\",\"meter/B1\"],\"input_count\":100}");
    assertThat(nodes.get("/v1/inputs/transformer/none").describeProblem())
        .isEqualTo("404 unknown_view");
    assertThat(nodes.get("/v1/explain/transformer/none").describeProblem())
        .isEqualTo("404 unknown_view");
  }

  @Test
  void refusesPagesOfOtherOrigins() throws Exception {
    assertThat(nodes.send(nodes.createRequest("/v1/cluster").header("Origin", nodes.url)).status())
        .isEqualTo(200);
    for (String origin : List.of("http://page.example", "null", "http://127.0.0.1:1")) {
      assertThat(
              nodes
                  .send(
                      nodes
                          .createRequest(READINGS)
                          .header("Origin", origin)
                          .header("Content-Type", CSV)
                          .POST(BodyPublishers.ofString(HEADER)))
                  .describeProblem())
          .isEqualTo("403 foreign_origin");
    }
    assertThat(
            nodes
                .send(
                    nodes
                        .createRequest("/v1/views/region/R1")
                        .header("Sec-Fetch-Site", "cross-site"))
                .status())
        .isEqualTo(403);
    assertThat(
            nodes.sendRaw(
                "GET /v1/views/region/R1 HTTP/1.1",
                "Host: page.example",
                "Origin: http://page.example"))
        .endsWith("403");
    String upgrade =
        "GET /v1/links HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==";
    assertThat(nodes.sendRaw(upgrade, "Origin: http://localhost")).endsWith("101");
    assertThat(nodes.sendRaw(upgrade, "Origin: http://page.example")).endsWith("403");
  }

  @Test
  void webSocketPushesRowsAndProofsAndSurvivesBadRequests() {
    try (LinkSocketClient client = new LinkSocketClient(nodes)) {
      client.sendText("{");
      client.sendText("{'type':'credit','token_ms':1e999}");
      client.sendText(
          "[{'type':'subscribe','id':1,'view':'meter/B4001'},{'type':'subscribe','id':2,'view':'meter/nobody'},"
              + "{'type':'subscribe','id':3,'view':'meter'}]");
      for (String cause : List.of("not valid JSON", "token_ms", "type/id")) {
        client.waitForMessage("error", error -> error.get("message").asString().contains(cause));
      }
      client.waitForMessage("gone", gone -> gone.get("id").asInt() == 2);
      long startMs = LinkSocketClient.readClockMs();
      postUntilDecided(CSV, HEADER + "B4001,3000,77");
      client.waitForMessage("row", row -> row.get("value").get("power_w").asLong(0) == 77);
      JsonNode proof =
          client.waitForMessage(
              "proof", any -> any.get("time_ms").asLong(Long.MIN_VALUE) > startMs);
      assertThat(proof.get("time_ms").asLong()).isLessThanOrEqualTo(LinkSocketClient.readClockMs());
      client.waitForMessage("link", link -> link.get("group").equals(proof.get("group")));
      assertThat(client.messages.getFirst().get("stale_after_ms").asInt()).isEqualTo(1_000);
    }
  }

  @Test
  void ingestCommandReportsRejectedRowsByLine(@TempDir Path directory) throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("readings.txt"),
            "\ufeffPower_W;Meter_ID;Timestamp_ms\r\n8;B7;3000\r\n\r\n1.000;B8;3000\r\n8;nobody;3000\r\n");
    CommandResult result = runCommand("ingest", file.toString(), "--url", nodes.url, "--json");
    assertThat(result.exitCode()).isOne();
    assertThat(result.errors())
        .contains(
            "readings.txt:4: invalid_field: power_w '1.000' is ambiguous",
            "readings.txt:5: unknown_meter");
    assertThat(result.parseLastLine().get("saved_count").asInt()).isOne();
    waitForField("meter/B7", "power_w", 8);
  }

  @Test
  @Order(LAST - 2)
  void aFeedIsStaleWithoutItsTokens() throws Exception {
    String[] token = {""};
    int[] postCount = {0};
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(50))
        .until(() -> {
          token[0] =
              nodes
                  .post(
                      READINGS + "?feed=gateway&feed_token=" + token[0],
                      CSV,
                      HEADER + "A900," + System.currentTimeMillis() + ",1")
                  .parseJson()
                  .path("feed_token")
                  .asString("");
          return ++postCount[0] > 25
              && nodes
                  .get("/v1/views/meter/A900")
                  .parseJson()
                  .get("status")
                  .asString()
                  .equals("fresh");
        });
    assertThat(nodes.post(READINGS + "?feed=gateway&feed_token=" + token[0], CSV, "").status())
        .isEqualTo(200);
    await()
        .atMost(TIMEOUT)
        .until(() ->
            nodes
                .get("/v1/views/meter/A900")
                .parseJson()
                .get("reason")
                .asString("")
                .equals("feed_behind"));
    assertThat(runCommand("explain", "meter/A900", "--url", nodes.url).output())
        .contains("stale (feed_behind)", "feed gateway (stale");
  }

  @Test
  @Order(LAST - 1)
  void aCutGivesRetryAndStaleButNever404() throws Exception {
    nodes.cluster.getNetwork().setBlocks(List.of(new Block("a", "b"), new Block("b", "a")));
    try {
      Reply reply =
          nodes.post(READINGS, CSV, HEADER + "B9,4000,1\nA9,4000,1\nnobody2,4000,1\nA9,4001,x\n");
      assertThat(reply.status()).isEqualTo(503);
      assertThat(reply.getHeader("Retry-After")).isEqualTo("1");
      assertThat(listErrors(reply.parseJson()))
          .containsExactly(
              "0 retry owner_unreachable", "2 retry owner_unreachable", "3 rejected invalid_field");
      assertThat(nodes.get("/v1/views/meter/nobody3").describeProblem())
          .isEqualTo("503 owner_unreachable");
      JsonNode remote = nodes.get("/v1/views/substation?limit=5").parseJson().get("views").get(1);
      assertThat(remote.get("view").asString() + " " + remote.get("status").asString())
          .isEqualTo("substation/SB stale");
      assertThat(remote.get("age_ms").asLong()).isGreaterThan(1000);
      assertThat(runCommand("explain", "substation/SB", "--url", nodes.url).output())
          .contains("no link to the owner", "owner substation/SB (stale");
    } finally {
      nodes.cluster.getNetwork().heal();
    }
  }

  @Test
  @Order(LAST)
  void watchTurnsStaleByItselfAndSigtermStopsANode() throws Exception {
    JavaProcess process = nodes.cluster.getNode("a-1").toProcess();
    StringWriter output = new StringWriter();
    Thread watch =
        Thread.ofPlatform()
            .start(() -> runCommand(output, "watch", "transformer/TA50", "--url", nodes.url));
    try {
      await()
          .atMost(TIMEOUT)
          .until(() ->
              output
                  .toString()
                  .matches("(?s).*(fresh|degraded \\(sources_silent\\))  age[^\n]*\n"));
      int length = output.toString().length();
      process.sendSignal("STOP");
      await()
          .atMost(TIMEOUT)
          .until(() -> output.toString().substring(length).contains("stale (owner_unreachable)"));
    } finally {
      process.sendSignal("CONT");
      watch.interrupt();
      watch.join();
    }
    process.sendSignal("TERM");
    await().atMost(TIMEOUT).until(() -> !process.isRunning());
    assertThat(process.readLogTail()).endsWith("INFO stopped");
  }
}
