package io.tieline.testkit.client;

import static io.tieline.protocol.ingest.EventResult.DUPLICATE;
import static io.tieline.protocol.ingest.EventResult.INVALID_FIELD;
import static io.tieline.protocol.ingest.EventResult.OVERLOADED;
import static io.tieline.protocol.ingest.EventResult.OWNER_UNREACHABLE;
import static io.tieline.protocol.ingest.EventResult.SAVED;
import static io.tieline.protocol.ingest.EventResult.SEQUENCE_CONFLICT;
import static io.tieline.protocol.ingest.EventResult.TIMESTAMP_IN_FUTURE;
import static io.tieline.protocol.ingest.EventResult.UNKNOWN_SOURCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.client.ClientOptions;
import io.tieline.client.Event;
import io.tieline.client.EventWriter;
import io.tieline.client.TielineClient;
import io.tieline.client.View;
import io.tieline.client.WriterOptions;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalClusterOptions;
import io.tieline.devtools.local.LocalNode;
import io.tieline.grid.GridApplication;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.RouterOptions;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.StaleReason;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.protocol.runtime.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The Java client against one real site. Each test has a transformer of its own. */
@SuppressWarnings("NullAway.Init")
class TielineClientTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final WriterOptions METER = WriterOptions.forType("meter");

  @TempDir private static Path directory;
  private static LocalCluster cluster;
  private static TielineClient client;

  @BeforeAll
  static void startCluster() throws Exception {
    List<Transformer> transformers =
        IntStream.rangeClosed(1, 8)
            .mapToObj(number ->
                new Transformer("T" + number, "S1", "R1", "a", 400_000, List.of("M" + number)))
            .toList();
    cluster =
        LocalCluster.start(
            directory,
            LocalClusterOptions.create(GridApplication.NAME, List.of("a"))
                .withEmulatedInSite(false),
            GridGraph.build(new Topology(transformers)));
    client =
        TielineClient.connect(
            ClientOptions.forUrls(cluster.getNodes().stream().map(LocalNode::httpUrl).toList()));
  }

  @AfterAll
  static void stopCluster() {
    try (LocalCluster stoppedCluster = cluster) {
      client.close();
    }
  }

  private static void waitUntil(ThrowingRunnable assertion) {
    await().atMost(TIMEOUT).pollInSameThread().ignoreExceptions().untilAsserted(assertion);
  }

  private static EventResult sendEvent(EventWriter writer, Event event) throws Exception {
    return writer.send(event).get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  private static Event createReading(String id, long sequence, long powerW) {
    return Event.of(id, 1000 * sequence).withSequence(sequence).withField("power_w", powerW);
  }

  private static View getTransformer(String id) throws Exception {
    return client.get(new ActorAddress("transformer", id));
  }

  @Test
  void writerIsAFeedUntilItOrItsClientCloses() throws Exception {
    List<String> urls = cluster.getNodes().stream().map(LocalNode::httpUrl).toList();
    try (TielineClient gateway = TielineClient.connect(ClientOptions.forUrls(urls))) {
      try (EventWriter writer = gateway.openWriter(METER)) {
        sendEvent(writer, Event.of("M8", System.currentTimeMillis()).withField("power_w", 100));
        writer.setBehind(true);
        waitUntil(
            () -> assertThat(getTransformer("T8").getField("unreachable_meter_count")).isOne());
      }
      waitUntil(
          () -> assertThat(getTransformer("T8").getField("unreachable_meter_count")).isZero());

      sendEvent(
          gateway.openWriter(METER),
          Event.of("M8", System.currentTimeMillis()).withField("power_w", 100));
      waitUntil(() -> assertThat(getTransformer("T8").getFreshness().feedAgeMs()).isNotNegative());
    }
    waitUntil(() ->
        assertThat(getTransformer("T8").getFreshness())
            .extracting(Freshness::reason, Freshness::feedAgeMs)
            .containsExactly(null, Freshness.UNKNOWN));
  }

  @Test
  void reportsTheResultOfEachEvent() throws Exception {
    try (EventWriter writer = client.openWriter(METER)) {
      assertThat(sendEvent(writer, createReading("M1", 100, 5000))).isEqualTo(SAVED);
      assertThat(sendEvent(writer, createReading("M1", 90, 9000))).isEqualTo(SAVED);
      assertThat(sendEvent(writer, createReading("M1", 90, 9000))).isEqualTo(DUPLICATE);
      assertThat(sendEvent(writer, createReading("M1", 90, 9000).withMeasuredMs(-1)))
          .isEqualTo(INVALID_FIELD);
      for (EventResult expected : List.of(SAVED, SEQUENCE_CONFLICT)) {
        long timestampMs = 1_000_000_000_000L + expected.ordinal();
        assertThat(sendEvent(writer, createReading("M1", timestampMs, 5000).withSequence(90)))
            .isEqualTo(expected);
      }
      assertThat(sendEvent(writer, createReading("M9", 1, 1))).isEqualTo(UNKNOWN_SOURCE);
      assertThat(sendEvent(writer, Event.of("M1", 1))).isEqualTo(INVALID_FIELD);
      assertThat(sendEvent(writer, Event.of("M1", 1L << 50).withField("power_w", 1)))
          .isEqualTo(TIMESTAMP_IN_FUTURE);
      assertThatThrownBy(() -> writer.send(Event.of("M1", 1).withField("power_kw", 1)))
          .hasMessageContaining("power_kw");
    }
    waitUntil(() -> assertThat(getTransformer("T1").getField("reading_count")).isEqualTo(3));
    assertThat(getTransformer("T1").getField("power_w")).isEqualTo(5000);
    waitUntil(() ->
        assertThatThrownBy(() -> getTransformer("T9")).isInstanceOf(NoSuchElementException.class));
  }

  @Test
  void refusesInvalidIdsAndUnregisteredSourceNumbers() throws Exception {
    ClientOptions options = ClientOptions.forUrls(List.of(cluster.getNodes().getFirst().httpUrl()));
    CompletableFuture<EventResult> numberedResult = new CompletableFuture<>();
    try (TielineClient newClient = TielineClient.connect(options);
        EventWriter writer =
            newClient.openWriter(
                METER.withListener((tag, result) -> numberedResult.complete(result)))) {
      assertThat(sendEvent(writer, createReading("M7", 1, 100))).isEqualTo(SAVED);
      String nullId = (new String[1])[0];
      assertThatThrownBy(() -> writer.send(createReading(nullId, 2, 200)))
          .hasMessageContaining("must not be null");
      // M7 has the number 0 in the route cache, but no call has returned that number.
      long[] fields = new long[writer.getFieldNames().size()];
      writer.write(0, 0, 3, 3_000, fields, 0);
      assertThat(numberedResult).succeedsWithin(TIMEOUT).isEqualTo(UNKNOWN_SOURCE);
      List<CompletableFuture<EventResult>> results = new ArrayList<>();
      for (String id : List.of("", "M7\ud800", "x".repeat(4_194_283))) {
        results.add(writer.send(createReading(id, 4, 400)));
      }
      for (int index = 0; index < 4_096; index++) {
        results.add(writer.send(createReading(index + "x".repeat(1_100), 4, 400)));
      }
      assertThat(writer.flush(TIMEOUT)).isTrue();
      assertThat(results).extracting(CompletableFuture::join).containsOnly(INVALID_FIELD);
      assertThat(sendEvent(writer, createReading("M7", 2, 500))).isEqualTo(SAVED);
    }
    waitUntil(() -> assertThat(getTransformer("T7").getField("power_w")).isEqualTo(500));
    assertThat(getTransformer("T7").getField("reading_count")).isEqualTo(2);
  }

  @Test
  void savesARepeatedSequenceInANewGeneration() throws Exception {
    try (EventWriter writer = client.openWriter(METER)) {
      assertThat(sendEvent(writer, createReading("M5", 7, 100))).isEqualTo(SAVED);
      Event afterReset = createReading("M5", 8, 200).withSequence(7).withGeneration(1);
      assertThat(sendEvent(writer, afterReset)).isEqualTo(SAVED);
      assertThat(sendEvent(writer, afterReset)).isEqualTo(DUPLICATE);
    }
    waitUntil(() -> assertThat(getTransformer("T5").getField("reading_count")).isEqualTo(2));
    assertThat(getTransformer("T5").getField("power_w")).isEqualTo(200);
  }

  @Test
  void failsToConnectAfterTheConnectTimeout() throws Exception {
    try (ServerSocket silentServer = new ServerSocket(0, 50, InetAddress.getByName("127.0.0.1"))) {
      ClientOptions options =
          ClientOptions.forEndpoints(
                  List.of(new Endpoint("127.0.0.1", silentServer.getLocalPort())))
              .withConnectTimeout(Duration.ofSeconds(1));
      long startNs = System.nanoTime();
      assertThatThrownBy(() -> TielineClient.connect(options))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("no cluster map");
      assertThat(Duration.ofNanos(System.nanoTime() - startNs))
          .isBetween(Duration.ofSeconds(1), Duration.ofSeconds(14));
    }
  }

  @Test
  void limitsTheBufferToTheRouterOptions() throws Exception {
    ClientOptions options =
        ClientOptions.forUrls(List.of(cluster.getNodes().getFirst().httpUrl()))
            .withRouterOptions(new RouterOptions(16, 1_000_000, 600));
    try (TielineClient smallClient = TielineClient.connect(options);
        EventWriter writer = smallClient.openWriter(METER)) {
      assertThat(sendEvent(writer, createReading("M6", 1, 1))).isEqualTo(SAVED);
      List<CompletableFuture<EventResult>> results = new ArrayList<>();
      try {
        signalNodes("STOP");
        for (int sequence = 2; sequence <= 18; sequence++) {
          results.add(writer.send(createReading("M6", sequence, 1)));
        }
        assertThat(results.getLast().get(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
            .isEqualTo(OVERLOADED);
      } finally {
        signalNodes("CONT");
      }
      assertThat(results.getFirst().get(TIMEOUT.toSeconds(), TimeUnit.SECONDS).isAcknowledged())
          .isTrue();
    }
    cluster.waitUntilReady();
  }

  @Test
  @Tag("slow")
  void countsEachEventOnceWhileEveryNodeIsKilledInTurn() throws Exception {
    AtomicLong acknowledgedCount = new AtomicLong();
    long sequence = 0;
    try (EventWriter writer =
        client.openWriter(
            METER.withListener(
                (tag, result) -> acknowledgedCount.addAndGet(result.isAcknowledged() ? 1 : 0)))) {
      int source = writer.registerSources(List.of("M2"))[0];
      for (LocalNode node : cluster.getNodes()) {
        for (int index = 0; index < 100_000; index++, sequence++) {
          writer.write(
              source,
              0,
              sequence,
              sequence,
              new long[] {sequence, ActorSchema.NULL, ActorSchema.NULL},
              sequence);
        }
        node.toProcess().kill();
        assertThat(writer.flush(TIMEOUT)).isTrue();
        assertThat(acknowledgedCount).hasValue(sequence);
        cluster.startNode(node.name());
        cluster.waitUntilReady();
      }
    }
    waitUntil(() -> assertThat(getTransformer("T2").getField("power_w")).isEqualTo(299_999));
    assertThat(getTransformer("T2").getField("reading_count")).isEqualTo(300_000);
  }

  @Test
  @Tag("slow")
  void showsALostFeedAsStaleAndThenAsUnreachable() throws Exception {
    AtomicLong sequence = new AtomicLong();
    EventWriter writer = client.openWriter(METER.withFeed("gateway"));
    ThrowingRunnable reportUntilFresh =
        () -> {
          sendEvent(writer, createReading("M3", sequence.incrementAndGet(), 1));
          assertThat(getTransformer("T3").getStatus()).isEqualTo(ViewStatus.FRESH);
        };
    waitUntil(reportUntilFresh);
    writer.setBehind(true);
    waitUntil(() ->
        assertThat(getTransformer("T3").getFreshness().reason())
            .isEqualTo(StaleReason.FEED_BEHIND));
    writer.setBehind(false);
    waitUntil(reportUntilFresh);
    writer.close();
    waitUntil(
        () -> assertThat(getTransformer("T3").getField("unreachable_meter_count")).isEqualTo(1));
    waitUntil(() -> assertThat(getTransformer("T3").getField("silent_meter_count")).isEqualTo(1));
    assertThat(getTransformer("T3").getFreshness().reason()).isEqualTo(StaleReason.FEED_BEHIND);

    try (EventWriter restarted = client.openWriter(METER.withFeed("gateway"))) {
      waitUntil(
          () -> assertThat(getTransformer("T3").getField("unreachable_meter_count")).isZero());
      assertThat(getTransformer("T3").getField("silent_meter_count")).isEqualTo(1);
    }
  }

  @Test
  void turnsStaleAndFailsPendingEventsWithoutAnyMessage() throws Exception {
    AtomicReference<ViewStatus> reportedStatus = new AtomicReference<>(ViewStatus.STALE);
    TielineClient second =
        TielineClient.connect(
            ClientOptions.forEndpoints(
                List.of(cluster.getNodes().getFirst().toNodeInfo().endpoint())));
    second.subscribe(
        ActorAddress.parse("transformer/T4"),
        subscription ->
            reportedStatus.set(Objects.requireNonNull(subscription.getView()).getStatus()));
    waitUntil(() -> assertThat(reportedStatus).doesNotHaveValue(ViewStatus.STALE));
    try {
      signalNodes("STOP");
      CompletableFuture<EventResult> pending =
          second.openWriter(METER).send(createReading("M4", 1, 1));
      waitUntil(() -> assertThat(reportedStatus).hasValue(ViewStatus.STALE));
      second.close();
      assertThat(pending).isCompletedWithValue(OWNER_UNREACHABLE);
    } finally {
      signalNodes("CONT");
    }
    cluster.waitUntilReady();
  }

  private static void signalNodes(String signal) throws Exception {
    for (LocalNode node : cluster.getNodes()) {
      node.toProcess().sendSignal(signal);
    }
  }
}
