package io.tieline.cli.source;

import io.tieline.cli.KafkaOptions;
import io.tieline.cli.OutputOptions;
import io.tieline.connectors.KafkaSource;
import io.tieline.connectors.MessageSink;
import io.tieline.formats.EventMapping;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.SiteEpoch;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "kafka",
    description =
        "Copy a Kafka topic. Offsets are committed after the events are saved, and lag makes views stale.")
final class KafkaSourceCommand implements Callable<Integer> {
  @Mixin private SourceOptions source;
  @Mixin private KafkaOptions kafka;
  @Mixin private OutputOptions output;

  @Option(names = "--topic", required = true, description = "The topic to read.")
  private String topic;

  @Option(
      names = "--partitions",
      split = ",",
      paramLabel = "N",
      description = "The partitions that this process reads. Default: all.")
  private List<Integer> partitions = List.of();

  @Option(
      names = "--group",
      description =
          "The group that stores the offsets. Default: tieline-, then a hash of the cluster, type and format.")
  private @Nullable String group;

  @Option(
      names = "--feed",
      description =
          "The feed's name. Default: kafka/TOPIC, then --partitions, then a hash of the topic's id and the group.")
  private @Nullable String feed;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Map<String, String> properties = kafka.readProperties();
    return source.runSource(
        EventMapping.Input.KAFKA,
        settings -> feed != null ? feed : createOptions(settings, properties).createFeedName(),
        output,
        sink -> createSource(sink, properties));
  }

  private KafkaSource createSource(MessageSink sink, Map<String, String> properties) {
    ClusterSettings settings = sink.getSettings();
    SiteEpoch.Origin origin = sink.getOrigin();
    ClusterSettings originSettings =
        origin == null ? settings : settings.withIdentity(origin.clusterId(), 0);
    return new KafkaSource(
        createOptions(settings, properties),
        sink,
        createOptions(originSettings, properties).group());
  }

  private KafkaSource.Options createOptions(
      ClusterSettings settings, Map<String, String> properties) {
    return new KafkaSource.Options(
        kafka.getBootstrapServers(),
        topic,
        partitions,
        group != null ? group : source.createConsumerName(settings),
        properties);
  }
}
