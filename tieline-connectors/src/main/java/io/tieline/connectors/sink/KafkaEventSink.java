package io.tieline.connectors.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tieline.client.TielineClient;
import io.tieline.formats.EventJson;
import io.tieline.protocol.event.EventPage;
import io.tieline.protocol.event.EventQuery;
import io.tieline.protocol.event.RecordedEvent;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.TopicConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the event log to a topic, at least once. The cursor is stored in a second topic, only
 * after the brokers have acknowledged every event before it, so a restart repeats at most one page.
 */
public final class KafkaEventSink implements Sink {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaEventSink.class);
  private static final String CURSOR_TOPIC_SUFFIX = "-cursor";
  private static final int WAIT_MS = 5_000;
  private static final long RETRY_INTERVAL_MS = 500;

  private static final Map<String, String> CURSOR_TOPIC_SETTINGS =
      Map.of(
          TopicConfig.CLEANUP_POLICY_CONFIG,
          TopicConfig.CLEANUP_POLICY_COMPACT,
          TopicConfig.SEGMENT_MS_CONFIG,
          "600000");

  private final TielineClient client;
  private final KafkaTarget target;
  private final String topic;
  private final String cursorTopic;
  private final EventQuery query;
  private final JsonRecordEncoder encoder = new JsonRecordEncoder();

  /** A cursor is valid only in its own cluster. */
  private final String cursorKey;

  /** Empty {@code types} select all event types. */
  public KafkaEventSink(
      TielineClient client, KafkaTarget target, String topic, List<String> types) {
    this.client = client;
    this.target = target;
    this.topic = topic;
    cursorTopic = topic + CURSOR_TOPIC_SUFFIX;
    cursorKey = String.valueOf(client.getMap().getSettings().clusterId());
    query = EventQuery.ALL.withTypes(types).withLimit(EventQuery.MAX_LIMIT).withWaitMs(WAIT_MS);
  }

  @Override
  public void run() throws IOException, InterruptedException {
    target.createTopicIfMissing(topic, Map.of());
    target.createTopicIfMissing(cursorTopic, CURSOR_TOPIC_SETTINGS);
    String cursor = readCursor();
    LOGGER.info(
        "writing events to the topic {}, from {}",
        topic,
        cursor.isEmpty() ? "the oldest" : "the stored cursor");
    Producer<String, byte[]> producer = target.createProducer();
    try {
      List<String> unreachableSites = List.of();
      while (true) {
        EventPage page = readPage(cursor);
        if (!page.unreachableSites().equals(unreachableSites)) {
          unreachableSites = page.unreachableSites();
          LOGGER.info("the sites whose events are delayed are now {}", unreachableSites);
        }
        writeRecords(producer, createRecords(page));
        if (!page.nextCursor().equals(cursor)) {
          cursor = page.nextCursor();
          writeRecords(
              producer,
              List.of(new ProducerRecord<>(cursorTopic, cursorKey, cursor.getBytes(UTF_8))));
        }
      }
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  private String readCursor() throws IOException {
    AtomicReference<String> cursor = new AtomicReference<>("");
    try {
      target.readTopic(
          cursorTopic,
          record -> {
            if (cursorKey.equals(record.key())) {
              cursor.set(record.value() == null ? "" : new String(record.value(), UTF_8));
            }
          });
    } catch (KafkaException exception) {
      throw target.createFailure("read", cursorTopic, exception);
    }
    return Objects.requireNonNull(cursor.get());
  }

  private EventPage readPage(String cursor) throws InterruptedException {
    for (String loggedMessage = ""; ; Thread.sleep(RETRY_INTERVAL_MS)) {
      try {
        return client.readEvents(query.withCursor(cursor)).get();
      } catch (ExecutionException exception) {
        String message = String.valueOf(exception.getCause());
        if (!message.equals(loggedMessage)) {
          loggedMessage = message;
          LOGGER.warn("cannot read events, and will retry: {}", message);
        }
      }
    }
  }

  private List<ProducerRecord<String, byte[]>> createRecords(EventPage page) {
    List<RecordedEvent> events = new ArrayList<>(page.events());
    if (page.gap()) {
      LOGGER.warn("events may be missing: they have expired, or a site was rolled back");
      long nowMs = System.currentTimeMillis();
      events.addFirst(
          new RecordedEvent(
              "gap-" + UUID.randomUUID(), "gap", "", null, "", nowMs, nowMs, Map.of()));
    }
    return events.stream()
        .map(event ->
            new ProducerRecord<>(
                topic,
                event.view(),
                encoder.encodeObject(json -> EventJson.writeMembers(json, event))))
        .toList();
  }

  /** Returns once the brokers have acknowledged all of {@code records}. */
  private void writeRecords(
      Producer<String, byte[]> producer, List<ProducerRecord<String, byte[]>> records)
      throws IOException, InterruptedException {
    List<? extends Future<?>> results = records.stream().map(producer::send).toList();
    try {
      for (Future<?> result : results) {
        result.get();
      }
    } catch (ExecutionException exception) {
      throw target.createFailure("write", records.getFirst().topic(), exception);
    }
  }
}
