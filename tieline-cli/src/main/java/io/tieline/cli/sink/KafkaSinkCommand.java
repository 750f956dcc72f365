package io.tieline.cli.sink;

import io.tieline.cli.KafkaOptions;
import io.tieline.connectors.sink.KafkaTarget;
import io.tieline.connectors.sink.KafkaViewSink;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "kafka",
    description = "Write views to a compacted topic. Each record says until when it is fresh.")
final class KafkaSinkCommand implements Callable<Integer> {
  private static final int MIN_INTERVAL_MS = 100;

  @Mixin private SinkOptions sinks;
  @Mixin private KafkaOptions kafka;

  @Option(
      names = "--views-topic",
      required = true,
      paramLabel = "TOPIC",
      description = "The topic for views. A missing one is created.")
  private String viewsTopic;

  @Option(
      names = "--interval-ms",
      paramLabel = "N",
      description = "The time between two records of a view. Default: ${DEFAULT-VALUE}.")
  private int intervalMs = 1_000;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (intervalMs < MIN_INTERVAL_MS) {
      throw new IllegalArgumentException(
          "--interval-ms must be at least " + MIN_INTERVAL_MS + ", got " + intervalMs);
    }
    KafkaTarget target = new KafkaTarget(kafka.getBootstrapServers(), kafka.readProperties());
    return sinks.runSinks(client ->
        List.of(new KafkaViewSink(client, target, viewsTopic, sinks.getViewTypes(), intervalMs)));
  }
}
