package io.tieline.cli;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that talks to Kafka. */
public final class KafkaOptions {
  @Option(
      names = "--bootstrap-servers",
      required = true,
      paramLabel = "HOST:PORT,...",
      description = "Kafka brokers.")
  private String bootstrapServers;

  @Option(
      names = "--kafka-config",
      paramLabel = "FILE",
      description = "A properties file with Kafka client settings, such as TLS and SASL.")
  private @Nullable Path configurationFile;

  public String getBootstrapServers() {
    return bootstrapServers;
  }

  public Map<String, String> readProperties() throws IOException {
    Properties properties = new Properties();
    if (configurationFile != null) {
      properties.load(new StringReader(TextFiles.readText(configurationFile)));
    }
    return properties.stringPropertyNames().stream()
        .collect(Collectors.toMap(name -> name, properties::getProperty));
  }
}
