package io.tieline.cli.source;

import static io.tieline.cli.http.TestCluster.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tieline.api.ActorAddress;
import io.tieline.api.Application;
import io.tieline.client.ClientOptions;
import io.tieline.client.Event;
import io.tieline.client.EventWriter;
import io.tieline.client.TielineClient;
import io.tieline.client.WriterOptions;
import io.tieline.connectors.MessageSink;
import io.tieline.connectors.MqttSource;
import io.tieline.connectors.MqttTls;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalClusterOptions;
import io.tieline.devtools.process.PortAllocator;
import io.tieline.formats.EventFormat;
import io.tieline.protocol.ingest.EventResult;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An MQTT source starts after a meter with a reading at the broker was removed and added again. */
@Tag("slow")
final class UndatedReadingTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;

  @Test
  void anUndatedReadingOfAFormerDeviceHidesNoneOfTheNewOne() throws Exception {
    Path topology =
        Files.writeString(
            directory.resolve("topology.csv"),
            "meter_id,transformer_id,substation_id,region_id,site\nM1,T1,S1,R1,a\nM2,T1,S1,R1,a\n");
    int port = new PortAllocator().allocatePort();
    Process broker = startBroker(port);
    try (LocalCluster cluster =
            LocalCluster.start(
                directory.resolve("cluster"),
                LocalClusterOptions.create("grid", List.of("a")).withNodesPerSite(1),
                Application.find("grid").readTopology(topology, List.of(), Map.of()));
        TielineClient client =
            TielineClient.connect(
                ClientOptions.forUrls(List.of(cluster.getNode("a-1").httpUrl())))) {
      publishRetainedReading(port);
      assertThat(applyChange(cluster, "M1,")).contains("1 meter removed", "is in force");
      assertThat(applyChange(cluster, "M1,T1")).contains("1 meter added", "is in force");
      consumeReading(client, port);

      // The new device could have sent that reading, so it is held. It must not hide the next one.
      assertThat(client.get(ActorAddress.parse("transformer/T1")).getField("held_meter_count"))
          .isEqualTo(2);
      try (EventWriter writer = client.openWriter(WriterOptions.forType("meter"))) {
        Event reading =
            Event.of("M1", System.currentTimeMillis()).withSequence(1).withField("power_w", 8);
        assertThat(writer.send(reading)).succeedsWithin(TIMEOUT).isEqualTo(EventResult.SAVED);
        assertThat(writer.getNotShownCount()).isZero();
      }
    } finally {
      broker.destroyForcibly().waitFor();
    }
  }

  private Process startBroker(int port) throws IOException {
    Optional<Path> executable =
        Stream.of(
                (System.getenv("PATH") + File.pathSeparator + "/usr/sbin")
                    .split(File.pathSeparator))
            .map(searchDirectory -> Path.of(searchDirectory, "mosquitto"))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(executable.isPresent(), "mosquitto is not installed");
    Path configuration =
        Files.writeString(
            directory.resolve("mosquitto.conf"),
            "listener " + port + " 127.0.0.1\nallow_anonymous true\n");
    return new ProcessBuilder(executable.orElseThrow().toString(), "-c", configuration.toString())
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("mosquitto.log").toFile())
        .start();
  }

  private static void publishRetainedReading(int port) {
    String reading =
        "{\"meter_id\":\"M1\",\"timestamp_ms\":%d,\"sequence\":500,\"power_w\":7}"
            .formatted(System.currentTimeMillis());
    String topicUrl = "mqtt://127.0.0.1:" + port + "/meters/1";
    ProcessBuilder publisher =
        new ProcessBuilder("mosquitto_pub", "-L", topicUrl, "-q", "1", "--retain", "-m", reading);
    await().atMost(TIMEOUT).until(() -> publisher.start().waitFor() == 0);
  }

  private String applyChange(LocalCluster cluster, String row) throws IOException {
    Path file =
        Files.writeString(directory.resolve("changes.csv"), "meter_id,transformer_id\n" + row);
    String url = cluster.getNode("a-1").httpUrl();
    return runCommand("topology", "apply", "--changes", file.toString(), "--yes", "--url", url)
        .output();
  }

  /** Runs a source with a new session until the reading is rejected, or visible in meter M1. */
  private static void consumeReading(TielineClient client, int port) throws Exception {
    MqttSource.Options options =
        new MqttSource.Options(
            URI.create("mqtt://127.0.0.1:" + port),
            List.of("meters/#"),
            "test",
            "",
            "",
            MqttTls.DEFAULT);
    try (MessageSink sink = new MessageSink(client, "meter", EventFormat.JSON, "broker")) {
      MqttSource source = new MqttSource(options, sink);
      FutureTask<Boolean> task =
          new FutureTask<>(() -> {
            source.run();
            return true;
          });
      Thread.ofPlatform().daemon().start(task);
      try {
        await()
            .atMost(TIMEOUT)
            .ignoreExceptions()
            .until(() ->
                sink.getCounts().rejectedCount() > 0
                    || client.get(ActorAddress.parse("meter/M1")).getField("reading_count") > 0);
      } finally {
        source.stop();
        task.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      }
    }
  }
}
