package io.tieline.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import io.tieline.api.ActorSchema;
import io.tieline.client.ClientOptions;
import io.tieline.client.Event;
import io.tieline.client.EventWriter;
import io.tieline.client.TielineClient;
import io.tieline.client.WriterOptions;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalClusterOptions;
import io.tieline.grid.GridApplication;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.RouterOptions;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Connecting, flushing and closing the Java client in unusual places, against one real site. */
@SuppressWarnings("NullAway.Init")
final class ClientLifecycleTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final WriterOptions METER = WriterOptions.forType("meter");
  private static final long[] FIELDS = {1, ActorSchema.NULL, ActorSchema.NULL};
  private static final AtomicLong LAST_SEQUENCE = new AtomicLong();

  @TempDir private static Path directory;
  private static LocalCluster cluster;
  private static String url;

  @BeforeAll
  static void startCluster() throws Exception {
    Transformer transformer = new Transformer("T1", "S1", "R1", "a", 400_000, List.of("M1"));
    cluster =
        LocalCluster.start(
            directory,
            LocalClusterOptions.create(GridApplication.NAME, List.of("a"))
                .withNodesPerSite(1)
                .withEmulatedInSite(false),
            GridGraph.build(new Topology(List.of(transformer))));
    url = cluster.getNodes().getFirst().httpUrl();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static TielineClient connectClient() throws Exception {
    return TielineClient.connect(ClientOptions.forUrls(List.of(url)));
  }

  private static CompletableFuture<EventResult> sendReading(EventWriter writer) {
    long sequence = LAST_SEQUENCE.incrementAndGet();
    try {
      return writer.send(Event.of("M1", sequence).withSequence(sequence).withField("power_w", 1));
    } catch (InterruptedException exception) {
      throw new AssertionError(exception);
    }
  }

  private static void writeReading(EventWriter writer) throws InterruptedException {
    long sequence = LAST_SEQUENCE.incrementAndGet();
    writer.write("M1", 0, sequence, sequence, FIELDS, 0);
  }

  private static void waitUntilNoFeedExists() {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> {
          try (InputStream body = URI.create(url + "/v1/feeds").toURL().openStream()) {
            assertThat(body).asString(StandardCharsets.UTF_8).doesNotContain("unnamed");
          }
        });
  }

  @Test
  void closingInAListenerCompletesEveryFutureAndRetiresTheFeed() throws Exception {
    CompletableFuture<EventWriter> writer = new CompletableFuture<>();
    CompletableFuture<EventResult> lastResult = new CompletableFuture<>();
    try (TielineClient client = connectClient()) {
      writer.complete(
          client.openWriter(
              METER.withListener((tag, result) -> {
                sendReading(writer.join()).thenAccept(lastResult::complete);
                client.close();
              })));
      writeReading(writer.join());
      assertThat(lastResult).succeedsWithin(TIMEOUT);
      assertThatThrownBy(() -> writeReading(writer.join())).hasMessageContaining("closed");
      waitUntilNoFeedExists();
    }
  }

  @Test
  void closingOnAnInterruptedThreadRetiresTheFeed() throws Exception {
    for (int round = 0; round < 10; round++) {
      try (TielineClient client = connectClient()) {
        assertThat(sendReading(client.openWriter(METER))).succeedsWithin(TIMEOUT);
        Thread.currentThread().interrupt();
      }
      assertThat(Thread.interrupted()).isTrue();
      waitUntilNoFeedExists();
    }
  }

  @Test
  void anErrorInAListenerDropsNoResult() throws Exception {
    AtomicLong resultCount = new AtomicLong();
    try (TielineClient client = connectClient();
        EventWriter writer =
            client.openWriter(
                METER
                    .withoutFeed()
                    .withListener((tag, result) -> {
                      if (resultCount.incrementAndGet() == 1) {
                        throw new AssertionError("the listener's own failure");
                      }
                    }))) {
      for (int index = 0; index < 100; index++) {
        writeReading(writer);
      }
      await().atMost(TIMEOUT).untilAsserted(() -> assertThat(resultCount).hasValue(100));
    }
  }

  @Test
  void flushEndsWhileAnotherThreadKeepsWriting() throws Exception {
    ClientOptions options =
        ClientOptions.forUrls(List.of(url))
            .withRouterOptions(new RouterOptions(8_192, 1_000_000, 600));
    try (TielineClient client = TielineClient.connect(options)) {
      EventWriter writer = client.openWriter(METER.withoutFeed());
      CompletableFuture<Boolean> backlog = new CompletableFuture<>();
      Thread producer =
          Thread.ofPlatform()
              .start(() -> {
                try {
                  for (long count = 0; !Thread.interrupted(); count++) {
                    writeReading(writer);
                    if (count == 200_000) {
                      backlog.complete(true);
                    }
                  }
                } catch (InterruptedException exception) {
                  Thread.currentThread().interrupt();
                }
              });
      try {
        assertThat(backlog).succeedsWithin(TIMEOUT);
        assertThat(writer.flush(TIMEOUT)).as("the result of flush").isTrue();
      } finally {
        producer.interrupt();
        producer.join();
      }
    }
  }

  @Test
  void connectsPastANodeThatHasNotJoined() throws Exception {
    HttpServer unjoinedNode = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    String address = "127.0.0.1:" + unjoinedNode.getAddress().getPort();
    byte[] body =
        "{\"cluster_id\": null, \"node\": {\"address\": \"%s\"}}"
            .formatted(address)
            .getBytes(StandardCharsets.UTF_8);
    unjoinedNode.createContext(
        "/v1/cluster",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    unjoinedNode.start();
    try (TielineClient client =
        TielineClient.connect(ClientOptions.forUrls(List.of("http://" + address, url)))) {
      assertThat(client.getMap().getSites()).hasSize(1);
    } finally {
      unjoinedNode.stop(0);
    }
  }
}
