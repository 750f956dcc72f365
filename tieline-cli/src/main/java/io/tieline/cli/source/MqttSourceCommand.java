package io.tieline.cli.source;

import io.tieline.cli.OutputOptions;
import io.tieline.connectors.MqttSource;
import io.tieline.connectors.MqttTls;
import io.tieline.formats.EventMapping;
import io.tieline.protocol.cluster.ClusterSettings;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "mqtt",
    description = "Copy MQTT 5 topics. A message is acknowledged after its events are saved.")
final class MqttSourceCommand implements Callable<Integer> {
  @Mixin private SourceOptions source;
  @Mixin private OutputOptions output;

  @Option(
      names = "--broker",
      required = true,
      paramLabel = "URL",
      description = "mqtt://host:port, or mqtts://host:port for TLS.")
  private URI broker;

  @Option(
      names = "--topic",
      required = true,
      paramLabel = "FILTER",
      description = "A topic filter; may be repeated.")
  private List<String> topicFilters;

  @Option(
      names = "--client-id",
      description =
          "The name of the persistent session. Default: tieline-, then a hash of the cluster, type and format.")
  private @Nullable String clientId;

  @Option(
      names = "--username",
      description = "The user at the broker. The password is read from TIELINE_MQTT_PASSWORD.")
  private String username = "";

  @Option(
      names = "--broker-ca-file",
      paramLabel = "FILE",
      description = "The PEM certificates to trust for mqtts. Default: the JDK's.")
  private @Nullable Path brokerCaFile;

  @Option(
      names = "--client-certificate-file",
      paramLabel = "FILE",
      description = "The PEM certificate to present to the broker.")
  private @Nullable Path certificateFile;

  @Option(
      names = "--client-key-file",
      paramLabel = "FILE",
      description = "The unencrypted PEM key of that certificate.")
  private @Nullable Path privateKeyFile;

  @Option(
      names = "--broker-queue-limit",
      paramLabel = "N",
      description =
          "How many messages the broker queues for a session before it drops some, such as mosquitto's max_queued_messages. Views are stale while the queue may be that long. Default: ${DEFAULT-VALUE}.")
  private int brokerQueueLimit = MqttSource.DEFAULT_QUEUE_LIMIT;

  @Option(
      names = "--feed",
      description =
          "The feed's name. Default: mqtt/CLIENT_ID, then a hash of the broker's address.")
  private @Nullable String feed;

  @Override
  public Integer call() throws IOException, InterruptedException {
    return source.runSource(
        EventMapping.Input.MQTT,
        settings -> feed != null ? feed : createOptions(settings).createFeedName(),
        output,
        sink -> new MqttSource(createOptions(sink.getSettings()), sink));
  }

  private MqttSource.Options createOptions(ClusterSettings settings) {
    return new MqttSource.Options(
        broker,
        topicFilters,
        clientId != null ? clientId : source.createConsumerName(settings),
        username,
        System.getenv().getOrDefault("TIELINE_MQTT_PASSWORD", ""),
        new MqttTls(brokerCaFile, certificateFile, privateKeyFile),
        brokerQueueLimit);
  }
}
