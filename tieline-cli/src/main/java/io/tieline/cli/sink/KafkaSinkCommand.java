package io.tieline.cli.sink;

import io.tieline.cli.JsonClient;
import io.tieline.cli.KafkaOptions;
import io.tieline.client.TielineClient;
import io.tieline.connectors.sink.KafkaEventSink;
import io.tieline.connectors.sink.KafkaTarget;
import io.tieline.connectors.sink.KafkaViewSink;
import io.tieline.connectors.sink.Sink;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "kafka", description = "Write events, and the newest copy of each view, to Kafka.")
final class KafkaSinkCommand implements Callable<Integer> {
  private static final int MIN_INTERVAL_MS = 100;

  @Mixin private SinkOptions sinks;
  @Mixin private KafkaOptions kafka;

  @Option(
      names = "--views-topic",
      paramLabel = "TOPIC",
      description = "The compacted topic for views. Each record says until when it is fresh.")
  private @Nullable String viewsTopic;

  @Option(
      names = "--events-topic",
      paramLabel = "TOPIC",
      description = "The topic for events. TOPIC-cursor stores the position.")
  private @Nullable String eventsTopic;

  @Option(
      names = "--event-types",
      split = ",",
      paramLabel = "TYPE",
      description = "The types of the events to copy. Default: all.")
  private List<String> eventTypes = List.of();

  @Option(
      names = "--interval-ms",
      paramLabel = "N",
      description = "The time between two records of a view. Default: ${DEFAULT-VALUE}.")
  private int intervalMs = 1_000;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (Objects.equals(viewsTopic, eventsTopic)) {
      throw new IllegalArgumentException(
          "expected --views-topic, --events-topic, or both with different topics");
    }
    if (intervalMs < MIN_INTERVAL_MS) {
      throw new IllegalArgumentException(
          "--interval-ms must be at least " + MIN_INTERVAL_MS + ", got " + intervalMs);
    }
    if (!eventTypes.isEmpty()) {
      // The sink would retry the refusal of an unknown type without end.
      JsonClient.fetchJson(
          sinks.getConnection(),
          "/v1/events?limit=1&type=" + JsonClient.encodeSegment(String.join(",", eventTypes)));
    }
    KafkaTarget target = new KafkaTarget(kafka.getBootstrapServers(), kafka.readProperties());
    return sinks.runSinks(client -> createSinks(client, target));
  }

  private List<Sink> createSinks(TielineClient client, KafkaTarget target) {
    List<Sink> selected = new ArrayList<>();
    if (viewsTopic != null) {
      selected.add(new KafkaViewSink(client, target, viewsTopic, sinks.getViewTypes(), intervalMs));
    }
    if (eventsTopic != null) {
      selected.add(new KafkaEventSink(client, target, eventsTopic, eventTypes));
    }
    return selected;
  }
}
