package io.tieline.connectors.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.devtools.process.KafkaProcess;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@SuppressWarnings("NullAway.Init")
class KafkaSinkTest extends SinkTestBase {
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

  private Future<?> startViewSink() {
    return startSink(new KafkaViewSink(client, target, "views", List.of(), 1_000));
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
