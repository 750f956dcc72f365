package io.tieline.connectors.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.devtools.process.KafkaProcess;
import io.tieline.protocol.event.EventQuery;
import io.tieline.protocol.event.RecordedEvent;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@SuppressWarnings("NullAway.Init")
@Tag("slow")
class KafkaSinkTest extends SinkTestBase {
  private static final List<String> OVERLOADS = List.of("overload_start", "overload_end");

  private static KafkaProcess broker;
  private static KafkaTarget target;

  @BeforeAll
  static void startBroker(@TempDir Path brokerDirectory) throws Exception {
    broker = KafkaProcess.start(System.getProperty("java.class.path"), brokerDirectory);
    target = new KafkaTarget(broker.address(), Map.of());
    waitUntil(() -> target.createTopicIfMissing("ready", Map.of()));
  }

  @AfterAll
  static void stopBroker() throws InterruptedException {
    broker.process().kill();
  }

  private static List<JsonNode> readRecords(String topic) {
    List<JsonNode> records = new ArrayList<>();
    target.readTopic(
        topic,
        record -> {
          if (record.value() != null) {
            records.add(JsonMapper.shared().readTree(record.value()));
          }
        });
    return records;
  }

  /** Returns what compaction would keep. */
  private static Map<String, JsonNode> readViews() {
    Map<String, JsonNode> views = new HashMap<>();
    target.readTopic(
        "views",
        record ->
            views.compute(
                record.key(),
                (key, previous) ->
                    record.value() == null ? null : JsonMapper.shared().readTree(record.value())));
    return views;
  }

  private static void waitForView(String view, String status, long powerW) {
    waitUntil(() -> {
      JsonNode record = Objects.requireNonNull(readViews().get(view));
      assertThat(record.get("status").asString() + " " + record.at("/value/power_w"))
          .isEqualTo(status + " " + powerW);
      assertThat(record.get("fresh_until_unix_ms").asLong() > System.currentTimeMillis())
          .isEqualTo(!status.equals("stale"));
    });
  }

  /** The region changes all the time, so a queue would get five records a second. */
  private void checkConflationDuringBrokerPause() throws Exception {
    broker.process().sendSignal("STOP");
    long startMs = System.currentTimeMillis();
    waitUntil(() -> assertThat(System.currentTimeMillis()).isGreaterThan(startMs + 3_000));
    powersW.put("a1", 400L);
    long endMs = System.currentTimeMillis();
    broker.process().sendSignal("CONT");
    waitForView("region/R1", "degraded", 420);
    assertThat(readRecords("views"))
        .filteredOn(record -> record.get("view").asString().equals("region/R1"))
        .map(record -> record.get("unix_ms").asLong())
        .filteredOn(unixMs -> unixMs > startMs + 1_000 && unixMs < endMs)
        .hasSizeLessThanOrEqualTo(1);
  }

  private Future<?> startViewSink() {
    return startSink(new KafkaViewSink(client, target, "views", List.of(), 1_000));
  }

  /** Waits until the topic has exactly the log's events, and returns their number with repeats. */
  private int waitForEvents(String... expected) {
    waitUntil(() -> {
      List<JsonNode> records = readRecords("events");
      assertThat(records.stream().distinct())
          .map(record -> record.get("type").asString() + " " + record.get("view").asString())
          .containsExactlyInAnyOrder(expected);
      assertThat(records.stream().map(record -> record.get("id").asString()).distinct())
          .containsExactlyInAnyOrderElementsOf(listLoggedIds());
    });
    return readRecords("events").size();
  }

  private List<String> listLoggedIds() {
    return client.readEvents(EventQuery.ALL.withTypes(OVERLOADS)).join().events().stream()
        .map(RecordedEvent::id)
        .toList();
  }

  @Test
  void eventsResumeAtTheCursorAfterARestartDuringASplit() throws Exception {
    String nearStart = "overload_start transformer/a1";
    String nearEnd = "overload_end transformer/a1";
    Future<?> sink = startSink(new KafkaEventSink(client, target, "events", OVERLOADS));
    powersW.put("a1", 2_000L);
    waitForEvents(nearStart);

    splitSites();
    powersW.put("b1", 2_000L);
    powersW.put("a1", 100L);
    waitForEvents(nearStart, nearEnd);
    sink.cancel(true);
    sink = startSink(new KafkaEventSink(client, target, "events", OVERLOADS));
    cluster.getNetwork().heal();
    assertThat(waitForEvents(nearStart, nearEnd, "overload_start transformer/b1"))
        .as("only the last page before the restart may be repeated")
        .isBetween(3, 4);
    assertThat(readRecords("events"))
        .filteredOn(record ->
            nearStart.equals(record.get("type").asString() + " " + record.get("view").asString()))
        .hasSize(1);
    assertThat(sink).isNotDone();
  }

  @Test
  void viewsFollowASplitAndTheTopologyAcrossARestart() throws Exception {
    Future<?> sink = startViewSink();
    waitForView("transformer/b1", "fresh", 20);
    waitForView("region/R1", "degraded", 120);

    splitSites();
    waitForView("transformer/b1", "stale", 20);
    powersW.put("a1", 300L);
    waitForView("transformer/a1", "fresh", 300);
    cluster.getNetwork().heal();
    waitForView("region/R1", "degraded", 320);

    checkConflationDuringBrokerPause();

    sink.cancel(true);
    applyTransformers("a1", "b1", "b2");
    assertThat(readViews()).containsKey("transformer/a/2");
    sink = startViewSink();
    powersW.put("b2", 7L);
    waitForView("transformer/b2", "fresh", 7);
    waitUntil(() -> assertThat(readViews()).doesNotContainKey("transformer/a/2"));

    applyTransformers("a1", "a3", "b1");
    waitUntil(() ->
        assertThat(readViews()).containsKey("transformer/a3").doesNotContainKey("transformer/b2"));
    assertThat(sink).isNotDone();
    assertThat(readRecords("views"))
        .filteredOn(record -> !record.get("status").asString().equals("stale"))
        .isNotEmpty()
        .allSatisfy(record ->
            assertThat(
                    record.get("fresh_until_unix_ms").asLong()
                        - record.get("unix_ms").asLong()
                        + record.get("age_ms").asLong())
                .as("the age at which %s expires", record)
                .isLessThanOrEqualTo(2_000));
  }
}
